package query

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/transporttest"
)

// countCalls returns the number of calls that n has started on other nodes.
func (n *testNode) countCalls() (callCount int) {
	for _, count := range transporttest.CountCalls(n.cluster.t, n.metrics) {
		callCount += count
	}
	return callCount
}

func TestCoordinatorCallsOnlyItsDelegates(t *testing.T) {
	for id, maxCallCount := range map[cluster.NodeID]int{coordinatorID: 3, leaderID: 1} {
		runCluster(t, 9, func(c *testCluster) {
			c.addWindows(1, 9)
			for _, node := range c.nodes {
				node.engine.maxDirectFanOut = 3
			}
			c.engine = c.nodes[id].engine
			spans := Query{Signal: record.Traces}
			_, err := c.engine.Count(context.Background(), c.getView(), CountRequest{Query: spans})
			require.NoError(c.t, err)
			_, err = c.engine.Scan(context.Background(), c.getView(), ScanRequest{Query: spans}, func([]record.Row) error { return nil })
			require.NoError(c.t, err)
			if callCount := c.nodes[id].countCalls(); callCount > 3*maxCallCount {
				c.t.Fatalf("node %d made %d calls for 3 fan-outs, expected at most %d for each", id, callCount, maxCallCount)
			}
			c.checkAllSpans()
			// This node is a delegate, and the storage peer of the collector.
			c.nodes[firstStorageID].host.Pause()
			started := time.Now()
			if c.checkAllSpans(); time.Since(started) > 2*time.Second {
				c.t.Fatalf("the queries of node %d took %s beside a paused node", id, time.Since(started))
			}
		})
	}
}

func TestLookupIsHedgedEarlyWhileScansHoldTheirSlots(t *testing.T) {
	runCluster(t, 4, func(c *testCluster) {
		c.addSegments(1, 2)
		for range maxHedgeCount {
			c.engine.hedgeSlots <- struct{}{}
		}
		slowNode := c.nodes[firstStorageID]
		slowNode.server.replicas = delayedReplicas{slowNode, 2 * time.Second}
		traceID, started := c.selectRows(record.Traces, nil)[0].TraceID, time.Now()
		rows, err := c.engine.GetTraces(context.Background(), c.getView(), [][16]byte{traceID})
		require.NoError(c.t, err)
		expected := c.selectRows(record.Traces, func(row *storedRow) bool { return row.TraceID == traceID })
		if len(rows) != len(expected) || time.Since(started) >= hedgeDelay || c.engine.isSuspected(slowNode.id) {
			c.t.Fatalf("GetTraces returned %d spans after %s, expected %d within %s and no suspected node", len(rows), time.Since(started), len(expected), hedgeDelay)
		}
	})
}

func TestPartialReadSkipsDownStorageAndBoundsTheSpill(t *testing.T) {
	const partitionCount = 4
	runCluster(t, partitionCount, func(c *testCluster) {
		c.addWindows(1, partitionCount)
		c.addSegments(1, 2)
		storedThrough := slices.Clone(c.offsets)
		c.addSegments(1, 0)
		// Each partition gets a leader of its own.
		firstLeaderID := firstStorageID + partitionCount
		for index := range cluster.NodeID(partitionCount) {
			id, partition := firstLeaderID+index, cluster.PartitionID(index)
			c.addNode(id, c.secret, c.storeConfig)
			c.clusterMap.Nodes[len(c.clusterMap.Nodes)-1].Roles = []cluster.Role{cluster.RoleCollector}
			c.clusterMap.Partitions[index].Log[0].Node, c.nodes[id].spills[partition] = id, c.nodes[leaderID].spills[partition]
			c.nodes[firstStorageID+index].host.Pause()
			c.nodes[firstStorageID+index].isDown.Store(true)
		}
		c.engine.maxDirectFanOut = 2
		checkCount := func(firstPartition cluster.PartitionID, maxDuration time.Duration) {
			expected := c.selectRows(record.Traces, func(row *storedRow) bool {
				return row.partition >= firstPartition && row.Position.Offset > storedThrough[row.partition]
			})
			started := time.Now()
			counted, err := c.engine.Count(context.Background(), c.getView(), CountRequest{Query: Query{Signal: record.Traces, AllowPartial: true}})
			require.NoError(c.t, err)
			if time.Since(started) > maxDuration || counted.Count != uint64(len(expected)) || fmt.Sprint(counted.MissingPartitions) != "[0 1 2 3]" || len(counted.MissingShards) != partitionCount {
				c.t.Fatalf("Count = %+v after %s, expected %d spilled spans within %s", counted, time.Since(started), len(expected), maxDuration)
			}
		}
		checkCount(0, heartbeatInterval)
		if callCount := c.nodes[coordinatorID].countCalls(); callCount > 2 {
			c.t.Fatalf("the coordinator made %d calls, expected 2 to delegates", callCount)
		}
		// This leader reports the progress of other scans, and never runs its own.
		workers := c.nodes[firstLeaderID].server.workers
		for range maxShortScanCount {
			<-workers.admissions[0]
		}
		for elapsed := heartbeatInterval; elapsed < Timeout; elapsed += heartbeatInterval {
			defer time.AfterFunc(elapsed, func() { workers.turnCount.Add(1) }).Stop()
		}
		checkCount(1, DefaultPartialTimeout+heartbeatInterval)
	})
}

func TestSparseSearchReadsLittleMoreThanItsShare(t *testing.T) {
	const partitionCount, rowCount, matchInterval = 8, 6000, 300
	runCluster(t, partitionCount, func(c *testCluster) {
		for id := range cluster.PartitionID(partitionCount) {
			c.offsets[id]++
			rows := make([]record.Row, rowCount)
			for index := range rows {
				text := fmt.Sprintf("%0100d", index)
				if index%matchInterval == 0 {
					text += " uniform"
					if id == 0 || index < rowCount/2 {
						text += " skewed"
					}
				}
				rows[index] = record.Row{
					Signal: record.Logs, Time: uint64(testEpoch.UnixNano()) + uint64(index), Body: wire.AppendBytes(nil, 1, []byte(text)),
					Position: record.Position{Partition: uint32(id), Offset: c.offsets[id], Ordinal: uint32(index)},
				}
				c.rows = append(c.rows, storedRow{rows[index], id})
			}
			c.storeRows(id, rows, 2)
		}
		countPages := func(text string) (pageCount float64) {
			request := SearchRequest{Query: Query{Signal: record.Logs, Filters: []Filter{newFilter("body", Contains, text)}}, Limit: partitionCount}
			for _, node := range c.nodes {
				pageCount -= readCounter(t, node.server.pageCount)
			}
			_, err := c.engine.Search(context.Background(), c.getView(), request)
			require.NoError(c.t, err)
			for _, node := range c.nodes {
				pageCount += readCounter(t, node.server.pageCount)
			}
			c.requireLines(text, c.searchAll(request), formatModel(c.selectRows(record.Logs, func(row *storedRow) bool { return bytes.Contains(row.Body, []byte(text)) })))
			return pageCount
		}
		// The second pass for "skewed" is bounded by the rows of the first.
		if total, uniform, skewed := countPages("absent"), countPages("uniform"), countPages("skewed"); uniform > 0.45*total || skewed > 1.45*total {
			c.t.Fatalf("the searches read %v and %v of %v pages, expected at most 45%% and 145%%", uniform, skewed, total)
		}
	})
}
