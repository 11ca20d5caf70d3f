package node

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/erasure"
	"github.com/torvik/tombline/internal/stores/store"
)

// linkLedger implements store.LinkLedger.
type linkLedger struct {
	*erasure.Client
	layouts layout.View
	horizon settings.Duration
}

// HasLostLinks considers the window of the rounds, and those to which the next horizon has copied its links.
func (l *linkLedger) HasLostLinks(after, through layout.Round) bool {
	current, lastArrival := l.layouts.Layout(), time.Duration(0)
	for _, window := range current.Windows {
		if window.Through <= after || window.IsEmpty() {
			continue
		}
		if window.After < through || through == 0 {
			lastArrival = window.NewestArrival + l.horizon.Get()
		}
		if window.OldestArrival <= lastArrival && current.HasLostLinks(window) {
			return true
		}
	}
	return false
}

func (l *linkLedger) MayPrecedeRules(after layout.Round, version logpos.Sequence) bool {
	return after < l.layouts.Layout().FindOutdatedRound(version)
}

// commitReplicatedLinks implements links.Config.CommitReplicatedLinks.
func (n *node) commitReplicatedLinks(ctx context.Context, linkBatches []store.ReplicatedLinkBatch) error {
	if !n.isStarted.Load() {
		return status.Errorf(status.Unavailable, "node %s is starting", n.Name)
	}
	return n.stores.CommitReplicatedLinks(ctx, linkBatches)
}
