package catalog

import (
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
)

// Reservation is the number and the shape of a round, which its sources need before it is registered.
type Reservation struct {
	Round layout.Round
	// ShardCounts is indexed by layout.ShardKind.
	ShardCounts [len(layout.ShardKinds)]int
	// CopyCount is the number of nodes that should store each run.
	CopyCount int
	// OpensWindow is set if the open window does not suit the round.
	OpensWindow bool
}

// Registration describes a round.
type Registration struct {
	// Reservation is the result of ReserveRound, which ignores it and After.
	Reservation
	// After is the Layout.Committed from whose frontier the round was planned.
	After layout.Round
	// RowCount and SizeBytes estimate its rows, and their size in segments.
	RowCount, SizeBytes int64
	// LaterRowCount counts rows that have arrived after those of the round. Its joins read their link rows too.
	LaterRowCount int64
	// SuspectNodes have failed recently, the most suspect one first. A new
	// window avoids as many of them as the cluster can spare.
	SuspectNodes []cluster.NodeID
	// Excesses is the argument of layout.BalanceFirstNodes.
	Excesses map[cluster.NodeID]float64
}

// Run is what a round has written to one shard.
type Run struct {
	// Holders have confirmed that the run is durable. They may be joining nodes of the shard.
	Holders   []cluster.NodeID
	SizeBytes int64
}

// Commit is the result of a round.
type Commit struct {
	Round layout.Round
	// Frontier replaces Layout.Frontier.
	Frontier []logpos.Offset
	// Runs has an element for each shard of the open window, also for one that got no row.
	Runs [len(layout.ShardKinds)][]Run
	// RowCount does not count link rows.
	RowCount int64
	// OldestArrival and NewestArrival bound the newest arrival of each source segment, in cluster uptime.
	OldestArrival, NewestArrival time.Duration
	// ArrivalLead is the time by which the oldest row precedes OldestArrival.
	ArrivalLead time.Duration
	// Stamp is the minimum of the stamps with which the holders have stored the runs.
	Stamp watermark.Stamp
	// Rules, unless 0, replaces Layout.Rules: the round takes the last rows that precede that version.
	Rules logpos.Sequence
	// HasOmittedOwners makes Frontier the Layout.UnownedFrontier.
	HasOmittedOwners bool
}

// ReserveRound issues the number of a round that is about to start. It has no effect on the attempt.
func ReserveRound(input Input, round Registration) (*Delta, Reservation, error) {
	input.avoidSuspects(round.SuspectNodes)
	nodeCount := input.countAcceptingNodes()
	if err := checkNodeCount(nodeCount); err != nil {
		return nil, Reservation{}, err
	}
	d := newLayoutBuilder(input.Layout)
	d.Reserved, d.isChanged = max(d.Reserved, d.Attempt)+1, true
	reservation := Reservation{Round: d.Reserved, ShardCounts: input.countShards(round, nodeCount), CopyCount: min(input.CopyCount, nodeCount), OpensWindow: true}
	if open := d.FindOpenWindow(); input.canContinueWindow() && !input.isOutgrown(open, round) && !input.hasOutdatedShardCounts(open, reservation.ShardCounts) {
		reservation.ShardCounts, reservation.OpensWindow = getShardCounts(open), false
	}
	return d.buildDelta(), reservation, nil
}

// RegisterRound makes a reserved round the attempt, which no earlier one can commit after. It opens a
// window if none is open or the open one does not suit the round. completed is the completed stamp.
func RegisterRound(input Input, registration Registration, completed watermark.Stamp) (*Delta, error) {
	d := newLayoutBuilder(input.Layout)
	if registration.After != d.Committed || registration.Round <= d.Attempt || registration.Round > d.Reserved {
		return nil, status.Errorf(status.Conflict, "round %d was planned after round %d, but round %d is committed, %d registered and %d reserved",
			registration.Round, registration.After, d.Committed, d.Attempt, d.Reserved)
	}
	input.avoidSuspects(registration.SuspectNodes)
	if d.FindOpenWindow() != nil {
		d.moveMergesOffSlowNodes(registration.Excesses)
	}
	if !registration.OpensWindow && input.canContinueWindow() && getShardCounts(d.FindOpenWindow()) == registration.ShardCounts {
		newRepairer(&input, d).releaseOpenWindowNodes(registration.Excesses)
	} else {
		d.closeWindow()
		if err := d.openWindow(&input, registration.ShardCounts, registration.Excesses); err != nil {
			return nil, err
		}
		d.moveMergesOffSlowNodes(registration.Excesses)
	}
	d.Attempt, d.AttemptMinWatermark, d.isChanged = registration.Round, completed, true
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
	d := newLayoutBuilder(input.Layout)
	window := d.editWindow(len(d.Windows) - 1)
	input.extendPeriod(window, commit)
	if window.IsEmpty() {
		window.OldestArrival, window.NewestArrival, window.FirstRoundArrival = commit.OldestArrival, commit.NewestArrival, commit.NewestArrival
	}
	window.OldestArrival, window.NewestArrival = min(window.OldestArrival, commit.OldestArrival), max(window.NewestArrival, commit.NewestArrival)
	window.Through, window.RoundCount, window.RowCount = commit.Round, window.RoundCount+1, window.RowCount+commit.RowCount
	for id, shard := range window.AllShards() {
		run := &commit.Runs[id.Kind][id.Index]
		shard.SizeBytes += run.SizeBytes
		if lacking := filterNodes(slices.Concat(shard.Holders, shard.Joining), func(node cluster.NodeID) bool { return !input.hasRun(node, run) }); len(lacking) > 0 {
			isLacking := func(node cluster.NodeID) bool { return slices.Contains(lacking, node) }
			// The new version also voids the reports of joining nodes that were complete before this round.
			shard.Joining, shard.Version = slices.Concat(shard.Joining, filterNodes(shard.Holders, isLacking)), d.Version
			shard.Holders = slices.DeleteFunc(slices.Clone(shard.Holders), isLacking)
		}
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
	round := layout.Window{OldestArrival: commit.OldestArrival - commit.ArrivalLead, NewestArrival: commit.NewestArrival}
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

func (i *Input) hasRun(node cluster.NodeID, run *Run) bool {
	return slices.Contains(run.Holders, node) && !i.getNode(node).Unusable
}

// checkAttempt returns an error unless round can still commit.
func (i *Input) checkAttempt(round layout.Round) error {
	switch current := i.Layout; {
	case round != current.Attempt || round == current.Committed:
		return status.Errorf(status.Conflict, "round %d cannot commit: round %d is registered and round %d committed", round, current.Attempt, current.Committed)
	case current.FindOpenWindow() == nil:
		return status.Errorf(status.Conflict, "round %d cannot commit: its window has closed", round)
	}
	return nil
}

func (i *Input) checkCommit(commit *Commit) error {
	if err := i.checkAttempt(commit.Round); err != nil {
		return err
	}
	current := i.Layout
	window := current.FindOpenWindow()
	if !commit.Stamp.Covers(current.AttemptMinWatermark) {
		return status.Errorf(status.Conflict, "round %d has the stamp %v, expected at least %v", commit.Round, commit.Stamp, current.AttemptMinWatermark)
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
		hasRun := func(node cluster.NodeID) bool { return i.hasRun(node, &runs[id.Index]) }
		if holders := filterNodes(shard.Holders, hasRun); len(holders) == 0 || len(holders)+len(filterNodes(shard.Joining, hasRun)) < MinCopyCount {
			return status.Errorf(status.Conflict, "round %d cannot commit: the nodes %v have its run of shard %v, expected %d usable ones of %v and %v, with one of the first list",
				commit.Round, runs[id.Index].Holders, id, MinCopyCount, shard.Holders, shard.Joining)
		}
	}
	return nil
}

// CloseWindow closes the open window. It returns nil if there is none.
func CloseWindow(current *Snapshot) *Delta {
	d := newLayoutBuilder(current)
	d.closeWindow()
	return d.buildDelta()
}

// SkipNumbers closes the open window, and continues the versions, rounds and window IDs
// at the results of skip, which lost controllers have not reached.
func SkipNumbers(current *Snapshot, skip func(last uint64) uint64) *Delta {
	d := newLayoutBuilder(current)
	d.Version, d.Attempt = layout.Version(skip(uint64(d.Version))), layout.Round(skip(uint64(max(d.Attempt, d.Reserved))))
	d.LastWindow, d.isChanged = layout.WindowID(skip(uint64(d.LastWindow))), true
	d.closeWindow()
	return d.buildDelta()
}
