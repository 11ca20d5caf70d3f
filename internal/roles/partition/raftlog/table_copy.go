package raftlog

import (
	"context"
	"io"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

// TableRequest asks a log replica for a part of its idempotency table.
type TableRequest struct {
	Partition cluster.PartitionID   `json:"partition"`
	Selection idempotency.Selection `json:"selection"`
}

var tableMethod = transport.NewStreamMethod[TableRequest]("partition.table")

// ServeTables lets other replicas read the tables that findTable returns.
func ServeTables(endpoint *transport.Transport, findTable func(cluster.PartitionID) (*Table, error)) {
	tableMethod.Handle(endpoint, func(_ context.Context, _ cluster.NodeID, request *TableRequest, destination io.Writer) error {
		t, err := findTable(request.Partition)
		if err != nil {
			return err
		}
		return t.sendSelection(request.Selection, destination)
	})
	repairMethod.Handle(endpoint, func(_ context.Context, _ cluster.NodeID, request *repairRequest, destination io.Writer) error {
		t, err := findTable(request.Partition)
		if err != nil {
			return err
		}
		return t.sendForRepair(request, destination)
	})
}

func (t *Table) sendSelection(selection idempotency.Selection, destination io.Writer) error {
	t.log.Mutex.Lock()
	hasReplacedEntries := t.log.HasReplacedEntries()
	t.log.Mutex.Unlock()
	if hasReplacedEntries {
		return status.Errorf(status.Unavailable, "the recovered log of partition %d is not truncated yet", t.log.Partition)
	}
	through, err := t.Write()
	if err != nil {
		return err
	}
	if through < selection.Through {
		return status.Errorf(status.OutOfRange, "partition %d is applied through offset %d, not %d", t.log.Partition, through, selection.Through)
	}
	return t.Stored.Send(destination, selection)
}

// ReadRemote passes to consume what request selects of the table on node.
func (t *Table) ReadRemote(ctx context.Context, node cluster.NodeID, request TableRequest,
	consume func([]idempotency.LoggedRecord, []idempotency.Drop) error,
) error {
	stream, err := tableMethod.Open(ctx, t.log.Transport, transport.To(node), &request)
	if err != nil {
		return err
	}
	defer stream.Close()
	return idempotency.ReadStream(stream, consume)
}

// CopyFrom completes the table through the offset through, from that of the node from.
func (t *Table) CopyFrom(ctx context.Context, from cluster.NodeID, through logpos.Offset) error {
	t.log.Mutex.Lock()
	after := t.log.Unwritten.CopiedThrough
	t.log.Mutex.Unlock()
	request := TableRequest{Partition: t.log.Partition, Selection: idempotency.Selection{After: after, Through: through}}
	if err := t.ReadRemote(ctx, from, request, t.Stored.Merge); err != nil {
		return err
	}
	return t.raiseCopiedThrough(through)
}

// raiseCopiedThrough records that the table is complete through the offset through.
// Its content cannot show that: the newest records of the sender may have expired.
func (t *Table) raiseCopiedThrough(through logpos.Offset) error {
	if err := t.Stored.RaiseThrough(through); err != nil {
		return err
	}
	t.log.Mutex.Lock()
	t.log.Unwritten.CopiedThrough = max(t.log.Unwritten.CopiedThrough, through)
	t.log.Mutex.Unlock()
	return nil
}
