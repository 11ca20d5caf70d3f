package regroup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/testsupport/peertest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// logSharedTraces logs for each partition a trace with 8 values in the others, and the ninth in that partition.
func (c *testCluster) logSharedTraces() {
	for ninth := range cluster.PartitionID(partitionCount) {
		trace := 1000 + int(ninth)
		for rider := 1; rider <= link.MaxValueCount; rider++ {
			c.logSegment((ninth+1+cluster.PartitionID(rider%(partitionCount-1)))%partitionCount, c.clock.GetUptime(), modelRecord{trace: trace, rider: rider}, modelRecord{trace: trace})
		}
		c.logSegment(ninth, c.clock.GetUptime(), modelRecord{trace: trace, rider: link.MaxValueCount + 1})
	}
	c.advanceTime(time.Minute)
}

// interceptSourceScan replaces the scan of the ranges of n, but not its link scans.
func (n *testNode) interceptSourceScan(scan func(*task) error) {
	serveTask(n.host, scanMethod, func(t *task, request *scanRequest) (*struct{}, error) {
		if request.LinkRange == nil {
			if err := scan(t); err != nil {
				return nil, err
			}
		}
		return t.scanRanges(request)
	})
}

func TestJoinsReadTheLinkRowsOfAFailedSourceFromTheOtherReplica(t *testing.T) {
	for seed := range uint64(nodeCount) {
		runWithCluster(t, seed, func(t *testing.T, c *testCluster) {
			c.prepareRound()
			c.logSharedTraces()
			var scanCount atomic.Int64
			for _, n := range c.nodes {
				n.interceptSourceScan(func(*task) error {
					if scanCount.Add(1); n == c.nodes[seed] {
						return errors.New("the disk fails")
					}
					return nil
				})
			}
			if c.requireCommit(); scanCount.Load() != nodeCount || c.countEvents("source_replaced") != 1 {
				t.Fatalf("%d scans have started and %d sources were replaced, expected %d and 1", scanCount.Load(), c.countEvents("source_replaced"), nodeCount)
			}
			c.checkAgainstModel()
			c.nodes[seed].interceptSourceScan(func(*task) error { return nil })
			c.requireRepaired()
		})
	}
}

func TestRoundFailsIfTheOtherReplicaLacksLinkRows(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		c.logSharedTraces()
		c.nodes[0].interceptSourceScan(func(running *task) error {
			partition := running.Ranges[0].Partition
			for _, n := range c.nodes[1:] {
				if replica := n.replicas[partition]; replica != nil {
					require.NoError(t, replica.DropThrough(1))
				}
			}
			return errors.New("the disk fails")
		})
		if _, err := c.term.runStep(t.Context()); err == nil || c.Layout().Committed != 0 {
			t.Fatalf("runStep() = %v and has committed round %d, expected an error", err, c.Layout().Committed)
		}
	})
}

func TestLateScanIsReplacedInEverySecondRound(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		c.prepareRound()
		const scanDuration = 8 * time.Second
		c.nodes[0].interceptSourceScan(func(running *task) error { return platform.Sleep(running.ctx, scanDuration) })
		startedAt := time.Now()
		if c.requireCommit(); time.Since(startedAt) >= scanDuration || c.countEvents("source_replaced") != 1 || len(c.term.suspects) > 0 {
			t.Fatalf("the round took %v, replaced %d sources and left the suspects %v", time.Since(startedAt), c.countEvents("source_replaced"), c.term.suspects)
		}
		c.checkAgainstModel()
		c.requireCommit()
		c.requireAllRegrouped()
	})
}

// An abandoned join can end after its node has copied the output of the join that counts, and can have read other sources.
func TestAbandonedJoinDoesNotReplaceACollectedOne(t *testing.T) {
	for seed := range uint64(nodeCount) {
		runWithCluster(t, seed, func(t *testing.T, c *testCluster) {
			c.prepareRound()
			c.term.recordFailureTime(driverID)
			lost := c.nodes[seed]
			var abandonedCount atomic.Int64
			for _, n := range c.nodes {
				serveTask(n.host, collectMethod, func(running *task, request *collectRequest) (*collectResult, error) {
					result, err := running.collectInputs(request)
					for linkShard, location := range request.Joins {
						if location.Joiner == lost.id {
							abandonedCount.Add(1)
							_, err := running.joinTraces(&joinRequest{LinkShard: linkShard, joinInputs: joinInputs{ReplacedSources: slices.Clone(running.Sources)}})
							require.NoError(t, err)
						}
					}
					return result, err
				})
			}
			// The others then need the copies of its owner lists and its link rows.
			lost.host.serveStream(ownersMethod, "", func(a *attempt, _ cluster.NodeID, _ *streamRequest, _ io.Writer) error {
				a.cancel(errors.New("the node restarts"))
				return errNoResult
			})
			if c.requireCommit(); abandonedCount.Load() == 0 {
				t.Fatal("no node has copied a join of the lost node")
			}
			c.checkAgainstModel()
			lost.host.serveStream(ownersMethod, "", (*attempt).sendOwners)
			c.requireRepaired()
		})
	}
}

func TestCutLinkCostsARoundOneTimeout(t *testing.T) {
	for seed := range uint64(nodeCount) {
		runWithCluster(t, seed, func(t *testing.T, c *testCluster) {
			c.prepareRound()
			c.term.recordFailureTime(driverID)
			c.network.Partition([]string{peertest.GetHostName(c.nodes[seed].id)}, []string{peertest.GetHostName(c.nodes[(seed+1)%nodeCount].id)})
			startedAt := time.Now()
			if c.requireCommit(); time.Since(startedAt) > 7*time.Second {
				t.Fatalf("the round took %v, expected at most 7s; log:\n%s", time.Since(startedAt), &c.driverLog)
			}
			c.requireAllRegrouped()
		})
	}
}

// A node that collects in place of a late one gets other symbols than in its own call.
func TestBuildsReadTheSlicesOfSeveralCollections(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		c.prepareRound()
		for rider := 1; rider < riderCount; rider++ {
			c.logBatch(slices.Repeat([]modelRecord{{rider: rider}}, 4), wire.AppendBytes(nil, 1, encodeAttribute("host", fmt.Sprint(rider))))
		}
		_, err := c.term.flushPartitions(t.Context(), partitionCount, 0, flushTimeout)
		require.NoError(t, err)
		c.advanceTime(time.Minute)
		c.term.recordFailureTime(driverID)
		c.nodes[0].interceptTasks(func(name string, running *task, _ bool) error {
			if name == "collect" && c.Layout().Attempt == running.Round {
				return platform.Sleep(running.ctx, executionTimeout)
			}
			return nil
		})
		startedAt := time.Now()
		if c.requireCommit(); c.countEvents("failed") > 0 || time.Since(startedAt) > 2*minIdleLateDuration {
			t.Fatalf("%d tasks have failed in %v, expected none and no wait for the late node; log:\n%s", c.countEvents("failed"), time.Since(startedAt), &c.driverLog)
		}
		c.requireAllRegrouped()
	})
}

// A builder is lost before its run has a copy, and its own slices with it.
func TestRunOfALostBuilderIsBuiltAgainFromCollectedSlices(t *testing.T) {
	for seed := range uint64(nodeCount) {
		runWithCluster(t, seed, func(t *testing.T, c *testCluster) {
			c.prepareRound()
			c.term.recordFailureTime(1)
			c.term.recordFailureTime(2)
			lost := c.nodes[seed]
			var once sync.Once
			for _, n := range c.nodes {
				copyMethod.Handle(n.host.Transport, func(ctx context.Context, from cluster.NodeID, request *copyRequest) (*copyResponse, error) {
					if request.Source == lost.id && request.Shard.Kind == layout.RowShard {
						once.Do(func() { c.network.Isolate(peertest.GetHostName(lost.id)) })
					}
					return n.host.copyRun(ctx, from, request)
				})
			}
			if c.requireCommit(); c.countEvents("source_omitted") > 0 || c.countEvents("substitution") == 0 {
				t.Fatalf("the round has omitted %d sources and has %d substitutions, expected 0 and some", c.countEvents("source_omitted"), c.countEvents("substitution"))
			}
			c.requireAllRegrouped()
			c.network.Heal()
			c.requireRepaired()
		})
	}
}

// BenchmarkSchedule measures the time that the driver takes for the builds of 400 nodes.
func BenchmarkSchedule(b *testing.B) {
	const nodeCount, taskCount = 400, 1200
	driver := NewDriver(platform.Env{Metrics: prometheus.NewRegistry()}, DriverConfig{})
	r := &round{plan: new(plan), driver: driver, input: &planInput{descriptions: map[cluster.NodeID]*description{}}, minLateDuration: time.Hour, hasPlannedBacklog: true}
	candidates := make([][]cluster.NodeID, taskCount)
	for index := range candidates {
		candidates[index] = []cluster.NodeID{cluster.NodeID(1 + index%nodeCount), cluster.NodeID(1 + (index+1+index/nodeCount)%nodeCount)}
		r.input.descriptions[candidates[index][0]] = &description{BuildConcurrency: 1}
	}
	w, run := newRunWriter(r), new(pendingRun)
	for b.Loop() {
		_, err := runTasks(b.Context(), r, candidates, func(_ int, node cluster.NodeID) bool { return w.hasInputs(run, node) },
			func(context.Context, int, cluster.NodeID) (*struct{}, error) { return nil, nil }, func(finishedTask[struct{}]) {}, nil)
		require.NoError(b, err)
	}
}
