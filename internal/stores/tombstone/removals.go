package tombstone

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	// Once Removals holds maxRemovalCount row IDs (16 MiB), an erasure takes no more than minRemovalCount.
	maxRemovalCount = 2 << 20
	minRemovalCount = 16
	// maxRemovalErasureCount bounds the erasures, of which a rule backfill can touch any number.
	maxRemovalErasureCount = 1 << 18
	// maxCommittedRoundCount rounds span the life of an erasure whose nodes are up.
	maxCommittedRoundCount = 1024
)

// RemovedRows identifies rows that one erasure has removed.
type RemovedRows struct {
	// IDs holds a 64-bit hash of the position of each row, which is the same in every copy.
	IDs []uint64
	// UnconfirmedIDs, which only Collect sets, has the rows that were removed from the output
	// of a round that is not known to have committed. Their sources may stay.
	UnconfirmedIDs []uint64
	// IsTruncated is set if IDs lacks a removed row.
	IsTruncated bool
	// distinctCount is the length of IDs after the last Compact.
	distinctCount int
	// isRejected is set by RejectRound.
	isRejected bool
}

// Compact sorts r.IDs and removes the duplicates.
func (r *RemovedRows) Compact() {
	if len(r.IDs) != r.distinctCount {
		slices.Sort(r.IDs)
		r.IDs = slices.Compact(r.IDs)
		r.distinctCount = len(r.IDs)
	}
}

// removalKey has the round of the attempt from whose output rows were removed, or 0.
type removalKey struct {
	sequence logpos.Sequence
	attempt  uint64
}

// Removals holds, in memory only, the rows that the open erasures have removed from the
// copies of one node. Adding a row again has no effect. It is safe for concurrent use.
type Removals struct {
	mutex     sync.Mutex
	rowsByKey map[removalKey]*RemovedRows
	idCount   int
	// committedRounds is sorted.
	committedRounds []uint64
	// Erasures through completedThrough are ignored, and those through incompleteThrough may lack rows.
	completedThrough, incompleteThrough logpos.Sequence
}

// Removals returns the removals of the node.
func (s *Set) Removals() *Removals { return &s.removals }

// ConfirmRound records that round has committed. Rounds must not descend.
func (r *Removals) ConfirmRound(round uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if count := len(r.committedRounds); count == 0 || r.committedRounds[count-1] < round {
		r.committedRounds = append(r.committedRounds[max(count+1-maxCommittedRoundCount, 0):], round)
	}
}

// RejectRound keeps the rows that were removed from the output of round unconfirmed, even
// if it commits. It follows a round that may have committed without the rows of this node.
func (r *Removals) RejectRound(round uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for key, rows := range r.rowsByKey {
		rows.isRejected = rows.isRejected || key.attempt == round
	}
}

// findRowsLocked returns the rows of key, or nil if they are not kept.
func (r *Removals) findRowsLocked(key removalKey) *RemovedRows {
	rows := r.rowsByKey[key]
	switch {
	case rows != nil, key.sequence <= r.completedThrough:
	case len(r.rowsByKey) >= maxRemovalErasureCount:
		r.incompleteThrough = max(r.incompleteThrough, key.sequence)
	default:
		if r.rowsByKey == nil {
			r.rowsByKey = map[removalKey]*RemovedRows{}
		}
		rows = new(RemovedRows)
		r.rowsByKey[key] = rows
	}
	return rows
}

// AddMatch records that the erasure with sequence covers a stored row, which may count
// for another. Collect then returns an element for it, also without IDs.
func (r *Removals) AddMatch(sequence logpos.Sequence) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.findRowsLocked(removalKey{sequence: sequence})
}

// Add records that the erasure with sequence removes the row at position. attempt, unless 0,
// is the uncommitted round from whose output it does so.
func (r *Removals) Add(sequence logpos.Sequence, attempt uint64, position record.Position) {
	var encoded [16]byte
	binary.LittleEndian.PutUint64(encoded[:], uint64(position.Offset))
	binary.LittleEndian.PutUint64(encoded[8:], uint64(position.Partition)<<32|uint64(position.Ordinal))
	id := xxh3.Hash(encoded[:])

	r.mutex.Lock()
	defer r.mutex.Unlock()
	rows := r.findRowsLocked(removalKey{sequence, attempt})
	if rows == nil {
		return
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
func (r *Removals) MarkIncomplete(sequence logpos.Sequence) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.incompleteThrough = max(r.incompleteThrough, sequence)
}

// Discard is MarkIncomplete, and also forgets the rows of those erasures.
func (r *Removals) Discard(sequence logpos.Sequence) {
	r.MarkIncomplete(sequence)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for key, rows := range r.rowsByKey {
		if key.sequence <= sequence {
			r.idCount -= len(rows.IDs)
			delete(r.rowsByKey, key)
		}
	}
}

// Collect forgets the erasures through after, which are completed, and returns the rows of those in (after, through].
// Beyond maxIDCount in all, it truncates each to an equal share, and to no fewer than one.
// The erasures through incompleteThrough may have removed other rows.
func (r *Removals) Collect(after, through logpos.Sequence, maxIDCount int) (result map[logpos.Sequence]RemovedRows, incompleteThrough logpos.Sequence) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.completedThrough = max(r.completedThrough, after)
	result, idCount := map[logpos.Sequence]RemovedRows{}, 0
	maps.DeleteFunc(r.rowsByKey, func(key removalKey, rows *RemovedRows) bool {
		if key.sequence <= after {
			r.idCount -= len(rows.IDs)
		} else if key.sequence <= through {
			r.compactLocked(rows)
			merged := result[key.sequence]
			if _, isCommitted := slices.BinarySearch(r.committedRounds, key.attempt); isCommitted && !rows.isRejected || key.attempt == 0 {
				merged.IDs = append(merged.IDs, rows.IDs...)
			} else {
				merged.UnconfirmedIDs = append(merged.UnconfirmedIDs, rows.IDs...)
			}
			merged.IsTruncated = merged.IsTruncated || rows.IsTruncated
			result[key.sequence], idCount = merged, idCount+len(rows.IDs)
		}
		return key.sequence <= after
	})
	for sequence, rows := range result {
		if keptCount := max(maxIDCount/len(result), 1); idCount > maxIDCount && len(rows.IDs)+len(rows.UnconfirmedIDs) > keptCount {
			result[sequence] = RemovedRows{IDs: slices.Clone(rows.IDs[:min(keptCount, len(rows.IDs))]), IsTruncated: true}
		}
	}
	return result, max(r.incompleteThrough, r.completedThrough)
}
