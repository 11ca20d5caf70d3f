package links

import (
	"math"
	"time"

	"github.com/torvik/tombline/internal/base/version"
)

const (
	// Each core of the leader beyond reservedCoreCount adds callsPerSpareCore to its budget. A call can cost it 0.4 ms.
	reservedCoreCount = 2
	callsPerSpareCore = 900
	// After each budgetPeriod, the budget falls by budgetDecreaseFactor if commits above targetCommitTime
	// took most of the time of all commits. Otherwise it rises, from 0 to its maximum in budgetRecoveryTime.
	budgetPeriod         = 200 * time.Millisecond
	budgetDecreaseFactor = 0.7
	targetCommitTime     = 12 * time.Millisecond
	budgetRecoveryTime   = 8 * time.Second
	// The leader grants no budget below minCallsPerSecond.
	minCallsPerSecond = callsPerSpareCore / 2
)

var callBudgetGate = version.NewGate("the call budget for pending markers", 3)

// budgetController adapts markersResponse.CallBudget in one term. Its cores do not show a leader whose network or disk is the limit.
type budgetController struct {
	maxCallsPerSecond, callsPerSecond float64
	periodStartedAt                   time.Time
	// slowTimeExcess is the time of the slow commits of this period, less that of the others.
	slowTimeExcess time.Duration
}

func newBudgetController(coreCount int) *budgetController {
	return &budgetController{maxCallsPerSecond: float64(max(coreCount-reservedCoreCount, 0) * callsPerSpareCore), periodStartedAt: time.Now()}
}

// recordCommit returns the budget after a commit that has taken commitTime.
func (c *budgetController) recordCommit(commitTime time.Duration) (callsPerSecond uint64) {
	if commitTime > targetCommitTime {
		c.slowTimeExcess += commitTime
	} else {
		c.slowTimeExcess -= commitTime
	}
	if elapsed := time.Since(c.periodStartedAt); elapsed >= budgetPeriod {
		if c.slowTimeExcess > 0 {
			c.callsPerSecond *= math.Pow(budgetDecreaseFactor, max(float64(c.slowTimeExcess)/float64(budgetPeriod), 1))
		} else {
			c.callsPerSecond = min(c.callsPerSecond+c.maxCallsPerSecond*float64(elapsed)/float64(budgetRecoveryTime), c.maxCallsPerSecond)
		}
		c.periodStartedAt, c.slowTimeExcess = time.Now(), 0
	}
	if c.callsPerSecond < minCallsPerSecond {
		return 0
	}
	return uint64(c.callsPerSecond)
}

// computeDelegateInterval returns the time between two calls at which the lower delegates of tree use
// callBudget, and whether that lets them skip the upper ones. Otherwise the result is forwardInterval.
func computeDelegateInterval(callBudget uint64, tree *delegateTree) (_ time.Duration, isGranted bool) {
	if callBudget > 0 {
		if interval := uint64(tree.getPoolSize(0)) * uint64(time.Second) / callBudget; interval <= uint64(forwardInterval) {
			return time.Duration(interval), true
		}
	}
	return forwardInterval, false
}
