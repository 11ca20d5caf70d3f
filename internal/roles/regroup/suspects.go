package regroup

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
)

// A node is avoided after minSuspectCount failures without a commit that it has held,
// for minSuspectPeriod. Each further failure doubles that, at most maxDoublingCount times.
const (
	minSuspectCount  = 2
	minSuspectPeriod = 2 * time.Minute
	maxDoublingCount = 5
	// Failures are frequent while two nodes have had one within frequentFailurePeriod.
	frequentFailurePeriod = 30 * time.Second
)

type suspicion struct {
	failureCount int
	lastFailure  time.Time
	// stuckAt, unless zero, is when the node last failed as a source because it could not read from a node that was not lost.
	// That failure blames the other node, and the round commits without those rows, so it raises no failureCount.
	stuckAt time.Time
}

func (d *Driver) recordFailureTime(node cluster.NodeID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.failureTimes[node] = time.Now()
}

// countFailedNodes returns the number of nodes that have failed within period, which is at most protectionPeriod.
func (d *Driver) countFailedNodes(period time.Duration) (count int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for node, failedAt := range d.failureTimes {
		if age := time.Since(failedAt); age < period {
			count++
		} else if age >= protectionPeriod {
			delete(d.failureTimes, node)
		}
	}
	return count
}

// areFailuresFrequent reports whether a round may well lose several nodes.
func (d *Driver) areFailuresFrequent() bool { return d.countFailedNodes(frequentFailurePeriod) > 1 }

// addSuspects counts the failures of ended. One that has also hit an overlapping round counts once.
func (t *term) addSuspects(ended *round) {
	for _, node := range ended.listSuspectedNodes() {
		if !t.suspects[node].lastFailure.After(ended.startedAt) {
			t.suspects[node] = suspicion{t.suspects[node].failureCount + 1, time.Now(), t.suspects[node].stuckAt}
		}
	}
}

// listSuspects returns the nodes that have made recent attempts fail, the most frequent first.
func (t *term) listSuspects() []cluster.NodeID {
	nodes := slices.SortedFunc(maps.Keys(t.suspects), func(first, second cluster.NodeID) int {
		return cmp.Or(t.suspects[second].failureCount-t.suspects[first].failureCount, cmp.Compare(first, second))
	})
	return slices.DeleteFunc(nodes, func(node cluster.NodeID) bool {
		excess := t.suspects[node].failureCount - minSuspectCount
		return excess < 0 || time.Since(t.suspects[node].lastFailure) > minSuspectPeriod<<min(excess, maxDoublingCount)
	})
}

func (t *term) clearSuspects(nodes []cluster.NodeID) {
	for _, node := range nodes {
		if stuckAt := t.suspects[node].stuckAt; time.Since(stuckAt) < minSuspectPeriod {
			t.suspects[node] = suspicion{stuckAt: stuckAt}
		} else {
			delete(t.suspects, node)
		}
	}
}

// listFailedNodes returns planInput.failedNodes.
func (t *term) listFailedNodes() []cluster.NodeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(t.suspects)), func(node cluster.NodeID) bool { return t.suspects[node].failureCount == 0 })
}

// recordStuckSources sets suspicion.stuckAt after the exchange of r.
func (t *term) recordStuckSources(r *round) {
	for source, blamed := range r.blamedBySource {
		if current := t.suspects[source]; !r.isLost(blamed) {
			current.stuckAt = time.Now()
			t.suspects[source] = current
		}
	}
}

// listStuckSources returns the nodes that were stuck within minSuspectPeriod, the most recent last.
func (t *term) listStuckSources() []cluster.NodeID {
	nodes := slices.SortedFunc(maps.Keys(t.suspects), func(first, second cluster.NodeID) int {
		return cmp.Or(t.suspects[first].stuckAt.Compare(t.suspects[second].stuckAt), cmp.Compare(first, second))
	})
	return slices.DeleteFunc(nodes, func(node cluster.NodeID) bool { return time.Since(t.suspects[node].stuckAt) >= minSuspectPeriod })
}
