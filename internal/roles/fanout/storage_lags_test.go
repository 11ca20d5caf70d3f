package fanout

import (
	"slices"
	"testing"
	"time"
)

var interactivePolicy = Policy{IsHedged: true, RetryTimeout: SourceTimeout}

// startLag leaves storage behind the spill, and makes the read that finds this out.
func (c *modelCluster) startLag() {
	c.commitRound(3, 3)
	c.storedThrough, c.spillStart = 8, 6
	c.requireCompleteRead(interactivePolicy)
	c.calls = nil
}

func asksStorageForAll(call Call) bool {
	return !call.FromSpill && slices.ContainsFunc(call.Targets, func(target Target) bool { return target.IsPartition() && target.Through == 0 })
}

func TestReadStartsWithTheSpillOnlyWhileStorageLags(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *modelCluster) {
		c.startLag()
		for range 10 {
			time.Sleep(lagExpiry / 4)
			c.requireCompleteRead(interactivePolicy)
		}
		if count := c.countCalls(asksStorageForAll); count != 0 {
			t.Errorf("%d calls ask a lagging replica for all offsets, expected 0", count)
		}
		c.storedThrough, c.spillStart = lastOffset, lastOffset
		c.requireCompleteRead(interactivePolicy)
		c.calls = nil
		c.requireCompleteRead(interactivePolicy)
		if count := c.countCalls(func(call Call) bool { return call.FromSpill }); count != 0 {
			t.Errorf("%d calls read a spill after storage has caught up, expected 0", count)
		}
	})
}

func TestEachRowIsReadOnceAfterALagUnderEveryFaultOfOneNode(t *testing.T) {
	for injected := range faultCount {
		for node := leaderID; node < firstStorageID+3; node++ {
			runCluster(t, 3, func(_ *testing.T, c *modelCluster) {
				c.startLag()
				if node == leaderID {
					c.storedThrough = lastOffset
				}
				c.setFault(injected, node)
				c.requireCompleteRead(interactivePolicy)
			})
		}
	}
}
