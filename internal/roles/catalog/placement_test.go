package catalog

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/roles/placement"
)

func TestUnequalDisksFillEvenlyAndANewNodeTakesLoad(t *testing.T) {
	m := newModel(t, 0, 1)
	for index := range 27 {
		m.addNode(fmt.Sprint("zone-", index%3), []int64{16, 32, 48}[index/3%3]*terabyte)
	}
	for range 1000 {
		m.runHour()
	}
	var usedPercents []int64
	for _, node := range m.Nodes {
		usedPercents = append(usedPercents, 100-100*node.Report.FreeBytes/node.Report.CapacityBytes)
	}
	lowest, highest := slices.Min(usedPercents), slices.Max(usedPercents)
	t.Logf("the disks are %d%% to %d%% full", lowest, highest)
	if lowest < 75 || highest-lowest > 5 {
		t.Errorf("expected at least 75%%, and a difference of at most 5")
	}
	if count := m.countMaxPartners(true); count > partnerCount {
		t.Errorf("a node has %d partners, expected at most %d", count, partnerCount)
	}

	m.runRound(largeRound)
	added := m.addNode("zone-0", 32*terabyte)
	share := float64(sumBytesByNode(m.runRound(largeRound))[added]) / float64(2*largeRound.SizeBytes/28)
	if share < 1.2 || share > 1.7 {
		t.Errorf("the new node takes %.2f times the mean of the next round, expected about 1.5", share)
	}
}

func TestFirstHoldersAreBalancedAndLinkShardsStay(t *testing.T) {
	for seed := range 200 {
		m, copyCount := newModel(t, 28, 4), 2+seed%2
		// The version of the layout seeds the placement.
		m.CopyCount, m.Layout.Version = copyCount, layout.Version(seed/2)
		first, second := m.runHour(), m.runHour()
		for _, shards := range second.Shards {
			counts := map[cluster.NodeID]int{}
			for _, shard := range shards {
				counts[shard.Holders[0]]++
				if len(shard.Holders) != copyCount {
					t.Fatalf("a shard has the holders %v, expected %d", shard.Holders, copyCount)
				}
			}
			if slices.Max(slices.Collect(maps.Values(counts))) != len(shards)/28 {
				t.Errorf("the nodes build %v of %d shards, expected equal shares", counts, len(shards))
			}
		}
		m.Nodes[1].NodeCondition = placement.NodeCondition{Down: true}
		third := m.runHour()
		for index, shard := range first.Shards[layout.LinkShard] {
			kept, afterFailure := second.Shards[layout.LinkShard][index].Holders, third.Shards[layout.LinkShard][index].Holders
			isMoved := func(node cluster.NodeID) bool { return node != 1 && !slices.Contains(afterFailure, node) }
			if !slices.Equal(shard.Holders, kept) || slices.ContainsFunc(kept, isMoved) {
				t.Errorf("link shard %d is on %v, %v and then %v, expected only node 1 to be replaced", index, shard.Holders, kept, afterFailure)
			}
		}
		m.countMaxPartners(true)
	}
}

// Each step is 20 s, in which a node receives 64 MiB/s and sends 100 MB/s.
func TestRebuildOfAFullNodeIsShared(t *testing.T) {
	const step, windowCount, lost = 20 * time.Second, 90, cluster.NodeID(5)
	m := newModel(t, 28, 1)
	for range windowCount {
		m.runHour()
	}
	lostBytes := sumBytesByNode(m.Layout.Windows...)[lost]
	m.Nodes[lost].NodeCondition = placement.NodeCondition{Down: true}
	if m.planStep() {
		t.Fatal("the rebuild starts before the repair delay has passed")
	}
	m.Nodes[lost].Lost = true
	copiedBytes, sources, destinations := map[layout.ShardID]int64{}, map[cluster.NodeID]bool{}, map[cluster.NodeID]bool{}
	var elapsed time.Duration
	for isNeeded := true; isNeeded && elapsed < 2*time.Hour; isNeeded, _ = CheckNodeUse(m.Input, lost) {
		sentBytes, receivedBytes := map[cluster.NodeID]int64{}, map[cluster.NodeID]int64{}
		m.reportCopies(func(id layout.ShardID, shard *layout.Shard, node cluster.NodeID) bool {
			source := shard.Holders[1-slices.Index(shard.Holders, lost)]
			byteCount := min(shard.SizeBytes-copiedBytes[id], 20*100e6-sentBytes[source], 20*64<<20-receivedBytes[node])
			copiedBytes[id] += byteCount
			sentBytes[source] += byteCount
			receivedBytes[node] += byteCount
			sources[source], destinations[node] = true, true
			return copiedBytes[id] == shard.SizeBytes
		})
		m.planStep()
		elapsed += step
	}
	projected := time.Duration(float64(elapsed) * 25 * terabyte / float64(lostBytes))
	t.Logf("%d sources and %d destinations rebuild 25 TB in %v", len(sources), len(destinations), projected)
	if len(sources) != partnerCount || len(destinations) < 20 || projected > 8*time.Hour {
		t.Errorf("expected %d sources, at least 20 destinations and at most 8h", partnerCount)
	}
	if count := m.countMaxPartners(false); count > partnerCount {
		t.Errorf("a node has %d partners, expected at most %d", count, partnerCount)
	}
}

func BenchmarkPlanStep(b *testing.B) {
	m := newModel(b, 28, 3)
	for range 720 {
		m.runHour()
	}
	for _, state := range []string{"healthy", "rebuilding"} {
		m.Nodes[1].Lost = state == "rebuilding"
		b.Run(state, func(b *testing.B) {
			for b.Loop() {
				m.planStep()
			}
			b.ReportMetric(float64(len(slices.Concat(m.Layout.BuildDelta(0).Windows...))), "layout-bytes")
		})
	}
}

func BenchmarkOpenWindowOn1000Nodes(b *testing.B) {
	m := newModel(b, 1000, 3)
	for b.Loop() {
		m.runRound(Registration{RowCount: 600e6, SizeBytes: 27e9})
		m.applyDelta(CloseWindow(m.Layout), nil)
	}
	b.ReportMetric(float64(len(m.Layout.encoded[0].data)), "window-bytes")
}
