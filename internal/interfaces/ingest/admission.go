package ingest

import (
	"context"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/fairshare"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
)

// The admission of a request has two steps; journal/decisions/overload.md has the measurements.
// Before its body is read, it is refused if its caller fills its share of the queue.
// Before its body is decompressed, it waits for space in the window.
const (
	// queueBudgetDivisor and windowBudgetDivisor divide the memory budget. A request in
	// the window reserves about eight times its cost.
	queueBudgetDivisor  = 4
	windowBudgetDivisor = 12
	// minWindowBytesPerCore keeps a core busy while a commit takes 30 ms.
	minWindowBytesPerCore = 1 << 20
	// A request takes its cost of the window, but at most maxOccupiedBytes, so that large
	// requests overlap; the memory budget bounds those. Its caller is charged the whole cost.
	maxOccupiedBytes = 512 << 10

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
// cost CPU time, and shares that work among the callers by its cost.
type admission struct {
	maxQueuedBytes int
	// shares holds the requests in the window, and those that wait for it.
	shares *fairshare.Semaphore[string]

	mutex  sync.Mutex
	window window
	// queuedBytes is the memory of the requests that are being read or are waiting. queuedByCaller has no zero.
	queuedBytes    int
	queuedByCaller map[string]int
}

// admissionPermit is the state of one request in an admission.
type admissionPermit struct {
	admission   *admission
	caller      string
	queuedBytes int
	// costBytes is what caller was charged.
	costBytes int64
	// admittedAt is zero until the request enters the window.
	admittedAt time.Time
	isFinished bool
}

func newAdmission(budgetBytes int64, coreCount int) *admission {
	maxBytes := budgetBytes / windowBudgetDivisor
	a := &admission{
		maxQueuedBytes: int(budgetBytes / queueBudgetDivisor), queuedByCaller: map[string]int{},
		window: window{minBytes: min(int64(max(coreCount, 2))*minWindowBytesPerCore, maxBytes), maxBytes: maxBytes, limitBytes: maxBytes},
	}
	a.shares = fairshare.NewSemaphore[string](a.window.getLimits())
	return a
}

// enqueue admits the reading of a body of declaredBytes, or -1 if that is unknown.
// Unless it fails, the caller must call finish.
func (a *admission) enqueue(caller string, declaredBytes int64) (*admissionPermit, error) {
	if declaredBytes < 0 {
		declaredBytes = defaultInitialBytes
	}
	waitTime, hasWaiters := a.shares.GetWaitState(caller)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if waitTime > maxQueueDelay || a.fillsShare(caller, hasWaiters) {
		return nil, errQueueFull
	}
	permit := &admissionPermit{admission: a, caller: caller}
	a.setQueuedBytes(permit, requestOverheadBytes+int(min(declaredBytes, maxInitialBytes)))
	return permit, nil
}

func (a *admission) fillsShare(caller string, hasWaiters bool) bool {
	limitBytes, callerBytes := a.maxQueuedBytes, a.queuedByCaller[caller]
	if !hasWaiters {
		limitBytes *= queueBudgetDivisor - 1 // Slow uploads may use the memory that the window does not need.
	}
	// Earlier callers keep what they have, so a later one must also leave as much of the budget as it takes.
	remainingBytes := queueBudgetDivisor*a.maxQueuedBytes - a.queuedBytes
	return callerBytes > 0 && a.queuedBytes >= limitBytes && callerBytes >= min(limitBytes/len(a.queuedByCaller), remainingBytes)
}

// growBuffer charges permit for a buffer of bufferBytes, unless it grows while its caller fills its share.
func (a *admission) growBuffer(permit *admissionPermit, bufferBytes int, isFirst bool) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !isFirst && a.queuedByCaller[permit.caller] > permit.queuedBytes {
		if _, hasWaiters := a.shares.GetWaitState(permit.caller); a.fillsShare(permit.caller, hasWaiters) {
			return errQueueFull
		}
	}
	a.setQueuedBytes(permit, requestOverheadBytes+bufferBytes)
	return nil
}

func (a *admission) setQueuedBytes(permit *admissionPermit, queuedBytes int) {
	addedBytes := queuedBytes - permit.queuedBytes
	permit.queuedBytes, a.queuedBytes = queuedBytes, a.queuedBytes+addedBytes
	if a.queuedByCaller[permit.caller] += addedBytes; a.queuedByCaller[permit.caller] == 0 {
		delete(a.queuedByCaller, permit.caller)
	}
}

func (p *admissionPermit) getOccupiedBytes() int64 { return min(p.costBytes, maxOccupiedBytes) }

// waitForWindow returns nil when the request of permit, whose body has receivedBytes
// and is estimated to expand to bodyBytes, may proceed.
func (a *admission) waitForWindow(ctx context.Context, permit *admissionPermit, receivedBytes, bodyBytes int) error {
	permit.costBytes = protocol.ComputeCost(bodyBytes)
	if !a.shares.TryAcquire(permit.caller, permit.getOccupiedBytes(), permit.costBytes) {
		a.mutex.Lock()
		a.setQueuedBytes(permit, requestOverheadBytes+receivedBytes)
		a.mutex.Unlock()
		waitContext, cancel := context.WithTimeout(ctx, queueTimeout)
		defer cancel()
		if a.shares.Acquire(waitContext, permit.caller, permit.getOccupiedBytes(), permit.costBytes) != nil {
			if ctx.Err() != nil {
				return status.Errorf(status.Unavailable, "the request has ended in the queue: %v", ctx.Err())
			}
			return errQueueTimeout
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.setQueuedBytes(permit, 0)
	permit.admittedAt = time.Now()
	return nil
}

// finish releases permit, once. bodyBytes is the decompressed size, and isStored is set after a commit.
func (a *admission) finish(permit *admissionPermit, bodyBytes int, isStored bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if permit.isFinished {
		return
	}
	if permit.isFinished = true; permit.admittedAt.IsZero() {
		a.setQueuedBytes(permit, 0)
		return
	}
	// A body that has failed to decompress keeps its estimate.
	if excessBytes := protocol.ComputeCost(bodyBytes) - permit.costBytes; bodyBytes > 0 && excessBytes != 0 {
		a.shares.Charge(permit.caller, excessBytes)
	}
	if a.window.recordLatency(time.Since(permit.admittedAt), bodyBytes, isStored) {
		a.window.adjustLimit(a.shares.GetUsed())
		a.shares.SetLimits(a.window.getLimits())
	}
	a.shares.Release(permit.caller, permit.getOccupiedBytes())
}

// ObserveHold implements protocol.HoldObserver. The request leaves the window, which the batches of one congested partition would fill.
func (p *admissionPermit) ObserveHold() {
	p.admission.mutex.Lock()
	defer p.admission.mutex.Unlock()
	if !p.isFinished && !p.admittedAt.IsZero() {
		p.isFinished = true
		p.admission.shares.Release(p.caller, p.getOccupiedBytes())
	}
}

func (a *admission) getSizes() (queuedBytes int, windowBytes int64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.queuedBytes, a.window.limitBytes
}
