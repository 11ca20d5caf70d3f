package regroup

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
)

const (
	flushTimeout = 8 * time.Second
	// An overloaded leader may have several segments to build first. A round waits
	// roundFlushTimeout for that, and the flush continues for the next attempts.
	roundFlushTimeout      = 30 * time.Second
	backgroundFlushTimeout = 2 * time.Minute
	// A round waits for no further flush once one follows minFlushedShare of its
	// rows, and at most partialFlushTimeout if one follows any of them.
	minFlushedShare     = 0.5
	partialFlushTimeout = 3 * time.Second
	maxCutDelay         = 3 * time.Second
	// While rows wait, a flush starts flushesPerDelay times within DriverConfig.Delay, unless that is more than
	// one each minFlushInterval. Its periodicCutDelay exceeds every cut interval, so it causes no cut.
	flushesPerDelay  = 6
	minFlushInterval = 800 * time.Millisecond
	periodicCutDelay = 10 * time.Second
	// maxKeptFlushCount covers a backlog of about an hour.
	maxKeptFlushCount = 768
)

// flush is one call of flushPartitions.
type flush struct {
	// earlierOffsets holds for each partition an offset that was logged before the uptime startedAt.
	earlierOffsets []logpos.Offset
	startedAt      time.Duration
	// recoveryCount is the sum of cluster.Partition.LogRecoveryCount at that time.
	recoveryCount uint64
	// loggedRules is a rule version that every partition had logged at that time, or 0.
	loggedRules logpos.Sequence
	// offsets and err are set before isDone.
	offsets []logpos.Offset
	err     error
	isDone  atomic.Bool
}

// flushHistory holds the flushes of one leadership that a round may still use.
type flushHistory struct {
	mutex sync.Mutex
	// flushes is sorted by their start. Any may be in progress, and notifies ended.
	flushes []*flush
	ended   platform.Notifier
	// loggedOffsets, unless nil, has the last offset that each partition has reported under recoveryCount.
	loggedOffsets []logpos.Offset
	recoveryCount uint64
}

// follows reports whether every row of taken, a part of partition, was logged before f started.
// The arrival only matters after a rollback of the log, which uses offsets again.
func (f *flush) follows(partition int, taken *part) bool {
	return taken.Offsets.Through <= f.earlierOffsets[partition] && taken.Order <= f.startedAt
}

// isStored reports whether the sources of next have the offsets that f has returned.
func (f *flush) isStored(next *plan) bool {
	for partition, replica := range next.replicas {
		if replica.Offsets.Through < f.offsets[partition] {
			return false
		}
	}
	return true
}

// flushPartitions returns for each partition an offset that covers its acknowledged records.
// It fails if the cluster has more than partitionCount.
func (d *Driver) flushPartitions(ctx context.Context, partitionCount int, cutDelay, timeout time.Duration) ([]logpos.Offset, error) {
	return d.flushAndObserve(ctx, partitionCount, cutDelay, timeout, func(int, logpos.Offset) {})
}

// flushAndObserve is flushPartitions, and calls observe with each response as it arrives.
func (d *Driver) flushAndObserve(ctx context.Context, partitionCount int, cutDelay, timeout time.Duration, observe func(partition int, offset logpos.Offset)) ([]logpos.Offset, error) {
	if actual := len(d.Registry.Map().Partitions); actual != partitionCount {
		return nil, status.Errorf(status.Unavailable, "the cluster has %d partitions, expected %d", actual, partitionCount)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return callConcurrently(ctx, partitionCount, func(ctx context.Context, partition int) (logpos.Offset, error) {
		offset, err := d.FlushPartition(ctx, cluster.PartitionID(partition), cutDelay)
		if err == nil {
			observe(partition, offset)
		}
		return offset, err
	})
}

func (d *Driver) getMaxCutDelay() time.Duration {
	if d.getCompaction() != nil {
		return 0
	}
	return min(maxCutDelay, d.Interval.Get()/10)
}

func (d *Driver) countLogRecoveries() (count uint64) {
	for _, partition := range d.Registry.Map().Partitions {
		count += partition.LogRecoveryCount
	}
	return count
}

// startPlanFlush starts a flush that follows all rows of the replicas of next. If no row
// awaits a round, it returns nil and pauses the periodic flushes.
func (t *term) startPlanFlush(next *plan) *flush {
	h := &t.flushHistory
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.loggedOffsets = nil; !next.hasDescribedParts() {
		return nil
	}
	// The offsets of a recovered log do not continue the earlier ones.
	if recoveryCount := t.countLogRecoveries(); recoveryCount != h.recoveryCount {
		h.flushes, h.recoveryCount = nil, recoveryCount
	}
	for _, replica := range next.replicas {
		h.loggedOffsets = append(h.loggedOffsets, replica.Offsets.Through)
	}
	return t.startFlushLocked(t.getMaxCutDelay())
}

// runPeriodicFlushes returns when t ends. A flush so follows each row before that is due, unless a partition needs most of the delay for its response.
func (t *term) runPeriodicFlushes() {
	h := &t.flushHistory
	for {
		interval := min(t.Delay.Get(), time.Minute) / flushesPerDelay
		if platform.Sleep(t.ctx, max(interval, minFlushInterval)) != nil {
			return
		}
		h.mutex.Lock()
		if interval >= minFlushInterval && t.Interval.Get() > 0 && h.loggedOffsets != nil && h.recoveryCount == t.countLogRecoveries() {
			t.startFlushLocked(periodicCutDelay)
		}
		h.mutex.Unlock()
	}
}

func (t *term) startFlushLocked(cutDelay time.Duration) *flush {
	h, loggedOffsets := &t.flushHistory, t.flushHistory.loggedOffsets
	started := &flush{earlierOffsets: slices.Clone(loggedOffsets), startedAt: t.Clock.GetUptime(), recoveryCount: h.recoveryCount}
	if version, isLogged := t.getLinkRules(); isLogged {
		started.loggedRules = version
	}
	t.flushers.Go(func() {
		started.offsets, started.err = t.flushAndObserve(t.ctx, len(loggedOffsets), cutDelay, backgroundFlushTimeout, func(partition int, offset logpos.Offset) {
			h.mutex.Lock()
			defer h.mutex.Unlock()
			// After the next call of startPlanFlush, h has another slice.
			loggedOffsets[partition] = offset
		})
		started.isDone.Store(true)
		h.ended.Notify()
	})
	h.flushes = append(h.flushes[:min(len(h.flushes), maxKeptFlushCount-1)], started)
	return started
}

func (h *flushHistory) discardFlushes() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.flushes = nil
}

// weighFlushes returns the flushes that follow rows of next, with their weight, and discards the others.
func (h *flushHistory) weighFlushes(next *plan, planFlush *flush) ([]*flush, map[*flush]int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	weights := map[*flush]int64{}
	h.flushes = slices.DeleteFunc(h.flushes, func(f *flush) bool {
		if len(f.earlierOffsets) == len(next.ranges) {
			weights[f] = next.sumTakenWeights(f.follows)
		}
		return weights[f] == 0
	})
	weights[planFlush] = next.sumTakenWeights(acceptAnyPart)
	return append(slices.Clone(h.flushes), planFlush), weights
}

// waitForFlush returns a flush that started after the rows of r were logged, and first removes from r the
// rows for which that is not true. Of equal flushes it takes the oldest, which keeps the lookahead of a backlog short.
func (t *term) waitForFlush(ctx context.Context, r *round) (selected *flush, err error) {
	flushes, weights := t.flushHistory.weighFlushes(r.plan, r.planFlush)
	totalWeight := weights[r.planFlush]
	waitForShare := func(share float64, timeout time.Duration) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		err = t.flushHistory.ended.WaitUntil(ctx, func() bool {
			hasEnded := r.planFlush.isDone.Load()
			for _, f := range flushes {
				// A source that lacks the offsets of a flush has to wait for them.
				if f.isDone.Load() && f.err == nil && float64(weights[f]) >= share*float64(totalWeight) &&
					(selected == nil || weights[f] > weights[selected] && f.isStored(r.plan)) {
					selected = f
				}
			}
			return selected != nil || hasEnded
		})
	}
	if r.compaction != nil {
		waitForShare(1, roundFlushTimeout)
	} else if waitForShare(minFlushedShare, partialFlushTimeout); selected == nil {
		waitForShare(0, roundFlushTimeout-partialFlushTimeout)
	}
	if err != nil {
		return nil, status.Errorf(status.Unavailable, "wait for a flush of all partitions: %v", err)
	} else if selected == nil {
		return nil, r.planFlush.err
	}
	if weights[selected] < totalWeight {
		t.countEvent("flush_limited")
		r.retainParts(selected.follows)
	}
	return selected, nil
}
