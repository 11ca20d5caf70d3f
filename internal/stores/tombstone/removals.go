package tombstone

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/records/record"
)

const (
	// Once Removals holds maxRemovalCount row IDs (16 MiB), an erasure takes no more than minRemovalCount.
	maxRemovalCount = 2 << 20
	minRemovalCount = 16
	// maxRemovalErasureCount bounds the erasures, of which a rule backfill can touch any number.
	maxRemovalErasureCount = 1 << 18
)

// RemovedRows identifies rows that one erasure has removed.
type RemovedRows struct {
	// IDs holds a 64-bit hash of the position of each row, which is the same in every copy.
	IDs []uint64
	// IsTruncated is set if IDs lacks a removed row.
	IsTruncated bool
	// distinctCount is the length of IDs after the last Compact.
	distinctCount int
}

// Compact sorts r.IDs and removes the duplicates.
func (r *RemovedRows) Compact() {
	if len(r.IDs) != r.distinctCount {
		slices.Sort(r.IDs)
		r.IDs = slices.Compact(r.IDs)
		r.distinctCount = len(r.IDs)
	}
}

// Removals holds, in memory only, the rows that the open erasures have removed from the
// copies of one node. Adding a row again has no effect. It is safe for concurrent use.
type Removals struct {
	mutex      sync.Mutex
	bySequence map[uint64]*RemovedRows
	idCount    int
	// Erasures through completedThrough are ignored, and those through incompleteThrough may lack rows.
	completedThrough, incompleteThrough uint64
}

// Removals returns the removals of the node.
func (s *Set) Removals() *Removals { return &s.removals }

// Add records that the erasure with sequence removes the row at position.
func (r *Removals) Add(sequence uint64, position record.Position) {
	var encoded [16]byte
	binary.LittleEndian.PutUint64(encoded[:], position.Offset)
	binary.LittleEndian.PutUint64(encoded[8:], uint64(position.Partition)<<32|uint64(position.Ordinal))
	id := xxh3.Hash(encoded[:])

	r.mutex.Lock()
	defer r.mutex.Unlock()
	rows := r.bySequence[sequence]
	switch {
	case rows != nil:
	case sequence <= r.completedThrough:
		return
	case len(r.bySequence) >= maxRemovalErasureCount:
		r.incompleteThrough = max(r.incompleteThrough, sequence)
		return
	default:
		rows = new(RemovedRows)
		r.bySequence[sequence] = rows
	}
	if r.idCount >= maxRemovalCount && len(rows.IDs) >= minRemovalCount {
		rows.IsTruncated = true
		return
	}
	// A node removes a row from several copies. Compacting before each growth frees their IDs.
	if len(rows.IDs) == cap(rows.IDs) && len(rows.IDs) >= 2*rows.distinctCount {
		r.compactLocked(rows)
	}
	rows.IDs = append(rows.IDs, id)
	r.idCount++
}

func (r *Removals) compactLocked(rows *RemovedRows) {
	r.idCount -= len(rows.IDs)
	rows.Compact()
	r.idCount += len(rows.IDs)
}

// MarkIncomplete records that the erasures through sequence may have removed rows that r lacks.
func (r *Removals) MarkIncomplete(sequence uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.incompleteThrough = max(r.incompleteThrough, sequence)
}

// Collect forgets the erasures through after, which are completed, and returns the rows of those in (after, through].
// Beyond maxIDCount in all, it truncates each to an equal share, and to no fewer than one.
// The erasures through incompleteThrough may have removed other rows.
func (r *Removals) Collect(after, through uint64, maxIDCount int) (result map[uint64]RemovedRows, incompleteThrough uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.completedThrough = max(r.completedThrough, after)
	result, idCount := map[uint64]RemovedRows{}, 0
	maps.DeleteFunc(r.bySequence, func(sequence uint64, rows *RemovedRows) bool {
		if sequence <= after {
			r.idCount -= len(rows.IDs)
		} else if sequence <= through {
			r.compactLocked(rows)
			result[sequence], idCount = *rows, idCount+len(rows.IDs)
		}
		return sequence <= after
	})
	for sequence, rows := range result {
		keptCount := len(rows.IDs)
		if idCount > maxIDCount {
			keptCount = min(keptCount, max(maxIDCount/len(result), 1))
		}
		result[sequence] = RemovedRows{IDs: slices.Clone(rows.IDs[:keptCount]), IsTruncated: rows.IsTruncated || keptCount < len(rows.IDs)}
	}
	return result, max(r.incompleteThrough, r.completedThrough)
}
