package erasure_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/torvik/tombline/internal/testsupport/require"
)

// routeTest has 12 nodes, and so two levels of delegates. No search ends, so each acknowledged entry stays provisional.
type routeTest struct {
	*testCluster
	lastTrace atomic.Int64
}

func runRouteTest(t *testing.T, coreCount int, test func(*testing.T, *routeTest)) {
	synctest.Test(t, func(t *testing.T) {
		c := &routeTest{testCluster: newTestCluster(t, 12)}
		c.coreCount, c.maxProvisionalCount = coreCount, 0
		c.startNodes(func() (vfs.FS, string) { return vfs.NewCrashableMem(), "/data" })
		c.nodes[0].waitForCompletion(c.nodes[0].erase("user.id", "r-1"))
		c.finder.setUnreadable(true)
		c.sendBatches(c.nodes, time.Second)
		test(t, c)
	})
}

// sendBatches sends 100 batches a second through nodes in turn, requires their entries, and returns the longest wait.
func (c *routeTest) sendBatches(nodes []*testNode, duration time.Duration) (maxWait time.Duration) {
	const interval = 10 * time.Millisecond
	var senders sync.WaitGroup
	var mutex sync.Mutex
	for index := range int(duration / interval) {
		senders.Go(func() {
			trace, startedAt := int(c.lastTrace.Add(1)), time.Now()
			if err := nodes[index%len(nodes)].commitWitnessedTrace(trace); err != nil {
				c.t.Errorf("commit trace %d: %v", trace, err)
			}
			mutex.Lock()
			maxWait = max(maxWait, time.Since(startedAt))
			mutex.Unlock()
			reader := c.nodes[c.findLeaderIndex()]
			if must(reader.ledger.ReadHead(c.t.Context())); !reader.ledger.ProvisionalSet().View().ContainsAny(makeTrace(trace).Hash()) {
				c.t.Errorf("a read after the commit of trace %d lacks its provisional entry", trace)
			}
		})
		time.Sleep(interval)
	}
	senders.Wait()
	return maxWait
}

// countMarkerCalls returns the calls of all nodes with route.
func (c *routeTest) countMarkerCalls(route string) (count int) {
	for _, node := range c.nodes {
		for _, family := range must(node.env.Metrics.(*prometheus.Registry).Gather()) {
			for _, metric := range family.GetMetric() {
				if family.GetName() == "tombline_erasure_marker_calls_total" && metric.GetLabel()[0].GetValue() == route {
					count += int(metric.GetCounter().GetValue())
				}
			}
		}
	}
	return count
}

func TestPausedDelegateDelaysNoBatchUntilItsFailover(t *testing.T) {
	runRouteTest(t, 1, func(t *testing.T, c *routeTest) {
		for index := controllerCount; index < len(c.nodes); index++ {
			others := append(append([]*testNode{}, c.nodes[:index]...), c.nodes[index+1:]...)
			c.sendBatches(c.nodes, time.Second)
			c.nodes[index].host.Pause()
			if maxWait := c.sendBatches(others, time.Second); maxWait > 600*time.Millisecond {
				t.Errorf("a batch waits %s of virtual time while node %d is paused, expected a hedge before the failover after 1.25 s", maxWait, index)
			}
			c.nodes[index].host.Resume()
			time.Sleep(11 * time.Second)
		}
	})
}

func TestLeaderWithSpareCoresHasOneLevelOfDelegatesOnlyWhileItIsFast(t *testing.T) {
	runRouteTest(t, 8, func(t *testing.T, c *routeTest) {
		for range 2 {
			c.provisionalDelay.Store(0)
			c.sendBatches(c.nodes, 3*time.Second)
			previousCount := c.countMarkerCalls("delegate")
			c.sendBatches(c.nodes, time.Second)
			if count := c.countMarkerCalls("delegate") - previousCount; count != 100 {
				t.Errorf("100 batches have made %d calls to the delegates of a fast leader, expected one each", count)
			}
			c.provisionalDelay.Store(int64(300 * time.Millisecond))
			c.sendBatches(c.nodes, 3*time.Second)
			c.markerCallCount.Store(0)
			// Two upper delegates spread 3 calls each over a commit.
			if c.sendBatches(c.nodes, 3*time.Second); c.markerCallCount.Load() > 2*3*11 {
				t.Errorf("300 batches have made %d calls to a slow leader, expected at most %d", c.markerCallCount.Load(), 2*3*11)
			}
			time.Sleep(11 * time.Second)
		}
	})
}

func TestDelegateThatIsCutOffFromItsGrantingLeaderFailsNoBatch(t *testing.T) {
	runRouteTest(t, 8, func(_ *testing.T, c *routeTest) {
		for _, node := range c.nodes[controllerCount:] {
			c.sendBatches(c.nodes, time.Second)
			for _, controller := range c.nodes[:controllerCount] {
				c.network.Block(node.name, controller.name)
			}
			c.sendBatches([]*testNode{node}, 3*time.Second)
			c.network.Heal()
			time.Sleep(11 * time.Second)
		}
	})
}

func TestGrantOfAStoppedLeaderFailsNoBatch(t *testing.T) {
	runRouteTest(t, 8, func(t *testing.T, c *routeTest) {
		c.sendBatches(c.nodes, 3*time.Second)
		leaderIndex := c.findLeaderIndex()
		c.nodes[leaderIndex].host.Kill()
		c.nodes[leaderIndex].stop()
		c.findLeaderIndex()
		require.NoError(t, c.nodes[(leaderIndex+1)%controllerCount].commitTraces(0, 1))
		c.sendBatches(c.nodes[controllerCount:], time.Second)
	})
}
