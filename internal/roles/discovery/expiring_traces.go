package discovery

import (
	"context"
	"slices"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

// MayExpireOutdatedRecords implements store.ExpiryLookup.
func (f *Finder) MayExpireOutdatedRecords(ctx context.Context) (bool, error) {
	history, err := f.ReadHistory(ctx, nil)
	return err == nil && history.OutdatedThrough != 0 && f.Clock.GetUptime()-link.ComputeRetention(f.Retention, f.Horizon) <= history.OutdatedThrough, err
}

// SelectStoredTraces implements store.ExpiryLookup.
func (f *Finder) SelectStoredTraces(ctx context.Context, traces []record.TraceDigest, expiring record.Position) ([]record.TraceDigest, error) {
	p := &pass{Finder: f, Request: Request{Map: f.View.Map()}, traces: traces}
	// No later window is within a horizon of an expired record.
	p.recordArrivals = &arrivalRange{-AnyArrival, link.ComputeSettledThrough(f.Clock.GetUptime()-f.Retention+f.Horizon, f.Horizon)}
	if err := p.flushTraces(ctx); err != nil {
		return nil, err
	}
	start, isStored := Cursor{offsets: make([]uint64, expiring.Partition+1)}, map[record.TraceDigest]bool{}
	start.offsets[expiring.Partition] = expiring.Offset
	for chunk := range slices.Chunk(traces, maxRequestTraceCount) {
		request := readRequest{ReadsRecords: true}
		for _, trace := range chunk {
			request.Traces = append(request.Traces, trace[:]...)
		}
		if _, err := p.readRows(ctx, request, start, func(found *row) error {
			isStored[found.trace] = true
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(slices.Clone(traces), func(trace record.TraceDigest) bool { return !isStored[trace] }), nil
}
