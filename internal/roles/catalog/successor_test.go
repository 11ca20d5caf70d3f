package catalog

import (
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
)

func TestSuccessorCommitsOnlyAfterItsPredecessor(t *testing.T) {
	m := newModel(t, 9, 3)
	requireConflict := func(_ *Delta, err error) {
		if t.Helper(); !status.Is(err, status.Conflict) {
			t.Fatalf("the error is %v, expected status.Conflict", err)
		}
	}
	registerSuccessor := func(after layout.Round) (*Delta, error) {
		return RegisterRound(m.Input, Registration{After: after, IsSuccessor: true}, watermark.Stamp{})
	}
	promoteRound := func(round layout.Round) (*Delta, error) {
		return PromoteRound(m.Input, Promotion{Round: round, StartsWindow: true}, watermark.Stamp{Sequence: 6})
	}

	// Round 1 fails, and round 3 repeats it.
	commit := m.registerRound(largeRound)
	m.applyDelta(registerSuccessor(1))
	requireConflict(promoteRound(2))
	commit.Round = 2
	requireConflict(CommitRound(m.Input, commit))
	previous := m.runRound(largeRound)
	requireConflict(promoteRound(2))
	requireConflict(registerSuccessor(1))

	m.applyDelta(registerSuccessor(3))
	m.Uptime += m.Window
	m.applyDelta(PlanStep(m.Input, func() layout.Round { return 0 }), nil)
	m.applyDelta(promoteRound(4))
	open := m.Layout.FindOpenWindow()
	for id, shard := range previous.AllShards() {
		if actual := open.Shards[id.Kind][id.Index]; open.ID == previous.ID || !slices.Equal(actual.Holders, shard.Holders) || actual.SizeBytes != 0 {
			t.Fatalf("window %d has %+v, expected an empty shard on the holders of %v", open.ID, actual, id)
		}
	}
	commit.Round = 4
	requireConflict(CommitRound(m.Input, commit))
	commit.Stamp.Sequence = 6
	m.applyDelta(CommitRound(m.Input, commit))

	m.retireNode(1, 0)
	requireConflict(registerSuccessor(4))
}

func TestRoundThatIsBehindUsesAZoneThatHasReturned(t *testing.T) {
	m := newModel(t, 9, 3)
	setZoneUp := func(isUp bool) {
		for _, id := range []cluster.NodeID{1, 4, 7} {
			m.Nodes[id].Up = isUp
		}
	}
	setZoneUp(false)
	m.runRound(largeRound)
	setZoneUp(true)
	for index, expected := range []layout.WindowID{1, 2, 2} {
		round := largeRound
		round.IsBehind = index > 0
		if actual := m.runRound(round).ID; actual != expected {
			t.Fatalf("round %d is in window %d, expected %d", m.Layout.Committed, actual, expected)
		}
	}
}
