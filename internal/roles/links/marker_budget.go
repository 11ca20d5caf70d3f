package links

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/version"
)

const (
	// Each core of the leader beyond reservedCoreCount adds callsPerSpareCore to its budget. A call can cost it 0.4 ms.
	reservedCoreCount = 2
	callsPerSpareCore = 700
	// The budget falls with the square of a mean commit time above targetCommitTime, and is 0 below minCallsPerSecond.
	targetCommitTime  = 15 * time.Millisecond
	minCallsPerSecond = callsPerSpareCore / 2
	// A call within the budget that takes maxGrantedCallTime revokes the grant of its node, and is hedged through a delegate.
	maxGrantedCallTime = 100 * time.Millisecond
	// grantValidity is how long after a response its budget counts.
	grantValidity = 10 * time.Second
)

var callBudgetGate = version.NewGate("the call budget for pending markers", 3)

// callBudget lets all nodes of batches together call Leader CallsPerSecond times a second, and the lower delegates as often.
// Its zero value allows no call.
type callBudget struct {
	Leader         cluster.NodeID
	CallsPerSecond uint64
}

// computeCallRate returns callBudget.CallsPerSecond for a leader with coreCount.
func computeCallRate(coreCount int, meanCommitTime time.Duration) uint64 {
	speed := float64(targetCommitTime) / float64(max(meanCommitTime, targetCommitTime))
	if callsPerSecond := float64((coreCount-reservedCoreCount)*callsPerSpareCore) * speed * speed; callsPerSecond >= minCallsPerSecond {
		return uint64(callsPerSecond)
	}
	return 0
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
	// delegateInterval is the share of a lower delegate, as the time between two calls.
	delegateInterval time.Duration
	// A call of suspectedLeader has failed at failedAt. This node may be cut off from it.
	suspectedLeader cluster.NodeID
	failedAt        time.Time
}

func newCallGrant() *callGrant { return &callGrant{limiter: rate.NewLimiter(0, int(maxCallCounts[0]))} }

func (g *callGrant) update(budget callBudget, tree *delegateTree) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.leader = 0; budget.CallsPerSecond == 0 || tree.counts[0] == 0 {
		return
	}
	g.leader, g.updatedAt = budget.Leader, time.Now()
	g.delegateInterval = time.Duration(float64(tree.getPoolSize(0)) / float64(budget.CallsPerSecond) * float64(time.Second))
	g.limiter.SetLimit(rate.Limit(budget.CallsPerSecond) / rate.Limit(max(tree.collectorCount, 1)))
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
	if g.isValidLocked() && (level == 0 && g.limiter.Allow() || level > 0 && g.delegateInterval <= forwardInterval) {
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
