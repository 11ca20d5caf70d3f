package regroup

import (
	"fmt"
	"runtime"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
)

const (
	// stallTimeout ends an attempt whose disk makes no progress.
	stallTimeout = 10 * time.Second
	// A task lets other goroutines run after each workQuantum.
	workQuantum = time.Millisecond
	// With at most maxSleepingCoreCount cores it sleeps instead, because only an idle scheduler polls the network at once.
	maxSleepingCoreCount = 2
	pacingSleep          = 50 * time.Microsecond
	// After maxPacedTime an attempt continues at full speed, because it holds erasures back.
	maxPacedTime = 8 * time.Second
)

var errStalled = fmt.Errorf("no read or write has finished for %v", stallTimeout)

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
	switch {
	case now.Sub(p.attempt.startedAt) > maxPacedTime:
	case p.attempt.host.HasCollector && platform.GetCoreCount() <= maxSleepingCoreCount:
		time.Sleep(pacingSleep)
	default:
		runtime.Gosched()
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
