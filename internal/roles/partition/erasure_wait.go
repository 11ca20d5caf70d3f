package partition

import (
	"context"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
)

// WaitForErasureMethod is served by the leader of a partition. It forces no cut.
var WaitForErasureMethod = transport.NewMethod[WaitForErasureRequest, WaitForErasureResponse]("partition.wait_for_erasure")

// WaitForErasureRequest waits until segments hold every record before the erasure entry with Sequence.
type WaitForErasureRequest struct {
	Partition cluster.PartitionID `json:"partition"`
	Sequence  uint64              `json:"sequence"`
}

// WaitForErasureResponse holds the end of a segment at or after that entry.
type WaitForErasureResponse struct {
	Offset uint64 `json:"offset"`
}

func (r *replica) waitForErasure(ctx context.Context, request *WaitForErasureRequest) (*WaitForErasureResponse, error) {
	l, err := r.confirmLeadership(ctx, 0)
	if err != nil {
		return nil, err
	}
	var response *WaitForErasureResponse
	var isBuilt bool
	if r.changed.WaitUntil(ctx, func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if response == nil && r.state.Erased.Sequence >= request.Sequence {
			response = &WaitForErasureResponse{Offset: r.state.CutOffset}
		}
		isBuilt = response != nil && max(r.spill.Status().Through, r.state.Durable) >= response.Offset
		return isBuilt || r.leadership != l
	}) != nil {
		return nil, status.Errorf(status.Unavailable, "partition %d has no segment through erasure entry %d yet", r.partition, request.Sequence)
	}
	if !isBuilt {
		return nil, r.newNotLeaderError()
	}
	return response, nil
}
