package control

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/replication/transport"
)

// After heartbeatRequestTimeout, a regular heartbeat is about due.
const heartbeatRequestTimeout = 2 * time.Second

// RequestHeartbeatMethod makes a node send a heartbeat at once, whatever the limit on their rate.
var RequestHeartbeatMethod = transport.NewMethod[struct{}, struct{}]("membership.request_heartbeat")

// RequestHeartbeat calls RequestHeartbeatMethod on node. It is for a change of a leader, which
// must not wait for the heartbeats of a large cluster. A failure only leaves it to those.
func RequestHeartbeat(ctx context.Context, t *transport.Transport, node cluster.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, heartbeatRequestTimeout)
	defer cancel()
	_, _ = RequestHeartbeatMethod.Call(ctx, t, transport.To(node), &struct{}{})
}
