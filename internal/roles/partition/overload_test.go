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
					if _, err := request.reserveMemory(ctx, budget, waiters); status.Is(err, status.Overloaded) {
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

func TestFollowerWaitsForTheSegmentOfALeaderThatIsBehind(t *testing.T) {
	pendingError := status.Errorf(status.OutOfRange, "the segment is not built")
	for _, test := range []struct {
		age             time.Duration
		copyError       error
		isBuildExpected bool
	}{{time.Second, errNoDonor, false}, {8 * time.Second, errNoDonor, true}, {8 * time.Second, pendingError, false}, {20 * time.Second, pendingError, true}} {
		r := &replica{host: new(Host), unbuilt: []*segmentRange{{cutAt: time.Now().Add(-test.age)}}}
		if isRequired := r.getSpillUrgencyLocked(0).requiresBuild(test.copyError); isRequired != test.isBuildExpected {
			t.Errorf("requiresBuild(%v) = %v after %v, expected %v", test.copyError, isRequired, test.age, test.isBuildExpected)
		}
	}
}
