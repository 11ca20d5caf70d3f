package multiraft

import (
	"testing"
	"time"
)

func TestFollowerIsElectedSoonAfterTheLeaseOfItsLeader(t *testing.T) {
	for seed := range uint64(20) {
		runCluster(t, seed, 3, func(c *testCluster) {
			leader := c.waitForLeader()
			if err := leader.write(time.Second); err != nil {
				t.Fatal(err)
			}
			crashedAt := time.Now()
			c.crashNode(leader.id)
			if c.waitForLeader(); time.Since(crashedAt) > (electionTicks+4)*defaultTickInterval {
				t.Errorf("with seed %d, the election has ended %s of virtual time after the crash", seed, time.Since(crashedAt))
			}
		})
	}
}
