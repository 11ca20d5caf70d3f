package partition

import (
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestLightCallerOutlastsAFloodAtItsLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &replica{host: &Host{forwardedBudget: semaphore.NewWeighted(maxForwardedBytes)}, leadership: new(leadership)}
		require.NoError(t, r.host.forwardedBudget.Acquire(t.Context(), maxForwardedBytes))
		reserveForCaller := func(callerHash uint32) error {
			sent, received := newSampleRequest(), new(AppendRequest)
			sent.CallerHash = callerHash
			encoded, err := sent.AppendBinary(nil)
			require.NoError(t, err)
			require.NoError(t, received.UnmarshalBinary(encoded))
			r.host.callerShares.addRequest(received)
			_, err = r.reserveAsLeader(t.Context(), received)
			return err
		}
		for range 2 {
			time.Sleep(time.Second)
			for range 2 * maxOverloadedWaiterCount {
				go func() {
					if err := reserveForCaller(1); !status.Is(err, status.Overloaded) {
						t.Errorf("the flood got %v, expected Overloaded", err)
					}
				}()
			}
		}
		synctest.Wait()
		time.AfterFunc(2*time.Second, func() { r.host.forwardedBudget.Release(maxForwardedBytes) })
		if err := reserveForCaller(2); err != nil {
			t.Errorf("the light caller got %v", err)
		}
		time.Sleep(time.Minute)
	})
}
