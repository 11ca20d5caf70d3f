package node

import (
	"context"
	"iter"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/query/execute"
	"github.com/torvik/tombline/internal/stores/store"
)

// CheckFrontier implements execute.Replicas.
func (n *node) CheckFrontier(snapshot *store.Snapshot, id cluster.PartitionID, frontier logpos.Offset) error {
	return n.storage.CheckFrontier(snapshot, id, frontier)
}

// OpenShards implements execute.Replicas.
func (n *node) OpenShards(ctx context.Context, ids iter.Seq[layout.ShardID], version layout.Version, selection *store.ShardSelection, visit execute.ShardVisitor) {
	if n.shards != nil {
		n.shards.OpenShards(ctx, ids, version, selection, visit)
		return
	}
	err := status.Errorf(status.Unavailable, "node %s has no storage role", n.Name)
	for id := range ids {
		visit(id, 0, nil, err)
	}
}
