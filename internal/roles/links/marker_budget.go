package links

import (
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/torvik/tombline/internal/base/cluster"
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
	// The node of a batch may save its share for maxGrantedBurstCount calls.
	maxGrantedBurstCount = 4
	// A call within the budget that takes maxGrantedCallTime revokes the grant of its node, and is hedged through a delegate.
	maxGrantedCallTime = 100 * time.Millisecond
	// grantValidity is how long after a response its budget counts.
	grantValidity = 10 * time.Second
)

var callBudgetGate = version.NewGate("the call budget for pending markers", 3)

// callBudget lets all nodes together call Leader about CallsPerSecond times a second, the lower delegates first. Its zero value allows no call.
type callBudget struct {
	Leader         cluster.NodeID
	CallsPerSecond uint64
}

// budgetController adapts callBudget.CallsPerSecond in one term. Its cores do not show a leader whose network or disk is the limit.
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

// callGrant is the share of one node in the last callBudget that it has received. It is safe for concurrent use.
type callGrant struct {
	// limiter admits the calls with level 0.
	limiter *rate.Limiter

	// mutex guards the fields below.
	mutex sync.Mutex
	// leader is 0 without a grant.
	leader    cluster.NodeID
	updatedAt time.Time
	// delegateInterval is the time between two calls at which the lower delegates would use the whole budget.
	delegateInterval time.Duration
	// A call of suspectedLeader has failed at failedAt. This node may be cut off from it.
	suspectedLeader cluster.NodeID
	failedAt        time.Time
}

func newCallGrant() *callGrant { return &callGrant{limiter: rate.NewLimiter(0, maxGrantedBurstCount)} }

func (g *callGrant) update(budget callBudget, tree *delegateTree) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.leader = 0; budget.CallsPerSecond == 0 || tree.counts[0] == 0 {
		return
	}
	g.leader, g.updatedAt = budget.Leader, time.Now()
	callsPerSecond, delegateCount := float64(budget.CallsPerSecond), float64(tree.getPoolSize(0))
	g.delegateInterval = time.Duration(delegateCount / callsPerSecond * float64(time.Second))
	g.limiter.SetLimit(rate.Limit(max(callsPerSecond-delegateCount/forwardInterval.Seconds(), 0) / float64(max(tree.collectorCount, 1))))
}

// revoke ends the grant until the next update.
func (g *callGrant) revoke() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.leader = 0
}

// suspect makes the grants of leader invalid for suspicionPeriod.
func (g *callGrant) suspect(leader cluster.NodeID) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.suspectedLeader, g.failedAt = leader, time.Now()
}

func (g *callGrant) isValidLocked() bool {
	return g.leader != 0 && time.Since(g.updatedAt) < grantValidity && (g.leader != g.suspectedLeader || time.Since(g.failedAt) > suspicionPeriod)
}

// admitCall returns the leader if one call with level may skip the delegates, or else 0.
func (g *callGrant) admitCall(level uint8) cluster.NodeID {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isValidLocked() && g.delegateInterval <= forwardInterval && (level > 0 || g.limiter.Allow()) {
		return g.leader
	}
	return 0
}

// getForwardInterval returns the least time between the starts of two calls of a delegate.
func (g *callGrant) getForwardInterval() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isValidLocked() {
		return min(g.delegateInterval, forwardInterval)
	}
	return forwardInterval
}
