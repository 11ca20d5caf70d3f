package leader

import (
	"time"

	"github.com/torvik/tombline/internal/roles/partition/protocol"
)

const (
	// lightCallerTimeout replaces the timeouts of a leader's waits. It leaves time for a commit within that of the forwarder.
	lightCallerTimeout = 4 * time.Second
	// A refused batch was still received, which takes this fraction of its cost.
	refusedCostDivisor = 10
)

// isLight reports whether the caller of request is below its share of the leaders of n.
func (n *Node) isLight(request *protocol.AppendRequest) bool {
	return n.cores.IsLight(request.CallerHash)
}

// refuseBatch returns the error of a batch that has waited in vain, or may not wait.
func (n *Node) refuseBatch(request *protocol.AppendRequest) error {
	n.cores.Charge(request.CallerHash, protocol.ComputeCost(request.GetBodyBytes())/refusedCostDivisor)
	return protocol.NewOverloadedError(request.Partition)
}

// selectWaitLimits returns waiters and timeout, or for a light caller a limiter that no flood fills and a longer timeout.
func (n *Node) selectWaitLimits(request *protocol.AppendRequest, waiters *waiterLimiter, timeout time.Duration) (*waiterLimiter, time.Duration) {
	if n.isLight(request) && n.lightWaiters.getWaiterCount() < maxOverloadedWaiterCount {
		return &n.lightWaiters, lightCallerTimeout
	}
	return waiters, timeout
}
