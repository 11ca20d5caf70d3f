package partition

import (
	"context"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

// keptRequest asks the leader of Partition whether its recoveries have kept the batch with ID at Offset.
type keptRequest struct {
	Partition cluster.PartitionID `json:"partition"`
	ID        Digest              `json:"id"`
	Offset    uint64              `json:"offset"`
}

var isKeptMethod = transport.NewMethod[keptRequest, bool]("partition.is_kept")

// isKeptByOrigin decides about outcome, for which mayBeLost is true. A slot that was moving
// at a recovery has records from the seed and from the lost logs, and only their partition can tell them apart.
func (r *replica) isKeptByOrigin(ctx context.Context, outcome *idempotency.Record) (isKept bool, err error) {
	if origin := r.host.View.Map().FindPartition(outcome.Partition); origin == nil || origin.ID == r.partition || len(origin.KeptTails) == 0 {
		return false, nil
	}
	request := &keptRequest{Partition: outcome.Partition, ID: outcome.ID, Offset: outcome.Offset}
	if err := r.host.Router.CallLeader(ctx, request.Partition, func(ctx context.Context, leader cluster.NodeID) error {
		response, err := isKeptMethod.Call(ctx, r.host.Transport, transport.To(leader), request)
		isKept = err == nil && *response
		return err
	}); err != nil {
		return false, status.Errorf(status.Unavailable, "ask partition %d whether its recovery has kept the batch: %v", request.Partition, err)
	}
	return isKept, nil
}

func (r *replica) handleIsKept(ctx context.Context, request *keptRequest) (*bool, error) {
	if _, err := r.confirmLeadership(ctx, confirmationInterval); err != nil {
		return nil, err
	}
	r.mutex.Lock()
	err := r.checkTailsImportedLocked()
	r.mutex.Unlock()
	if err == nil {
		_, err = r.writeTable()
	}
	if err != nil {
		return nil, err
	}
	stored, found, err := r.table.Find(ctx, request.ID)
	return new(found && stored.Partition == r.partition && stored.Offset == request.Offset && !r.mayBeLost(&stored)), err
}
