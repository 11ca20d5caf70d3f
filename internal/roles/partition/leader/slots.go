package leader

import (
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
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

// releaseSlots serves a releaseRequest at the partition that the slots leave.
func (l *Leader) releaseSlots(ctx context.Context, request *releaseRequest) (*partitionrpc.FlushResponse, error) {
	// The destination answers retries from the records that it imports.
	if err := l.checkSecondVoter(); err != nil {
		return nil, err
	}
	if err := l.waitUntilConfirmed(ctx); err != nil {
		return nil, err
	}
	if err := l.confirmLeadership(ctx, 0); err != nil {
		return nil, err
	}
	clusterMap := l.log.View.Map()
	l.log.Mutex.Lock()
	isMapCurrent := clusterMap.GetPlacementVersion() >= l.mapVersion
	l.log.Mutex.Unlock()
	if request.Seal && (!isMapCurrent || !slices.ContainsFunc(clusterMap.Slots, func(assignment cluster.SlotAssignment) bool {
		return assignment.SlotRange == request.Slots && assignment.Partition != l.log.Partition
	})) {
		return nil, status.Errorf(status.Unavailable, "map version %d does not move slots %d to %d out of partition %d",
			clusterMap.GetPlacementVersion(), request.Slots.First, request.Slots.Last, l.log.Partition)
	}
	if request.Seal {
		// The map version keeps a later leader with an older map from opening the slots again.
		data := logentry.EncodeUpdate(logentry.KindUpdate, logentry.Update{MapVersion: clusterMap.GetPlacementVersion(), Seal: &request.Slots})
		if err := l.commit(ctx, data, func() {
			l.openSlots, l.mapVersion = l.openSlots.Remove(request.Slots), max(l.mapVersion, clusterMap.GetPlacementVersion())
			l.sealMapVersion = max(l.sealMapVersion, clusterMap.GetPlacementVersion())
		}); err != nil {
			return nil, err
		}
	}
	l.log.Mutex.Lock()
	defer l.log.Mutex.Unlock()
	return &partitionrpc.FlushResponse{Offset: l.log.State.Offset}, l.log.CheckSuffixesImported()
}

func isMovingFrom(assignment cluster.SlotAssignment, source cluster.PartitionID) bool {
	return assignment.MovingFrom != nil && *assignment.MovingFrom == source
}

// runSlotChanges makes the open slots follow the map, while l lasts.
func (l *Leader) runSlotChanges() {
	for l.ctx.Err() == nil {
		changed := l.log.View.MapChanged()
		clusterMap := l.log.View.Map()
		assignment, found := l.findPendingSlots(clusterMap)
		if !found {
			select {
			case <-changed:
			case <-l.ctx.Done():
			}
		} else if err := l.changeSlots(clusterMap, assignment); err != nil {
			l.log.Logger.Warn("slot move failed and is retried", "error", err)
			_ = platform.Sleep(l.ctx, slotImportRetryDelay)
		}
	}
}

// findPendingSlots returns a range that moves to this partition, or one whose
// move, in either direction, a recovery has lost from the log or from the map.
func (l *Leader) findPendingSlots(clusterMap *cluster.Map) (cluster.SlotAssignment, bool) {
	l.log.Mutex.Lock()
	defer l.log.Mutex.Unlock()
	if clusterMap.GetPlacementVersion() < l.mapVersion {
		return cluster.SlotAssignment{}, false
	}
	for _, assignment := range clusterMap.Slots {
		if assignment.Partition == l.log.Partition {
			if !l.openSlots.Covers(assignment.SlotRange) {
				return assignment, true
			}
		} else if !isMovingFrom(assignment, l.log.Partition) && l.openSlots.Overlaps(assignment.SlotRange) {
			return assignment, true
		}
	}
	return cluster.SlotAssignment{}, false
}

// changeSlots seals the slots of assignment if they belong to another partition.
// Otherwise it copies their idempotency records and opens them.
func (l *Leader) changeSlots(clusterMap *cluster.Map, assignment cluster.SlotAssignment) (err error) {
	slots := assignment.SlotRange
	switch {
	case assignment.Partition != l.log.Partition:
		return l.commitSlots(logentry.Update{MapVersion: clusterMap.GetPlacementVersion(), Seal: &slots})
	case assignment.MovingFrom != nil:
		err = l.importMovingSlots(clusterMap, releaseRequest{Partition: *assignment.MovingFrom, Slots: slots})
	default:
		// The map no longer names the old partition, but that still has the records and may accept more.
		err = l.importFromAllPartitions(clusterMap, slots)
	}
	if err != nil {
		return err
	}
	return l.commitSlots(logentry.Update{MapVersion: clusterMap.GetPlacementVersion(), Open: &slots})
}

// importMovingSlots copies most records before request.Partition seals the slots, so that they are closed only for the remainder.
func (l *Leader) importMovingSlots(clusterMap *cluster.Map, request releaseRequest) error {
	copiedThrough, err := l.importRecords(request, 0)
	if err == nil && partitionrpc.GetRecoveryCount(copiedThrough) > 0 {
		// A recovered log can have lost the records that it had imported. Its own follow again, because the last record of an ID counts.
		if err = l.importFromAllPartitions(clusterMap, request.Slots, request.Partition); err == nil {
			copiedThrough, err = l.importRecords(request, 0)
		}
	}
	if err != nil {
		return err
	}
	request.Seal = true
	sealedThrough, err := l.importRecords(request, copiedThrough)
	if err == nil && partitionrpc.GetRecoveryCount(sealedThrough) != partitionrpc.GetRecoveryCount(copiedThrough) {
		return status.Errorf(status.Unavailable, "the log of partition %d was recovered during the move of its slots", request.Partition)
	}
	return err
}

// importFromAllPartitions seals slots in each other partition that is not among excluded, and commits its records of them.
func (l *Leader) importFromAllPartitions(clusterMap *cluster.Map, slots cluster.SlotRange, excluded ...cluster.PartitionID) error {
	for _, source := range clusterMap.Partitions {
		if source.ID != l.log.Partition && !slices.Contains(excluded, source.ID) {
			if _, err := l.importRecords(releaseRequest{Partition: source.ID, Slots: slots, Seal: true}, 0); err != nil {
				return err
			}
		}
	}
	return nil
}

// commitSlots commits change, unless this leader has sealed slots under a newer map.
func (l *Leader) commitSlots(change logentry.Update) error {
	defer l.log.ReportSoon()
	l.log.Mutex.Lock()
	var proposed *proposal
	err := status.Errorf(status.Unavailable, "the slots of partition %d have moved since map version %d", l.log.Partition, change.MapVersion)
	if change.MapVersion >= l.sealMapVersion {
		if proposed, err = l.proposeLocked(logentry.EncodeUpdate(logentry.KindUpdate, change)); err == nil {
			l.openSlots, l.mapVersion = l.openSlots.Apply(change), max(l.mapVersion, change.MapVersion)
		}
	}
	l.log.Mutex.Unlock()
	if err != nil {
		return err
	}
	return l.waitForProposal(l.ctx, proposed)
}

// importRecords commits the idempotency records of request.Slots that
// request.Partition has logged after the offset after, and returns the offset that they reach.
func (l *Leader) importRecords(request releaseRequest, after logpos.Offset) (through logpos.Offset, err error) {
	var sourceNode cluster.NodeID
	var released *partitionrpc.FlushResponse
	ctx, cancel := context.WithTimeout(l.ctx, releaseTimeout)
	defer cancel()
	if err := l.log.Router.CallLeader(ctx, request.Partition, func(ctx context.Context, leader cluster.NodeID) (err error) {
		sourceNode = leader
		released, err = releaseMethod.Call(ctx, l.log.Transport, transport.To(leader), &request)
		return err
	}); err != nil {
		return 0, err
	}
	selection := idempotency.Selection{After: after, Through: released.Offset, Slots: &request.Slots}
	return released.Offset, l.table.ReadRemote(l.ctx, sourceNode, raftlog.TableRequest{Partition: request.Partition, Selection: selection},
		func(records []idempotency.LoggedRecord, _ []idempotency.Drop) error {
			// Each chunk ends with a cut, so that the log and its memory stay short.
			return l.commitImport(logentry.EncodeImport(records), true)
		})
}
