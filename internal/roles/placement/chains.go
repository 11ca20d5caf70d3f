package placement

import (
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
)

// In a chain of handovers, each node but the first and the last passes one leadership on for the one that it takes.
// So the CPU time for a leadership can be anywhere in the cluster. journal/decisions/spare-collectors.md has the measurements.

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

// relieveAlongChains passes on the leaderships of the delayed nodes, and a surplus that makes its node busy.
// The receiver is a spare node, or a fast one that then has a surplus.
func (b *leaderBalancer) relieveAlongChains() {
	fairCount := ComputeFairLeaderCount(b.meanLeaderCount)
	isSource := func(node cluster.NodeID) bool {
		return b.Nodes[node].Delayed || len(b.led[node]) > fairCount && b.predictUtilization(node, 0) > busyUtilization
	}
	// A spare node that would be no busier than most leaders is the last resort of a busy cluster.
	for _, limits := range []struct{ spare, surplus float64 }{{lowUtilization, lowUtilization}, {max(HighUtilization, b.medianUtilization+minUtilizationGain), busyUtilization}} {
		b.shiftWhile(func(source, target cluster.NodeID) bool {
			predicted, count := b.predictUtilization(target, 1), len(b.led[target])
			if !b.isResponsive(target) || !b.Nodes[source].Delayed && predicted > b.predictUtilization(source, 0)-minUtilizationGain {
				return false
			}
			return count < fairCount && predicted < limits.spare || count == fairCount && predicted > 0 && predicted < limits.surplus
		}, isSource)
	}
}

// relieveBusyNodes makes the slowest machines the spare ones, before their queues delay their batches.
func (b *leaderBalancer) relieveBusyNodes() {
	fairCount := ComputeFairLeaderCount(b.meanLeaderCount)
	b.shiftWhile(func(_, target cluster.NodeID) bool {
		predicted := b.predictUtilization(target, 1)
		return b.isResponsive(target) && len(b.led[target]) < fairCount && predicted > 0 && predicted < busyUtilization-minUtilizationGain
	}, func(source cluster.NodeID) bool {
		// The prediction is lower if this plan has relieved source, and higher if it has just received its leadership.
		return min(float64(b.Nodes[source].Load.Utilization), b.predictUtilization(source, 0)) > max(busyUtilization, b.medianUtilization+minUtilizationGain)
	})
}

func (b *leaderBalancer) isResponsive(node cluster.NodeID) bool {
	return !b.Nodes[node].isLate() && !b.Nodes[node].Overdue
}
