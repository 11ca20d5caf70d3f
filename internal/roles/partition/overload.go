package partition

import (
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
)

// Batches that arrive without credit can overload a leader until their forwarders learn of the
// congestion. This limit applies only after a batch has timed out; see journal/overload.md.
const (
	// overloadDuration is how long a limit applies after the last refusal.
	overloadDuration = 10 * time.Second
	// maxOverloadedWaiterCount is enough to keep a leader busy.
	maxOverloadedWaiterCount = 32
)

func newOverloadedError(partition cluster.PartitionID) error {
	return status.Errorf(status.Overloaded, "partition %d is overloaded", partition)
}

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

func (w *waiterLimiter) release(isTimedOut bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.waiterCount--; isTimedOut {
		w.refusedAt = time.Now()
	}
}
