// Package provisional holds, on each node, the traces of the acknowledged late links that have no link
// tombstone yet. A read must return no span or log record of such a trace (I14).
//
// The controllers keep these provisional entries in a queue: a batch appends them, and a search removes the oldest.
//
// Invariants:
//   - The version of a Set only rises.
//   - An entry leaves a Set only after the node has its link tombstone. So a reader that takes a
//     View and then a tombstone view has each late link in one of the two.
//   - An entry only delays or omits rows. It drops and removes none, and never expires.
//   - A Set is in memory, and holds nothing but keyed hashes of trace IDs.
package provisional

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/match"
)

const (
	hashBytes = 8
	// maxInlineCount is the largest number of entries that each request to another node repeats.
	maxInlineCount = 256
)

// Version identifies a state of the queue. It has the entries with the numbers (RemovedCount, AddedCount].
type Version struct {
	// Epoch is a ledger sequence. Another epoch may reuse the numbers, because restored controllers can have lost some.
	Epoch        logpos.Sequence `json:"epoch,omitempty"`
	AddedCount   uint64          `json:"added_count,omitempty"`
	RemovedCount uint64          `json:"removed_count,omitempty"`
}

// IsAfter reports whether v is a later version than other.
func (v Version) IsAfter(other Version) bool {
	return cmp.Or(cmp.Compare(v.Epoch, other.Epoch), cmp.Compare(v.AddedCount, other.AddedCount), cmp.Compare(v.RemovedCount, other.RemovedCount)) > 0
}

// HasRemovedSince reports whether v follows known by a removal or by another epoch.
func (v Version) HasRemovedSince(known Version) bool {
	return cmp.Or(cmp.Compare(v.Epoch, known.Epoch), cmp.Compare(v.RemovedCount, known.RemovedCount)) > 0
}

// CountEntries returns the length of the queue.
func (v Version) CountEntries() int { return int(v.AddedCount - v.RemovedCount) }

// CountUnknown returns how many of the newest entries of v the version known lacks.
func (v Version) CountUnknown(known Version) int {
	if known.Epoch != v.Epoch {
		return v.CountEntries()
	}
	return int(v.AddedCount - min(max(known.AddedCount, v.RemovedCount), v.AddedCount))
}

// Delta advances a Set to Version, if it has all entries that the Set lacks.
type Delta struct {
	Version
	// Sequence is a ledger sequence that covers Epoch and the link tombstones of the removed entries. In
	// an argument of Set.Apply that changes the epoch, it also covers those of the entries that the controllers have lost.
	Sequence logpos.Sequence `json:"sequence,omitempty"`
	// Hashes has one element of AppendHash for each of the newest entries, in order.
	Hashes []byte `json:"hashes,omitempty"`
}

// AppendHash adds the record.HashTrace of the next entry to d.
func (d *Delta) AppendHash(hash uint64) { d.Hashes = binary.BigEndian.AppendUint64(d.Hashes, hash) }

// View is one version of a Set. It is immutable.
type View struct {
	Version
	sequence logpos.Sequence
	// hashes is Delta.Hashes for the whole queue. The next view appends to the same array.
	hashes          []byte
	getSortedHashes func() []uint64
	// progressedAt is when this node learned that the oldest entry has become the oldest.
	progressedAt time.Time
}

// apply returns v at the later version of delta, or nil if delta lacks entries. It
// may succeed only once for v. Its amortized time is that of the added entries.
func (v *View) apply(delta Delta) *View {
	addedCount := delta.CountUnknown(v.Version)
	keptCount := delta.CountEntries() - addedCount
	if addedCount < 0 || addedCount > len(delta.Hashes)/hashBytes || keptCount < 0 || keptCount > v.CountEntries() {
		return nil
	}
	next := &View{Version: delta.Version, sequence: delta.Sequence, progressedAt: v.progressedAt}
	if next.Epoch == v.Epoch {
		next.sequence = max(next.sequence, v.sequence)
	}
	if keptCount > 0 {
		next.hashes = v.hashes[len(v.hashes)-keptCount*hashBytes:]
	}
	next.hashes = append(next.hashes, delta.Hashes[len(delta.Hashes)-addedCount*hashBytes:]...)
	next.getSortedHashes = sync.OnceValue(next.sortHashes)
	if keptCount == 0 || keptCount < v.CountEntries() {
		next.progressedAt = time.Now()
	}
	return next
}

func (v *View) sortHashes() []uint64 {
	hashes := make([]uint64, v.CountEntries())
	for index := range hashes {
		hashes[index] = binary.BigEndian.Uint64(v.hashes[index*hashBytes:])
	}
	return slices.Compact(encoding.SortHashes(hashes))
}

// IsEmpty reports whether v has no entry.
func (v *View) IsEmpty() bool { return len(v.hashes) == 0 }

// ListHashes returns the sorted, distinct record.HashTrace of the traces. The caller must not modify them.
func (v *View) ListHashes() []uint64 {
	if v.IsEmpty() {
		return nil
	}
	return v.getSortedHashes()
}

// ContainsAny reports whether v has a trace with one of hashes, which it may reorder. It sorts no entry.
func (v *View) ContainsAny(hashes ...uint64) bool {
	if len(hashes) == 0 {
		return false
	}
	slices.Sort(hashes)
	filter := match.NewHashFilter(nil, hashes)
	for remaining := v.hashes; len(remaining) >= hashBytes; remaining = remaining[hashBytes:] {
		if hash := binary.BigEndian.Uint64(remaining); filter.CanContainTrace(hash) {
			if _, isFound := slices.BinarySearch(hashes, hash); isFound {
				return true
			}
		}
	}
	return false
}

// ComputeDelta returns what advances a Set from the version known to v. It shares the memory of v.
func (v *View) ComputeDelta(known Version) Delta {
	return Delta{Version: v.Version, Sequence: v.sequence, Hashes: slices.Clip(v.hashes[len(v.hashes)-v.CountUnknown(known)*hashBytes:])}
}

// Summarize returns the argument of Set.CatchUp on another node. It has the entries only if they are few.
func (v *View) Summarize() Delta {
	if v.CountEntries() > maxInlineCount {
		return v.ComputeDelta(v.Version)
	}
	return v.ComputeDelta(Version{})
}
