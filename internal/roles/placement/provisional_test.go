package placement

import (
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
)

func TestProvisionalNodeTakesOnlyWhatNoOtherNodeCan(t *testing.T) {
	for name, test := range map[string]struct {
		zones                  [3]string
		failure                string
		isProvisionalNodeTaken bool
	}{
		"intact replicas":  {},
		"separate zones":   {zones: [3]string{"a", "b", "c"}},
		"one zone":         {zones: [3]string{"a", "a", "c"}, isProvisionalNodeTaken: true},
		"a failed replica": {failure: "corrupt", isProvisionalNodeTaken: true},
	} {
		m := newModel(t, 1, 3, 0)
		m.addPartitions(1)
		storage := m.Map.Partitions[0].Storage
		var provisional cluster.NodeID
		for index := range m.Map.Nodes {
			node := &m.Map.Nodes[index]
			if replicaIndex := slices.IndexFunc(storage, func(replica cluster.Replica) bool { return replica.Node == node.ID }); replicaIndex >= 0 {
				node.Zone = test.zones[replicaIndex]
			} else {
				node.Zone, node.IsProvisional, provisional = test.zones[2], true, node.ID
			}
		}
		m.collectReports(1)
		if test.failure != "" {
			m.Replicas[storage[0].Epoch] = cluster.ReplicaReport{Failure: test.failure}
		}
		isTaken := slices.ContainsFunc(PlanStep(m.Input).Partitions, func(partition cluster.Partition) bool {
			return slices.ContainsFunc(partition.Storage, func(replica cluster.Replica) bool { return replica.Node == provisional })
		})
		if isTaken != test.isProvisionalNodeTaken {
			t.Errorf("%s: the provisional node gets a storage replica: %t, expected %t", name, isTaken, test.isProvisionalNodeTaken)
		}
	}
}
