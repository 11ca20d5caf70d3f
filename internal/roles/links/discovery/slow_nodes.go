package discovery

import (
	"cmp"
	"slices"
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
