package store

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
)

// These give the commits of a node priority over its rounds, scrubs and merges; journal/ack-tail.md has the measurements.
const (
	// For slowCommitHoldTime after a slow commit, they take 1/backgroundCoreDivisor of the cores together, or minBackgroundCoreCount.
	slowCommitHoldTime     = 200 * time.Millisecond
	backgroundCoreDivisor  = 12
	minBackgroundCoreCount = 0.25
	// Beside ingest, a patch takes pacedPlanWeight of the planSlots. After maxPacedSweepTime
	// a sweep continues at full speed, so that slow commits cannot hold erasures back.
	pacedPlanWeight   = 3
	maxPacedSweepTime = 10 * time.Second
)

// NoteSlowCommit states that a batch has waited for the CPU or the disk longer than usual.
func (m *Manager) NoteSlowCommit() { m.lastSlowCommitTime.Store(new(time.Now())) }

// YieldToCommits follows work that no request waits for, and sleeps while commits are slow.
func (m *Manager) YieldToCommits(work time.Duration) {
	if last := m.lastSlowCommitTime.Load(); last != nil && time.Since(*last) < slowCommitHoldTime {
		m.backgroundThrottle.ChargeWork(work, max(float64(platform.GetCoreCount())/backgroundCoreDivisor, minBackgroundCoreCount))
	}
}

// planNextPatch sets the patch of f, once it has its planSlots.
func (m *Manager) planNextPatch(ctx context.Context, f *fileScrub, isPaced bool) (err error) {
	// A longer time was spent waiting for the CPU or the disk.
	const maxChargedWork = 30 * time.Millisecond
	weight := int64(1)
	if isPaced {
		weight = min(pacedPlanWeight, m.planSlotCount)
	}
	if err := m.planSlots.Acquire(ctx, weight); err != nil {
		return err
	}
	defer m.planSlots.Release(weight)
	start := time.Now()
	if f.patch, err = f.scrub.PlanPatch(patchPageCount); isPaced {
		m.YieldToCommits(min(time.Since(start), maxChargedWork))
	}
	return err
}
