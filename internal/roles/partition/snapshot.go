package partition

import (
	"context"
	"fmt"
	"io"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transfer"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

// tableRequest asks a log replica for a part of its idempotency table.
type tableRequest struct {
	Partition cluster.PartitionID   `json:"partition"`
	Selection idempotency.Selection `json:"selection"`
}

var tableMethod = transport.NewStreamMethod[tableRequest]("partition.table")

func (r *replica) sendTable(selection idempotency.Selection, destination io.Writer) error {
	if r.hasReplacedEntries() {
		return status.Errorf(status.Unavailable, "the recovered log of partition %d is not truncated yet", r.partition)
	}
	through, err := r.writeTable()
	if err != nil {
		return err
	}
	if through < selection.Through {
		return status.Errorf(status.OutOfRange, "partition %d is applied through offset %d, not %d", r.partition, through, selection.Through)
	}
	return r.table.Send(destination, selection)
}

func (r *replica) readRemoteTable(ctx context.Context, node cluster.NodeID, request tableRequest,
	consume func([]idempotency.LoggedRecord, []idempotency.Drop) error,
) error {
	stream, err := tableMethod.Open(ctx, r.host.Transport, transport.To(node), &request)
	if err != nil {
		return err
	}
	defer stream.Close()
	return idempotency.ReadStream(stream, consume)
}

// PrepareSnapshot implements multiraft.StateMachine. A snapshot holds only the
// state; this copies the idempotency records and the spill that the replica
// lacks, so that it holds everything that the sender has truncated (I4).
func (r *replica) PrepareSnapshot(ctx context.Context, from cluster.NodeID, _ uint64, data []byte) error {
	snapshot, err := decodeState(data)
	if err != nil {
		return err
	}
	if err := r.checkHistory(ctx, from); err != nil {
		return err
	}
	if err := r.copyTable(ctx, from, snapshot.Offset); err != nil {
		return fmt.Errorf("copy the idempotency records of partition %d: %w", r.partition, err)
	}
	if snapshot.CutOffset <= snapshot.Durable {
		return nil
	}
	if err := r.spillSemaphore.Acquire(ctx); err != nil {
		return err
	}
	defer r.spillSemaphore.Release()
	if err := r.spill.DropThrough(snapshot.Durable); err != nil {
		return err
	}
	donor := transfer.Donor{Transport: r.host.Transport, Kind: transfer.Spill, Node: from, Partition: r.partition}
	for r.spill.Status().Through < snapshot.CutOffset {
		if err := r.checkSpillSpace(0); err != nil {
			return err
		}
		description, err := donor.Follow(ctx, r.spill, r.spill.Floor(), snapshot.CutOffset)
		if err != nil {
			return err
		}
		if description.Through < snapshot.CutOffset {
			return fmt.Errorf("the spill of node %s ends at offset %d, before %d", from, description.Through, snapshot.CutOffset)
		}
	}
	return nil
}

func (r *replica) copyTable(ctx context.Context, from cluster.NodeID, through uint64) error {
	r.mutex.Lock()
	after := r.copiedThrough
	r.mutex.Unlock()
	request := tableRequest{Partition: r.partition, Selection: idempotency.Selection{After: after, Through: through}}
	if err := r.readRemoteTable(ctx, from, request, r.table.Merge); err != nil {
		return err
	}
	return r.raiseCopiedThrough(through)
}

// raiseCopiedThrough records that the table is complete through the offset through.
// Its content cannot show that: the newest records of the sender may have expired.
func (r *replica) raiseCopiedThrough(through uint64) error {
	if err := r.table.RaiseThrough(through); err != nil {
		return err
	}
	r.mutex.Lock()
	r.copiedThrough = max(r.copiedThrough, through)
	r.mutex.Unlock()
	return nil
}
