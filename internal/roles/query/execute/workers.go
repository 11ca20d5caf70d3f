package execute

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/roles/query/plan"
	"github.com/torvik/tombline/internal/stores/store"
)

const (
	// A worker yields its buffer and the CPU after a turn. Shorter turns would leave it
	// almost nothing of a core that it shares with a merge.
	scanTurnDuration   = 2 * time.Millisecond
	lookupTurnDuration = 10 * time.Millisecond
	// maxTurnItemCount ends a turn under a clock that stands still.
	maxTurnItemCount = 256
	// A scan is long once its turns add up to longScanDuration for each worker of the
	// node. Few scans of each kind run at a time, oldest first, so that an overload
	// delays the newest ones instead of making all of them miss the timeout.
	longScanDuration = 200 * time.Millisecond
	// A scan waits for none of them during its first briefScanDuration, so a cheap one passes a burst of others.
	briefScanDuration = 10 * time.Millisecond
	maxShortScanCount = 4
	maxLongScanCount  = 2
)

// workerPool is the worker budget of a node. The waiters of each channel are served in order.
type workerPool struct {
	// A page is decoded only with an element of buffers.
	buffers chan *store.PageBuffer
	// Any worker but that of a lookup first takes an element of scanTurns, so a
	// lookup waits for at most one turn of the others.
	scanTurns             chan struct{}
	shortScans, longScans chan struct{}
	// maskSlots holds the results of getMaskSlot by their key.
	maskSlots sync.Map
	// yieldSlots bounds the workers that wait in yieldWithinTurn, each with a decoded page.
	yieldSlots chan struct{}
	// turnCount rises whenever a worker returns an element of buffers.
	turnCount atomic.Uint64
	// chargeScan is the argument of NewServer.
	chargeScan func(work time.Duration)
}

func newTokens(count int) chan struct{} {
	tokens := make(chan struct{}, count)
	for range count {
		tokens <- struct{}{}
	}
	return tokens
}

func newWorkerPool(workerCount int) *workerPool {
	pool := &workerPool{
		buffers: make(chan *store.PageBuffer, workerCount), scanTurns: newTokens(workerCount),
		shortScans: newTokens(maxShortScanCount), longScans: newTokens(maxLongScanCount),
		yieldSlots: newTokens(maxLongScanCount * workerCount),
	}
	for range workerCount {
		pool.buffers <- new(store.PageBuffer)
	}
	return pool
}

// newMonitor returns the monitor of one scan. At a checkpoint it yields if no turn has ended since the last one.
func (p *workerPool) newMonitor(ctx context.Context, writer *frameWriter) *expression.RegexMonitor {
	var seenTurnCount atomic.Uint64
	return expression.NewRegexMonitor(ctx, func() {
		writer.recordProgress()
		if turnCount := p.turnCount.Load(); seenTurnCount.Swap(turnCount) == turnCount {
			p.yieldWithinTurn()
		}
	})
}

// yieldWithinTurn lets the waiting workers run before the caller continues its page. The
// caller keeps its buffer, so it lends another one and then discards one.
func (p *workerPool) yieldWithinTurn() {
	select {
	case <-p.yieldSlots:
		defer func() { p.yieldSlots <- struct{}{} }()
	default:
		return
	}
	// A caller that is in no turn can find a channel full.
	isTurnLent, isBufferLent := trySend(p.scanTurns, struct{}{}), trySend(p.buffers, new(store.PageBuffer))
	runtime.Gosched()
	if isTurnLent {
		<-p.scanTurns
	}
	if isBufferLent {
		<-p.buffers
	}
}

func trySend[Element any](destination chan<- Element, element Element) bool {
	select {
	case destination <- element:
		return true
	default:
		return false
	}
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
	switch pool := s.server.workers; {
	case s.maskSlot != nil:
		return s.maskSlot
	case s.program.IsLookup() || s.program.Task.Operation == plan.OperationStream || time.Duration(s.busyNanoseconds.Load()) < briefScanDuration:
		return nil
	case time.Duration(s.busyNanoseconds.Load()) < longScanDuration*time.Duration(cap(pool.buffers)):
		return pool.shortScans
	default:
		return pool.longScans
	}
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
	items := &itemQueue{count: int64(itemCount)}
	// The workers end early when the scan becomes long.
	for !items.isEmpty() {
		err := s.updateAdmission(ctx)
		if workerCount := min(cap(s.server.workers.buffers), itemCount); err == nil && workerCount == 1 {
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

func (s *scan) runWorker(ctx context.Context, items *itemQueue, worker worker) error {
	for yielded := time.Now(); !items.isEmpty() && s.chooseAdmission() == s.admission; {
		if time.Since(yielded) >= scanTurnDuration {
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
	pool, maxDuration, maxItemCount := s.server.workers, lookupTurnDuration, maxTurnItemCount
	if !s.program.IsLookup() {
		if _, err := receiveQueued(ctx, s, pool.scanTurns); err != nil {
			return err
		}
		defer func() { pool.scanTurns <- struct{}{} }()
		maxDuration = scanTurnDuration
	}
	buffer, err := receiveQueued(ctx, s, pool.buffers)
	if err != nil {
		return err
	}
	started := time.Now()
	for err = ctx.Err(); err == nil && maxItemCount > 0 && time.Since(started) < maxDuration; maxItemCount-- {
		index := items.nextIndex.Add(1) - 1
		if index >= items.count || worker.isNeeded != nil && !worker.isNeeded(int(index)) {
			items.nextIndex.Store(items.count)
			break
		}
		if err = cmp.Or(worker.process(int(index), buffer), s.program.Monitor.CheckResults()); worker.isFull != nil && worker.isFull() {
			break
		}
	}
	work := time.Since(started)
	s.busyNanoseconds.Add(int64(work))
	buffer.DropIfOversized()
	pool.buffers <- buffer
	pool.turnCount.Add(1)
	s.writer.recordProgress()
	if pool.chargeScan != nil && !s.program.IsLookup() {
		pool.chargeScan(work)
	}
	return err
}
