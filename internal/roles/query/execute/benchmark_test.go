package execute

import (
	"context"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/testsupport/require"
)

var benchmarkSegmentCount = flag.Int("segments", 4, "number of segments of 400,000 spans and 100,000 log records in BenchmarkQuery")

// BenchmarkQuery runs whole queries on one storage node with an in-memory disk.
func BenchmarkQuery(b *testing.B) {
	const batchCount = 1000
	c := newTestCluster(b, 1, workload.Config{Seed: 1, Mix: workload.Mix{Spans: 4, Logs: 1}}, store.Config{IdleMergeDelay: time.Hour, FanIn: 1000})
	var rows []record.Row
	for range *benchmarkSegmentCount {
		rows = c.generateRows(0, batchCount)
		c.storeRows(0, rows, 1)
	}
	for _, row := range rows[:workload.DefaultBatchSize] {
		c.rows = append(c.rows, storedRow{Row: row})
	}
	rows = nil
	ctx, engine := context.Background(), c.nodes[firstStorageID].engine
	search := func(filters ...expression.Filter) func() error {
		return func() error {
			_, err := engine.Search(ctx, c.getView(), query.SearchRequest{Query: query.Query{Signal: record.Traces, Filters: filters}, Limit: 100})
			return err
		}
	}
	count := func(groupBy []expression.Key, filters ...expression.Filter) func() error {
		return func() error {
			_, err := engine.Count(ctx, c.getView(), query.CountRequest{Query: query.Query{Signal: record.Traces, Filters: filters}, GroupBy: groupBy})
			return err
		}
	}
	service := newFilter("service.name", expression.Equal, c.workload.ServiceName(100))
	for _, test := range []struct {
		name string
		run  func() error
	}{
		{"trace", func() error {
			_, err := engine.GetTraces(ctx, c.getView(), [][16]byte{c.rows[0].TraceID})
			return err
		}},
		{"rider", search(newFilter("user.id", expression.Equal, c.findRiderID()))},
		{"newest", search()},
		{"service", search(service)},
		{"service_errors", search(service, newFilter("status", expression.Equal, "error"))},
		{"text", func() error {
			selected := query.Query{Signal: record.Logs, Filters: []expression.Filter{newFilter("body", expression.Contains, "for trip abc")}}
			_, err := engine.Search(ctx, c.getView(), query.SearchRequest{Query: selected, Limit: 100})
			return err
		}},
		{"count", count(nil)},
		{"count_service", count(nil, service)},
		{"count_by_service", count([]expression.Key{{Name: "service.name"}})},
		{"count_by_name", count([]expression.Key{{Name: "name"}})},
		{"count_attribute", count(nil, newFilter("user.id", expression.Contains, "77"))},
		{"count_absent_key", count(nil, newFilter("exception.message", expression.Equal, "timeout"))},
		{"count_flat_member", count(nil, newFilter("status_message", expression.Contains, "timeout"))},
		{"stream", func() error {
			_, err := engine.Scan(ctx, c.getView(), query.ScanRequest{Query: query.Query{Signal: record.Traces}}, func([]record.Row) error { return nil })
			return err
		}},
	} {
		b.Run(test.name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, test.run())
			}
		})
	}
}

// BenchmarkFanOut runs queries through both tiers on 200 storage nodes in one process. With
// "-cpu 1" its time is the CPU time of all nodes together.
func BenchmarkFanOut(b *testing.B) {
	const nodeCount = 200
	c := newTestCluster(b, nodeCount, workload.Config{Seed: 1, Mix: workload.Mix{Spans: 1}}, store.Config{})
	// One span of each service gives every node all groups.
	services := map[string]bool{}
	rows := slices.DeleteFunc(c.generateRows(0, 1000), func(row record.Row) bool {
		isKnown := services[string(record.ServiceName(row.Resource))]
		services[string(record.ServiceName(row.Resource))] = true
		return isKnown
	})
	for id := range cluster.PartitionID(nodeCount) {
		c.offsets[id] = c.offsets[0]
		c.storeRows(id, rows, 2)
	}
	b.Run("trace", func(b *testing.B) {
		for b.Loop() {
			_, err := c.engine.GetTraces(b.Context(), c.getView(), [][16]byte{{1}})
			require.NoError(b, err)
		}
	})
	b.Run("count_by_service", func(b *testing.B) {
		for b.Loop() {
			_, err := c.engine.Count(context.Background(), c.getView(), query.CountRequest{Query: query.Query{Signal: record.Traces}, GroupBy: []expression.Key{{Name: expression.ServiceNameKey}}})
			require.NoError(b, err)
		}
	})
}
