package leader

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/roles/partition/batches"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/spill"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// A range is cut early at these sizes, which bound the memory of its builder.
	maxRangeRowCount  = 400_000
	maxRangeBodyBytes = 64 << 20
	// minErasureInterval is the least time between two erasure entries of an idle partition.
	minErasureInterval = 200 * time.Millisecond
	// maxEntryTombstoneCount bounds the size of an erasure entry.
	maxEntryTombstoneCount = 100_000
	// witnessTimeout is how long a cut waits for a follower to store the ledger.
	witnessTimeout = 100 * time.Millisecond
	// minStorageCopyCount is the number of storage replicas that must hold a
	// record before the log drops it (I4).
	minStorageCopyCount = 2
	// An entry on minReplicatedVoterCount replicas survives the loss of a quorum.
	minReplicatedVoterCount = 3
	// leaderLoopInterval is the longest time between two iterations of the loop of the leader.
	leaderLoopInterval = time.Second
	// handoverInterval is the least time between two attempts to hand over to one replica. It also follows
	// the start of a term, because the preferred leader may just have given its leadership up.
	handoverInterval = 5 * time.Second
)

// runCuts cuts the log, publishes the progress of storage and follows the placement, until the term ends.
func (l *Leader) runCuts() {
	handoverAt, preferred := time.Now(), l.log.GetPlacement().PreferredLeader
	timer := time.NewTimer(leaderLoopInterval)
	defer timer.Stop()
	for {
		mapChanged, tombstonesChanged := l.log.View.MapChanged(), l.log.Tombstones.Changed()
		delay, err := l.cutIfDue()
		if err != nil && l.ctx.Err() == nil {
			l.log.Logger.Warn("cut failed", "error", err)
		}
		clusterMap := l.log.View.Map()
		if l.publishProgress(clusterMap) {
			placement := clusterMap.FindPartition(l.log.Partition)
			raftStatus := l.reconcileMembers(placement)
			if placement.PreferredLeader != preferred {
				handoverAt, preferred = time.Time{}, placement.PreferredLeader
			}
			if preferred != l.log.Epoch && time.Since(handoverAt) > handoverInterval && !l.isBuildingInheritedRanges() && l.transferTowards(preferred, raftStatus) {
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

// isBuildingInheritedRanges reports whether a handover should wait. The next leader would
// start those builds again, and searches and reads would wait for both.
func (l *Leader) isBuildingInheritedRanges() bool {
	l.log.Mutex.Lock()
	defer l.log.Mutex.Unlock()
	return len(l.log.Unbuilt) > 0 && l.log.Unbuilt[0].Offsets.After < l.inheritedOffset && l.spill.GetDiskErrorLocked() == nil && time.Since(l.startedAt) < maxBuildDelay
}

func (l *Leader) wakeUp() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// addToOpenRangeLocked accounts for the batch decoded, which is proposed and has sizeBytes.
func (l *Leader) addToOpenRangeLocked(proposed *proposal, decoded *batches.Decoded, sizeBytes int) {
	l.startRangeIfEmpty(l.node.CutInterval)
	if decoded.HasContent() {
		proposed.HasUnlistedTraces.Store(true)
		// Link rows follow the rules of the log, as batches.Logged.Decode derives them.
		if decoded.View.Stamp().Rules == l.erased.Rules {
			proposed.rows = l.uncutRows
		}
		l.uncutRowCount += max(len(decoded.Batch.Rows), 1)
	}
	l.uncutBodyBytes += sizeBytes
	if l.uncutRowCount >= maxRangeRowCount || l.uncutBodyBytes >= maxRangeBodyBytes {
		l.mustCut = true
		l.wakeUp()
	}
}

// startRangeIfEmpty sets the time of the next cut before the first row after a cut.
func (l *Leader) startRangeIfEmpty(meanCutInterval time.Duration) {
	if l.uncutRowCount == 0 {
		l.firstUncutAt, l.cutInterval = time.Now(), drawCutInterval(meanCutInterval, l.cutAt)
	}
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
func (l *Leader) cutIfDue() (delay time.Duration, err error) {
	known := l.log.Tombstones.View().Stamp()
	knownSequence := known.Sequence
	l.log.Mutex.Lock()
	if !l.isTagged {
		if _, err := l.proposeLocked(logentry.EncodeUpdate(logentry.KindUpdate, logentry.Update{TermTag: platform.RandomUint64() | 1})); err != nil {
			l.log.Mutex.Unlock()
			return minErasureInterval, err
		}
		l.isTagged = true
	}
	erased, needsRebase := l.erased, l.recoveryCount < l.log.RecoveryCount
	// A partition that was added during a backfill starts after the sequence of that rule change, but below its version.
	hasErasure := known.Covers(erased) && known != erased && !needsRebase
	switch {
	case l.mustCut || needsRebase:
	case l.uncutRowCount > 0 && knownSequence-min(knownSequence, erased.Sequence) < maxEntryTombstoneCount:
		delay = l.cutInterval - time.Since(l.firstUncutAt)
	case hasErasure:
		delay = minErasureInterval - time.Since(l.cutAt)
	case l.uncutEntryCount > 0:
		delay = spill.CheckpointInterval - time.Since(l.firstUncutAt)
	default:
		delay = leaderLoopInterval
	}
	l.log.Mutex.Unlock()
	if delay > 0 {
		return min(delay, leaderLoopInterval), nil
	}

	data := logentry.EncodeUpdate(logentry.KindCut, logentry.Update{RecoveryCount: l.log.RecoveryCount})
	if hasErasure {
		if data, erased, err = l.readErasureEntry(erased); err != nil {
			return leaderLoopInterval, err
		}
	}
	// From here on, a batch that was filtered at an older stamp is filtered again (I2).
	if err := l.commit(l.ctx, data, func() { l.erased, l.recoveryCount = erased, l.log.RecoveryCount }); err != nil {
		return leaderLoopInterval, err
	}
	return 0, nil
}

// readErasureEntry returns the entry with the next tombstones after erased, and its stamp. Link tombstones grow with the
// load of the whole cluster, so an entry with any carries nothing if two replicas have the ledger durably, as after a commit.
func (l *Leader) readErasureEntry(erased watermark.Stamp) ([]byte, watermark.Stamp, error) {
	if view := l.log.Tombstones.View(); view.CountLinksAfter(erased.Sequence) > 0 && view.Stamp().Covers(erased) && l.isWitnessed(view.Stamp().Sequence) {
		data, err := logentry.EncodeErasure(view.Stamp(), &tombstone.Delta{After: view.Stamp().Sequence, Through: view.Stamp().Sequence})
		return data, view.Stamp(), err
	}
	delta, err := l.log.Tombstones.ReadDelta(erased.Sequence, maxEntryTombstoneCount)
	if err != nil {
		return nil, erased, err
	}
	erased.Sequence = delta.Through
	if rules := l.log.Tombstones.View().Stamp().Rules; rules <= erased.Sequence {
		erased.Rules = max(erased.Rules, rules)
	}
	for _, change := range delta.RuleChanges {
		erased.Rules = max(erased.Rules, change.Sequence)
	}
	data, err := logentry.EncodeErasure(erased, &delta)
	return data, erased, err
}

func (l *Leader) isWitnessed(sequence logpos.Sequence) bool {
	ctx, cancel := context.WithTimeout(l.ctx, witnessTimeout)
	defer cancel()
	return l.node.Witnesses != nil && l.node.Witnesses.WaitForWitnesses(ctx, l.log.Partition, sequence) == nil
}
