package partition

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
)

func TestLoadHasTheStolenShareOfTheLastSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		times := platform.CPUTimes{Busy: 900, Idle: 100, Stolen: 800}
		meter := loadMeter{readCPUTimes: func() (platform.CPUTimes, error) { return times, nil }}
		for _, stolenShare := range []float64{0, 0.4, 0.1} {
			for range 60 {
				time.Sleep(time.Second)
				times = platform.CPUTimes{Busy: times.Busy + 1.2, Idle: times.Idle + 0.8, Stolen: times.Stolen + 2*stolenShare}
				meter.addSample(1, 0)
			}
			if load := meter.getLoad(); math.Abs(float64(load.StolenShare)-stolenShare) > 0.01 || math.Abs(float64(load.Utilization)-0.6) > 0.01 {
				t.Errorf("load = %+v, expected a StolenShare of %v and a Utilization of 0.6", load, stolenShare)
			}
		}
	})
}
