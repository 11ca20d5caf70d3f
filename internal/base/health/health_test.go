package health

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAddressIsUnavailableFromTheGracePeriodUntilAProbeSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isUp atomic.Bool
		tracker := NewTracker(3*time.Second, func(context.Context, string) bool { return isUp.Load() })
		defer tracker.Close()
		tracker.ReportResult("n1", false)
		for second, expected := range []bool{true, true, true, false, false, false, true} {
			isUp.Store(second >= 5)
			if actual := tracker.IsAvailable("n1"); actual != expected {
				t.Errorf("IsAvailable() = %t after %d s, expected %t", actual, second, expected)
			}
			time.Sleep(time.Second)
		}
	})
}
