package routing

import (
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
)

const (
	// A call is late if it takes longer than both minLateLatency and lateMedianFactor times
	// the median of all calls of the node, plus one second for each lateBytesPerSecond of its body.
	minLateLatency     = 100 * time.Millisecond
	lateMedianFactor   = 12
	lateBytesPerSecond = 10 << 20
	// Above maxMedianLatency, this node or most leaders are saturated, and no call counts as late.
	maxMedianLatency = 50 * time.Millisecond
	// Each call moves the estimate of the median by 1/medianStepDivisor towards its latency.
	medianStepDivisor = 32
	// The late calls that end at one leader within lateCallResolution share an entry.
	lateCallResolution = 250 * time.Millisecond
	// Each report repeats the entries of cluster.LateCallRetention, at most maxLateEntryCount.
	maxLateEntryCount = 64
	callRatePeriod    = 2 * time.Second
)

// LatencyMonitor finds the appends of a node that a leader has acknowledged much later than the others.
// The controller moves leaderships by the reports of all nodes; see journal/decisions/late-leaders.md.
type LatencyMonitor struct {
	mutex  sync.Mutex
	median time.Duration
	// entries is sorted by endedAt.
	entries []lateEntry
	// callCount has been counting since countedSince. callsPerSecond is the rate of the period before.
	callCount      int
	countedSince   time.Time
	callsPerSecond float32
	reportSoon     func()
}

type lateEntry struct {
	leader  cluster.NodeID
	endedAt time.Time
	count   int
}

// SetReportSoon sets the function that asks for an early heartbeat. It must not block.
func (m *LatencyMonitor) SetReportSoon(reportSoon func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.reportSoon = reportSoon
}

// RecordCall records a call of leader with bodyBytes that has just ended, with any result. latency
// excludes the wait for the commit, which depends on the followers.
func (m *LatencyMonitor) RecordCall(leader cluster.NodeID, latency time.Duration, bodyBytes int) {
	latency -= time.Duration(bodyBytes) * time.Second / lateBytesPerSecond
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.callCount++; m.median == 0 {
		m.median = maxMedianLatency
	}
	if latency > m.median {
		m.median = min(m.median+m.median/medianStepDivisor, 8*maxMedianLatency)
	} else {
		m.median = max(m.median-m.median/medianStepDivisor, minLateLatency/lateMedianFactor)
	}
	if latency > lateMedianFactor*m.median && m.median <= maxMedianLatency {
		m.addLateCallLocked(leader, time.Now())
	}
}

func (m *LatencyMonitor) addLateCallLocked(leader cluster.NodeID, now time.Time) {
	isRepeated := false
	for index := range slices.Backward(m.entries) {
		if entry := &m.entries[index]; entry.leader == leader && now.Sub(entry.endedAt) < lateCallResolution {
			entry.count++
			return
		} else if entry.leader == leader {
			isRepeated = now.Sub(entry.endedAt) < cluster.LateCallRetention
			break
		}
	}
	m.entries = append(m.entries[max(len(m.entries)+1-maxLateEntryCount, 0):], lateEntry{leader: leader, endedAt: now, count: 1})
	if isRepeated && m.reportSoon != nil {
		time.AfterFunc(lateCallResolution/4, m.reportSoon) // The calls that waited for the same stall end first.
	}
}

// BuildReport returns the call rate and the recent late calls.
func (m *LatencyMonitor) BuildReport() *cluster.AppendLatencies {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if elapsed := now.Sub(m.countedSince); elapsed >= callRatePeriod {
		m.callsPerSecond, m.callCount, m.countedSince = float32(float64(m.callCount)/elapsed.Seconds()), 0, now
	}
	m.entries = slices.DeleteFunc(m.entries, func(entry lateEntry) bool { return now.Sub(entry.endedAt) > cluster.LateCallRetention })
	report := &cluster.AppendLatencies{CallsPerSecond: m.callsPerSecond, MedianWait: m.median}
	for _, entry := range m.entries {
		report.Late = append(report.Late, cluster.LateCalls{Leader: entry.leader, AgeMilliseconds: int(now.Sub(entry.endedAt).Milliseconds()), Count: entry.count})
	}
	return report
}
