package catalog

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/roles/placement"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func measureHeapBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkLargeLayout measures a month on the 398 storage nodes of 1,000 machines: its memory, and what the controller leader repeats.
func BenchmarkLargeLayout(b *testing.B) {
	m, round := newModel(b, 398, 3), Registration{RowCount: 930e6, SizeBytes: 43e9}
	for range 720 {
		m.runRound(round)
		m.applyDelta(CloseWindow(m.Layout), nil)
		m.Uptime += time.Hour - time.Minute
	}
	whole := m.Layout.BuildDelta(0)
	b.Run("decode", func(b *testing.B) {
		var decoded *Snapshot
		var err error
		initialBytes := measureHeapBytes()
		for b.Loop() {
			decoded, err = new(Snapshot).Apply(whole)
			require.NoError(b, err)
		}
		b.ReportMetric((measureHeapBytes()-initialBytes)/1e6, "heap-MB")
		b.ReportMetric(float64(len(decoded.Windows)*len(decoded.Windows[0].Shards[layout.RowShard])), "row-shards")
	})
	b.Run("garbage collection", func(b *testing.B) {
		for b.Loop() {
			runtime.GC()
		}
	})
	b.Run("round", func(b *testing.B) {
		for b.Loop() {
			m.runRound(round)
		}
	})
	b.Run("plan after a node has joined", func(b *testing.B) {
		for m.planStep(); b.Loop(); {
			m.Nodes[m.addNode("zone-0", 32*terabyte)].Stable = false
			m.planStep()
		}
	})
	for _, state := range []string{"healthy", "one node down", "one node lost"} {
		if state != "healthy" {
			m.Nodes[1].NodeCondition = placement.NodeCondition{Down: true, Lost: state == "one node lost"}
		}
		b.Run("plan, "+state, func(b *testing.B) {
			for b.Loop() {
				m.planStep()
			}
		})
		b.Run("health, "+state, func(b *testing.B) {
			for b.Loop() {
				CheckHealth(m.Input)
			}
		})
	}
}

// The zones and conditions of nodes change between the calls, and so do the placements.
func TestSkippedShardsAreRegular(t *testing.T) {
	m, random, skippedCount := newModel(t, 24, 3), rand.New(rand.NewPCG(1, 2)), 0
	for step := range 120 {
		if step < 20 && step%2 == 0 {
			m.runHour()
		}
		node := m.Nodes[cluster.NodeID(1+random.IntN(len(m.Nodes)))]
		switch window := m.Layout.Windows[random.IntN(len(m.Layout.Windows))]; {
		case step < 20:
		case step%5 == 0:
			node.NodeCondition = placement.NodeCondition{Down: true, Lost: step%10 == 0}
		case step%5 == 1:
			node.Zone = fmt.Sprint("zone-", random.IntN(3))
		case step%5 == 2:
			node.Report.Shards = append(node.Report.Shards, layout.ShardReport{ID: layout.ShardID{Window: window.ID, Kind: layout.ShardKinds[step%2], Index: uint32(step % 7)}})
		case step%5 == 3:
			node.NodeCondition = placement.NodeCondition{Up: true, Stable: true, Draining: step%10 == 3}
		default:
			m.addNode("zone-1", 32*terabyte)
		}
		m.planStep()
		v := newInventory(&m.Input)
		isRegular := func(id cluster.NodeID) bool { return v.getNode(id).isWorking() && v.getNode(id).isRetained() }
		for _, window := range m.Layout.encoded {
			listed := maps.Collect(v.listIrregularShards(window))
			for id, shard := range window.AllShards() {
				if listed[id] == shard {
					continue
				}
				skippedCount++
				if len(shard.Holders) != m.CopyCount || len(filterNodes(shard.Holders, isRegular)) != m.CopyCount || len(shard.Joining)+len(v.reports[id]) > 0 || v.zones.lacksZone(shard.Holders) {
					t.Fatalf("step %d skips shard %v, which is %+v with %d reports", step, id, shard, len(v.reports[id]))
				}
			}
		}
	}
	if skippedCount == 0 {
		t.Error("no shard was skipped")
	}
}
