package placement

import (
	"cmp"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
)

func TestNodeOfUnknownUtilizationTakesOneSurplusLeadership(t *testing.T) {
	m := newModel(t, 1, 3, 3)
	m.addPartitions(3)
	m.converge()
	for _, node := range m.Map.Nodes[1:] {
		m.Nodes[node.ID] = NodeCondition{Up: true, Stable: true, Delayed: true}
	}
	m.converge()
	if count := countIf(m.Map.Partitions, func(partition cluster.Partition) bool { return partition.GetPreferredNode() == m.Map.Nodes[0].ID }); count != 2 {
		t.Errorf("the node that is not delayed leads %d partitions, expected 2", count)
	}
}

func (m *model) countLeaderships(node cluster.NodeID) int {
	return countIf(m.Map.Partitions, func(partition cluster.Partition) bool { return partition.GetPreferredNode() == node })
}

func TestLeadershipLeavesADelayedNodeOnlyForOneWithSpareCPU(t *testing.T) {
	m := newModel(t, 1, 12, 0)
	m.addPartitions(12)
	m.converge()
	led := m.Map.Partitions[0]
	slowID := led.GetPreferredNode()
	fastID := led.Log[slices.IndexFunc(led.Log, func(replica cluster.Replica) bool { return replica.Node != slowID })].Node
	// Each utilization is that with one leadership.
	for _, step := range []struct {
		isDelayed          bool
		slow, fast, others float32
		expectedCount      int
	}{
		{false, 0.95, 0.4, 0.65, 1}, {true, 0.95, 0.92, 0.92, 1}, {true, 0.95, 0.7, 0.65, 1}, {true, 0.95, 0.4, 0.65, 0}, {false, 0.75, 0.4, 0.65, 0},
		{false, 0.6, 0.4, 0.65, 1}, {true, 0.95, 0.4, 0.65, 0}, {false, 0.95, 0.6, 0.65, 1},
	} {
		// The second plan has the measurements from after the first.
		for range 2 {
			for id, condition := range m.Nodes {
				utilization, count := cmp.Or(map[cluster.NodeID]float32{slowID: step.slow, fastID: step.fast}[id], step.others), float32(m.countLeaderships(id))
				condition.Load = cluster.Load{Utilization: utilization * (0.55 + 0.45*count), LeaderCount: count}
				condition.Delayed = step.isDelayed && id == slowID
				m.Nodes[id] = condition
			}
			m.converge()
			if slowCount, fastCount := m.countLeaderships(slowID), m.countLeaderships(fastID); slowCount != step.expectedCount || slowCount+fastCount != 2 {
				t.Fatalf("with %+v: the slow node leads %d partitions and the fast one %d", step, slowCount, fastCount)
			}
		}
	}
}

func TestDelayedNodePassesOnAllOfManyLeaderships(t *testing.T) {
	m := newModel(t, 1, 3, 3)
	m.addPartitions(12)
	m.Nodes[m.Map.Nodes[0].ID] = NodeCondition{Up: true, Stable: true, Delayed: true}
	if m.converge(); m.countLeaderships(m.Map.Nodes[0].ID) != 0 {
		t.Errorf("the delayed node leads %d partitions, expected 0", m.countLeaderships(m.Map.Nodes[0].ID))
	}
}

func TestOverloadedNodeReturnsItsSurplusUnlessTheSourceIsStalled(t *testing.T) {
	for isStalled, expectedCount := range map[bool]int{false: 1, true: 0} {
		m := newModel(t, 1, 12, 3)
		m.addPartitions(12)
		source := m.Map.Partitions[0].GetPreferredNode()
		m.Nodes[source] = NodeCondition{Up: true, Stable: true, Delayed: true, Stalled: isStalled}
		m.converge()
		m.Nodes[m.Map.Partitions[0].GetPreferredNode()] = NodeCondition{Up: true, Stable: true, Overloaded: true}
		if m.converge(); m.countLeaderships(source) != expectedCount {
			t.Errorf("with Stalled %t the source leads %d partitions, expected %d", isStalled, m.countLeaderships(source), expectedCount)
		}
	}
}

func TestLogsOverlapInOneNode(t *testing.T) {
	for _, size := range []struct{ nodeCount, zoneCount int }{{9, 3}, {12, 3}, {99, 3}, {100, 0}} {
		m := newModel(t, 1, size.nodeCount, size.zoneCount)
		m.addPartitions(size.nodeCount)
		logCounts, sharedCount := map[[2]cluster.NodeID]int{}, 0
		for _, partition := range m.Map.Partitions {
			for index, replica := range partition.Log {
				other := partition.Log[(index+1)%len(partition.Log)].Node
				pair := [2]cluster.NodeID{min(replica.Node, other), max(replica.Node, other)}
				if logCounts[pair]++; logCounts[pair] > 1 {
					sharedCount++
				}
			}
		}
		// The last partitions of a pass over the nodes have no choice.
		if sharedCount > 6 {
			t.Errorf("%+v: %d pairs of nodes share a second log, expected at most 6", size, sharedCount)
		}
	}
}

func TestLogLeavesAGroupWithALastingDelay(t *testing.T) {
	m := newModel(t, 1, 12, 3)
	m.addPartitions(12)
	m.converge()
	slowLog, firstEpoch := m.Map.Partitions[0].Log, m.NextEpoch
	for _, hasLastingDelay := range []bool{false, true} {
		for _, replica := range slowLog {
			m.Nodes[replica.Node] = NodeCondition{Up: true, Stable: true, Delayed: true, HasLastingDelay: hasLastingDelay}
		}
		if m.converge(); (m.NextEpoch != firstEpoch) != hasLastingDelay {
			t.Fatalf("%d replicas have moved with HasLastingDelay %t", m.NextEpoch-firstEpoch, hasLastingDelay)
		}
	}
	for _, replica := range slowLog {
		if count := m.countLeaderships(replica.Node); count != 0 {
			t.Errorf("a delayed node leads %d partitions, expected 0", count)
		}
	}
	m.checkComplete()
}

func TestNoNodeTakesAThirdLeadershipWhileAZoneIsDown(t *testing.T) {
	m := newModel(t, 1, 12, 3)
	m.addPartitions(12)
	var survivors []cluster.NodeID
	for _, node := range m.Map.Nodes {
		if node.Zone == m.Map.Nodes[0].Zone {
			m.Nodes[node.ID] = NodeCondition{Down: true}
		} else {
			survivors = append(survivors, node.ID)
		}
	}
	for _, delayed := range survivors[:3] {
		m.converge()
		m.Nodes[delayed] = NodeCondition{Up: true, Stable: true, Delayed: true}
		m.converge()
		for _, id := range survivors {
			if count := m.countLeaderships(id); count > 2 {
				t.Fatalf("a node leads %d partitions, expected at most 2", count)
			}
		}
	}
}

func TestLastingDelayMovesALeadershipOrItsLogAtAnyUtilizationOfItsReplicas(t *testing.T) {
	for _, utilization := range []float32{0.4, 0.55, 0.7, 0.85, 0.95} {
		m := newModel(t, 1, 12, 3)
		m.addPartitions(12)
		m.converge()
		m.setUtilizations(0.5)
		led := m.Map.Partitions[0]
		for _, replica := range led.Log {
			m.Nodes[replica.Node] = NodeCondition{Up: true, Stable: true, Load: cluster.Load{Utilization: utilization, LeaderCount: 1}}
		}
		m.Nodes[led.GetPreferredNode()] = NodeCondition{Up: true, Stable: true, Delayed: true, HasLastingDelay: true, Load: cluster.Load{Utilization: 1, LeaderCount: 1}}
		if m.converge(); m.countLeaderships(led.GetPreferredNode()) != 0 {
			t.Errorf("beside replicas with the utilization %.2f, the delayed node keeps its leadership", utilization)
		}
	}
}
