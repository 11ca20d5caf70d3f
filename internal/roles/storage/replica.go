package storage

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/diskspace"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/replicaset"
	"github.com/torvik/tombline/internal/replication/transfer"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/store"
)

const (
	// currentInterval is how long a confirmation by the leader lasts. With the
	// leader's own limits it keeps every record queryable within 30 seconds.
	currentInterval = 8 * time.Second
	// catchUpTimeout is how long a query waits for an offset that another replica has shown.
	catchUpTimeout = 300 * time.Millisecond
	pollTimeout    = 10 * time.Second
	// minPeerReadTimeout doubles at each timeout, because a peer scrubs a segment before it sends the first byte.
	minPeerReadTimeout = 10 * time.Second
	minRetryDelay      = 50 * time.Millisecond
	maxRetryDelay      = time.Second
	// A replica with minBacklogSpan of arrivals above the frontier supplies a round without further segments.
	minBacklogSpan = layout.LookaheadMargin + 30*time.Second
)

var errDiskLow = errors.New("the free space of the disk is reserved for erasures and rounds")

// replica is one storage replica.
type replica struct {
	host      *Host
	logger    *slog.Logger
	partition cluster.PartitionID
	epoch     cluster.Epoch
	store     *store.Store
	repairer  *transfer.Repairer
	cancel    context.CancelFunc
	workers   sync.WaitGroup
	// advanced is notified after each step of the pull loop.
	advanced platform.Notifier
	// spillStart is the start of the spill of the leader at the last poll.
	spillStart  atomic.Uint64
	writeErrors diskspace.ErrorTracker
	// outcomes describes the log entries that store has taken or is about to take.
	outcomes      *outcomeFiles
	outcomeExpiry outcomeExpiry
	// hasDiverged is set until repairDivergence succeeds. It has resent the batches through resentThrough.
	hasDiverged   atomic.Bool
	resentThrough logpos.Offset
	// lastSource has supplied the last segment from a peer, and is asked first: a peer that is cut off or hangs
	// would cost a timeout for each segment. Only the pull loop uses it and peerTimeoutCount.
	lastSource       cluster.NodeID
	peerTimeoutCount int
	// isUncompared is set if store had segments at open, until a leader has answered a poll.
	isUncompared atomic.Bool

	mutex sync.Mutex
	// passed is the stamp of the last erasure entry that the replica has consumed.
	passed watermark.Stamp
	// confirmedAt is a time at which the leader's spill was current and held nothing that the replica lacks.
	confirmedAt time.Time
	// comparedAt is the start of the last poll that has found no divergence.
	comparedAt time.Time
	// inputCause says why the replica does not advance.
	inputCause string
}

func (h *Host) openReplica(placement *cluster.Partition, registration cluster.Replica, directory string) (*replica, error) {
	h.comparisons.AbortTask(registration.Epoch)
	segments, err := h.Stores.Open(directory, store.Options{
		Partition:    uint32(placement.ID),
		MinWatermark: registration.MinWatermark.Max(h.View.Completed()), Retention: h.Retention, GetExpiryTime: h.Clock.GetExpiryTime,
		MayExpire:       h.newExpiryCheck(placement.ID),
		IsDiskLow:       h.Disk.IsLow,
		DefersMerges:    h.IsRegrouping,
		MergeSeed:       uint64(placement.ID) + 1,
		ChooseMergePeer: func(offsets store.Range) store.MergePeer { return h.chooseMergePeer(placement.ID, offsets) },
	})
	if err != nil {
		return nil, err
	}
	outcomes, err := openOutcomeFiles(h.env.FS, directory)
	if err != nil {
		return nil, errors.Join(err, segments.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	r := &replica{
		host: h, logger: h.env.Logger.With("partition", placement.ID, "epoch", registration.Epoch),
		partition: placement.ID, epoch: registration.Epoch, store: segments, outcomes: outcomes, cancel: cancel, inputCause: replicaset.CauseLagging,
	}
	r.isUncompared.Store(outcomes.history.Through > segments.Status().Start)
	r.repairer = &transfer.Repairer{
		Logger: r.logger, Transport: h.Transport, View: h.View, Kind: transfer.Storage, Partition: r.partition, Epoch: r.epoch,
		Store: segments, Limiter: h.RebuildLimiter, Layouts: h.Layouts, GetRecoveryCount: partitionrpc.GetRecoveryCount, ConfirmStorage: r.confirmRepairSource,
		HasOtherHistory: partitionrpc.NewHistoryCheck(outcomes.getHistory),
	}
	r.workers.Go(func() { r.runPull(ctx) })
	r.workers.Go(func() { r.followFrontier(ctx) })
	r.workers.Go(func() { r.repairer.Run(ctx) })
	return r, nil
}

// chooseMergePeer returns the replica whose turn it is to merge offsets, or nil if
// it is this node's. The turn is a hash of the start of offsets, so the replicas
// agree without a message and each does an equal share.
func (h *Host) chooseMergePeer(id cluster.PartitionID, offsets store.Range) store.MergePeer {
	// At a log recovery, one replica can have records that the other lacks.
	if partitionrpc.GetRecoveryCount(offsets.After) != partitionrpc.GetRecoveryCount(offsets.Through) {
		return nil
	}
	nodes := h.View.Map().FindPartition(id).ListStorageNodes()
	if len(nodes) == 0 {
		return nil
	}
	turn := xxh3.HashSeed(binary.LittleEndian.AppendUint64(nil, uint64(offsets.After)), uint64(id))
	node := nodes[turn%uint64(len(nodes))]
	if node == h.Transport.LocalID() || h.View.IsDown(node) {
		return nil
	}
	return transfer.SourceReplica{Transport: h.Transport, Kind: transfer.Storage, Node: node, Partition: id, Confirm: confirmSourceReplica}
}

// IsOutdated implements replicaset.Instance.
func (r *replica) IsOutdated(*cluster.Partition) bool { return false }

// Close implements replicaset.Instance.
func (r *replica) Close() error {
	r.cancel()
	r.workers.Wait()
	r.outcomes.closeFile()
	return r.store.Close()
}

// Acknowledge implements replicaset.Consumer.
func (r *replica) Acknowledge() []cluster.Acknowledgement {
	r.mutex.Lock()
	passed, inputCause := r.passed, r.inputCause
	r.mutex.Unlock()
	return replicaset.AcknowledgeSegments(r.store.Set, r.epoch, passed, inputCause)
}

// AddToReport implements replicaset.Consumer.
func (r *replica) AddToReport(report *cluster.Report) {
	spillStart, storeStatus := r.spillStart.Load(), r.store.Status()
	replicaReport := cluster.ReplicaReport{
		Partition: r.partition, Epoch: r.epoch, Through: storeStatus.Through, StoredBytes: storeStatus.StoredBytes, CaughtUp: r.isCurrent(),
		NeedsPeer: storeStatus.Through < logpos.Offset(spillStart), DroppedThrough: storeStatus.Start, OutcomesAfter: min(r.outcomes.getFirstOffset(), storeStatus.Through),
		LastTerm: r.outcomes.getHistory().Terms.FindTerm(storeStatus.Through).Number,
	}
	report.AddWriteError(r.epoch, &r.writeErrors)
	r.repairer.AddToReport(&replicaReport)
	report.Replicas = append(report.Replicas, replicaReport)
	report.StoredBytes += storeStatus.StoredBytes
	report.PendingCompactionBytes += storeStatus.PendingCompactionBytes
	if r.host.IsRegrouping {
		// Each segment awaits its round or its removal.
		report.PendingCompactionBytes += storeStatus.StoredBytes
	}
	report.Serving = report.Serving && storeStatus.IntactScrubbed.Covers(r.host.View.Completed())
}

func (r *replica) isCurrent() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return time.Since(r.confirmedAt) < currentInterval
}

func (r *replica) getPassed() watermark.Stamp {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.passed
}

func (r *replica) raisePassed(stamp watermark.Stamp) {
	r.mutex.Lock()
	hasRisen := !r.passed.Covers(stamp)
	r.passed = r.passed.Max(stamp)
	r.mutex.Unlock()
	if hasRisen {
		r.host.ReportSoon()
	}
}

// listPeers returns the active replicas and, if crossesRecovery, then the joining ones. A joining replica
// may have copied records that the log or the other replicas have lost, and discovery reads one copy for all.
func (r *replica) listPeers(crossesRecovery bool) []transfer.SourceReplica {
	replicas := r.host.View.Map().FindPartition(r.partition).Storage
	peers := transfer.Storage.ListSourceReplicas(r.host.Transport, r.partition, replicas)
	for _, peer := range replicas {
		if crossesRecovery && peer.State == cluster.ReplicaJoining && peer.Epoch != r.epoch {
			peers = append(peers, transfer.SourceReplica{Transport: r.host.Transport, Kind: transfer.Storage, Node: peer.Node, Partition: r.partition})
		}
	}
	for index := range peers {
		peers[index].Limiter, peers[index].Layouts, peers[index].Confirm = r.host.RebuildLimiter, r.host.Layouts, confirmSourceReplica
	}
	return peers
}

// followFrontier drops the rows that the shards hold, until ctx ends.
func (r *replica) followFrontier(ctx context.Context) {
	layout.FollowAfterGrace(ctx, r.host.Layouts, func(settled *layout.Layout) {
		for !r.isCompared() || r.store.DropThrough(settled.GetFrontier(r.partition)) != nil {
			if platform.Sleep(ctx, maxRetryDelay) != nil {
				return
			}
		}
	})
}

func (r *replica) runPull(ctx context.Context) {
	backoff := platform.Backoff{Min: minRetryDelay, Max: maxRetryDelay}
	for hasCheckedOutcomes := false; ctx.Err() == nil; {
		attemptedAt := time.Now()
		cause, err := r.pull(ctx)
		if cause == replicaset.CauseDiskFull || cause == replicaset.CauseIOError {
			r.writeErrors.RecordResult("pull", err)
		} else {
			r.writeErrors.RecordResult("pull", nil)
		}
		r.advanced.Notify()
		r.mutex.Lock()
		r.inputCause = cause
		r.mutex.Unlock()
		if err == nil {
			hasCheckedOutcomes = false
			backoff.Reset()
			continue
		}
		// A recovery may follow, and states which idempotency records it can import.
		if cause == replicaset.CauseNoLeader && ctx.Err() == nil && time.Since(attemptedAt) >= pollTimeout && !hasCheckedOutcomes {
			hasCheckedOutcomes = true
			r.outcomes.findDamage()
		}
		// One line for each run of failures, once it is more than a passing race.
		if backoff.IsLastBelowMax() && ctx.Err() == nil {
			r.logger.Warn("storage replica cannot advance", "error", err)
		}
		_ = platform.Sleep(ctx, backoff.Next())
	}
}

// pull reports the durable offset to the leader and copies at most one segment.
// It returns the cause that holds the replica back if it is behind.
func (r *replica) pull(ctx context.Context) (cause string, err error) {
	// The leader would take the offset of another history for a copy of its own records (I4).
	if r.host.MayHaveDiverged != nil && r.host.MayHaveDiverged(r.partition) {
		return replicaset.CauseNoLeader, errors.New("no leader has confirmed the local log replica")
	}
	placement := r.host.View.Map().FindPartition(r.partition)
	// A replica copies neither lost rows nor those that the shards hold.
	start := max(placement.LostThrough, r.host.Layouts.Layout().GetFrontier(r.partition))
	dropped := placement.LostThrough
	isCompared := r.isCompared()
	if r.store.Status().Through < start && isCompared {
		dropped = start
	}
	if err := r.store.DropThrough(dropped); err != nil {
		return replicaset.ClassifyError(err), err
	}
	through, polledAt := r.store.Status().Through, time.Now()
	leader, spill, err := r.pollLeader(ctx, partitionrpc.PollRequest{Through: through, History: r.outcomes.history, Wait: r.isCurrent()})
	if err != nil {
		return replicaset.CauseNoLeader, errors.Join(err, r.copyFailedSpills(ctx))
	}
	if spill.DivergedAfter != nil {
		return replicaset.CauseLagging, r.repairDivergence(ctx, *spill.DivergedAfter)
	}
	// A recovery of the log can end a divergence too.
	r.hasDiverged.Store(false)
	r.isUncompared.Store(false)
	r.mutex.Lock()
	r.comparedAt = polledAt
	r.mutex.Unlock()
	if !isCompared && through < start {
		return replicaset.CauseLagging, nil
	}
	r.raisePassed(spill.Passed)
	r.spillStart.Store(uint64(spill.Start))

	if spill.Through > through {
		if !r.canTakeSegment(start) {
			// Space may be freed only by expiry. Erasures need not wait: each later segment is scrubbed to the floor (I7).
			if description, err := describeSourceReplica(ctx, r.getSpill(leader)); err == nil {
				r.raisePassed(description.MinWatermark)
			}
			return replicaset.CauseDiskFull, errDiskLow
		}
		if spill.Outcomes != nil {
			expired := r.outcomeExpiry.findExpiredOffset(r.outcomes, r.host.Clock.GetExpiryTime().Add(-min(outcomeRetention, r.host.Retention.Get())))
			if err := errors.Join(r.outcomes.dropThrough(min(spill.Replicated, expired), minOutcomeFileCount), r.outcomes.appendOutcomes(spill.Outcomes)); err != nil {
				return replicaset.ClassifyError(err), err
			}
			if spill.Outcomes.Through < spill.Through {
				return replicaset.CauseLagging, nil
			}
		}
		// A peer holds what the spill has dropped, and may hold what a log recovery has lost.
		// The offsets show a recovery even while the map of this node does not.
		crossesRecovery := placement.MayHaveStorageBeyond(through, partitionrpc.GetRecoveryCount(through), partitionrpc.GetRecoveryCount(spill.Through))
		if through < placement.GapThrough {
			return replicaset.CauseLagging, r.crossGap(ctx, placement)
		}
		if spill.Start > through || crossesRecovery {
			err = r.copyFromPeer(ctx, r.listPeers(crossesRecovery), spill.Start > through)
		}
		if err == nil && r.store.Status().Through == through {
			err = r.copyFromSpill(ctx, leader, spill.Through)
		}
	}
	if spill.Current && r.store.Status().Through >= spill.Through {
		r.mutex.Lock()
		r.confirmedAt = polledAt
		r.mutex.Unlock()
	} else if err == nil && spill.Through <= through {
		// The leader is building its first segment, and a poll would return at once.
		_ = platform.Sleep(ctx, minRetryDelay)
	}
	// The errors of a peer arrive as a status.Error.
	if _, isLocal := errors.AsType[*fs.PathError](err); isLocal || errors.Is(err, syscall.ENOSPC) {
		return replicaset.ClassifyError(err), err
	}
	return replicaset.CauseLagging, err
}

// crossGap copies a segment from a peer, or else appends an empty one for the offsets that a recovery has given up.
func (r *replica) crossGap(ctx context.Context, placement *cluster.Partition) error {
	through := r.store.Status().Through
	if err := r.copyFromPeer(ctx, r.listPeers(true), through < placement.GapAfter); err != nil || r.store.Status().Through > through {
		return err
	}
	snapshot, arrival := r.store.Snapshot(), r.host.Clock.Now()
	// Rounds expect arrivals to rise with the offsets.
	if parts := snapshot.ListParts(snapshot.Start()); len(parts) > 0 {
		arrival = time.Unix(0, int64(parts[len(parts)-1].Arrival))
	}
	snapshot.Release()
	return r.store.Build(ctx, nil, store.Range{After: through, Through: placement.GapThrough}, watermark.Stamp{}, arrival, 0)
}

// canTakeSegment reports whether the disk has space for a further segment. A round frees its input only
// after it has written its runs, so a backlog above frontier leaves it a second reserve.
func (r *replica) canTakeSegment(frontier logpos.Offset) bool {
	if disk := r.host.Disk; disk.IsLow() || !r.host.IsRegrouping || disk.SpareBytes() > disk.ReserveBytes() {
		return !disk.IsLow()
	}
	snapshot := r.store.Snapshot()
	defer snapshot.Release()
	parts := snapshot.ListParts(frontier)
	return len(parts) == 0 || parts[len(parts)-1].Arrival-parts[0].Arrival < minBacklogSpan
}

func (r *replica) getSpill(leader cluster.NodeID) transfer.SourceReplica {
	return transfer.SourceReplica{Transport: r.host.Transport, Kind: transfer.Spill, Node: leader, Partition: r.partition}
}

func describeSourceReplica(ctx context.Context, sourceReplica transfer.SourceReplica) (*transfer.Description, error) {
	ctx, cancel := context.WithTimeout(ctx, maxRetryDelay)
	defer cancel()
	return sourceReplica.Describe(ctx)
}

// pollLeader completes request with the identity and the stamp of r, and sends it.
func (r *replica) pollLeader(ctx context.Context, request partitionrpc.PollRequest) (leader cluster.NodeID, response *partitionrpc.PollResponse, err error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	err = r.host.Router.CallLeader(ctx, r.partition, func(ctx context.Context, candidate cluster.NodeID) (err error) {
		request.Partition, request.Epoch, request.Passed = r.partition, r.epoch, r.getPassed()
		leader = candidate
		response, err = partitionrpc.PollMethod.Call(ctx, r.host.Transport, transport.To(candidate), &request)
		return err
	})
	return leader, response, err
}

// copyFromSpill copies the next segment, which ends at or before through, from the spill of leader.
func (r *replica) copyFromSpill(ctx context.Context, leader cluster.NodeID, through logpos.Offset) error {
	copyErr := r.getSpill(leader).CopyNext(ctx, r.store, through, r.getPassed())
	if copyErr == nil {
		return nil
	}
	// A corrupt segment may wait for an operator. The spill has passed the erasure entries
	// through its floor, so those erasures need not wait too.
	if description, err := describeSourceReplica(ctx, r.getSpill(leader)); err == nil {
		if _, isCorrupt := description.FindCorrupt(r.store.Status().Through + 1); isCorrupt {
			r.raisePassed(description.MinWatermark)
		}
	}
	return copyErr
}

// copyFromPeer copies one segment from one of peers that is ahead. It fails if a
// peer that may be ahead is down or cannot be read, or if isRequired and none is ahead.
// A replica that crossed a log recovery without that peer would lack records that the peer returns.
func (r *replica) copyFromPeer(ctx context.Context, peers []transfer.SourceReplica, isRequired bool) error {
	through := r.store.Status().Through
	var errs []error
	if index := slices.IndexFunc(peers, func(peer transfer.SourceReplica) bool { return peer.Node == r.lastSource }); index > 0 {
		peers = slices.Concat(peers[index:index+1], peers[:index], peers[index+1:])
	}
	for _, peer := range peers {
		// A quarantined peer never answers again, and is released only after this replica has caught up.
		if r.host.View.Map().FindNode(peer.Node).Quarantined {
			continue
		}
		if r.host.View.IsDown(peer.Node) {
			errs = append(errs, fmt.Errorf("node %s is down and may hold records of partition %d after offset %d", peer.Node, r.partition, through))
			continue
		}
		if len(peers) > 1 {
			peer.ReadTimeout = minPeerReadTimeout << r.peerTimeoutCount
		}
		description, err := peer.Follow(ctx, r.store, r.getPassed(), logpos.Offset(r.spillStart.Load()))
		if errors.Is(err, transfer.ErrReadTimeout) {
			r.peerTimeoutCount++
		}
		if err != nil {
			errs = append(errs, err)
			continue
		}
		if r.store.Status().Through > through {
			// The peer has passed the erasure entries for the records that are still to
			// come from it, so a rebuild of hours does not hold erasures back.
			r.raisePassed(description.MinWatermark)
			r.lastSource = peer.Node
			return nil
		}
	}
	if isRequired {
		errs = append(errs, fmt.Errorf("no storage replica of partition %d supplies the records after offset %d", r.partition, through))
	}
	return errors.Join(errs...)
}
