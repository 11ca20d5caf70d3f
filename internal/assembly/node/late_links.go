package node

import (
	"context"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/stores/store"
)

// ReadHeadOnNode implements query.Replicas.
func (n *node) ReadHeadOnNode(ctx context.Context, peer cluster.NodeID) (logpos.Sequence, error) {
	return n.erasures.ReadHeadOnNode(ctx, peer)
}

// OpenSpillThrough implements discovery.Copies.
func (n *node) OpenSpillThrough(ctx context.Context, id cluster.PartitionID, through logpos.Offset) (*store.Snapshot, error) {
	if n.collector == nil {
		return n.OpenSpill(ctx, id)
	}
	return n.collector.OpenSpillThrough(ctx, id, through)
}
