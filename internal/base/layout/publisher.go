package layout

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
)

// GracePeriod is how long a node keeps the cut of a layout after it has learned of a later
// commit, so that the queries which have pinned that layout can open their snapshots.
const GracePeriod = 5 * time.Second

// LookaheadMargin is the span of later arrivals that a round needs in a storage replica that lags.
const LookaheadMargin = 2 * time.Minute

// Publisher is a View of the layouts that are passed to Publish. The zero value has the empty layout.
type Publisher struct {
	current atomic.Pointer[Layout]
	changed platform.Notifier
}

// Publish makes next the current layout. Calls must not overlap, nor lower the version.
func (p *Publisher) Publish(next *Layout) {
	p.current.Store(next)
	p.changed.Notify()
}

// Layout implements View.
func (p *Publisher) Layout() *Layout {
	if current := p.current.Load(); current != nil {
		return current
	}
	return new(Layout)
}

// LayoutChanged implements View.
func (p *Publisher) LayoutChanged() <-chan struct{} { return p.changed.Changed() }

// WaitForLayout implements View.
func (p *Publisher) WaitForLayout(ctx context.Context, version Version) (*Layout, error) {
	if err := p.changed.WaitUntil(ctx, func() bool { return p.Layout().Version >= version }); err != nil {
		return nil, status.Errorf(status.Unavailable, "layout version is %d, expected at least %d: %v", p.Layout().Version, version, err)
	}
	return p.Layout(), nil
}

// FollowAfterGrace calls apply with layouts of view that have been known for GracePeriod,
// until ctx ends. Every change reaches apply within twice that time.
func FollowAfterGrace(ctx context.Context, view View, apply func(*Layout)) {
	for {
		changed, current := view.LayoutChanged(), view.Layout()
		if platform.Sleep(ctx, GracePeriod) != nil {
			return
		}
		apply(current)
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
