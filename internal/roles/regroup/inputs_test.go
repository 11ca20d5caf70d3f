package regroup

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
)

var errTestRestart = errors.New("the node restarts")

// A node that has lost power ends no connection, so the driver notices that only at its next call.
func TestRoundOmitsASourceThatOnlyTheLastBuilderMisses(t *testing.T) {
	for seed := range uint64(6) {
		runWithCluster(t, seed, func(_ *testing.T, c *testCluster) {
			c.prepareRound()
			c.term.recordFailureTime(driverID)
			lost, last := c.nodes[seed%nodeCount], c.nodes[(seed+1+seed/nodeCount)%nodeCount]
			var isLost atomic.Bool
			var once sync.Once
			last.interceptTasks(func(name string, _ *task, _ bool) error {
				if name == "collect" && c.Layout().Attempt > c.Layout().Committed {
					once.Do(func() {
						time.Sleep(500 * time.Millisecond)
						isLost.Store(true)
					})
				}
				return nil
			})
			lost.host.serveStream(slicesMethod, "slices", func(a *attempt, to cluster.NodeID, request *streamRequest, w io.Writer) error {
				if isLost.Load() {
					return errTestRestart
				}
				return a.sendSlices(to, request, w)
			})
			lost.interceptTasks(func(_ string, running *task, _ bool) error {
				if isLost.Load() {
					running.attempt.cancel(errTestRestart)
				}
				return running.attempt.ctx.Err()
			})
			c.requireCommit()
			isLost.Store(false)
			c.requireRepaired()
		})
	}
}

func TestRoundSurvivesALossAfterALateCollect(t *testing.T) {
	for seed := range uint64(6) {
		runWithCluster(t, seed, func(_ *testing.T, c *testCluster) {
			c.prepareRound()
			c.term.recordFailureTime(driverID)
			lost, late := c.nodes[seed%nodeCount], c.nodes[(seed+1+seed/nodeCount)%nodeCount]
			var wasLate, wasLost atomic.Bool
			late.interceptTasks(func(name string, running *task, _ bool) error {
				if name == "collect" && c.Layout().Attempt > c.Layout().Committed && !wasLate.Swap(true) {
					<-running.ctx.Done()
					return context.Cause(running.ctx)
				}
				return nil
			})
			lost.interceptTasks(func(name string, running *task, _ bool) error {
				if name == "build" && !wasLost.Load() && platform.Sleep(running.ctx, 500*time.Millisecond) == nil {
					wasLost.Store(true)
					running.attempt.cancel(errTestRestart)
				}
				return running.attempt.ctx.Err()
			})
			c.requireCommit()
			wasLost.Store(true)
			c.requireRepaired()
		})
	}
}
