package partition

import (
	"context"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

func (r *replica) waitForErasure(ctx context.Context, request *partitionrpc.WaitForErasureRequest) (*partitionrpc.WaitForErasureResponse, error) {
	l, err := r.confirmLeadership(ctx, 0)
	if err != nil {
		return nil, err
	}
	var response *partitionrpc.WaitForErasureResponse
	var isBuilt bool
	if r.changed.WaitUntil(ctx, func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if response == nil && r.state.Erased.Sequence >= request.Sequence {
			response = &partitionrpc.WaitForErasureResponse{Offset: r.state.CutOffset}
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
