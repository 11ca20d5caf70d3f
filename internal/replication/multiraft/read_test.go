package multiraft

import (
	"context"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func readWithin(leader *testNode, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return leader.group.ReadIndex(ctx)
}

func TestReadAsksOnlyAMajority(t *testing.T) {
	const readCount = 200
	for _, voterCount := range []int{3, 5} {
		runCluster(t, 1, voterCount, func(c *testCluster) {
			leader := c.waitForLeader()
			time.Sleep(time.Second)
			before := readCounter(leader.host.metrics.messages)
			for range readCount {
				require.NoError(c.t, readWithin(leader, readHedgeDelay))
			}
			if count, maxCount := readCounter(leader.host.metrics.messages)-before, 1.2*readCount*float64(voterCount/2); count > maxCount {
				c.t.Errorf("%d reads of %d voters took %v messages, expected at most %v", readCount, voterCount, count, maxCount)
			}
		})
	}
}

func TestReadNeedsAMajorityAndNoParticularFollower(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		leader := c.waitForLeader()
		time.Sleep(time.Second)
		followers := [...]*testNode{c.nodes[leader.id%3+1], c.nodes[(leader.id+1)%3+1]}
		for index := range 4 {
			followers[index%2].network.Pause()
			require.NoError(c.t, readWithin(leader, 2*readHedgeDelay))
			for range 10 {
				require.NoError(c.t, readWithin(leader, readHedgeDelay/2))
			}
			followers[index%2].network.Resume()
			time.Sleep(20 * time.Millisecond)
		}
		for _, paused := range followers {
			paused.network.Pause()
			defer paused.network.Resume()
		}
		if readWithin(leader, 500*time.Millisecond) == nil {
			c.t.Error("ReadIndex has succeeded without any follower")
		}
	})
}
