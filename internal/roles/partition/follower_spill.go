package partition

import (
	"context"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transfer"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/store"
)

const (
	// A follower must spill a range that storage has not taken within followerSpillDelay,
	// or once its unbuilt log passes maxFollowerLogBytes.
	followerSpillDelay  = 5 * time.Second
	maxFollowerLogBytes = 96 << 20
	// A follower builds the segment itself if the copy takes longer than
	// segmentCopyTimeout, and then tries no copy for segmentCopyBackoff.
	segmentCopyTimeout = 2 * time.Second
	segmentCopyBackoff = 20 * time.Second
)

// spillUrgency tells whether the oldest unbuilt range goes to the spill now.
type spillUrgency int

const (
	spillNotDue spillUrgency = iota
	// spillIfCopied spills the range only if the leader supplies its segment.
	spillIfCopied
	spillRequired
)

// getSpillUrgencyLocked requires r.mutex. While storage lags, a follower does not wait for
// followerSpillDelay: the ranges that it held would make the node delay batches.
func (r *replica) getSpillUrgencyLocked(spillThrough uint64) spillUrgency {
	switch {
	case len(r.unbuilt) == 0:
		return spillNotDue
	case r.leadership != nil || r.isBacklogged(followerHeadroomBytes) || time.Since(r.unbuilt[0].cutAt) > followerSpillDelay || r.countUnbuiltBytes() > maxFollowerLogBytes:
		return spillRequired
	case spillThrough > r.state.Durable || r.isBacklogged(0) || len(r.unbuilt) > 1 && r.host.unbuiltBytes.Load() > maxHostUnbuiltBytes/2:
		return spillIfCopied
	}
	return spillNotDue
}

// getUnspilledRange returns the offsets in the Raft log of partition, applied or not, that are
// in neither its spill nor storage. It returns the zero Range if there are none.
func (h *Host) getUnspilledRange(partition cluster.PartitionID) store.Range {
	r, err := h.findReplica(partition)
	if err != nil {
		return store.Range{}
	}
	lastIndex, spillThrough := r.group.Status().LastIndex, r.spill.Status().Through
	r.mutex.Lock()
	defer r.mutex.Unlock()
	unspilled := store.Range{After: max(spillThrough, r.state.Durable), Through: r.getOffset(lastIndex)}
	if lastIndex == 0 || unspilled.After >= unspilled.Through {
		return store.Range{}
	}
	return unspilled
}

// segmentCopier fills the spill of a follower from that of its leader.
type segmentCopier struct {
	replica    *replica
	timedOutAt time.Time
}

// copySegment appends the leader's segment of cutRange to the spill, and reports
// whether it did. That is far cheaper than decoding, matching and building the rows.
// Like any copy, the segment must cover the floor of the spill (I7). The caller has locked the spill.
func (c *segmentCopier) copySegment(cutRange *segmentRange) bool {
	r := c.replica
	leaderID := r.group.Status().Leader
	leader, isKnown := r.resolveNode(leaderID)
	// Before the last log recovery, the leader can hold other records at the same offsets.
	if !isKnown || leaderID == uint64(r.epoch) || partitionrpc.GetRecoveryCount(cutRange.offsets.After) != r.recoveryCount ||
		time.Since(c.timedOutAt) < segmentCopyBackoff {
		return false
	}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithTimeout(r.ctx, segmentCopyTimeout)
	defer cancel()
	// A new leader must not wait for its predecessor.
	watcher.Go(func() {
		defer cancel()
		for changed := r.group.Changed(); ctx.Err() == nil && r.group.Status().Leader == leaderID; changed = r.group.Changed() {
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	})
	donor := transfer.Donor{Transport: r.host.Transport, Kind: transfer.Spill, Node: leader, Partition: r.partition}
	err := donor.CopyNext(ctx, r.spill, cutRange.offsets.Through, cutRange.filtered)
	// The code OutOfRange means that the leader has not built the segment yet, or has dropped it.
	if err != nil && !status.Is(err, status.OutOfRange) {
		r.logger.Debug("the segment of the leader was not copied", "error", err)
		if deadline, _ := ctx.Deadline(); !time.Now().Before(deadline) {
			c.timedOutAt = time.Now()
		}
	}
	return err == nil
}
