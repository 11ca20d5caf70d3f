package regroup

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
)

const (
	flushTimeout = 8 * time.Second
	// A round is planned again after roundFlushTimeout, while its flush continues. An overloaded leader
	// may have many segments to build first, and a repeated call would wait for further ones.
	roundFlushTimeout     = 30 * time.Second
	partitionFlushTimeout = 5 * time.Minute
	maxCutDelay           = 3 * time.Second
	// maxKeptFlushCount covers a backlog of about 12 hours, with 48 KiB for each partition.
	maxKeptFlushCount = 3072
)

// flush finds for each partition an offset that covers the records that were acknowledged before its start. It never fails.
type flush struct {
	// number counts the flushes of the term.
	number int
	// earlierOffsets holds for each partition an offset that was logged before the uptime startedAt.
	earlierOffsets []uint64
	startedAt      time.Duration
	// recoveryCount is the sum of cluster.Partition.LogRecoveryCount at that time.
	recoveryCount uint64
	// term.flushMutex guards offsets, of which missingCount are missingOffset. isDone is closed once none is.
	offsets      []uint64
	missingCount int
	isDone       chan struct{}
}

const missingOffset = math.MaxUint64

// follows reports whether every row of next was logged before f started.
func (f *flush) follows(next *plan) bool {
	for partition, input := range next.ranges {
		if partition >= len(f.earlierOffsets) || input.Offsets.Through > f.earlierOffsets[partition] {
			return false
		}
	}
	return true
}

// flushPartitions returns for each partition an offset that covers its acknowledged records.
// It fails if the cluster has more than partitionCount.
func (d *Driver) flushPartitions(ctx context.Context, partitionCount int, cutDelay, timeout time.Duration) ([]uint64, error) {
	if actual := len(d.Registry.Map().Partitions); actual != partitionCount {
		return nil, status.Errorf(status.Unavailable, "the cluster has %d partitions, expected %d", actual, partitionCount)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return callConcurrently(ctx, partitionCount, func(ctx context.Context, partition int) (uint64, error) {
		return d.FlushPartition(ctx, cluster.PartitionID(partition), cutDelay)
	})
}

func (d *Driver) getMaxCutDelay() time.Duration {
	if d.getCompaction() != nil {
		return 0
	}
	return min(maxCutDelay, d.Interval/10)
}

// waitForFlush starts a flush, and returns a copy of the oldest that started after the rows of next were logged. During a
// backlog, a round so neither waits for storage nor reads all later link rows. The flush outlives waitCtx, but not ctx.
func (t *term) waitForFlush(ctx, waitCtx context.Context, next *plan) (*flush, error) {
	partitions := t.Registry.Map().Partitions
	if len(partitions) != len(next.ranges) {
		return nil, status.Errorf(status.Unavailable, "the cluster has %d partitions, expected %d", len(partitions), len(next.ranges))
	}
	oldest := t.startFlush(ctx, partitions, next)
	waitCtx, cancel := context.WithTimeout(waitCtx, roundFlushTimeout)
	defer cancel()
	select {
	case <-oldest.isDone:
	case <-waitCtx.Done():
	}
	t.flushMutex.Lock()
	defer t.flushMutex.Unlock()
	if partition := slices.Index(oldest.offsets, missingOffset); partition >= 0 {
		return nil, status.Errorf(status.Unavailable, "partition %d and %d others have no leader, or one that has not built its segments", partition, oldest.missingCount-1)
	}
	return &flush{startedAt: oldest.startedAt, offsets: slices.Clone(oldest.offsets)}, nil
}

// startFlush adds a flush to t.flushes, removes those that do not follow next, and returns the first.
func (t *term) startFlush(ctx context.Context, partitions []cluster.Partition, next *plan) *flush {
	started := &flush{startedAt: t.Clock.GetUptime(), missingCount: len(partitions), isDone: make(chan struct{})}
	t.flushMutex.Lock()
	defer t.flushMutex.Unlock()
	if len(t.flushes) > 0 {
		started.number = t.flushes[len(t.flushes)-1].number + 1
	}
	for index, partition := range partitions {
		started.earlierOffsets, started.offsets = append(started.earlierOffsets, next.replicas[index].Offsets.Through), append(started.offsets, missingOffset)
		if started.recoveryCount += partition.LogRecoveryCount; !t.isFlushing[index] {
			t.isFlushing[index] = true
			t.workers.Go(func() { t.completeFlushes(ctx, index, started) })
		}
	}
	// The offsets of a recovered log do not continue the earlier ones.
	if len(t.flushes) > 0 && t.flushes[0].recoveryCount != started.recoveryCount {
		t.flushes = nil
	}
	// Storage that lags shows lower offsets than the last complete flush.
	for _, earlier := range slices.Backward(t.flushes) {
		if earlier.missingCount == 0 {
			for partition, offset := range earlier.offsets[:min(len(earlier.offsets), len(partitions))] {
				started.earlierOffsets[partition] = max(started.earlierOffsets[partition], offset)
			}
			break
		}
	}
	t.flushes = append(t.flushes[:min(len(t.flushes), maxKeptFlushCount-1)], started)
	for len(t.flushes) > 1 && !t.flushes[0].follows(next) {
		t.flushes = t.flushes[1:]
	}
	return t.flushes[0]
}

// completeFlushes flushes partition, one call at a time, until no flush lacks its offset. newest has started.
func (t *term) completeFlushes(ctx context.Context, partition int, newest *flush) {
	backoff := platform.Backoff{Min: minRetryDelay, Max: maxCutDelay}
	for newest != nil && ctx.Err() == nil {
		callCtx, cancel := context.WithTimeout(ctx, partitionFlushTimeout)
		offset, err := t.FlushPartition(callCtx, cluster.PartitionID(partition), t.getMaxCutDelay())
		if cancel(); err == nil {
			newest = t.addFlushedOffset(partition, offset, newest)
		} else {
			_ = backoff.Wait(ctx) // Its error is that of ctx.
		}
	}
}

// addFlushedOffset gives offset, the result of a call after the start of covered, to that flush
// and the earlier ones. It returns the newest flush if that is later, and otherwise nil.
func (t *term) addFlushedOffset(partition int, offset uint64, covered *flush) *flush {
	t.flushMutex.Lock()
	defer t.flushMutex.Unlock()
	for _, f := range t.flushes {
		if f.number > covered.number {
			return t.flushes[len(t.flushes)-1]
		}
		if f.offsets[partition] == missingOffset {
			if f.missingCount--; f.missingCount == 0 {
				close(f.isDone)
			}
		}
		// Storage may never reach a higher offset of a log that is lost.
		f.offsets[partition] = min(f.offsets[partition], offset)
	}
	delete(t.isFlushing, partition)
	return nil
}
