package fanout

import (
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
)

// targetStream is the state of one target of a pass.
type targetStream struct {
	*runningStream
	name       string
	visit      VisitFunc
	afterRound layout.Round
	// lock guards the fields below, and is held while rows are visited.
	lock platform.Semaphore
	// deliveredAt is when visit last returned, or when the stream began.
	deliveredAt             time.Time
	hasOutage, hasLargeSlot bool
}

func (t *targetStream) visitRows(ctx context.Context, rows []record.Row, deliveredCount int) (err error) {
	t.lock.AcquireUninterruptibly()
	defer t.lock.Release()
	t.setOutage(nil)
	if deliveredCount > largeTargetRowCount {
		if err := t.acquireLargeSlotLocked(ctx); err != nil {
			return err
		}
	}
	if t.delivered.count > 0 {
		rows = slices.DeleteFunc(rows, func(row record.Row) bool { return t.delivered.contains(row.Position) })
	}
	if len(rows) > 0 {
		err = t.visit(rows, t.afterRound)
	}
	t.deliveredAt = time.Now()
	return err
}

// acquireLargeSlotLocked does nothing in an interactive stream. The caller holds t.lock.
func (t *targetStream) acquireLargeSlotLocked(ctx context.Context) (err error) {
	if t.Bulk != nil && !t.hasLargeSlot {
		err = t.largeTargetSlots.Acquire(ctx)
		t.hasLargeSlot = err == nil
	}
	return err
}

// admitLargeFrame serves Receiver. It takes the slot that visitRows may need
// first, because the targets with such a slot can wait for the slot of the frame.
func (t *targetStream) admitLargeFrame(ctx context.Context) (release func(), err error) {
	if err := t.lock.Acquire(ctx); err != nil {
		return nil, err
	}
	err = t.acquireLargeSlotLocked(ctx)
	if t.lock.Release(); err != nil {
		return nil, err
	}
	return t.LargeFrameSlot.Release, t.LargeFrameSlot.Acquire(ctx)
}

func (t *targetStream) setOutage(cause error) {
	if t.Bulk != nil && (cause != nil || t.hasOutage) {
		t.Bulk.ReportOutage(t.name, cause)
	}
	t.hasOutage = cause != nil
}

// findPrecedingRound returns a round that precedes every row of whole under pin.
func (s *runningStream) findPrecedingRound(pin Pin, whole Target) layout.Round {
	if whole.IsPartition() {
		return layout.Round(pin.Rounds.Through)
	}
	afterRound := layout.Round(pin.Rounds.After)
	if window := s.getLayout().FindWindow(whole.Shards.GetFirst().Window); window != nil {
		return max(afterRound, window.After)
	}
	return afterRound
}

// streamTarget adds whole to s.stale, or its results to s.report.
func (s *runningStream) streamTarget(ctx context.Context, pin Pin, whole Target, visit VisitFunc, stragglers *stragglerDetector) error {
	if whole.IsPartition() {
		pin.PartitionOffsets = nil
	}
	stream := &targetStream{
		runningStream: s, name: whole.String(), visit: visit, afterRound: s.findPrecedingRound(pin, whole), lock: platform.NewSemaphore(1), deliveredAt: time.Now(),
	}
	defer func() {
		if stream.setOutage(nil); stream.hasLargeSlot {
			s.largeTargetSlots.Release()
		}
	}()
	policy := s.policy
	if policy.IsHedged = s.Bulk == nil; policy.IsHedged {
		if policy.streamHedge = (&streamHedge{limitReached: make(chan struct{})}); !whole.IsPartition() {
			var finish func()
			policy.streamHedge.straggling, finish = stragglers.watchTarget(ctx)
			defer finish()
		}
	}
	receiver := &Receiver{delivery: &delivery{
		visit:           func(rows []record.Row, deliveredCount int) error { return stream.visitRows(ctx, rows, deliveredCount) },
		admitLargeFrame: stream.admitLargeFrame, hedge: policy.streamHedge,
	}}
	for remaining := []Target{whole}; ; {
		for _, unread := range remaining {
			if removed := s.listRemovedShards(s.getLayout(), unread.Shards); len(removed) > 0 {
				return NewRemovedRowsError(Target{Shards: removed}.String())
			}
		}
		result, err := NewRead(s.Coordinator, policy, pin, receiver.NewOperation(s.Call)).ReadAll(ctx, remaining)
		if receiver.visitErr != nil {
			return MarkFatal(receiver.visitErr)
		}
		if status.Is(err, status.StaleLayout) {
			newer, waitErr := s.waitForNewerLayout(ctx, pin.LayoutVersion)
			switch {
			case waitErr != nil:
				result.Report, err = NewFailedReport(remaining, waitErr), ctx.Err()
			case whole.IsPartition():
				s.mutex.Lock()
				defer s.mutex.Unlock()
				s.stale = append(s.stale, whole)
				s.staleDelivered.addAll(&receiver.delivered)
				return nil
			default:
				// PartitionOffsets excludes the rows of the later rounds.
				pin = pin.withLayout(newer)
				continue
			}
		}
		if err != nil {
			return err
		}
		failure := result.FindFailure()
		if failure == nil || s.Bulk == nil {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.report.merge(result.Report)
			return nil
		}
		if status.Is(failure, status.Gone) {
			return failure
		}
		if time.Since(stream.deliveredAt) > outageTimeout {
			_, err := checkCoverage(result.Report, 0, false)
			return err
		}
		if remaining = result.takeFailedTargets(remaining); !stream.hasOutage {
			stream.name = remaining[0].String()
		}
		stream.setOutage(failure)
		if err := platform.Sleep(ctx, platform.AddJitter(retryDelay)); err != nil {
			return err
		}
	}
}
