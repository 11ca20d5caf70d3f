package partition

import (
	"context"
	"errors"
	"math"
	"sync"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/transfer"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
	"github.com/torvik/tombline/internal/roles/partition/state"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/store"
)

// failedSpills holds the spills of the replicas whose logs cannot be opened. They may
// have the last copy of records, so storage copies from them until they are destroyed (I4).
type failedSpills struct {
	mutex   sync.Mutex
	byEpoch map[cluster.Epoch]*store.Store
}

func (f *failedSpills) addSpill(epoch cluster.Epoch, spill *store.Store) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.byEpoch == nil {
		f.byEpoch = map[cluster.Epoch]*store.Store{}
	}
	f.byEpoch[epoch] = spill
}

// findSpill returns the spill of the replica with epoch, or nil.
func (f *failedSpills) findSpill(epoch cluster.Epoch) *store.Store {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.byEpoch[epoch]
}

// removeSpills removes and returns the spills whose epochs match.
func (f *failedSpills) removeSpills(matches func(cluster.Epoch) bool) (removed []*store.Store) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for epoch, spill := range f.byEpoch {
		if matches(epoch) {
			removed = append(removed, spill)
			delete(f.byEpoch, epoch)
		}
	}
	return removed
}

// closeSpills implements replicaset.Config.ReleaseFailed.
func (f *failedSpills) closeSpills(isReleased func(cluster.Epoch) bool) (err error) {
	for _, spill := range f.removeSpills(isReleased) {
		err = errors.Join(err, spill.Close())
	}
	return err
}

// addToReports completes the reports of the replicas that cannot be opened.
func (f *failedSpills) addToReports(reports []cluster.ReplicaReport) {
	for index := range reports {
		if spill := f.findSpill(reports[index].Epoch); spill != nil {
			reports[index].IntactSpill = transfer.ListIntactOffsets(spill)
		}
	}
}

// leavesUsableSpill reports whether failure has ended a log replica whose spill is of the history of its partition.
func leavesUsableSpill(failure error) bool {
	return failure != nil && !errors.Is(failure, multiraft.ErrDiverged) && !errors.Is(failure, multiraft.ErrSuperseded)
}

// findFailedSpill returns the spill of the local log replica of partition, if that has failed.
func (h *Host) findFailedSpill(partition cluster.PartitionID) (*store.Store, error) {
	if r, isRunning := h.replicas.Find(partition); isRunning {
		raftFailure := r.log.Group.Status().Failure
		r.log.Mutex.Lock()
		defer r.log.Mutex.Unlock()
		if leavesUsableSpill(errors.Join(r.log.Failure, raftFailure)) {
			return r.spill.Store, nil
		}
	} else if placement := h.View.Map().FindPartition(partition); placement != nil {
		for _, registration := range placement.Log {
			if spill := h.failedSpills.findSpill(registration.Epoch); spill != nil {
				return spill, nil
			}
		}
	}
	return nil, status.Errorf(status.NotFound, "partition %d has no failed log replica on this node", partition)
}

func (h *Host) readFailedOutcomes(_ context.Context, _ cluster.NodeID, request *partitionrpc.FailedOutcomesRequest) (*partitionrpc.Outcomes, error) {
	var table *raftlog.Table
	if r, isRunning := h.replicas.Find(request.Partition); isRunning {
		table = r.table
	} else {
		// Without its log, the replica has nothing but its table.
		log := &raftlog.Log{Node: h.node, Logger: h.env.Logger}
		log.Partition = request.Partition
		log.Unwritten = state.Unwritten{CopiedThrough: math.MaxUint64, ReleasedThrough: math.MaxUint64, DropsListedAfter: math.MaxUint64}
		table = raftlog.NewTable(log, idempotency.NewTable(h.node.Database, request.Epoch))
	}
	outcomes := table.ReadOutcomes(request.Offsets.After, request.Offsets.Through)
	outcomes.Terms = nil // The spill can be ahead of what the replica has applied.
	return outcomes, nil
}
