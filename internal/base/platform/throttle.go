package platform

import (
	"sync"
	"time"
)

// maxThrottleCredit makes up for a sleep that ends late.
const maxThrottleCredit = 4 * time.Millisecond

// Throttle limits the computing time of the goroutines that share it. The zero value is ready for use.
type Throttle struct {
	mutex sync.Mutex
	// nextAllowedAt is when the charged work is within the limit.
	nextAllowedAt time.Time
}

// ChargeWork sleeps until work, which the caller has just done, and all earlier work have taken at most coreCount cores.
func (t *Throttle) ChargeWork(work time.Duration, coreCount float64) {
	t.mutex.Lock()
	if earliest := time.Now().Add(-work - maxThrottleCredit); t.nextAllowedAt.Before(earliest) {
		t.nextAllowedAt = earliest
	}
	t.nextAllowedAt = t.nextAllowedAt.Add(time.Duration(float64(work) / coreCount))
	delay := time.Until(t.nextAllowedAt)
	t.mutex.Unlock()
	time.Sleep(delay)
}
