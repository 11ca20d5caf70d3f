package regroup

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
)

// runBesideOmittedSource commits a round whose scan fails on omitted, and whose builds take buildDurations. It returns its duration.
func (c *testCluster) runBesideOmittedSource(omitted *testNode, buildDurations map[*testNode]time.Duration) time.Duration {
	c.t.Helper()
	c.prepareRound()
	for _, n := range c.nodes {
		n.interceptTasks(func(name string, running *task, isFinished bool) error {
			if name == "build" && !isFinished {
				return platform.Sleep(running.ctx, buildDurations[n])
			}
			return nil
		})
	}
	omitted.interceptSourceScan(func(*task) error { return errors.New("the replica has moved") })
	startedAt := time.Now()
	if c.requireCommit(); c.countEvents("source_omitted") != 1 {
		c.t.Fatalf("the round has omitted %d sources, expected 1", c.countEvents("source_omitted"))
	}
	for _, n := range c.nodes {
		n.interceptTasks(func(string, *task, bool) error { return nil })
	}
	return time.Since(startedAt)
}

func TestSubstituteTakesAStuckBuildWhoseOtherNodeIsOmitted(t *testing.T) {
	for seed := range uint64(2 * nodeCount) {
		runWithCluster(t, seed, func(t *testing.T, c *testCluster) {
			stuck, omitted := c.nodes[seed%nodeCount], c.nodes[(seed+1+seed/nodeCount)%nodeCount]
			if elapsed := c.runBesideOmittedSource(omitted, map[*testNode]time.Duration{stuck: time.Hour}); elapsed > 2*stallTimeout {
				t.Fatalf("the round took %v, expected at most %v", elapsed, 2*stallTimeout)
			}
			c.checkAgainstModel()
			c.eraseRandomRider()
			c.requireRepaired()
		})
	}
}

func TestLongBuildsGetNoSubstituteIfAllAreLong(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		const duration = stallTimeout + time.Second
		c.runBesideOmittedSource(c.nodes[0], map[*testNode]time.Duration{c.nodes[1]: duration, c.nodes[2]: duration})
		if count := c.countEvents("substitution"); count > 0 {
			t.Fatalf("the round has asked for substitutes %d times, expected 0", count)
		}
	})
}

// A small round has one shard of each kind, so its build has no median to be late against.
func TestOnlyTaskIsDuplicatedOnceItIsStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stuck, idle = cluster.NodeID(1), cluster.NodeID(2)
		r := &round{
			plan: new(plan), driver: NewDriver(platform.Env{Metrics: prometheus.NewRegistry()}, DriverConfig{}), minLateDuration: minIdleLateDuration,
			input: &planInput{descriptions: map[cluster.NodeID]*description{stuck: {BuildConcurrency: 1}, idle: {BuildConcurrency: 1}}},
		}
		startedAt := time.Now()
		_, err := runTasks(t.Context(), r, [][]cluster.NodeID{{stuck, idle}}, func(int, cluster.NodeID) bool { return true },
			func(ctx context.Context, _ int, node cluster.NodeID) (*struct{}, error) {
				return nil, platform.Sleep(ctx, map[cluster.NodeID]time.Duration{stuck: time.Hour}[node])
			}, func(finishedTask[struct{}]) {}, func(context.Context, cluster.NodeID) [][]cluster.NodeID { return nil })
		if elapsed := time.Since(startedAt); err != nil || elapsed < stallTimeout || elapsed > stallTimeout+time.Second {
			t.Fatalf("runTasks() = %v after %v, expected success within 1s after %v", err, elapsed, stallTimeout)
		}
	})
}
