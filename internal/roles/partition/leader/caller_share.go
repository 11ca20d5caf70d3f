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

// refuseBatch returns the error of a batch that has waited in vain.
func (n *Node) refuseBatch(request *protocol.AppendRequest) error {
	n.cores.Charge(request.CallerHash, protocol.ComputeCost(request.GetBodyBytes())/refusedCostDivisor)
	return protocol.NewOverloadedError(request.Partition)
}

// selectTimeout returns timeout, or a longer one for a light caller.
func (n *Node) selectTimeout(request *protocol.AppendRequest, timeout time.Duration) time.Duration {
	if n.cores.IsLight(request.CallerHash) {
		return lightCallerTimeout
	}
	return timeout
}
