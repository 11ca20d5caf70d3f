package catalog

import (
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
)

// Registration describes a round that is about to start.
type Registration struct {
	// After is the Layout.Committed from whose frontier the round was planned.
	After layout.Round
	// RowCount and SizeBytes estimate its rows, and their size in segments.
	RowCount, SizeBytes int64
	// SuspectNodes have made recent attempts fail, the most suspect one first. The round
	// avoids as many of them as the cluster can spare.
	SuspectNodes []cluster.NodeID
}

// Run is what a round has written to one shard.
type Run struct {
	// Holders have confirmed that the run is durable.
	Holders   []cluster.NodeID
	SizeBytes int64
}

// Commit is the result of a round.
type Commit struct {
	Round layout.Round
	// Frontier replaces Layout.Frontier.
	Frontier []uint64
	// Runs has an element for each shard of the open window, also for one that got no row.
	Runs [len(layout.ShardKinds)][]Run
	// RowCount does not count link rows.
	RowCount int64
	// OldestArrival and NewestArrival bound the arrival of the rows, in cluster uptime.
	OldestArrival, NewestArrival time.Duration
	// Stamp is the minimum of the stamps with which the holders have stored the runs.
	Stamp watermark.Stamp
	// Rules, unless 0, replaces Layout.Rules: the round takes the last rows that precede that version.
	Rules uint64
	// HasOmittedOwners makes Frontier the Layout.UnownedFrontier.
	HasOmittedOwners bool
}

// RegisterRound makes the next round the attempt, which no earlier one can commit after. It opens a
// window if none is open or the open one does not suit the round. completed is the completed stamp.
func RegisterRound(input Input, registration Registration, completed watermark.Stamp) (*Delta, error) {
	d := newDraft(input.Layout)
	if registration.After != d.Committed {
		return nil, status.Errorf(status.Conflict, "the round was planned after round %d, but round %d is committed", registration.After, d.Committed)
	}
	input.avoidNodes(registration.SuspectNodes)
	if open := d.FindOpenWindow(); open == nil || input.mustCloseWindow() || input.hasOpenWindowLackingZone() || input.isOutgrown(open, registration) {
		d.closeWindow()
		if err := d.openWindow(&input, registration); err != nil {
			return nil, err
		}
	}
	d.Attempt, d.AttemptFloor, d.isChanged = d.Attempt+1, completed, true
	return d.buildDelta(), nil
}

// CommitRound moves the frontier (I12).
//
// The stamp is compared with the completed stamp of the registration, not with the present one.
// Each later completion has waited for the holders, whose watermarks cover their runs (I6, I7).
func CommitRound(input Input, commit *Commit) (*Delta, error) {
	if err := input.checkCommit(commit); err != nil {
		return nil, err
	}
	d := newDraft(input.Layout)
	window := d.editWindow(len(d.Windows) - 1)
	input.extendPeriod(window, commit)
	if window.IsEmpty() {
		window.OldestArrival, window.NewestArrival, window.FirstRoundArrival = commit.OldestArrival, commit.NewestArrival, commit.NewestArrival
	}
	window.OldestArrival, window.NewestArrival = min(window.OldestArrival, commit.OldestArrival), max(window.NewestArrival, commit.NewestArrival)
	window.Through, window.RoundCount, window.RowCount = commit.Round, window.RoundCount+1, window.RowCount+commit.RowCount
	for id, shard := range window.AllShards() {
		shard.SizeBytes += commit.Runs[id.Kind][id.Index].SizeBytes
	}
	d.Committed, d.Frontier = commit.Round, slices.Clone(commit.Frontier)
	if commit.Rules != 0 {
		d.Rules, d.OutdatedRound = commit.Rules, commit.Round
	}
	if commit.HasOmittedOwners {
		d.UnownedFrontier = d.Frontier
	}
	return d.buildDelta(), nil
}

// extendPeriod makes the wall times of window cover the rows of commit, which window does not count yet.
func (i *Input) extendPeriod(window *layout.Window, commit *Commit) {
	round := layout.Window{OldestArrival: commit.OldestArrival, NewestArrival: commit.NewestArrival}
	oldest, newest := round.GetPeriod(i.UptimeOrigin)
	extend := func(otherOldest, otherNewest int64) {
		oldest, newest = min(oldest, otherOldest), max(newest, otherNewest)
	}
	if !i.PreviousUptimeOrigin.IsZero() {
		extend(round.GetPeriod(i.PreviousUptimeOrigin))
	}
	if !window.IsEmpty() {
		extend(window.GetPeriod(i.UptimeOrigin))
	}
	window.OldestUnixTime, window.NewestUnixTime = oldest, newest
}

func (i *Input) checkCommit(commit *Commit) error {
	current := i.Layout
	window := current.FindOpenWindow()
	switch {
	case commit.Round != current.Attempt || commit.Round == current.Committed:
		return status.Errorf(status.Conflict, "round %d cannot commit: round %d is registered and round %d committed", commit.Round, current.Attempt, current.Committed)
	case window == nil:
		return status.Errorf(status.Conflict, "round %d cannot commit: its window has closed", commit.Round)
	case !commit.Stamp.Covers(current.AttemptFloor):
		return status.Errorf(status.Conflict, "round %d has the stamp %v, expected at least %v", commit.Round, commit.Stamp, current.AttemptFloor)
	}
	for partition, offset := range current.Frontier {
		if partition >= len(commit.Frontier) || commit.Frontier[partition] < offset {
			return status.Errorf(status.InvalidArgument, "round %d moves the frontier of partition %d below %d", commit.Round, partition, offset)
		}
	}
	for id, shard := range window.AllShards() {
		runs := commit.Runs[id.Kind]
		if len(runs) != len(window.Shards[id.Kind]) {
			return status.Errorf(status.InvalidArgument, "round %d has %d runs of %v, expected %d", commit.Round, len(runs), id.Kind, len(window.Shards[id.Kind]))
		}
		for _, holder := range shard.Holders {
			if !slices.Contains(runs[id.Index].Holders, holder) || i.getNode(holder).Unusable {
				return status.Errorf(status.Conflict, "round %d cannot commit: node %s lacks its run of shard %v", commit.Round, holder, id)
			}
		}
	}
	return nil
}

// CloseWindow closes the open window. It returns nil if there is none.
func CloseWindow(current *Snapshot) *Delta {
	d := newDraft(current)
	d.closeWindow()
	return d.buildDelta()
}

// SkipNumbers closes the open window, and continues the versions, rounds and window IDs
// at the results of skip, which lost controllers have not reached.
func SkipNumbers(current *Snapshot, skip func(last uint64) uint64) *Delta {
	d := newDraft(current)
	d.Version, d.Attempt = layout.Version(skip(uint64(d.Version))), layout.Round(skip(uint64(d.Attempt)))
	d.LastWindow, d.isChanged = layout.WindowID(skip(uint64(d.LastWindow))), true
	d.closeWindow()
	return d.buildDelta()
}
