package regroup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/testsupport/peertest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// interceptTask makes n call intercept before and after each task of method. An error before it replaces the task.
func interceptTask[Request interface{ getRound() layout.Round }, Result any](n *testNode, method transport.Method[Request, taskResponse[Result]],
	run func(*task, *Request) (*Result, error), intercept func(t *task, isFinished bool) error,
) {
	serveTask(n.host, method, func(t *task, request *Request) (*Result, error) {
		if err := intercept(t, false); err != nil {
			return nil, err
		}
		result, err := run(t, request)
		if err == nil {
			err = intercept(t, true)
		}
		return result, err
	})
}

// interceptTasks is interceptTask for the methods with each name.
func (n *testNode) interceptTasks(intercept func(name string, t *task, isFinished bool) error) {
	bind := func(name string) func(*task, bool) error {
		return func(t *task, isFinished bool) error { return intercept(name, t, isFinished) }
	}
	interceptTask(n, scanMethod, (*task).scanRanges, bind("scan"))
	interceptTask(n, joinMethod, (*task).joinTraces, bind("join"))
	interceptTask(n, splitMethod, (*task).splitRows, bind("split"))
	interceptTask(n, collectMethod, (*task).collectInputs, bind("collect"))
	interceptTask(n, buildMethod, (*task).buildRun, bind("build"))
}

// prepareRound logs rows that are due, in an open window that has a round already.
func (c *testCluster) prepareRound() {
	for index := range 2 {
		c.logRandomBatches(30)
		_, err := c.term.flushPartitions(c.t.Context(), partitionCount, 0, flushTimeout)
		require.NoError(c.t, err)
		if c.advanceTime(time.Minute); index == 0 {
			_, err = c.term.runStep(c.t.Context())
			require.NoError(c.t, err)
		}
	}
}

// requireCommit runs one step, which must commit its first attempt into the first window.
func (c *testCluster) requireCommit() {
	c.t.Helper()
	previous := c.Layout().Reserved
	if _, err := c.term.runStep(c.t.Context()); err != nil || c.Layout().Committed != previous+1 || len(c.Layout().Windows) != 1 {
		c.t.Fatalf("runStep() = %v with %d windows, expected a commit into the first; log:\n%s", err, len(c.Layout().Windows), &c.driverLog)
	}
}

// requireRepaired regroups the rest, and checks the shards once each has two holders again.
func (c *testCluster) requireRepaired() {
	c.t.Helper()
	c.requireRepairedWithCheck(c.requireAllRegrouped)
}

// requireRepairedWithCheck is requireRepaired with checkShards as the check of the rows.
func (c *testCluster) requireRepairedWithCheck(checkShards func()) {
	c.t.Helper()
	c.compact()
	for range 3 {
		c.repairShards()
	}
	for _, window := range c.Layout().Windows {
		for id, shard := range window.AllShards() {
			if !window.IsEmpty() && (len(shard.Holders) != 2 || len(shard.Joining) > 0) {
				c.t.Fatalf("shard %v is %+v, expected two holders", id, *shard)
			}
		}
	}
	for range 4 {
		checkShards()
	}
	for _, n := range c.nodes {
		n.requireReleased()
	}
}

func TestRoundCommitsWhenANodeIsLostInAnyTask(t *testing.T) {
	eventCounts := map[string]int{}
	for _, name := range []string{"scan", "join", "split", "collect", "build"} {
		for seed := range uint64(12) {
			t.Run(name, func(t *testing.T) {
				runWithCluster(t, seed, func(_ *testing.T, c *testCluster) {
					c.prepareRound()
					c.term.recordFailureTime(driverID)
					lost, isRestart, isAfterTask := c.nodes[seed%nodeCount], seed/3%2 == 0, seed/6 == 1
					var once sync.Once
					lost.interceptTasks(func(taskName string, running *task, isFinished bool) error {
						if taskName == name && isFinished == isAfterTask {
							once.Do(func() {
								c.applyTombstone([16]byte{0xff})
								if !isRestart {
									c.network.Isolate(peertest.GetHostName(lost.id))
								}
								running.attempt.cancel(fmt.Errorf("node %d restarts", lost.id))
							})
						}
						return running.attempt.ctx.Err()
					})
					c.requireCommit()
					c.checkAgainstModel()
					for _, event := range []string{"failed", "source_omitted", "source_replaced", "join_repeated", "substitution"} {
						eventCounts[event] += c.countEvents(event)
					}
					c.network.Heal()
					c.eraseRandomRider()
					c.requireRepaired()
				})
			})
		}
	}
	for event, count := range eventCounts {
		if count == 0 {
			t.Errorf("no round had the event %s", event)
		}
	}
}

func TestFullyProtectedRoundBuildsWithoutItsSources(t *testing.T) {
	runWithCluster(t, 1, func(_ *testing.T, c *testCluster) {
		c.prepareRound()
		c.term.recordFailureTime(1)
		c.term.recordFailureTime(2)
		for _, n := range c.nodes {
			n.interceptTasks(func(name string, running *task, _ bool) error {
				if name == "build" {
					running.source.isSplit.Store(false)
				}
				if name == "build" && n.id == 1 {
					running.attempt.cancel(errors.New("the node restarts"))
				}
				return running.attempt.ctx.Err()
			})
		}
		c.requireCommit()
		c.requireAllRegrouped()
	})
}

func TestTasksLeaveASlowNode(t *testing.T) {
	for seed := range uint64(6) {
		runWithCluster(t, seed, func(t *testing.T, c *testCluster) {
			c.prepareRound()
			slow := c.nodes[seed%nodeCount]
			slow.interceptTasks(func(name string, running *task, isFinished bool) error {
				// An abandoned task may have stored its run.
				if (name == "join" || name == "build") && isFinished == (seed >= nodeCount) {
					return platform.Sleep(running.ctx, executionTimeout)
				}
				return nil
			})
			startedAt := time.Now()
			c.requireCommit()
			if elapsed := time.Since(startedAt); elapsed > 3*minIdleLateDuration || c.countEvents("moved") == 0 || c.countEvents("duplicated") < 2 {
				t.Fatalf("the round took %v with %d moved and %d duplicated tasks", elapsed, c.countEvents("moved"), c.countEvents("duplicated"))
			}
			c.eraseRandomRider()
			c.requireRepaired()
		})
	}
}

func TestLateSourceContributesWhatItHas(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		c.prepareRound()
		before := slices.Clone(c.Layout().Frontier)
		var lateRanges []sourceRange
		c.nodes[0].interceptTasks(func(name string, running *task, isFinished bool) error {
			if name == "split" && !isFinished && lateRanges == nil {
				lateRanges = running.Ranges
				time.Sleep(minIdleLateDuration + time.Second)
			}
			return nil
		})
		c.requireCommit()
		for _, input := range lateRanges {
			if actual := c.Layout().Frontier[input.Partition]; actual <= before[input.Partition] || actual >= input.Offsets.Through {
				t.Errorf("the frontier of partition %d is %d, expected a part of %+v", input.Partition, actual, input.Offsets)
			}
		}
		if c.countEvents("split_stopped") != 1 {
			t.Errorf("%d splits were stopped, expected 1", c.countEvents("split_stopped"))
		}
		c.checkAgainstModel()
		c.requireRepaired()
	})
}

func TestOverlappingRoundsMatchTheModel(t *testing.T) {
	var uncommittedJoinCount atomic.Int64
	for seed := range uint64(8) {
		runWithCluster(t, seed, func(t *testing.T, c *testCluster) {
			var buildCount atomic.Int64
			for _, n := range c.nodes {
				n.host.maxWeight = 12 << 10
				n.interceptTasks(func(name string, running *task, isFinished bool) error {
					switch {
					case name == "join" && isFinished && c.Layout().Committed < running.After:
						uncommittedJoinCount.Add(1)
					case name == "build" && !isFinished:
						time.Sleep(300 * time.Millisecond)
						// The round fails, and its successor must not commit.
						if seed%2 == 1 && buildCount.Add(1)%40 == 0 {
							return &failure{Message: "test failure"}
						}
					}
					return nil
				})
			}
			c.logRandomBatches(120)
			_, err := c.term.flushPartitions(t.Context(), partitionCount, 0, flushTimeout)
			require.NoError(t, err)
			c.advanceTime(2 * time.Minute)
			for hasBacklog := true; hasBacklog || err != nil; {
				if hasBacklog, err = c.term.runStep(t.Context()); err != nil && seed%2 == 0 {
					t.Fatal(err)
				}
				if c.random.IntN(3) == 0 {
					c.eraseRandomRider()
				}
			}
			c.requireRepaired()
		})
	}
	if uncommittedJoinCount.Load() == 0 {
		t.Error("no join has preceded the commit of the previous round")
	}
}

func TestSuccessorKeepsTheLinksThatItsJoinsHaveRead(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		for _, n := range c.nodes {
			n.host.maxWeight = 12 << 10
		}
		c.logRandomBatches(120)
		c.advanceTime(2 * time.Minute)
		_, err := c.term.runStep(t.Context())
		require.NoError(t, err)
		_, err = c.term.runStep(t.Context())
		require.NoError(t, err)
		if c.term.exchanged == nil || c.recordedUptime != c.term.exchanged.recordedUptime || c.recordedUptime >= c.term.recordedUptime {
			t.Fatalf("the links may expire by %v, expected the uptime of a successor, before %v", c.recordedUptime, c.term.recordedUptime)
		}
	})
}

func TestAbandonedBuildHoldsErasuresBackUntilItEnds(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		c.prepareRound()
		stalled, release := c.nodes[0], make(chan struct{})
		stalled.interceptTasks(func(name string, _ *task, isFinished bool) error {
			if name == "build" && !isFinished {
				<-release
			}
			return nil
		})
		held := c.tombstones.View().Stamp()
		c.requireCommit()
		c.applyTombstone([16]byte{0xff})
		c.advanceTime(time.Minute)
		if acknowledged := stalled.host.Shards.Acknowledge()[0].Watermark; acknowledged != held {
			t.Errorf("the node acknowledges %v, expected %v", acknowledged, held)
		}
		close(release)
		stalled.requireReleased()
	})
}

func TestRepeatedCopyReturnsTheStoredRun(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		for _, n := range c.nodes {
			copyMethod.Handle(n.host.Transport, func(ctx context.Context, from cluster.NodeID, request *copyRequest) (*copyResponse, error) {
				_, _ = n.host.copyRun(ctx, from, request)
				return n.host.copyRun(ctx, from, request)
			})
		}
		c.prepareRound()
		if c.requireCommit(); c.countEvents("substitution") > 0 {
			t.Fatal("a repeated copy has failed")
		}
		c.requireRepaired()
	})
}

func FuzzDecodeLinkRows(f *testing.F) {
	f.Add([]byte{digestBytes: 1, digestBytes + 3: 2, 2*digestBytes + 3: 0})
	f.Fuzz(func(t *testing.T, message []byte) {
		if rows, _ := new(linkRowDecoder).decodeRows(message, 1); len(rows) > len(message)/digestBytes {
			t.Fatalf("%d bytes have %d rows", len(message), len(rows))
		}
	})
}
