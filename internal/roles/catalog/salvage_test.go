package catalog

import (
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
)

func TestSalvageContinuesBesideQuarantinedHolders(t *testing.T) {
	window := &layout.Window{ID: 1}
	window.Shards[layout.RowShard] = []layout.Shard{{Holders: []cluster.NodeID{1, 2}}}
	input := Input{
		Layout: &Snapshot{Layout: layout.Layout{Attempt: 1, Windows: []*layout.Window{window}}},
		Nodes:  map[cluster.NodeID]*Node{1: {Node: &cluster.Node{ID: 1}}, 2: {Node: &cluster.Node{ID: 2}}},
	}
	for _, id := range []cluster.NodeID{1, 2} {
		input.Nodes[id].Quarantined, input.Nodes[id].Unusable = true, true
		if shardsByNode, hasUnknownRun := ListAttemptShards(input); len(shardsByNode) != 2-int(id) || hasUnknownRun != (id == 2) {
			t.Errorf("ListAttemptShards = %v, %t with %d quarantined holders, expected the others, and true only without one", shardsByNode, hasUnknownRun, id)
		}
	}
}
