package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
)

const (
	// leaderWorkShare is the part of the work of a mean collector that follows its leaderships.
	leaderWorkShare = 0.45
	// A delayed node passes a leadership only to one that then stays below highUtilization.
	// No leadership moves for its count from a node below lowUtilization to one that then exceeds it.
	highUtilization = 0.9
	lowUtilization  = 0.7
)

// leaderBalancer assigns preferred leaders.
type leaderBalancer struct {
	*planner
	// led lists the partitions whose preferred leader is on each node.
	led map[cluster.NodeID][]*cluster.Partition
	// firstNewPartition is the index of the first partition without a running log.
	firstNewPartition int
	meanLeaderCount   float64
}

// planLeaders takes preferred leadership off the replicas that cannot lead, then off
// the delayed nodes, and then evens out the number of partitions that each node leads.
func (p *planner) planLeaders(firstNewPartition int) {
	if platform.Stage != "" {
		return
	}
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
	b.meanLeaderCount = float64(len(p.partitions)) / float64(max(countIf(p.Map.Nodes, func(node cluster.Node) bool {
		return node.HasRole(cluster.RoleCollector) && p.Nodes[node.ID].Up
	}), 1))
	b.shiftWhile(func(_, target cluster.NodeID) bool {
		// A target whose utilization is unknown takes at most one leadership above its share.
		isWithinShare := p.Nodes[target].Load.Utilization > 0 || float64(len(b.led[target])) <= math.Ceil(b.meanLeaderCount)
		return isWithinShare && b.predictUtilization(target) < highUtilization
	}, func(source cluster.NodeID) bool { return p.Nodes[source].Delayed })
	b.shiftWhile(func(source, target cluster.NodeID) bool {
		// The prediction is too high for a node that is catching up, so it must not keep a busy source overloaded.
		isSourceBusy := p.Nodes[source].Load.Utilization > lowUtilization && !p.Nodes[target].Delayed
		return len(b.led[target])+2 <= len(b.led[source]) && (isSourceBusy || b.predictUtilization(target) < lowUtilization)
	}, func(source cluster.NodeID) bool { return len(b.led[source]) > 1 })
}

// predictUtilization returns that of node with one more leadership than it is assigned, or 0 if it is unknown.
func (b *leaderBalancer) predictUtilization(node cluster.NodeID) float64 {
	if b.Nodes[node].Delayed {
		return 1
	}
	load := b.Nodes[node].Load
	getWork := func(leaderCount float64) float64 {
		return 1 - leaderWorkShare + leaderWorkShare*leaderCount/b.meanLeaderCount
	}
	return float64(load.Utilization) * getWork(float64(len(b.led[node])+1)) / getWork(float64(load.LeaderCount))
}

// shiftWhile moves leaderships from the nodes that isSource accepts, until isImprovement accepts no target for any.
func (b *leaderBalancer) shiftWhile(isImprovement func(source, target cluster.NodeID) bool, isSource func(cluster.NodeID) bool) {
	for isChanged := true; isChanged; {
		nodes := filter(slices.Collect(maps.Keys(b.led)), isSource)
		slices.SortFunc(nodes, func(first, second cluster.NodeID) int {
			return cmp.Or(len(b.led[second])-len(b.led[first]), cmp.Compare(first, second))
		})
		// A node that one search has reached in vain cannot help a later search,
		// which starts from a node that leads no more partitions.
		steps := map[cluster.NodeID]leaderStep{}
		isChanged = slices.ContainsFunc(nodes, func(node cluster.NodeID) bool {
			_, isReached := steps[node]
			return !isReached && b.shiftLeadership(node, steps, isImprovement)
		})
	}
}

func (p *planner) canLead(replica cluster.Replica) bool {
	return p.isWorking(replica) && p.isRetained(replica) && !p.Nodes[replica.Node].Slow
}

// isBestLeader reports whether replica can lead partition, and no other replica could with fewer defects.
func (p *planner) isBestLeader(partition *cluster.Partition, replica cluster.Replica) bool {
	defectCount := p.countDefects(replica)
	return p.canLead(replica) && (defectCount == 0 || !slices.ContainsFunc(partition.Log, func(other cluster.Replica) bool {
		_, isReported := p.Replicas[other.Epoch]
		return isReported && p.canLead(other) && p.countDefects(other) < defectCount
	}))
}

// countDefects counts the storage nodes that reach the controller but not the log replica.
// A disk below its reserve outweighs them all, because it stops ingest. A failing write, which
// stops reads too, outweighs that, and an unusable idempotency table outweighs everything.
func (p *planner) countDefects(replica cluster.Replica) int {
	report := p.Replicas[replica.Epoch]
	switch {
	case report.NeedsPeer:
		return math.MaxInt
	case p.WriteErrorAges[replica.Epoch] > 0:
		return math.MaxInt - 1
	case p.Nodes[replica.Node].DiskLow:
		return math.MaxInt - 2
	}
	return countIf(report.UnreachableStorage, func(node cluster.NodeID) bool { return p.Nodes[node].Stable && !p.Nodes[node].Overdue })
}

func (b *leaderBalancer) assign(partition *cluster.Partition, replica cluster.Replica) {
	b.edit(partition)
	partition.PreferredLeader = replica.Epoch
	b.led[replica.Node] = append(b.led[replica.Node], partition)
}

// leaderStep hands the leadership of partition from source to replica.
type leaderStep struct {
	source    cluster.NodeID
	partition *cluster.Partition
	replica   cluster.Replica
}

// shiftLeadership searches breadth-first for a chain of handovers from start to a
// node that isImprovement accepts, and applies it. Single
// handovers do not suffice: they cannot improve three neighbors that lead 2, 1
// and 0 partitions. steps records how each node was reached.
func (b *leaderBalancer) shiftLeadership(start cluster.NodeID, steps map[cluster.NodeID]leaderStep, isImprovement func(source, target cluster.NodeID) bool) bool {
	steps[start] = leaderStep{}
	for queue := []cluster.NodeID{start}; len(queue) > 0; queue = queue[1:] {
		for _, partition := range b.led[queue[0]] {
			for _, replica := range partition.Log {
				_, isReached := steps[replica.Node]
				isAttractive := b.Nodes[replica.Node].Stable && !b.Nodes[replica.Node].HadDiskDefect
				if isReached || !b.isBestLeader(partition, replica) || (!isAttractive && int(partition.ID) < b.firstNewPartition) {
					continue
				}
				steps[replica.Node] = leaderStep{source: queue[0], partition: partition, replica: replica}
				if !isImprovement(start, replica.Node) {
					queue = append(queue, replica.Node)
					continue
				}
				for node := replica.Node; node != start; node = steps[node].source {
					step := steps[node]
					b.led[step.source] = slices.DeleteFunc(b.led[step.source], func(led *cluster.Partition) bool { return led == step.partition })
					b.assign(step.partition, step.replica)
				}
				return true
			}
		}
	}
	return false
}
