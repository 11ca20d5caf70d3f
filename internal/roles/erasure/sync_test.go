package erasure_test

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/torvik/tombline/internal/base/logpos"
)

// treeNodeCount gives the tree a second level below its firstLevelCount nodes.
const treeNodeCount, firstLevelCount = 36, 10

// countCalls returns how often all nodes together have called method.
func (c *testCluster) countCalls(method string) (count int) {
	for _, node := range c.nodes {
		for _, family := range must(node.env.Metrics.(*prometheus.Registry).Gather()) {
			for _, metric := range family.GetMetric() {
				if family.GetName() == "tombline_transport_calls_total" && metric.GetLabel()[0].GetValue() == method {
					count += int(metric.GetCounter().GetValue())
				}
			}
		}
	}
	return count
}

// fetchEverywhere makes nodes wait for sequence at once, as the fan-out of a query does.
func fetchEverywhere(t *testing.T, nodes []*testNode, sequence logpos.Sequence) {
	var waits sync.WaitGroup
	for _, node := range nodes {
		waits.Go(func() { must(node.tombstones.WaitFor(t.Context(), sequence)) })
	}
	waits.Wait()
}

func TestOnlyTheFirstLevelFetchesAnErasureFromTheController(t *testing.T) {
	runCluster(t, treeNodeCount, func(t *testing.T, c *testCluster) {
		c.nodes[0].waitForCompletion(c.nodes[0].erase("user.id", "announced by heartbeats"))
		fetchEverywhere(t, c.nodes, logpos.Sequence(c.nodes[0].erase("user.id", "needed by a query").Sequence))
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
		const roundCount = 8
		earlierCallCount := c.countCalls("erasure.read_delta")
		for round := range roundCount {
			sequence, start := leader.erase("user.id", fmt.Sprint("r-", round)).Sequence, time.Now()
			fetchEverywhere(t, others[1:], logpos.Sequence(sequence))
			if elapsed := time.Since(start); elapsed > 500*time.Millisecond {
				t.Errorf("sequence %d reached the other nodes after %s of virtual time, expected at most 500ms", sequence, elapsed)
			}
			time.Sleep(time.Second)
		}
		// The paused node has at most firstLevelCount children, of which most find the entry on another node.
		if count, maxCount := c.countCalls("erasure.read_delta")-earlierCallCount, roundCount*(firstLevelCount-1+firstLevelCount*3/4); count > maxCount {
			t.Errorf("%d erasures took %d calls of the controller, expected at most %d", roundCount, count, maxCount)
		}
	})
}

func TestSlowFirstLevelBringsNoOtherNodeToTheController(t *testing.T) {
	runCluster(t, treeNodeCount, func(t *testing.T, c *testCluster) {
		leader := c.nodes[c.findLeaderIndex()]
		leader.waitForCompletion(leader.erase("user.id", "r-1"))
		sequence, earlierCallCount := leader.erase("user.id", "r-2").Sequence, c.countCalls("erasure.read_delta")
		leader.host.Pause()
		time.AfterFunc(600*time.Millisecond, leader.host.Resume)
		fetchEverywhere(t, c.nodes, logpos.Sequence(sequence))
		if count := c.countCalls("erasure.read_delta") - earlierCallCount; count > firstLevelCount {
			t.Errorf("an erasure took %d calls of a slow controller, expected at most %d", count, firstLevelCount)
		}
	})
}
