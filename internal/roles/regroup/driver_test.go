package regroup

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// logSegments logs count segments of 40 rows in each partition, a second apart.
func (c *testCluster) logSegments(count int) {
	for range count {
		for id := range cluster.PartitionID(partitionCount) {
			c.logSegment(id, c.clock.GetUptime(), slices.Repeat([]modelRecord{{trace: len(c.records)}}, 40)...)
		}
		c.advanceTime(time.Second)
	}
}

func TestNewLeaderKeepsTheSizeOfRounds(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		for _, n := range c.nodes {
			n.host.maxWeight = 256 << 10
		}
		c.logSegments(16)
		c.compact()
		previousRound, previousCount := c.Layout().Committed, len(c.records)
		c.logSegments(32)
		c.advanceTime(time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		var driver sync.WaitGroup
		driver.Go(func() { c.term.Run(ctx) })
		driver.Wait()
		firstRows := slices.DeleteFunc(slices.Clone(c.records), func(r modelRecord) bool { return r.round != previousRound+1 })
		if len(firstRows) < previousCount*3/4 || len(firstRows) > previousCount*3/2 {
			t.Errorf("the first round of the leader has %d rows, expected about the %d of the previous one", len(firstRows), previousCount)
		}
	})
}

func TestRoundsOfALargeClusterStartOnceTheyAreFull(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		c.term.MinLargeNodeCount = 1
		for _, n := range c.nodes {
			n.host.maxWeight = 32 << 10
		}
		ctx, cancel := context.WithCancel(t.Context())
		var driver sync.WaitGroup
		defer driver.Wait()
		defer cancel()
		driver.Go(func() { c.term.Run(ctx) })
		// The limit holds about 10 s of these rows.
		c.logSegments(60)
		for range 30 {
			c.logSegments(1)
			if lag := time.Duration(c.partitions[0].offsets.Through-c.Layout().GetFrontier(0)) * time.Second; lag > c.term.Delay.Get()+15*time.Second {
				t.Fatalf("the frontier is %v behind, expected at most 15s more than the delay", lag)
			}
		}
	})
}

func TestSuccessorStartsAgainAfterTheCollectOmitsASource(t *testing.T) {
	for seed := range uint64(nodeCount) {
		runWithCluster(t, seed, func(t *testing.T, c *testCluster) {
			c.term.MinLargeNodeCount = 1
			c.prepareRound()
			for _, n := range c.nodes {
				n.host.MaxDescribedPartCount = 2
			}
			lost, first := c.nodes[seed], c.Layout().Reserved+1
			lost.interceptTasks(func(name string, running *task, _ bool) error {
				if name == "collect" && running.Round == first && c.Layout().Attempt == first {
					time.Sleep(500 * time.Millisecond)
					if reserved := c.Layout().Reserved; reserved == first {
						t.Errorf("round %d is the last that is reserved during its collect, expected its successor", reserved)
					}
					running.attempt.cancel(errTestRestart)
				}
				return running.attempt.ctx.Err()
			})
			if c.requireCommit(); c.term.exchanged == nil {
				t.Fatal("no exchange has overlapped the round")
			}
			for partition, input := range c.term.exchanged.ranges {
				if frontier := c.Layout().Frontier[partition]; input.Offsets.After != frontier {
					t.Fatalf("the successor takes %+v, expected the offsets after %d", input, frontier)
				}
			}
			c.compact()
			c.requireSafeOwners()
		})
	}
}

func TestRoundsOfALargeClusterStayShortInABriefBacklog(t *testing.T) {
	for age, expectsGrowth := range map[time.Duration]bool{2 * time.Minute: false, 10 * time.Minute: true} {
		runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
			c.term.MinLargeNodeCount, c.term.limitDivisor = 1, 2
			c.logSegments(1)
			c.advanceTime(age)
			r, err := c.term.planNextRound(t.Context(), nil)
			require.NoError(t, err)
			r.hasBacklog = true
			if c.term.adjustLimit(r.plan, 2, targetRoundDuration, false); (c.term.limitDivisor < 2) != expectsGrowth {
				t.Errorf("after rows of the age %v, limitDivisor = %v; growth is expected: %t", age, c.term.limitDivisor, expectsGrowth)
			}
		})
	}
}
