package protocol

import (
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
)

// Many forwarders, each within its own window, can overload one leader. These limits
// apply only after a batch has timed out on the leader; see journal/overload.md.
const (
	// OverloadDuration is how long a limit applies after the last refusal.
	OverloadDuration = 10 * time.Second
	// A forwarder's limit grows by one in each limitGrowthInterval, so that a limit of 0 ends. The leader has to
	// receive those batches of all forwarders, so each refused one doubles the interval, up to maxBackoffCount times.
	limitGrowthInterval = 250 * time.Millisecond
	maxBackoffCount     = 4
	// forwardReserveCount batches may exceed the limit of a partition within those of their callers.
	forwardReserveCount = 32
)

// forwardLimiter bounds the batches in flight to each partition whose leader responds with status.Overloaded.
type forwardLimiter struct {
	mutex        sync.Mutex
	limits       map[cluster.PartitionID]forwardLimit
	callerLimits map[callerKey]forwardLimit
}

type callerKey struct {
	partition  cluster.PartitionID
	callerHash uint32
}

type forwardLimit struct {
	inFlightCount, maxInFlightCount int
	refusedAt                       time.Time
	backoffCount                    int
}

// countGrowth returns what time has added to maxInFlightCount since the last refusal.
func (l forwardLimit) countGrowth() int {
	return int(time.Since(l.refusedAt) / (limitGrowthInterval << l.backoffCount))
}

func (l forwardLimit) isActive() bool { return time.Since(l.refusedAt) < OverloadDuration }

func (l forwardLimit) hasSpace(reserveCount int) bool {
	return !l.isActive() || l.inFlightCount < l.maxInFlightCount+l.countGrowth()+reserveCount
}

// applyResult returns l after a batch has ended with err. No batch replaces a refused one, and two replace a stored one.
func (l forwardLimit) applyResult(err error) forwardLimit {
	if l.inFlightCount--; err == nil {
		l.maxInFlightCount, l.backoffCount = l.maxInFlightCount+1, max(l.backoffCount-1, 0)
	} else if status.Is(err, status.Overloaded) {
		if !l.isActive() {
			l.backoffCount = 0
		} else if l.countGrowth() > 0 {
			l.backoffCount = min(l.backoffCount+1, maxBackoffCount)
		}
		l.maxInFlightCount, l.refusedAt = l.inFlightCount, time.Now()
	}
	return l
}

// tryAcquire reports whether a batch of key may be sent, in which case release must follow,
// and whether the leader has recently refused its caller.
func (f *forwardLimiter) tryAcquire(key callerKey) (isAcquired, isCallerLimited bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	limit, callerLimit := f.limits[key.partition], f.callerLimits[key]
	if isAcquired = limit.hasSpace(0) || callerLimit.hasSpace(0) && limit.hasSpace(forwardReserveCount); isAcquired {
		limit.inFlightCount++
		callerLimit.inFlightCount++
		f.limits[key.partition], f.callerLimits[key] = limit, callerLimit
	}
	return isAcquired, callerLimit.isActive()
}

// release records the result err of a batch.
func (f *forwardLimiter) release(key callerKey, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.limits[key.partition] = f.limits[key.partition].applyResult(err)
	if callerLimit := f.callerLimits[key].applyResult(err); callerLimit.inFlightCount > 0 || callerLimit.isActive() {
		f.callerLimits[key] = callerLimit
	} else {
		delete(f.callerLimits, key)
	}
}
