package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
)

const (
	// leaderWorkShare is the part of the work of a mean collector that follows its leaderships.
	leaderWorkShare = 0.45
	// HighUtilization bounds the predicted utilization of a node that takes a leadership of a delayed one.
	HighUtilization = 0.9
	// No leadership moves for its count from a node below lowUtilization to one that then exceeds it. A chain ends below it if it can.
	lowUtilization = 0.7
	// A node above saturatedUtilization passes a leadership to one that stays below busyUtilization. The utilization
	// of a shared host varies by more than minUtilizationGain within seconds, so a lower threshold would never settle.
	saturatedUtilization = 0.95
	busyUtilization      = 0.85
	minUtilizationGain   = 0.1
	// Above a median of idleUtilization, only a late or busy node starts a chain of more than shortChainLength handovers.
	idleUtilization  = 0.3
	shortChainLength = 2
)

// ComputeFairLeaderCount returns the most leaderships that do not make a collector much busier than one with meanCount.
func ComputeFairLeaderCount(meanCount float64) int { return max(int(meanCount*5/4), 1) }

// leaderBalancer assigns preferred leaders.
type leaderBalancer struct {
	*planner
	// led lists the partitions whose preferred leader is on each node.
	led map[cluster.NodeID][]*cluster.Partition
	// firstNewPartition is the index of the first partition without a running log.
	firstNewPartition int
	meanLeaderCount   float64
	// medianUtilization is that of the nodes with a leadership, or 0 if it is unknown.
	medianUtilization float64
}

// planLeaders takes preferred leadership off the replicas that cannot lead, then off
// the delayed and the saturated nodes, and then evens out the number of partitions that each node leads.
func (p *planner) planLeaders(firstNewPartition int) {
	b := &leaderBalancer{planner: p, led: map[cluster.NodeID][]*cluster.Partition{}, firstNewPartition: firstNewPartition}
	var unassigned []*cluster.Partition
	for index := range p.partitions {
		partition := &p.partitions[index]
		preferred := slices.IndexFunc(partition.Log, func(replica cluster.Replica) bool { return replica.Epoch == partition.PreferredLeader })
		if preferred >= 0 && p.isBestLeader(partition, partition.Log[preferred]) {
			node := partition.Log[preferred].Node
			b.led[node] = append(b.led[node], partition)
		} else {
			unassigned = append(unassigned, partition)
		}
	}
	for _, partition := range unassigned {
		candidates := filter(partition.Log, func(replica cluster.Replica) bool { return p.isBestLeader(partition, replica) })
		if len(candidates) == 0 {
			continue
		}
		// Keeping the leader that Raft has elected meanwhile saves a handover.
		selected := slices.IndexFunc(candidates, func(replica cluster.Replica) bool { return replica.Node == p.Leaders[partition.ID].Node })
		if selected >= 0 {
			b.assign(partition, candidates[selected])
			continue
		}
		b.assign(partition, slices.MinFunc(candidates, func(first, second cluster.Replica) int {
			return len(b.led[first.Node]) - len(b.led[second.Node])
		}))
	}
	collectorCount := max(countIf(p.Map.Nodes, func(node cluster.Node) bool {
		return node.HasRole(cluster.RoleCollector) && p.Nodes[node.ID].Up
	}), 1)
	b.meanLeaderCount = float64(len(p.partitions)) / float64(collectorCount)
	b.medianUtilization = b.findMedianUtilization()
	b.relieveAlongChains()
	b.relieveLateNodes(collectorCount)
	b.evenOutCounts()
}

// evenOutCounts moves leaderships to the nodes that have at least two less than their source.
func (b *leaderBalancer) evenOutCounts() {
	isImprovement := func(source, target cluster.NodeID) bool {
		if len(b.led[target])+2 > len(b.led[source]) {
			return false
		}
		// The load has followed the leadership, which then delays one partition instead of two.
		if b.Nodes[target].Delayed {
			return b.Nodes[source].Overloaded && !b.Nodes[target].Stalled
		}
		// The prediction is too high for a node that is catching up, so it must not keep a busy source overloaded.
		// Where collectors are spare, the slow ones are, and would pass the leadership on again.
		utilization := b.predictUtilization(source, 0)
		needsRelief := b.isSaturated(source) || b.meanLeaderCount >= 1 && utilization > busyUtilization
		return b.predictUtilization(target, 1) < max(lowUtilization, utilization-minUtilizationGain) ||
			needsRelief && b.Nodes[target].Load.Utilization < lowUtilization || b.Nodes[source].Overloaded
	}
	// Under load each handover delays its partition, so a surplus that does no harm is not worth a long chain.
	isCheap := b.meanLeaderCount >= 1 || b.medianUtilization < idleUtilization
	b.shiftWhile(math.MaxInt, isImprovement, func(source cluster.NodeID) bool {
		return len(b.led[source]) > 1 && (isCheap || b.predictUtilization(source, 0) > busyUtilization || b.Nodes[source].isLate())
	})
	if !isCheap {
		b.shiftWhile(shortChainLength, isImprovement, func(source cluster.NodeID) bool { return len(b.led[source]) > 1 })
	}
}

// relieveLateNodes passes the remaining leaderships of the delayed nodes, and the surplus of the overloaded ones, to other replicas.
func (b *leaderBalancer) relieveLateNodes(collectorCount int) {
	fairCount := ComputeFairLeaderCount(b.meanLeaderCount)
	// In a small cluster, one node can have more leaderships than its peers could take one each.
	maxCount := max(fairCount+1, (len(b.partitions)+collectorCount-2)/max(collectorCount-1, 1))
	// A surplus that has overloaded most of its nodes would overload the next too, whatever their utilization states.
	overloadedCount := countIf(b.Map.Nodes, func(node cluster.Node) bool { return b.Nodes[node.ID].Overloaded })
	isSaturated := overloadedCount > countIf(b.Map.Nodes, func(node cluster.Node) bool { return len(b.led[node.ID]) > fairCount && !b.Nodes[node.ID].Overloaded })
	for _, source := range slices.Sorted(maps.Keys(b.led)) {
		condition := b.Nodes[source]
		for _, partition := range slices.Clone(b.led[source]) {
			if !condition.Delayed && (!condition.Overloaded || len(b.led[source]) <= fairCount) {
				break
			}
			limit := maxCount
			if !condition.Stalled && (isSaturated || slices.ContainsFunc(partition.Log, func(replica cluster.Replica) bool { return b.Nodes[replica.Node].Overloaded })) {
				limit = fairCount
			}
			candidates := filter(partition.Log, func(replica cluster.Replica) bool {
				target := b.Nodes[replica.Node]
				// The prediction is pessimistic. After a lasting delay it is tested, and an overloaded target returns the leadership.
				hasSpareCPU := b.predictUtilization(replica.Node, 1) < HighUtilization || condition.HasLastingDelay && target.Load.Utilization < HighUtilization
				return replica.Node != source && b.isEligibleLeader(partition, replica) && !target.Delayed && hasSpareCPU && len(b.led[replica.Node]) < limit
			})
			if len(candidates) > 0 {
				b.reassign(source, partition, slices.MinFunc(candidates, func(first, second cluster.Replica) int {
					return cmp.Or(len(b.led[first.Node])-len(b.led[second.Node]), cmp.Compare(b.Nodes[first.Node].Load.Utilization, b.Nodes[second.Node].Load.Utilization))
				}))
			}
		}
	}
}

// isEligibleLeader reports whether the leadership of partition may move to replica for the sake of the load.
func (b *leaderBalancer) isEligibleLeader(partition *cluster.Partition, replica cluster.Replica) bool {
	condition := b.Nodes[replica.Node]
	return b.isBestLeader(partition, replica) && (condition.Stable && !condition.HadDiskDefect || int(partition.ID) >= b.firstNewPartition)
}

// predictUtilization returns that of node with addedCount more leaderships than it is assigned, or 0 if it is unknown.
func (b *leaderBalancer) predictUtilization(node cluster.NodeID, addedCount int) float64 {
	load := b.Nodes[node].Load
	getWork := func(leaderCount float64) float64 {
		return 1 - leaderWorkShare + leaderWorkShare*leaderCount/max(b.meanLeaderCount, 1)
	}
	return float64(load.Utilization) * getWork(float64(len(b.led[node])+addedCount)) / getWork(float64(load.LeaderCount))
}

// shiftWhile moves leaderships from the nodes that isSource accepts, in chains of at most maxLength
// handovers, until isImprovement accepts no target for any.
func (b *leaderBalancer) shiftWhile(maxLength int, isImprovement func(source, target cluster.NodeID) bool, isSource func(cluster.NodeID) bool) {
	for isChanged := true; isChanged; {
		nodes := filter(slices.Collect(maps.Keys(b.led)), isSource)
		slices.SortFunc(nodes, func(first, second cluster.NodeID) int {
			return cmp.Or(len(b.led[second])-len(b.led[first]), cmp.Compare(first, second))
		})
		// A node that one search has reached in vain cannot help a later search,
		// which starts from a node that leads no more partitions.
		steps := map[cluster.NodeID]leaderStep{}
		isChanged = slices.ContainsFunc(nodes, func(node cluster.NodeID) bool {
			if maxLength < math.MaxInt {
				clear(steps) // Another start may be nearer to a target.
			}
			_, isReached := steps[node]
			return !isReached && b.shiftLeadership(node, maxLength, steps, isImprovement)
		})
	}
}

func (p *planner) canLead(replica cluster.Replica) bool {
	return p.isWorking(replica) && p.isRetained(replica) && !p.Nodes[replica.Node].Slow
}

// isBestLeader reports whether replica can lead partition, and no other replica could with fewer defects.
func (p *planner) isBestLeader(partition *cluster.Partition, replica cluster.Replica) bool {
	defectCount := p.countDefects(partition, replica)
	return p.canLead(replica) && (defectCount == 0 || !slices.ContainsFunc(partition.Log, func(other cluster.Replica) bool {
		_, isReported := p.Replicas[other.Epoch]
		return isReported && p.canLead(other) && p.countDefects(partition, other) < defectCount
	}))
}

// countDefects weighs the broken links of the log replica.
// A disk below its reserve outweighs them all, because it stops ingest. A failing write, which
// stops reads too, outweighs that, and an unusable idempotency table outweighs everything.
func (p *planner) countDefects(partition *cluster.Partition, replica cluster.Replica) int {
	switch {
	case p.Replicas[replica.Epoch].NeedsPeer:
		return math.MaxInt
	case p.WriteErrorAges[replica.Epoch] > 0:
		return math.MaxInt - 1
	case p.Nodes[replica.Node].DiskLow:
		return math.MaxInt - 2
	}
	return p.weighBrokenLinks(partition, replica)
}

func (b *leaderBalancer) assign(partition *cluster.Partition, replica cluster.Replica) {
	b.edit(partition)
	partition.PreferredLeader = replica.Epoch
	b.led[replica.Node] = append(b.led[replica.Node], partition)
}

func (b *leaderBalancer) reassign(source cluster.NodeID, partition *cluster.Partition, replica cluster.Replica) {
	b.led[source] = slices.DeleteFunc(b.led[source], func(led *cluster.Partition) bool { return led == partition })
	b.assign(partition, replica)
}

// leaderStep hands the leadership of partition from source to replica.
type leaderStep struct {
	source    cluster.NodeID
	partition *cluster.Partition
	replica   cluster.Replica
	// chainLength counts the handovers through this one.
	chainLength int
}

// shiftLeadership searches breadth-first for a chain of handovers from start to a
// node that isImprovement accepts, and applies it. Single
// handovers do not suffice: they cannot improve three neighbors that lead 2, 1
// and 0 partitions. steps records how each node was reached.
func (b *leaderBalancer) shiftLeadership(start cluster.NodeID, maxLength int, steps map[cluster.NodeID]leaderStep, isImprovement func(source, target cluster.NodeID) bool) bool {
	steps[start] = leaderStep{}
	for queue := []cluster.NodeID{start}; len(queue) > 0 && steps[queue[0]].chainLength < maxLength; queue = queue[1:] {
		for _, partition := range b.led[queue[0]] {
			for _, replica := range partition.Log {
				if _, isReached := steps[replica.Node]; isReached || !b.isEligibleLeader(partition, replica) || b.Nodes[replica.Node].Contended {
					continue
				}
				steps[replica.Node] = leaderStep{source: queue[0], partition: partition, replica: replica, chainLength: steps[queue[0]].chainLength + 1}
				if !isImprovement(start, replica.Node) {
					// A handover to a late, silent or busy node would delay one more partition.
					if condition := b.Nodes[replica.Node]; !condition.Delayed && !condition.Overdue && b.predictUtilization(replica.Node, 0) < b.getOutlierUtilization() {
						queue = append(queue, replica.Node)
					}
					continue
				}
				for node := replica.Node; node != start; node = steps[node].source {
					step := steps[node]
					b.reassign(step.source, step.partition, step.replica)
				}
				return true
			}
		}
	}
	return false
}
