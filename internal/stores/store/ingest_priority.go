package store

import (
	"context"
	"math"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
)

// These give the commits of a node priority over its rounds, scrubs and merges; journal/ack-tail.md has the measurements.
const (
	// For slowCommitHoldTime after a slow commit, rounds and merges take 1/backgroundCoreDivisor of the cores together, or minBackgroundCoreCount.
	slowCommitHoldTime     = 200 * time.Millisecond
	backgroundCoreDivisor  = 12
	minBackgroundCoreCount = 0.25
	// Beside ingest, the sweeps of the scrub tasks take 1/sweepCoreDivisor of the cores together, or
	// minBackgroundCoreCount, and half of that while commits are slow. From the age sweepRampStart
	// the share of a sweep doubles each sweepDoublingTime, so that no load can stall erasures.
	sweepCoreDivisor  = 16
	sweepRampStart    = 6 * time.Second
	sweepDoublingTime = 4 * time.Second
	maxPacedSweepTime = 22 * time.Second
	// A commit that is overloadExcess slower than usual also limits overdue work. That limit doubles each overloadDoublingTime
	// until no such commit has occurred for overloadResetTime, so a lasting overload or a slow disk leaves a bounded backlog.
	overloadExcess       = 30 * time.Millisecond
	overloadDoublingTime = 2 * time.Minute
	overloadResetTime    = time.Minute
)

// overloadPeriod holds the times of the first and the last commit of an overload.
type overloadPeriod struct{ first, last time.Time }

// NoteSlowCommit states that a batch has waited for the CPU or the disk excess longer than usual.
func (m *Manager) NoteSlowCommit(excess time.Duration) {
	now := time.Now()
	if m.lastSlowCommitTime.Store(&now); excess < overloadExcess {
		return
	}
	period := overloadPeriod{now, now}
	if previous := m.overload.Load(); previous != nil && now.Sub(previous.last) < overloadResetTime {
		period.first = previous.first
	}
	m.overload.Store(&period)
}

// computeMaxShareFactor returns how many times its usual share overdue work may take, which is infinite without an overload.
func (m *Manager) computeMaxShareFactor() float64 {
	period := m.overload.Load()
	if period == nil || time.Since(period.last) >= slowCommitHoldTime {
		return math.Inf(1)
	}
	return math.Exp2(time.Since(period.first).Seconds() / overloadDoublingTime.Seconds())
}

func (m *Manager) hasSlowCommits() bool {
	last := m.lastSlowCommitTime.Load()
	return last != nil && time.Since(*last) < slowCommitHoldTime
}

// YieldToCommits follows work that no request waits for, and sleeps while commits are slow.
func (m *Manager) YieldToCommits(work time.Duration) {
	if m.hasSlowCommits() {
		m.backgroundThrottle.ChargeWork(work, computeCoreShare(backgroundCoreDivisor))
	}
}

// YieldToOverload is YieldToCommits for work that is overdue.
func (m *Manager) YieldToOverload(work time.Duration) {
	if factor := m.computeMaxShareFactor(); factor < backgroundCoreDivisor {
		m.backgroundThrottle.ChargeWork(work, factor*computeCoreShare(backgroundCoreDivisor))
	}
}

func computeCoreShare(divisor float64) float64 {
	return max(float64(platform.GetCoreCount())/divisor, minBackgroundCoreCount)
}

// computeSweepCoreCount returns the cores that a paced sweep may use at age.
func (m *Manager) computeSweepCoreCount(age time.Duration) float64 {
	doublingCount := max(age-sweepRampStart, 0).Seconds() / sweepDoublingTime.Seconds()
	if m.hasSlowCommits() {
		doublingCount--
	}
	return computeCoreShare(sweepCoreDivisor) * min(math.Exp2(doublingCount), m.computeMaxShareFactor())
}

// newSweepPacer returns a function that charges the time since its last charge to run, and sleeps if that exceeds its share.
func (m *Manager) newSweepPacer(run *scrubRun) func() {
	// A longer time was spent waiting for the CPU or the disk.
	const maxChargedWork = 10 * yieldInterval
	chargedAt := time.Now()
	return func() {
		if work := time.Since(chargedAt); work >= yieldInterval {
			m.sweepThrottle.ChargeWork(min(work, maxChargedWork), m.computeSweepCoreCount(time.Since(run.start)))
			chargedAt = time.Now()
		}
	}
}

// planNextPatch sets the patch of f, a scrub of run, unless isCanceled returns true after the wait for its turn.
func (m *Manager) planNextPatch(ctx context.Context, f *fileScrub, run *scrubRun, isCanceled func() bool) (err error) {
	isPaced := run.isPaced && m.IsIngesting() && (time.Since(run.start) < maxPacedSweepTime || m.computeMaxShareFactor() < sweepCoreDivisor)
	if isPaced {
		if err := m.pacedPlanSlots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer m.pacedPlanSlots.Release(1)
		if isCanceled() {
			return nil
		}
	}
	if err := m.planSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer m.planSlots.Release(1)
	if f.scrub.Pace = nil; isPaced {
		f.scrub.Pace = m.newSweepPacer(run)
		defer f.scrub.Pace()
	}
	f.patch, err = f.scrub.PlanPatch(patchPageCount)
	return err
}
