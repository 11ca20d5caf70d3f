package platform

import (
	"sync"
	"sync/atomic"
	"time"
)

// maxThrottleCredit makes up for a sleep that ends late.
const maxThrottleCredit = 4 * time.Millisecond

// Throttle limits the computing time of the goroutines that share it. The zero value is ready for use.
type Throttle struct {
	mutex sync.Mutex
	// paidUntil is when the charged work is within the limit.
	paidUntil time.Time
}

// ChargeWork sleeps until work, which the caller has just done, and all earlier work have taken at most coreCount cores.
func (t *Throttle) ChargeWork(work time.Duration, coreCount float64) {
	t.mutex.Lock()
	if earliest := time.Now().Add(-work - maxThrottleCredit); t.paidUntil.Before(earliest) {
		t.paidUntil = earliest
	}
	t.paidUntil = t.paidUntil.Add(time.Duration(float64(work) / coreCount))
	delay := time.Until(t.paidUntil)
	t.mutex.Unlock()
	time.Sleep(delay)
}

var (
	slowAck      = time.Duration(X("ACK")) * time.Millisecond
	lastSlowAck  atomic.Int64
	slowThrottle Throttle
)

// NoteAck records the latency of a commit.
func NoteAck(start time.Time) {
	if slowAck > 0 && time.Since(start) > slowAck {
		lastSlowAck.Store(time.Now().UnixNano())
	}
}

// ChargeBackground sleeps while commits are slow.
func ChargeBackground(work time.Duration) {
	if time.Now().UnixNano()-lastSlowAck.Load() < int64(200*time.Millisecond) {
		slowThrottle.ChargeWork(work, 0.33)
	}
}
