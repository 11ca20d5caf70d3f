package placement

import (
	"math"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
)

// In a chain of handovers, each node but the first and the last passes one leadership on for the one that it takes.
// So the CPU time for a leadership can be anywhere in the cluster. journal/decisions/spare-collectors.md and settling-handovers.md have the measurements.

func (b *leaderBalancer) findMedianUtilization() float64 {
	var utilizations []float64
	for node, led := range b.led {
		if utilization := b.Nodes[node].Load.Utilization; utilization > 0 && len(led) > 0 {
			utilizations = append(utilizations, float64(utilization))
		}
	}
	if slices.Sort(utilizations); len(utilizations) == 0 {
		return 0
	}
	return utilizations[len(utilizations)/2]
}

// relieveAlongChains passes on the leaderships of the delayed nodes, and one of each saturated node.
// The receiver is a spare node, or a fast one that then has a surplus.
func (b *leaderBalancer) relieveAlongChains() {
	fairCount := ComputeFairLeaderCount(b.meanLeaderCount)
	isDelayed := func(node cluster.NodeID) bool { return b.Nodes[node].Delayed }
	staysBelow := func(target cluster.NodeID, limit float64) bool {
		predicted := b.predictUtilization(target, 1)
		return b.isResponsive(target) && len(b.led[target]) <= fairCount && predicted > 0 && predicted < limit
	}
	b.shiftWhile(shortChainLength, func(_, target cluster.NodeID) bool { return staysBelow(target, lowUtilization) },
		func(source cluster.NodeID) bool {
			return isDelayed(source) || b.Nodes[source].Contended || b.isSaturated(source)
		})
	// A spare node that would be no busier than most leaders is the last resort of a delayed one.
	b.shiftWhile(math.MaxInt, func(_, target cluster.NodeID) bool {
		return staysBelow(target, busyUtilization) || b.isResponsive(target) && len(b.led[target]) < fairCount && b.predictUtilization(target, 1) < b.getOutlierUtilization()
	}, isDelayed)
	b.shiftWhile(math.MaxInt, func(_, target cluster.NodeID) bool { return staysBelow(target, busyUtilization) }, b.isSaturated)
}

// isSaturated reports whether node has no idle time. The prediction is lower
// if this plan has relieved node, and higher if it has just received a leadership.
func (b *leaderBalancer) isSaturated(node cluster.NodeID) bool {
	return min(float64(b.Nodes[node].Load.Utilization), b.predictUtilization(node, 0)) > saturatedUtilization
}

// getOutlierUtilization returns that from which a node has no CPU time for a takeover, unless most nodes have none.
func (b *leaderBalancer) getOutlierUtilization() float64 {
	return max(HighUtilization, b.medianUtilization+minUtilizationGain)
}

func (b *leaderBalancer) isResponsive(node cluster.NodeID) bool {
	return !b.Nodes[node].isLate() && !b.Nodes[node].Overdue
}
