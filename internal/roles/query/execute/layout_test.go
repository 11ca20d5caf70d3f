package execute

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/roles/query/plan"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestRowsOfPartitionsAndShardsAreReadOnce(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.addWindows(2, 4)
		c.checkAllSpans()
		c.dropRegroupedRows()
		c.checkAllSpans()

		oldest := c.rows[slices.IndexFunc(c.rows, func(row storedRow) bool { return row.Signal == record.Traces })]
		rows, err := c.engine.GetTraces(context.Background(), c.getView(), [][16]byte{oldest.TraceID})
		require.NoError(c.t, err)
		slices.Reverse(rows)
		c.requireLines("GetTraces", formatRows(rows), formatModel(c.selectRows(record.Traces, func(row *storedRow) bool { return row.TraceID == oldest.TraceID })))

		c.addSegments(1, 0)
		c.setLagging(true)
		c.checkAllSpans()
		// The spill now starts below the frontier.
		c.commitRound()
		c.checkAllSpans()
	})
}

func TestCursorSurvivesCommits(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.addSegments(2, 2)
		expected := formatModel(c.selectRows(record.Traces, nil))
		request := query.SearchRequest{Query: query.Query{Signal: record.Traces}, Limit: 97}
		first, err := c.engine.Search(context.Background(), c.getView(), request)
		require.NoError(c.t, err)
		c.openWindow(4)
		c.commitRound()
		c.dropRegroupedRows()
		request.From = first.Next
		c.requireLines("pages", append(formatRows(first.Rows), c.searchAll(request)...), expected)
	})
}

func TestReadStartsAgainOnStaleLayout(t *testing.T) {
	for name, makeStale := range map[string]func(*testCluster){
		"dropped partition": func(c *testCluster) { c.dropRegroupedRows() },
		"merged runs": func(c *testCluster) {
			c.openWindow(1)
			c.publishLayout(coordinatorID)
			time.Sleep(time.Minute)
		},
		"moved shard": func(c *testCluster) {
			placement := &c.editLastWindow().Shards[layout.RowShard][0]
			placement.Holders = placement.Holders[1:]
			c.publishLayout(coordinatorID)
		},
	} {
		for _, operation := range []plan.Operation{plan.OperationCount, plan.OperationStream} {
			t.Run(fmt.Sprint(name, " ", operation), func(t *testing.T) {
				runCluster(t, 2, func(c *testCluster) {
					c.addWindows(1, 2)
					c.addSegments(1, 2)
					c.commitRound(coordinatorID)
					makeStale(c)
					started, spans := time.Now(), query.Query{Signal: record.Traces}
					time.AfterFunc(time.Second, func() { c.publishLayout() })
					var rowCount int
					if operation == plan.OperationCount {
						result, err := c.engine.Count(context.Background(), c.getView(), query.CountRequest{Query: spans})
						require.NoError(c.t, err)
						rowCount = int(result.Count)
					} else {
						_, err := c.engine.Scan(context.Background(), c.getView(), query.ScanRequest{Query: spans}, func(rows []record.Row) error {
							rowCount += len(rows)
							return nil
						})
						require.NoError(c.t, err)
					}
					if expected := len(c.selectRows(record.Traces, nil)); rowCount != expected || time.Since(started) < time.Second {
						c.t.Fatalf("read %d rows in %s, expected %d under the newer layout", rowCount, time.Since(started), expected)
					}
				})
			})
		}
	}
}

func TestShardsFailOver(t *testing.T) {
	for name, fail := range map[string]func(*testCluster, *testNode){
		"paused": func(_ *testCluster, n *testNode) { n.host.Pause() },
		"killed": func(_ *testCluster, n *testNode) { n.host.Kill() },
		"old layout": func(c *testCluster, n *testNode) {
			c.addSegments(1, 2)
			c.openWindow(1)
			c.editLastWindow().Shards[layout.RowShard][0].Holders = []cluster.NodeID{n.id + 1}
			c.commitRound(n.id)
			c.editLastWindow().Shards[layout.RowShard][0].Holders = []cluster.NodeID{n.id, n.id + 1}
			c.publishLayout(n.id)
		},
	} {
		for _, path := range []string{"direct", "second tier", "relay"} {
			t.Run(name+" "+path, func(t *testing.T) {
				runCluster(t, 4, func(c *testCluster) {
					switch path {
					case "second tier":
						c.engine.coordinator.MaxDirectNodeCount = 2
					case "relay":
						c.engine.coordinator.FindRelay = func() cluster.NodeID { return leaderID }
					}
					c.addWindows(1, 5)
					fail(c, c.nodes[firstStorageID+1])
					c.checkAllSpans()
				})
			})
		}
	}
}

func TestUnreadableShard(t *testing.T) {
	runCluster(t, 2, func(c *testCluster) {
		c.addWindows(2, 1)
		c.editLastWindow().Shards[layout.RowShard][0].Holders = nil
		c.publishLayout()
		request := query.CountRequest{Query: query.Query{Signal: record.Traces}}
		if _, err := c.engine.Count(context.Background(), c.getView(), request); !status.Is(err, status.Unavailable) || !strings.Contains(err.Error(), "shard 2.rows.0 ") {
			c.t.Fatalf("Count failed with %v, expected shard 2.rows.0 to be unavailable", err)
		}
		request.AllowPartial = true
		result, err := c.engine.Count(context.Background(), c.getView(), request)
		require.NoError(c.t, err)
		c.rows = slices.DeleteFunc(c.rows, func(row storedRow) bool { return row.Position.Offset > 4 && row.Position.Offset <= 10 })
		if expected := len(c.selectRows(record.Traces, nil)); result.Count != uint64(expected) || fmt.Sprint(result.Coverage) != "{[0 1] [2.rows.0]}" {
			c.t.Fatalf("Count = %+v, expected %d without shard 2.rows.0", result, expected)
		}
		c.editLastWindow().Shards[layout.RowShard][0].IsLost = true
		c.publishLayout()
		c.checkAllSpans()
	})
}

func TestScanOffsetsFollowsRounds(t *testing.T) {
	runCluster(t, 2, func(c *testCluster) {
		c.addWindows(1, 8)
		c.addSegments(40, 2)
		request := query.OffsetScanRequest{Query: query.Query{Signal: record.Traces}, Offsets: slices.Clone(c.offsets), MinRound: c.layout.Committed}
		expected := c.selectRows(record.Traces, nil)
		var scanned []record.Row
		lock := platform.NewSemaphore(1)
		require.NoError(c.t, c.engine.ScanOffsets(context.Background(), c.planScan(request), func(string, error) {}, func(rows []record.Row, _ layout.Round) error {
			lock.AcquireUninterruptibly()
			defer lock.Release()
			// The streams of the partitions fail after their rows have been merged into blocks.
			if scanned = append(scanned, rows...); len(scanned) > 200 && c.layout.Committed == request.MinRound {
				c.addSegments(1, 2)
				c.commitRound()
				c.addWindows(1, 2)
				c.dropRegroupedRows()
				time.Sleep(time.Minute)
				c.nodes[firstStorageID].host.Crash()
			}
			return nil
		}))
		c.requireLines("ScanOffsets", slices.Sorted(slices.Values(formatRows(scanned))), slices.Sorted(slices.Values(formatModel(expected))))
		ownersByPosition := map[record.Position][]record.Owner{}
		for _, row := range scanned {
			ownersByPosition[row.Position] = row.Owners
		}
		movedCount := 0
		for _, row := range expected {
			if actual := ownersByPosition[row.Position]; len(row.Owners) == 0 {
				movedCount += len(actual)
			} else if !slices.Equal(actual, row.Owners) {
				c.t.Fatalf("the row at %+v has the owners %v, expected %v", row.Position, actual, row.Owners)
			}
		}
		if movedCount == 0 {
			c.t.Fatal("no row was read after a later round had moved it")
		}
	})
}

func TestExcludedShardsAreNotOpened(t *testing.T) {
	runCluster(t, 4, func(c *testCluster) {
		const windowCount, shardCount = 8, 4
		c.addWindows(windowCount, shardCount)
		c.checkQuery(query.Query{Signal: record.Traces, StartTime: uint64(testEpoch.Add(time.Hour).UnixNano())}, nil)
		if count := c.countShardSnapshots(); count != 0 {
			c.t.Fatalf("an empty time range opened %d shards, expected 0", count)
		}
	})
}

func TestSearchBySubjectStopsAtTheFirstWindows(t *testing.T) {
	runCluster(t, 4, func(c *testCluster) {
		const windowCount, shardCount = 12, 4
		for range windowCount {
			for id := range cluster.PartitionID(4) {
				rows := make([]record.Row, 3)
				for index := range rows {
					c.offsets[id]++
					row := &rows[index]
					row.Signal, row.Time, row.Position = record.Traces, uint64(c.offsets[id]), record.Position{Offset: c.offsets[id], Partition: uint32(id)}
					row.Attributes = encodeAttribute(workload.RiderKey, "rider-7")
					// Some rows also name another rider, who can be their owner.
					if index == 0 {
						row.Attributes = slices.Concat(encodeAttribute("enduser.id", fmt.Sprint("rider-", 10+c.offsets[id]+logpos.Offset(id))), row.Attributes)
					}
					c.getView().Matcher().SetSubjects(row)
					c.rows = append(c.rows, storedRow{*row, id})
				}
				c.storeRows(id, rows, 2)
			}
			c.openWindow(shardCount)
			c.commitRound()
		}
		request := query.SearchRequest{Query: query.Query{Signal: record.Traces, Filters: []expression.Filter{newFilter(workload.RiderKey, expression.Equal, "rider-7")}}, Limit: 7}
		expected := formatModel(c.selectRows(record.Traces, nil))
		for _, request.OldestFirst = range []bool{false, true} {
			c.requireLines("Search", c.searchAll(request), expected)
			c.countShardSnapshots()
			_, err := c.engine.Search(context.Background(), c.getView(), request)
			if count := c.countShardSnapshots(); err != nil || count > firstProbeWindowCount*(1+shardCount) {
				c.t.Fatalf("Search() = %v after opening %d shards, expected only those of %d windows", err, count, firstProbeWindowCount)
			}
			slices.Reverse(expected)
		}
	})
}
