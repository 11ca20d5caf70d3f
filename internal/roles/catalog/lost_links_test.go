package catalog

import (
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
)

func TestRecoveryRecordsTheWindowOfALostLinkPage(t *testing.T) {
	for _, kind := range layout.ShardKinds {
		m, _, _ := newClosedModel(t, 3)
		id := layout.ShardID{Window: 1, Kind: kind}
		holders := m.Layout.FindShard(id).Holders
		for index, node := range holders {
			damage := cluster.Damage{ID: uint64(node), Through: 1, Consulted: []cluster.Epoch{cluster.Epoch(holders[1-index])}}
			m.Nodes[node].Report.Shards = []layout.ShardReport{{ID: id, Version: m.Layout.Version, IsCorrupt: true, Damage: []cluster.Damage{damage}}}
		}
		delta, losses := RecoverShards(m.Input)
		m.applyDelta(delta, nil)
		if actual := m.Layout.HasLostLinks(m.Layout.Windows[0]); len(losses) != 1 || actual != (kind == layout.LinkShard) {
			t.Errorf("HasLostLinks() = %t after the losses %v of a shard of %v", actual, losses, kind)
		}
	}
}
