package store

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
)

// These give the commits of a node priority over its rounds, scrubs and merges; journal/measurements/ack-tail.md has the measurements.
const (
	// For slowCommitHoldTime after a slow commit, they take 1/backgroundCoreDivisor of the cores together, or minBackgroundCoreCount.
	slowCommitHoldTime     = 200 * time.Millisecond
	backgroundCoreDivisor  = 12
	minBackgroundCoreCount = 0.25
	// Beside ingest, a patch takes pacedPlanWeight of the planSlots. After maxPacedSweepTime
	// a sweep continues at full speed, so that slow commits cannot hold erasures back.
	pacedPlanWeight   = 3
	maxPacedSweepTime = 10 * time.Second
	// From a backlog of minBurstErasureCount erasures, all sweeps are paced for pacedBurstTime. Discovery
	// adds link tombstones for about that long, and reads mask each page again that a sweep has replaced.
	minBurstErasureCount = 1024
	pacedBurstTime       = 45 * time.Second
	// A read is masking until maxMaskGap after its last page. A patch then waits up to maskPauseFactor times as long as it has computed.
	maxMaskGap      = 20 * time.Millisecond
	maskPauseFactor = 4
)

// RecordSlowCommit states that a batch has waited for the CPU or the disk longer than usual.
func (m *Manager) RecordSlowCommit() { m.lastSlowCommitTime.Store(new(time.Now())) }

// YieldToCommits follows work that no request waits for, and sleeps while commits are slow.
func (m *Manager) YieldToCommits(work time.Duration) {
	if last := m.lastSlowCommitTime.Load(); last != nil && time.Since(*last) < slowCommitHoldTime {
		m.backgroundThrottle.ChargeWork(work, max(float64(platform.GetCoreCount())/backgroundCoreDivisor, minBackgroundCoreCount))
	}
}

func (m *Manager) recordMaskWork() { m.lastMaskTime.Store(time.Now().UnixNano()) }

// isMasking reports whether a read is finding the rows that a sweep will remove.
func (m *Manager) isMasking() bool {
	return time.Since(time.Unix(0, m.lastMaskTime.Load())).Abs() < maxMaskGap
}

// shouldPauseSweep reports whether a read is masking, or a round computes on a node with too few cores for both.
// All other nodes wait for that round, and so do the erasures of the sweep. Beside ingest, a round is paced itself.
func (m *Manager) shouldPauseSweep(coreCount int) bool {
	return m.isMasking() || coreCount < roundCoreCount && !m.IsIngesting() && m.findRoundWork() != nil
}

// planNextPatch sets the patch of f, once it has its planSlots.
func (m *Manager) planNextPatch(ctx context.Context, f *fileScrub, isPaced bool) (err error) {
	// A longer time was spent waiting for the CPU or the disk.
	const maxChargedWork = 30 * time.Millisecond
	weight := int64(1)
	isIngesting, coreCount := m.IsIngesting(), platform.GetCoreCount()
	if isPaced && (isIngesting || m.shouldPauseSweep(coreCount)) {
		weight = min(pacedPlanWeight, m.planSlotCount)
	}
	if err := m.planSlots.Acquire(ctx, weight); err != nil {
		return err
	}
	defer m.planSlots.Release(weight)
	start := time.Now()
	if f.patch, err = f.scrub.PlanPatch(patchPageCount); !isPaced {
		return err
	}
	work := min(time.Since(start), maxChargedWork)
	if isIngesting {
		m.YieldToCommits(work)
	}
	// A read that masks a burst of erasures has a fraction of the work of their sweep, and a client waits for it.
	for pauseEnd := time.Now().Add(maskPauseFactor * work); m.shouldPauseSweep(coreCount) && time.Now().Before(pauseEnd); {
		time.Sleep(maxMaskGap / 2)
	}
	return err
}
