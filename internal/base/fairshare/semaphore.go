// Package fairshare divides a contended resource among callers by the cost of their requests.
//
// It is the one rule of admission, on the node that receives a batch and on its leader: the caller that has
// used least goes first, and one below its share does not wait for the others. See journal/decisions/replay-storm.md.
package fairshare

import (
	"container/heap"
	"container/list"
	"context"
	"maps"
	"math"
	"sync"
	"time"
)

const (
	// Usage falls to 1/e in a decay time, in steps of decayInterval. That time is long for contentionDuration after a
	// wait, so that a stall does not make a flood light. Otherwise it is short, so that a new flood has no advantage.
	contendedDecayTime = 4 * time.Second
	idleDecayTime      = 250 * time.Millisecond
	decayInterval      = 50 * time.Millisecond
	contentionDuration = 2 * time.Second
	// A caller is light while its usage is below lightFraction of the highest. Callers that all have waiters stay closer than that.
	lightFraction = 0.8
	// A caller without waiters is forgotten below minUsage.
	minUsage = 1
)

// Semaphore is a weighted semaphore whose waiters go in the order of the recent usage of their callers. A request has a size,
// which it holds until Release, and a cost, which is added to that usage. Its methods are safe for concurrent use.
type Semaphore[Caller comparable] struct {
	mutex sync.Mutex
	// used includes reserveUsed, which light callers have taken beyond limit.
	limit, reserve, used, reserveUsed int64
	accounts                          map[Caller]*account
	waiting                           accountHeap
	maxUsage                          float64
	decayedAt, contendedAt            time.Time
}

// account is the recent usage and the waiters of one caller.
type account struct {
	usage       float64
	reserveUsed int64
	// waiters holds *waiter values, oldest first.
	waiters list.List
	// heapIndex is valid while there is a waiter.
	heapIndex int
}

type waiter struct {
	size, cost int64
	queuedAt   time.Time
	acquired   chan struct{}
}

// NewSemaphore returns a Semaphore with the limits of SetLimits.
func NewSemaphore[Caller comparable](limit, reserve int64) *Semaphore[Caller] {
	return &Semaphore[Caller]{limit: limit, reserve: reserve, accounts: map[Caller]*account{}, decayedAt: time.Now()}
}

// SetLimits lets the sizes in use reach limit. Light callers can take reserve more, whatever is in use. A larger request runs alone.
func (s *Semaphore[Caller]) SetLimits(limit, reserve int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.limit, s.reserve = limit, reserve
	s.wakeWaiters()
}

// TryAcquire is Acquire without waiting. It reports whether it has succeeded.
func (s *Semaphore[Caller]) TryAcquire(caller Caller, size, cost int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.tryAcquire(s.findAccount(caller), size, cost)
}

// Acquire takes size and charges caller with cost, or returns the error of ctx and does neither.
func (s *Semaphore[Caller]) Acquire(ctx context.Context, caller Caller, size, cost int64) error {
	s.mutex.Lock()
	a := s.findAccount(caller)
	if s.tryAcquire(a, size, cost) {
		s.mutex.Unlock()
		return nil
	}
	w := &waiter{size: size, cost: cost, queuedAt: time.Now(), acquired: make(chan struct{})}
	element := a.waiters.PushBack(w)
	s.contendedAt = w.queuedAt
	if a.waiters.Len() == 1 {
		heap.Push(&s.waiting, a)
	}
	s.mutex.Unlock()

	select {
	case <-w.acquired:
		return nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	select {
	case <-w.acquired:
		return nil
	default:
		s.removeWaiter(a, element)
		s.wakeWaiters()
		return ctx.Err()
	}
}

// Release returns size, which may be a part of what caller has acquired.
func (s *Semaphore[Caller]) Release(caller Caller, size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if a := s.accounts[caller]; a != nil {
		returned := min(size, a.reserveUsed)
		a.reserveUsed, s.reserveUsed = a.reserveUsed-returned, s.reserveUsed-returned
	}
	s.used -= size
	s.wakeWaiters()
}

// Charge adds cost to the usage of caller. A negative cost corrects an estimate.
func (s *Semaphore[Caller]) Charge(caller Caller, cost int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.charge(s.findAccount(caller), cost)
}

// IsLight reports whether caller has recently used clearly less than another.
func (s *Semaphore[Caller]) IsLight(caller Caller) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isLight(s.findAccount(caller))
}

// MustYield reports whether caller should leave another scarce resource to the other recent callers:
// there is one, and caller is not light. The call counts as a wait.
func (s *Semaphore[Caller]) MustYield(caller Caller) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	a := s.findAccount(caller)
	s.contendedAt = time.Now()
	return len(s.accounts) > 1 && !s.isLight(a)
}

// GetUsed returns the sum of the sizes in use.
func (s *Semaphore[Caller]) GetUsed() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.used
}

// GetWaitState returns how long the oldest waiter of caller has waited, or 0, and whether any caller has a waiter.
func (s *Semaphore[Caller]) GetWaitState(caller Caller) (waitTime time.Duration, hasWaiters bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if a := s.accounts[caller]; a != nil && a.waiters.Len() > 0 {
		waitTime = time.Since(a.waiters.Front().Value.(*waiter).queuedAt)
	}
	return waitTime, len(s.waiting) > 0
}

// findAccount returns the account of caller, after the decay of all. That keeps their order.
func (s *Semaphore[Caller]) findAccount(caller Caller) *account {
	if elapsed := time.Since(s.decayedAt); elapsed >= decayInterval {
		decayTime := idleDecayTime
		if len(s.waiting) > 0 || time.Since(s.contendedAt) < contentionDuration {
			decayTime = contendedDecayTime
		}
		factor := math.Exp(-float64(elapsed) / float64(decayTime))
		s.decayedAt, s.maxUsage = s.decayedAt.Add(elapsed), 0
		maps.DeleteFunc(s.accounts, func(_ Caller, a *account) bool {
			a.usage *= factor
			s.maxUsage = max(s.maxUsage, a.usage)
			return a.usage < minUsage && a.reserveUsed == 0 && a.waiters.Len() == 0
		})
	}
	a := s.accounts[caller]
	if a == nil {
		a = new(account)
		s.accounts[caller] = a
	}
	return a
}

func (s *Semaphore[Caller]) isLight(a *account) bool { return a.usage < lightFraction*s.maxUsage }

// tryTake gives size to a if there is space for it, whoever waits.
func (s *Semaphore[Caller]) tryTake(a *account, size, cost int64) bool {
	if s.used > 0 && s.used+size > s.limit {
		if s.reserveUsed+size > s.reserve || !s.isLight(a) {
			return false
		}
		a.reserveUsed, s.reserveUsed = a.reserveUsed+size, s.reserveUsed+size
	}
	s.used += size
	s.charge(a, cost)
	return true
}

// tryAcquire passes no waiter of a or of a caller that has used less, so a large request is not starved by small ones.
func (s *Semaphore[Caller]) tryAcquire(a *account, size, cost int64) bool {
	return (len(s.waiting) == 0 || a.usage < s.waiting[0].usage) && s.tryTake(a, size, cost)
}

func (s *Semaphore[Caller]) charge(a *account, cost int64) {
	wasHighest := a.usage == s.maxUsage
	// A lower maximum may be that of another caller. The next decay finds it.
	if a.usage = max(a.usage+float64(cost), 0); wasHighest || a.usage > s.maxUsage {
		s.maxUsage = a.usage
	}
	if a.waiters.Len() > 0 {
		heap.Fix(&s.waiting, a.heapIndex)
	}
}

func (s *Semaphore[Caller]) wakeWaiters() {
	for len(s.waiting) > 0 {
		a := s.waiting[0]
		w := a.waiters.Front().Value.(*waiter)
		if !s.tryTake(a, w.size, w.cost) {
			return
		}
		s.removeWaiter(a, a.waiters.Front())
		close(w.acquired)
	}
}

func (s *Semaphore[Caller]) removeWaiter(a *account, element *list.Element) {
	if a.waiters.Remove(element); a.waiters.Len() == 0 {
		heap.Remove(&s.waiting, a.heapIndex)
	}
}

// accountHeap implements heap.Interface for the accounts with waiters, the least usage first.
type accountHeap []*account

func (h *accountHeap) Len() int           { return len(*h) }
func (h *accountHeap) Less(i, j int) bool { return (*h)[i].usage < (*h)[j].usage }

func (h *accountHeap) Swap(i, j int) {
	accounts := *h
	accounts[i], accounts[j] = accounts[j], accounts[i]
	accounts[i].heapIndex, accounts[j].heapIndex = i, j
}

func (h *accountHeap) Push(value any) {
	a := value.(*account)
	a.heapIndex, *h = len(*h), append(*h, a)
}

func (h *accountHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
