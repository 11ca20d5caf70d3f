package erasure_test

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/roles/erasure"
	"github.com/torvik/tombline/internal/testsupport/transporttest"
)

// treeNodeCount gives the tree a second level below its firstLevelCount nodes.
const treeNodeCount, firstLevelCount = 36, 16

// countCalls returns how often all nodes together have called method.
func (c *testCluster) countCalls(method string) (count int) {
	for _, node := range c.nodes {
		count += transporttest.CountCalls(c.t, node.env.Metrics.(*prometheus.Registry))[method]
	}
	return count
}

// fetchEverywhere makes nodes wait for sequence at once, as the fan-out of a query does.
func fetchEverywhere(t *testing.T, nodes []*testNode, sequence uint64) {
	var waits sync.WaitGroup
	for _, node := range nodes {
		waits.Go(func() { must(node.tombstones.WaitFor(t.Context(), sequence)) })
	}
	waits.Wait()
}

func TestOnlyTheFirstLevelFetchesAnErasureFromTheController(t *testing.T) {
	runCluster(t, treeNodeCount, func(t *testing.T, c *testCluster) {
		c.nodes[0].waitForCompletion(c.nodes[0].erase("user.id", "announced by heartbeats"))
		fetchEverywhere(t, c.nodes, c.nodes[0].erase("user.id", "needed by a query").Sequence)
		if count := c.countCalls("erasure.read_delta"); count == 0 || count > 2*firstLevelCount {
			t.Errorf("2 erasures took %d calls of the controller, expected 1 to %d", count, 2*firstLevelCount)
		}
	})
}

func TestPausedParentDelaysAnErasureOnlyBriefly(t *testing.T) {
	runCluster(t, treeNodeCount, func(t *testing.T, c *testCluster) {
		leader := c.nodes[c.findLeaderIndex()]
		others := slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node == leader })
		// The two lowest IDs have children.
		slices.SortFunc(others, func(first, second *testNode) int { return cmp.Compare(first.agent.LocalID(), second.agent.LocalID()) })
		others[0].host.Pause()
		defer others[0].host.Resume()
		for round := range 8 {
			sequence, start := leader.erase("user.id", fmt.Sprint("r-", round)).Sequence, time.Now()
			fetchEverywhere(t, others[1:], sequence)
			if elapsed := time.Since(start); elapsed > 500*time.Millisecond {
				t.Errorf("sequence %d reached the other nodes after %s of virtual time, expected at most 500ms", sequence, elapsed)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestLinkEntriesOfABurstSpareTheController(t *testing.T) {
	runCluster(t, firstLevelCount, func(t *testing.T, c *testCluster) {
		// Each node fetches the tombstone and the first delta, and 4 of them the others.
		const deltaCount, maxCallCount = 5, 2*firstLevelCount + 4*4
		c.finder.addLinks(must(c.nodes[0].ledger.ReadHead(t.Context()))+1, 0, deltaCount<<15)
		c.nodes[0].waitForCompletion(c.nodes[0].erase("user.id", "r-1"))
		if count := c.countCalls("erasure.read_delta"); count > maxCallCount {
			t.Errorf("%d deltas took %d calls of the controller, expected at most %d", deltaCount, count, maxCallCount)
		}
	})
}

func TestEveryNodeKeepsItsConnectionsToAllControllers(t *testing.T) {
	runCluster(t, treeNodeCount, func(t *testing.T, c *testCluster) {
		const pairCount = (treeNodeCount - 1) * controllerCount
		initialCount := c.countCalls("membership.probe")
		time.Sleep(25 * time.Second)
		if count := c.countCalls("membership.probe") - initialCount; count < pairCount {
			t.Errorf("the nodes probed the controllers %d times in 25 s, expected at least %d", count, pairCount)
		}
	})
}

func TestSlowReportStillAcknowledgesAnErasure(t *testing.T) {
	runCluster(t, controllerCount+1, func(_ *testing.T, c *testCluster) {
		c.nodes[controllerCount].setAdjustment(func(acknowledgement *cluster.Acknowledgement) {
			if acknowledgement.Kind == cluster.ConsumerReader {
				time.Sleep(3500 * time.Millisecond)
			}
		})
		c.nodes[0].waitForCompletion(c.nodes[0].erase("user.id", "r-1"))
	})
}

func TestControllerLimitsOnlyFallbackFetches(t *testing.T) {
	runCluster(t, controllerCount, func(t *testing.T, c *testCluster) {
		const linkCount, secondCount = erasure.MaxDeltaTombstoneCount, 3
		leader := c.nodes[c.findLeaderIndex()]
		sequence := must(leader.ledger.ReadHead(t.Context())) + 1
		c.finder.addLinks(sequence, 0, linkCount)
		leader.waitForCompletion(leader.erase("user.id", "r-1"))
		var sentCount int
		for range 10 * secondCount {
			time.Sleep(100 * time.Millisecond)
			sentCount += must(leader.service.CountDeltaTombstones(t.Context(), sequence, true))
		}
		// The limiter starts with two deltas, and a response may overdraw it by one.
		const minCount = secondCount * erasure.MaxFallbackRate
		if sentCount < minCount || sentCount > minCount+3*linkCount {
			t.Errorf("fallback fetches got %d tombstones in %d s, expected %d to %d", sentCount, secondCount, minCount, minCount+3*linkCount)
		}
		for range 2 {
			if count := must(leader.service.CountDeltaTombstones(t.Context(), sequence, false)); count != linkCount {
				t.Errorf("a fetch of the first level got %d tombstones, expected %d", count, linkCount)
			}
			must(leader.service.CountDeltaTombstones(t.Context(), sequence, true))
		}
	})
}
