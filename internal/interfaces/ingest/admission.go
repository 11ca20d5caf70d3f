package ingest

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/status"
)

// The admission of a request has two steps; journal/overload.md has the measurements.
// Before its body is read, it is refused if its caller fills its share of the queue.
// Before its body is decompressed, it waits for space in the window.
const (
	// queueBudgetDivisor and windowBudgetDivisor divide the memory budget. A request in
	// the window reserves about eight times its cost.
	queueBudgetDivisor  = 4
	windowBudgetDivisor = 12
	// minWindowBytesPerCore keeps a core busy while a commit takes 30 ms.
	minWindowBytesPerCore = 1 << 20
	// The cost of a request is its estimated decompressed size plus baseCostBytes. The
	// maximum lets large requests overlap; the memory budget bounds those.
	baseCostBytes = 4 << 10
	maxCostBytes  = 512 << 10
	// quantumBytes is the cost that a caller may start in one turn.
	quantumBytes = 64 << 10

	// A caller whose oldest request has waited for maxQueueDelay gets no further one queued.
	maxQueueDelay = 500 * time.Millisecond
	// A refusal costs a tenth of a batch of 500 records, so a caller whose queue is full is asked
	// to stay away longer than api.RetryDelay, for a random time within the 10 s of an SDK's export.
	minQueueRetrySeconds, maxQueueRetrySeconds = 2, 6
	// queueTimeout ends the wait while no request leaves the window.
	queueTimeout = 2 * time.Second
)

var (
	errQueueFull    = status.Errorf(status.Unavailable, "the node is overloaded: the requests of this token fill its share of the queue")
	errQueueTimeout = status.Errorf(status.Unavailable, "the node is overloaded: the request has waited for %v", queueTimeout)
)

// admission bounds the work in progress, so that a request is refused before it has
// cost CPU time, and shares that work among the callers by deficit round robin.
type admission struct {
	maxQueuedBytes int

	mutex   sync.Mutex
	window  window
	callers map[string]*callerQueue
	// turns holds each *callerQueue that has a waiter.
	turns list.List
	// queuedBytes is the memory of the requests that are being read or are waiting.
	queuedBytes int
}

// callerQueue exists while a caller has a request that is being read or is waiting.
type callerQueue struct {
	name        string
	queuedBytes int
	// waiters holds *admissionPermit values, oldest first.
	waiters list.List
	// turn is the element of admission.turns, or nil.
	turn        *list.Element
	creditBytes int
}

// admissionPermit is the state of one request in an admission.
type admissionPermit struct {
	// caller is nil once the request has left the queue.
	caller                 *callerQueue
	queuedBytes, costBytes int
	// waiter is the element of caller.waiters, and admitted is closed when the wait ends.
	waiter   *list.Element
	admitted chan struct{}
	queuedAt time.Time
	// admittedAt is zero until the request enters the window.
	admittedAt time.Time
	isFinished bool
}

func newAdmission(budgetBytes int64, coreCount int) *admission {
	maxBytes := int(budgetBytes / windowBudgetDivisor)
	return &admission{
		maxQueuedBytes: int(budgetBytes / queueBudgetDivisor),
		window:         window{minBytes: min(max(coreCount, 2)*minWindowBytesPerCore, maxBytes), maxBytes: maxBytes, limitBytes: maxBytes},
		callers:        map[string]*callerQueue{},
	}
}

// enqueue admits the reading of a body of declaredBytes, or -1 if that is unknown.
// Unless it fails, the caller must call finish.
func (a *admission) enqueue(callerName string, declaredBytes int64) (*admissionPermit, error) {
	if declaredBytes < 0 {
		declaredBytes = defaultInitialBytes
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	caller := a.callers[callerName]
	if caller == nil {
		caller = &callerQueue{name: callerName}
		a.callers[callerName] = caller
	} else if a.isFull(caller) {
		return nil, errQueueFull
	}
	permit := &admissionPermit{caller: caller, queuedBytes: requestOverheadBytes + int(min(declaredBytes, maxInitialBytes))}
	caller.queuedBytes += permit.queuedBytes
	a.queuedBytes += permit.queuedBytes
	return permit, nil
}

func (a *admission) isFull(caller *callerQueue) bool {
	if oldest := caller.waiters.Front(); oldest != nil && time.Since(oldest.Value.(*admissionPermit).queuedAt) > maxQueueDelay {
		return true
	}
	return a.fillsShare(caller)
}

func (a *admission) fillsShare(caller *callerQueue) bool {
	limitBytes := a.maxQueuedBytes
	if a.turns.Len() == 0 {
		limitBytes *= queueBudgetDivisor - 1 // Slow uploads may use the memory that the window does not need.
	}
	// Earlier callers keep what they have, so a later one must also leave as much of the budget as it takes.
	remainingBytes := queueBudgetDivisor*a.maxQueuedBytes - a.queuedBytes
	return a.queuedBytes >= limitBytes && caller.queuedBytes >= min(limitBytes/len(a.callers), remainingBytes)
}

// growBuffer charges permit for a buffer of bufferBytes, unless it grows while its caller fills its share.
func (a *admission) growBuffer(permit *admissionPermit, bufferBytes int, isFirst bool) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !isFirst && a.fillsShare(permit.caller) && permit.caller.queuedBytes > permit.queuedBytes {
		return errQueueFull
	}
	a.setBodyBytes(permit, bufferBytes)
	return nil
}

func (a *admission) setBodyBytes(permit *admissionPermit, bodyBytes int) {
	addedBytes := requestOverheadBytes + bodyBytes - permit.queuedBytes
	permit.queuedBytes, permit.caller.queuedBytes, a.queuedBytes = permit.queuedBytes+addedBytes, permit.caller.queuedBytes+addedBytes, a.queuedBytes+addedBytes
}

// waitForWindow returns nil when the request of permit, whose body has receivedBytes
// and is estimated to expand to bodyBytes, may proceed.
func (a *admission) waitForWindow(ctx context.Context, permit *admissionPermit, receivedBytes, bodyBytes int) error {
	a.mutex.Lock()
	permit.costBytes = min(baseCostBytes+bodyBytes, maxCostBytes)
	if a.turns.Len() == 0 && a.window.hasSpace() {
		a.admit(permit)
		a.mutex.Unlock()
		return nil
	}
	caller := permit.caller
	a.setBodyBytes(permit, receivedBytes)
	permit.waiter, permit.admitted, permit.queuedAt = caller.waiters.PushBack(permit), make(chan struct{}), time.Now()
	if caller.turn == nil {
		caller.turn = a.turns.PushBack(caller)
	}
	a.mutex.Unlock()

	timer := time.NewTimer(queueTimeout)
	defer timer.Stop()
	select {
	case <-permit.admitted:
		return nil
	case <-timer.C:
		return errQueueTimeout
	case <-ctx.Done():
		return status.Errorf(status.Unavailable, "the request has ended in the queue: %v", ctx.Err())
	}
}

// finish releases permit, once. bodyBytes is the decompressed size, and isStored is set after a commit.
func (a *admission) finish(permit *admissionPermit, bodyBytes int, isStored bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if permit.isFinished {
		return
	}
	if permit.isFinished = true; permit.admittedAt.IsZero() {
		a.dequeue(permit)
		return
	}
	a.window.recordLatency(time.Since(permit.admittedAt), bodyBytes, isStored)
	a.window.usedBytes -= permit.costBytes
	for a.turns.Len() > 0 && a.window.hasSpace() {
		caller := a.turns.Front().Value.(*callerQueue)
		if caller.creditBytes < 0 {
			caller.creditBytes += quantumBytes
			a.turns.MoveToBack(caller.turn)
			continue
		}
		next := caller.waiters.Front().Value.(*admissionPermit)
		caller.creditBytes -= next.costBytes
		a.admit(next)
		close(next.admitted)
	}
}

func (a *admission) admit(permit *admissionPermit) {
	a.dequeue(permit)
	a.window.usedBytes += permit.costBytes
	permit.admittedAt = time.Now()
}

func (a *admission) dequeue(permit *admissionPermit) {
	caller := permit.caller
	if permit.waiter != nil {
		if caller.waiters.Remove(permit.waiter); caller.waiters.Len() == 0 {
			a.turns.Remove(caller.turn)
			caller.turn = nil
		}
	}
	a.queuedBytes -= permit.queuedBytes
	if caller.queuedBytes -= permit.queuedBytes; caller.queuedBytes == 0 {
		delete(a.callers, caller.name)
	}
	permit.caller, permit.waiter = nil, nil
}

func (a *admission) getSizes() (queuedBytes, windowBytes int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.queuedBytes, a.window.limitBytes
}
