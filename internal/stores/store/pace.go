package store

import (
	"io"
	"runtime"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/stores/segment"
)

const (
	// An operation of the expected size is spread over pacedTime, or less if it has
	// fewer than minPacedBytes. After maxPacedTime it continues at full speed.
	pacedTime     = 1100 * time.Millisecond
	maxPacedTime  = 1400 * time.Millisecond
	minPacedBytes = 2 << 20
	// A build that starts within backlogInterval of the last append is behind, and is not paced.
	backlogInterval = 100 * time.Millisecond
	// yieldInterval is how long a merge or a backfill runs before it lets other goroutines run.
	yieldInterval = time.Millisecond
	// A node is ingesting for maxIngestPause after it has built a segment with minIngestRowCount rows. Its merges of
	// runs then take 1/mergeCoreDivisor of its cores, or minMergeCoreCount. That is twice what they need at the peak rate.
	maxIngestPause    = 4 * time.Second
	minIngestRowCount = 1000
	mergeCoreDivisor  = 6
	minMergeCoreCount = 0.25
	// A round that has not computed for maxRoundWorkGap waits for a peer or a disk.
	maxRoundWorkGap = 50 * time.Millisecond
	// Scans leave roundCoreCount cores to a round that is behind, but keep minScanShare of the node.
	roundCoreCount = 3
	minScanShare   = 0.25
)

// IsIngesting reports whether this node acknowledges batches now, so that other work should leave it the CPU.
func (m *Manager) IsIngesting() bool {
	lastBuildTime := m.lastBuildTime.Load()
	return lastBuildTime != nil && time.Since(*lastBuildTime) < maxIngestPause
}

// GetMaxPacingDelay returns how long pacing can delay the build of a fresh segment and its transfer together.
func (m *Manager) GetMaxPacingDelay() time.Duration {
	if !m.config.IsPaced {
		return 0
	}
	return 2 * maxPacedTime
}

// roundWork holds the time and the argument of a call of RecordRoundWork.
type roundWork struct {
	time     time.Time
	isBehind bool
}

// RecordRoundWork states that a round is computing. For maxRoundWorkGap, that limits the merges of runs as ingest does,
// and scans too if isBehind. Every node waits for the slowest in each phase, and that time is left to them.
func (m *Manager) RecordRoundWork(isBehind bool) {
	m.lastRoundWork.Store(&roundWork{time.Now(), isBehind})
}

// findRoundWork returns nil unless a round is computing.
func (m *Manager) findRoundWork() *roundWork {
	if last := m.lastRoundWork.Load(); last != nil && time.Since(last.time) < maxRoundWorkGap {
		return last
	}
	return nil
}

// ChargeScan follows work of a scan, and sleeps if a round that is behind needs the CPU.
func (m *Manager) ChargeScan(work time.Duration) {
	if round := m.findRoundWork(); round != nil && round.isBehind {
		coreCount := float64(platform.GetCoreCount())
		m.scanThrottle.ChargeWork(min(work, maxRoundWorkGap), max(coreCount-roundCoreCount, coreCount*minScanShare))
	}
}

// yielder keeps long work from delaying requests. The zero value only yields.
type yielder struct {
	// manager, unless nil, limits the share of its merges while it is ingesting or defers them.
	manager       *Manager
	nextYieldTime time.Time
}

func (y *yielder) yieldIfDue() {
	if !time.Now().After(y.nextYieldTime) {
		return
	}
	if runtime.Gosched(); y.manager != nil && (y.manager.IsIngesting() || y.manager.findRoundWork() != nil) {
		y.manager.mergeThrottle.ChargeWork(yieldInterval, max(float64(platform.GetCoreCount())/mergeCoreDivisor, minMergeCoreCount))
		y.manager.YieldToCommits(yieldInterval)
	}
	y.nextYieldTime = time.Now().Add(yieldInterval)
}

// pacer spreads the build or the transfer of a fresh segment over time. On one core,
// either would otherwise delay every request of those 100 to 300 ms (journal/measurements/scaling.md).
// A nil pacer never waits.
type pacer struct {
	start                    time.Time
	byteCount, expectedBytes int64
}

// waitForTurn returns when the next byteCount bytes are due.
func (p *pacer) waitForTurn(byteCount int) {
	if p == nil {
		return
	}
	if p.start.IsZero() {
		p.start = time.Now()
	}
	if due := time.Duration(p.byteCount) * pacedTime / time.Duration(max(p.expectedBytes, minPacedBytes)); due < maxPacedTime {
		time.Sleep(due - time.Since(p.start))
	}
	p.byteCount += int64(byteCount)
}

// SkipPacingThrough lets the later builds and transfers of offsets through offset run at full speed, because readers wait for them.
func (s *Store) SkipPacingThrough(offset logpos.Offset) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unpacedThrough = offset
}

// newBuildPacer returns the pacer of a build of offsets that starts now.
func (s *Store) newBuildPacer(offsets Range) *pacer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.manager.config.IsPaced || time.Since(s.lastAppendTime) < backlogInterval || offsets.After < s.unpacedThrough {
		return nil
	}
	return &pacer{expectedBytes: s.lastAppendBytes}
}

// paceStream returns stream, paced if header is that of the newest segment of a spill. A receiver
// that asks for older ones is catching up.
func (s *Store) paceStream(stream io.Writer, header *segment.Header) io.Writer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.manager.config.IsPaced || !s.options.Spill || header.Offsets.Through < s.through || header.Offsets.After < s.unpacedThrough {
		return stream
	}
	return &pacedWriter{pacer: pacer{expectedBytes: header.SizeBytes}, stream: stream}
}

type pacedWriter struct {
	pacer
	stream io.Writer
}

func (w *pacedWriter) Write(data []byte) (int, error) {
	w.waitForTurn(len(data))
	return w.stream.Write(data)
}
