package ledger

import (
	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/control"
)

const removalCountPrefix = "e/n/"

// DeparturesGate covers CountedRemovals.Departures.
var DeparturesGate = version.NewGate("erasure.counted_departures", 3)

// CountedCopyGate covers CountedRemovals.CopyID and the calls that copy counted rows.
var CountedCopyGate = version.NewGate("erasure.counted_copies", 3)

// Departures lets the next controller leader tell whether a node has left, with its removals, while an erasure was open.
type Departures struct {
	// NodeCount is the number of decommissioned collectors and storage nodes.
	NodeCount int `json:"node_count,omitempty"`
	// The erasures through IncompleteThrough may lack the removals of those nodes.
	IncompleteThrough logpos.Sequence `json:"incomplete_through,omitempty"`
}

// removalSummary is the part of a completion that leads to the counts of its erasures.
type removalSummary struct {
	// ID is random and part of the keys of the counts, so no restore can add one to another completion.
	ID uint64 `json:"id"`
	// The counts of the tombstones through IncompleteThrough are lower bounds.
	IncompleteThrough logpos.Sequence `json:"incomplete_through,omitempty"`
}

// RemovalCount is the value of a key with removalCountPrefix. An erasure that covers no stored row has none.
// IsTruncated marks a lower bound.
type RemovalCount struct {
	Sequence    logpos.Sequence `json:"sequence"`
	Count       uint64          `json:"count"`
	IsTruncated bool            `json:"is_truncated,omitempty"`
	// KeptTraceCount is set by the completion itself.
	KeptTraceCount uint64 `json:"kept_trace_count,omitempty"`
}

// CountedRemovals holds the counts of the erasures that Stamp completes.
type CountedRemovals struct {
	removalSummary
	Stamp  watermark.Stamp `json:"stamp"`
	Counts []RemovalCount  `json:"counts,omitempty"`
	// OverlapsThrough, unless 0, is the last erasure to which another copy may credit a row of Counts.
	OverlapsThrough logpos.Sequence `json:"overlaps_through,omitempty"`
	// CopyID, unless 0, names the copy of those rows in the memory of the controllers.
	CopyID uint64 `json:"copy_id,omitempty"`
	// Departures, unless zero, replaces State.Departures.
	Departures Departures `json:"departures,omitzero"`
}

// limitCompletion returns the stamp to complete, given that allowed may be: no erasure completes without its count.
func (r *CountedRemovals) limitCompletion(state State, allowed watermark.Stamp) watermark.Stamp {
	if allowed.Covers(r.Stamp) && r.Stamp.Covers(state.Completed) && r.Stamp.Sequence >= state.RestoredSequence {
		return r.Stamp
	}
	return state.Completed
}

func (r *CountedRemovals) writeCounts(tx *control.Tx) error {
	for _, count := range r.Counts {
		if err := WriteValue(tx, MakeKey(removalCountPrefix, r.ID, uint64(count.Sequence)), count); err != nil {
			return err
		}
	}
	return r.countKeptTraces(tx)
}

// ReadRemovedRecords returns the count of erasure, whose completion is first.
func ReadRemovedRecords(reader control.Reader, erasure Erasure, first Completion) (client.RemovedRecords, error) {
	if first.Removals == nil {
		return client.RemovedRecords{}, nil
	}
	var stored RemovalCount
	_, err := ReadValue(reader, MakeKey(removalCountPrefix, first.Removals.ID, uint64(erasure.Sequence)), &stored)
	// A completion of this ledger, unlike one of the fork, is at or above the moved tombstones.
	tombstoneSequence := erasure.GetRequiredStamp().Sequence
	isMoved := tombstoneSequence != erasure.Sequence && first.Stamp.Sequence >= tombstoneSequence
	isLowerBound := stored.IsTruncated || isMoved || erasure.Sequence <= first.Removals.IncompleteThrough
	removed := client.RemovedRecords{KeptSharedTraceCount: stored.KeptTraceCount}
	if !isLowerBound || stored.Count > 0 {
		removed.RemovedRecordCount, removed.RemovedRecordCountIsLowerBound = &stored.Count, isLowerBound
	}
	return removed, err
}
