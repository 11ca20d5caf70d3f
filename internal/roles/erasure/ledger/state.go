package ledger

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/control"
)

// ErrRestoring refuses a command while State.IsRestoring is set.
var ErrRestoring = status.Errorf(status.Unavailable, "the erasure ledger is being restored")

// RelocatedRange describes the erasures that restores have added from forks, until the completed stamp covers Stamp.
type RelocatedRange struct {
	// Their sequences are above After, and those of their tombstones above TombstonesAfter.
	After           logpos.Sequence `json:"after"`
	TombstonesAfter logpos.Sequence `json:"tombstones_after"`
	Stamp           watermark.Stamp `json:"stamp"`
}

// HasOpenRelocation reports whether an erasure that a restore has added from a fork is still open.
func (s State) HasOpenRelocation() bool { return !s.Completed.Covers(s.Relocated.Stamp) }

// GetOpenBarrier returns the sequence of the last read barrier, or 0 once it has ended.
func (s State) GetOpenBarrier() logpos.Sequence {
	if s.Links.BarrierSequence <= max(s.GetLastDiscovered(), s.Links.SearchedBarrier) {
		return 0
	}
	return s.Links.BarrierSequence
}

// State is the value of StateKey.
type State struct {
	// Head holds the newest sequence and the newest rule version.
	Head watermark.Stamp `json:"head"`
	// Acknowledged is the minimum over the consumers, which sets their floors. Completed
	// is the part of it whose link entries are acknowledged too.
	Acknowledged watermark.Stamp `json:"acknowledged,omitzero"`
	Completed    watermark.Stamp `json:"completed"`
	Links        linkState       `json:"links,omitzero"`
	// IsRestoring is set from BeginRestore to FinishRestore.
	IsRestoring bool `json:"is_restoring,omitempty"`
	// RestoredSequence is the head at the end of the last restore. Completed does not
	// advance to less, which would precede a restored completion and change its receipts.
	RestoredSequence logpos.Sequence `json:"restored_sequence,omitempty"`
	Relocated        RelocatedRange  `json:"relocated,omitzero"`
	// CountsOverlapThrough is the highest CountedRemovals.OverlapsThrough.
	CountsOverlapThrough logpos.Sequence `json:"counts_overlap_through,omitempty"`
	// CountedCopyID is the CopyID of the last CountedRemovals with an OverlapsThrough.
	CountedCopyID uint64     `json:"counted_copy_id,omitempty"`
	Departures    Departures `json:"departures,omitzero"`
	// DownloadsLostAt is the time, in Unix nanoseconds, of the last CompleteRequest with HasLostDownloads.
	DownloadsLostAt int64 `json:"downloads_lost_at,omitempty"`
	// ControllersRecoveredAt is that of the last one with HasRecoveredControllers.
	ControllersRecoveredAt int64 `json:"controllers_recovered_at,omitempty"`
}

// ReadState returns the value of StateKey, which is zero in an empty ledger.
func ReadState(reader control.Reader) (state State, err error) {
	_, err = ReadValue(reader, []byte(StateKey), &state)
	return state, err
}

// linkState is the part of State that concerns linked records.
type linkState struct {
	// Since is the time, in Unix nanoseconds, from which the cluster has recorded links.
	Since int64 `json:"since,omitempty"`
	// Discovered is the sequence through which every tombstone has its link entries, for the
	// partition logs that LogsHash identifies.
	Discovered logpos.Sequence `json:"discovered,omitempty"`
	LogsHash   uint64          `json:"logs_hash,omitempty"`
	// HighestAfter is the highest LinkBatch.After. BlockingSequence is the end of the last
	// batch with a lower one: nothing completes before it is acknowledged.
	HighestAfter     logpos.Sequence `json:"highest_after,omitempty"`
	BlockingSequence logpos.Sequence `json:"blocking_sequence,omitempty"`
	// ExpiredThrough is the last link entry that has expired.
	ExpiredThrough logpos.Sequence `json:"expired_through,omitempty"`
	// CompactedThrough is the end of the last delta that compactExpiredEntries has visited.
	CompactedThrough logpos.Sequence `json:"compacted_through,omitempty"`
	// UnscannedSince, unless 0, is the uptime since which the search for late links has failed.
	UnscannedSince time.Duration `json:"unscanned_since,omitempty"`
	// DerivedThrough is the end of the last batch with a Limit.
	DerivedThrough logpos.Sequence `json:"derived_through,omitempty"`
	// OutdatedThrough is discovery.History.OutdatedThrough for the rule changes through Discovered, without a margin.
	OutdatedThrough time.Duration `json:"outdated_through,omitempty"`
	// BarrierSequence is the last read barrier: reads wait until Discovered or SearchedBarrier has reached it.
	BarrierSequence logpos.Sequence `json:"barrier_sequence,omitempty"`
	// SearchedBarrier is the highest EndBarrierRequest.Sequence.
	SearchedBarrier logpos.Sequence `json:"searched_barrier,omitzero" gate:"erasure.barrier_search"`
	// LostAt is the time of the last report of a damaged file of derived links or CompleteRequest with HasLostLinks, in Unix nanoseconds.
	LostAt int64 `json:"lost_at,omitempty"`
	// HeldThrough is the head at the last blockCompletions: nothing completes until discovery has passed it.
	HeldThrough logpos.Sequence `json:"held_through,omitempty"`
}

// HashLogs changes when a partition is added or its log is recovered. Such a log can take
// records that name the subject of an open erasure, so its discovery is repeated. It is never 0.
func HashLogs(clusterMap *cluster.Map) uint64 {
	var content []byte
	for _, placement := range clusterMap.Partitions {
		content = append(content, MakeKey("", placement.LogRecoveryCount, uint64(placement.InitialOffset))...)
	}
	return xxh3.Hash(content) | 1
}

// GetDiscovered returns the sequence after which the logs with logsHash need a discovery.
func (s State) GetDiscovered(logsHash uint64) logpos.Sequence {
	if logsHash != s.Links.LogsHash {
		return s.Completed.Sequence
	}
	return s.GetLastDiscovered()
}

// GetLastDiscovered returns the sequence through which a discovery has ended, for any partition logs.
func (s State) GetLastDiscovered() logpos.Sequence {
	return max(s.Links.Discovered, s.Completed.Sequence)
}

// GetAcknowledged returns the committed minimum over the consumers.
func (s State) GetAcknowledged() watermark.Stamp { return s.Acknowledged.Max(s.Completed) }

// IsNewlyRestored reports whether nothing beyond the last restore is completed.
func (s State) IsNewlyRestored() bool {
	return s.RestoredSequence > 0 && s.Completed.Sequence <= s.RestoredSequence
}

// IsNewLoss reports whether gap is confirmed, and nothing beyond it is completed.
func (s State) IsNewLoss(gap SequenceGap) bool {
	return !gap.IsUnconfirmed && gap.Through >= s.Completed.Sequence
}
