package partition

import (
	"math"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

const (
	// A range is cut early at these sizes, which bound the memory of its builder.
	maxRangeRowCount  = 400_000
	maxRangeBodyBytes = 64 << 20
	// minErasureInterval is the least time between two erasure entries of an idle partition.
	minErasureInterval = 200 * time.Millisecond
	// maxEntryTombstoneCount bounds the size of an erasure entry.
	maxEntryTombstoneCount = 100_000
	// minStorageCopyCount is the number of storage replicas that must hold a
	// record before the log drops it (I4).
	minStorageCopyCount = 2
	// An entry on minReplicatedVoterCount replicas survives the loss of a quorum.
	minReplicatedVoterCount = 3
	// leaderLoopInterval is the longest time between two iterations of the loop of the leader.
	leaderLoopInterval = time.Second
	// handoverInterval is the least time between two attempts to hand over leadership.
	handoverInterval = 5 * time.Second
)

// runLeadership does the periodic work of the leader in each term that the replica leads.
func (r *replica) runLeadership() {
	for {
		var l *leadership
		if r.changed.WaitUntil(r.ctx, func() bool {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			l = r.leadership
			return l != nil && l.ctx.Err() == nil
		}) != nil {
			return
		}
		r.workers.Go(func() {
			r.importStoredTails(l)
			r.runSlotChanges(l)
		})
		r.lead(l)
	}
}

func (r *replica) lead(l *leadership) {
	handoverAt := time.Now()
	timer := time.NewTimer(leaderLoopInterval)
	defer timer.Stop()
	for {
		mapChanged, tombstonesChanged := r.host.View.MapChanged(), r.host.Tombstones.Changed()
		delay, err := r.cutIfDue(l)
		if err != nil && l.ctx.Err() == nil {
			r.logger.Warn("cut failed", "error", err)
		}
		clusterMap := r.host.View.Map()
		if r.publishProgress(l, clusterMap) {
			placement := clusterMap.FindPartition(r.partition)
			raftStatus := r.reconcileMembers(l, placement)
			if placement.PreferredLeader != r.epoch && time.Since(handoverAt) > handoverInterval && r.transferTowards(placement.PreferredLeader, raftStatus) {
				handoverAt = time.Now()
			}
		}
		timer.Reset(delay)
		select {
		case <-l.ctx.Done():
			return
		case <-l.wake:
		case <-mapChanged:
		case <-tombstonesChanged:
		case <-timer.C:
		}
	}
}

// transferTowards starts a handover to preferred and reports whether it did. A leader that
// is cut off from storage may be cut off from preferred too, and then hands over to any voter.
func (r *replica) transferTowards(preferred cluster.Epoch, raftStatus multiraft.Status) bool {
	if slices.Contains(raftStatus.Voters, uint64(preferred)) && slices.Contains(raftStatus.CaughtUp, uint64(preferred)) {
		r.group.TransferLeadership(uint64(preferred))
		return true
	}
	return len(r.listUnreachableStorage()) > 0 && r.transferToAnyVoter(raftStatus)
}

// transferToAnyVoter starts a handover to a voter that has caught up, and reports whether there is one.
func (r *replica) transferToAnyVoter(raftStatus multiraft.Status) bool {
	index := slices.IndexFunc(raftStatus.Voters, func(voter uint64) bool {
		return voter != uint64(r.epoch) && slices.Contains(raftStatus.CaughtUp, voter)
	})
	if index >= 0 {
		r.group.TransferLeadership(raftStatus.Voters[index])
	}
	return index >= 0
}

// drawCutInterval returns the duration of a range that starts now. It is random so
// that partitions do not build their segments at the same moments. Traffic resumes on
// all of them at once, so after a pause the draw covers a whole period.
func drawCutInterval(mean time.Duration, lastCutAt time.Time) time.Duration {
	if time.Since(lastCutAt) > mean/4 {
		return platform.AddJitter(mean) - mean/4
	}
	return (mean + platform.AddJitter(mean)) / 2
}

// cutIfDue commits a cut or an erasure entry if one is due, and returns the time
// until the next may be. Under load an erasure waits for the next cut, so that
// it does not make segments smaller.
func (r *replica) cutIfDue(l *leadership) (delay time.Duration, err error) {
	known := r.host.Tombstones.View().Stamp()
	knownSequence := known.Sequence
	r.mutex.Lock()
	if !l.isTagged {
		if _, err := r.proposeLocked(l, encodeUpdateEntry(kindUpdate, update{TermTag: platform.RandomUint64() | 1})); err != nil {
			r.mutex.Unlock()
			return minErasureInterval, err
		}
		l.isTagged = true
	}
	erased, needsRebase := l.erased, l.recoveryCount < r.recoveryCount
	// A partition that was added during a backfill starts after the sequence of that rule change, but below its version.
	hasErasure := known.Covers(erased) && known != erased && !needsRebase
	switch {
	case l.mustCut || needsRebase:
	case l.uncutRowCount > 0 && knownSequence-min(knownSequence, erased.Sequence) < maxEntryTombstoneCount:
		delay = l.cutInterval - time.Since(l.firstUncutAt)
	case hasErasure:
		delay = minErasureInterval - time.Since(l.cutAt)
	case l.uncutEntryCount > 0:
		delay = checkpointInterval - time.Since(l.firstUncutAt)
	default:
		delay = leaderLoopInterval
	}
	r.mutex.Unlock()
	if delay > 0 {
		return min(delay, leaderLoopInterval), nil
	}

	data := encodeUpdateEntry(kindCut, update{RecoveryCount: r.recoveryCount})
	if hasErasure {
		if data, erased, err = r.readErasureEntry(erased); err != nil {
			return leaderLoopInterval, err
		}
	}
	// From here on, a batch that was filtered at an older stamp is filtered again (I2).
	if err := r.commit(l.ctx, l, data, func() { l.erased, l.recoveryCount = erased, r.recoveryCount }); err != nil {
		return leaderLoopInterval, err
	}
	return 0, nil
}

// readErasureEntry returns the entry with the next tombstones after erased, and its stamp.
func (r *replica) readErasureEntry(erased watermark.Stamp) ([]byte, watermark.Stamp, error) {
	delta, err := r.host.Tombstones.ReadDelta(erased.Sequence, maxEntryTombstoneCount)
	if err != nil {
		return nil, erased, err
	}
	erased.Sequence = delta.Through
	if rules := r.host.Tombstones.View().Stamp().Rules; rules <= erased.Sequence {
		erased.Rules = max(erased.Rules, rules)
	}
	for _, change := range delta.RuleChanges {
		erased.Rules = max(erased.Rules, change.Sequence)
	}
	data, err := encodeErasureEntry(erased, &delta)
	return data, erased, err
}

// publishProgress proposes the durable offset and the version of clusterMap if
// the offset or the placement has changed. It reports false if an earlier leader acted on a newer map.
func (r *replica) publishProgress(l *leadership, clusterMap *cluster.Map) (isMapCurrent bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	mapVersion := clusterMap.GetPlacementVersion()
	if mapVersion < l.mapVersion {
		return false
	}
	durable, copyCount := uint64(math.MaxUint64), 0
	placement := clusterMap.FindPartition(r.partition)
	for _, storage := range placement.Storage {
		if storage.State == cluster.ReplicaActive {
			durable = min(durable, l.storageThrough[storage.Epoch])
			copyCount++
		}
	}
	// An offset from before a recovery may be no cut of this log.
	if copyCount < minStorageCopyCount || durable < l.durable || partitionrpc.GetRecoveryCount(durable) < r.recoveryCount {
		durable = l.durable
	}
	if durable > l.durable || min(placement.Version, mapVersion) > l.mapVersion {
		if _, err := r.proposeLocked(l, encodeUpdateEntry(kindUpdate, update{Durable: durable, MapVersion: mapVersion, Replicated: r.getReplicatedOffsetLocked()})); err != nil {
			return false
		}
		l.durable, l.mapVersion = durable, mapVersion
	}
	return true
}

// getReplicatedOffsetLocked returns a new state.Replicated, or 0. The caller holds r.mutex.
func (r *replica) getReplicatedOffsetLocked() uint64 {
	raftStatus := r.group.Status()
	if len(raftStatus.Voters) < minReplicatedVoterCount || raftStatus.MinMatch == 0 || r.state.RecoveryCount < r.recoveryCount || r.checkTailsImportedLocked() != nil {
		return 0
	}
	return r.getOffset(raftStatus.MinMatch)
}

// reconcileMembers makes one step from the Raft configuration towards placement.
func (r *replica) reconcileMembers(l *leadership, placement *cluster.Partition) multiraft.Status {
	var members []uint64
	for _, member := range placement.Log {
		if member.State == cluster.ReplicaJoining || member.State == cluster.ReplicaActive {
			members = append(members, uint64(member.Epoch))
		}
	}
	r.group.Reconcile(l.term, members)
	return r.group.Status()
}
