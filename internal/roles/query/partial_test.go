package query

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestPartialReadHasTheSpillWhileStorageIsUnreadable(t *testing.T) {
	for name, fail := range map[string]func(*testNode){
		"paused": func(n *testNode) { n.host.Pause() }, "killed": func(n *testNode) { n.host.Kill() }, "slow": func(n *testNode) { n.isSlow.Store(true) },
	} {
		for _, path := range []string{"direct", "second tier", "relay"} {
			t.Run(name+" "+path, func(t *testing.T) {
				runCluster(t, 5, func(c *testCluster) {
					switch path {
					case "second tier":
						c.engine.maxDirectFanOut = 2
					case "relay":
						c.engine.FindRelay = func() cluster.NodeID { return leaderID }
					}
					c.addWindows(1, 5)
					c.addSegments(1, 2)
					storedThrough := slices.Clone(c.offsets)
					c.addSegments(2, 0)
					for id, node := range c.nodes {
						if id >= firstStorageID {
							fail(node)
						}
					}
					expected := c.selectRows(record.Traces, func(row *storedRow) bool { return row.Position.Offset > storedThrough[row.partition] })
					query, started := Query{Signal: record.Traces, AllowPartial: true}, time.Now()
					counted, err := c.engine.Count(context.Background(), c.getView(), CountRequest{Query: query})
					require.NoError(c.t, err)
					if elapsed := time.Since(started); elapsed > DefaultPartialTimeout+time.Second || counted.Count != uint64(len(expected)) ||
						fmt.Sprint(counted.MissingPartitions) != "[0 1 2 3 4]" || len(counted.MissingShards) != 5 {
						c.t.Fatalf("Count = %+v after %s, expected the %d spilled spans, and 5 missing partitions and shards", counted, elapsed, len(expected))
					}
					c.requireLines("Search", c.searchAll(SearchRequest{Query: query, Limit: len(expected)/3 + 1}), formatModel(expected))
				})
			})
		}
	}
}

func TestPartialReadIsCompleteIfTheSpillHasEveryRow(t *testing.T) {
	runCluster(t, 2, func(c *testCluster) {
		c.addSegments(2, 0)
		for id, node := range c.nodes {
			if id >= firstStorageID {
				node.host.Kill()
			}
		}
		counted, err := c.engine.Count(context.Background(), c.getView(), CountRequest{Query: Query{Signal: record.Traces, AllowPartial: true}})
		require.NoError(c.t, err)
		if expectedCount := len(c.selectRows(record.Traces, nil)); counted.Count != uint64(expectedCount) || len(counted.MissingPartitions) > 0 {
			c.t.Fatalf("Count = %+v, expected all %d spans", counted, expectedCount)
		}
	})
}

func TestQueriesThatCannotSucceedScanNoSpill(t *testing.T) {
	for _, windowCount := range []int{0, 1} {
		runCluster(t, 3, func(c *testCluster) {
			c.addWindows(windowCount, 3)
			c.addSegments(1, 2)
			c.addSegments(1, 0)
			c.setLagging(true)
			c.forEachStorageNode(func(n *testNode) { n.isDown.Store(true) })
			c.checkAllSpans() // The nodes are cut off only from the controllers.
			c.forEachStorageNode(func(n *testNode) { n.host.Pause() })
			const queryCount = 200
			previousReadCount, previousCallCount := c.fileReadCount.Load(), c.nodes[coordinatorID].countCalls()
			var queries sync.WaitGroup
			errs := make([]error, queryCount)
			for index := range errs {
				queries.Go(func() {
					_, errs[index] = c.engine.Search(context.Background(), c.getView(), SearchRequest{Query: Query{Signal: record.Traces}, Limit: 10})
				})
			}
			queries.Wait()
			if readCount, callCount := c.fileReadCount.Load()-previousReadCount, c.nodes[coordinatorID].countCalls()-previousCallCount; readCount > 0 || callCount > 20 {
				c.t.Fatalf("%d queries made %d file reads and %d calls, expected 0 and at most 20", queryCount, readCount, callCount)
			}
			for _, err := range errs {
				if !status.Is(err, status.Unavailable) || !strings.Contains(err.Error(), "cannot be read") {
					c.t.Fatalf("Search failed with %v, expected it to name an unreadable source", err)
				}
			}
			c.forEachStorageNode(func(n *testNode) { n.host.Resume() })
			c.checkAllSpans()
		})
	}
}

func TestOutageProbeMovesToTheUnreadablePartition(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.addSegment(1, 6)
		c.addSegments(1, 0)
		c.forEachStorageNode(func(n *testNode) { n.isDown.Store(true); n.host.Kill() })
		for range 2 {
			c.fileReadCount.Store(0)
			if _, err := c.engine.Search(context.Background(), c.getView(), SearchRequest{Query: Query{Signal: record.Traces}, Limit: 10}); !status.Is(err, status.Unavailable) {
				c.t.Fatalf("Search failed with %v, expected partition 1 to be unavailable", err)
			}
		}
		if readCount := c.fileReadCount.Load(); readCount > 0 {
			c.t.Fatalf("the second search made %d file reads, expected 0", readCount)
		}
	})
}

func TestConcurrentPartialCountsWaitForMemory(t *testing.T) {
	const partitionCount = 12
	for _, maxDirectFanOut := range []int{0, maxDirectFanOut} {
		runCluster(t, partitionCount, func(c *testCluster) {
			groupCount := c.spillDistinctServices()
			c.forEachStorageNode(func(n *testNode) { n.isDown.Store(true) })
			c.engine.maxDirectFanOut = maxDirectFanOut
			for _, id := range []cluster.NodeID{coordinatorID, leaderID} {
				budget := &c.nodes[id].engine.memory
				budget.availableBytes, budget.exceededBy = 0, &reservation{budget: budget}
				time.AfterFunc(time.Second, budget.exceededBy.release)
			}
			var group errgroup.Group
			for range 4 {
				group.Go(func() error {
					result, err := c.engine.Count(context.Background(), c.getView(), CountRequest{Query: Query{Signal: record.Traces, AllowPartial: true}, GroupBy: []Key{{Name: serviceNameKey}}})
					if err == nil && (len(result.Groups) != groupCount || result.Count != uint64(partitionCount*groupCount)) {
						err = fmt.Errorf("%d rows in %d groups, expected %d in %d", result.Count, len(result.Groups), partitionCount*groupCount, groupCount)
					}
					return err
				})
			}
			require.NoError(c.t, group.Wait())
		})
	}
}

func TestPartialReadWaitsForTheSlotOfOneThatWaitsForStorage(t *testing.T) {
	runCluster(t, 2, func(c *testCluster) {
		c.engine.partialSlots = platform.NewSemaphore(1)
		c.engine.partialSlots.AcquireUninterruptibly()
		time.AfterFunc(DefaultPartialTimeout+time.Second, c.engine.partialSlots.Release)
		_, err := c.engine.Count(context.Background(), c.getView(), CountRequest{Query: Query{Signal: record.Traces, AllowPartial: true}})
		require.NoError(c.t, err)
	})
}

func (c *testCluster) forEachStorageNode(visit func(*testNode)) {
	for id, node := range c.nodes {
		if id >= firstStorageID {
			visit(node)
		}
	}
}
