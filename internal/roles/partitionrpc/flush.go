package partitionrpc

import (
	"context"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transport"
)

// Flush returns the FlushResponse.Offset of the leader of request.Partition.
func Flush(ctx context.Context, router *routing.Router, t *transport.Transport, request *FlushRequest) (offset logpos.Offset, err error) {
	err = router.CallLeader(ctx, request.Partition, func(ctx context.Context, leader cluster.NodeID) error {
		response, err := FlushMethod.Call(ctx, t, transport.To(leader), request)
		if err == nil {
			offset = response.Offset
		}
		return err
	})
	return offset, err
}
