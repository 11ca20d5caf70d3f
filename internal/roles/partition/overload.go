package partition

import (
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
)

// Many forwarders, each within its own window, can overload one leader. Both limits in this
// file apply only after a batch has timed out on the leader; see journal/overload.md.
const (
	// overloadDuration is how long a limit applies after the last refusal.
	overloadDuration = 10 * time.Second
	// maxOverloadedWaiterCount is enough to keep a leader busy.
	maxOverloadedWaiterCount = 32
	// A forwarder's limit grows by one in each limitGrowthInterval, so that a limit of 0 ends.
	limitGrowthInterval = 250 * time.Millisecond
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

// forwardLimiter bounds the batches in flight to each partition whose leader answers status.Overloaded.
type forwardLimiter struct {
	mutex  sync.Mutex
	limits map[cluster.PartitionID]*forwardLimit
}

type forwardLimit struct {
	inFlightCount, maxInFlightCount int
	refusedAt                       time.Time
}

// tryAcquire reports whether a batch may be sent to partition. If so, the caller must call release.
func (f *forwardLimiter) tryAcquire(partition cluster.PartitionID) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	limit := f.limits[partition]
	if limit == nil {
		limit = new(forwardLimit)
		f.limits[partition] = limit
	}
	if elapsed := time.Since(limit.refusedAt); elapsed < overloadDuration && limit.inFlightCount >= limit.maxInFlightCount+int(elapsed/limitGrowthInterval) {
		return false
	}
	limit.inFlightCount++
	return true
}

// release records the result err of a batch. No batch replaces a refused one, and two replace a stored one.
func (f *forwardLimiter) release(partition cluster.PartitionID, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	limit := f.limits[partition]
	if limit.inFlightCount--; err == nil {
		limit.maxInFlightCount++
	} else if status.Is(err, status.Overloaded) {
		limit.maxInFlightCount, limit.refusedAt = limit.inFlightCount, time.Now()
	}
}
