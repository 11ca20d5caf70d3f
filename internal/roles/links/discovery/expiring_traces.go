package discovery

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/store"
)

// Each lookup reads on every storage node, and each trace that it finds stays in the ledger for one retention. The nodes
// therefore share a budget for each link.ComputeMaxExpiryDelay: lookups of maxRequestTraceCount traces during
// maxLookupTimeShare of that time, or maxFoundTraceCount results.
const (
	maxLookupTimeShare = 0.5
	maxFoundTraceCount = 1 << 17
)

type expiryLookup struct {
	finder *Finder

	// mutex guards refillTime, at which this node has its whole budget again.
	mutex      sync.Mutex
	refillTime time.Time
}

// NewExpiryLookup returns the lookup for all stores of a node.
func (f *Finder) NewExpiryLookup() store.ExpiryLookup { return &expiryLookup{finder: f} }

func (l *expiryLookup) MayExpireOutdatedRecords(ctx context.Context) (bool, error) {
	f := l.finder
	history, err := f.ReadHistory(ctx, nil)
	if err != nil || history.OutdatedThrough == 0 || f.Clock.GetUptime()-link.ComputeRetention(f.Retention.Get(), f.Horizon.Get()) > history.OutdatedThrough {
		return false, err
	}
	return true, l.checkBudget()
}

func (l *expiryLookup) MayLinkStoredRecords(arrival time.Duration) bool {
	f := l.finder
	// A window spans at most a tenth of the retention.
	return f.Clock.GetUptime()-arrival <= link.ComputeRetention(f.Retention.Get(), f.Horizon.Get())+f.Retention.Get()/10
}

func (l *expiryLookup) SelectStoredTraces(ctx context.Context, traces []record.TraceDigest, expiring record.Position) ([]record.TraceDigest, error) {
	if err := l.checkBudget(); err != nil {
		return nil, err
	}
	startTime := time.Now()
	stored, err := l.finder.selectStoredTraces(ctx, traces, expiring)
	if err == nil {
		// The time of a small lookup is mostly spent waiting, as for an election.
		l.chargeBudget(time.Since(startTime)*time.Duration(len(traces))/maxRequestTraceCount, len(stored))
	}
	return stored, err
}

func (l *expiryLookup) ReserveTraces(traceCount int) bool {
	if l.checkBudget() != nil {
		return false
	}
	l.chargeBudget(0, traceCount)
	return true
}

func (l *expiryLookup) checkBudget() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Until(l.refillTime) > link.ComputeMaxExpiryDelay(l.finder.Retention.Get()) {
		return store.ErrExpiryBudgetExceeded
	}
	return nil
}

func (l *expiryLookup) chargeBudget(lookupTime time.Duration, foundCount int) {
	nodeCount := 0
	for _, node := range l.finder.View.Map().Nodes {
		if node.HasRole(cluster.RoleStorage) && !node.Decommissioned {
			nodeCount++
		}
	}
	cost := time.Duration(float64(lookupTime)/maxLookupTimeShare) + link.ComputeMaxExpiryDelay(l.finder.Retention.Get())/maxFoundTraceCount*time.Duration(foundCount)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.refillTime = time.Now().Add(max(time.Until(l.refillTime), 0) + cost*time.Duration(nodeCount))
}

func (f *Finder) selectStoredTraces(ctx context.Context, traces []record.TraceDigest, expiring record.Position) ([]record.TraceDigest, error) {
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
