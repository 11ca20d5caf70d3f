package platform

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestThrottleLimitsTheWorkOfAllCallers(t *testing.T) {
	// Four goroutines each work for one second.
	for coreCount, expected := range map[float64]time.Duration{0.25: 16 * time.Second, 2: 2 * time.Second, 8: time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var throttle Throttle
			var workers sync.WaitGroup
			startedAt := time.Now()
			for range 4 {
				workers.Go(func() {
					for range 1000 {
						time.Sleep(time.Millisecond)
						throttle.ChargeWork(time.Millisecond, coreCount)
					}
				})
			}
			workers.Wait()
			if elapsed := time.Since(startedAt); (elapsed - expected).Abs() > 2*maxThrottleCredit {
				t.Errorf("the work took %v with coreCount=%v, expected %v", elapsed, coreCount, expected)
			}
		})
	}
}
