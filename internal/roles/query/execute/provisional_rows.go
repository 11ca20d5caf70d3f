package execute

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/links/provisional"
	"github.com/torvik/tombline/internal/roles/query/plan"
	"github.com/torvik/tombline/internal/stores/store"
)

// maxPartialLinkTimeout bounds how long a read that may be partial waits for provisional entries.
const maxPartialLinkTimeout = 3 * time.Second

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

// runWithoutProvisionalRows is run for a result that has no row of the traces of entries. Only if
// it would have one, it waits for their link tombstones.
func (s *scan) runWithoutProvisionalRows(ctx context.Context, entries *provisional.View) error {
	policy := s.program.Task.Links
	if policy == nil || entries.IsEmpty() {
		return s.runOnce(ctx)
	}
	if s.program.Task.Operation == plan.OperationSearch {
		// A search shows the traces of its rows, and the matches beyond its limit do not matter.
		digester := s.program.View.Digester()
		isProvisional := func(entry topEntry) bool { return entries.Contains(digester.HashTrace(&entry.row.TraceID)) }
		if err := s.runOnce(ctx); err != nil || !slices.ContainsFunc(s.result.top.entries, isProvisional) {
			return err
		}
	} else if hasMatch, err := s.hasMatch(ctx, store.NewTraceFilter(entries.ListHashes())); err != nil {
		return err
	} else if !hasMatch {
		return s.runOnce(ctx)
	}
	s.discardResult()
	// Another copy would have to wait too, so the coordinator must not hedge.
	s.writer.isAlwaysProgressing.Store(true)
	err := s.server.provisional.WaitUntilResolved(ctx, s.caller, entries, policy.Timeout)
	s.writer.isAlwaysProgressing.Store(false)
	if errors.Is(err, provisional.ErrUnresolved) && policy.AllowsOmission {
		s.traces, s.report.OmitsRows, err = store.NewTraceFilter(entries.ListHashes()).Invert(), true, nil
	}
	if err == nil {
		err = s.updateView()
	}
	if err != nil {
		return err
	}
	return s.runOnce(ctx)
}

var errMatchFound = errors.New("a row matches")

// hasMatch reports whether a row that traces selects matches the task. The locator and
// the trace indexes find those rows, so a count that reads only the count index stays cheap.
func (s *scan) hasMatch(ctx context.Context, traces *store.TraceFilter) (bool, error) {
	original, probe := s.program, *s.program
	probe.Selection.UsesTally, probe.Selection.DistinctKey = false, nil
	s.program, s.traces = &probe, traces
	defer func() {
		s.releaseAdmission()
		s.program, s.traces = original, nil
	}()
	err := s.readParts(ctx, maxPartsPerPlan*maxCountPlanFactor, func(ctx context.Context, plans []plannedPart) error {
		pages := listPages(plans)
		return s.runWorkers(ctx, len(pages), func() worker {
			evaluator := s.program.NewEvaluator()
			return worker{process: func(index int, buffer *store.PageBuffer) error {
				return s.readMatches(pages, index, buffer, evaluator, func(*record.Row) error { return errMatchFound })
			}}
		})
	})
	if errors.Is(err, errMatchFound) {
		return true, nil
	}
	return false, err
}
