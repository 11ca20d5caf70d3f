package catalog

import (
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/roles/placement"
)

func TestRecoveryKeepsCopiesOutsideTheHolders(t *testing.T) {
	m, first, second := newClosedModel(t, 3)
	third := 6 - first - second
	requireKept := func(cause string) {
		t.Helper()
		if _, losses := RecoverShards(m.Input); slices.ContainsFunc(losses, func(loss ShardLoss) bool { return loss.ID == firstShardID }) {
			t.Fatalf("the shard is lost although %s", cause)
		}
	}
	m.retireNode(first, 0)
	m.retireNode(second, 0)
	condition := m.Nodes[third].NodeCondition
	m.Nodes[third].NodeCondition = placement.NodeCondition{Down: true}
	requireKept("a node that is down may have an unlisted copy")
	m.planStep()
	m.Nodes[third].NodeCondition = condition
	m.setReport(third, layout.ShardReport{IsPartial: true})
	requireKept("a node has a part of it")
	m.planStep()
	m.requireNodes([]cluster.NodeID{third}, nil)
}
