package placement

import (
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
)

func TestRecoveryAcceptsOnlyDamageForWhichEveryCopyWasConsulted(t *testing.T) {
	m := newModel(t, 1, 5, 0)
	m.addPartitions(1)
	m.collectReports(1)
	partition := m.Map.Partitions[0]
	var epochs []cluster.Epoch
	for _, replica := range slices.Concat(partition.Log, partition.Storage) {
		epochs = append(epochs, replica.Epoch)
	}
	reportDamage := func(storageIndex int, damage cluster.Damage) {
		m.Replicas[partition.Storage[storageIndex].Epoch] = cluster.ReplicaReport{IsCorrupt: true, Damage: []cluster.Damage{damage}}
	}
	reportDamage(0, cluster.Damage{ID: 1, Through: 9, LostRowCount: 70, Consulted: epochs[:3]})
	if _, _, err := RecoverPartition(m.Input, 0); !status.Is(err, status.Conflict) {
		t.Fatalf("error = %v before the other storage replica has answered, expected a conflict", err)
	}
	reportDamage(0, cluster.Damage{ID: 4, Through: 9, LostRowCount: 70, Consulted: epochs, Unspilled: epochs[:1]})
	if _, _, err := RecoverPartition(m.Input, 0); !status.Is(err, status.Conflict) {
		t.Fatalf("error = %v while a Raft log has the range, expected a conflict", err)
	}
	reportDamage(0, cluster.Damage{ID: 2, Through: 9, LostRowCount: cluster.UnknownRowCount, Consulted: epochs})
	reportDamage(1, cluster.Damage{ID: 3, Through: 9, LostRowCount: 70, Consulted: epochs})
	m.Layout.Frontier = []logpos.Offset{9}
	if _, _, err := RecoverPartition(m.Input, 0); !status.Is(err, status.Conflict) {
		t.Fatalf("error = %v while the shards have the range, expected a conflict", err)
	}
	m.Layout.Frontier = nil
	plan, loss, err := RecoverPartition(m.Input, 0)
	if err != nil || len(loss.Damage) != 1 || loss.Damage[0].LostRowCount != 70 || loss.LostThrough != 0 {
		t.Fatalf("loss = %+v, %v, expected only one range with 70 rows", loss, err)
	}
	if recovered := plan.Partitions[0]; !slices.Equal(recovered.AcceptedDamage, []uint64{3}) || !slices.Equal(recovered.Storage, partition.Storage) {
		t.Fatalf("partition = %+v, expected the same replicas and consent only for the bounded loss", recovered)
	}
}

func TestReplicaIsNotReleasedWhileItsReplacementsAreCorrupt(t *testing.T) {
	m := newModel(t, 1, 5, 0)
	m.addPartitions(1)
	drained := m.Map.Partitions[0].Storage[0]
	m.Nodes[drained.Node] = NodeCondition{Up: true, Draining: true}
	for _, isCorrupt := range []bool{true, false} {
		for range 10 {
			m.collectReports(1)
			for _, replica := range m.Map.Partitions[0].Storage {
				report := m.Replicas[replica.Epoch]
				report.IsCorrupt = isCorrupt && replica.Epoch != drained.Epoch
				m.Replicas[replica.Epoch] = report
			}
			m.commit(PlanStep(m.Input))
		}
		if isKept := slices.Contains(m.Map.Partitions[0].Storage, drained); isKept != isCorrupt {
			t.Fatalf("isKept = %t while isCorrupt = %t for the other replicas", isKept, isCorrupt)
		}
	}
}
