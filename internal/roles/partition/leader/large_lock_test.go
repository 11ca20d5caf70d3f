package leader

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/fairshare"
)

func TestLightCallerGetsTheLargeLockDuringAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const heavyCaller, lightCaller, bodyBytes = 1, 2, 400_000
		lock := fairshare.NewSemaphore[uint32](1, 0)
		sendBatch := func(caller uint32) bool {
			isAdmitted := takeLargeLock(t.Context(), lock, caller, bodyBytes, func() {})
			if isAdmitted {
				time.Sleep(50 * time.Millisecond)
				lock.Release(caller, 1)
			}
			return isAdmitted
		}
		var senders sync.WaitGroup
		defer senders.Wait()
		for index := range 5000 {
			if senders.Go(func() { sendBatch(heavyCaller) }); index%500 == 499 {
				senders.Go(func() {
					if !sendBatch(lightCaller) {
						t.Errorf("the light caller is refused after %d ms", index)
					}
				})
			}
			time.Sleep(time.Millisecond)
		}
	})
}
