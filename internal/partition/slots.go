package partition

import (
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/cluster"
	"github.com/torvik/tombline/internal/idempotency"
	"github.com/torvik/tombline/internal/platform"
	"github.com/torvik/tombline/internal/status"
	"github.com/torvik/tombline/internal/transport"
)

const (
	slotImportRetryDelay = 500 * time.Millisecond
	releaseTimeout       = 10 * time.Second
)

// releaseRequest asks the leader of Partition for an offset that covers its
// idempotency records of Slots. With Seal, it first closes Slots for good.
type releaseRequest struct {
	Partition cluster.PartitionID `json:"partition"`
	Slots     cluster.SlotRange   `json:"slots"`
	Seal      bool                `json:"seal"`
}

var releaseMethod = transport.NewMethod[releaseRequest, FlushResponse]("partition.release")

// releaseSlots answers a releaseRequest at the partition that the slots leave.
func (r *replica) releaseSlots(ctx context.Context, request *releaseRequest) (*FlushResponse, error) {
	l, err := r.confirmLeadership(ctx, 0)
	if err != nil {
		return nil, err
	}
	clusterMap := r.host.View.Map()
	r.mutex.Lock()
	isMapCurrent := clusterMap.Version >= l.mapVersion
	r.mutex.Unlock()
	if !isMapCurrent || !slices.ContainsFunc(clusterMap.Slots, func(assignment cluster.SlotAssignment) bool {
		return assignment.SlotRange == request.Slots && assignment.MovingFrom != nil && *assignment.MovingFrom == r.partition
	}) {
		return nil, status.Errorf(status.Unavailable, "map version %d does not move slots %d to %d out of partition %d",
			clusterMap.Version, request.Slots.First, request.Slots.Last, r.partition)
	}
	if request.Seal {
		// The map version keeps a later leader with an older map from opening the slots again.
		data := encodeUpdateEntry(kindUpdate, update{MapVersion: clusterMap.Version, Seal: &request.Slots})
		if err := r.commit(ctx, l, data, func() {
			l.openSlots, l.mapVersion = l.openSlots.remove(request.Slots), max(l.mapVersion, clusterMap.Version)
		}); err != nil {
			return nil, err
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return &FlushResponse{Offset: r.state.Offset}, nil
}

// runSlotImports opens each range of slots that the map moves to this partition, while l lasts.
func (r *replica) runSlotImports(l *leadership) {
	for l.ctx.Err() == nil {
		changed := r.host.View.MapChanged()
		assignment, found := r.findPendingImport(l)
		if !found {
			select {
			case <-changed:
			case <-l.ctx.Done():
			}
		} else if err := r.importSlots(l, assignment); err != nil {
			r.logger.Warn("slot move failed and is retried", "error", err)
			_ = platform.Sleep(l.ctx, slotImportRetryDelay)
		}
	}
}

func (r *replica) findPendingImport(l *leadership) (cluster.SlotAssignment, bool) {
	clusterMap := r.host.View.Map()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, assignment := range clusterMap.Slots {
		if assignment.Partition == r.partition && assignment.MovingFrom != nil && clusterMap.Version >= l.mapVersion && !l.openSlots.covers(assignment.SlotRange) {
			return assignment, true
		}
	}
	return cluster.SlotAssignment{}, false
}

// importSlots copies the idempotency records of assignment and opens its slots.
// Most records are copied before the old partition seals the slots, so that
// they are closed only for the remainder.
func (r *replica) importSlots(l *leadership, assignment cluster.SlotAssignment) error {
	source, slots := *assignment.MovingFrom, assignment.SlotRange
	var copiedThrough uint64
	for _, seal := range []bool{false, true} {
		var sourceNode cluster.NodeID
		var released *FlushResponse
		ctx, cancel := context.WithTimeout(l.ctx, releaseTimeout)
		err := r.host.Router.CallLeader(ctx, source, func(ctx context.Context, leader cluster.NodeID) (err error) {
			sourceNode = leader
			released, err = releaseMethod.Call(ctx, r.host.Transport, transport.To(leader), &releaseRequest{Partition: source, Slots: slots, Seal: seal})
			return err
		})
		cancel()
		if err != nil {
			return err
		}
		request := tableRequest{Partition: source, Selection: idempotency.Selection{After: copiedThrough, Through: released.Offset, Slots: &slots}}
		if err := r.readRemoteTable(l.ctx, sourceNode, request, func(records []idempotency.LoggedRecord, _ []idempotency.Drop) error {
			// Each chunk ends with a cut, so that the log and its memory stay short.
			return r.commit(l.ctx, l, encodeImportEntry(records), func() { l.mustCut = true; l.wakeUp() })
		}); err != nil {
			return err
		}
		copiedThrough = released.Offset
	}
	err := r.commit(l.ctx, l, encodeUpdateEntry(kindUpdate, update{Open: &slots}), func() { l.openSlots = l.openSlots.add(slots) })
	r.host.ReportSoon()
	return err
}

// forwardMoving passes a batch whose slot is not open here yet to the partition
// that the slot comes from. It returns closedError if the slot is not moving here.
func (r *replica) forwardMoving(ctx context.Context, request *AppendRequest, closedError error) (response *AppendResponse, err error) {
	slot := idempotency.GetSlot(request.ID)
	assignments := r.host.View.Map().Slots
	index := slices.IndexFunc(assignments, func(assignment cluster.SlotAssignment) bool { return assignment.Contains(slot) })
	if index < 0 || assignments[index].Partition != r.partition || assignments[index].MovingFrom == nil {
		return nil, closedError
	}
	forwarded := *request
	forwarded.Partition = *assignments[index].MovingFrom
	err = r.host.Router.CallLeader(ctx, forwarded.Partition, func(ctx context.Context, leader cluster.NodeID) (err error) {
		response, err = AppendMethod.Call(ctx, r.host.Transport, transport.To(leader), &forwarded)
		return err
	})
	return response, err
}
