package placement

import (
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
)

func TestShortStorageReplicaIsReplacedBeforeTheRepairDelay(t *testing.T) {
	for _, test := range []struct {
		isRegrouping  bool
		storedBytes   int64
		expectedCount int
	}{{true, maxEarlyReplacementBytes, 3}, {true, maxEarlyReplacementBytes + 1, 2}, {false, 1, 2}} {
		m := newModel(t, 1, 6, 0)
		m.addPartitions(1)
		storage := m.Map.Partitions[0].Storage
		m.IsRegrouping, m.Nodes[storage[0].Node] = test.isRegrouping, NodeCondition{Down: true}
		m.collectReports(1)
		m.Replicas[storage[1].Epoch] = cluster.ReplicaReport{StoredBytes: test.storedBytes, CaughtUp: true}
		m.commit(PlanStep(m.Input))
		if partition := m.Map.Partitions[0]; len(partition.Storage) != test.expectedCount || len(partition.Log) != LogReplicaCount {
			t.Errorf("%+v: the partition is %+v", test, partition)
		}
	}
}

func TestRecoveryLosesNothingBelowTheFrontier(t *testing.T) {
	m := newModel(t, 1, 5, 0)
	m.addPartitions(1)
	m.collectReports(1)
	partition := m.Map.Partitions[0]
	m.Layout.Frontier = []logpos.Offset{50}
	for _, replica := range partition.Storage {
		m.Replicas[replica.Epoch] = cluster.ReplicaReport{Failure: "corrupt"}
	}
	for _, replica := range partition.Log {
		m.Replicas[replica.Epoch] = cluster.ReplicaReport{LastIndex: 80, SpillStart: 50}
	}
	if _, loss, err := RecoverPartition(m.Input, 0); err == nil {
		t.Errorf("loss = %+v with a spill that starts at the frontier, expected no recovery", loss)
	}
	m.Leaders = nil
	for _, replica := range partition.Log {
		m.Replicas[replica.Epoch] = cluster.ReplicaReport{Failure: "corrupt"}
	}
	if _, loss, err := RecoverPartition(m.Input, 0); err != nil || loss.MayBeLostAfter != 50 {
		t.Errorf("loss = %+v, %v without any replica, expected one above the frontier", loss, err)
	}
}

func TestNoReplicaIsReplacedEarlyDuringASharedOutage(t *testing.T) {
	for source, expectedCount := range map[NodeCondition]int{
		{Up: true}:                        StorageReplicaCount + 1,
		{Up: true, Overdue: true}:         StorageReplicaCount,
		{Up: true, HasJustReturned: true}: StorageReplicaCount,
	} {
		m := newModel(t, 1, 6, 0)
		m.addPartitions(1)
		storage := m.Map.Partitions[0].Storage
		m.IsRegrouping, m.Nodes[storage[0].Node], m.Nodes[storage[1].Node] = true, NodeCondition{Down: true}, source
		m.collectReports(1)
		m.Replicas[storage[1].Epoch] = cluster.ReplicaReport{StoredBytes: 1, CaughtUp: true}
		m.commit(PlanStep(m.Input))
		if count := len(m.Map.Partitions[0].Storage); count != expectedCount {
			t.Errorf("source = %+v: the partition has %d storage replicas, expected %d", source, count, expectedCount)
		}
	}
}

func TestNoReplicaIsReplacedEarlyWhileItsSourceCatchesUp(t *testing.T) {
	m := newModel(t, 1, 6, 0)
	m.addPartitions(1)
	storage := m.Map.Partitions[0].Storage
	m.IsRegrouping, m.Nodes[storage[0].Node] = true, NodeCondition{Down: true}
	m.collectReports(1)
	m.Replicas[storage[1].Epoch] = cluster.ReplicaReport{StoredBytes: 1}
	m.commit(PlanStep(m.Input))
	if count := len(m.Map.Partitions[0].Storage); count != StorageReplicaCount {
		t.Errorf("the partition has %d storage replicas, expected %d", count, StorageReplicaCount)
	}
}
