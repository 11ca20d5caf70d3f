package multiraft

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// reduceThrough drops the padding of the entries through index, and holds back the others.
func reduceThrough(index *atomic.Uint64) StandbyConfig {
	return StandbyConfig{MaxDelay: 4 * time.Second, ReduceEntry: func(entryIndex logpos.Index, data []byte) []byte {
		if entryIndex > logpos.Index(index.Load()) {
			return nil
		}
		return data[:testEntryHeaderBytes]
	}}
}

// runWithStandby runs test once the standby lags by a second.
func runWithStandby(t *testing.T, test func(c *testCluster, leader, primary, standby *testNode)) {
	runClusterWithConfig(t, Config{StandbyBytesPerSecond: 1000}, 1, 3, func(c *testCluster) {
		leader := c.waitForLeader()
		writeFor(c, leader, 3*time.Second)
		primary, standby := c.nodes[leader.id%3+1], c.nodes[(leader.id+1)%3+1]
		if lastIndex := leader.group.Status().LastIndex; primary.group.Status().LastIndex != lastIndex || standby.group.Status().LastIndex > lastIndex-50 {
			t.Fatalf("last indexes are %d, %d and %d, expected only the standby to lag", lastIndex, primary.group.Status().LastIndex, standby.group.Status().LastIndex)
		}
		test(c, leader, primary, standby)
	})
}

func writeFor(c *testCluster, leader *testNode, duration time.Duration) {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(10 * time.Millisecond) {
		require.NoError(c.t, leader.write(250*time.Millisecond))
	}
}

func TestStandbyGetsReducedEntries(t *testing.T) {
	runWithStandby(t, func(c *testCluster, leader, _, standby *testNode) {
		before, index := standby.group.Status(), leader.group.Status().LastIndex-10
		c.reducibleIndex.Store(uint64(index))
		writeFor(c, leader, 1500*time.Millisecond)
		after := standby.group.Status()
		if expected := int64(index-before.LastIndex) * testEntryHeaderBytes; after.Applied != index || after.LogBytes-before.LogBytes != expected {
			t.Errorf("the standby applied %d with %d more bytes, expected %d with %d", after.Applied, after.LogBytes-before.LogBytes, index, expected)
		}
		if caughtUp := fmt.Sprint(leader.group.Status().CaughtUp); caughtUp != "[1 2 3]" {
			t.Errorf("CaughtUp = %s, expected every member", caughtUp)
		}
	})
}

func TestStandbyCatchesUpWhenItIsNeeded(t *testing.T) {
	for name, cause := range map[string]func(c *testCluster, leader, primary, standby *testNode){
		"primary paused": func(_ *testCluster, _, primary, _ *testNode) { primary.network.Pause() },
		"primary slow":   func(_ *testCluster, _, primary, _ *testNode) { primary.syncDelay.Store(int64(time.Second)) },
		"leader lost": func(c *testCluster, leader, _, _ *testNode) {
			c.crashNode(leader.id)
			time.Sleep(2200 * time.Millisecond)
		},
		"transfer": func(_ *testCluster, leader, _, standby *testNode) {
			leader.group.TransferLeadership(standby.id)
			time.Sleep(50 * time.Millisecond)
		},
		"timeout": func(c *testCluster, leader, _, _ *testNode) { writeFor(c, leader, 4*time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithStandby(t, func(c *testCluster, leader, primary, standby *testNode) {
				cause(c, leader, primary, standby)
				leader = c.findLeader()
				writeFor(c, leader, 200*time.Millisecond)
				if actual, expected := standby.group.Status().LogBytes, leader.group.Status().LogBytes; actual != expected {
					t.Errorf("the standby has %d bytes, expected %d", actual, expected)
				}
			})
		})
	}
}

func TestSlowerFollowerBecomesTheStandby(t *testing.T) {
	runWithStandby(t, func(c *testCluster, leader, primary, standby *testNode) {
		for _, step := range []struct {
			slow, fast *testNode
			seconds    int
		}{{primary, standby, 7}, {standby, primary, 100}} {
			slow, fast := step.slow, step.fast
			fast.syncDelay.Store(0)
			slow.syncDelay.Store(int64(35 * time.Millisecond))
			for range step.seconds {
				c.reducibleIndex.Store(uint64(leader.group.Status().LastIndex))
				writeFor(c, leader, time.Second)
			}
			if lastIndex := leader.group.Status().LastIndex; fast.group.Status().LastIndex != lastIndex || slow.group.Status().LastIndex > lastIndex-50 {
				t.Fatalf("last indexes are %d, %d and %d, expected only the slow follower to lag", lastIndex, fast.group.Status().LastIndex, slow.group.Status().LastIndex)
			}
		}
	})
}
