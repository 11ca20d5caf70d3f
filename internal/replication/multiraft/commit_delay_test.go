package multiraft

import (
	"sync"
	"testing"
	"time"
)

func TestSmallBatchesWaitLongerOnlyWhileThatIsHarmless(t *testing.T) {
	const duration = 2 * time.Second
	for name, test := range map[string]struct {
		config    Config
		syncDelay time.Duration
		// Each interval, burstLength proposals arrive.
		interval           time.Duration
		burstLength        int
		expectedBatchCount float64
	}{
		"steady arrivals":  {interval: 5 * time.Millisecond, burstLength: 1, syncDelay: 6 * time.Millisecond, expectedBatchCount: 40},
		"configured delay": {interval: 5 * time.Millisecond, burstLength: 1, syncDelay: 6 * time.Millisecond, config: Config{MaxCommitDelay: defaultMaxCommitDelay}, expectedBatchCount: 80},
		"slow disks":       {interval: 5 * time.Millisecond, burstLength: 1, syncDelay: 26 * time.Millisecond, expectedBatchCount: 80},
		"large batches":    {interval: 5 * time.Millisecond, burstLength: 16, syncDelay: 6 * time.Millisecond, expectedBatchCount: 80},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterWithConfig(t, test.config, 1, 3, func(c *testCluster) {
				leader := c.waitForLeader()
				time.Sleep(extensionPause)
				for _, node := range c.nodes {
					node.syncDelay.Store(int64(test.syncDelay))
				}
				var writers sync.WaitGroup
				for range duration / test.interval {
					for range test.burstLength {
						writers.Go(func() {
							if err := leader.write(100 * time.Millisecond); err != nil {
								c.t.Error(err)
							}
						})
					}
					time.Sleep(test.interval)
				}
				writers.Wait()
				// The first batches are shorter, until the concurrency is measured.
				if count := readCounter(leader.host.metrics.proposalBatches); count < test.expectedBatchCount-1 || count > test.expectedBatchCount+10 {
					c.t.Fatalf("%v of proposals took %v batches, expected about %v", duration, count, test.expectedBatchCount)
				}
			})
		})
	}
}

func TestBatchOfWaitingSendersIsNotExtended(t *testing.T) {
	dueTime := time.Now()
	queue := &proposalQueue{firstTime: dueTime.Add(-defaultMaxCommitDelay), lastTime: dueTime.Add(-maxProposalGap)}
	if extension := (&delayExtension{isEnabled: true}).computeExtension(queue, dueTime); extension != 0 {
		t.Fatalf("extension is %v after %v without a proposal, expected 0", extension, maxProposalGap)
	}
}
