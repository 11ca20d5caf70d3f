package discovery

import (
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
)

// BenchmarkLayoutSummary measures the work for each version of a layout of 30 days and 398 storage nodes.
func BenchmarkLayoutSummary(b *testing.B) {
	const windowCount, nodeCount = 720, 398
	large := new(layout.Layout)
	for id := range layout.WindowID(windowCount) {
		window := &layout.Window{ID: id + 1, After: layout.Round(id), Through: layout.Round(id + 1)}
		for index := range nodeCount {
			first := cluster.NodeID((index+7*int(id))%nodeCount + 1)
			window.Shards[layout.LinkShard] = append(window.Shards[layout.LinkShard], layout.Shard{Holders: []cluster.NodeID{first, first%nodeCount + 1}})
		}
		large.Windows = append(large.Windows, window)
	}
	for name, node := range map[string]cluster.NodeID{"finder": 0, "storage node": 1} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if summary := (&summaryCache{node: node}).summarizeLayout(large); len(summary.primaryShards[1]) == 0 {
					b.Fatal("node 1 has no link shard, expected one in each window")
				}
			}
		})
	}
}
