package node

import (
	"context"

	"github.com/torvik/tombline/internal/base/cluster"
)

// ReadHeadOnNode implements query.Replicas.
func (n *node) ReadHeadOnNode(ctx context.Context, peer cluster.NodeID) (uint64, error) {
	return n.erasures.ReadHeadOnNode(ctx, peer)
}
