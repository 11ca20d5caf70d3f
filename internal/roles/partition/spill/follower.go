package spill

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transfer"
	"github.com/torvik/tombline/internal/roles/partition/state"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/store"
)

const (
	// A follower copies the segment of a range that storage has not taken within followerCopyDelay. It builds that itself
	// after followerSpillDelay, or once its unbuilt log passes maxFollowerLogBytes. That delay exceeds the lag of a saturated
	// leader, whose followers would otherwise pass the overload on to their own partitions.
	followerCopyDelay   = 5 * time.Second
	followerSpillDelay  = 15 * time.Second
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

// getSpillUrgencyLocked decides about the oldest unbuilt range. While storage lags, a follower does not wait for
// followerCopyDelay: the ranges that it held would make the node delay batches.
func (w *Writer) getSpillUrgencyLocked(spillThrough logpos.Offset) spillUrgency {
	switch {
	case len(w.log.Unbuilt) == 0:
		return spillNotDue
	case w.log.IsLeader || w.IsBacklogged(FollowerHeadroomBytes) || time.Since(w.log.Unbuilt[0].CutAt) > followerSpillDelay || w.countPayloadBytesLocked() > maxFollowerLogBytes:
		return spillRequired
	case spillThrough > w.log.State.Durable || time.Since(w.log.Unbuilt[0].CutAt) > followerCopyDelay || w.IsBacklogged(0) || len(w.log.Unbuilt) > 1 && w.limits.unbuiltBytes.Load() > maxHostUnbuiltBytes/2:
		return spillIfCopied
	}
	return spillNotDue
}

// GetUnspilledRange returns the offsets in the Raft log, applied or not, that are
// in neither its spill nor storage. It returns the zero Range if there are none.
func (w *Writer) GetUnspilledRange() store.Range {
	lastIndex, spillThrough := w.log.Group.Status().LastIndex, w.Store.Status().Through
	w.log.Mutex.Lock()
	defer w.log.Mutex.Unlock()
	unspilled := store.Range{After: max(spillThrough, w.log.State.Durable), Through: w.log.GetOffset(lastIndex)}
	if lastIndex == 0 || unspilled.After >= unspilled.Through {
		return store.Range{}
	}
	return unspilled
}

// copySegment appends the segment of cutRange from the replica sourceID to the spill, and reports
// whether it did. That is far cheaper than decoding, matching and building the rows.
// Like any copy, the segment must cover the floor of the spill (I7). The caller has locked the spill.
// It ends after timeout, or as soon as leaderID no longer leads.
func (w *Writer) copySegment(ctx context.Context, cutRange *state.Range, sourceID, leaderID uint64, timeout time.Duration) bool {
	source, isKnown := w.log.ResolveNode(sourceID)
	// Before the last log recovery, the leader can hold other records at the same offsets.
	if !isKnown || sourceID == uint64(w.log.Epoch) || partitionrpc.GetRecoveryCount(cutRange.Offsets.After) != w.log.RecoveryCount ||
		time.Since(w.copyTimedOutAt) < segmentCopyBackoff {
		return false
	}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// A new leader must not wait for its predecessor.
	watcher.Go(func() {
		defer cancel()
		for changed := w.log.Group.Changed(); ctx.Err() == nil && w.log.Group.Status().Leader == leaderID; changed = w.log.Group.Changed() {
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	})
	sourceReplica := transfer.SourceReplica{Transport: w.log.Transport, Kind: transfer.Spill, Node: source, Partition: w.log.Partition}
	err := sourceReplica.CopyNext(ctx, w.Store, cutRange.Offsets.Through, cutRange.Filtered)
	// The code OutOfRange means that the leader has not built the segment yet, or has dropped it.
	if err != nil && !status.Is(err, status.OutOfRange) {
		w.log.Logger.Debug("the segment of the leader was not copied", "error", err)
		if deadline, _ := ctx.Deadline(); !time.Now().Before(deadline) {
			w.copyTimedOutAt = time.Now()
		}
	}
	return err == nil
}

// CopyForSnapshot copies from the node from the segments that snapshot needs and the spill lacks (I4).
func (w *Writer) CopyForSnapshot(ctx context.Context, from cluster.NodeID, snapshot *state.State) error {
	if snapshot.CutOffset <= snapshot.Durable {
		return nil
	}
	if err := w.writeLock.Acquire(ctx); err != nil {
		return err
	}
	defer w.writeLock.Release()
	if err := w.dropThrough(snapshot.Durable); err != nil {
		return err
	}
	sourceReplica := transfer.SourceReplica{Transport: w.log.Transport, Kind: transfer.Spill, Node: from, Partition: w.log.Partition}
	for w.Store.Status().Through < snapshot.CutOffset {
		if err := w.checkSpillSpace(0); err != nil {
			return err
		}
		description, err := sourceReplica.Follow(ctx, w.Store, w.Store.MinWatermark(), snapshot.CutOffset)
		if err != nil {
			return err
		}
		if description.Through < snapshot.CutOffset {
			return fmt.Errorf("the spill of node %s ends at offset %d, before %d", from, description.Through, snapshot.CutOffset)
		}
	}
	return nil
}
