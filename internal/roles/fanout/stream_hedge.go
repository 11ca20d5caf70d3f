package fanout

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	// A target of a stream is hedged only until it has received maxHedgedRowCount rows. That bounds the work that
	// a busy cluster repeats, and the rows with RepeatablePosition that count twice towards the limits of a query.
	maxHedgedRowCount = 128 << 10
	// A row with RepeatablePosition counts as one more for each packedPointBytes.
	packedPointBytes = 8
)

// streamHedge limits the hedges of one target of an interactive stream.
type streamHedge struct {
	// straggling, unless nil, is that of a branch.
	straggling <-chan struct{}
	hasStarted atomic.Bool
	// limitReached is closed when rowCount, the rows that all calls have received, reaches maxHedgedRowCount.
	limitReached chan struct{}
	rowCount     atomic.Int64
}

// addRows counts the rows that call has received. h may be nil.
func (h *streamHedge) addRows(call *Call, rows []record.Row) {
	if h == nil || h.rowCount.Load() >= maxHedgedRowCount {
		return
	}
	count := int64(len(rows))
	for index := range rows {
		if rows[index].Position == RepeatablePosition {
			count += int64(len(rows[index].Rest) / packedPointBytes)
		}
	}
	if call.rowCount != nil {
		call.rowCount.Add(count)
	}
	if total := h.rowCount.Add(count); total >= maxHedgedRowCount && total-count < maxHedgedRowCount {
		close(h.limitReached)
	}
}

// stragglerDetector compares the targets of one pass that have shards. Those have about equal sizes.
type stragglerDetector struct {
	// halfFinished is closed when half of the targets have finished. maxDuration is constant from then on.
	halfFinished chan struct{}

	mutex        sync.Mutex
	awaitedCount int
	maxDuration  time.Duration
}

func newStragglerDetector(targets []Target) *stragglerDetector {
	shardTargetCount := 0
	for _, target := range targets {
		if !target.IsPartition() {
			shardTargetCount++
		}
	}
	return &stragglerDetector{halfFinished: make(chan struct{}), awaitedCount: (shardTargetCount + 1) / 2}
}

// watchTarget returns a channel that is closed if a target which starts now takes much longer than the others. The caller must call finish.
func (d *stragglerDetector) watchTarget(ctx context.Context) (_ <-chan struct{}, finish func()) {
	ctx, cancel := context.WithCancel(ctx)
	startedAt, straggling := time.Now(), make(chan struct{})
	go func() {
		select {
		case <-d.halfFinished:
			if platform.Sleep(ctx, d.maxDuration+computeStragglerDelay(d.maxDuration)-time.Since(startedAt)) == nil {
				close(straggling)
			}
		case <-ctx.Done():
		}
	}()
	return straggling, func() {
		cancel()
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if d.awaitedCount > 0 {
			d.maxDuration = max(d.maxDuration, time.Since(startedAt))
			if d.awaitedCount--; d.awaitedCount == 0 {
				close(d.halfFinished)
			}
		}
	}
}
