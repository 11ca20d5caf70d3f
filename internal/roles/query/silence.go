package query

import (
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
)

// maxSilenceWait is how long a read waits for a node after its first call without an answer. Such
// a node may only be stalled. Later reads fail after sourceTimeout, so an outage holds no query slots.
const maxSilenceWait = 15 * time.Second

// silence is a run of calls to one node that got no answer.
type silence struct{ firstAt, lastAt time.Time }

// recordSilence records whether a call to node has timed out without an answer, or has succeeded.
func (e *Engine) recordSilence(node cluster.NodeID, isSilent bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	current := e.silences[node]
	if !isSilent {
		delete(e.silences, node)
	} else if time.Since(current.lastAt) > Timeout {
		e.silences[node] = silence{time.Now(), time.Now()}
	} else {
		e.silences[node] = silence{current.firstAt, time.Now()}
	}
}

// extendRetryEnd returns end, or the later time until which f waits for a silent node with a copy of failed.
// Partial reads have a deadline, and streams retry by themselves.
func (f *fanOut) extendRetryEnd(end time.Time, failed target) time.Time {
	if !f.deadline.IsZero() || f.receiver != nil {
		return end
	}
	e := f.engine
	var nodes []cluster.NodeID
	if failed.isPartition() {
		nodes = e.listStorageNodes(failed.Partition)
	}
	for _, assigned := range assignShards(e.layouts.Layout(), failed.Shards, nil, func(node cluster.NodeID) bool { return e.getSilenceStart(node).IsZero() }) {
		nodes = append(nodes, assigned.Node)
	}
	for _, node := range nodes {
		if waitEnd := e.getSilenceStart(node).Add(maxSilenceWait); waitEnd.After(end) {
			end = waitEnd
		}
	}
	return end
}

// getSilenceStart returns the zero time unless node is silent.
func (e *Engine) getSilenceStart(node cluster.NodeID) time.Time {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.silences[node].firstAt
}
