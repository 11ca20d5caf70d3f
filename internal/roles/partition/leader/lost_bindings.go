package leader

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
	"github.com/torvik/tombline/internal/roles/partition/recovery"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

// A log recovery can lose a binding whose batch survives in its target. So the recovered partition first fences every
// partition, which then refuses the batches of its earlier bindings, and derives the bindings from their records (I1).

const (
	maxConcurrentRebindCount = 16
	// Batches wait for an import that has started within lateImportDelay, and are then refused.
	lateImportDelay     = 2 * time.Second
	maxNamedSourceCount = 8
	// rebindMarginSeconds covers the differences among the clocks of the leaders.
	rebindMarginSeconds = 60 * 60
)

// fenceRequest asks the leader of Partition for an offset after which it logs no batch that Fence excludes.
type fenceRequest struct {
	Partition cluster.PartitionID `json:"partition"`
	Fence     logentry.Fence      `json:"fence"`
}

var fenceMethod = transport.NewMethod[fenceRequest, partitionrpc.FlushResponse]("partition.fence").WithGate(cluster.DiversionGate)

func (l *Leader) handleFence(ctx context.Context, request *fenceRequest) (*partitionrpc.FlushResponse, error) {
	if err := l.checkSecondVoter(); err != nil {
		return nil, err
	}
	l.log.Mutex.Lock()
	err := l.log.CheckSuffixesImported()
	if err == nil && l.recoveryCount < l.log.RecoveryCount {
		err = status.Errorf(status.Unavailable, "partition %d is being recovered", l.log.Partition)
	}
	l.log.Mutex.Unlock()
	if err != nil {
		return nil, err
	}
	if err := l.commit(ctx, logentry.EncodeUpdate(logentry.KindUpdate, logentry.Update{Fence: &request.Fence}), func() { l.fences = l.fences.Add(&request.Fence) }); err != nil {
		return nil, err
	}
	l.log.Mutex.Lock()
	defer l.log.Mutex.Unlock()
	return &partitionrpc.FlushResponse{Offset: l.log.State.Offset}, nil
}

// checkFenceLocked refuses a batch whose binding may be lost. The map covers a partition that is newer than the fence, or has lost it.
func (l *Leader) checkFenceLocked(binding *protocol.Binding) error {
	if binding == nil {
		return nil
	}
	if owner := l.log.View.Map().FindPartition(binding.Owner); binding.RecoveryCount < l.fences[binding.Owner] || owner != nil && binding.RecoveryCount < owner.LogRecoveryCount {
		return status.Errorf(status.Unavailable, "partition %d was recovered after it had diverted the batch", binding.Owner)
	}
	return nil
}

// describeAwaitedImportLocked names the partitions that an import of bindings has been waiting for since lateImportDelay, or returns "".
func (l *Leader) describeAwaitedImportLocked() string {
	if len(l.awaitedSources) == 0 || time.Since(l.importStartedAt) < lateImportDelay {
		return ""
	}
	sources := slices.Sorted(maps.Keys(l.awaitedSources))
	return fmt.Sprintf("after a recovery, or a restart without its third log replica, its leader must read the batches that it has diverted, and waits for %d partitions, first %v",
		len(sources), sources[:min(len(sources), maxNamedSourceCount)])
}

// checkRecoveredLocked fails while the log waits for idempotency records that storage or other partitions have.
func (l *Leader) checkRecoveredLocked() error {
	if refusal := l.describeAwaitedImportLocked(); refusal != "" {
		return status.Errorf(status.Unavailable, "partition %d: %s", l.log.Partition, refusal)
	}
	return l.log.CheckSuffixesImported()
}

// restoreBindings imports the bindings that recoveries can have lost, and reports whether it has.
func (l *Leader) restoreBindings() (isImported bool) {
	l.log.Mutex.Lock()
	reboundCount := l.log.State.ReboundCount
	l.log.Mutex.Unlock()
	if reboundCount >= l.log.RebindCount {
		return false
	}
	// A map with another count closes the replica.
	if placement := l.log.GetPlacement(); placement.LogRecoveryCount == l.log.RecoveryCount {
		l.importBindingsUntilDone(l.ctx, slices.Min(placement.MayBeLostAfter[reboundCount:]))
		if l.commit(l.ctx, logentry.EncodeUpdate(logentry.KindUpdate, logentry.Update{ReboundCount: l.log.RebindCount}), nil) == nil {
			return true
		}
	}
	<-l.ctx.Done()
	return false
}

// importBindingsUntilDone returns once it has read every partition, or ctx ends. The log has lost nothing through keptOffset.
func (l *Leader) importBindingsUntilDone(ctx context.Context, keptOffset logpos.Offset) {
	clusterMap := l.log.View.Map()
	l.log.Mutex.Lock()
	l.awaitedSources, l.importStartedAt = map[cluster.PartitionID]bool{}, time.Now()
	for index := range clusterMap.Partitions {
		l.awaitedSources[clusterMap.Partitions[index].ID] = true
	}
	l.log.Mutex.Unlock()
	for ctx.Err() == nil {
		err := l.importAwaitedBindings(ctx, clusterMap, keptOffset)
		if err == nil || ctx.Err() != nil {
			break
		}
		l.log.Logger.Warn("the search for the diverted batches of the partition failed and is retried", "error", err)
		_ = platform.Sleep(ctx, slotImportRetryDelay)
	}
	l.log.Mutex.Lock()
	defer l.log.Mutex.Unlock()
	l.awaitedSources = nil
}

// importAwaitedBindings calls importBindings for each of l.awaitedSources, and removes those that succeed.
func (l *Leader) importAwaitedBindings(ctx context.Context, clusterMap *cluster.Map, keptOffset logpos.Offset) error {
	var sources []cluster.PartitionID
	// An entry before the first cut would have an offset of the lost log.
	if err := l.log.Changed.WaitUntil(ctx, func() bool {
		l.log.Mutex.Lock()
		defer l.log.Mutex.Unlock()
		sources = slices.Collect(maps.Keys(l.awaitedSources))
		return l.log.State.RecoveryCount >= l.log.RecoveryCount
	}); err != nil {
		return err
	}
	selection, err := l.selectDivertedBatches(clusterMap, keptOffset)
	if err != nil || len(selection.OriginalSlots) == 0 {
		return err
	}
	var imports errgroup.Group
	imports.SetLimit(maxConcurrentRebindCount)
	for _, source := range sources {
		imports.Go(func() error {
			err := l.importBindings(ctx, source, selection)
			if err == nil {
				l.log.Mutex.Lock()
				defer l.log.Mutex.Unlock()
				delete(l.awaitedSources, source)
			}
			return err
		})
	}
	return imports.Wait()
}

// selectDivertedBatches returns the batches whose bindings can follow keptOffset.
func (l *Leader) selectDivertedBatches(clusterMap *cluster.Map, keptOffset logpos.Offset) (*idempotency.DivertedSelection, error) {
	if _, err := l.table.Write(); err != nil {
		return nil, err
	}
	// Each lost binding, and so its batch, follows the last kept record, unless that is from an import which has not finished.
	lastKept, _, err := l.table.Stored.FindLast(keptOffset)
	for err == nil && lastKept.IsBinding() && lastKept.Offset == 0 {
		lastKept, _, err = l.table.Stored.FindLast(lastKept.LogOffset - 1)
	}
	selection := &idempotency.DivertedSelection{ArrivalSeconds: lastKept.ArrivalSeconds - min(lastKept.ArrivalSeconds, rebindMarginSeconds)}
	for _, assignment := range clusterMap.Slots {
		if assignment.Partition == l.log.Partition || isMovingFrom(assignment, l.log.Partition) {
			selection.OriginalSlots = append(selection.OriginalSlots, assignment.SlotRange)
		}
	}
	return selection, err
}

// importBindings fences source, and commits the missing bindings of its records in diverted.
func (l *Leader) importBindings(ctx context.Context, source cluster.PartitionID, diverted *idempotency.DivertedSelection) error {
	var sourceNode cluster.NodeID
	var fenced *partitionrpc.FlushResponse
	callContext, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	request := &fenceRequest{Partition: source, Fence: logentry.Fence{Owner: l.log.Partition, RecoveryCount: l.log.RecoveryCount}}
	if err := l.log.Router.CallLeader(callContext, source, func(ctx context.Context, leader cluster.NodeID) (err error) {
		sourceNode = leader
		fenced, err = fenceMethod.Call(ctx, l.log.Transport, transport.To(leader), request)
		return err
	}); err != nil {
		return err
	}
	selection := idempotency.Selection{Through: fenced.Offset, Diverted: diverted}
	return l.table.ReadRemote(ctx, sourceNode, raftlog.TableRequest{Partition: source, Selection: selection}, func(records []idempotency.LoggedRecord, _ []idempotency.Drop) error {
		missing, err := l.listMissingBindings(ctx, source, records)
		if err != nil || len(missing) == 0 {
			return err
		}
		return l.commitImport(logentry.EncodeImport(missing), true)
	})
}

// listMissingBindings returns the bindings of the diverted records of source that the table lacks. It replaces another
// binding, which the seed can have from a deposed leader, but no response.
func (l *Leader) listMissingBindings(ctx context.Context, source cluster.PartitionID, records []idempotency.LoggedRecord) (missing []idempotency.LoggedRecord, err error) {
	if _, err := l.table.Write(); err != nil {
		return nil, err
	}
	for index := range records {
		diverted := &records[index].Record
		if recovery.MayBeLost(l.log.View.Map(), source, diverted) {
			continue
		}
		binding := idempotency.NewBinding(diverted.GetOriginalID(), idempotency.GetSlot(diverted.ID), diverted.ArrivalSeconds)
		stored, isStored, err := l.table.Stored.Find(ctx, binding.ID)
		if err != nil {
			return nil, err
		}
		isCurrent := stored.Diversion == binding.Diversion && stored.ArrivalSeconds+idempotency.BindingMarginSeconds >= diverted.ArrivalSeconds
		if isStored && (isCurrent || !stored.IsBinding() && !l.mayBeLost(&stored)) {
			continue
		}
		binding.Partition = l.log.Partition
		missing = append(missing, idempotency.LoggedRecord{Record: binding})
	}
	return missing, nil
}
