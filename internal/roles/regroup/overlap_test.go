package regroup

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
)

// prepareBacklog makes c a large cluster whose next round, which it returns, leaves due rows.
func (c *testCluster) prepareBacklog() layout.Round {
	c.term.MinLargeNodeCount = 1
	c.prepareRound()
	for _, n := range c.nodes {
		n.host.MaxDescribedPartCount = 2
	}
	return c.Layout().Reserved + 1
}

// interceptPrepare calls intercept before n prepares round.
func (n *testNode) interceptPrepare(round layout.Round, intercept func()) {
	prepareMethod.Handle(n.host.Transport, func(ctx context.Context, from cluster.NodeID, request *prepareRequest) (*watermark.Stamp, error) {
		if request.Round == round {
			intercept()
		}
		return n.host.prepareAttempt(ctx, from, request)
	})
}

func TestCollectWaitsBrieflyForThePreparationOfTheSuccessor(t *testing.T) {
	for prepareDuration, expectsPrepared := range map[time.Duration]bool{maxCollectDelay / 2: true, 2 * maxCollectDelay: false} {
		runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
			first := c.prepareBacklog()
			var isPrepared, wasPreparedAtCollect atomic.Bool
			c.nodes[0].interceptPrepare(first+1, func() {
				time.Sleep(prepareDuration)
				isPrepared.Store(true)
			})
			for _, n := range c.nodes {
				serveTask(n.host, collectMethod, func(running *task, request *collectRequest) (*collectResult, error) {
					if running.Round == first && len(request.RowShards) > 0 {
						wasPreparedAtCollect.Store(isPrepared.Load())
					}
					return running.collectInputs(request)
				})
			}
			if c.requireCommit(); c.term.exchanged == nil || wasPreparedAtCollect.Load() != expectsPrepared {
				t.Errorf("with a preparation of %v, the collect has followed it: %t, expected %t", prepareDuration, wasPreparedAtCollect.Load(), expectsPrepared)
			}
			c.compact()
			c.requireAllRegrouped()
		})
	}
}

func TestOverlappingRoundKeepsANodeThatIsBrieflySilent(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		silent := c.nodes[0]
		silent.interceptPrepare(c.prepareBacklog()+1, func() {
			time.AfterFunc(2500*time.Millisecond, silent.machine.Resume)
			silent.machine.Pause()
		})
		if c.requireCommit(); c.term.exchanged == nil || c.term.exchanged.hasFailed(silent.id) {
			t.Fatalf("the successor has failed, or has lost node %s; log:\n%s", silent.id, &c.driverLog)
		}
		c.compact()
		c.requireAllRegrouped()
	})
}

func TestScanOfABacklogIsNotLateBeforeMinLateScanDuration(t *testing.T) {
	runWithCluster(t, 1, func(t *testing.T, c *testCluster) {
		c.prepareBacklog()
		c.nodes[0].interceptSourceScan(func(running *task) error { return platform.Sleep(running.ctx, minLateScanDuration*3/4) })
		if c.requireCommit(); c.countEvents("source_replaced") != 0 {
			t.Fatalf("%d sources were replaced, expected 0", c.countEvents("source_replaced"))
		}
	})
}

func TestOverlappingRoundsOfALargeClusterAreSizedByBothStages(t *testing.T) {
	for name, test := range map[string]struct {
		keepsTargetDuration, hasPlannedBacklog, hasSuccessor bool
		exchangeSeconds, writeSeconds                        int
		expectsGrowth                                        bool
	}{
		"long exchange":    {true, true, true, 14, 6, true},
		"two long stages":  {true, true, true, 12, 11, false},
		"failed successor": {true, true, false, 9, 9, true},
		"no backlog":       {true, false, false, 9, 9, false},
		"small cluster":    {false, true, true, 14, 6, false},
	} {
		r := &round{plan: &plan{keepsTargetDuration: test.keepsTargetDuration}, hasPlannedBacklog: test.hasPlannedBacklog, exchangeDuration: time.Duration(test.exchangeSeconds) * time.Second}
		if duration := r.computeSizingDuration(time.Duration(test.writeSeconds)*time.Second, test.hasSuccessor); duration < targetRoundDuration != test.expectsGrowth {
			t.Errorf("%s: computeSizingDuration() = %v, expected less than %v: %t", name, duration, targetRoundDuration, test.expectsGrowth)
		}
	}
}
