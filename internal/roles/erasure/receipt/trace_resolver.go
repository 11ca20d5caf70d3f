package receipt

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/roles/links"
	"github.com/torvik/tombline/internal/roles/links/discovery"
)

const (
	traceSetScanInterval = 5 * time.Second
	// A lookup takes sets until it has targetLookupTraceCount traces, whose subjects need about 30 MB.
	targetLookupTraceCount = 256 << 10
)

var lookUpTracesMethod = transport.NewMethod[struct{}, struct{}]("erasure.look_up_traces")

// traceResolver replaces the traces of downloads with their subjects.
type traceResolver struct {
	ledger.Components
	searcher *links.Searcher
	config   links.Config
}

// runTraceLookups looks up the trace sets that are due while this controller leads. No erasure waits
// for it. Neither does retention, so the sets share lookups: the fixed cost of each is seconds.
func (r *traceResolver) runTraceLookups(ctx context.Context) {
	for delay, hasFailed := traceSetScanInterval, false; platform.Sleep(ctx, delay) == nil; {
		startedAt := time.Now()
		hasBacklog, err := r.lookUpDueTraceSets(ctx)
		if err != nil && !hasFailed && ctx.Err() == nil {
			r.Env.Logger.Warn("the lookup of downloaded traces has failed and will be retried", "error", err)
		}
		if delay, hasFailed = traceSetScanInterval, err != nil; hasBacklog && !hasFailed {
			// The pause halves the load on the storage nodes.
			delay = time.Since(startedAt)
		}
	}
}

// lookUpDueTraceSets runs at most one early and one final lookup. An early lookup reads only
// the link rows that retention may remove before the final one.
func (r *traceResolver) lookUpDueTraceSets(ctx context.Context) (hasBacklog bool, err error) {
	sets, err := ledger.ListTraceSets(r.Group, 0)
	if err != nil {
		return false, err
	}
	now, horizon, retention := r.config.Clock.GetUptime(), r.config.Horizon.Get(), r.config.Retention.Get()
	committed, err := controller.ReadSettings(r.Group)
	if err != nil {
		return false, err
	}
	early, final := traceLookup{}, traceLookup{isFinal: true}
	for _, set := range sets {
		// A restored set can have the uptimes of another cluster.
		if latest := link.ComputeSettledThrough(now, horizon) + horizon; set.FinalLookupAt == 0 || set.FinalLookupAt > latest {
			set.FinalLookupAt = latest
		} else if raisedAt := max(committed.HorizonRaise.Uptime, committed.UptimeJumps.Last.Uptime); raisedAt > 0 && raisedAt <= now && set.FinalLookupAt < raisedAt+horizon {
			// The set was scheduled under a shorter horizon or an outdated uptime.
			set.FinalLookupAt = latest
		} else if now < set.NextLookupAt {
			continue
		}
		if now >= set.FinalLookupAt {
			final.sets = append(final.sets, set)
			continue
		}
		if early.sets, set.NextLookupAt = append(early.sets, set), set.FinalLookupAt; retention > 0 {
			set.NextLookupAt, early.maxArrival = min(set.FinalLookupAt, now+retention/2), max(early.maxArrival, set.FinalLookupAt+horizon-retention)
		}
	}
	for _, lookup := range [...]traceLookup{early, final} {
		setCount, lookupError := r.runTraceLookup(ctx, lookup)
		hasBacklog, err = hasBacklog || setCount < len(lookup.sets), errors.Join(err, lookupError)
	}
	return hasBacklog, err
}

// traceLookup lists the sets that are due for an early lookup, or for the final one.
type traceLookup struct {
	sets    []*ledger.TraceSet
	isFinal bool
	// maxArrival is discovery.SubjectRequest.MaxArrival. If it is 0, an early lookup reads nothing.
	maxArrival time.Duration
}

// runTraceLookup records the subjects of the traces of the first setCount sets of lookup.
func (r *traceResolver) runTraceLookup(ctx context.Context, lookup traceLookup) (setCount int, err error) {
	request, hashesBySet := discovery.SubjectRequest{MaxArrival: lookup.maxArrival}, make([]ledger.TraceHashes, len(lookup.sets))
	for ; setCount < len(lookup.sets) && len(request.TraceHashes) < targetLookupTraceCount; setCount++ {
		if !lookup.isFinal && lookup.maxArrival == 0 {
			continue
		}
		if hashesBySet[setCount], err = lookup.sets[setCount].ReadHashes(r.Group); err != nil {
			return 0, err
		}
		for index := range hashesBySet[setCount].CountHashes() {
			request.TraceHashes = append(request.TraceHashes, hashesBySet[setCount].GetHash(index))
		}
	}
	subjectsByHash, err := r.searcher.FindSubjects(ctx, request)
	if err != nil {
		return 0, err
	}
	for setIndex, set := range lookup.sets[:setCount] {
		result := &ledger.TraceLookupResult{Set: *set, Report: ledger.DownloadReport{Export: set.Export, IsUnchecked: set.IsUnchecked}, IsFinal: lookup.isFinal}
		for index := range hashesBySet[setIndex].CountHashes() {
			for _, owner := range subjectsByHash[hashesBySet[setIndex].GetHash(index)] {
				result.Report.Fingerprints = append(result.Report.Fingerprints, ledger.GetFingerprint(owner.Digest))
			}
		}
		if err := result.Report.RemoveDuplicates(r.Group); err != nil {
			return 0, err
		}
		if err := ledger.Propose(ctx, r.Ledger.Commands.ApplyTraceLookup, result); err != nil {
			return 0, err
		}
	}
	return setCount, nil
}

// serveTraceLookups lets all calls that arrive during one lookup share the next.
func (r *traceResolver) serveTraceLookups() {
	var startedCount atomic.Uint64
	// lock guards lastSuccess, which is the startedCount of a lookup.
	lock, lastSuccess := platform.NewSemaphore(1), uint64(0)
	control.HandleOnLeader(r.Group, lookUpTracesMethod, func(ctx context.Context, _ cluster.NodeID, _ *struct{}) (*struct{}, error) {
		earlierCount := startedCount.Load()
		if err := lock.Acquire(ctx); err != nil {
			return nil, err
		}
		defer lock.Release()
		if lastSuccess <= earlierCount {
			number := startedCount.Add(1)
			if err := r.lookUpAllTraceSets(ctx); err != nil {
				return nil, err
			}
			lastSuccess = number
		}
		return &struct{}{}, nil
	})
}

func (r *traceResolver) lookUpAllTraceSets(ctx context.Context) error {
	if err := r.Group.ReadIndex(ctx); err != nil {
		return err
	}
	sets, err := ledger.ListTraceSets(r.Group, 0)
	for setCount := 0; err == nil && len(sets) > 0; sets = sets[setCount:] {
		setCount, err = r.runTraceLookup(ctx, traceLookup{sets: sets, maxArrival: math.MaxInt64})
	}
	return err
}
