package platform

import (
	"math"
	"runtime"
	"sync"
	"time"
)

const (
	// These are the time constants of the two means.
	shortDelayPeriod, longDelayPeriod = 200 * time.Millisecond, 2 * time.Second
	// The long mean counts longMeanFactor times. Each segment build raises the short one, but only a saturated core the long one.
	longMeanFactor = 3
	// minRunQueueProbeInterval bounds the cost of the probes.
	minRunQueueProbeInterval = 5 * time.Millisecond
)

// runQueueMeter measures how long a goroutine that yields waits for a core. With one core no semaphore shows that queue,
// because each request runs to its end. The wait includes the time that the host or a quota takes from the process.
type runQueueMeter struct {
	mutex sync.Mutex
	// The means cover the time until sampledAt.
	shortMean, longMean time.Duration
	sampledAt           time.Time
	// probeStartedAt is zero unless a probe is waiting.
	probeStartedAt time.Time
}

// measureDelay implements Env.MeasureRunQueueDelay. Only its calls start probes, so an idle process has none.
func (m *runQueueMeter) measureDelay() time.Duration {
	now := time.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.probeStartedAt.IsZero() && now.Sub(m.sampledAt) >= minRunQueueProbeInterval {
		m.probeStartedAt = now
		go m.runProbe()
	}
	shortMean := m.shortMean
	if !m.probeStartedAt.IsZero() && now.Sub(m.probeStartedAt) > shortMean {
		shortMean = m.addProbeLocked(shortMean, shortDelayPeriod, now)
	}
	return max(shortMean, longMeanFactor*m.longMean)
}

func (m *runQueueMeter) runProbe() {
	runtime.Gosched()
	now := time.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.shortMean, m.longMean = m.addProbeLocked(m.shortMean, shortDelayPeriod, now), m.addProbeLocked(m.longMean, longDelayPeriod, now)
	m.sampledAt, m.probeStartedAt = now, time.Time{}
}

// addProbeLocked returns the new value of mean, which has period, if the probe ends at now.
func (m *runQueueMeter) addProbeLocked(mean, period time.Duration, now time.Time) time.Duration {
	weight := 1 - math.Exp(-now.Sub(m.sampledAt).Seconds()/period.Seconds())
	return mean + time.Duration(weight*float64(now.Sub(m.probeStartedAt)-mean))
}
