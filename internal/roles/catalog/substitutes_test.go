package catalog

import (
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/roles/placement"
)

// runRoundWithout commits a round in which substitutes take the runs of the avoided nodes.
func (m *model) runRoundWithout(round Registration, avoided map[cluster.NodeID]bool) {
	m.t.Helper()
	commit := m.registerRound(round)
	listUsable := func(shard *layout.Shard) []cluster.NodeID {
		return filterNodes(slices.Concat(shard.Holders, shard.Joining), func(node cluster.NodeID) bool { return !avoided[node] })
	}
	substitution := Substitution{Round: commit.Round, AvoidedNodes: avoided}
	for id, shard := range m.Layout.FindOpenWindow().AllShards() {
		if len(listUsable(shard)) < m.CopyCount {
			substitution.Shards = append(substitution.Shards, id)
		}
	}
	m.applyDelta(AddSubstitutes(m.Input, substitution))
	// No step of the planner may take a substitute away.
	m.planStep()
	for id, shard := range m.Layout.FindOpenWindow().AllShards() {
		commit.Runs[id.Kind][id.Index].Holders = listUsable(shard)
	}
	m.applyDelta(CommitRound(m.Input, commit))
}

func TestFailedHolderIsReplacedInItsShardsOnly(t *testing.T) {
	for name, fail := range map[string]func(*model){
		"cut off from its peers": func(*model) {},
		"down":                   func(m *model) { m.Nodes[1].NodeCondition = placement.NodeCondition{Down: true} },
		"attested":               func(m *model) { m.retireNode(1, 0) },
	} {
		m := newModel(t, 28, 3)
		before := m.runRound(largeRound)
		fail(m)
		m.runRoundWithout(largeRound, map[cluster.NodeID]bool{1: true})
		m.reportCopies(func(_ layout.ShardID, _ *layout.Shard, node cluster.NodeID) bool { return node != 1 })
		m.planStep()
		m.settle()
		if len(m.Layout.Windows) != 1 || m.Layout.FindOpenWindow() == nil {
			t.Fatalf("%s: the windows are %+v, expected one that is open", name, m.Layout.Windows)
		}
		for id, previous := range before.AllShards() {
			shard := m.Layout.FindShard(id)
			isKept := slices.Equal(shard.Holders, previous.Holders)
			if isKept == slices.Contains(previous.Holders, 1) || len(shard.Holders) != 2 || len(shard.Joining) > 0 || m.Nodes[shard.Holders[0]].Zone == m.Nodes[shard.Holders[1]].Zone {
				t.Fatalf("%s: shard %v has changed from %v to %+v", name, id, previous.Holders, *shard)
			}
		}
	}
}

func TestJoiningNodeThatMissesARoundIsNotPromotedByAnEarlierReport(t *testing.T) {
	m := newModel(t, 3, 1)
	holders := m.runRound(smallRound).Shards[layout.RowShard][0].Holders
	avoided := map[cluster.NodeID]bool{holders[1]: true}
	m.runRoundWithout(smallRound, avoided)
	m.setReport(holders[1], layout.ShardReport{IsCopied: true})
	reports := m.Nodes[holders[1]].Report.Shards
	m.Nodes[holders[1]].Report.Shards = nil
	m.runRoundWithout(smallRound, avoided)
	m.Nodes[holders[1]].Report.Shards = reports
	m.planStep()
	m.requireNodes(holders[:1], []cluster.NodeID{6 - holders[0] - holders[1], holders[1]})
}

func TestRunsOnJoiningNodesAloneDoNotCommit(t *testing.T) {
	m := newModel(t, 4, 1)
	m.runRound(smallRound)
	commit := m.registerRound(smallRound)
	m.applyDelta(AddSubstitutes(m.Input, Substitution{Round: commit.Round, Shards: []layout.ShardID{firstShardID, firstShardID}}))
	if commit.Runs[layout.RowShard][0].Holders = m.Layout.FindShard(firstShardID).Joining; len(commit.Runs[layout.RowShard][0].Holders) != 2 {
		t.Fatalf("the shard is %+v, expected two joining nodes", m.Layout.FindShard(firstShardID))
	}
	if _, err := CommitRound(m.Input, commit); err == nil {
		t.Fatal("the round commits although no node has every round of a shard")
	}
}

func TestSlowNodeMergesNothing(t *testing.T) {
	m, round := newModel(t, 28, 3), largeRound
	m.runRound(round)
	round.Excesses = map[cluster.NodeID]float64{1: 3}
	for id, shard := range m.runRound(round).AllShards() {
		if shard.Holders[0] == 1 || id.Window != 1 {
			t.Fatalf("shard %v has the holders %v, expected window 1 and another first one", id, shard.Holders)
		}
	}
}

func TestWindowThatInheritsOutdatedShardCountsTakesOneRound(t *testing.T) {
	m := newModel(t, 28, 3)
	m.runRound(Registration{RowCount: 6e6})
	round := Registration{RowCount: 10e6, After: m.Layout.Committed}
	reserve := func() Reservation {
		delta, reservation, err := ReserveRound(m.Input, round)
		m.applyDelta(delta, err)
		return reservation
	}
	round.Reservation = reserve()
	m.Uptime += m.Window
	m.applyDelta(RegisterRound(m.Input, round, m.Layout.AttemptMinWatermark))
	if next := reserve(); round.OpensWindow || !next.OpensWindow || next.ShardCounts[layout.RowShard] <= round.ShardCounts[layout.RowShard] {
		t.Fatalf("the reservations are %+v and %+v, expected more shards in the second", round.Reservation, next)
	}
}

func TestFormerHolderKeepsItsDiskUntilItsSubstituteIsComplete(t *testing.T) {
	for name, change := range map[string]func(*Node){
		"draining":    func(node *Node) { node.Draining = true },
		"quarantined": func(node *Node) { node.Quarantined, node.Unusable = true, true },
		"full":        func(node *Node) { node.Report.FreeBytes = 0 },
	} {
		m := newModel(t, 3, 1)
		former := m.runRound(smallRound).Shards[layout.RowShard][0].Holders[1]
		m.runRoundWithout(smallRound, map[cluster.NodeID]bool{former: true})
		change(m.Nodes[former])
		m.planStep()
		m.setReport(former, layout.ShardReport{IsPartial: true})
		m.planStep()
		if isNeeded, _ := CheckNodeUse(m.Input, former); !isNeeded {
			t.Errorf("%s: the node may wipe the second copy of the first round of %+v", name, m.Layout.FindShard(firstShardID))
		}
		m.settle()
		if isNeeded, _ := CheckNodeUse(m.Input, former); isNeeded {
			t.Errorf("%s: the node is still needed for %+v", name, m.Layout.FindShard(firstShardID))
		}
	}
}

func TestSlowNodeGetsRowShardsInProportionToItsSpeed(t *testing.T) {
	m, round := newModel(t, 28, 4), largeRound
	round.Excesses = map[cluster.NodeID]float64{1: 3, 2: 0.5}
	sizes := sumBytesByNode(m.runRound(round))
	if mean := 2 * round.SizeBytes / 28; sizes[1] == 0 || sizes[1] > mean*2/5 || sizes[2] < mean*4/5 {
		t.Errorf("the nodes store %d and %d bytes, expected about a quarter of the mean %d, and the mean", sizes[1], sizes[2], mean)
	}
}
