package discovery

import (
	"context"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
)

// ResolveLoggedMarkers commits the link tombstones of the pending markers that the partitions have logged before the
// ledger entry request.Through, which equals request.After. It looks for no subject. A failure to read is a *SourceError.
func (f *Finder) ResolveLoggedMarkers(ctx context.Context, request Request) error {
	p := &pass{Finder: f, Request: request, isOnLeader: true, resolvesOnlyMarkers: true, expiredOffsets: map[cluster.PartitionID]logpos.Offset{}}
	if err := p.waitForErasureEntries(ctx); err != nil {
		return err
	}
	_, err := p.resolveSelectedRows(ctx, Cursor{})
	return err
}

// collectMarkers adds the pending markers in the link rows of the sorted traces to p.foundMarkers.
func (p *pass) collectMarkers(ctx context.Context, traces []record.TraceDigest) error {
	summaries, summariesByTrace := newSummaries(len(traces)), make(map[record.TraceDigest]*evidence, len(traces))
	for index, trace := range traces {
		summariesByTrace[trace] = &summaries[index]
	}
	if _, err := p.readRows(ctx, readRequest{Traces: encodeHashes(traces)}, Cursor{}, collectEvidence(summariesByTrace)); err != nil {
		return err
	}
	for index, trace := range traces {
		summary := &summaries[index]
		summary.erased = slices.DeleteFunc(summary.erased, func(erased erasedOwner) bool { return erased.erasure > p.Through })
		p.foundMarkers = summary.takePendingMarkers(p.foundMarkers, trace)
	}
	return nil
}
