package catalog

import (
	"time"

	"github.com/torvik/tombline/internal/base/layout"
)

const (
	// Links are kept longer than the horizon by this share of it, and at least by minLinkSlack.
	linkSlackDivisor = 12
	minLinkSlack     = 5 * time.Second
	// roundTimeout is how long a window that is due to close waits for the registered round.
	roundTimeout = 5 * time.Minute
)

// PlanStep returns the next step towards a layout that is repaired and has nothing overdue, or nil. It
// calls getExportRound, which returns the lowest Layout.Committed at the start of a live export, only if links are due to expire.
func PlanStep(input Input, getExportRound func() layout.Round) *Delta {
	d := newLayoutBuilder(input.Layout)
	// While records arrive, RegisterRound decides about the zones: only it knows which nodes a round avoids.
	isIdle := func() bool { return input.RegroupedThrough-d.FindOpenWindow().NewestArrival >= input.RoundInterval }
	if input.mustCloseWindow() || input.hasOpenWindowLackingZone() && isIdle() {
		// A round that is slower than a window, or leaves a disk nearly full, must still commit.
		open := input.Layout.encoded[len(d.Windows)-1]
		if d.Attempt == d.Committed || input.mustAbortAttempt(open) || input.Uptime-open.OpenedAt >= input.Window+roundTimeout {
			d.closeWindow()
		}
	}
	d.expireWindows(&input)
	d.expireLinks(&input, getExportRound)
	newRepairer(&input, d).repairShards()
	return d.buildDelta()
}

// ComputeLinkExpiry returns the highest NewestArrival of a window whose links may expire.
func ComputeLinkExpiry(regroupedThrough, horizon time.Duration) time.Duration {
	return regroupedThrough - horizon - max(horizon/linkSlackDivisor, minLinkSlack)
}

func (d *layoutBuilder) expireLinks(input *Input, getExportRound func() layout.Round) {
	threshold := ComputeLinkExpiry(input.RegroupedThrough, input.LinkHorizon)
	for index, window := range d.Windows {
		if window.HasExpiredLinks || window.IsEmpty() {
			continue
		}
		if !window.IsClosed || window.NewestArrival > threshold || window.Through > getExportRound() {
			return
		}
		d.editWindow(index).HasExpiredLinks = true
	}
}
