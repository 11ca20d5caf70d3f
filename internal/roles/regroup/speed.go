package regroup

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
)

const (
	// Work that a median node does within minSampleDuration says nothing about a node.
	minSampleDuration = 200 * time.Millisecond
	// sampleWeight is the share of the last round in the excess of a node. Without
	// a sample the excess decays by idleDecay, so that the node gets work again.
	sampleWeight = 0.5
	idleDecay    = 0.9
	// excessStep is the resolution of an excess, which keeps noise from moving work.
	excessStep = 0.25
	// A node that is starting counts as nearly slow, so that it is no source while another replica has at most one more partition.
	startingExcess = layout.SlowExcess - excessStep
)

// work is what one node has done in one phase of a round, without the time that it has waited for others.
type work struct {
	RowCount int64         `json:"row_count"`
	Duration time.Duration `json:"duration"`
}

func (w work) add(other work) work {
	return work{w.RowCount + other.RowCount, w.Duration + other.Duration}
}

// speeds holds how much longer than the median each node takes for a row, as a share of the
// median. A round plans its tasks by it, so that only a node which has just become slow makes one late.
type speeds map[cluster.NodeID]float64

// addRound takes the work of the nodes in each phase of a round.
func (s speeds) addRound(phases ...map[cluster.NodeID]work) {
	actual, expected := map[cluster.NodeID]float64{}, map[cluster.NodeID]float64{}
	for _, phase := range phases {
		maps.DeleteFunc(phase, func(_ cluster.NodeID, done work) bool { return done.RowCount == 0 })
		var rowDurations []float64
		for _, done := range phase {
			rowDurations = append(rowDurations, float64(done.Duration)/float64(done.RowCount))
		}
		slices.Sort(rowDurations)
		for node, done := range phase {
			actual[node] += float64(done.Duration)
			expected[node] += float64(done.RowCount) * rowDurations[len(rowDurations)/2]
		}
	}
	maps.DeleteFunc(expected, func(_ cluster.NodeID, duration float64) bool { return duration < float64(minSampleDuration) })
	for node := range s {
		if expected[node] == 0 {
			s[node] *= idleDecay
		}
	}
	for node, duration := range expected {
		s[node] += sampleWeight * (actual[node]/duration - 1 - s[node])
	}
}

func listSplitWork(splits map[cluster.NodeID]*splitResult) map[cluster.NodeID]work {
	listed := map[cluster.NodeID]work{}
	for node, split := range splits {
		listed[node] = split.work
	}
	return listed
}

// listExcesses returns the argument of layout.BalanceFirstNodes.
func (s speeds) listExcesses() map[cluster.NodeID]float64 {
	excesses := make(map[cluster.NodeID]float64, len(s))
	for node, excess := range s {
		excesses[node] = max(math.Round(excess/excessStep), -2) * excessStep
	}
	return excesses
}
