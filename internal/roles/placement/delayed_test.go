package placement

import (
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
