package partition

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/routing"
)

const (
	// These are the time constants of the mean utilization and of the mean stolen share.
	utilizationPeriod = 4 * time.Second
	stolenSharePeriod = 8 * time.Second
	probeSampleCount  = 5
)

// loadMeter measures how busy the machine is, so that the controller can move leaderships off it.
type loadMeter struct {
	// readCPUTimes is platform.Env.ReadCPUTimes.
	readCPUTimes func() (platform.CPUTimes, error)

	mutex       sync.Mutex
	latencies   *routing.LatencyMonitor
	load        cluster.Load
	sampledAt   time.Time
	times       platform.CPUTimes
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
	times, err := m.readCPUTimes()
	elapsedSeconds := times.Busy + times.Idle - m.times.Busy - m.times.Idle
	if err != nil || elapsedSeconds == 0 {
		return
	}
	// The times fall if the CPU quota is lowered.
	if !m.sampledAt.IsZero() && elapsedSeconds > 0 {
		computeWeight := func(period time.Duration) float32 {
			return float32(1 - math.Exp(-time.Since(m.sampledAt).Seconds()/period.Seconds()))
		}
		weight := computeWeight(utilizationPeriod)
		m.load.RecentUtilization = float32((times.Busy - m.times.Busy) / elapsedSeconds)
		m.load.StolenShare += computeWeight(stolenSharePeriod) * (float32((times.Stolen-m.times.Stolen)/elapsedSeconds) - m.load.StolenShare)
		m.load.Utilization += weight * (m.load.RecentUtilization - m.load.Utilization)
		m.load.LeaderCount += weight * (float32(leaderCount) - m.load.LeaderCount)
	}
	m.sampledAt, m.times = time.Now(), times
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
