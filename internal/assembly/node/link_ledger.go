package node

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/roles/erasure"
)

// linkCheckInterval is how long the liveness of the link shards of one layout is cached.
const linkCheckInterval = 100 * time.Millisecond

// linkLedger implements store.LinkLedger.
type linkLedger struct {
	*erasure.Client
	view      cluster.View
	layouts   layout.View
	lastCheck atomic.Pointer[linkCheck]
}

type linkCheck struct {
	layout     *layout.Layout
	checkedAt  time.Time
	isAffected bool
}

func (l *linkLedger) MayHaveLostLinks() bool {
	current := l.layouts.Layout()
	if last := l.lastCheck.Load(); last != nil && last.layout == current && time.Since(last.checkedAt) < linkCheckInterval {
		return last.isAffected
	}
	isUnreachable := func(shard layout.Shard) bool {
		return !slices.ContainsFunc(shard.Holders, func(holder cluster.NodeID) bool { return !l.view.IsDown(holder) })
	}
	isAffected := slices.ContainsFunc(current.Windows, func(window *layout.Window) bool {
		return !window.IsEmpty() && (current.HasLostLinks(window) || slices.ContainsFunc(window.Shards[layout.LinkShard], isUnreachable))
	})
	l.lastCheck.Store(&linkCheck{current, time.Now(), isAffected})
	return isAffected
}
