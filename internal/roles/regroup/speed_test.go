package regroup

import (
	"maps"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
)

func TestSlowNodeBuildsFewerRunsUntilItRecovers(t *testing.T) {
	const nodeCount = 8
	window, nodes := &layout.Window{}, []cluster.NodeID{1, 2, 3, 4, 5, 6, 7, 8}
	for index := range 3 * nodeCount {
		holders := []cluster.NodeID{nodes[index%nodeCount], nodes[(index+1+index/nodeCount)%nodeCount]}
		window.Shards[layout.RowShard] = append(window.Shards[layout.RowShard], layout.Shard{Holders: holders})
	}
	measured := speeds{}
	for _, phase := range []struct {
		slowness                    time.Duration
		expectedCount, expectedMost int64
	}{{1, 3, 3}, {3, 1, 4}, {20, 0, 4}, {1, 3, 3}} {
		var counts map[cluster.NodeID]int64
		for range 30 {
			counts = map[cluster.NodeID]int64{}
			candidates := layout.ListHolders(window.Shards[layout.RowShard])
			layout.BalanceFirstNodes(candidates, measured.listExcesses())
			for _, holders := range candidates {
				counts[holders[0]]++
			}
			// Every node is also a source.
			splits, builds := map[cluster.NodeID]work{}, map[cluster.NodeID]work{}
			for _, node := range nodes {
				unit := time.Second
				if node == 1 {
					unit *= phase.slowness
				}
				splits[node], builds[node] = work{1, unit}, work{counts[node], time.Duration(counts[node]) * unit}
			}
			measured.addRound(splits, builds)
		}
		for count := range maps.Values(counts) {
			if counts[1] != phase.expectedCount || count > phase.expectedMost {
				t.Fatalf("with %+v: the nodes build %v runs", phase, counts)
			}
		}
	}
}
