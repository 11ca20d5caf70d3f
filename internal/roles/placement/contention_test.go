package placement

import (
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
)

func TestContendedCollectorsPassLeadershipsOnOnceAndOnlyToIdleNodes(t *testing.T) {
	for _, test := range []struct {
		utilization   float32
		expectsRelief bool
	}{{0.2, true}, {0.4, true}, {0.85, false}} {
		m := newModel(t, 1, 60, 3)
		m.addPartitions(0)
		for index := 0; index < len(m.Map.Nodes); index += 7 {
			m.Nodes[m.Map.Nodes[index].ID] = NodeCondition{Up: true, Stable: true, Contended: true}
		}
		// The later plans have the measurements from after the first.
		for round := range 3 {
			m.setUtilizations(test.utilization)
			previous := m.Map
			m.converge()
			if movedCount := m.countMovedLeaders(previous); movedCount > 0 && (round > 0 || !test.expectsRelief) {
				t.Errorf("%+v: %d leaderships have moved in round %d, expected none", test, movedCount, round)
			}
			for _, partition := range m.Map.Partitions {
				leader := partition.GetPreferredNode()
				hasAlternative := slices.ContainsFunc(partition.Log, func(replica cluster.Replica) bool {
					return !m.Nodes[replica.Node].Contended && m.countLeaderships(replica.Node) < 2
				})
				if count := m.countLeaderships(leader); count > 2 || m.Nodes[leader].Contended && hasAlternative && test.expectsRelief {
					t.Errorf("%+v: in round %d, a node with %+v leads %d partitions", test, round, m.Nodes[leader], count)
				}
			}
		}
	}
}
