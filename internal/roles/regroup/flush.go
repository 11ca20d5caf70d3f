package regroup

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
)

const (
	flushTimeout = 8 * time.Second
	// A round has no alternative to its flush, and an overloaded leader may have several segments to build first.
	roundFlushTimeout = 30 * time.Second
	maxCutDelay       = 3 * time.Second
	// maxKeptFlushCount covers a backlog of about an hour.
	maxKeptFlushCount = 256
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
	// offsets and err are set before isDone is closed.
	offsets []logpos.Offset
	err     error
	isDone  chan struct{}
}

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
func (d *Driver) flushPartitions(ctx context.Context, partitionCount int, cutDelay, timeout time.Duration) ([]logpos.Offset, error) {
	if actual := len(d.Registry.Map().Partitions); actual != partitionCount {
		return nil, status.Errorf(status.Unavailable, "the cluster has %d partitions, expected %d", actual, partitionCount)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return callConcurrently(ctx, partitionCount, func(ctx context.Context, partition int) (logpos.Offset, error) {
		return d.FlushPartition(ctx, cluster.PartitionID(partition), cutDelay)
	})
}

func (d *Driver) getMaxCutDelay() time.Duration {
	if d.getCompaction() != nil {
		return 0
	}
	return min(maxCutDelay, d.Interval.Get()/10)
}

// waitForFlush starts a flush, and returns the oldest that started after the rows of next were
// logged. During a backlog, a round so neither waits for storage nor reads all later link rows.
func (t *term) waitForFlush(ctx context.Context, next *plan) (*flush, error) {
	started := &flush{startedAt: t.Clock.GetUptime(), isDone: make(chan struct{})}
	if version, isLogged := t.getLinkRules(); isLogged {
		started.loggedRules = version
	}
	for _, replica := range next.replicas {
		started.earlierOffsets = append(started.earlierOffsets, replica.Offsets.Through)
	}
	for _, partition := range t.Registry.Map().Partitions {
		started.recoveryCount += partition.LogRecoveryCount
	}
	// The offsets of a recovered log do not continue the earlier ones.
	if len(t.flushes) > 0 && t.flushes[0].recoveryCount != started.recoveryCount {
		t.flushes = nil
	}
	t.flushers.Go(func() {
		defer close(started.isDone)
		started.offsets, started.err = t.flushPartitions(t.ctx, len(next.ranges), t.getMaxCutDelay(), roundFlushTimeout)
	})
	for t.flushes = append(t.flushes[:min(len(t.flushes), maxKeptFlushCount-1)], started); len(t.flushes) > 1; t.flushes = t.flushes[1:] {
		if oldest := t.flushes[0]; oldest.follows(next) {
			if err := oldest.waitUntilDone(ctx); err == nil || ctx.Err() != nil {
				return oldest, err
			}
		}
	}
	return started, started.waitUntilDone(ctx)
}

func (f *flush) waitUntilDone(ctx context.Context) error {
	select {
	case <-f.isDone:
		return f.err
	case <-ctx.Done():
		return ctx.Err()
	}
}
