package regroup

import (
	"fmt"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
)

const (
	// stallTimeout ends an attempt whose disk makes no progress.
	stallTimeout = 10 * time.Second
	// A task lets other goroutines run after each workQuantum.
	workQuantum = time.Millisecond
	// A longer time between two yields was not spent computing.
	maxChargedWork = 3 * workQuantum
	// A paced attempt takes at least minPacedCoreCount cores.
	minPacedCoreCount = 0.25
	// After maxYieldingTime an attempt ignores an overload, so that it ends before executionTimeout.
	maxYieldingTime = executionTimeout * 2 / 3
	// initialWorkPerRow is used until an attempt with minSampleRowCount rows has measured it.
	initialWorkPerRow = 1200 * time.Nanosecond
	minSampleRowCount = 1 << 17
	// Beside ingest, an attempt that is not behind has one worker for each ingestCoresPerWorker cores.
	ingestCoresPerWorker = 3
	// Elsewhere, while rounds keep up, it has one for each maxWorkerTime of predicted work, and all once it is that old.
	maxWorkerTime = targetRoundDuration / 2
)

// pacing applies beside ingest. An attempt spreads its work over spreadPercent of the time in which its rows have
// arrived, but at most maxSpreadTime. After maxPacedTime it continues at full speed, because it holds erasures back.
type pacing struct {
	spreadPercent               int
	maxSpreadTime, maxPacedTime time.Duration
}

// getPacing returns a pacing that fits the spare CPU at 70% of the peak rate, unless rounds must catch up (journal/ack-tail.md).
func (a *attempt) getPacing() pacing {
	if a.IsBehind {
		return pacing{spreadPercent: 33, maxSpreadTime: 7 * time.Second, maxPacedTime: 9 * time.Second}
	}
	return pacing{spreadPercent: 67, maxSpreadTime: 20 * time.Second, maxPacedTime: 22 * time.Second}
}

var errStalled = fmt.Errorf("no read or write has finished for %v", stallTimeout)

func (a *attempt) countSourceRows() (rowCount int64) {
	for _, input := range a.Ranges {
		rowCount += input.RowCount
	}
	return rowCount
}

// countWorkers returns the number of segments that the attempt splits, or of runs that it builds, at a time.
func (a *attempt) countWorkers() int {
	return a.computeWorkerCount(a.host.Stores.IsIngesting(), platform.GetCoreCount())
}

// computeWorkerCount returns the fewest workers that keep up, because each holds a whole run in memory.
func (a *attempt) computeWorkerCount(isIngesting bool, coreCount int) int {
	count := a.host.maxWorkerCount
	switch {
	case isIngesting && !a.IsBehind:
		count = max(coreCount/ingestCoresPerWorker, 1)
	case !a.IsBehind && a.Predecessor == 0 && time.Since(a.startedAt) < maxWorkerTime:
		count = int(a.countSourceRows()*a.host.workPerRow.Load()/int64(maxWorkerTime)) + 1
	}
	return min(count, a.host.maxWorkerCount)
}

// computePacedCoreCount returns the cores that the attempt may use, or 0 for all. The rows of the source predict the work of the node.
func (a *attempt) computePacedCoreCount() float64 {
	rowCount, limits := a.countSourceRows(), a.getPacing()
	spreadTime := min((a.NewestArrival-a.OldestArrival)/100*time.Duration(limits.spreadPercent), limits.maxSpreadTime)
	if rowCount == 0 || spreadTime <= 0 {
		return 0
	}
	return max(float64(rowCount)*float64(a.host.workPerRow.Load())/float64(spreadTime), minPacedCoreCount)
}

// updateWorkPerRow follows a successful attempt.
func (a *attempt) updateWorkPerRow() {
	if rowCount := a.countSourceRows(); rowCount >= minSampleRowCount {
		a.host.workPerRow.Store(a.chargedWork.Load() / rowCount)
	}
}

// pacer keeps one goroutine from delaying requests, and detects that it has stalled.
type pacer struct {
	attempt   *attempt
	watchdog  *time.Timer
	yieldTime time.Time
	isWaiting bool
}

// startPacer returns a pacer whose stop the caller must call.
func (a *attempt) startPacer() *pacer {
	return &pacer{attempt: a, watchdog: time.AfterFunc(stallTimeout, func() { a.cancel(errStalled) }), yieldTime: time.Now().Add(workQuantum)}
}

func (p *pacer) stop() { p.watchdog.Stop() }

// yieldIfDue notes progress.
func (p *pacer) yieldIfDue() {
	now := time.Now()
	if now.Before(p.yieldTime) {
		return
	}
	if !p.isWaiting {
		p.watchdog.Reset(stallTimeout)
	}
	a, work := p.attempt, min(now.Sub(p.yieldTime)+workQuantum, maxChargedWork)
	a.chargedWork.Add(int64(work))
	a.host.Stores.NoteRoundWork(a.IsBehind)
	isPaced := now.Sub(a.startedAt) < a.getPacing().maxPacedTime
	if isPaced {
		if platform.YieldIfContended(); a.pacedCoreCount > 0 && a.host.Stores.IsIngesting() {
			a.throttle.ChargeWork(work, a.pacedCoreCount)
		}
	}
	if isPaced && !a.IsBehind {
		a.host.Stores.YieldToCommits(work)
	} else if now.Sub(a.startedAt) < maxYieldingTime {
		a.host.Stores.YieldToOverload(work)
	}
	p.yieldTime = time.Now().Add(workQuantum)
}

// checkProgress is yieldIfDue, and fails once the attempt has ended.
func (p *pacer) checkProgress() error {
	p.yieldIfDue()
	return p.attempt.ctx.Err()
}

// waitForPeer calls wait, whose duration is no stall of this node.
func (p *pacer) waitForPeer(wait func() error) error {
	p.watchdog.Stop()
	p.isWaiting = true
	err := wait()
	p.isWaiting = false
	p.watchdog.Reset(stallTimeout)
	return err
}
