package leader

import (
	"sync"
	"time"

	"github.com/torvik/tombline/internal/roles/partition/protocol"
)

// Many forwarders, each within its own window, can overload one leader. The limit on its
// waiters applies only after a batch has timed out; see journal/overload.md.
// maxOverloadedWaiterCount is enough to keep a leader busy.
const maxOverloadedWaiterCount = 32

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
	if w.waiterCount >= maxOverloadedWaiterCount && time.Since(w.refusedAt) < protocol.OverloadDuration {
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
