package partition

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
)

const (
	// utilizationPeriod is the time constant of the mean utilization.
	utilizationPeriod = 8 * time.Second
	probeSampleCount  = 5
)

// loadMeter measures how busy the machine is, so that the controller can move leaderships off it.
type loadMeter struct {
	// readCPUTimes is platform.Env.ReadCPUTimes.
	readCPUTimes func() (busy, idle float64, err error)
	leaderCount  atomic.Int32

	mutex       sync.Mutex
	load        cluster.Load
	sampledAt   time.Time
	busy, idle  float64
	probeDelays []time.Duration
}

// leaderSample is the work of the leaders of a node in one interval.
type leaderSample struct {
	leaderCount                 int
	appendedBytes, busiestBytes int64
	busiestPartition            cluster.PartitionID
}

func (s *leaderSample) addLeader(partition cluster.PartitionID, appendedBytes int64) {
	s.leaderCount++
	if s.appendedBytes += appendedBytes; appendedBytes >= s.busiestBytes {
		s.busiestPartition, s.busiestBytes = partition, appendedBytes
	}
}

// addSample covers the time since the last call. probeDelay is 0 if no probe was answered.
func (m *loadMeter) addSample(sample leaderSample, probeDelay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.leaderCount.Store(int32(sample.leaderCount))
	m.load.BusiestPartition = sample.busiestPartition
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
	if !m.sampledAt.IsZero() && time.Since(m.sampledAt) > 0 {
		weight := float32(1 - math.Exp(-time.Since(m.sampledAt).Seconds()/utilizationPeriod.Seconds()))
		utilization := float32((busy - m.busy) / (busy + idle - m.busy - m.idle))
		m.load.RecentUtilization = (m.load.RecentUtilization + utilization) / 2
		m.load.Utilization += weight * (utilization - m.load.Utilization)
		m.load.LeaderCount += weight * (float32(sample.leaderCount) - m.load.LeaderCount)
		m.load.AppendRate += weight * (float32(float64(sample.appendedBytes)/time.Since(m.sampledAt).Seconds()) - m.load.AppendRate)
	}
	m.sampledAt, m.busy, m.idle = time.Now(), busy, idle
}

func (m *loadMeter) getLoad() cluster.Load {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.load
}
