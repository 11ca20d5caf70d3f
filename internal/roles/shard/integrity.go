package shard

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
)

const maxIntegrityCallCount = 32

// checkIntactMethod fails if the node has a corrupt segment in a row shard.
var checkIntactMethod = transport.NewMethod[struct{}, struct{}]("shard.check_intact")

// CheckRowShardsIntact fails unless every holder of a row shard of current responds that it knows of no corrupt segment.
func CheckRowShardsIntact(ctx context.Context, t *transport.Transport, current *layout.Layout) error {
	holders := map[cluster.NodeID]struct{}{}
	for _, window := range current.Windows {
		for _, placement := range window.Shards[layout.RowShard] {
			for _, node := range placement.Holders {
				holders[node] = struct{}{}
			}
		}
	}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxIntegrityCallCount)
	for node := range holders {
		calls.Go(func() error {
			_, err := checkIntactMethod.Call(ctx, t, transport.To(node), &struct{}{})
			return err
		})
	}
	return calls.Wait()
}

func (h *Host) checkIntact(context.Context, cluster.NodeID, *struct{}) (*struct{}, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for id, local := range h.shards {
		if id.Kind == layout.RowShard && len(local.chain.Status().Corrupt) > 0 {
			return nil, status.Errorf(status.Unavailable, "node %s has not repaired shard %v yet", h.config.View.LocalID(), id)
		}
	}
	return &struct{}{}, nil
}
