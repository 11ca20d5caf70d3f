package query

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/cluster"
	"github.com/torvik/tombline/internal/layout"
	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/require"
	"github.com/torvik/tombline/internal/segment"
	"github.com/torvik/tombline/internal/store"
	"github.com/torvik/tombline/internal/watermark"
	"github.com/torvik/tombline/internal/workload"
)

// addMonthOfWindows adds 720 windows of one round to c.layout. beforeCommit runs while that round is registered.
func (c *testCluster) addMonthOfWindows(shardCount int, beforeCommit func(*layout.Window)) {
	for range 720 {
		c.openWindow(shardCount)
		c.layout.Attempt++
		beforeCommit(c.layout.FindOpenWindow())
		c.editLastWindow().Through, c.layout.Committed = c.layout.Attempt, c.layout.Attempt
	}
	c.publishLayout()
}

// BenchmarkCoordinateMonth times what a coordinator does for 138,240 shards on 28 nodes.
func BenchmarkCoordinateMonth(b *testing.B) {
	c := newTestCluster(b, 28, workload.Config{Seed: 1}, store.Config{})
	for range 720 {
		c.openWindow(192)
		c.layout.Committed++
		c.layout.FindOpenWindow().Through = c.layout.Committed
	}
	c.layout.Version++
	c.nodes[coordinatorID].layouts.Publish(&c.layout)
	b.Run("assign once a layout", func(b *testing.B) {
		for b.Loop() {
			assignWindows(&c.layout, c.layout.Windows)
		}
	})
	encodeRequests := func(b *testing.B) {
		b.ReportAllocs()
		read, maxBytes := &fanOut{engine: c.engine, task: new(task)}, 0
		for b.Loop() {
			for _, targets := range read.groupByNode(c.engine.listShardTargets(&c.layout), nil) {
				encoded, err := json.Marshal(scanRequest{Task: read.task, Targets: targets})
				require.NoError(b, err)
				maxBytes = max(maxBytes, len(encoded))
			}
		}
		b.ReportMetric(float64(maxBytes), "B/request")
	}
	b.Run("query", encodeRequests)
	c.engine.suspectNode(firstStorageID)
	b.Run("query with a failed node", encodeRequests)
}

// BenchmarkExcludeMonth times a request for 5,040 shards of one node, none of which is in its time range.
func BenchmarkExcludeMonth(b *testing.B) {
	c := newTestCluster(b, 1, workload.Config{Seed: 1}, store.Config{})
	c.addMonthOfWindows(7, func(window *layout.Window) {
		for _, placement := range window.AllShards() {
			placement.Holders = []cluster.NodeID{firstStorageID}
		}
		c.publishLayout()
		for id := range window.AllShards() {
			builder := segment.NewBuilder()
			builder.Add([]record.Row{{Signal: record.Traces, Time: 1, Position: record.Position{Offset: 1}}})
			rounds := store.Range{After: uint64(c.layout.Committed), Through: uint64(c.layout.Attempt)}
			_, err := c.nodes[firstStorageID].shards.BuildRun(context.Background(), id, rounds, builder, watermark.Stamp{}, time.Now())
			require.NoError(b, err)
		}
	})
	b.ReportAllocs()
	for b.Loop() {
		_, err := c.engine.Count(context.Background(), c.getView(), CountRequest{Query: Query{Signal: record.Traces, StartTime: uint64(testEpoch.UnixNano())}})
		require.NoError(b, err)
	}
}
