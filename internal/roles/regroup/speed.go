package regroup

import (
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
)

// work is what one node has done in one phase of a round, without the time that it has waited for others.
type work struct {
	RowCount int64         `json:"row_count"`
	Duration time.Duration `json:"duration"`
}

// speeds holds how much longer than the median each node takes for a row, as a share of the
// median. Each phase of a round lasts as long as its slowest node, so slow nodes get less work.
type speeds map[cluster.NodeID]float64

// addRound takes the results of nodes.
func (s speeds) addRound(nodes []cluster.NodeID, results []*result) {
	actual, expected := make([]float64, len(nodes)), make([]float64, len(nodes))
	for _, getWork := range [...]func(*result) work{func(r *result) work { return r.Split }, func(r *result) work { return r.Build }} {
		var rowDurations []float64
		for _, outcome := range results {
			if done := getWork(outcome); done.RowCount > 0 {
				rowDurations = append(rowDurations, float64(done.Duration)/float64(done.RowCount))
			}
		}
		slices.Sort(rowDurations)
		for index, outcome := range results {
			if done := getWork(outcome); done.RowCount > 0 {
				actual[index] += float64(done.Duration)
				expected[index] += float64(done.RowCount) * rowDurations[len(rowDurations)/2]
			}
		}
	}
	for index, node := range nodes {
		if expected[index] < float64(minSampleDuration) {
			s[node] *= idleDecay
		} else {
			s[node] += sampleWeight * (actual[index]/expected[index] - 1 - s[node])
		}
	}
}

// listExcesses returns the argument of layout.BalanceFirstNodes.
func (s speeds) listExcesses() map[cluster.NodeID]float64 {
	excesses := make(map[cluster.NodeID]float64, len(s))
	for node, excess := range s {
		excesses[node] = max(math.Round(excess/excessStep), -2) * excessStep
	}
	return excesses
}

// selectBuilders returns a holder of each row shard of window.
func (s speeds) selectBuilders(window *layout.Window) []cluster.NodeID {
	candidates := layout.ListHolders(window.Shards[layout.RowShard])
	for index := range candidates {
		candidates[index] = slices.Clone(candidates[index])
	}
	layout.BalanceFirstNodes(candidates, s.listExcesses())
	builders := make([]cluster.NodeID, len(candidates))
	for index := range builders {
		builders[index] = candidates[index][0]
	}
	return builders
}
