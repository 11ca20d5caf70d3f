package discovery

import (
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/store"
)

type expiryLookup struct{ finder *Finder }

// NewExpiryLookup returns the lookup for all stores of a node.
func (f *Finder) NewExpiryLookup() store.ExpiryLookup { return &expiryLookup{finder: f} }

func (l *expiryLookup) MayExpireOutdatedRecords(ctx context.Context) (bool, error) {
	history, err := l.finder.ReadHistory(ctx, nil)
	return err == nil && history.OutdatedThrough != 0 && l.MayLinkStoredRecords(history.OutdatedThrough), err
}

func (l *expiryLookup) MayLinkStoredRecords(arrival time.Duration) bool {
	f := l.finder
	// A window spans at most a tenth of the retention.
	return f.Clock.GetUptime()-arrival <= link.ComputeRetention(f.Retention.Get(), f.Horizon.Get())+f.Retention.Get()/10
}

func (l *expiryLookup) SelectStoredTraces(ctx context.Context, traces []record.TraceDigest, expiring record.Position) ([]record.TraceDigest, error) {
	f := l.finder
	p := &pass{Finder: f, Request: Request{Map: f.View.Map()}}
	// No later window is within a horizon of an expired record.
	lastArrival := f.Clock.GetUptime() - f.Retention.Get() + f.Horizon.Get() + link.ComputeMaxSegmentSpan(f.Retention.Get())
	p.recordArrivals = &arrivalRange{first: -AnyArrival, last: link.ComputeSettledThrough(lastArrival, f.Horizon.Get())}
	if err := p.flushLogs(ctx, slices.Sorted(slices.Values(listHashes(traces)))); err != nil {
		return nil, err
	}
	start, isStored := Cursor{offsets: make([]logpos.Offset, expiring.Partition+1)}, map[record.TraceDigest]bool{}
	start.offsets[expiring.Partition] = expiring.Offset
	for chunk := range slices.Chunk(traces, maxRequestTraceCount) {
		request := readRequest{Traces: encodeHashes(chunk), ReadsRecords: true}
		if _, err := p.readRows(ctx, request, start, func(found *row) error {
			isStored[found.trace] = true
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(slices.Clone(traces), func(trace record.TraceDigest) bool { return !isStored[trace] }), nil
}
