package regroup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/catalog"
	"github.com/torvik/tombline/internal/stores/segment/split"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/peertest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestRoundsMatchTheModel(t *testing.T) {
	const instantFlushSeedCount = 12
	for seed := range uint64(instantFlushSeedCount + 4) {
		runWithCluster(t, seed, func(t *testing.T, c *testCluster) {
			if seed >= instantFlushSeedCount {
				c.delayFlushes()
			}
			for _, n := range c.nodes[:seed%2*nodeCount] {
				// Segments are divided, rounds leave a backlog, and runs have several parts.
				n.host.maxWeight, n.host.maxBuilderBytes = 12<<10, 1<<10
			}
			for range 16 {
				c.logRandomBatches(c.random.IntN(16))
				switch c.workerCount = 1 + c.random.Int64N(nodeCount); c.random.IntN(6) {
				case 0:
					c.eraseRandomRider()
				case 1:
					_, err := c.CloseWindow(t.Context())
					require.NoError(t, err)
				case 2:
					c.term = c.term.startTerm(t.Context())
				}
				_, err := c.term.runStep(t.Context())
				require.NoError(t, err)
			}
			c.checkAgainstModel()
			if failureCount := c.compact(); failureCount > 0 || c.Layout().FindOpenWindow() != nil {
				t.Fatalf("the compaction had %d failures and left the window %v open", failureCount, c.Layout().FindOpenWindow())
			}
			c.requireAllRegrouped()
		})
	}
}

// delayFlushes makes rounds use the flush of an earlier one, as they do beside real collectors.
// The model then takes the visible records from the lookaheads.
func (c *testCluster) delayFlushes() {
	c.lookaheads = map[layout.Round][partitionCount]logpos.Offset{}
	c.term.FlushPartition = func(ctx context.Context, id cluster.PartitionID, maxCutDelay time.Duration) (logpos.Offset, error) {
		time.Sleep(time.Second)
		return c.cutPartition(ctx, id, maxCutDelay)
	}
	c.t.Cleanup(func() { time.Sleep(2 * time.Second) })
	for _, n := range c.nodes {
		prepareMethod.Handle(n.host.Transport, func(ctx context.Context, from cluster.NodeID, request *prepareRequest) (*watermark.Stamp, error) {
			c.layoutMutex.Lock()
			lookaheads := c.lookaheads[request.Round]
			for partition := range lookaheads {
				lookaheads[partition] = max(lookaheads[partition], c.lookaheads[request.After][partition])
			}
			for _, input := range request.Ranges {
				lookaheads[input.Partition] = input.Lookahead
			}
			c.lookaheads[request.Round] = lookaheads
			c.layoutMutex.Unlock()
			return n.host.prepareAttempt(ctx, from, request)
		})
	}
}

func (c *testCluster) requireAllRegrouped() {
	c.t.Helper()
	for _, r := range c.records {
		if r.round == 0 {
			c.t.Fatalf("%+v is not regrouped", r)
		}
	}
	c.checkAgainstModel()
}

// requireReleased checks that n has no attempt, and acknowledges a new erasure.
func (n *testNode) requireReleased() {
	c := n.owner
	c.t.Helper()
	c.applyTombstone(record.SubjectDigest{byte(c.tombstones.View().Stamp().Sequence)})
	c.advanceTime(time.Second)
	acknowledged, expected := n.host.Shards.Acknowledge()[0].Watermark, c.tombstones.View().Stamp()
	n.host.mutex.Lock()
	defer n.host.mutex.Unlock()
	if len(n.host.attempts) > 0 || acknowledged != expected {
		c.t.Fatalf("node %d has %d attempts and acknowledges %v, expected 0 and %v", n.id, len(n.host.attempts), acknowledged, expected)
	}
}

// waitForPrepareTimeout returns once each attempt of n is older than prepareTimeout. A step
// that first waits for an unreachable source prepares the other nodes over 5 s after its start.
func (n *testNode) waitForPrepareTimeout() {
	var remaining time.Duration
	n.host.mutex.Lock()
	for _, a := range n.host.attempts {
		remaining = max(remaining, prepareTimeout+time.Millisecond-time.Since(a.startedAt))
	}
	n.host.mutex.Unlock()
	n.owner.advanceTime(remaining)
}

func TestAttemptSurvivesAFaultAtAnyStep(t *testing.T) {
	// A round survives most single faults, so the later seeds cut two nodes off, which must fail it.
	const singleFaultSeedCount = 72
	var failedStepCount, recoveredStepCount int
	for seed := range uint64(singleFaultSeedCount + 24) {
		runWithCluster(t, seed, func(t *testing.T, c *testCluster) {
			c.logRandomBatches(12)
			startedAt := time.Now()
			c.compact()
			roundDuration := time.Since(startedAt)
			c.logRandomBatches(12)
			c.advanceTime(time.Minute)
			faultyNode, other := c.nodes[c.random.IntN(nodeCount)], peertest.GetHostName(cluster.NodeID(1+c.random.IntN(driverID)))
			faults := [...]func(){
				faultyNode.machine.Pause,
				func() { c.network.Isolate(peertest.GetHostName(faultyNode.id)) },
				func() { c.network.Isolate(peertest.GetHostName[cluster.NodeID](driverID)) },
				func() { c.network.Block(peertest.GetHostName(faultyNode.id), other) },
				func() { c.network.ResetConnections(other) },
				c.eraseRandomRider,
			}
			if seed < singleFaultSeedCount {
				time.AfterFunc(roundDuration*time.Duration(seed)/100, faults[seed%uint64(len(faults))])
			} else {
				time.AfterFunc(roundDuration*time.Duration(seed-singleFaultSeedCount)*3/100, func() {
					faults[seed%2]()
					c.network.Isolate(peertest.GetHostName(faultyNode.id%nodeCount + 1))
				})
			}
			startedAt = time.Now()
			if _, err := c.term.runStep(t.Context()); err != nil {
				if failedStepCount++; !strings.Contains(c.driverLog.String(), `level=INFO msg="a round of regrouping has failed"`) {
					t.Errorf("the log lacks the failure %v:\n%s", err, &c.driverLog)
				}
			} else if strings.Contains(c.driverLog.String(), "has failed") {
				recoveredStepCount++
			}
			if elapsed := time.Since(startedAt); elapsed > 7*time.Second {
				t.Fatalf("the attempt took %v of simulated time, expected at most 7s; log:\n%s", elapsed, &c.driverLog)
			}
			c.advanceTime(2*prepareTimeout - time.Since(startedAt))
			for _, n := range c.nodes {
				n.waitForPrepareTimeout()
				n.requireReleased()
			}
			faultyNode.machine.Resume()
			c.network.Heal()
			c.checkAgainstModel()
			c.compact()
			c.requireAllRegrouped()
		})
	}
	if failedStepCount < 20 || recoveredStepCount < 20 {
		t.Errorf("%d steps have failed and %d have committed despite a failure, expected at least 20 each", failedStepCount, recoveredStepCount)
	}
}

func TestAttemptSurvivesTheRemovalOfItsInputAtAnyStep(t *testing.T) {
	faults := map[string]func(c *testCluster){
		"file already closed": func(c *testCluster) {
			for id, replica := range c.nodes[0].replicas {
				partition := &c.clusterMap.Partitions[id]
				partition.Storage = slices.DeleteFunc(slices.Clone(partition.Storage), func(r cluster.Replica) bool { return r.Node == c.nodes[0].id })
				require.NoError(c.t, replica.Close())
			}
		},
		"does not hold shard": func(c *testCluster) {
			// The retention of this input is 0, so every closed window expires.
			_, _ = c.updateLayout(func(input catalog.Input) (*catalog.Delta, error) {
				return catalog.PlanStep(input, func() layout.Round { return 0 }), nil
			})
		},
	}
	for expectedError, injectFault := range faults {
		failureCount := 0
		for seed := range uint64(12) {
			runWithCluster(t, seed, func(t *testing.T, c *testCluster) {
				logTraces := func(firstTrace int) {
					for index := range 20 {
						c.logBatch([]modelRecord{{trace: firstTrace + index}, {trace: firstTrace + index + 1, rider: index + 1}}, nil)
					}
				}
				logTraces(1)
				c.compact()
				logTraces(100)
				startedAt := time.Now()
				c.compact()
				roundDuration, earlierCount := time.Since(startedAt), len(c.records)
				logTraces(200)
				_, err := c.term.flushPartitions(t.Context(), partitionCount, 0, flushTimeout)
				require.NoError(t, err)
				c.advanceTime(time.Minute)
				injectOnce := sync.OnceFunc(func() { injectFault(c) })
				time.AfterFunc(roundDuration*time.Duration(seed)/12+1, injectOnce)
				// A join chooses its windows directly before it reads them, which the timer rarely meets.
				for _, n := range c.nodes[:seed%2*nodeCount] {
					historyMethod.Handle(n.host.Transport, func(ctx context.Context, from cluster.NodeID, request *historyRequest) (*historyResponse, error) {
						injectOnce()
						return n.host.readHistory(ctx, from, request)
					})
				}
				// The step may repeat the failed task, or its exchange.
				if _, _ = c.term.runStep(t.Context()); strings.Contains(c.driverLog.String(), expectedError) {
					failureCount++
				}
				if c.advanceTime(2 * prepareTimeout); c.Layout().ExpiredThrough > 0 {
					c.records = c.records[earlierCount:]
					for index := range c.records {
						c.records[index].visibleCount = len(c.records)
					}
				}
				if laterFailureCount := c.compact(); laterFailureCount > 0 {
					t.Fatalf("%d later attempts have failed, expected 0", laterFailureCount)
				}
				c.requireAllRegrouped()
			})
		}
		if failureCount == 0 {
			t.Errorf("no attempt has failed with %q", expectedError)
		}
	}
}

func TestRoundsAvoidAStalledOrFullDisk(t *testing.T) {
	for seed := range uint64(2) {
		runWithCluster(t, seed, func(t *testing.T, c *testCluster) {
			c.logRandomBatches(20)
			c.nodes[1].isDiskStalled.Store(seed == 0)
			c.nodes[1].isDiskLow.Store(seed == 1)
			c.compact()
			var report cluster.Report
			if c.nodes[1].host.Shards.AddToReport(&report); report.StoredBytes != 0 {
				t.Fatalf("the node has stored %d bytes, expected 0", report.StoredBytes)
			}
			c.nodes[0].requireReleased()
			c.nodes[2].requireReleased()
			c.requireAllRegrouped()
		})
	}
}

func TestRoundWithALostOrRepeatedStreamDoesNotCommit(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		c.logRandomBatches(40)
		c.advanceTime(time.Minute)
		host := c.nodes[0].host
		for name, injectFault := range map[string]func(){
			"lost slices": func() {
				host.serveStream(slicesMethod, "", func(_ *attempt, _ cluster.NodeID, request *streamRequest, w io.Writer) error {
					return split.NewSplitter(split.Options{ShardCount: 8}).WriteSlices(w, request.RowShards)
				})
			},
			"a repeated slice": func() {
				host.serveStream(slicesMethod, "", func(a *attempt, _ cluster.NodeID, request *streamRequest, w io.Writer) error {
					return a.source.splitter.WriteSlices(w, make([]uint32, len(request.RowShards)))
				})
			},
			"a repeated link row": func() {
				host.serveStream(tracesMethod, "", func(a *attempt, to cluster.NodeID, request *streamRequest, w io.Writer) error {
					require.NoError(t, codec.WriteMessage(w, []byte{0: linksMessage, digestBytes + 2: 0}))
					return a.sendTraces(to, request, w)
				})
			},
		} {
			injectFault()
			if _, err := c.term.runStep(t.Context()); !errors.Is(err, errInconsistent) || c.Layout().Committed != 0 {
				t.Fatalf("runStep() = %v with %s, expected %v and no commit", err, name, errInconsistent)
			}
			host.serveStream(slicesMethod, "", (*attempt).sendSlices)
			host.serveStream(tracesMethod, "", (*attempt).sendTraces)
		}
		c.compact()
		c.requireAllRegrouped()
	})
}

func TestAttemptHoldsErasuresBack(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		c.logRandomBatches(20)
		host := c.nodes[0].host
		executeMethod.Handle(host.Transport, func(ctx context.Context, from cluster.NodeID, request *executeRequest) (*taskResponse[struct{}], error) {
			c.eraseRandomRider()
			time.Sleep(3 * time.Second)
			for _, n := range c.nodes {
				if acknowledged := n.host.Shards.Acknowledge()[0].Watermark; acknowledged != request.Stamp {
					t.Errorf("node %d acknowledges %v, expected %v", n.id, acknowledged, request.Stamp)
				}
			}
			return host.executeAttempt(ctx, from, request)
		})
		c.compact()
		c.requireAllRegrouped()
	})
}

func TestRoundShrinksUntilItsSlicesFit(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, c *testCluster) {
		for _, n := range c.nodes {
			n.host.maxWeight = 512 << 10
		}
		// A page stores this body once for many rows, and a block of a slice for four.
		for index := range 8 {
			id, body := cluster.PartitionID(index%partitionCount), wire.AppendBytes(nil, 1, fmt.Sprint(c.random.Perm(8000)))
			c.appendBatch(id, c.clock.Now(), make([]modelRecord, 100), nil)
			for rowIndex := range c.partitions[id].rows {
				c.partitions[id].rows[rowIndex].Body = body
			}
		}
		if failureCount := c.compact(); failureCount == 0 {
			t.Fatal("no attempt has exceeded the limit of its slices")
		}
		c.requireAllRegrouped()
	})
}

func TestRoundShrinksUntilItsLargeResourcesFit(t *testing.T) {
	runWithCluster(t, 2, func(t *testing.T, c *testCluster) {
		for _, n := range c.nodes {
			n.host.maxWeight = 512 << 10
		}
		records := make([]modelRecord, 30)
		for index := range records {
			records[index].rider = 1 + index
		}
		for range 40 {
			c.logBatch(records, wire.AppendBytes(nil, 1, encodeAttribute("padding", fmt.Sprintf("%40000d", c.random.Uint64()))))
		}
		if failureCount := c.compact(); failureCount == 0 {
			t.Fatal("no attempt has exceeded the limit of its large values")
		}
		c.requireAllRegrouped()
	})
}

func TestBacklogKeepsItsArrivalTimes(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		for range 6 {
			c.logRandomBatches(6)
			_, err := c.term.flushPartitions(t.Context(), partitionCount, 0, flushTimeout)
			require.NoError(t, err)
			c.advanceTime(40 * time.Minute)
		}
		for hasBacklog := true; hasBacklog; {
			var err error
			hasBacklog, err = c.term.runStep(t.Context())
			require.NoError(t, err)
		}
		c.requireAllRegrouped()
		for index, window := range c.Layout().Windows {
			if start := time.Hour + time.Duration(index)*80*time.Minute; window.OldestArrival < start || window.NewestArrival > start+45*time.Minute {
				t.Errorf("window %d has the arrivals [%v, %v], expected 40 minutes from %v", window.ID, window.OldestArrival, window.NewestArrival, start)
			}
		}
	})
}

func TestTrickleSettlesInOneWindow(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		for range 5 {
			c.logRandomBatches(4)
			_, err := c.term.flushPartitions(t.Context(), partitionCount, 0, flushTimeout)
			require.NoError(t, err)
			for range 6 {
				c.advanceTime(40 * time.Second)
				_, err := c.term.runStep(t.Context())
				require.NoError(t, err)
			}
			var report cluster.Report
			for _, n := range c.nodes {
				n.host.Shards.AddToReport(&report)
			}
			if report.PendingCompactionBytes != 0 {
				t.Fatalf("%d bytes are pending on an idle cluster, expected 0", report.PendingCompactionBytes)
			}
		}
		if current := c.Layout(); current.Attempt != 5 || len(current.Windows) != 1 {
			t.Fatalf("the layout has %d attempts in %d windows, expected 5 in 1", current.Attempt, len(current.Windows))
		}
		c.requireAllRegrouped()
	})
}

func TestLinksExpireOnlyBehindEveryPartition(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		c.logRandomBatches(10)
		c.compact()
		c.advanceTime(13 * time.Hour)
		if _, err := c.term.runStep(t.Context()); err != nil || c.term.recordedUptime != c.clock.GetUptime() {
			t.Fatalf("runStep() = %v and noted %v while idle, expected %v", err, c.term.recordedUptime, c.clock.GetUptime())
		}
		// The spill of a partition has a row that storage lacks.
		arrival := c.clock.GetUptime()
		c.term.FlushPartition = func(_ context.Context, id cluster.PartitionID, _ time.Duration) (logpos.Offset, error) {
			return c.partitions[id].offsets.Through + logpos.Offset(id/3), nil
		}
		c.advanceTime(time.Hour)
		if _, err := c.term.runStep(t.Context()); err != nil || c.term.recordedUptime != arrival {
			t.Fatalf("runStep() = %v and noted %v, expected %v", err, c.term.recordedUptime, arrival)
		}
	})
}

func TestRoundsAvoidACutLink(t *testing.T) {
	for seed := range uint64(3) {
		runWithCluster(t, seed, func(_ *testing.T, c *testCluster) {
			c.logRandomBatches(20)
			c.network.Partition([]string{peertest.GetHostName(c.nodes[seed].id)}, []string{peertest.GetHostName(c.nodes[(seed+1)%nodeCount].id)})
			c.compact()
			c.requireAllRegrouped()
		})
	}
}

func TestCompactionIsPendingBeforeAnyHeartbeat(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		requirePending := func(expected bool) {
			t.Helper()
			described := &client.Cluster{Nodes: []client.Node{{ID: cluster.NodeID(driverID).String()}}}
			if c.term.AddPendingWork(described); described.Nodes[0].PendingCompactionBytes > 0 != expected {
				t.Fatalf("%d bytes are pending, expected some: %t", described.Nodes[0].PendingCompactionBytes, expected)
			}
		}
		c.logRandomBatches(1)
		_, err := c.term.RequestCompaction(t.Context(), 0, nil)
		require.NoError(t, err)
		requirePending(true)
		c.compact()
		requirePending(true)
		c.advanceTime(layout.GracePeriod)
		requirePending(false)
	})
}

func TestRoundAppliesRulesThatItsSourcesLack(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		c.logBatch([]modelRecord{{trace: 1}, {trace: 2}, {trace: 3}}, nil)
		_, err := c.term.flushPartitions(t.Context(), partitionCount, 0, flushTimeout)
		require.NoError(t, err)
		for _, n := range c.nodes {
			n.isStorageStalled.Store(true)
		}
		rules, _, err := c.tombstones.View().Matcher().Rules().Extend(subject.Rules{Keys: []subject.KeyRule{{Key: "badge"}}})
		require.NoError(t, err)
		require.NoError(t, c.tombstones.Apply(tombstone.Delta{Through: 1, RuleChanges: []tombstone.RuleChange{{Sequence: 1, Rules: rules}}}))
		// The first erasure precedes the round, and the second needs the index of the run.
		for index, value := range []string{"b1", "b2"} {
			digest, err := c.tombstones.View().Matcher().DigestSubject("badge", value)
			require.NoError(t, err)
			c.applyTombstone(digest)
			c.compact()
			if rows := c.readShards(0, record.Traces, record.Logs); len(rows) != 2-index {
				t.Fatalf("the shards have %d rows, expected %d", len(rows), 2-index)
			}
		}
	})
}
