package placement

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
)

func countMaxPeers(clusterMap *cluster.Map) int {
	maxCount := 0
	for _, node := range clusterMap.Nodes {
		peers := map[cluster.NodeID]bool{}
		for _, partition := range clusterMap.Partitions {
			if replicas := slices.Concat(partition.Log, partition.Storage); slices.ContainsFunc(replicas, func(replica cluster.Replica) bool { return replica.Node == node.ID }) {
				for _, replica := range replicas {
					peers[replica.Node] = true
				}
			}
		}
		maxCount = max(maxCount, len(peers)-1)
	}
	return maxCount
}

func TestFirstPlacementIsBalancedAndFinal(t *testing.T) {
	for _, size := range []struct{ nodeCount, zoneCount, partitionCount int }{
		{3, 0, 0}, {3, 3, 1}, {4, 0, 0}, {5, 0, 16}, {7, 0, 0}, {12, 3, 0}, {12, 4, 24}, {100, 0, 0}, {100, 5, 0}, {999, 3, 0},
		{7, 0, 7}, {12, 3, 12}, {100, 0, 100}, {100, 5, 100}, {999, 3, 999},
	} {
		t.Run(fmt.Sprintf("%+v", size), func(t *testing.T) {
			m := newModel(t, 1, size.nodeCount, size.zoneCount)
			m.addPartitions(size.partitionCount)
			if stepCount := m.converge(); stepCount != 0 {
				t.Errorf("the first placement was changed in %d steps", stepCount)
			}
			m.checkBalance()
			m.checkComplete()
			m.checkSlots(m.Map.Slots)
			peerCount := countMaxPeers(m.Map)
			t.Logf("at most %d peers a node", peerCount)
			if peerCount > 16 {
				t.Error("expected at most 16 peers")
			}
		})
	}
}

func TestFirstPlacementNeedsThreeCollectors(t *testing.T) {
	if _, err := AddPartitions(newModel(t, 1, 2, 0).Input, 0); !status.Is(err, status.Conflict) {
		t.Fatalf("error = %v, expected a conflict", err)
	}
}

func TestPartitionsBeyondTheCapacityOfTheNodesAreRefused(t *testing.T) {
	m := newModel(t, 1, 3, 0)
	requireRefusal := func(count int) {
		t.Helper()
		if _, err := AddPartitions(m.Input, count); !status.Is(err, status.InvalidArgument) {
			t.Errorf("AddPartitions(%d) = %v, expected an invalid argument", count, err)
		}
	}
	requireRefusal(MaxPartitionCount)
	m.addPartitions(maxNodeReplicaCount)
	requireRefusal(maxNodeReplicaCount + 1)
	m.addNode()
	m.addPartitions(maxNodeReplicaCount + 1)
}

func TestGrowthRebalancesReplicasLeadersAndSlots(t *testing.T) {
	m := newModel(t, 1, 3, 0)
	m.addPartitions(6)
	for range 9 {
		m.addNode()
	}
	firstEpoch := m.NextEpoch
	m.step(1)
	if addedCount := m.NextEpoch - firstEpoch; addedCount != 6 {
		t.Errorf("the first step added %d replicas, expected the limit of 3 of each kind", addedCount)
	}
	stepCount := m.converge()
	t.Logf("3 to 12 nodes: %d steps, %d replicas moved", stepCount+1, m.NextEpoch-firstEpoch)
	m.checkBalance()
	m.addPartitions(12)
	m.converge()
	m.checkBalance()
	m.checkComplete()
	slotCounts := make([]int, 12)
	for _, assignment := range m.Map.Slots {
		slotCounts[assignment.Partition] += countSlots(assignment.SlotRange)
	}
	if slices.Min(slotCounts) != cluster.SlotCount/12 {
		t.Fatalf("slot counts = %v, expected at least %d each", slotCounts, cluster.SlotCount/12)
	}
}

func TestLeadershipLeavesDownAndSlowNodes(t *testing.T) {
	for _, condition := range []NodeCondition{{}, {Up: true, Slow: true}, {Up: true, Stable: true, Delayed: true}} {
		m := newModel(t, 1, 6, 0)
		m.addPartitions(6)
		id, firstEpoch := m.Map.Nodes[0].ID, m.NextEpoch
		m.Nodes[id] = condition
		m.converge()
		for _, partition := range m.Map.Partitions {
			if selectPreferred(&partition)[0].Node == id || m.NextEpoch != firstEpoch {
				t.Fatalf("with %+v: partition = %+v, expected another leader and the same replicas", condition, partition)
			}
		}
		m.Nodes[id] = NodeCondition{Up: true, Stable: true}
		m.converge()
		m.checkBalance()
	}
}

func TestLeadershipsReturnToAZoneThatIsBusyCatchingUp(t *testing.T) {
	m := newModel(t, 1, 99, 3)
	m.addPartitions(99)
	for _, isCutOff := range []bool{false, true, false} {
		for _, node := range m.Map.Nodes {
			count := countIf(m.Map.Partitions, func(partition cluster.Partition) bool { return partition.GetPreferredNode() == node.ID })
			m.Nodes[node.ID] = NodeCondition{Up: true, Stable: true, Load: cluster.Load{Utilization: min(0.5+0.2*float32(count), 1), LeaderCount: float32(count)}}
			if isCutOff && node.Zone == m.Map.Nodes[0].Zone {
				m.Nodes[node.ID] = NodeCondition{Down: true}
			}
		}
		m.converge()
	}
	if spread := m.measureSpread(selectPreferred); spread != 0 {
		t.Fatalf("the leadership counts differ by %d, expected 0", spread)
	}
}

func TestFailedLogReplicaIsReplacedOnItsNodeWithoutSpare(t *testing.T) {
	m := newModel(t, 1, 3, 0)
	m.addPartitions(1)
	m.failed[m.Map.Partitions[0].Log[0].Epoch] = true
	m.converge()
	m.checkComplete()
}

func TestRandomFaultsKeepInvariantsAndConverge(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			m := newModel(t, seed, 3+int(seed%7), []int{0, 0, 3}[seed%3])
			m.addPartitions(1 + m.random.IntN(10))
			for range 60 {
				m.injectEvent()
				m.step(0.5)
			}
			for id, condition := range m.Nodes {
				if !condition.Unusable {
					m.Nodes[id] = NodeCondition{Up: true, Stable: true, Draining: condition.Draining}
				}
			}
			for range 9 {
				m.addNode()
			}
			m.converge()
			m.checkComplete()
			if spread := max(m.measureSpread(selectLog), m.measureSpread(selectStorage)); m.zoneCount == 0 && spread > 1 {
				t.Fatalf("replica spread = %d, expected at most 1", spread)
			}
		})
	}
}

// injectEvent changes the cluster at random, but leaves each partition a log replica.
func (m *model) injectEvent() {
	id := m.Map.Nodes[m.random.IntN(len(m.Map.Nodes))].ID
	condition := m.Nodes[id]
	mayFail := !slices.ContainsFunc(m.Map.Partitions, func(partition cluster.Partition) bool {
		return countIf(partition.Log, func(replica cluster.Replica) bool {
			return replica.State == cluster.ReplicaActive && !m.failed[replica.Epoch] && !m.Nodes[replica.Node].Unusable
		}) < 2
	})
	switch event := m.random.IntN(24); {
	case event < 2:
		condition.Up, condition.Stable, condition.Lost = false, false, event == 0
	case event < 8:
		condition.Up, condition.Stable, condition.Lost = true, true, false
	case event == 8:
		condition.Draining = true
	case event == 9 && mayFail:
		condition.Unusable = true
	case event == 10 && mayFail:
		m.failed[cluster.Epoch(m.random.Uint64N(uint64(m.NextEpoch)))] = true
	case event == 11:
		m.addNode()
	case event == 12:
		if plan, err := AddPartitions(m.Input, len(m.Map.Partitions)+1+m.random.IntN(2)); err == nil {
			m.commit(plan)
		}
	}
	m.Nodes[id] = condition
}

func TestRecoverPartition(t *testing.T) {
	m := newModel(t, 1, 5, 0)
	m.addPartitions(1)
	partition := m.Map.Partitions[0]
	m.collectReports(1)
	if _, _, err := RecoverPartition(m.Input, 0); !status.Is(err, status.Conflict) {
		t.Fatalf("error = %v for a healthy partition, expected a conflict", err)
	}

	// One log replica and both storage replicas fail; the other two have no leader.
	m.Leaders = nil
	for _, replica := range append(slices.Clone(partition.Storage), partition.Log[0]) {
		m.Replicas[replica.Epoch] = cluster.ReplicaReport{Failure: "corrupt"}
	}
	m.Replicas[partition.Log[1].Epoch] = cluster.ReplicaReport{LastTerm: 3, LastIndex: 80, Through: 78, SpillStart: 60, SeedStart: 50}
	m.Replicas[partition.Log[2].Epoch] = cluster.ReplicaReport{LastTerm: 2, LastIndex: 90, Through: 70, SpillStart: 40, SeedStart: 40}
	if _, _, err := RecoverPartition(m.Input, 0); !status.Is(err, status.Conflict) {
		t.Fatalf("error = %v with storage replicas that may be repaired, expected a conflict", err)
	}
	for _, replica := range partition.Storage {
		m.Replicas[replica.Epoch] = cluster.ReplicaReport{}
	}
	plan, loss, err := RecoverPartition(m.Input, 0)
	if expected := (Loss{Seed: partition.Log[1].Node, MayBeLostAfter: 78, TailAfter: 80, LostThrough: 50}); err != nil || !reflect.DeepEqual(loss, expected) {
		t.Fatalf("loss = %+v, %v, expected %+v", loss, err, expected)
	}
	recovered := plan.Partitions[0]
	members := filter(slices.Concat(recovered.Log, recovered.Storage), isMember)
	if len(members) != 1 || members[0].Epoch != recovered.LogRecoverySeed || recovered.LogRecoveryCount != 1 || recovered.LostThrough != 50 || len(recovered.Log) != 3 {
		t.Fatalf("partition = %+v, expected the seed as the only member and the others still registered", recovered)
	}

	m.Nodes[partition.Log[0].Node] = NodeCondition{Unusable: true}
	if _, _, err := RecoverPartition(m.Input, 0); !status.Is(err, status.Conflict) {
		t.Fatalf("error = %v with a node that is down and not attested, expected a conflict", err)
	}
}

func TestRecoverLeavesAnElectingPartitionAlone(t *testing.T) {
	m := newModel(t, 1, 5, 0)
	m.addPartitions(1)
	m.collectReports(1)
	partition := &m.Map.Partitions[0]
	m.Leaders = nil
	m.Replicas[partition.Log[0].Epoch] = cluster.ReplicaReport{Failure: "corrupt"}
	for _, replica := range partition.Log[1:] {
		m.Replicas[replica.Epoch] = cluster.ReplicaReport{LastTerm: 3, LastIndex: 80, Voters: partition.InitialVoters}
	}
	if _, _, err := RecoverPartition(m.Input, 0); !status.Is(err, status.Conflict) {
		t.Errorf("error = %v with two of three voters, expected a conflict", err)
	}
	m.Replicas[partition.Log[1].Epoch] = cluster.ReplicaReport{}
	if _, loss, err := RecoverPartition(m.Input, 0); err != nil || loss.Seed != partition.Log[2].Node {
		t.Errorf("loss = %+v, %v with one voter and one empty log, expected that voter as the seed", loss, err)
	}
	m.Replicas[partition.Log[1].Epoch] = cluster.ReplicaReport{Failure: "corrupt"}
	partition.LogRecoveryCount++
	if _, _, err := RecoverPartition(m.Input, 0); !status.Is(err, status.Conflict) {
		t.Errorf("error = %v with a report from before the last recovery, expected a conflict", err)
	}
}

func BenchmarkPlan(b *testing.B) {
	m := newModel(b, 1, 999, 3)
	b.Run("first placement", func(b *testing.B) {
		for b.Loop() {
			if _, err := AddPartitions(m.Input, 0); err != nil {
				b.Fatal(err)
			}
		}
	})
	m.addPartitions(0)
	m.collectReports(1)
	b.Run("idle step", func(b *testing.B) {
		for b.Loop() {
			PlanStep(m.Input)
		}
	})
	b.Run("encode whole map", func(b *testing.B) {
		delta := cluster.Delta{Nodes: m.Map.Nodes, Partitions: m.Map.Partitions, Slots: m.Map.Slots}
		var encoded []byte
		for b.Loop() {
			encoded, _ = cluster.EncodeDelta(delta) // A failure shows as 0 bytes.
		}
		b.ReportMetric(float64(len(encoded)), "encoded-bytes")
		b.ReportMetric(float64(len(encodeJSON(b, delta))), "json-bytes")
	})
}
