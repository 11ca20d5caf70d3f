package discovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/fanout"
)

// While records from before a rule change are stored, neither link rows nor stored owners have every subject of a trace.
// An OwnerResolver then also reads what a pass reads: the records, the derived links and the ledger, in that order.

// PartitionCountGate is the gate of HistoryExcerpt.PartitionCount.
var PartitionCountGate = version.NewGate("discovery.partition_count", 3)

// HistoryExcerpt is the History of some traces for a node that is not the controller leader.
type HistoryExcerpt struct {
	OutdatedThrough      time.Duration `json:"outdated_through"`
	UnlinkedBefore       uint64        `json:"unlinked_before"`
	UnlinkedErasureCount int           `json:"unlinked_erasure_count"`
	// PartitionCount, unless 0, is that of the registry.
	PartitionCount int `json:"partition_count,omitzero" gate:"discovery.partition_count"`
	// Rows is encoded link rows with the retained owners and the Shared markers of those traces.
	Rows []byte `json:"rows"`
}

func (r *ownerResolver) LoadHistory(ctx context.Context) (oldestArrival time.Duration, _ error) {
	f := r.finder
	history, err := f.ReadHistory(ctx, nil)
	if err != nil {
		return 0, err
	}
	r.partitionCount = history.PartitionCount
	if f.mayStoreOutdatedRecords(r.initial, history.OutdatedThrough) {
		r.history = History{OutdatedThrough: history.OutdatedThrough, UnlinkedBefore: history.UnlinkedBefore}
	}
	oldestArrival, _ = findOldestArrival(r.initial)
	return oldestArrival, nil
}

// findOldestArrival returns that of the first window of pinned with rows. Without one, a segment can be as old as the cluster.
func findOldestArrival(pinned *layout.Layout) (_ time.Duration, hasWindow bool) {
	index := slices.IndexFunc(pinned.Windows, func(window *layout.Window) bool { return !window.IsEmpty() && window.ID > pinned.RowsExpiredThrough })
	if index < 0 {
		return 0, false
	}
	return pinned.Windows[index].OldestArrival, true
}

// mayStoreOutdatedRecords reports whether a record that arrived by outdatedThrough may be stored under the layout pinned.
func (f *Finder) mayStoreOutdatedRecords(pinned *layout.Layout, outdatedThrough time.Duration) bool {
	oldestArrival, hasWindow := findOldestArrival(pinned)
	return f.Retention.Get() == 0 || hasWindow && (oldestArrival <= outdatedThrough || pinned.GetLastExpiredRound() < pinned.OutdatedRound) ||
		f.Clock.GetUptime()-link.ComputeRetention(f.Retention.Get(), f.Horizon.Get()) <= outdatedThrough
}

// checkOutdatedRecords follows the lookup of chunks and Config.ReadHead, and fails if their rows may have expired before its end. The records
// that name their subjects have then expired too, and left no link: retention retains one only for a trace that is still stored.
func (r *ownerResolver) checkOutdatedRecords(chunks []Chunk) error {
	// A node with a newer layout than this one reads an expired shard as empty.
	expiredRound := r.finder.GetLayout().GetLastExpiredRound()
	if slices.ContainsFunc(chunks, func(chunk Chunk) bool { return chunk.AfterRound < expiredRound }) {
		return fanout.NewRemovedRowsError(fmt.Sprintf("round %d", expiredRound))
	}
	return nil
}

// completeOutdatedOwners is addOutdatedOwners and then confirmMentions, because records and derived links
// can have a mention from after p.offsets, and a withdrawal can link one that its link row shows as vetoed.
func (p *pass) completeOutdatedOwners(ctx context.Context, start Cursor, traces []record.TraceDigest, ownersByTrace map[record.TraceDigest][]record.Owner) error {
	for index := 0; index < len(traces) && p.linkedOwners != nil; index++ {
		p.linkedOwners[traces[index]] = slices.Clone(ownersByTrace[traces[index]])
	}
	if err := p.addOutdatedOwners(ctx, traces, ownersByTrace); err != nil {
		return err
	}
	laterOwners := make(map[record.TraceDigest][]record.Owner, len(traces))
	for _, trace := range traces {
		laterOwners[trace] = ownersByTrace[trace]
	}
	if err := p.confirmMentions(ctx, start, laterOwners); err != nil {
		return err
	}
	// The later read also returns the identities that are withdrawn.
	changed := slices.DeleteFunc(slices.Clone(traces), func(trace record.TraceDigest) bool { return slices.Equal(laterOwners[trace], ownersByTrace[trace]) })
	if len(changed) == 0 {
		return nil
	}
	if err := p.addOutdatedOwners(ctx, changed, laterOwners); err != nil {
		return err
	}
	for _, trace := range changed {
		ownersByTrace[trace] = p.KeyGroups.RemoveUnconfirmedMentions(laterOwners[trace], ownersByTrace[trace])
	}
	return nil
}

// addOutdatedOwners adds to ownersByTrace, which has the link rows of the sorted traces, the values that those lack.
func (p *pass) addOutdatedOwners(ctx context.Context, traces []record.TraceDigest, ownersByTrace map[record.TraceDigest][]record.Owner) error {
	encodedTraces := encodeHashes(traces)
	summariesByTrace := make(map[record.TraceDigest]*evidence, len(traces))
	for _, trace := range traces {
		summariesByTrace[trace] = &evidence{owners: ownersByTrace[trace]}
	}
	if err := p.readRecords(ctx, traces, encodedTraces, p.newOutdatedRange(-AnyArrival), summariesByTrace); err != nil {
		return err
	}
	if err := p.reviewContestedTraces(ctx, traces, -AnyArrival, summariesByTrace); err != nil {
		return err
	}
	if err := p.readDerivedLinks(ctx, encodedTraces, summariesByTrace); err != nil {
		return err
	}
	digests := make([]byte, 0, len(traces)*traceBytes)
	for _, trace := range traces {
		digests = append(digests, trace[:]...)
	}
	history, err := p.ReadHistory(ctx, digests)
	if err != nil {
		return err
	}
	var stored record.Batch
	if err := record.DecodeBatch(&stored, history.Rows); err != nil {
		return err
	}
	for _, current := range stored.Rows {
		if summary := summariesByTrace[current.TraceID]; summary != nil {
			summary.addCurrentOwners(current.Owners...)
		}
	}
	for trace, summary := range summariesByTrace {
		p.removeWithdrawnIdentities(summary)
		if err := summary.addUnlinkedErasures(func() (int, error) { return history.UnlinkedErasureCount, nil }, nil); err != nil {
			return err
		}
		ownersByTrace[trace] = summary.owners
	}
	return nil
}
