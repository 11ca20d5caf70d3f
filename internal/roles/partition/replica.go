package partition

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/transfer"
	"github.com/torvik/tombline/internal/roles/partition/leader"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
	"github.com/torvik/tombline/internal/roles/partition/recovery"
	"github.com/torvik/tombline/internal/roles/partition/spill"
	"github.com/torvik/tombline/internal/roles/partition/state"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/store"
)

// The directories of a log replica, within its own.
const (
	LogDirectoryName   = "wal"
	spillDirectoryName = "spill"
)

// replica assembles the parts of one log replica, and owns their goroutines.
type replica struct {
	host       *Host
	log        *raftlog.Log
	table      *raftlog.Table
	spill      *spill.Writer
	repairer   *transfer.Repairer
	comparer   *recovery.Comparer
	divergence *recovery.DivergenceRepair
	overwrites *recovery.OverwriteRepair
	// leader is nil unless log.IsLeader. It changes under log.Mutex.
	leader  atomic.Pointer[leader.Leader]
	cancel  context.CancelFunc
	workers sync.WaitGroup
	// openedTableThrough is the offset through which the idempotency table was complete at open.
	openedTableThrough logpos.Offset
	// appliedDurable follows state.State.Durable, for the Raft loop.
	appliedDurable atomic.Uint64
	// reportedStamp is the last acknowledged stamp, which overwritten entries can keep below that of the checkpoint. log.Mutex guards it.
	reportedStamp watermark.Stamp
}

func (h *Host) openReplica(partition *cluster.Partition, registration cluster.Replica, directory string) (*replica, error) {
	h.removals.AbortTask(registration.Epoch)
	table := idempotency.NewTable(h.node.Database, registration.Epoch)
	isBootstrapped, markerError := table.IsBootstrapped()
	tableThrough, err := table.ReadThrough()
	if err = errors.Join(markerError, err, table.Migrate()); err != nil && h.node.Database.IsDamaged() {
		// The log is intact, so the replica runs with a table that counts as lost.
		isBootstrapped, tableThrough = true, 0
	} else if err != nil {
		return nil, err
	}
	// A log that is missing after its bootstrap is lost. Created anew, it would vote
	// for a replica that lacks committed entries (I5).
	var initialVoters []uint64
	if !isBootstrapped && slices.Contains(partition.InitialVoters, registration.Epoch) {
		initialVoters = raftlog.ConvertIDs[uint64](partition.InitialVoters)
	}
	segments, err := h.openSpillStore(partition.ID, registration, directory)
	if err != nil {
		return nil, err
	}
	r := h.newReplica(partition, registration.Epoch, table, tableThrough, segments)
	r.overwrites, err = recovery.OpenOverwriteRepair(r.log, directory, segments, h.Resender)
	r.spill.OnDrop = r.overwrites.KeepDroppedBatches
	r.comparer = recovery.NewComparer(r.log, r.table, r.overwrites)
	r.divergence = recovery.NewDivergenceRepair(r.comparer, segments, h.Resender)
	initial := state.NewInitial(partition)
	groupConfig := multiraft.GroupConfig{
		GroupID:        uint64(partition.ID) + 1,
		ReplicaID:      uint64(registration.Epoch),
		Directory:      h.env.FS.PathJoin(directory, LogDirectoryName),
		InitialVoters:  initialVoters,
		InitialData:    initial.Encode(),
		ResolveNode:    r.log.ResolveNode,
		ListWitnesses:  r.listWitnesses,
		IsRolledBack:   registration.IsRolledBack,
		IsBoundary:     logentry.IsBoundary,
		IsBacklogged:   func() bool { return r.spill.IsBacklogged(spill.FollowerHeadroomBytes) },
		Standby:        r.getStandbyConfig(),
		RecoveryCount:  partition.LogRecoveryCount,
		IsRecoverySeed: partition.LogRecoverySeed == registration.Epoch,
		StateMachine:   r,

		MaxRecoveryIndex:  recovery.FindMaxSeedIndex(partition),
		GetCommittedIndex: r.getRegroupedIndex,
		OnUncommitted:     r.overwrites.AddEntries,
		StoreUncommitted:  r.overwrites.Uncommitted.StoreEntries,
	}
	if err == nil && groupConfig.IsRecoverySeed {
		err = r.overwrites.KeepReplacedEntries(partition, groupConfig.Directory)
	}
	if err == nil {
		_ = r.overwrites.KeepLoggedBatches(groupConfig.Directory) // StartGroup reports unreadable files.
	}
	if err == nil {
		r.log.Group, err = h.Raft.StartGroup(groupConfig)
	}
	if err != nil {
		r.cancel()
		if leavesUsableSpill(err) && len(transfer.ListIntactOffsets(segments)) > 0 {
			h.failedSpills.addSpill(registration.Epoch, segments)
			return nil, err
		}
		return nil, errors.Join(err, segments.Close())
	}
	h.failedSpills.removeSpills(func(epoch cluster.Epoch) bool { return epoch == r.log.Epoch })
	if err = r.spill.MarkLostOffsets(); err == nil && initialVoters != nil {
		err = table.MarkBootstrapped()
	}
	if err == nil && partition.LogRecoverySeed == r.log.Epoch {
		err = r.table.DeleteRecordsWithoutRows(segments.Status().Through)
	}
	if err != nil {
		return nil, errors.Join(err, r.Close())
	}
	if partition.PreferredLeader == r.log.Epoch && r.log.Group.Status().LastIndex == multiraft.BootstrapIndex {
		r.log.Group.Campaign()
	}
	r.log.Mutex.Lock()
	// The group is running, and reports its entries before a snapshot replaces them and the checkpoint. So this order misses none.
	if r.reportedStamp = r.log.Checkpoint.Erased; r.overwrites.HasEntries() {
		// The checkpoint may have passed erasures that were waiting for those entries, or for the removal of their log files.
		r.reportedStamp = r.reportedStamp.Min(registration.MinWatermark.Max(h.View.Completed()))
	}
	r.log.Mutex.Unlock()
	r.startWorkers()
	r.workers.Go(func() { r.overwrites.RunStorageWatch(groupConfig.Directory) })
	return r, nil
}

func (h *Host) newReplica(partition *cluster.Partition, epoch cluster.Epoch, table *idempotency.Table, tableThrough logpos.Offset, segments *store.Store) *replica {
	log := &raftlog.Log{Node: h.node, Logger: h.env.Logger.With("partition", partition.ID, "epoch", epoch), Epoch: epoch}
	log.Config = state.Config{
		Partition: partition.ID, RecoveryCount: partition.LogRecoveryCount, RebindCount: partition.RebindCount, StorageSuffixes: partition.StorageSuffixes,
		ReplacedOffsets: state.FindReplacedOffsets(partition, epoch, segments.Status().Through, tableThrough),
	}
	r := &replica{host: h, log: log, table: raftlog.NewTable(log, table), openedTableThrough: tableThrough}
	r.spill = spill.NewWriter(log, r.table, segments, h.spillLimits)
	log.Context, r.cancel = context.WithCancel(context.Background())
	return r
}

func (r *replica) startWorkers() {
	log := r.log
	r.repairer = &transfer.Repairer{
		Logger: log.Logger, Transport: log.Transport, View: log.View, Kind: transfer.Spill, Partition: log.Partition, Epoch: log.Epoch,
		Store: r.spill.Store, GetRecoveryCount: partitionrpc.GetRecoveryCount, HasOtherHistory: partitionrpc.NewHistoryCheck(log.ReadHistory),
	}
	for _, run := range []func(){
		r.runLeaders,
		r.spill.RunMaintenance,
		r.spill.RunRelease,
		func() { r.repairer.Run(log.Context) },
		r.table.RunExpiry,
		func() { r.table.Stored.RunIndexer(log.Context) },
		func() { r.table.Refill(r.failIfStored) },
		r.comparer.RunFinalComparison,
		func() { r.divergence.Run(r.host.quarantineWhenRedundant) },
		r.overwrites.Run,
	} {
		r.workers.Go(run)
	}
}

// runLeaders starts the periodic work of each term that the replica leads.
func (r *replica) runLeaders() {
	var started, current *leader.Leader
	for r.log.Changed.WaitUntil(r.log.Context, func() bool {
		current = r.leader.Load()
		return current != nil && current != started
	}) == nil {
		started = current
		r.workers.Go(current.Run)
	}
}

// openSpillStore opens the spill of the replica in directory, unless a failed openReplica has left it open.
func (h *Host) openSpillStore(partition cluster.PartitionID, registration cluster.Replica, directory string) (*store.Store, error) {
	if segments := h.failedSpills.findSpill(registration.Epoch); segments != nil {
		return segments, nil
	}
	return h.Stores.Open(h.env.FS.PathJoin(directory, spillDirectoryName),
		store.Options{Partition: uint32(partition), MinWatermark: registration.MinWatermark.Max(h.View.Completed()), IsDiskLow: h.Disk.IsLow, Spill: true})
}

// getRegroupedIndex returns the index through which the shards hold the log. A leader
// with a shorter log would use offsets again that no query or round reads any more.
func (r *replica) getRegroupedIndex() logpos.Index {
	return partitionrpc.GetIndex(r.log.RecoveryCount, r.log.Layouts.Layout().GetFrontier(r.log.Partition))
}

// listWitnesses returns the storage nodes of the partition that have no log replica of it.
func (r *replica) listWitnesses() (nodes []cluster.NodeID) {
	placement := r.log.GetPlacement()
	for _, storage := range placement.Storage {
		if !slices.ContainsFunc(placement.Log, func(member cluster.Replica) bool { return member.Node == storage.Node }) {
			nodes = append(nodes, storage.Node)
		}
	}
	return nodes
}

func (r *replica) handleFirstTerm(context.Context, *cluster.PartitionID) (*uint64, error) {
	return new(r.log.Group.Status().FirstLeaderTerm), nil
}

func (r *replica) handleCheck(context.Context, *cluster.PartitionID) (*protocol.CheckReplicaResponse, error) {
	// Entries are reported before they are overwritten, so this order misses none.
	raftStatus := r.log.Group.Status()
	return &protocol.CheckReplicaResponse{FirstLeaderTerm: raftStatus.FirstLeaderTerm, LastTerm: raftStatus.LastTerm, HasUnsentBindings: r.overwrites.HasBindings()}, raftStatus.Failure
}

// IsOutdated implements replicaset.Instance.
func (r *replica) IsOutdated(partition *cluster.Partition) bool {
	return partition.LogRecoveryCount != r.log.RecoveryCount
}

// Close implements replicaset.Instance.
func (r *replica) Close() error {
	r.cancel()
	r.log.Group.Stop()
	r.workers.Wait()
	r.log.Mutex.Lock()
	r.log.Uncut, r.log.Unbuilt = nil, nil
	r.spill.MeasureUnbuiltLocked()
	r.log.Mutex.Unlock()
	if errors.Is(r.log.Group.Status().Failure, multiraft.ErrDiverged) {
		defer r.spill.Store.DiscardRemovals()
	}
	if err := r.spill.Store.Close(); err != nil {
		return fmt.Errorf("close spill of partition %d: %w", r.log.Partition, err)
	}
	return nil
}
