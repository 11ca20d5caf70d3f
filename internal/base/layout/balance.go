package layout

import (
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
)

// SlowExcess is the excess from which a node counts as slow: it takes three times as long as the median.
const SlowExcess = 2

// BalanceFirstNodes divides equal tasks. Each element of candidates lists the nodes that can do
// one task, and the first does it. A node takes 1 + excess[node] units of time for a task. The
// lists are reordered until no chain of exchanges can pass a task to a node that then ends earlier.
func BalanceFirstNodes(candidates [][]cluster.NodeID, excess map[cluster.NodeID]float64) {
	BalanceWeightedFirstNodes(candidates, slices.Repeat([]float64{1}, len(candidates)), excess)
}

// BalanceWeightedFirstNodes is BalanceFirstNodes for tasks with the sizes in weights, which are positive multiples of a power of 2.
// A chain of exchanges may lengthen the work of a node, as long as that ends before the first did.
func BalanceWeightedFirstNodes(candidates [][]cluster.NodeID, weights []float64, excess map[cluster.NodeID]float64) {
	tasks, loads := map[cluster.NodeID][]int{}, map[cluster.NodeID]float64{}
	for task, nodes := range candidates {
		tasks[nodes[0]], loads[nodes[0]] = append(tasks[nodes[0]], task), loads[nodes[0]]+weights[task]
	}
	getDuration := func(node cluster.NodeID, addedWeight float64) float64 {
		return (loads[node] + addedWeight) * (1 + excess[node])
	}
	var passOn func(node cluster.NodeID, addedWeight, duration float64, isVisited map[cluster.NodeID]bool) bool
	passOn = func(node cluster.NodeID, addedWeight, duration float64, isVisited map[cluster.NodeID]bool) bool {
		isVisited[node] = true
		for index, task := range tasks[node] {
			nodes, weight := candidates[task], weights[task]
			if weight < addedWeight && getDuration(node, addedWeight-weight) >= duration {
				continue
			}
			for rank, other := range nodes {
				if !isVisited[other] && (getDuration(other, weight) < duration || passOn(other, weight, duration, isVisited)) {
					nodes[0], nodes[rank] = other, node
					tasks[node], tasks[other] = slices.Delete(tasks[node], index, index+1), append(tasks[other], task)
					loads[node], loads[other] = loads[node]-weight, loads[other]+weight
					return true
				}
			}
		}
		return false
	}
	for isChanged := true; isChanged; {
		isChanged = false
		// A search that has failed for one duration fails again from every node that it has visited.
		visitedByDuration := map[float64]map[cluster.NodeID]bool{}
		for _, nodes := range candidates {
			node := nodes[0]
			duration := getDuration(node, 0)
			if visitedByDuration[duration] == nil {
				visitedByDuration[duration] = map[cluster.NodeID]bool{}
			}
			if !visitedByDuration[duration][node] && passOn(node, 0, duration, visitedByDuration[duration]) {
				isChanged = true
				delete(visitedByDuration, duration)
			}
		}
	}
}

// ListHolders returns the Holders of each of shards, which it does not copy.
func ListHolders(shards []Shard) [][]cluster.NodeID {
	holders := make([][]cluster.NodeID, len(shards))
	for index := range shards {
		holders[index] = shards[index].Holders
	}
	return holders
}
