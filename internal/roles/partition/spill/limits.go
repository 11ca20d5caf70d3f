package spill

import (
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/torvik/tombline/internal/base/diskspace"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
)

const (
	// maxHostUnbuiltBytes is the memory of the records of a node that are in no segment,
	// above which its leaders delay batches. It is halved while platform.IsMemoryLow.
	maxHostUnbuiltBytes = 256 << 20
	// FollowerHeadroomBytes above that, followers drop log entries. The leader takes a heartbeat to send them again.
	FollowerHeadroomBytes = 32 << 20
)

// Limits is the memory and the disk space that the spills of a node share.
type Limits struct {
	disk            *diskspace.Monitor
	quotaBytes      int64
	countSpillBytes func() int64
	isOverQuota     atomic.Bool
	// unbuiltBytes is the sum of Writer.unbuiltBytes.
	unbuiltBytes atomic.Int64
	// largeBuildLock admits one build with a batch above logentry.LargeBatchBytes.
	largeBuildLock *semaphore.Weighted
}

// NewLimits returns the Limits of the spills whose total size countSpillBytes returns.
func NewLimits(disk *diskspace.Monitor, quotaBytes int64, countSpillBytes func() int64) *Limits {
	return &Limits{disk: disk, quotaBytes: quotaBytes, countSpillBytes: countSpillBytes, largeBuildLock: semaphore.NewWeighted(1)}
}

// RefreshQuota compares the spills with their quota, for CheckSpace.
func (l *Limits) RefreshQuota() { l.isOverQuota.Store(l.countSpillBytes() >= l.quotaBytes) }

// GetUnbuiltBytes returns the memory of the records of the node that are in no segment.
func (l *Limits) GetUnbuiltBytes() int64 { return l.unbuiltBytes.Load() }

// CheckSpace refuses a new batch while the node has no space for its segment.
func (l *Limits) CheckSpace() error {
	if l.isOverQuota.Load() {
		return status.Errorf(status.Unavailable, "the spill quota of %d bytes is reached, because storage lags", l.quotaBytes)
	}
	if l.disk.IsLow() {
		return status.Errorf(status.Unavailable, "the disk of the partition leader is full")
	}
	return nil
}

// DiscardBuiltLocked releases the ranges that storage or a spill through spillThrough holds.
func (w *Writer) DiscardBuiltLocked(spillThrough logpos.Offset) {
	w.log.DiscardBuilt(spillThrough)
	w.MeasureUnbuiltLocked()
}

// MeasureUnbuiltLocked updates the share of the replica in Limits.unbuiltBytes.
func (w *Writer) MeasureUnbuiltLocked() {
	var byteCount int64
	for _, cutRange := range w.log.Unbuilt {
		byteCount += cutRange.MeasureMemory()
	}
	if w.log.Uncut != nil {
		byteCount += w.log.Uncut.MeasureMemory()
	}
	w.limits.unbuiltBytes.Add(byteCount - w.unbuiltBytes)
	w.unbuiltBytes = byteCount
	w.hasUnbuilt.Store(len(w.log.Unbuilt) > 0)
}

// IsBacklogged reports whether the replica must build a segment before it takes more records.
// It is false without a cut range, so a replica can always receive the next cut.
func (w *Writer) IsBacklogged(headroomBytes int64) bool {
	unbuiltBytes := w.limits.unbuiltBytes.Load() - headroomBytes
	return w.hasUnbuilt.Load() && (unbuiltBytes > maxHostUnbuiltBytes || unbuiltBytes > maxHostUnbuiltBytes/2 && platform.IsMemoryLow())
}

// IsHalfBacklogged is IsBacklogged for half of the limit.
func (w *Writer) IsHalfBacklogged() bool {
	return w.hasUnbuilt.Load() && w.limits.unbuiltBytes.Load() > maxHostUnbuiltBytes/2
}

func (w *Writer) countPayloadBytesLocked() (byteCount int) {
	for _, cutRange := range w.log.Unbuilt {
		byteCount += cutRange.PayloadBytes
	}
	return byteCount
}
