package multiraft

import (
	"slices"
	"sync"
	"testing"
	"time"
)

// writeAtInterval starts a write on leader at each interval for duration, and returns when each has ended after the first second.
func writeAtInterval(c *testCluster, leader *testNode, interval, duration, timeout time.Duration) (endTimes []time.Time) {
	var writers sync.WaitGroup
	var mutex sync.Mutex
	startedAt := time.Now()
	for ; time.Since(startedAt) < duration; time.Sleep(interval) {
		writers.Go(func() {
			if err := leader.write(timeout); err != nil {
				c.t.Error(err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			endTimes = append(endTimes, time.Now())
		})
	}
	writers.Wait()
	return slices.DeleteFunc(endTimes, func(endTime time.Time) bool { return endTime.Sub(startedAt) < time.Second })
}

func TestBatchesEndAtMultiplesOfTheirDelay(t *testing.T) {
	const commitTime = 5 * time.Millisecond
	for interval, expectedDelay := range map[time.Duration]time.Duration{9 * time.Millisecond: defaultMaxCommitDelay, 1100 * time.Microsecond: defaultMaxCommitDelay / 2} {
		runCluster(t, 1, 3, func(c *testCluster) {
			leader := c.waitForLeader()
			time.Sleep(time.Second)
			// With this peak, no batch is appended early because it has all proposers.
			var updates sync.WaitGroup
			defer updates.Wait()
			updates.Go(func() {
				for range 8 {
					leader.group.mutex.Lock()
					leader.group.proposals.peakCounts[0] = 100
					leader.group.mutex.Unlock()
					time.Sleep(400 * time.Millisecond)
				}
			})
			periods := map[time.Time]bool{}
			for _, endTime := range writeAtInterval(c, leader, interval, 3*time.Second, defaultMaxCommitDelay+commitTime) {
				start := endTime.Truncate(expectedDelay)
				if periods[start] = true; endTime.Sub(start) > commitTime {
					c.t.Fatalf("a write at the interval %v has ended %v after a multiple of %v", interval, endTime.Sub(start), expectedDelay)
				}
			}
			if minCount := int(2*time.Second/expectedDelay) - 1; len(periods) < minCount {
				c.t.Errorf("writes at the interval %v have ended in %d periods, expected at least %d", interval, len(periods), minCount)
			}
		})
	}
}
