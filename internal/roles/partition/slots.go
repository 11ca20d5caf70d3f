package partition

import (
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

const (
	slotImportRetryDelay = 500 * time.Millisecond
	releaseTimeout       = 10 * time.Second
)

// releaseRequest asks the leader of Partition for an offset that covers its
// idempotency records of Slots. With Seal, it first closes Slots permanently.
type releaseRequest struct {
	Partition cluster.PartitionID `json:"partition"`
	Slots     cluster.SlotRange   `json:"slots"`
	Seal      bool                `json:"seal"`
}

var releaseMethod = transport.NewMethod[releaseRequest, partitionrpc.FlushResponse]("partition.release")

// releaseSlots answers a releaseRequest at the partition that the slots leave.
func (r *replica) releaseSlots(ctx context.Context, request *releaseRequest) (*partitionrpc.FlushResponse, error) {
	l, err := r.confirmLeadership(ctx, 0)
	if err != nil {
		return nil, err
	}
	clusterMap := r.host.View.Map()
	r.mutex.Lock()
	isMapCurrent := clusterMap.GetPlacementVersion() >= l.mapVersion
	r.mutex.Unlock()
	if request.Seal && (!isMapCurrent || !slices.ContainsFunc(clusterMap.Slots, func(assignment cluster.SlotAssignment) bool {
		return assignment.SlotRange == request.Slots && assignment.Partition != r.partition
	})) {
		return nil, status.Errorf(status.Unavailable, "map version %d does not move slots %d to %d out of partition %d",
			clusterMap.GetPlacementVersion(), request.Slots.First, request.Slots.Last, r.partition)
	}
	if request.Seal {
		// The map version keeps a later leader with an older map from opening the slots again.
		data := encodeUpdateEntry(kindUpdate, update{MapVersion: clusterMap.GetPlacementVersion(), Seal: &request.Slots})
		if err := r.commit(ctx, l, data, func() {
			l.openSlots, l.mapVersion = l.openSlots.remove(request.Slots), max(l.mapVersion, clusterMap.GetPlacementVersion())
			l.sealMapVersion = max(l.sealMapVersion, clusterMap.GetPlacementVersion())
		}); err != nil {
			return nil, err
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return &partitionrpc.FlushResponse{Offset: r.state.Offset}, r.checkTailsImportedLocked()
}

func isMovingFrom(assignment cluster.SlotAssignment, source cluster.PartitionID) bool {
	return assignment.MovingFrom != nil && *assignment.MovingFrom == source
}

// runSlotChanges makes the open slots follow the map, while l lasts.
func (r *replica) runSlotChanges(l *leadership) {
	for l.ctx.Err() == nil {
		changed := r.host.View.MapChanged()
		clusterMap := r.host.View.Map()
		assignment, found := r.findPendingSlots(l, clusterMap)
		if !found {
			select {
			case <-changed:
			case <-l.ctx.Done():
			}
		} else if err := r.changeSlots(l, clusterMap, assignment); err != nil {
			r.logger.Warn("slot move failed and is retried", "error", err)
			_ = platform.Sleep(l.ctx, slotImportRetryDelay)
		}
	}
}

// findPendingSlots returns a range that moves to this partition, or one whose
// move, in either direction, a recovery has lost from the log or from the map.
func (r *replica) findPendingSlots(l *leadership, clusterMap *cluster.Map) (cluster.SlotAssignment, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if clusterMap.GetPlacementVersion() < l.mapVersion {
		return cluster.SlotAssignment{}, false
	}
	for _, assignment := range clusterMap.Slots {
		if assignment.Partition == r.partition {
			if !l.openSlots.covers(assignment.SlotRange) {
				return assignment, true
			}
		} else if !isMovingFrom(assignment, r.partition) && l.openSlots.overlaps(assignment.SlotRange) {
			return assignment, true
		}
	}
	return cluster.SlotAssignment{}, false
}

// changeSlots seals the slots of assignment if they belong to another partition.
// Otherwise it copies their idempotency records and opens them.
func (r *replica) changeSlots(l *leadership, clusterMap *cluster.Map, assignment cluster.SlotAssignment) (err error) {
	slots := assignment.SlotRange
	switch {
	case assignment.Partition != r.partition:
		return r.commitSlots(l, update{MapVersion: clusterMap.GetPlacementVersion(), Seal: &slots})
	case assignment.MovingFrom != nil:
		// Most records are copied before the old partition seals the slots, so that
		// they are closed only for the remainder.
		var copiedThrough uint64
		request := releaseRequest{Partition: *assignment.MovingFrom, Slots: slots}
		if copiedThrough, err = r.importRecords(l, request, 0); err == nil {
			request.Seal = true
			_, err = r.importRecords(l, request, copiedThrough)
		}
	default:
		// The map no longer names the old partition, but that still has the records and may accept more.
		for _, source := range clusterMap.Partitions {
			if source.ID != r.partition && err == nil {
				_, err = r.importRecords(l, releaseRequest{Partition: source.ID, Slots: slots, Seal: true}, 0)
			}
		}
	}
	if err != nil {
		return err
	}
	return r.commitSlots(l, update{MapVersion: clusterMap.GetPlacementVersion(), Open: &slots})
}

// commitSlots commits change, unless this leader has sealed slots under a newer map.
func (r *replica) commitSlots(l *leadership, change update) error {
	defer r.host.ReportSoon()
	r.mutex.Lock()
	var proposed *proposal
	err := status.Errorf(status.Unavailable, "the slots of partition %d have moved since map version %d", r.partition, change.MapVersion)
	if change.MapVersion >= l.sealMapVersion {
		if proposed, err = r.proposeLocked(l, encodeUpdateEntry(kindUpdate, change)); err == nil {
			l.openSlots, l.mapVersion = l.openSlots.apply(change), max(l.mapVersion, change.MapVersion)
		}
	}
	r.mutex.Unlock()
	if err != nil {
		return err
	}
	return r.waitForProposal(l.ctx, proposed)
}

// importRecords commits the idempotency records of request.Slots that
// request.Partition has logged after the offset after, and returns the offset that they reach.
func (r *replica) importRecords(l *leadership, request releaseRequest, after uint64) (through uint64, err error) {
	var sourceNode cluster.NodeID
	var released *partitionrpc.FlushResponse
	ctx, cancel := context.WithTimeout(l.ctx, releaseTimeout)
	defer cancel()
	if err := r.host.Router.CallLeader(ctx, request.Partition, func(ctx context.Context, leader cluster.NodeID) (err error) {
		sourceNode = leader
		released, err = releaseMethod.Call(ctx, r.host.Transport, transport.To(leader), &request)
		return err
	}); err != nil {
		return 0, err
	}
	selection := idempotency.Selection{After: after, Through: released.Offset, Slots: &request.Slots}
	return released.Offset, r.readRemoteTable(l.ctx, sourceNode, tableRequest{Partition: request.Partition, Selection: selection},
		func(records []idempotency.LoggedRecord, _ []idempotency.Drop) error {
			// Each chunk ends with a cut, so that the log and its memory stay short.
			return r.commit(l.ctx, l, encodeImportEntry(records), func() { l.mustCut = true; l.wakeUp() })
		})
}

// appendMovedMethod is AppendMethod without forwardMoving, because a slot can be closed in both partitions.
var appendMovedMethod = transport.NewMethod[AppendRequest, AppendResponse]("partition.append_moved")

// forwardMoving passes a batch whose slot is closed here to the partition that the slot comes from or
// has moved to, which a caller without the controllers cannot learn. It returns closedError if there is none.
func (r *replica) forwardMoving(ctx context.Context, request *AppendRequest, closedError error) (*AppendResponse, error) {
	slot := idempotency.GetSlot(request.ID)
	assignments := r.host.View.Map().Slots
	index := slices.IndexFunc(assignments, func(assignment cluster.SlotAssignment) bool { return assignment.Contains(slot) })
	forwarded := *request
	switch {
	case index >= 0 && assignments[index].Partition != r.partition:
		forwarded.Partition = assignments[index].Partition
	case index >= 0 && assignments[index].MovingFrom != nil:
		forwarded.Partition = *assignments[index].MovingFrom
	default:
		return nil, closedError
	}
	return callAppendMethod(ctx, r.host.Router, r.host.Transport, appendMovedMethod, &forwarded)
}
