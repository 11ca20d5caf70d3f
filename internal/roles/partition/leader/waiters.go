package leader

import (
	"sync"
	"time"
)

// Many forwarders can overload one leader before they reserve credit. The limit on its waiters applies
// for overloadDuration after a batch has timed out; see journal/overload.md.
const (
	overloadDuration = 10 * time.Second
	// maxOverloadedWaiterCount is enough to keep a leader busy.
	maxOverloadedWaiterCount = 32
)

// waiterLimiter bounds the batches that wait for one resource of a leader.
type waiterLimiter struct {
	mutex       sync.Mutex
	waiterCount int
	refusedAt   time.Time
}

// tryAcquire reports whether a batch may wait. If so, the caller must call release.
func (w *waiterLimiter) tryAcquire() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.waiterCount >= maxOverloadedWaiterCount && time.Since(w.refusedAt) < overloadDuration {
		w.refusedAt = time.Now()
		return false
	}
	w.waiterCount++
	return true
}

func (w *waiterLimiter) getWaiterCount() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.waiterCount
}

func (w *waiterLimiter) release(isTimedOut bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.waiterCount--; isTimedOut {
		w.refusedAt = time.Now()
	}
}
