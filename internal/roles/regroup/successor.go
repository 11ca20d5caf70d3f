package regroup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/roles/catalog"
)

// A successor starts a window with the placement of the last one, unless that is older than maxPlacementAge.
// A long window therefore starts with a round that overlaps no other.
const maxPlacementAge = 3 * time.Minute

var errNoSuccessor = errors.New("the next round cannot overlap this one")

// startSuccessor starts the next round while t.running builds its runs, once rows have been due for an interval.
// A node then joins and splits instead of waiting for the slowest. It returns nil if the next round must wait.
func (t *term) startSuccessor(ctx context.Context) *round {
	predecessor := t.running
	delay := slices.Max(predecessor.orders) + t.Delay + t.Interval - t.Clock.GetUptime()
	if !predecessor.hasBacklog {
		delay = max(delay, time.Until(predecessor.startedAt.Add(t.Interval)))
	}
	delayCtx, stopDelay := context.WithTimeout(ctx, delay)
	defer stopDelay()
	for _, event := range [...]<-chan struct{}{delayCtx.Done(), predecessor.isPrepared, predecessor.isPromoted} {
		select {
		case <-event:
		case <-predecessor.isDone:
			return nil
		}
	}
	roundCtx, cancel := context.WithCancelCause(ctx)
	t.workers.Go(func() {
		if <-predecessor.isDone; predecessor.err != nil {
			cancel(errSuperseded)
		}
	})
	r, startsWindow, err := t.registerSuccessor(ctx, roundCtx)
	if err != nil {
		t.logger.Debug("a round of regrouping has no successor", "round", predecessor.template.Round, "error", err)
		cancel(nil)
		return nil
	}
	t.workers.Go(func() {
		defer cancel(nil)
		t.runRound(roundCtx, r)
	})
	t.workers.Go(func() {
		if <-predecessor.isDone; predecessor.err != nil || roundCtx.Err() != nil {
			return
		}
		if err := t.promoteRound(roundCtx, r, startsWindow); err != nil {
			cancel(err)
		}
	})
	return r
}

// registerSuccessor plans and registers the round after t.running. roundCtx ends if that fails.
func (t *term) registerSuccessor(ctx, roundCtx context.Context) (r *round, startsWindow bool, err error) {
	predecessor, expected := t.running, *t.Registry.Layout()
	open := expected.FindOpenWindow()
	// The join reads the link runs of the predecessor, so they must not expire with its commit.
	if open == nil || predecessor.finishesCompaction() || predecessor.newestArrival < t.computeMinLinkArrival(predecessor.regroupedThrough) {
		return nil, false, errNoSuccessor
	}
	expected.Frontier = predecessor.listEndOffsets()
	next, err := t.planNextRound(roundCtx, &expected, t.getCompaction())
	if err != nil {
		return nil, false, err
	}
	oldestArrival := predecessor.oldestArrival
	if !open.IsEmpty() {
		oldestArrival = min(oldestArrival, open.OldestArrival)
	}
	startsWindow = next.newestArrival-oldestArrival > t.Window || t.Clock.GetUptime()-open.OpenedAt >= t.Window
	if next.partCount == 0 || startsWindow && time.Since(t.placedAt) > maxPlacementAge {
		return nil, false, errNoSuccessor
	}
	flushed, err := t.completePlan(ctx, roundCtx, next)
	if err == nil {
		r, err = t.registerRound(roundCtx, next, flushed, catalog.Registration{After: predecessor.template.Round, IsSuccessor: true})
	}
	return r, startsWindow, err
}

// promoteRound lets the successor r write its runs, after the commit of its predecessor.
func (d *Driver) promoteRound(ctx context.Context, r *round, startsWindow bool) error {
	promoted, err := d.Registry.PromoteRound(ctx, catalog.Promotion{Round: r.template.Round, StartsWindow: startsWindow})
	if err != nil {
		return err
	}
	close(r.isPromoted)
	_, err = callConcurrently(ctx, len(r.nodes), func(ctx context.Context, index int) (struct{}, error) {
		// After an error, the node learns of the layout from its next heartbeat.
		_, _ = callNode(ctx, d.Transport, r.nodes[index], promoteMethod, &promoted.Version)
		return struct{}{}, nil
	})
	return err
}
