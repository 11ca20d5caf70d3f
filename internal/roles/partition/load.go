package partition

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/replication/routing"
)

const (
	// utilizationPeriod is the time constant of the mean utilization.
	utilizationPeriod = 4 * time.Second
	probeSampleCount  = 5
)

// loadMeter measures how busy the machine is, so that the controller can move leaderships off it.
type loadMeter struct {
	// readCPUTimes is platform.Env.ReadCPUTimes.
	readCPUTimes func() (busy, idle float64, err error)

	mutex       sync.Mutex
	latencies   *routing.LatencyMonitor
	load        cluster.Load
	sampledAt   time.Time
	busy, idle  float64
	probeDelays []time.Duration
}

// addSample covers the time since the last call. probeDelay is 0 if no probe has succeeded.
func (m *loadMeter) addSample(leaderCount int, probeDelay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if probeDelay > 0 {
		m.probeDelays = append(m.probeDelays[max(len(m.probeDelays)+1-probeSampleCount, 0):], probeDelay)
	}
	if len(m.probeDelays) == probeSampleCount {
		// The mean omits the longest, so that one pause moves no leadership.
		sum := -slices.Max(m.probeDelays)
		for _, delay := range m.probeDelays {
			sum += delay
		}
		m.load.ProbeDelay = sum / (probeSampleCount - 1)
	}
	if m.readCPUTimes == nil {
		return
	}
	busy, idle, err := m.readCPUTimes()
	if err != nil || busy+idle <= m.busy+m.idle {
		return
	}
	if !m.sampledAt.IsZero() {
		weight := float32(1 - math.Exp(-time.Since(m.sampledAt).Seconds()/utilizationPeriod.Seconds()))
		m.load.RecentUtilization = float32((busy - m.busy) / (busy + idle - m.busy - m.idle))
		m.load.Utilization += weight * (m.load.RecentUtilization - m.load.Utilization)
		m.load.LeaderCount += weight * (float32(leaderCount) - m.load.LeaderCount)
	}
	m.sampledAt, m.busy, m.idle = time.Now(), busy, idle
}

func (m *loadMeter) getLoad() cluster.Load {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	load := m.load
	if m.latencies != nil {
		load.Appends = m.latencies.BuildReport()
	}
	return load
}
