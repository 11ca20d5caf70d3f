package fanout

import (
	"maps"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
)

func TestAssignWindowsGivesEachHolderAnEqualShare(t *testing.T) {
	for name, holdersByShard := range map[string][][]cluster.NodeID{
		"balanced first holders": {{1, 2}, {3, 2}, {3, 1}, {2, 1}, {2, 3}, {1, 3}},
		"uneven greedy choice":   {{1, 2}, {2, 3}, {2, 3}, {1, 3}, {3, 1}, {3, 1}},
		"uneven first holders":   {{1, 2}, {1, 2}, {1, 3}, {1, 2}, {1, 2}, {1, 3}},
	} {
		window := &layout.Window{ID: 1, Through: 1}
		for _, holders := range holdersByShard {
			window.Shards[layout.RowShard] = append(window.Shards[layout.RowShard], layout.Shard{Holders: holders})
		}
		pinned, shardCounts, isAssigned := &layout.Layout{Windows: []*layout.Window{window}}, map[cluster.NodeID]int{}, map[layout.ShardID]bool{}
		for _, target := range AssignWindows(pinned, pinned.Windows) {
			for id := range target.Shards.All() {
				if isAssigned[id] || !slices.Contains(holdersByShard[id.Index], target.Node) {
					t.Fatalf("%s: node %d got shard %v, which is assigned already or has other holders", name, target.Node, id)
				}
				isAssigned[id] = true
				shardCounts[target.Node]++
			}
		}
		if expected := map[cluster.NodeID]int{1: 2, 2: 2, 3: 2}; !maps.Equal(shardCounts, expected) {
			t.Errorf("%s: the shard counts by node are %v, expected %v", name, shardCounts, expected)
		}
	}
}
