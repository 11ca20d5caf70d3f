package fanout

import (
	"maps"
	"math/rand/v2"
	"reflect"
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
		for _, target := range NewCoordinator(Config{}).AssignWindows(pinned, pinned.Windows) {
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

// Each step changes, adds or expires a window, and sometimes reads under an earlier layout.
func TestCachedAssignmentEqualsANewOneAndHasEachShardOnce(t *testing.T) {
	random, cached := rand.New(rand.NewPCG(1, 2)), NewCoordinator(Config{})
	drawShard := func() layout.Shard {
		holders := []cluster.NodeID{1 + cluster.NodeID(random.IntN(3)), 4 + cluster.NodeID(random.IntN(3))}
		return layout.Shard{Holders: holders[:min(2, random.IntN(8))], IsLost: random.IntN(10) == 0}
	}
	layouts := []*layout.Layout{{}}
	for step := range 500 {
		next := *layouts[step]
		next.Version, next.Windows = next.Version+1, slices.Clone(next.Windows)
		switch choice := random.IntN(6); {
		case choice == 0 || len(next.Windows) == 0:
			next.LastWindow++
			window := &layout.Window{ID: next.LastWindow}
			for range 1 + random.IntN(8) {
				window.Shards[layout.RowShard] = append(window.Shards[layout.RowShard], drawShard())
			}
			next.Windows = append(next.Windows, window)
		case choice == 1 && len(next.Windows) > 4:
			next.ExpiredThrough, next.Windows = next.Windows[0].ID, next.Windows[1:]
		default:
			index := random.IntN(len(next.Windows))
			window := *next.Windows[index]
			shards := slices.Clone(window.Shards[layout.RowShard])
			if window.Through++; choice > 3 {
				shards[random.IntN(len(shards))] = drawShard()
			}
			window.Shards[layout.RowShard], next.Windows[index] = shards, &window
		}
		layouts = append(layouts, &next)
		pinned, fingerprint := layouts[max(0, len(layouts)-1-random.IntN(4)/3*random.IntN(5))], random.Uint64()
		targets := cached.ListRowShards(pinned)
		if !reflect.DeepEqual(targets, NewCoordinator(Config{}).ListRowShards(pinned)) {
			t.Fatalf("step %d: the cached assignment differs from a new one", step)
		}
		nodesByShard, ownerNodesByShard := indexShards(targets), indexShards(cached.AssignOwnerShards(pinned, pinned.Windows, fingerprint))
		for _, window := range pinned.Windows {
			for id, shard := range window.AllShards() {
				nodes, isRead := nodesByShard[id], !shard.IsLost && !window.IsEmpty()
				if isRead != (len(nodes) == 1) || isRead && len(shard.Holders) > 0 && !slices.Contains(shard.Holders, nodes[0]) {
					t.Fatalf("step %d: shard %v (%+v) is assigned to %v", step, id, shard, nodes)
				}
				if id.Index != window.RouteKey(layout.RowShard, fingerprint) {
					nodes = nil
				}
				if !slices.Equal(ownerNodesByShard[id], nodes) {
					t.Fatalf("step %d: shard %v is assigned to %v for an owner, expected %v", step, id, ownerNodesByShard[id], nodes)
				}
				delete(nodesByShard, id)
			}
		}
		if len(nodesByShard) > 0 {
			t.Fatalf("step %d: the layout lacks the assigned shards %v", step, nodesByShard)
		}
	}
}

func indexShards(targets []Target) map[layout.ShardID][]cluster.NodeID {
	nodesByShard := map[layout.ShardID][]cluster.NodeID{}
	for _, target := range targets {
		for id := range target.Shards.All() {
			nodesByShard[id] = append(nodesByShard[id], target.Node)
		}
	}
	return nodesByShard
}
