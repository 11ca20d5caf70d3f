package query

import (
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/stores/store"
)

const (
	// A worker yields its buffer and the CPU after a turn. Shorter turns would leave it
	// almost nothing of a core that it shares with a merge.
	scanTurnDuration   = 2 * time.Millisecond
	lookupTurnDuration = 10 * time.Millisecond
	// maxTurnItemCount ends a turn under a clock that stands still.
	maxTurnItemCount = 256
	// Lookups have at least minLookupWorkerCount workers of their own. None then waits for a
	// scan that waits for the disk, and their disk reads overlap on one core too.
	minLookupWorkerCount = 3
	// Waking a thread and growing the stack of a worker pay off from smallItemsPerWorker
	// prefetched pages on, or as many plans of segments with few rows of a service.
	smallItemsPerWorker = 8
	// maxShortScanCount scans run at a time in the first of scanQueues.
	maxShortScanCount = 4
)

// A scan moves on to the next of scanQueues once its turns add up to maxDuration for each worker of the
// node. Few scans of each queue run at a time, oldest first, so that an overload delays the newest ones instead
// of making all of them miss the timeout. On a busy core, even a count from the index can leave the first.
var scanQueues = [...]struct {
	maxDuration  time.Duration
	maxScanCount int
}{{200 * time.Millisecond, maxShortScanCount}, {time.Second, 1}, {math.MaxInt64, 2}}

// workerPool is the worker budget of a node. The waiters of each channel are served in order.
type workerPool struct {
	// A page is decoded only with an element of buffers, or in a lookup of lookupBuffers.
	buffers, lookupBuffers chan *store.PageBuffer
	// admissions has the slots of each of scanQueues.
	admissions [len(scanQueues)]chan struct{}
	// turnCount rises whenever a worker returns a buffer.
	turnCount atomic.Uint64
	// scheduler is the argument of NewServer.
	scheduler Scheduler
}

func newWorkerPool(workerCount int) *workerPool {
	newBuffers := func(count int) chan *store.PageBuffer {
		buffers := make(chan *store.PageBuffer, count)
		for range count {
			buffers <- new(store.PageBuffer)
		}
		return buffers
	}
	pool := &workerPool{buffers: newBuffers(workerCount), lookupBuffers: newBuffers(max(workerCount, minLookupWorkerCount))}
	for index, queue := range scanQueues {
		pool.admissions[index] = make(chan struct{}, queue.maxScanCount)
		for range queue.maxScanCount {
			pool.admissions[index] <- struct{}{}
		}
	}
	return pool
}

// getTurnLimits returns the buffers that the workers of s use, and for how long at a time.
func (s *scan) getTurnLimits() (buffers chan *store.PageBuffer, maxDuration time.Duration) {
	if s.program.isLookup() {
		return s.server.workers.lookupBuffers, lookupTurnDuration
	}
	return s.server.workers.buffers, scanTurnDuration
}

// receiveQueued takes an element of source. Meanwhile the progress of other scans counts as that of s.
func receiveQueued[Element any](ctx context.Context, s *scan, source <-chan Element) (element Element, _ error) {
	s.writer.queuedCount.Add(1)
	defer s.writer.queuedCount.Add(-1)
	select {
	case element = <-source:
		return element, nil
	case <-ctx.Done():
		return element, ctx.Err()
	}
}

// chooseAdmission returns the channel of which s needs an element to run, or nil. A
// stream needs none, because it can wait for its receiver.
func (s *scan) chooseAdmission() chan struct{} {
	if s.program.isLookup() || s.program.task.Operation == operationStream {
		return nil
	}
	pool, index := s.server.workers, 0
	for time.Duration(s.busyNanoseconds.Load())/time.Duration(cap(pool.buffers)) >= scanQueues[index].maxDuration {
		index++
	}
	return pool.admissions[index]
}

func (s *scan) updateAdmission(ctx context.Context) error {
	required := s.chooseAdmission()
	if required == s.admission {
		return nil
	}
	s.releaseAdmission()
	_, err := receiveQueued(ctx, s, required)
	if err == nil {
		s.admission = required
	}
	return err
}

func (s *scan) releaseAdmission() {
	if s.admission != nil {
		s.admission <- struct{}{}
		s.admission = nil
	}
}

// worker is the state of one goroutine of runWorkers.
type worker struct {
	// process handles one item while the worker holds buffer.
	process func(index int, buffer *store.PageBuffer) error
	// isNeeded, if not nil, reports false once no item from index on is needed.
	isNeeded func(index int) bool
	// isFull, if not nil, reports true when the turn must end.
	isFull func() bool
	// endTurn, if not nil, runs after each turn, when the worker has returned its buffer. It may block.
	endTurn func(ctx context.Context) error
	// finish, if not nil, runs last, with scan.mutex held.
	finish func() error
}

// itemQueue hands out the items of runWorkers.
type itemQueue struct {
	nextIndex atomic.Int64
	count     int64
}

func (q *itemQueue) isEmpty() bool { return q.nextIndex.Load() >= q.count }

// runWorkers processes the items from 0 to itemCount, in about that order,
// within the worker budget of the node.
func (s *scan) runWorkers(ctx context.Context, itemCount int, newWorker func() worker) error {
	return s.runLimitedWorkers(ctx, itemCount, itemCount, newWorker)
}

// runLimitedWorkers is runWorkers with at most maxWorkerCount workers.
func (s *scan) runLimitedWorkers(ctx context.Context, itemCount, maxWorkerCount int, newWorker func() worker) error {
	items := &itemQueue{count: int64(itemCount)}
	buffers, _ := s.getTurnLimits()
	// The workers end early when the scan changes its queue.
	for !items.isEmpty() {
		err := s.updateAdmission(ctx)
		if workerCount := min(cap(buffers), itemCount, maxWorkerCount); err == nil && workerCount == 1 {
			err = s.runWorker(ctx, items, newWorker())
		} else if err == nil {
			err = s.runConcurrentWorkers(ctx, items, workerCount, newWorker)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// runConcurrentWorkers uses the calling goroutine too, which often ends a short queue before another has started.
func (s *scan) runConcurrentWorkers(ctx context.Context, items *itemQueue, workerCount int, newWorker func() worker) (firstErr error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var fail sync.Once
	platform.RunConcurrently(workerCount, workerCount, func(int) {
		if items.isEmpty() {
			return
		}
		if err := s.runWorker(ctx, items, newWorker()); err != nil {
			fail.Do(func() { firstErr = err })
			cancel()
		}
	})
	return firstErr
}

// yieldsCPU reports whether s gives up the CPU before it is preempted. Beside a scrub or a
// build, which do not, that leaves it a fraction of their share. Only ingest is worth that to a query.
func (s *scan) yieldsCPU() bool {
	scheduler := s.server.workers.scheduler
	return scheduler == nil || scheduler.IsIngesting() || s.program.task.Operation == operationStream
}

func (s *scan) runWorker(ctx context.Context, items *itemQueue, worker worker) error {
	_, maxDuration := s.getTurnLimits()
	for yielded := time.Now(); !items.isEmpty() && s.chooseAdmission() == s.admission; {
		if time.Since(yielded) >= maxDuration && s.yieldsCPU() {
			runtime.Gosched()
			yielded = time.Now()
		}
		err := s.runTurn(ctx, items, worker)
		if err == nil && worker.endTurn != nil {
			err = worker.endTurn(ctx)
		}
		if err != nil {
			return err
		}
	}
	if worker.finish == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return worker.finish()
}

func (s *scan) runTurn(ctx context.Context, items *itemQueue, worker worker) error {
	pool, maxItemCount := s.server.workers, maxTurnItemCount
	buffers, maxDuration := s.getTurnLimits()
	buffer, err := receiveQueued(ctx, s, buffers)
	if err != nil {
		return err
	}
	defer func() { buffers <- buffer }()
	started := time.Now()
	for err = ctx.Err(); err == nil && maxItemCount > 0 && time.Since(started) < maxDuration; maxItemCount-- {
		index := items.nextIndex.Add(1) - 1
		if index >= items.count || worker.isNeeded != nil && !worker.isNeeded(int(index)) {
			items.nextIndex.Store(items.count)
			break
		}
		if err = worker.process(int(index), buffer); worker.isFull != nil && worker.isFull() {
			break
		}
	}
	work := time.Since(started)
	s.busyNanoseconds.Add(int64(work))
	pool.turnCount.Add(1)
	s.writer.noteProgress()
	if pool.scheduler != nil && !s.program.isLookup() {
		pool.scheduler.ChargeScan(work)
	}
	return err
}
