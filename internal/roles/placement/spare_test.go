package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
)

// countMovedLeaders counts the partitions whose preferred leader differs from that in previous.
func (m *model) countMovedLeaders(previous *cluster.Map) int {
	return countIf(m.Map.Partitions, func(partition cluster.Partition) bool {
		return partition.PreferredLeader != previous.Partitions[partition.ID].PreferredLeader
	})
}

func (m *model) setUtilizations(leaderUtilization float32) {
	for id, condition := range m.Nodes {
		count := float32(m.countLeaderships(id))
		condition.Load = cluster.Load{Utilization: leaderUtilization * (0.55 + 0.45*count), LeaderCount: count}
		m.Nodes[id] = condition
	}
}

func TestSpareCollectorsTakeTheLeadershipsOfFailedOnesInOnePlan(t *testing.T) {
	faults := []NodeCondition{{Down: true}, {Up: true, Stable: true, Delayed: true}, {Up: true, Slow: true}}
	for _, size := range []struct{ nodeCount, zoneCount int }{{10, 0}, {12, 3}, {20, 3}, {60, 3}, {60, 0}, {100, 5}, {180, 3}} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(size, seed), func(t *testing.T) {
				m := newModel(t, seed, size.nodeCount, size.zoneCount)
				m.addPartitions(0)
				var moveCounts []int
				// Each fault leaves two of the three replicas of every log intact.
				for range size.nodeCount - len(m.Map.Partitions) {
					intact := filter(m.Map.Partitions, func(partition cluster.Partition) bool {
						return !m.sharesLogWithFaultyNode(partition.GetPreferredNode())
					})
					m.setUtilizations(0.75)
					previous, faulty := m.Map, intact[m.random.IntN(len(intact))].GetPreferredNode()
					m.Nodes[faulty] = faults[m.random.IntN(len(faults))]
					m.step(1)
					for id := range m.Nodes {
						if count := m.countLeaderships(id); count > 1 || count > 0 && !m.isHealthy(id) {
							t.Fatalf("after %d earlier faults, a node with %+v leads %d partitions", len(moveCounts), m.Nodes[id], count)
						}
					}
					moveCounts = append(moveCounts, m.countMovedLeaders(previous))
				}
				if t.Logf("handovers of each fault: %v", moveCounts); len(moveCounts) == 0 || moveCounts[0] > 6 {
					t.Errorf("the faults took %v handovers, expected at most 6 for the first", moveCounts)
				}
			})
		}
	}
}

func (m *model) isHealthy(node cluster.NodeID) bool {
	return m.Nodes[node].Stable && !m.Nodes[node].Delayed
}

func (m *model) sharesLogWithFaultyNode(node cluster.NodeID) bool {
	return slices.ContainsFunc(m.Map.Partitions, func(partition cluster.Partition) bool {
		return slices.ContainsFunc(partition.Log, func(replica cluster.Replica) bool { return replica.Node == node }) &&
			slices.ContainsFunc(partition.Log, func(replica cluster.Replica) bool { return !m.isHealthy(replica.Node) })
	})
}

func TestRecoveredCollectorStaysASpare(t *testing.T) {
	m := newModel(t, 1, 30, 3)
	m.addPartitions(0)
	faulty := m.Map.Partitions[0].GetPreferredNode()
	m.Nodes[faulty] = NodeCondition{Down: true}
	m.converge()
	previous := m.Map
	m.Nodes[faulty] = NodeCondition{Up: true, Stable: true}
	if m.converge(); m.countMovedLeaders(previous) != 0 {
		t.Errorf("%d leaderships have moved after the return, expected none", m.countMovedLeaders(previous))
	}
}

func TestSaturatedCollectorsBecomeTheSpareOnes(t *testing.T) {
	for _, test := range []struct {
		usual, weak           float32
		weakCount, spareCount int
	}{{0.65, 0.96, 2, 2}, {0.65, 0.99, 6, 4}, {0.65, 0.8, 2, 0}, {0.65, 0.94, 2, 0}, {0.88, 0.99, 2, 0}, {0.99, 0.99, 0, 0}} {
		m := newModel(t, 1, 30, 3)
		m.addPartitions(0)
		var weakNodes []cluster.NodeID
		for _, partition := range m.Map.Partitions[:test.weakCount] {
			weakNodes = append(weakNodes, partition.GetPreferredNode())
		}
		// The later plans have the measurements from after the first.
		for round := range 3 {
			m.setUtilizations(test.usual)
			for _, id := range weakNodes {
				condition := m.Nodes[id]
				condition.Load.Utilization *= test.weak / test.usual
				m.Nodes[id] = condition
			}
			previous := m.Map
			m.converge()
			m.checkBalance()
			if movedCount := m.countMovedLeaders(previous); movedCount > 0 && (round > 0 || test.spareCount == 0) {
				t.Fatalf("%+v: %d leaderships have moved in round %d, expected none", test, movedCount, round)
			}
			if count := countIf(weakNodes, func(id cluster.NodeID) bool { return m.countLeaderships(id) == 0 }); count != test.spareCount {
				t.Fatalf("%+v: %d weak nodes lead no partition", test, count)
			}
		}
	}
}

// BenchmarkPlanStepAfterLosses plans for zones of unequal size, whose loads no move can even out.
func BenchmarkPlanStepAfterLosses(b *testing.B) {
	m := newModel(b, 1, 600, 3)
	m.addPartitions(0)
	lostCount := 0
	for _, node := range m.Map.Nodes {
		if node.Zone == "zone-0" && lostCount < 40 {
			m.Nodes[node.ID], lostCount = NodeCondition{Down: true, Lost: true}, lostCount+1
		}
	}
	m.converge()
	for b.Loop() {
		PlanStep(m.Input)
	}
}

func TestChainEndsAtAFastLeaderIfTheSpareCollectorsAreSlow(t *testing.T) {
	for _, fault := range []NodeCondition{{Down: true}, {Up: true, Stable: true, Delayed: true}} {
		m := newModel(t, 1, 56, 3)
		m.addPartitions(0)
		// These are the utilizations with one leadership.
		utilizations := map[cluster.NodeID]float32{}
		for _, node := range m.Map.Nodes {
			if utilizations[node.ID] = 0.68; m.countLeaderships(node.ID) == 0 {
				utilizations[node.ID] = 1.3
			}
		}
		for _, partition := range m.Map.Partitions[40:] {
			utilizations[partition.GetPreferredNode()] = 0.52
		}
		faulty := m.Map.Partitions[0].GetPreferredNode()
		m.Nodes[faulty] = fault
		// The later plans have the measurements from after the first.
		for round := range 3 {
			for id, condition := range m.Nodes {
				count := float32(m.countLeaderships(id))
				condition.Load = cluster.Load{Utilization: utilizations[id] * (0.55 + 0.45*count), LeaderCount: count}
				m.Nodes[id] = condition
			}
			previous := m.Map
			if m.converge(); m.countLeaderships(faulty) != 0 || round > 0 && m.countMovedLeaders(previous) > 0 {
				t.Fatalf("with %+v, round %d has moved %d leaderships and left %d", fault, round, m.countMovedLeaders(previous), m.countLeaderships(faulty))
			}
			for id, utilization := range utilizations {
				if count := m.countLeaderships(id); utilization*(0.55+0.45*float32(count)) > busyUtilization {
					t.Fatalf("with %+v, a node with the utilization %.2f leads %d partitions", fault, utilization, count)
				}
			}
		}
	}
}

func TestHarmlessSurplusStartsNoLongChainUnderLoad(t *testing.T) {
	m := newModel(t, 1, 165, 3)
	m.addPartitions(0)
	countSurpluses := func() int {
		return countIf(m.Map.Nodes, func(node cluster.Node) bool { return m.countLeaderships(node.ID) > 1 })
	}
	// More nodes are delayed than spare.
	delayed := filter(m.Map.Nodes, func(node cluster.Node) bool { return node.Zone == m.Map.Nodes[0].Zone })[:32]
	for _, node := range delayed {
		m.Nodes[node.ID] = NodeCondition{Up: true, Stable: true, Delayed: true}
	}
	if m.converge(); countSurpluses() == 0 {
		t.Fatal("no node has a surplus")
	}
	for _, node := range delayed {
		m.Nodes[node.ID] = NodeCondition{Up: true, Stable: true}
		m.setUtilizations(0.5)
		previous, previousCount := m.Map, countSurpluses()
		if m.converge(); m.countMovedLeaders(previous) > shortChainLength*(previousCount-countSurpluses()) {
			t.Fatalf("%d handovers have removed %d surpluses", m.countMovedLeaders(previous), previousCount-countSurpluses())
		}
	}
	m.setUtilizations(0.1)
	if m.converge(); countSurpluses() > 0 {
		t.Errorf("%d nodes of an idle cluster have a surplus, expected none", countSurpluses())
	}
}
