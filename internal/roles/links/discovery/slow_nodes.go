package discovery

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
)

// Reads wait for the searches for markers, and a search waits for its slowest node. The next searches therefore
// prefer other copies to a node that has taken slowLatencyFactor times the median, and at least minSlowLatency.
const (
	slowLatencyFactor = 4
	minSlowLatency    = 500 * time.Millisecond
)

// nodeLatency is the duration of a successful read of node through callee, which is that node or its delegate.
type nodeLatency struct {
	node, callee cluster.NodeID
	latency      time.Duration
}

// listSlowNodes returns the slow nodes of one read, and sorts latencies. If all reads through a delegate are slow, it returns only that.
func listSlowNodes(latencies []nodeLatency) (slow []cluster.NodeID) {
	if len(latencies) == 0 {
		return nil
	}
	slices.SortFunc(latencies, func(first, second nodeLatency) int { return cmp.Compare(first.latency, second.latency) })
	maxLatency := max(slowLatencyFactor*latencies[(len(latencies)-1)/2].latency, minSlowLatency)
	hasFastRead := map[cluster.NodeID]bool{}
	for _, read := range latencies {
		switch {
		case read.latency <= maxLatency:
			hasFastRead[read.callee] = true
		case hasFastRead[read.callee]:
			slow = append(slow, read.node)
		case !slices.Contains(slow, read.callee):
			slow = append(slow, read.callee)
		}
	}
	return slow
}

// leaderLatencies holds the leaderResult.Latency of each partition leader in the last search. The zero value is ready for use.
type leaderLatencies struct {
	mutex  sync.Mutex
	byNode map[cluster.NodeID]time.Duration
}

// recordResults counts those of members that results lacks as the slowest.
func (l *leaderLatencies) recordResults(members []cluster.NodeID, results []leaderResult) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byNode == nil {
		l.byNode = map[cluster.NodeID]time.Duration{}
	}
	for _, member := range members {
		l.byNode[member] = delegateTimeout
	}
	for _, result := range results {
		l.byNode[result.Leader] = result.Latency
	}
}

// selectDelegate returns proposed, unless that has been slower than half of members. It then returns a random
// one of the faster half, because a delegate sends the traces of a search once for each member.
func (l *leaderLatencies) selectDelegate(view cluster.View, proposed cluster.NodeID, members []cluster.NodeID) cluster.NodeID {
	candidates := slices.DeleteFunc(slices.Clone(members), func(node cluster.NodeID) bool { return node == view.LocalID() || view.IsDown(node) })
	if len(candidates) == 0 {
		return proposed
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	slices.SortFunc(candidates, func(first, second cluster.NodeID) int { return cmp.Compare(l.byNode[first], l.byNode[second]) })
	if candidates = candidates[:(len(candidates)+1)/2]; l.byNode[proposed] <= l.byNode[candidates[len(candidates)-1]] {
		return proposed
	}
	return candidates[rand.IntN(len(candidates))]
}
