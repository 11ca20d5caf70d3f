package fanout

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	// streamConcurrency is the number of targets that an interactive Stream reads at once.
	streamConcurrency = 16
	// A bulk Stream reads bulkConcurrency targets at once, of which bulkNodeConcurrency come from one node.
	bulkConcurrency     = 128
	bulkNodeConcurrency = 2
	// MaxTargetRowCount bounds the rows of a target with several shards in a bulk Stream,
	// because the positions of a target are in memory until it ends.
	MaxTargetRowCount = 1 << 20
	// Only maxLargeTargetCount targets at once deliver more than largeTargetRowCount rows.
	largeTargetRowCount = 128 << 10
	maxLargeTargetCount = 2
	// outageTimeout is how long a bulk Stream waits for a partition or a shard that delivers nothing.
	outageTimeout = 10 * time.Minute
)

// OutageFunc receives the cause of each failed attempt to read source, such as "partition 7",
// and nil once that responds again. It is called concurrently.
type OutageFunc func(source string, cause error)

// VisitFunc receives rows that no round through afterRound has taken.
type VisitFunc func(rows []record.Row, afterRound layout.Round) error

// Stream describes a read that delivers its rows as they arrive.
type Stream struct {
	// Call is Operation.Call for a call that passes its rows to receiver.
	Call func(ctx context.Context, call *Call, receiver *Receiver) (Report, error)
	// Visit owns the rows, is called concurrently, and ends the stream by returning an error.
	Visit VisitFunc
	// LargeFrameSlot is held for each Receiver.AdmitLargeFrame.
	LargeFrameSlot platform.Semaphore
	// PrefersLocalCopy is that of Policy.
	PrefersLocalCopy bool
	// Bulk is nil for an interactive stream, which hedges a slow node and reports unreadable targets as failed.
	Bulk *BulkOptions
}

// BulkOptions belongs to a Stream that delivers every row or fails. It waits through outages, and
// fails with status.Gone if retention or a recovery removes rows before they are read.
type BulkOptions struct {
	// Windows lists those of the first layout to read.
	Windows      []*layout.Window
	ReportOutage OutageFunc
}

// NewRemovedRowsError returns the error of a bulk Stream that has needed removed rows of source.
func NewRemovedRowsError(source string) error {
	return status.Errorf(status.Gone, "records of %s expired or were declared lost before they were read: "+
		"submit the export again, with a later start or a higher rows_per_second", source)
}

// runningStream is the state of one RunStream.
type runningStream struct {
	Stream
	selector
	// largeTargetSlots bounds the large targets of a bulk stream.
	largeTargetSlots platform.Semaphore
	// delivered holds what earlier passes have delivered of their stale partitions. A pass does not change it.
	delivered positionSet

	mutex  sync.Mutex
	report Report
	// stale holds the partitions that need another pass, and staleDelivered their rows of this one.
	stale          []Target
	staleDelivered positionSet
}

// RunStream delivers the rows of partitions exactly once, wherever they are. It returns an error
// only if that is fatal, if ctx has ended or if a bulk stream has failed.
func (c *Coordinator) RunStream(ctx context.Context, stream Stream, pinned *layout.Layout, partitions []Target) (Report, error) {
	policy, windows := Policy{UsesDelegates: true, PrefersLocalCopy: stream.PrefersLocalCopy, RetryTimeout: SourceTimeout}, pinned.Windows
	if stream.Bulk != nil {
		policy.RequiresRemovedShards, windows = true, stream.Bulk.Windows
	} else {
		policy.FirstFrameTimeout = 2 * HedgeDelay
	}
	s := &runningStream{Stream: stream, selector: selector{c, policy}, largeTargetSlots: platform.NewSemaphore(maxLargeTargetCount)}
	if err := s.runSalvagePass(ctx, pinned, windows, partitions); err != nil {
		return Report{}, err
	}
	for pass := NewPass(pinned, partitions); ; {
		targets := pass.Partitions
		if pass.Pin.PartitionOffsets != nil {
			targets = append(targets, s.listShardTargets(pass.Layout, windows)...)
		}
		if err := s.runPass(ctx, pass.Pin, targets, s.Visit); err != nil || len(s.stale) == 0 {
			return s.report, err
		}
		s.delivered.addAll(&s.staleDelivered)
		s.delivered.sort()
		afterRound, later := pass.Layout.Committed, s.getLayout()
		if expiredRound := later.GetLastExpiredRound(); s.Bulk != nil && expiredRound > afterRound {
			return Report{}, NewRemovedRowsError(fmt.Sprintf("round %d", expiredRound))
		}
		pass, s.stale, s.staleDelivered = pass.Advance(later, s.stale), nil, positionSet{}
		windows = slices.DeleteFunc(slices.Clone(later.Windows), func(window *layout.Window) bool { return window.Through <= afterRound })
	}
}

// listShardTargets returns the row shards of windows, which are among those of pinned.
func (s *runningStream) listShardTargets(pinned *layout.Layout, windows []*layout.Window) []Target {
	var targets []Target
	if len(windows) == len(pinned.Windows) {
		targets = s.ListRowShards(pinned)
	} else {
		targets = s.AssignWindows(pinned, windows)
	}
	if s.Bulk == nil {
		return targets
	}
	var divided []Target
	for _, whole := range targets {
		var (
			shards   ShardListBuilder
			rowCount int64
		)
		for id := range whole.Shards.All() {
			window := pinned.FindWindow(id.Window)
			shardRowCount := window.RowCount / int64(len(window.Shards[layout.RowShard]))
			if rowCount += shardRowCount; rowCount > MaxTargetRowCount && len(shards.List) > 0 {
				divided = append(divided, Target{Shards: shards.List, Node: whole.Node})
				shards, rowCount = ShardListBuilder{}, shardRowCount
			}
			shards.Add(id)
		}
		divided = append(divided, Target{Shards: shards.List, Node: whole.Node})
	}
	return divided
}

// runPass streams targets to visit, the partitions of each node before its shards.
func (s *runningStream) runPass(ctx context.Context, pin Pin, targets []Target, visit VisitFunc) error {
	concurrency, nodeConcurrency := streamConcurrency, streamConcurrency
	if s.Bulk != nil {
		concurrency, nodeConcurrency = bulkConcurrency, bulkNodeConcurrency
	}
	slots, stragglers := platform.NewSemaphore(concurrency), newStragglerDetector(targets)
	group, ctx := errgroup.WithContext(ctx)
	for _, nodeTargets := range s.groupByNode(targets, nil) {
		queue := make(chan Target, len(nodeTargets))
		for _, queued := range nodeTargets {
			queue <- queued
		}
		close(queue)
		for range min(nodeConcurrency, len(nodeTargets)) {
			group.Go(func() (err error) {
				for next := range queue {
					if err = slots.Acquire(ctx); err == nil {
						err = s.streamTarget(ctx, pin, next, visit, stragglers)
						slots.Release()
					}
					if err != nil {
						break
					}
				}
				return err
			})
		}
	}
	return group.Wait()
}
