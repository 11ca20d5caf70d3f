package execute

import (
	"context"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// addSingleCopyWindows adds windows of one round, whose shards have one holder each. fillWindow
// returns the rows of each shard.
func (c *testCluster) addSingleCopyWindows(windowCount, shardCount int, fillWindow func(*layout.Window) [][]record.Row) {
	for range windowCount {
		c.openWindow(shardCount)
		window := c.layout.FindOpenWindow()
		for _, placement := range window.AllShards() {
			placement.Holders = []cluster.NodeID{firstStorageID + (placement.Holders[0]+cluster.NodeID(window.ID))%cluster.NodeID(len(c.nodes)-2)}
		}
		c.layout.Attempt++
		c.publishLayout()
		rowsByShard, rounds := fillWindow(window), store.Range{After: logpos.Offset(c.layout.Committed), Through: logpos.Offset(c.layout.Attempt)}
		for id, placement := range window.AllShards() {
			builder := build.NewBuilder()
			builder.Add(rowsByShard[id.Index])
			_, err := c.nodes[placement.Holders[0]].shards.BuildRun(context.Background(), id, rounds, builder, watermark.Stamp{}, time.Now())
			require.NoError(c.t, err)
		}
		c.editLastWindow().Through, c.layout.Committed = c.layout.Attempt, c.layout.Attempt
	}
	c.publishLayout()
	// The locator follows in the background.
	time.Sleep(15 * time.Second)
}

// generateRiderRows returns a span of another rider for each shard of window, and rowCount spans of rider-7.
func (c *testCluster) generateRiderRows(window *layout.Window, rowCount int) [][]record.Row {
	rowsByShard, ordinal := make([][]record.Row, len(window.Shards[layout.RowShard])), uint32(0)
	newRow := func(riderID string) record.Row {
		ordinal++
		row := record.Row{Signal: record.Traces, Attributes: encodeAttribute(workload.RiderKey, riderID), Position: record.Position{Offset: logpos.Offset(window.ID), Ordinal: ordinal}}
		row.Time = uint64(window.ID)*uint64(time.Hour) + uint64(ordinal)*uint64(time.Second)
		binary.BigEndian.PutUint64(row.TraceID[:], row.Time)
		c.getView().Matcher().SetSubjects(&row)
		return row
	}
	for index := range rowsByShard {
		rowsByShard[index] = []record.Row{newRow(fmt.Sprint("rider-", window.ID, "-", index))}
	}
	for range rowCount {
		row := newRow("rider-7")
		rows := &rowsByShard[window.RouteKey(layout.RowShard, segment.FingerprintSubject(row.Subjects[0]))]
		*rows = append(*rows, row)
	}
	return rowsByShard
}

// BenchmarkSearchMonth times searches of 720 windows of tiny blocks, and counts their reads of files.
func BenchmarkSearchMonth(b *testing.B) {
	// The first has the shards of one Torvik node on each node, and the second the nodes of Torvik.
	for _, size := range []struct{ nodeCount, shardCount int }{{2, 14}, {28, 28}} {
		b.Run(fmt.Sprint("nodes=", size.nodeCount), func(b *testing.B) {
			c := newTestCluster(b, size.nodeCount, workload.Config{Seed: 1}, store.Config{})
			c.addSingleCopyWindows(720, size.shardCount, func(window *layout.Window) [][]record.Row { return c.generateRiderRows(window, 96) })
			for name, selected := range map[string]query.Query{
				"empty time range": {StartTime: uint64(testEpoch.UnixNano())},
				"absent trace":     {Filters: []expression.Filter{newFilter(expression.FieldTraceID, expression.Equal, strings.Repeat("ab", 16))}},
				"absent rider":     {Filters: []expression.Filter{newFilter(workload.RiderKey, expression.Equal, "rider-8")}},
				"rider":            {Filters: []expression.Filter{newFilter(workload.RiderKey, expression.Equal, "rider-7")}},
			} {
				selected.Signal = record.Traces
				b.Run(name, func(b *testing.B) {
					search := func() {
						_, err := c.engine.Search(context.Background(), c.getView(), query.SearchRequest{Query: selected, Limit: 100})
						require.NoError(b, err)
					}
					c.fileReadCount.Store(0)
					search()
					readCount := c.fileReadCount.Load()
					for b.Loop() {
						search()
					}
					b.ReportMetric(float64(readCount), "first-reads")
				})
			}
		})
	}
}
