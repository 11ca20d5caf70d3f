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
)

type suspicion struct {
	failureCount int
	lastFailure  time.Time
}

// addSuspects counts the failures of ended. One that has also hit an overlapping round counts once.
func (t *term) addSuspects(ended *round) {
	for _, node := range ended.listSuspectedNodes() {
		if !t.suspects[node].lastFailure.After(ended.startedAt) {
			t.previousSuspicion, t.lastSuspicion = t.lastSuspicion, time.Now()
			t.suspects[node] = suspicion{t.suspects[node].failureCount + 1, t.lastSuspicion}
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
		delete(t.suspects, node)
	}
}
