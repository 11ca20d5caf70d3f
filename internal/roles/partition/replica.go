package partition

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/replicaset"
	"github.com/torvik/tombline/internal/replication/transfer"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/store"
)

// The directories of a log replica, within its own.
const (
	LogDirectoryName   = "wal"
	spillDirectoryName = "spill"
)

// replica is one log replica with its spill.
//
// The lock order is spillSemaphore, mutex, then the locks inside group, spill and table.
// A function whose name ends in Locked requires mutex.
type replica struct {
	admissionWaiters waiterLimiter

	host      *Host
	logger    *slog.Logger
	partition cluster.PartitionID
	epoch     cluster.Epoch
	// recoveryCount is the LogRecoveryCount of the partition at open.
	recoveryCount uint64
	// storedTails is the StoredTails of the partition, which change only with that count.
	storedTails []cluster.OffsetRange
	group       *multiraft.Group
	spill       *store.Store
	repairer    *transfer.Repairer
	table       *idempotency.Table
	// openedTableThrough is the result of table.ReadThrough at open.
	openedTableThrough uint64
	// replacedOffsets is the result of findReplacedOffsets at open.
	replacedOffsets cluster.OffsetRange
	// spillSemaphore admits one writer to the end of the spill.
	spillSemaphore platform.Semaphore
	ctx            context.Context
	cancel         context.CancelFunc
	workers        sync.WaitGroup
	// changed is notified for every change of the fields below except a batch.
	changed platform.Notifier
	// isResent is set once the leader has every batch of a replica that has diverged,
	// and isReplaceable once runDivergenceRepair has finished too.
	isResent, isReplaceable atomic.Bool
	// hasCommonTag is set if term tags show where the log has diverged. A storage replica then repairs itself.
	hasCommonTag atomic.Bool
	// These belong to runDivergenceRepair.
	spillResentThrough, dropsResentThrough uint64
	// isRedundant is set once a released replica has found that the leader has its batches.
	isRedundant atomic.Bool
	uncommitted uncommittedEntries
	// appliedDurable follows state.Durable, for the Raft loop.
	appliedDurable atomic.Uint64
	// unspilledThrough, unless 0, is the end of the range that a follower has no space to spill.
	unspilledThrough atomic.Uint64
	// leaderDurable, unless 0, is a durable offset for runSpillRelease.
	leaderDurable atomic.Uint64

	mutex sync.Mutex
	state state
	// checkpoint is the state that the log starts from. No byte of an earlier entry is on disk.
	checkpoint state
	// strippedThrough is the end of the last range that has a batch without its rows.
	strippedThrough uint64
	// boundaries lists the applied cuts after checkpoint.
	boundaries []boundary
	// uncut collects the batches after the last cut; it is nil while there are none.
	uncut *segmentRange
	// unbuilt lists the cut ranges that neither the spill nor storage holds yet.
	unbuilt []*segmentRange
	// erasures lists the recent erasure entries, which storage replicas have to pass.
	erasures []erasurePosition
	// unbuiltBytes is the memory of uncut and unbuilt. hasUnbuilt is read without the mutex.
	unbuiltBytes int64
	hasUnbuilt   atomic.Bool
	// The idempotency records and drops that table may lack, in log order.
	unwrittenRecords []idempotency.LoggedRecord
	unwrittenDrops   []idempotency.Drop
	// lastDropOffsets has, by erasure sequence, the offset of each last drop after dropsListedAfter and state.Replicated.
	lastDropOffsets  map[uint64]uint64
	dropsListedAfter uint64
	// releasedRecordCount is the number of unwrittenRecords[0] among the records applied since open.
	releasedRecordCount int
	// copiedThrough is an offset through which table holds every record.
	copiedThrough uint64
	// releasedThrough is the offset through which the records have left memory. It
	// exceeds copiedThrough only after table has lost writes; see isTableCompleteLocked.
	releasedThrough uint64
	// reportedStamp is checkpoint.Erased as of the last report at which uncommitted was empty.
	reportedStamp watermark.Stamp
	// leaderSeenAt is when MayHaveDiverged first saw a leader.
	leaderSeenAt time.Time
	// leadership is nil unless this replica leads and has applied all earlier terms.
	leadership *leadership
	// failure is an error that ends the replica; diskError one that may pass.
	failure, diskError error
}

func (h *Host) openReplica(partition *cluster.Partition, registration cluster.Replica, directory string) (*replica, error) {
	fs, table := h.env.FS, idempotency.NewTable(h.database, registration.Epoch)
	isBootstrapped, markerError := table.IsBootstrapped()
	tableThrough, err := table.ReadThrough()
	if err = errors.Join(markerError, err, table.Migrate()); err != nil && h.database.IsDamaged() {
		// The log is intact, so the replica runs with a table that counts as lost.
		isBootstrapped, tableThrough = true, 0
	} else if err != nil {
		return nil, err
	}
	// A log that is missing after its bootstrap is lost. Created anew, it would vote
	// for a replica that lacks committed entries (I5).
	var initialVoters []uint64
	if !isBootstrapped && slices.Contains(partition.InitialVoters, registration.Epoch) {
		initialVoters = convertIDs[uint64](partition.InitialVoters)
	}
	spill, err := h.openSpillStore(partition.ID, registration, directory)
	if err != nil {
		return nil, err
	}
	r := &replica{
		host:               h,
		logger:             h.env.Logger.With("partition", partition.ID, "epoch", registration.Epoch),
		partition:          partition.ID,
		epoch:              registration.Epoch,
		recoveryCount:      partition.LogRecoveryCount,
		storedTails:        partition.StoredTails,
		spill:              spill,
		table:              table,
		openedTableThrough: tableThrough,
		replacedOffsets:    findReplacedOffsets(partition, registration.Epoch, spill.Status().Through, tableThrough),
		spillSemaphore:     platform.NewSemaphore(1),
	}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	initial := newInitialState(partition)
	groupConfig := multiraft.GroupConfig{
		GroupID:        uint64(partition.ID) + 1,
		ReplicaID:      uint64(registration.Epoch),
		Directory:      fs.PathJoin(directory, LogDirectoryName),
		InitialVoters:  initialVoters,
		InitialData:    initial.encode(),
		ResolveNode:    r.resolveNode,
		ListWitnesses:  r.listWitnesses,
		IsRolledBack:   registration.IsRolledBack,
		IsBoundary:     isBoundary,
		IsBacklogged:   func() bool { return r.isBacklogged(followerHeadroomBytes) },
		Standby:        r.getStandbyConfig(),
		RecoveryCount:  partition.LogRecoveryCount,
		IsRecoverySeed: partition.LogRecoverySeed == registration.Epoch,
		StateMachine:   r,

		GetCommittedIndex: r.getRegroupedIndex,
		OnUncommitted:     r.uncommitted.addEntries,
		StoreUncommitted:  r.uncommitted.storeEntries,
	}
	err = r.uncommitted.loadEntries(overwrittenFile{fs: fs, logger: r.logger, directory: directory, recoveryCount: r.recoveryCount})
	hasOverwrittenEntries := len(r.uncommitted.listEntries()) > 0
	if err == nil {
		r.group, err = h.Raft.StartGroup(groupConfig)
	}
	if err != nil {
		r.cancel()
		if leavesUsableSpill(err) && len(transfer.ListIntactOffsets(spill)) > 0 {
			h.failedSpills.addSpill(registration.Epoch, spill)
			return nil, err
		}
		return nil, errors.Join(err, spill.Close())
	}
	h.failedSpills.removeSpills(func(epoch cluster.Epoch) bool { return epoch == r.epoch })
	if err = r.markLostSpill(); err == nil && initialVoters != nil {
		err = table.MarkBootstrapped()
	}
	if err == nil && partition.LogRecoverySeed == r.epoch {
		err = r.deleteRecordsWithoutRows()
	}
	if err != nil {
		return nil, errors.Join(err, r.Close())
	}
	if partition.PreferredLeader == r.epoch && r.group.Status().LastIndex == multiraft.BootstrapIndex {
		r.group.Campaign()
	}
	r.mutex.Lock()
	if r.reportedStamp = r.checkpoint.Erased; hasOverwrittenEntries {
		// The checkpoint may have passed erasures that were waiting for those entries before the restart.
		r.reportedStamp = r.reportedStamp.Min(registration.Floor.Max(h.View.Completed()))
	}
	r.mutex.Unlock()
	r.workers.Go(r.runMaintenance)
	r.workers.Go(r.runSpillRelease)
	r.workers.Go(r.runLeadership)
	r.workers.Go(r.runExpiry)
	r.workers.Go(func() { table.RunIndexer(r.ctx) })
	r.workers.Go(r.refillTable)
	r.workers.Go(r.runDivergenceRepair)
	r.workers.Go(r.runFinalComparison)
	r.workers.Go(r.runOverwriteRepair)
	r.repairer = &transfer.Repairer{
		Logger: r.logger, Transport: h.Transport, View: h.View, Kind: transfer.Spill, Partition: r.partition, Epoch: r.epoch,
		Store: spill, GetRecoveryCount: partitionrpc.GetRecoveryCount, HasOtherHistory: partitionrpc.NewHistoryCheck(r.getHistory),
	}
	r.workers.Go(func() { r.repairer.Run(r.ctx) })
	return r, nil
}

// openSpillStore opens the spill of the replica in directory, unless a failed openReplica has left it open.
func (h *Host) openSpillStore(partition cluster.PartitionID, registration cluster.Replica, directory string) (*store.Store, error) {
	if spill := h.failedSpills.findSpill(registration.Epoch); spill != nil {
		return spill, nil
	}
	return h.Stores.Open(h.env.FS.PathJoin(directory, spillDirectoryName),
		store.Options{Partition: uint32(partition), Floor: registration.Floor.Max(h.View.Completed()), IsDiskLow: h.Disk.IsLow, Spill: true})
}

// markLostSpill marks the offsets as corrupt that the log has dropped for the sake of the spill, and
// that the spill lacks (I4). A repair copies them, and the segments that remain stay in use.
func (r *replica) markLostSpill() error {
	r.mutex.Lock()
	checkpoint := r.checkpoint
	r.mutex.Unlock()
	through := r.spill.Status().Through
	if checkpoint.CutOffset <= max(through, checkpoint.Durable) {
		return nil
	}
	r.logger.Error("files of the spill are lost", "through", through, "expected_through", checkpoint.CutOffset)
	return errors.Join(r.spill.DropThrough(checkpoint.Durable), r.spill.SkipThrough(r.ctx, checkpoint.CutOffset))
}

func convertIDs[To, From ~uint64](ids []From) []To {
	converted := make([]To, len(ids))
	for index, id := range ids {
		converted[index] = To(id)
	}
	return converted
}

func (r *replica) getPlacement() *cluster.Partition {
	return r.host.View.Map().FindPartition(r.partition)
}

// getRegroupedIndex returns the index through which the shards hold the log. A leader
// with a shorter log would use offsets again that no query or round reads any more.
func (r *replica) getRegroupedIndex() uint64 {
	return partitionrpc.GetIndex(r.recoveryCount, r.host.Layouts.Layout().GetFrontier(r.partition))
}

func (r *replica) resolveNode(replicaID uint64) (cluster.NodeID, bool) {
	replicas := r.getPlacement().Log
	index := slices.IndexFunc(replicas, func(candidate cluster.Replica) bool { return uint64(candidate.Epoch) == replicaID })
	if index < 0 {
		return 0, false
	}
	return replicas[index].Node, true
}

// IsOutdated implements replicaset.Instance.
func (r *replica) IsOutdated(partition *cluster.Partition) bool {
	return partition.LogRecoveryCount != r.recoveryCount
}

// Close implements replicaset.Instance.
func (r *replica) Close() error {
	r.cancel()
	r.group.Stop()
	r.workers.Wait()
	r.mutex.Lock()
	r.uncut, r.unbuilt = nil, nil
	r.measureUnbuiltLocked()
	r.mutex.Unlock()
	if errors.Is(r.group.Status().Failure, multiraft.ErrDiverged) {
		defer r.spill.DiscardRemovals()
	}
	if err := r.spill.Close(); err != nil {
		return fmt.Errorf("close spill of partition %d: %w", r.partition, err)
	}
	return nil
}

// mustBeKept reports whether failure is a divergence of a replica that must not be destroyed yet.
func (r *replica) mustBeKept(failure error) bool {
	return errors.Is(failure, multiraft.ErrDiverged) && !r.isReplaceable.Load()
}

// Acknowledge implements replicaset.Consumer.
func (r *replica) Acknowledge() []cluster.Acknowledgement {
	raftStatus := r.group.Status()
	r.mutex.Lock()
	// An overwritten batch may be acknowledged, and an erasure must find its links (I13).
	if len(r.uncommitted.listEntries()) == 0 {
		r.reportedStamp = r.checkpoint.Erased
	}
	logWatermark, failure, diskError := r.reportedStamp, errors.Join(r.failure, raftStatus.Failure), r.diskError
	r.mutex.Unlock()
	_, writeError := r.group.WriteErrors().GetLastingError()
	diskError = cmp.Or(diskError, writeError)
	logCause := replicaset.CauseLagging
	switch {
	case r.mustBeKept(failure):
		logCause = replicaset.CauseDiverged
	case failure != nil:
		logCause = replicaset.CauseCorrupt
	case diskError != nil:
		logCause = replicaset.ClassifyError(diskError)
	case r.host.Disk.IsLow():
		logCause = replicaset.CauseDiskFull
	case raftStatus.Leader == 0:
		logCause = replicaset.CauseNoLeader
	}
	// Every range before the checkpoint is in the spill already or never will be.
	spillWatermark := r.spill.Acknowledge(logWatermark)
	spillCause := replicaset.ExplainStore(r.spill.Set.Status(), !spillWatermark.Covers(logWatermark), logCause)
	return []cluster.Acknowledgement{
		{Kind: cluster.ConsumerLog, Epoch: r.epoch, Watermark: logWatermark, Cause: logCause},
		{Kind: cluster.ConsumerSpill, Epoch: r.epoch, Watermark: spillWatermark, Cause: spillCause},
	}
}

// AddToReport implements replicaset.Consumer.
func (r *replica) AddToReport(report *cluster.Report) {
	raftStatus, spillStatus := r.group.Status(), r.spill.Status()
	r.mutex.Lock()
	current, failure := r.state, errors.Join(r.failure, raftStatus.Failure)
	seedStart := max(r.checkpoint.Durable, r.strippedThrough, spillStatus.Start)
	isTableUsable := r.isTableCompleteLocked() && !r.host.database.IsDamaged()
	if r.leadership != nil {
		report.Leaders = append(report.Leaders, r.describeLeadershipLocked(raftStatus))
	}
	r.mutex.Unlock()

	replicaReport := cluster.ReplicaReport{
		Partition: r.partition, Epoch: r.epoch, Through: current.Offset,
		LastTerm: raftStatus.LastTerm, LastIndex: raftStatus.LastIndex, Voters: convertIDs[cluster.Epoch](raftStatus.Voters),
		RecoveryCount: r.recoveryCount, SpillStart: max(current.Durable, spillStatus.Start), SeedStart: seedStart, StoredBytes: spillStatus.StoredBytes,
		NeedsPeer: !isTableUsable, UnreachableStorage: r.listUnreachableStorage(), DroppedThrough: spillStatus.Start, IsRedundant: r.isRedundant.Load(),
		OverwrittenOffset: r.findOverwrittenOffset(current.Terms),
	}
	// The empty spill of a follower is not updated.
	if spillStatus.Start == spillStatus.Through {
		replicaReport.DroppedThrough = replicaReport.SpillStart
	}
	if failure != nil {
		replicaReport.Failure, replicaReport.HoldsOnlyCopy = failure.Error(), r.mustBeKept(failure)
		replicaReport.IsRolledBack = errors.Is(failure, multiraft.ErrLogLost) && raftStatus.LastIndex > multiraft.BootstrapIndex
	}
	if leavesUsableSpill(failure) {
		replicaReport.IntactSpill = transfer.ListIntactOffsets(r.spill)
	}
	report.AddWriteError(r.epoch, r.group.WriteErrors())
	r.repairer.AddToReport(&replicaReport)
	report.Replicas = append(report.Replicas, replicaReport)
	report.SpillBytes += spillStatus.StoredBytes
	report.PendingCompactionBytes += spillStatus.PendingCompactionBytes
	report.Serving = report.Serving && spillStatus.IntactScrubbed.Covers(r.host.View.Completed())
}

// erasurePosition states that every record above cutOffset was filtered to stamp.
type erasurePosition struct {
	cutOffset uint64
	stamp     watermark.Stamp
}
