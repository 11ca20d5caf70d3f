package regroup

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
)

func TestRoundSurvivesTheLossOfBothCollectorsOneAfterAnother(t *testing.T) {
	for seed := range uint64(2 * nodeCount) {
		runWithCluster(t, seed, func(t *testing.T, c *testCluster) {
			c.prepareRound()
			c.term.recordFailureTime(1)
			c.term.recordFailureTime(2)
			first := cluster.NodeID(1 + seed%nodeCount)
			second := (first+cluster.NodeID(seed/nodeCount))%nodeCount + 1
			lossDelays := map[cluster.NodeID]time.Duration{first: 100 * time.Millisecond, second: 600 * time.Millisecond}
			var hasStarted atomic.Bool
			for _, n := range c.nodes {
				n.interceptTasks(func(name string, running *task, isFinished bool) error {
					if name != "build" || isFinished {
						return nil
					}
					if !hasStarted.Swap(true) {
						for node, delay := range lossDelays {
							time.AfterFunc(delay, func() {
								_ = c.nodes[node-1].host.useAttempt(running.Round, func(a *attempt) error {
									a.cancel(errors.New("the node restarts"))
									return nil
								})
							})
						}
					}
					// No run is built before the second loss.
					return platform.Sleep(running.ctx, time.Second)
				})
			}
			if c.requireCommit(); c.countEvents("slices_relayed") == 0 || c.countEvents("source_omitted") > 0 {
				t.Fatalf("the round has relayed %d shards and omitted %d sources, expected some and 0", c.countEvents("slices_relayed"), c.countEvents("source_omitted"))
			}
			c.requireAllRegrouped()
			c.requireRepaired()
		})
	}
}
