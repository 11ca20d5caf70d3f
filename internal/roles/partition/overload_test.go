package partition

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/torvik/tombline/internal/base/status"
)

func TestLeaderBoundsItsWaitersOnlyAfterATimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 4 * maxOverloadedWaiterCount
		budget, waiters, request := semaphore.NewWeighted(0), new(waiterLimiter), newSampleRequest()
		checkImmediateRefusals := func(expectedCount int32, callerTimeout time.Duration) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), callerTimeout)
			defer cancel()
			var refusedCount atomic.Int32
			for range requestCount {
				go func() {
					if _, err := request.reserveMemory(ctx, budget, waiters, forwardedWaitTimeout); status.Is(err, status.Overloaded) {
						refusedCount.Add(1)
					}
				}()
			}
			if synctest.Wait(); refusedCount.Load() != expectedCount {
				t.Errorf("%d requests were refused without waiting, expected %d", refusedCount.Load(), expectedCount)
			}
			time.Sleep(2 * forwardedWaitTimeout)
		}
		checkImmediateRefusals(0, time.Millisecond) // A canceled request is no sign of overload.
		checkImmediateRefusals(0, time.Minute)
		checkImmediateRefusals(requestCount-maxOverloadedWaiterCount, time.Minute)
		time.Sleep(overloadDuration)
		checkImmediateRefusals(0, time.Minute)
	})
}

func TestForwarderLimitsOnlyAnOverloadedPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startMockLeader(t, func(_ *mockLeader, members []AppendRequest) ([]memberResult, error) {
			return nil, newOverloadedError(members[0].Partition)
		})
		sample := newSampleRequest()
		checkSentCount := func(request AppendRequest, offeredCount, expectedCount int) {
			t.Helper()
			for range offeredCount {
				go func() { _, _ = l.forwarder.Append(t.Context(), &request, time.Now().Add(time.Minute)) }()
			}
			time.Sleep(groupDelay + time.Millisecond)
			l.mutex.Lock()
			defer l.mutex.Unlock()
			if sentCount := l.aloneCounts[1] + l.inGroups[1]; sentCount != expectedCount {
				t.Errorf("%d of %d batches reached partition %d, expected %d", sentCount, offeredCount, request.Partition, expectedCount)
			}
			l.aloneCounts[1], l.inGroups[1] = 0, 0
		}
		checkSentCount(*sample, 1, 1)
		time.Sleep(time.Second)
		// The last batch forms a group, which is refused while the others are in flight.
		checkSentCount(*sample, minGroupConcurrency, minGroupConcurrency)
		checkSentCount(*sample, 8, 0)
		other := *sample
		other.Partition++
		checkSentCount(other, 100, 100)
		time.Sleep(overloadDuration)
		checkSentCount(*sample, 100, 100)
		time.Sleep(time.Second)
	})
}

func TestForwarderBacksOffWhileItsLeaderStaysOverloaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const offerInterval, maxInterval = 10 * time.Millisecond, 4 * time.Second
		limiter := &NewForwarder(nil, nil).limiter
		countSent := func(duration time.Duration, result error) (sentCount int) {
			for range duration / offerInterval {
				if isAcquired, _ := limiter.tryAcquire(callerKey{}); isAcquired {
					limiter.release(callerKey{}, result)
					sentCount++
				}
				time.Sleep(offerInterval)
			}
			return sentCount
		}
		// The second overload starts without the backoff of the first.
		for range 2 {
			time.Sleep(overloadDuration)
			// The first batches go at 0, 0.25, 0.75, 1.75 and 3.75 s.
			if first, later := countSent(maxInterval, newOverloadedError(0)), countSent(10*maxInterval, newOverloadedError(0)); first != 5 || later != 10 {
				t.Errorf("an overloaded leader got %d batches and then %d, expected 5 and 10", first, later)
			}
		}
		countSent(maxInterval, nil)
		if sentCount := countSent(100*offerInterval, nil); sentCount != 100 {
			t.Errorf("the leader got %d of 100 batches %s after its overload", sentCount, maxInterval)
		}
	})
}
