package node

import (
	"context"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/interfaces/token"
	"github.com/torvik/tombline/internal/replication/routing"
)

// startReadinessCheck returns the function that gives the reason why a load balancer should avoid the node, or nil.
// It is current until ctx ends. For as long, a collector also keeps the connections that its first batches need.
func (n *node) startReadinessCheck(ctx context.Context, authorizer *token.Authorizer) (checkReady func() error) {
	isolation := routing.NewIsolationMonitor(n.agent, n.transport)
	n.workers.Go(func() {
		isolation.Run(ctx, n.env.Logger, func(ctx context.Context) error {
			_, err := n.erasures.GetRules(ctx)
			return err
		})
	})
	n.workers.Go(func() { routing.KeepCollectorsConnected(ctx, n.agent, n.transport) })
	return func() error {
		switch {
		case !n.isServing.Load():
			return status.Errorf(status.Unavailable, "node %s is catching up with completed erasures", n.Name)
		case len(n.agent.Map().Partitions) == 0:
			return status.Errorf(status.Unavailable, "the cluster has no partitions yet: it needs 3 collectors and 2 storage nodes")
		case !authorizer.IsReady():
			return status.Errorf(status.Unavailable, "node %s has not read the token revocations yet", n.Name)
		case isolation.IsIsolated():
			return status.Errorf(status.Unavailable, "node %s cannot reach most partition logs", n.Name)
		}
		return nil
	}
}
