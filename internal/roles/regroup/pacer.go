package regroup

import (
	"fmt"
	"runtime"
	"time"
)

const (
	// stallTimeout ends a task whose disk makes no progress.
	stallTimeout = 10 * time.Second
	// A task lets other goroutines run after each workQuantum.
	workQuantum     = time.Millisecond
	maxTurnDuration = 40 * time.Millisecond
	// A longer time between two yields was not spent computing.
	maxChargedWork = 3 * workQuantum
	// A paced attempt takes at least minPacedCoreCount cores.
	minPacedCoreCount = 0.25
	// initialWorkPerRow is used until an attempt with minSampleRowCount rows has measured it.
	initialWorkPerRow = 1200 * time.Nanosecond
	minSampleRowCount = 1 << 17
)

// pacing applies beside ingest. An attempt spreads its work over spreadPercent of the time in which its rows have
// arrived, but at most maxSpreadTime. After maxPacedTime it continues at full speed, because it holds erasures back.
type pacing struct {
	spreadPercent               int
	maxSpreadTime, maxPacedTime time.Duration
}

// getPacing returns a pacing that fits the spare CPU at 70% of the peak rate, unless rounds must catch up (journal/measurements/ack-tail.md).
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
	task      *task
	watchdog  *time.Timer
	yieldTime time.Time
	// Unless the node ingests, the goroutine keeps its core until turnEnd.
	turnEnd   time.Time
	isWaiting bool
}

// startPacer returns a pacer whose stop the caller must call.
func (t *task) startPacer() *pacer {
	return &pacer{task: t, watchdog: time.AfterFunc(stallTimeout, func() { t.cancel(errStalled) }), yieldTime: time.Now().Add(workQuantum)}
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
	a, work := p.task.attempt, min(now.Sub(p.yieldTime)+workQuantum, maxChargedWork)
	a.chargedWork.Add(int64(work))
	a.host.Stores.RecordRoundWork(a.IsBehind)
	if now.Sub(a.startedAt) < a.getPacing().maxPacedTime {
		isIngesting := a.host.Stores.IsIngesting()
		if isIngesting || !now.Before(p.turnEnd) {
			// A sweep runs until it is preempted. Without an equally long turn, the task would get a twentieth of one core.
			runtime.Gosched()
			p.turnEnd = time.Now().Add(min(time.Since(now), maxTurnDuration))
		}
		if a.pacedCoreCount > 0 && isIngesting {
			a.throttle.ChargeWork(work, a.pacedCoreCount)
		}
		if !a.IsBehind {
			a.host.Stores.YieldToCommits(work)
		}
	}
	p.yieldTime = time.Now().Add(workQuantum)
}

// checkProgress is yieldIfDue, and fails once the task has ended.
func (p *pacer) checkProgress() error {
	p.yieldIfDue()
	return p.task.ctx.Err()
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
