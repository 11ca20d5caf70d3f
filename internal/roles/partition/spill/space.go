package spill

import (
	"context"
	"fmt"
	"syscall"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
)

// A follower's spill leaves half of the disk reserve to the log, at most maxLogHeadroomBytes.
// The durable offset that shrinks the spill is a log entry.
const maxLogHeadroomBytes = 64 << 20

var errNoSpillSpace = fmt.Errorf("the remaining disk space is kept for the log, not for the spill: %w", syscall.ENOSPC)

// checkSpillSpace fails if a segment of sizeBytes would take the space that the log of a follower needs.
func (w *Writer) checkSpillSpace(sizeBytes int) error {
	if w.log.Disk.AvailableBytes() < w.getLogHeadroomBytes()+int64(sizeBytes) {
		return errNoSpillSpace
	}
	return nil
}

// checkRangeSpace is checkSpillSpace for the segment of a range in the log, which the segment replaces. While
// the leaders refuse batches for this node, the remaining ranges may take most of the headroom: they block erasures.
func (w *Writer) checkRangeSpace(sizeBytes int) error {
	if w.isAtLimit(false) {
		sizeBytes -= int(w.getLogHeadroomBytes() * 3 / 4)
	}
	return w.checkSpillSpace(sizeBytes)
}

// isAtLimit returns protocol.FullSpillRequest.IsAtLimit. isBlocked is set if checkRangeSpace has failed.
// The limit is a quarter of the reserve above the highest headroom, for the batches that a leader takes until it gets the report.
func (w *Writer) isAtLimit(isBlocked bool) bool {
	disk := w.log.Disk
	return w.limits.isOverQuota.Load() || (isBlocked || !disk.CanRewrite(disk.ReserveBytes()/4)) && disk.CanRewrite(-w.limits.countSpillBytes())
}

func (w *Writer) getLogHeadroomBytes() int64 {
	return min(w.log.Disk.ReserveBytes()/2, maxLogHeadroomBytes)
}

// CheckResendSpace is checkSpillSpace for the entry and the segment of the resent request. Overwritten
// batches, which have no position, are few and block erasures, so they may take most of the headroom too.
func (w *Writer) CheckResendSpace(request *protocol.ResendRequest) error {
	sizeBytes := 2 * request.Batch.GetBodyBytes()
	if request.IsOverwritten || sizeBytes == 0 {
		sizeBytes -= int(w.getLogHeadroomBytes() * 7 / 8)
	}
	return w.checkSpillSpace(sizeBytes)
}

// ReportFullSpill tells the leader if the replica follows it and has no space for further segments. It then drops
// from the spill what storage holds: a full disk keeps the log from delivering that offset.
func (w *Writer) ReportFullSpill(ctx context.Context, mayHaveDiverged func() bool) {
	raftStatus, spillStatus := w.log.Group.Status(), w.Store.Status()
	request := &protocol.FullSpillRequest{Partition: w.log.Partition, Epoch: w.log.Epoch, Through: logpos.Offset(w.unspilledThrough.Load())}
	isBlocked := request.Through > 0
	if spillStatus.Start < spillStatus.Through {
		request.Through = max(request.Through, spillStatus.Through)
	}
	leader, isKnown := w.log.ResolveNode(raftStatus.Leader)
	if !isKnown || raftStatus.IsLeader || request.Through == 0 || !isBlocked && w.limits.CheckSpace() == nil {
		return
	}
	request.IsAtLimit = w.isAtLimit(isBlocked)
	response, err := protocol.FullSpillMethod.Call(ctx, w.log.Transport, transport.To(leader), request)
	// The next probe repeats a call that has failed.
	if err == nil && response.RecoveryCount == w.log.RecoveryCount && !mayHaveDiverged() {
		w.leaderDurable.Store(uint64(response.Durable))
		w.log.Changed.Notify()
	}
}

// RunRelease drops from the spill what the leader has declared durable. It is
// separate from RunMaintenance, which waits for the log while the disk is full.
func (w *Writer) RunRelease() {
	for w.log.Changed.WaitUntil(w.log.Context, func() bool { return w.leaderDurable.Load() > 0 }) == nil {
		if w.writeLock.Acquire(w.log.Context) != nil {
			return
		}
		if durable := w.leaderDurable.Swap(0); !w.log.MayBecomeSeed() {
			// After an error, the next report supplies the offset again.
			_ = w.dropThrough(logpos.Offset(durable))
		}
		w.writeLock.Release()
	}
}
