package shard

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/replication/transfer"
	"github.com/torvik/tombline/internal/stores/store"
)

const (
	// maxTransferCount copies run at once, mostly from different nodes.
	maxTransferCount = 8
	// maxMergeCount merges run or wait for a merge slot of the store.Manager.
	maxMergeCount = 4
	// maxExpiryCount expired row shards are read for their links at once.
	maxExpiryCount = 2
	minRetryDelay  = 100 * time.Millisecond
	maxRetryDelay  = 3 * time.Second
)

// jobKind is the next step that brings a copy closer to the layout.
type jobKind uint8

const (
	jobNone jobKind = iota
	jobRemove
	jobRelease
	jobRepair
	jobDropAttempt
	jobCopyMerged
	jobMerge
	jobFilter
	jobSalvage
	jobExpire
)

func (k jobKind) String() string {
	return [...]string{"none", "remove", "release", "repair", "drop attempt", "copy merged", "merge", "filter", "salvage", "expire"}[k]
}

type job struct {
	kind jobKind
	assignment
	// inputs is the rounds to merge or filter.
	inputs store.Range
	// failedAttempt is the round of the run to drop.
	failedAttempt uint64
	salvage       *layout.Salvage
	earliestTime  time.Time
}

// jobPool is a class of jobs that share a concurrency limit.
type jobPool uint8

const (
	poolTransfer jobPool = iota
	poolMerge
	poolExpiry
)

func (j job) getPool() jobPool {
	switch j.kind {
	case jobMerge, jobFilter:
		return poolMerge
	case jobExpire:
		return poolExpiry
	default:
		return poolTransfer
	}
}

// localShard is the state of one local copy.
type localShard struct {
	id    layout.ShardID
	chain store.Shard
	// isSalvaged is set once jobSalvage has succeeded.
	isSalvaged atomic.Bool

	// Host.mutex guards these fields.
	job               job
	isRunning         bool
	retryDelay        time.Duration
	nextTime          time.Time
	pendingMergeBytes int64
	// The window is idle from idleTime on, unless it gets a round after lastRound.
	lastRound layout.Round
	idleTime  time.Time
	// expiryTime is when jobExpire was first planned. It does not change afterwards.
	expiryTime time.Time

	// The running job owns these fields. Host.mutex guards them while there is none.
	// Merges have at most reducedMergeBytes until fullMergeTime, which is fullMergeDelay after one that was too slow.
	reducedMergeBytes int64
	fullMergeTime     time.Time
	fullMergeDelay    time.Duration
	// peerWaitStart is when the node began to wait for a merge of the first holder.
	// mergesLocally is set once it has stopped waiting.
	peerWaitStart time.Time
	mergesLocally bool
	salvagers     map[store.Range]*transfer.Salvager
	// isNeededElsewhere is set if a holder may lack a part of this unlisted copy.
	isNeededElsewhere bool
}

// planLocked compares held with the current layout, and updates its job and its report.
// A running job does that when it ends.
func (h *Host) planLocked(held *localShard) {
	current := h.config.Layouts.Layout()
	next := job{assignment: h.findAssignment(current, held.id), salvage: held.findDueSalvage(current)}
	if next.role >= roleUnlisted && next.salvage == nil {
		held.chain.SetCommitted(next.getRounds(), next.role != roleHolder)
	}
	if held.isRunning {
		return
	}
	segments, attempt := held.chain.ListSegments()
	corrupt := held.chain.Status().Corrupt
	h.pendingMergeBytes -= held.pendingMergeBytes
	held.pendingMergeBytes = 0
	switch {
	case next.role == roleUnknown:
	case next.role == roleObsolete && held.id.Kind == layout.RowShard && held.id.Window <= current.RowsExpiredThrough && h.mayPrecedeRules(current, segments):
		if next.kind = jobExpire; held.expiryTime.IsZero() {
			held.expiryTime = time.Now()
		}
	case next.role == roleObsolete:
		next.kind = jobRemove
	case next.salvage != nil:
		next.kind = jobSalvage
	case next.role == roleUnlisted:
		next.kind = jobRelease
	case len(corrupt) > 0:
		next.kind = jobRepair
	case held.chain.Status().Through > logpos.Offset(next.window.Through):
		// The layout is older than the copy, and its readers need the cut at its last round.
	case attempt != 0 && attempt <= findLastFailedAttempt(current, next.window):
		next.kind, next.failedAttempt = jobDropAttempt, attempt
	default:
		h.planMerge(held, &next, segments)
	}
	h.pendingMergeBytes += held.pendingMergeBytes
	if next.kind != held.job.kind {
		held.retryDelay, held.nextTime = 0, time.Time{}
	}
	held.job = next
	if next.kind == jobNone {
		delete(h.scheduled, held.id)
	} else {
		h.scheduled[held.id] = held
		h.jobsChanged.Notify()
	}
	h.updateReportLocked(held, sumSizes(segments), corrupt)
}

// mayPrecedeRules reports whether a row of segments may have been logged before the last rule change.
func (h *Host) mayPrecedeRules(current *layout.Layout, segments []store.SegmentInfo) bool {
	return len(segments) == 0 || layout.Round(segments[0].Offsets.After) < current.FindOutdatedRound(h.config.Tombstones.View().Stamp().Rules)
}

// findLastFailedAttempt returns the round through which no uncommitted run of window can commit.
func findLastFailedAttempt(current *layout.Layout, window *layout.Window) uint64 {
	if window.IsClosed {
		return uint64(current.Attempt)
	}
	return uint64(max(current.Attempt, 1) - 1)
}

// dispatchJobs starts the jobs that are due, those of the newest windows first.
func (h *Host) dispatchJobs(ctx context.Context) {
	for ctx.Err() == nil {
		changed := h.jobsChanged.Changed()
		var retry <-chan time.Time
		if delay := h.startDueJobs(ctx); delay > 0 {
			retry = time.After(delay)
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// startDueJobs returns the time until the next retry, or 0 if none is waiting.
func (h *Host) startDueJobs(ctx context.Context) (delay time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	freeCounts := [...]int{poolTransfer: maxTransferCount, poolMerge: maxMergeCount, poolExpiry: maxExpiryCount}
	var due []*localShard
	now := time.Now()
	for _, held := range h.scheduled {
		switch remaining := max(held.nextTime.Sub(now), held.job.earliestTime.Sub(now)); {
		case held.isRunning:
			freeCounts[held.job.getPool()]--
		case remaining > 0:
			delay = min(cmp.Or(delay, remaining), remaining)
		case held.job.inputs.Through <= logpos.Offset(h.mergeableThrough):
			due = append(due, held)
		}
	}
	// Retries come last, so that failing jobs cannot starve the others.
	slices.SortFunc(due, func(a, b *localShard) int {
		return cmp.Or(a.nextTime.Compare(b.nextTime), cmp.Compare(b.id.Window, a.id.Window), cmp.Compare(b.id.Kind, a.id.Kind), cmp.Compare(a.id.Index, b.id.Index))
	})
	for _, held := range due {
		if started := held.job; freeCounts[started.getPool()] > 0 {
			freeCounts[started.getPool()]--
			held.isRunning = true
			h.workers.Go(func() { h.finishJob(ctx, held, h.runJob(ctx, held, started)) })
		}
	}
	return delay
}

// errNotReady is the error of a job that waits for another node.
var errNotReady = errors.New("another node is not ready")

func (h *Host) runJob(ctx context.Context, held *localShard, started job) error {
	switch started.kind {
	case jobExpire:
		if err := held.chain.RetainExpiringLinks(ctx, math.MaxUint64, held.expiryTime); err != nil {
			return err
		}
		return h.removeShard(ctx, held)
	case jobRemove:
		return h.removeShard(ctx, held)
	case jobRelease:
		return h.releaseShard(ctx, held, started.assignment)
	case jobRepair:
		return h.repairShard(ctx, held, started.assignment)
	case jobDropAttempt:
		if err := h.releaseFailedRun(ctx, held); err != nil {
			return err
		}
		return held.chain.DropAttempt(ctx, started.failedAttempt)
	case jobSalvage:
		_, err := salvageRun(ctx, held, started.salvage)
		held.isSalvaged.Store(err == nil)
		return err
	case jobCopyMerged:
		return h.copyMerged(ctx, held, started)
	}
	return h.mergeLocally(ctx, held, started)
}

func (h *Host) finishJob(ctx context.Context, held *localShard, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	defer h.jobsChanged.Notify()
	previousDelay := held.retryDelay
	held.isRunning, held.retryDelay, held.nextTime = false, 0, time.Time{}
	if err != nil {
		held.retryDelay = min(max(2*previousDelay, minRetryDelay), maxRetryDelay)
		held.nextTime = time.Now().Add(held.retryDelay)
	}
	// One line for each run of failures, once it is more than a passing race.
	if previousDelay < maxRetryDelay && held.retryDelay == maxRetryDelay && ctx.Err() == nil && !errors.Is(err, errNotReady) {
		h.logger.Warn("shard job failed and will be retried", "shard", held.id, "job", held.job.kind, "error", err)
	}
	if h.shards[held.id] == held {
		h.planLocked(held)
	}
}
