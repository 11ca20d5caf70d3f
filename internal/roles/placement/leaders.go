package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
)

// leaderBalancer assigns preferred leaders.
type leaderBalancer struct {
	*planner
	// led lists the partitions whose preferred leader is on each node.
	led map[cluster.NodeID][]*cluster.Partition
	// firstNewPartition is the index of the first partition without a running log.
	firstNewPartition int
}

// planLeaders takes preferred leadership off the replicas that cannot lead, then
// evens out the number of partitions that each node leads.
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
	for isChanged := true; isChanged; {
		isChanged = false
		nodes := slices.SortedFunc(maps.Keys(b.led), func(first, second cluster.NodeID) int {
			return cmp.Or(len(b.led[second])-len(b.led[first]), cmp.Compare(first, second))
		})
		// A node that one search has reached in vain cannot help a later search,
		// which starts from a node that leads no more partitions.
		steps := map[cluster.NodeID]leaderStep{}
		for _, node := range nodes {
			if _, isReached := steps[node]; !isReached && b.shiftLeadership(node, steps) {
				isChanged = true
				break
			}
		}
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
// An unusable idempotency table outweighs them all, because it stops ingest.
func (p *planner) countDefects(replica cluster.Replica) int {
	report := p.Replicas[replica.Epoch]
	if report.NeedsPeer {
		return math.MaxInt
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
// node that leads at least two partitions fewer, and applies it. Single
// handovers do not suffice: they cannot improve three neighbors that lead 2, 1
// and 0 partitions. steps records how each node was reached.
func (b *leaderBalancer) shiftLeadership(start cluster.NodeID, steps map[cluster.NodeID]leaderStep) bool {
	steps[start] = leaderStep{}
	for queue := []cluster.NodeID{start}; len(queue) > 0; queue = queue[1:] {
		for _, partition := range b.led[queue[0]] {
			for _, replica := range partition.Log {
				_, isReached := steps[replica.Node]
				if isReached || !b.isBestLeader(partition, replica) || (!b.Nodes[replica.Node].Stable && int(partition.ID) < b.firstNewPartition) {
					continue
				}
				steps[replica.Node] = leaderStep{source: queue[0], partition: partition, replica: replica}
				if len(b.led[replica.Node])+2 > len(b.led[start]) {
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
