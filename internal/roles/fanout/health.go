package fanout

import (
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
)

const (
	// suspicionPeriod is how long a node that failed or stalled is asked last.
	suspicionPeriod = 10 * time.Second
	// MaxSilenceWait is how long a read can wait for a node after its first call without a response. Such a node
	// may only be stalled. Later reads fail after Policy.RetryTimeout, so an outage holds no query slots.
	MaxSilenceWait = 15 * time.Second
	// A call without a response starts a new silence if the previous such call is more than silenceGap ago.
	silenceGap = 30 * time.Second
)

// silence is a run of calls to one node that got no response.
type silence struct{ firstAt, lastAt time.Time }

// nodeHealth is what recent calls have shown about the nodes.
type nodeHealth struct {
	mutex       sync.Mutex
	suspectedAt map[cluster.NodeID]time.Time
	silences    map[cluster.NodeID]silence
}

// SuspectNode makes the reads of the next seconds ask node last. A call that fails does so by itself.
func (c *Coordinator) SuspectNode(node cluster.NodeID) {
	c.health.mutex.Lock()
	defer c.health.mutex.Unlock()
	c.health.suspectedAt[node] = time.Now()
}

func (c *Coordinator) isSuspected(node cluster.NodeID) bool {
	if c.config.View.IsDown(node) {
		return true
	}
	c.health.mutex.Lock()
	defer c.health.mutex.Unlock()
	suspectedAt, isFound := c.health.suspectedAt[node]
	if isFound && time.Since(suspectedAt) > suspicionPeriod {
		delete(c.health.suspectedAt, node)
		return false
	}
	return isFound
}

// recordSilence records whether a call to node has timed out without a response, or has succeeded.
func (h *nodeHealth) recordSilence(node cluster.NodeID, isSilent bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	current := h.silences[node]
	if !isSilent {
		delete(h.silences, node)
	} else if time.Since(current.lastAt) > silenceGap {
		h.silences[node] = silence{time.Now(), time.Now()}
	} else {
		h.silences[node] = silence{current.firstAt, time.Now()}
	}
}

// getSilenceStart returns the zero time unless node is silent.
func (h *nodeHealth) getSilenceStart(node cluster.NodeID) time.Time {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.silences[node].firstAt
}

// extendRetryEnd returns end, or the later time until which s waits for a silent node with a copy or the spill of failed.
func (s *selector) extendRetryEnd(end time.Time, failed Target) time.Time {
	if !s.policy.WaitsForSilentNodes {
		return end
	}
	nodes := s.listCopyNodes(failed, func(node cluster.NodeID) bool { return s.health.getSilenceStart(node).IsZero() })
	if failed.IsPartition() {
		nodes = append(slices.Clip(nodes), s.config.Router.GuessLeader(failed.Partition))
	}
	for _, node := range nodes {
		if waitEnd := s.health.getSilenceStart(node).Add(MaxSilenceWait); waitEnd.After(end) {
			end = waitEnd
		}
	}
	return end
}
