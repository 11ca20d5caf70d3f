package store

import (
	"math"
	"sync"
	"time"
)

const (
	// After a sweep, newer tombstones wait sweepPauseFactor times as long, up to
	// maxSweepPause, so that frequent erasures share a sweep. A new segment does not wait.
	sweepPauseFactor = 3
	maxSweepPause    = 2 * time.Second
	// On a node that adds busyRowsPerSecond, a sweep starts at each multiple of busySweepInterval of the wall clock. The late links of erased senders
	// then patch each new file once instead of several times, and a spill mostly not at all. All sets of the cluster sweep
	// together, so an erasure waits for half an interval on average instead of the last set (journal/decisions/sweep-interval.md).
	busyRowsPerSecond = 10_000
	busySweepInterval = 15 * time.Second
	// rowRateDecayTime is the time constant of a rowRate.
	rowRateDecayTime = 4 * time.Second
)

// rowRate is a moving average of the rows that a node adds to its stores. The zero value is ready for use.
type rowRate struct {
	mutex sync.Mutex
	// rowsPerSecond is the average as of updateTime.
	rowsPerSecond float64
	updateTime    time.Time
}

// addRows returns the average after rowCount more rows.
func (r *rowRate) addRows(rowCount int64) (rowsPerSecond float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	decayTime, now := rowRateDecayTime.Seconds(), time.Now()
	r.rowsPerSecond, r.updateTime = r.rowsPerSecond*math.Exp(-now.Sub(r.updateTime).Seconds()/decayTime)+float64(rowCount)/decayTime, now
	return r.rowsPerSecond
}

func (r *rowRate) isBusy() bool { return r.addRows(0) >= busyRowsPerSecond }

// sweepPause is the time after a sweep in which the next takes no newer tombstones. The zero value has ended.
type sweepPause struct{ idleEnd, busyEnd time.Time }

// newSweepPause returns the pause after a sweep from start until now. wallStart is start on the wall clock.
func newSweepPause(start, wallStart time.Time) sweepPause {
	// A sweep shortly before a multiple, as after an early timer, stands for that multiple.
	next := wallStart.Add(maxSweepPause).Truncate(busySweepInterval).Add(busySweepInterval)
	return sweepPause{time.Now().Add(min(sweepPauseFactor*time.Since(start), maxSweepPause)), start.Add(next.Sub(wallStart))}
}

// getDelay returns 0 if p has ended on a node with rate, and else when to ask again.
func (p sweepPause) getDelay(rate *rowRate) time.Duration {
	delay := time.Until(p.idleEnd)
	if rate.isBusy() {
		delay = max(delay, min(time.Until(p.busyEnd), time.Second))
	}
	return max(delay, 0)
}
