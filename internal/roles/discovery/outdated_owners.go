package discovery

import (
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
)

// While records from before a rule change are stored, neither link rows nor stored owners have every subject of a trace.
// An OwnerResolver then also reads what a pass reads: the records, the derived links and the ledger, in that order.

// HistoryExcerpt is the History of some traces for a node that is not the controller leader.
type HistoryExcerpt struct {
	OutdatedThrough      time.Duration `json:"outdated_through"`
	UnlinkedBefore       uint64        `json:"unlinked_before"`
	UnlinkedErasureCount int           `json:"unlinked_erasure_count"`
	// Rows is encoded link rows with the retained owners and the Shared markers of those traces.
	Rows []byte `json:"rows"`
}

func (r *ownerResolver) LoadHistory(ctx context.Context) (oldestArrival time.Duration, _ error) {
	f := r.finder
	history, err := f.ReadHistory(ctx, nil)
	if err != nil {
		return 0, err
	}
	// Without a window, a segment can be as old as the cluster.
	index := slices.IndexFunc(r.initial.Windows, func(window *layout.Window) bool { return !window.IsEmpty() && window.ID > r.initial.RowsExpiredThrough })
	if index >= 0 {
		oldestArrival = r.initial.Windows[index].OldestArrival
	}
	hasOutdatedWindow := index >= 0 && oldestArrival <= history.OutdatedThrough
	if f.Retention == 0 || hasOutdatedWindow || f.Clock.GetUptime()-link.ComputeRetention(f.Retention, f.Horizon) <= history.OutdatedThrough {
		r.history = History{OutdatedThrough: history.OutdatedThrough, UnlinkedBefore: history.UnlinkedBefore}
	}
	return oldestArrival, nil
}

// addOutdatedOwners adds to ownersByTrace, which has the link rows of the sorted traces, the values that those
// lack. encodedTraces is their readRequest.Traces.
func (p *pass) addOutdatedOwners(ctx context.Context, traces []record.TraceDigest, encodedTraces []byte, ownersByTrace map[record.TraceDigest][]record.Owner) error {
	summariesByTrace := make(map[record.TraceDigest]*evidence, len(traces))
	for _, trace := range traces {
		summariesByTrace[trace] = &evidence{owners: ownersByTrace[trace]}
	}
	if err := p.readRecords(ctx, traces, encodedTraces, &arrivalRange{-AnyArrival, p.History.OutdatedThrough}, summariesByTrace); err != nil {
		return err
	}
	if err := p.readDerivedLinks(ctx, encodedTraces, summariesByTrace); err != nil {
		return err
	}
	history, err := p.ReadHistory(ctx, encodedTraces)
	if err != nil {
		return err
	}
	var stored record.Batch
	if err := record.DecodeBatch(&stored, history.Rows); err != nil {
		return err
	}
	for _, current := range stored.Rows {
		if summary := summariesByTrace[current.TraceID]; summary != nil {
			summary.owners = link.MergeOwners(summary.owners, current.Owners)
		}
	}
	for trace, summary := range summariesByTrace {
		if err := summary.addUnlinkedErasures(func() (int, error) { return history.UnlinkedErasureCount, nil }, nil); err != nil {
			return err
		}
		ownersByTrace[trace] = slices.DeleteFunc(summary.owners, subject.IsVariantOwner)
	}
	return nil
}
