package query

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/store"
)

const (
	// scanConcurrency is the number of targets that Scan streams at once.
	scanConcurrency = 16
	// ScanOffsets streams offsetScanConcurrency targets at once, of which
	// nodeScanConcurrency come from one node.
	offsetScanConcurrency = 128
	nodeScanConcurrency   = 2
	// The positions of a target are in memory until it ends. In ScanOffsets, a target is
	// therefore one shard, or shards with maxTargetRowCount rows together, and only
	// maxLargeTargetCount targets at once deliver more than largeTargetRowCount rows.
	maxTargetRowCount   = 1 << 20
	largeTargetRowCount = 128 << 10
	maxLargeTargetCount = 2
)

// rowStream delivers the rows of a task in passes. A pass reads partitions and shards under
// one layout. If a round takes the rows of a partition first, the next pass reads that
// partition's part of the new runs, and what remains above the new frontier.
type rowStream struct {
	engine *Engine
	visit  func([]record.Row) error
	// reportOutage is nil in a query, which neither outlasts an outage nor delivers enough rows to need largeSlots.
	reportOutage OutageFunc
	largeSlots   platform.Semaphore
	// windows lists those that the pass reads. The first pass of a query reads all.
	windows []*layout.Window
	// delivered holds what earlier passes have delivered of their stale partitions. A pass does not change it.
	delivered positionSet

	mutex    sync.Mutex
	outcomes []outcome
	// stale holds the partitions that need another pass, and staleDelivered their rows of this one.
	stale          []target
	staleDelivered positionSet
}

// run reads the partitions, whose After is 0, wherever their rows are. It returns an error
// only if that is fatal, if ctx has ended or if an outage has outlasted outageTimeout.
func (s *rowStream) run(ctx context.Context, template *task, pinned *layout.Layout, partitions []target) ([]outcome, error) {
	if err := s.runSalvagePass(ctx, template, pinned, partitions); err != nil {
		return nil, err
	}
	for afterRound := layout.Round(0); ; {
		task := template.withLayout(pinned)
		task.Rounds.After = uint64(afterRound)
		var targets []target
		for _, partition := range partitions {
			frontier, through := pinned.GetFrontier(partition.Partition), partition.Through
			if through == 0 {
				through = math.MaxUint64
			}
			if frontier > partition.After {
				task.setPartitionOffsets(partition.Partition, store.Range{After: partition.After, Through: min(frontier, through)})
				partition.After = frontier
			}
			if through > partition.After {
				targets = append(targets, partition)
			}
		}
		if task.PartitionOffsets != nil {
			targets = append(targets, s.listShardTargets(task, pinned)...)
		}
		if err := s.runPass(ctx, task, targets); err != nil || len(s.stale) == 0 {
			return s.outcomes, err
		}
		s.delivered.addAll(&s.staleDelivered)
		s.delivered.sort()
		partitions, s.stale, s.staleDelivered = s.stale, nil, positionSet{}
		afterRound, pinned = pinned.Committed, s.engine.layouts.Layout()
		if expiredRound := pinned.GetLastExpiredRound(); s.reportOutage != nil && expiredRound > afterRound {
			return nil, newRemovedRowsError(fmt.Sprintf("round %d", expiredRound))
		}
		s.windows = slices.DeleteFunc(slices.Clone(pinned.Windows), func(window *layout.Window) bool { return window.Through <= afterRound })
	}
}

func (t *task) setPartitionOffsets(partition cluster.PartitionID, offsets store.Range) {
	t.PartitionOffsets = append(t.PartitionOffsets, make([]store.Range, max(0, int(partition)+1-len(t.PartitionOffsets)))...)
	t.PartitionOffsets[partition] = offsets
}

func (s *rowStream) listShardTargets(task *task, pinned *layout.Layout) []target {
	if s.reportOutage == nil && task.Rounds.After == 0 {
		return s.engine.listShardTargets(pinned)
	} else if s.reportOutage == nil {
		return assignWindows(pinned, s.windows)
	}
	var divided []target
	for _, whole := range assignWindows(pinned, s.windows) {
		var (
			shards   shardListBuilder
			rowCount int64
		)
		for id := range whole.Shards.All() {
			window := pinned.FindWindow(id.Window)
			shardRowCount := window.RowCount / int64(len(window.Shards[layout.RowShard]))
			if rowCount += shardRowCount; rowCount > maxTargetRowCount && len(shards.list) > 0 {
				divided = append(divided, target{Shards: shards.list, Node: whole.Node})
				shards, rowCount = shardListBuilder{}, shardRowCount
			}
			shards.add(id)
		}
		divided = append(divided, target{Shards: shards.list, Node: whole.Node})
	}
	return divided
}

// runPass streams targets, the partitions of each node before its shards.
func (s *rowStream) runPass(ctx context.Context, task *task, targets []target) error {
	concurrency, nodeConcurrency := scanConcurrency, scanConcurrency
	if s.reportOutage != nil {
		concurrency, nodeConcurrency = offsetScanConcurrency, nodeScanConcurrency
	}
	slots := platform.NewSemaphore(concurrency)
	group, ctx := errgroup.WithContext(ctx)
	for _, nodeTargets := range (&fanOut{engine: s.engine, task: task}).groupByNode(targets, nil) {
		queue := make(chan target, len(nodeTargets))
		for _, queued := range nodeTargets {
			queue <- queued
		}
		close(queue)
		for range min(nodeConcurrency, len(nodeTargets)) {
			group.Go(func() (err error) {
				for next := range queue {
					if err = slots.Acquire(ctx); err == nil {
						err = s.streamTarget(ctx, *task, next)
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

// targetStream is the state of one target of a pass.
type targetStream struct {
	*rowStream
	name string
	// lock guards the fields below, and is held while rows are visited.
	lock platform.Semaphore
	// lastDelivery is when visit last returned, or when the stream began.
	lastDelivery            time.Time
	hasOutage, hasLargeSlot bool
}

func (t *targetStream) visitRows(ctx context.Context, rows []record.Row, deliveredCount int) (err error) {
	t.lock.AcquireUninterruptibly()
	defer t.lock.Release()
	t.setOutage(nil)
	if deliveredCount > largeTargetRowCount {
		if err := t.acquireLargeSlotLocked(ctx); err != nil {
			return err
		}
	}
	if t.delivered.count > 0 {
		rows = slices.DeleteFunc(rows, func(row record.Row) bool { return t.delivered.contains(row.Position) })
	}
	if len(rows) > 0 {
		err = t.visit(rows)
	}
	t.lastDelivery = time.Now()
	return err
}

// acquireLargeSlotLocked does nothing in a query. The caller holds t.lock.
func (t *targetStream) acquireLargeSlotLocked(ctx context.Context) (err error) {
	if t.reportOutage != nil && !t.hasLargeSlot {
		err = t.largeSlots.Acquire(ctx)
		t.hasLargeSlot = err == nil
	}
	return err
}

// admitLargeFrame serves rowReceiver. It takes the slot that visitRows may need
// first, because the targets with such a slot can wait for the slot of the frame.
func (t *targetStream) admitLargeFrame(ctx context.Context) (release func(), err error) {
	if err := t.lock.Acquire(ctx); err != nil {
		return nil, err
	}
	err = t.acquireLargeSlotLocked(ctx)
	if t.lock.Release(); err != nil {
		return nil, err
	}
	slot := t.engine.largeQueryFrameSlot
	if t.reportOutage != nil {
		slot = t.engine.largeExportFrameSlot
	}
	return slot.Release, slot.Acquire(ctx)
}

func (t *targetStream) setOutage(cause error) {
	if t.reportOutage != nil && (cause != nil || t.hasOutage) {
		t.reportOutage(t.name, cause)
	}
	t.hasOutage = cause != nil
}

// streamTarget adds whole to s.stale, or its outcomes to s.outcomes.
func (s *rowStream) streamTarget(ctx context.Context, first task, whole target) error {
	if whole.isPartition() {
		first.PartitionOffsets = nil
	}
	stream := &targetStream{rowStream: s, name: whole.String(), lock: platform.NewSemaphore(1), lastDelivery: time.Now()}
	defer func() {
		if stream.setOutage(nil); stream.hasLargeSlot {
			s.largeSlots.Release()
		}
	}()
	receiver := &rowReceiver{
		visit:           func(rows []record.Row, deliveredCount int) error { return stream.visitRows(ctx, rows, deliveredCount) },
		admitLargeFrame: stream.admitLargeFrame,
	}
	read := &fanOut{engine: s.engine, task: &first, receiver: receiver}
	// Only a query is urgent enough to leave a node that is merely slow.
	if s.reportOutage == nil {
		read.firstFrameTimeout = 2 * hedgeDelay
	}
	for remaining := []target{whole}; ; {
		for _, unread := range remaining {
			if removed := first.listRemovedShards(s.engine.layouts.Layout(), unread.Shards); len(removed) > 0 {
				return newRemovedRowsError(target{Shards: removed}.String())
			}
		}
		result, err := read.readAll(ctx, remaining)
		if status.Is(err, status.StaleLayout) {
			newer, waitErr := s.engine.waitForNewerLayout(ctx, read.task.LayoutVersion)
			switch {
			case waitErr != nil:
				result, err = newFailedResult(read.task, remaining, waitErr), ctx.Err()
			case whole.isPartition():
				s.mutex.Lock()
				defer s.mutex.Unlock()
				s.stale = append(s.stale, whole)
				s.staleDelivered.addAll(&receiver.delivered)
				return nil
			default:
				// PartitionOffsets excludes the rows of the later rounds.
				read.task = read.task.withLayout(newer)
				continue
			}
		}
		if err != nil {
			return err
		}
		failure := result.findFailure()
		if failure == nil || s.reportOutage == nil {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.outcomes = append(s.outcomes, result.outcomes...)
			return nil
		}
		if status.Is(failure, status.Gone) {
			return failure
		}
		if time.Since(stream.lastDelivery) > outageTimeout {
			_, err := checkCoverage(result.outcomes, 0, false)
			return err
		}
		if remaining = result.takeFailedTargets(remaining); !stream.hasOutage {
			stream.name = remaining[0].String()
		}
		stream.setOutage(failure)
		if err := platform.Sleep(ctx, platform.AddJitter(retryDelay)); err != nil {
			return err
		}
	}
}
