package placement

import (
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
)

func TestSurvivingRangeCoversWhatAReplicaMaySupply(t *testing.T) {
	reports := map[cluster.Epoch]cluster.ReplicaReport{1: {SpillStart: 10, LastIndex: 20}, 2: {SpillStart: 30, LastIndex: 40}, 3: {Through: 25}}
	for name, test := range map[string]struct {
		isLost   [3]bool
		expected layout.SurvivingRange
	}{
		"two logs":              {[3]bool{2: true}, layout.SurvivingRange{After: 30, Through: 40}},
		"a lagging log":         {[3]bool{1: true, 2: true}, layout.SurvivingRange{After: 10, Through: 20}},
		"storage ahead of logs": {[3]bool{1: true}, layout.SurvivingRange{CopiedThrough: 25, Through: 20}},
		"no replica":            {[3]bool{true, true, true}, layout.SurvivingRange{}},
	} {
		input := Input{Map: &cluster.Map{}, Replicas: reports}
		var replicas []cluster.Replica
		for index, isLost := range test.isLost {
			input.Map.Nodes = append(input.Map.Nodes, cluster.Node{ID: cluster.NodeID(index + 1), Decommissioned: isLost})
			replicas = append(replicas, cluster.Replica{Node: cluster.NodeID(index + 1), Epoch: cluster.Epoch(index + 1), State: cluster.ReplicaActive})
		}
		input.Map.Partitions = []cluster.Partition{{Log: replicas[:2], Storage: replicas[2:]}}
		if actual, err := ListSurvivingRanges(input); err != nil || len(actual) != 1 || actual[0] != test.expected {
			t.Errorf("%s: ListSurvivingRanges = %v, %v, expected %v", name, actual, err, test.expected)
		}
		input.Replicas = nil
		if _, err := ListSurvivingRanges(input); err == nil && !test.isLost[0] {
			t.Errorf("%s: ListSurvivingRanges succeeds without reports", name)
		}
	}
}

func TestSalvageWaitsUntilFailedReplicasAreAbandoned(t *testing.T) {
	m := newModel(t, 1, 5, 0)
	m.addPartitions(1)
	partition := m.Map.Partitions[0]
	m.collectReports(1)
	for _, replica := range partition.Log {
		m.Replicas[replica.Epoch] = cluster.ReplicaReport{LastIndex: 80, SpillStart: 50}
	}
	m.Replicas[partition.Storage[0].Epoch] = cluster.ReplicaReport{Failure: "corrupt"}
	m.Replicas[partition.Storage[1].Epoch] = cluster.ReplicaReport{Through: 20, NeedsPeer: true}
	if ranges, err := ListSurvivingRanges(m.Input); err == nil {
		t.Fatalf("ListSurvivingRanges = %v with a failed replica, expected an error", ranges)
	}
	plan, loss, err := RecoverPartition(m.Input, 0)
	if err != nil || loss.LostAfter != 20 || loss.LostThrough != 50 || plan.Partitions[0].GapReplica != partition.Storage[1].Epoch {
		t.Fatalf("RecoverPartition = %+v, %+v, %v, expected the loss of (20, 50]", plan, loss, err)
	}
	m.commit(AbandonFailedReplicas(m.Input, 0, loss))
	expected := layout.SurvivingRange{CopiedThrough: 20, After: 50, Through: 80}
	if ranges, err := ListSurvivingRanges(m.Input); err != nil || ranges[0] != expected {
		t.Fatalf("ListSurvivingRanges = %v, %v, expected %v", ranges, err, expected)
	}
}
