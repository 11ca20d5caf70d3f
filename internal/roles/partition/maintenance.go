package partition

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
)

const (
	// maxHostUnbuiltBytes is the memory of the records of a node that are in no segment,
	// above which its leaders delay batches.
	// It is halved while platform.IsMemoryLow.
	maxHostUnbuiltBytes = 256 << 20
	// Followers drop log entries only followerHeadroomBytes above that, because
	// the leader takes a heartbeat to send them again.
	followerHeadroomBytes = 32 << 20
	// Without an erasure, the log is truncated when a cut is this old or the log this large, or the disk is low.
	checkpointInterval = 10 * time.Second
	checkpointLogBytes = 32 << 20
	// maxRetainedLogBytes is how much log the leader keeps for a follower that lags.
	maxRetainedLogBytes = 64 << 20

	maintenancePollInterval = 250 * time.Millisecond
	maintenanceRetryDelay   = time.Second
	// An idempotency record outlives the retention of its data by expiryMargin,
	// which covers the arrival times within a merged segment and clock skew.
	expiryMargin   = 48 * time.Hour
	expiryInterval = time.Hour
)

// runMaintenance moves cut ranges into the spill and truncates the log.
func (r *replica) runMaintenance() {
	copier := &segmentCopier{replica: r}
	for r.ctx.Err() == nil {
		changed := r.changed.Changed()
		hasBuilt, err := r.advanceSpill(copier)
		// The log shrinks even if the spill cannot grow.
		err = cmp.Or(err, r.truncateLog())
		r.group.WriteErrors().RecordResult("maintenance", err)
		r.mutex.Lock()
		r.diskError = err
		hasPendingWork := len(r.boundaries) > 0 || r.mayBecomeSeed()
		r.mutex.Unlock()

		var poll <-chan time.Time
		switch {
		case r.ctx.Err() != nil:
			return
		case err != nil:
			r.logger.Error("log maintenance failed", "error", err)
			changed, poll = nil, time.After(maintenanceRetryDelay)
		case hasBuilt:
			continue
		case hasPendingWork:
			poll = time.After(maintenancePollInterval)
		}
		select {
		case <-r.ctx.Done():
		case <-changed:
		case <-poll:
		}
	}
}

// discardBuilt removes from r.unbuilt the ranges that storage or a spill through spillThrough holds.
func (r *replica) discardBuilt(spillThrough uint64) {
	covered := max(spillThrough, r.state.Durable)
	r.unbuilt = slices.DeleteFunc(r.unbuilt, func(cutRange *segmentRange) bool { return cutRange.offsets.Through <= covered })
	r.measureUnbuiltLocked()
}

// measureUnbuiltLocked updates the share of r in Host.unbuiltBytes. The caller holds r.mutex.
func (r *replica) measureUnbuiltLocked() {
	var byteCount int64
	for _, cutRange := range r.unbuilt {
		byteCount += cutRange.getMemoryBytesLocked()
	}
	if r.uncut != nil {
		byteCount += r.uncut.getMemoryBytesLocked()
	}
	r.host.unbuiltBytes.Add(byteCount - r.unbuiltBytes)
	r.unbuiltBytes = byteCount
	r.hasUnbuilt.Store(len(r.unbuilt) > 0)
}

// isBacklogged reports whether r must build a segment before it takes more records.
// It is false without a cut range, so a replica can always receive the next cut.
func (r *replica) isBacklogged(headroomBytes int64) bool {
	unbuiltBytes := r.host.unbuiltBytes.Load() - headroomBytes
	return r.hasUnbuilt.Load() && (unbuiltBytes > maxHostUnbuiltBytes || unbuiltBytes > maxHostUnbuiltBytes/2 && platform.IsMemoryLow())
}

func (r *replica) countUnbuiltBytes() (byteCount int) {
	for _, cutRange := range r.unbuilt {
		byteCount += cutRange.payloadBytes
	}
	return byteCount
}

// mayBecomeSeed reports whether the log has no leader. The replica then deletes no record: the storage
// replicas may be lost with the other logs, and a recovery relies on the SeedStart that it has reported.
func (r *replica) mayBecomeSeed() bool { return r.group.Status().Leader == 0 }

// advanceSpill drops from the spill what storage holds, and adds the next range if it is due.
func (r *replica) advanceSpill(copier *segmentCopier) (hasBuilt bool, err error) {
	if err := r.spillSemaphore.Acquire(r.ctx); err != nil {
		return false, err
	}
	defer r.spillSemaphore.Release()
	spillStatus := r.spill.Status()
	var unspilledThrough uint64
	defer func() { r.unspilledThrough.Store(unspilledThrough) }()

	r.mutex.Lock()
	r.discardBuilt(spillStatus.Through)
	durable, isLeader := r.state.Durable, r.leadership != nil
	var next *segmentRange
	urgency := r.getSpillUrgencyLocked(spillStatus.Through)
	if urgency != spillNotDue {
		next = r.unbuilt[0]
	}
	r.mutex.Unlock()

	if durable > spillStatus.Start && r.mayBecomeSeed() {
		return false, nil
	}
	// The empty spill of a follower is not updated, which saves it an fsync for each cut.
	if durable > spillStatus.Start && (isLeader || urgency != spillNotDue || spillStatus.Start < spillStatus.Through) {
		if err := r.spill.DropThrough(durable); err != nil {
			return false, err
		}
		r.changed.Notify()
	}
	if urgency == spillNotDue {
		return false, nil
	}
	if !isLeader {
		if err := r.checkSpillSpace(next.payloadBytes); err != nil {
			unspilledThrough = next.offsets.Through
			return false, err
		}
	}
	if !copier.copySegment(next) {
		if urgency != spillRequired {
			return false, nil
		}
		if err := r.buildSegment(r.ctx, next); err != nil {
			return false, err
		}
	}
	r.mutex.Lock()
	r.discardBuilt(r.spill.Status().Through)
	r.mutex.Unlock()
	r.changed.Notify()
	return true, nil
}

// truncateLog deletes the log through the newest cut whose records the spill or
// every storage replica holds (I4), if that is due.
func (r *replica) truncateLog() error {
	raftStatus, spillThrough := r.group.Status(), r.spill.Status().Through
	maxIndex, hasReplacedEntries := raftStatus.Applied, r.hasReplacedEntries()
	if raftStatus.LogBytes < maxRetainedLogBytes && !hasReplacedEntries {
		maxIndex = min(maxIndex, raftStatus.MinActiveMatch)
	}

	r.mutex.Lock()
	covered := max(spillThrough, r.state.Durable)
	eligibleCount := 0
	for eligibleCount < len(r.boundaries) && r.boundaries[eligibleCount].state.CutOffset <= covered && r.boundaries[eligibleCount].index <= maxIndex {
		eligibleCount++
	}
	if eligibleCount == 0 || r.mayBecomeSeed() {
		r.mutex.Unlock()
		return nil
	}
	target := r.boundaries[eligibleCount-1]
	// The entry that states why the records are safe may follow the cut.
	target.state.Durable = r.state.Durable
	hasErasure := target.state.Erased != r.checkpoint.Erased
	isDue := hasErasure || hasReplacedEntries || raftStatus.LogBytes > checkpointLogBytes || time.Since(r.boundaries[0].appliedAt) > checkpointInterval
	r.mutex.Unlock()
	if !isDue && !r.host.Disk.IsLow() {
		return nil
	}

	// While the table is refilled, the other replicas supply these records too, so erasures need not wait.
	if _, err := r.writeTable(); err != nil && !errors.Is(err, errTableIncomplete) {
		return err
	}
	if err := r.group.Compact(target.index, target.state.encode()); err != nil {
		return err
	}
	r.mutex.Lock()
	if target.state.Offset > r.checkpoint.Offset {
		r.checkpoint = target.state
	}
	r.boundaries = slices.DeleteFunc(r.boundaries, func(candidate boundary) bool { return candidate.index <= target.index })
	r.mutex.Unlock()
	if hasErasure {
		r.host.ReportSoon()
	}
	return nil
}

// writeTable makes every applied idempotency record and drop durable in the
// table, and returns the offset through which it holds them. If the table is
// incomplete, it discards them and returns errTableIncomplete.
func (r *replica) writeTable() (through uint64, err error) {
	r.mutex.Lock()
	// Apply only appends to these slices, and releaseUnwritten only shortens them.
	records, drops, through := r.unwrittenRecords, r.unwrittenDrops, r.state.Offset
	if !r.isTableCompleteLocked() {
		defer r.mutex.Unlock()
		r.releaseUnwritten(through)
		return 0, errTableIncomplete
	}
	r.mutex.Unlock()
	if err := r.table.Write(records, drops); err != nil {
		return 0, err
	}
	r.mutex.Lock()
	r.copiedThrough = max(r.copiedThrough, through)
	r.releaseUnwritten(through)
	r.mutex.Unlock()
	return through, nil
}

// releaseUnwritten releases the records and drops through offset from memory.
func (r *replica) releaseUnwritten(offset uint64) {
	r.releasedThrough = max(r.releasedThrough, offset)
	maps.DeleteFunc(r.lastDropOffsets, func(_, dropOffset uint64) bool { return dropOffset <= min(r.state.Replicated, r.state.Durable) })
	for len(r.unwrittenRecords) > 0 && r.unwrittenRecords[0].LogOffset <= offset {
		// A batch that a recovery may have lost can have a second, newer record.
		if l, id := r.leadership, r.unwrittenRecords[0].ID; l != nil && l.unwrittenByID[id] == r.releasedRecordCount {
			delete(l.unwrittenByID, id)
		}
		r.unwrittenRecords = r.unwrittenRecords[1:]
		r.releasedRecordCount++
	}
	for len(r.unwrittenDrops) > 0 && r.unwrittenDrops[0].LogOffset <= offset {
		r.unwrittenDrops = r.unwrittenDrops[1:]
	}
}

// runExpiry deletes the idempotency records whose data has left retention.
func (r *replica) runExpiry() {
	for platform.Sleep(r.ctx, platform.AddJitter(expiryInterval)) == nil {
		cutoff := r.host.Clock.GetExpiryTime().Add(-r.host.Retention.Get() - expiryMargin).Unix()
		if err := r.table.Expire(uint64(max(cutoff, 0))); err != nil {
			r.logger.Error("expiry of idempotency records failed", "error", err)
		}
	}
}
