package execute

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/phasetrace"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/links/provisional"
	"github.com/torvik/tombline/internal/roles/query/plan"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/store"
)

const (
	// maxPartialLinkTimeout bounds how long a read that may be partial waits for provisional entries.
	maxPartialLinkTimeout = 3 * time.Second
	// A probe looks each entry up in the indexes, so its cost follows the rate of the whole cluster. Above maxProbedEntryCount
	// entries a scan waits for them instead, and probes only after 1/firstWaitDivisor of its timeout.
	maxProbedEntryCount = 1024
	firstWaitDivisor    = 3
	// A lookup compares the traces of up to comparedRowCount rows with the entries at once.
	comparedRowCount = 4096
)

// newLinkPolicy returns nil for metrics, which are never linked. The read may be partial unless partialTimeout is 0.
func (e *Engine) newLinkPolicy(signal record.Signal, partialTimeout time.Duration) *plan.LinkPolicy {
	if signal == record.Metrics {
		return nil
	}
	policy := &plan.LinkPolicy{Required: e.provisional.View().Summarize(), Timeout: provisional.ReadTimeout}
	if partialTimeout > 0 {
		policy.Timeout, policy.AllowsOmission = min(partialTimeout/3, maxPartialLinkTimeout), true
	}
	return policy
}

// runWithoutProvisionalRows is run for a result that has no row of the traces of entries. It fails
// for lack of their link tombstones only if it would have one.
func (s *scan) runWithoutProvisionalRows(ctx context.Context, entries *provisional.View) error {
	policy := s.program.Task.Links
	if policy == nil || entries.IsEmpty() {
		return s.runOnce(ctx)
	}
	isProbeCostly := entries.CountEntries() > maxProbedEntryCount && s.program.Task.Operation != plan.OperationSearch && !s.program.IsLookup()
	if isProbeCostly && s.waitForEntries(ctx, entries, policy.Timeout/firstWaitDivisor, false) == nil {
		return s.runWithNewestView(ctx)
	}
	if hasRow, err := s.hasProvisionalRow(ctx, entries); err != nil {
		return err
	} else if !hasRow && s.program.Task.Operation == plan.OperationSearch {
		return s.runOnce(ctx)
	} else if !hasRow {
		// The probe may have masked with link tombstones that the first result of a lookup lacks.
		probedRules := s.program.View.Stamp().Rules
		if err := s.updateView(); err != nil {
			return err
		}
		// Under a further alias, a filter on a subject matches rows that the probe has not seen.
		if s.program.View.Stamp().Rules != probedRules {
			return s.runWithoutProvisionalRows(ctx, entries)
		}
		return s.runOnce(ctx)
	}
	s.discardResult()
	err := s.waitForEntries(ctx, entries, policy.Timeout, !policy.AllowsOmission)
	if errors.Is(err, provisional.ErrUnresolved) && policy.AllowsOmission {
		s.traces, s.report.OmitsRows, err = store.NewTraceFilter(entries.ListHashes()).Invert(), true, nil
	}
	if err != nil {
		return err
	}
	return s.runWithNewestView(ctx)
}

// waitForEntries waits up to timeout. With followsProgress, each search that ends starts that again.
func (s *scan) waitForEntries(ctx context.Context, entries *provisional.View, timeout time.Duration, followsProgress bool) error {
	// Another copy would have to wait too, so the coordinator must not hedge.
	s.writer.isAlwaysProgressing.Store(true)
	defer s.writer.isAlwaysProgressing.Store(false)
	defer s.server.phases.Record(phasetrace.Span{Kind: "scan", Name: "provisional", Peer: uint64(s.caller), StartedAt: s.server.phases.StartSpan()})
	if followsProgress {
		return s.server.provisional.WaitWhileResolving(ctx, s.caller, entries, timeout)
	}
	return s.server.provisional.WaitUntilResolved(ctx, s.caller, entries, timeout)
}

func (s *scan) runWithNewestView(ctx context.Context) error {
	if err := s.updateView(); err != nil {
		return err
	}
	return s.runOnce(ctx)
}

// hasProvisionalRow reports whether the result would have a row of a trace of entries.
func (s *scan) hasProvisionalRow(ctx context.Context, entries *provisional.View) (bool, error) {
	if s.program.Task.Operation == plan.OperationSearch {
		// A search shows the traces of its rows, and the matches beyond its limit do not matter.
		if err := s.runOnce(ctx); err != nil {
			return false, err
		}
		digester, hashes := s.program.View.Digester(), make([]uint64, len(s.result.top.entries))
		for index, entry := range s.result.top.entries {
			hashes[index] = digester.HashTrace(&entry.row.TraceID)
		}
		return entries.ContainsAny(hashes...), nil
	}
	var err error
	if s.program.IsLookup() {
		err = s.probeLookup(ctx, entries)
	} else {
		// The locator and the trace indexes find those rows, so a count that reads only the count index stays cheap.
		err = s.probeRows(ctx, store.NewTraceFilter(entries.ListHashes()), func(*record.Row) error { return errMatchFound })
	}
	if errors.Is(err, errMatchFound) {
		return true, nil
	}
	return false, err
}

var errMatchFound = errors.New("a row matches")

// probeLookup returns errMatchFound if one of the few rows of a lookup is in a trace of entries.
func (s *scan) probeLookup(ctx context.Context, entries *provisional.View) error {
	var hashes []uint64
	compareHashes := func() error {
		if entries.ContainsAny(hashes...) {
			return errMatchFound
		}
		hashes = hashes[:0]
		return nil
	}
	digester := s.program.View.Digester()
	err := s.probeRows(ctx, nil, func(row *record.Row) error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if hashes = append(hashes, digester.HashTrace(&row.TraceID)); len(hashes) < comparedRowCount {
			return nil
		}
		return compareHashes()
	})
	if err != nil {
		return err
	}
	return compareHashes()
}

// probeRows calls visit, concurrently, for the matches of the task that traces selects, or for all if that is nil.
func (s *scan) probeRows(ctx context.Context, traces *store.TraceFilter, visit func(*record.Row) error) error {
	original, probe := s.program, *s.program
	probe.Selection.UsesGroupCounts, probe.Selection.DistinctKey = false, nil
	probe.Selection.Columns |= segment.ColumnTraceID
	s.program, s.traces = &probe, traces
	defer func() {
		s.releaseAdmission()
		s.program, s.traces = original, nil
	}()
	parts, err := s.splitSources()
	// A late trace is recent, so the first small batches usually end the probe.
	slices.SortStableFunc(parts, func(first, second sourcePart) int { return cmp.Compare(second.MaxTime, first.MaxTime) })
	for batchSize := 1; len(parts) > 0 && err == nil; batchSize = min(4*batchSize, len(parts)) {
		err = s.readBatches(ctx, parts[:batchSize], maxPartsPerPlan*maxCountPlanFactor, func(ctx context.Context, plans []plannedPart) error {
			pages := listPages(plans)
			return s.runWorkers(ctx, len(pages), func() worker {
				evaluator := s.program.NewEvaluator()
				return worker{process: func(index int, buffer *store.PageBuffer) error {
					return s.readMatches(pages, index, buffer, evaluator, visit)
				}}
			})
		})
		parts = parts[batchSize:]
	}
	return err
}
