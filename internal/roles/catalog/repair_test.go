package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/roles/placement"
)

var firstShardID = layout.ShardID{Window: 1}

// newClosedModel returns a model with one closed window, and the holders of firstShardID.
func newClosedModel(t *testing.T, nodeCount int) (m *model, first, second cluster.NodeID) {
	m = newModel(t, nodeCount, 1)
	holders := m.runRound(smallRound).Shards[layout.RowShard][0].Holders
	m.applyDelta(CloseWindow(m.Layout), nil)
	return m, holders[0], holders[1]
}

func (m *model) setReport(node cluster.NodeID, report layout.ShardReport) {
	report.ID, report.Version = firstShardID, m.Layout.Version
	m.Nodes[node].Report.Shards = []layout.ShardReport{report}
}

func (m *model) requireNodes(holders, joining []cluster.NodeID) {
	m.t.Helper()
	if shard := m.Layout.FindShard(firstShardID); !slices.Equal(shard.Holders, holders) || !slices.Equal(shard.Joining, joining) {
		m.t.Fatalf("the shard is %+v, expected the holders %v and the joining nodes %v", *shard, holders, joining)
	}
}

func TestRandomFailuresReleaseNoNeededHolder(t *testing.T) {
	conditions := []placement.NodeCondition{upCondition, upCondition, upCondition, {Down: true}, {Down: true, Lost: true}, {Up: true, Stable: true, Draining: true}}
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := newModel(t, 3+random.IntN(6), 1+random.IntN(3))
		m.CopyCount = 2 + random.IntN(2)
		isWorking := func(id cluster.NodeID) bool { return m.Nodes[id].isWorking() }
		for range 150 {
			if node := m.Nodes[cluster.NodeID(1+random.IntN(len(m.Nodes)))]; !node.Decommissioned {
				node.NodeCondition = conditions[random.IntN(len(conditions))]
				if isNeeded, _ := CheckNodeUse(m.Input, node.ID); node.Draining && !isNeeded {
					m.retireNode(node.ID, 0)
					m.addNode(node.Zone, terabyte)
				}
			}
			m.Uptime += 10 * time.Minute
			if len(newPool(&m.Input).candidates) >= MinCopyCount {
				m.runRound(Registration{RowCount: random.Int64N(1e6), SizeBytes: 1e6})
			}
			m.reportCopies(func(_ layout.ShardID, shard *layout.Shard, _ cluster.NodeID) bool {
				return slices.ContainsFunc(shard.Holders, isWorking) && random.IntN(2) == 0
			})
			before := newInventory(new(m.Input))
			m.planStep()
			for _, window := range m.Layout.Windows {
				for id, shard := range window.AllShards() {
					previous := before.Layout.FindShard(id).Holders
					isReleased := func(node cluster.NodeID) bool { return !slices.Contains(shard.Holders, node) }
					lacksCopy := func(node cluster.NodeID) bool {
						return !slices.Contains(previous, node) && !before.getReport(id, node).IsCopied
					}
					if slices.ContainsFunc(shard.Holders, lacksCopy) || slices.ContainsFunc(previous, isReleased) && len(filterNodes(shard.Holders, isWorking)) < m.CopyCount {
						t.Fatalf("seed %d: the holders of shard %v change from %v to %v", seed, id, previous, shard.Holders)
					}
				}
			}
		}
		for _, node := range m.Nodes {
			if !node.Decommissioned {
				node.NodeCondition = upCondition
			}
		}
		m.settle()
		for _, window := range m.Layout.encoded {
			if window.minHolderCount != m.CopyCount || window.maxHolderCount != m.CopyCount || window.hasJoining || len(filterNodes(window.nodes, isWorking)) != len(window.nodes) {
				t.Fatalf("seed %d: window %d is not repaired: %+v", seed, window.ID, window.Shards)
			}
		}
	}
}

func TestDrainWaitsForACorruptHolder(t *testing.T) {
	m, draining, corrupt := newClosedModel(t, 3)
	spare := 6 - draining - corrupt
	m.Nodes[draining].Draining = true
	for range 5 {
		m.reportCopies(func(layout.ShardID, *layout.Shard, cluster.NodeID) bool { return true })
		m.setReport(corrupt, layout.ShardReport{IsCorrupt: true})
		m.planStep()
	}
	m.requireNodes([]cluster.NodeID{draining, corrupt, spare}, nil)
	m.settle()
	m.requireNodes([]cluster.NodeID{corrupt, spare}, nil)
}

func TestReportOfAnEarlierPlacementPromotesNoNode(t *testing.T) {
	m, first, second := newClosedModel(t, 3)
	spare := 6 - first - second
	m.setReport(spare, layout.ShardReport{IsCopied: true})
	m.retireNode(first, 0)
	m.planStep()
	m.planStep()
	m.requireNodes([]cluster.NodeID{second}, []cluster.NodeID{spare})
}

func TestSuccessorInheritsShards(t *testing.T) {
	for _, isLastCopy := range []bool{false, true} {
		m, rolledBack, other := newClosedModel(t, 2)
		m.Nodes[rolledBack].Unusable = true
		if isLastCopy {
			m.retireNode(other, 0)
		}
		m.settle()
		if isNeeded, holdsLastCopy := CheckNodeUse(m.Input, rolledBack); !isNeeded || holdsLastCopy != isLastCopy {
			t.Fatalf("CheckNodeUse = %t, %t, expected true, %t", isNeeded, holdsLastCopy, isLastCopy)
		}
		successor := m.addNode("", terabyte)
		m.retireNode(rolledBack, successor)
		if _, losses := RecoverShards(m.Input); losses != nil {
			t.Fatalf("a recovery gives up %v", losses)
		}
		m.planStep()
		if isLastCopy {
			m.requireNodes([]cluster.NodeID{successor}, nil)
		} else {
			m.requireNodes([]cluster.NodeID{other}, []cluster.NodeID{successor})
		}
	}
}

func TestRecoveryGivesUpOnlyShardsWithoutAnyCopy(t *testing.T) {
	m, first, second := newClosedModel(t, 3)
	isLost := func() bool {
		_, losses := RecoverShards(m.Input)
		return slices.ContainsFunc(losses, func(loss ShardLoss) bool { return loss.ID == firstShardID })
	}
	m.retireNode(first, 0)
	m.Nodes[second].NodeCondition = placement.NodeCondition{Down: true, Lost: true}
	m.settle()
	if _, unreadableCount := m.countUnhealthy(); unreadableCount == 0 || isLost() {
		t.Fatal("a shard whose holder is not attested must be unreadable, and not lost")
	}
	m.retireNode(second, 0)
	m.setReport(6-first-second, layout.ShardReport{IsUnlisted: true})
	if isLost() {
		t.Fatal("a shard with an unlisted copy is lost")
	}
	m.settle()
	delta, _ := RecoverShards(m.Input)
	m.applyDelta(delta, nil)
	if _, unreadableCount := m.countUnhealthy(); unreadableCount != 0 || !m.Layout.FindShard(firstShardID).IsLost {
		t.Fatalf("%d shards are unreadable after the recovery, expected them to be lost", unreadableCount)
	}
}

func TestRecoveryAcceptsTheLeastDamageOfAllHolders(t *testing.T) {
	m, first, second := newClosedModel(t, 3)
	setDamage := func(node cluster.NodeID, lostRowCount int64, consulted ...cluster.Epoch) {
		m.setReport(node, layout.ShardReport{IsCorrupt: true, Damage: []cluster.Damage{{ID: uint64(node), Through: 1, LostRowCount: lostRowCount, Consulted: consulted}}})
	}
	setDamage(first, 9)
	if _, losses := RecoverShards(m.Input); losses != nil {
		t.Fatalf("a recovery accepts %v before the other holder was consulted", losses)
	}
	setDamage(first, 9, cluster.Epoch(second))
	setDamage(second, 4, cluster.Epoch(first))
	delta, _ := RecoverShards(m.Input)
	m.applyDelta(delta, nil)
	if repeated, _ := RecoverShards(m.Input); repeated != nil || !slices.Equal(m.Layout.AcceptedDamage, []uint64{uint64(second)}) {
		t.Fatalf("the accepted damage is %v, expected that of node %d, once", m.Layout.AcceptedDamage, second)
	}
}

func TestQuarantinedNodeKeepsAShardWhoseOtherCopyIsDamaged(t *testing.T) {
	m, quarantined, damaged := newClosedModel(t, 4)
	m.Nodes[quarantined].Unusable = true
	m.setReport(damaged, layout.ShardReport{IsCorrupt: true, Damage: []cluster.Damage{{ID: 1, Through: 1}}})
	if _, holdsLastCopy := CheckNodeUse(m.Input, quarantined); !holdsLastCopy {
		t.Fatal("the node neither keeps its copy nor can be replaced, so its quarantine never ends")
	}
}

func TestCopyOverABrokenLinkMovesToAnotherNode(t *testing.T) {
	m, source, lost := newClosedModel(t, 4)
	m.Nodes[lost].NodeCondition = placement.NodeCondition{Down: true, Lost: true}
	m.planStep()
	cutOff := m.Layout.FindShard(firstShardID).Joining[0]
	spare := 10 - source - lost - cutOff
	m.BrokenLinks = placement.BrokenLinks{}
	m.BrokenLinks.AddLink(cutOff, source, time.Second)
	m.BrokenLinks.AddLink(spare, source, time.Second)
	m.planStep()
	m.requireNodes([]cluster.NodeID{source, lost}, []cluster.NodeID{cutOff})

	m.BrokenLinks = placement.BrokenLinks{}
	m.BrokenLinks.AddLink(cutOff, source, time.Second)
	for range 5 {
		m.planStep()
		m.reportCopies(func(_ layout.ShardID, _ *layout.Shard, node cluster.NodeID) bool { return node != cutOff })
	}
	m.requireNodes([]cluster.NodeID{source, spare}, nil)
}
