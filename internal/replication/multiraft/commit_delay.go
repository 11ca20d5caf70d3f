package multiraft

import (
	"sync"
	"time"
)

// A group commit costs as much CPU time as several hundred records. So a small batch waits up to
// maxExtension beyond the default delay, while that gains proposals and the node has latency to spare.
// journal/write-path-costs.md has the measurements.
const (
	defaultMaxCommitDelay = 25 * time.Millisecond
	maxExtension          = 25 * time.Millisecond
	// A batch is small below both of these.
	smallBatchBytes      = 192 << 10
	smallBatchEntryCount = 64
	// After maxProposalGap without a proposal, the senders probably wait for their responses.
	maxProposalGap = 15 * time.Millisecond
	// No batch of the node is extended for extensionPause after one that committed slowCommitTime after it was due.
	slowCommitTime = 25 * time.Millisecond
	extensionPause = 2 * time.Second
)

// delayExtension is the state of a Host for extending the commit delay.
type delayExtension struct {
	// isEnabled is false if Config.MaxCommitDelay was set.
	isEnabled bool

	mutex       sync.Mutex
	pausedUntil time.Time
	// longest holds the longest extension of this tick and of the last.
	longest [2]time.Duration
}

// computeExtension returns how long after dueTime the batch of q is appended, unless it gains a proposal.
func (e *delayExtension) computeExtension(q *proposalQueue, dueTime time.Time) time.Duration {
	if !e.isEnabled || !q.isBatchSmall() || q.firstTime.After(dueTime) {
		return 0
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if dueTime.Before(e.pausedUntil) {
		return 0
	}
	return min(max(q.lastTime.Add(maxProposalGap).Sub(dueTime), 0), maxExtension)
}

// noteExtension records that a batch was appended extension after the default delay.
func (e *delayExtension) noteExtension(extension time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.longest[0] = max(e.longest[0], extension)
}

// noteCommit follows the commit of a batch that was due at dueTime.
func (e *delayExtension) noteCommit(dueTime time.Time) {
	if now := time.Now(); now.Sub(dueTime) > slowCommitTime {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.pausedUntil = now.Add(extensionPause)
	}
}

func (e *delayExtension) startTick() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.longest = [2]time.Duration{0, e.longest[0]}
}

// GetMaxCommitDelay returns the longest time that a recent proposal may have waited for others.
func (h *Host) GetMaxCommitDelay() time.Duration {
	e := &h.extension
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return h.config.MaxCommitDelay + max(e.longest[0], e.longest[1])
}
