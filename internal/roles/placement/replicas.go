package placement

import (
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
)

const (
	// maxRepairsPerNode bounds the replicas of one kind that catch up on a node at
	// once. A node takes a rebalanced replica only while none catches up on it.
	maxRepairsPerNode = 2
	// Rebalancing keeps at most one in rebalanceNodeDivisor nodes catching up, and
	// at least minRebalanceCount.
	rebalanceNodeDivisor = 4
	minRebalanceCount    = 2
	// maxEarlyReplacementBytes takes about a minute to copy, which is less than the repair delay.
	maxEarlyReplacementBytes = 4 << 30
)

// findReplacedEarly returns the storage replicas that are replaced as soon as their node is
// down, because the spill grows until then and another replica has few bytes to copy.
// If the node of that replica is Overdue or HasJustReturned, both probably share one outage, which is starting or ending.
// A new controller leader has seen no return, so that replica must also have caught up.
func (i Input) findReplacedEarly() map[cluster.Epoch]bool {
	isReplaced := map[cluster.Epoch]bool{}
	isSmallSource := func(replica cluster.Replica) bool {
		report, isReported := i.Replicas[replica.Epoch]
		condition := i.Nodes[replica.Node]
		return isReported && report.CaughtUp && i.isComplete(replica) && !condition.Overdue && !condition.HasJustReturned && report.StoredBytes <= maxEarlyReplacementBytes
	}
	for _, partition := range i.Map.Partitions {
		for _, replica := range partition.Storage {
			if i.IsRegrouping && i.Nodes[replica.Node].Down && slices.ContainsFunc(partition.Storage, isSmallSource) {
				isReplaced[replica.Epoch] = true
			}
		}
	}
	return isReplaced
}

// advanceReplicas takes the steps in the life of a replica that only record what
// a report states.
func (p *planner) advanceReplicas(partition *cluster.Partition, k kind) {
	report, isCurrent := p.findCurrentReport(partition)
	for _, replica := range *k.selectReplicas(partition) {
		switch {
		case replica.State == cluster.ReplicaJoining && !p.isFailed(replica):
			if (k.isLog() && isCurrent && slices.Contains(report.Synced, replica.Epoch)) || (!k.isLog() && p.Replicas[replica.Epoch].CaughtUp) {
				p.setState(partition, k, replica.Epoch, cluster.ReplicaActive)
			}
		case replica.State == cluster.ReplicaLeaving && isCurrent && !slices.Contains(report.Members, replica.Epoch) && p.mayDestroyLog(partition, replica):
			p.setState(partition, k, replica.Epoch, cluster.ReplicaDestroying)
		case !k.isLog() && p.mustReinstate(partition, replica):
			p.setState(partition, k, replica.Epoch, cluster.ReplicaJoining)
		}
	}
	p.removeReplicas(partition, k, func(replica cluster.Replica) bool {
		return replica.State == cluster.ReplicaDestroying && p.Replicas[replica.Epoch].Destroyed
	})
}

// mustReinstate reports whether replica is a released storage replica that its node must not delete, because no
// member has all records any more. It has its files while that node is down, or waits for a leader to compare them.
func (i Input) mustReinstate(partition *cluster.Partition, replica cluster.Replica) bool {
	_, hasLeader := i.Leaders[partition.ID]
	awaitsLeader := !hasLeader && i.Replicas[replica.Epoch].Through > max(partition.LostThrough, i.Layout.GetFrontier(partition.ID))
	if replica.State != cluster.ReplicaDestroying || !i.Nodes[replica.Node].Down && !awaitsLeader || !slices.Contains(partition.Storage, replica) {
		return false
	}
	// A directory whose name another has taken may only have been unmounted.
	if node := i.Map.FindNode(replica.Node); node.Quarantined || node.Decommissioned || i.Replicas[replica.Epoch].Failure != "" {
		return false
	}
	return !slices.ContainsFunc(filter(partition.Storage, isMember), func(member cluster.Replica) bool {
		_, isReported := i.Replicas[member.Epoch]
		return member.Node == replica.Node || i.isComplete(member) && !i.isCorrupt(member) || !isReported && member.State == cluster.ReplicaActive && !i.Nodes[member.Node].Down
	})
}

// mustKeepDivergedLog reports whether replica is a diverged log with the only copy of batches. Only
// a drain discards one. It goes after the storage replica of its node, which it holds back.
func (p *planner) mustKeepDivergedLog(partition *cluster.Partition, replica cluster.Replica) bool {
	isOnSameNode := func(storage cluster.Replica) bool { return storage.Node == replica.Node && isMember(storage) }
	return p.Replicas[replica.Epoch].HoldsOnlyCopy && (!p.Nodes[replica.Node].Draining || slices.ContainsFunc(partition.Storage, isOnSameNode))
}

// mayDestroyLog reports whether the released replica has compared itself with its leader, or never will. After
// an undetected rollback of another replica, it may have acknowledged batches that the leader lacks.
func (p *planner) mayDestroyLog(partition *cluster.Partition, replica cluster.Replica) bool {
	// A replica that a full disk keeps from opening has no report.
	condition := p.Nodes[replica.Node]
	isAbandoned := condition.Draining && condition.Up && !p.isReported(replica)
	return p.Replicas[replica.Epoch].IsRedundant || isAbandoned || p.isFailed(replica) && !p.mustKeepDivergedLog(partition, replica)
}

// repairReplicas releases the replicas that others have replaced, and registers
// the missing ones, first for the partitions that have the fewest.
func (p *planner) repairReplicas(pool *pool) {
	var incomplete []*cluster.Partition
	countRetained := func(partition *cluster.Partition) int {
		return countIf(*pool.selectReplicas(partition), p.isRetained)
	}
	for index := range p.partitions {
		partition := &p.partitions[index]
		p.releaseReplica(pool, partition)
		if countRetained(partition) < pool.replicaCount {
			incomplete = append(incomplete, partition)
		}
	}
	slices.SortStableFunc(incomplete, func(first, second *cluster.Partition) int { return countRetained(first) - countRetained(second) })
	for _, partition := range incomplete {
		retained := filter(*pool.selectReplicas(partition), p.isRetained)
		hasCapacity := func(node cluster.NodeID) bool { return pool.joiningCount[node] < maxRepairsPerNode }
		target := p.selectTarget(pool, partition, retained, hasCapacity)
		if target == nil {
			target = p.selectSpareTarget(pool, partition, retained, hasCapacity)
		}
		switch {
		case target == nil:
		case pool.isLog() && needsSeed(partition):
			p.addSeed(pool, partition, target.ID)
		default:
			p.addReplica(pool, partition, target.ID, cluster.ReplicaJoining)
		}
	}
}

// releaseReplica destroys at most one replica of partition, so that the next
// decision rests on a report that knows about this one.
func (p *planner) releaseReplica(pool *pool, partition *cluster.Partition) {
	report, isCurrent := p.findCurrentReport(partition)
	if !isCurrent {
		return
	}
	replicas := *pool.selectReplicas(partition)
	for _, replica := range replicas {
		if !isMember(replica) || (p.isRetained(replica) && pool.surplus[partition.ID].Epoch != replica.Epoch) {
			continue
		}
		if p.mustKeepDivergedLog(partition, replica) {
			continue
		}
		others := filter(replicas, func(other cluster.Replica) bool { return other.Epoch != replica.Epoch && p.isRetained(other) })
		syncedCount := countIf(others, func(other cluster.Replica) bool {
			return p.isWorking(other) && !p.isCorrupt(other) && slices.Contains(report.Synced, other.Epoch)
		})
		requiredCount := pool.replicaCount
		if pool.isLog() && p.isFailed(replica) && len(others) < pool.replicaCount && p.selectTarget(pool, partition, others, acceptAnyNode) == nil {
			// Without a spare node, the replacement can only go where replica is.
			requiredCount--
		}
		if syncedCount < requiredCount {
			continue
		}
		state := cluster.ReplicaDestroying
		if pool.isLog() {
			state = cluster.ReplicaLeaving
		}
		p.setState(partition, pool.kind, replica.Epoch, state)
		return
	}
}

// rebalanceReplicas adds a replica to each healthy partition for which a move
// would separate zones, even out the load or relieve a saturated group. selectSurplus completes the move.
func (p *planner) rebalanceReplicas(pool *pool) {
	budget := max(minRebalanceCount, len(pool.candidates)/rebalanceNodeDivisor)
	isIdle := func(node cluster.NodeID) bool {
		return p.Nodes[node].Stable && pool.joiningCount[node] == 0 && (!pool.isLog() || !p.Nodes[node].isLate())
	}
	lowestLoads := map[string]int{}
	for _, node := range pool.candidates {
		budget -= pool.joiningCount[node.ID]
		if lowest, found := lowestLoads[node.Zone]; isIdle(node.ID) && (!found || pool.load[node.ID] < lowest) {
			lowestLoads[node.Zone] = pool.load[node.ID]
		}
	}
	for index := 0; index < len(p.partitions) && budget > 0; index++ {
		partition := &p.partitions[index]
		// A replica that waits for a dead node to destroy it does not hold the others back.
		replicas := filter(*pool.selectReplicas(partition), isMember)
		_, isCurrent := p.findCurrentReport(partition)
		if !isCurrent || len(replicas) != pool.replicaCount || countIf(replicas, p.isRetained) != len(replicas) || countIf(replicas, p.isWorking) != len(replicas) {
			continue
		}
		if pool.isLog() && p.relieveSaturatedGroup(pool, partition, replicas, isIdle) {
			budget--
			continue
		}
		for _, source := range replicas {
			others := filter(replicas, func(other cluster.Replica) bool { return other.Epoch != source.Epoch })
			before := []int{p.countZoneConflicts(source, replicas), pool.load[source.Node]}
			isImprovement := func(zone string, load int) bool {
				return slices.Compare([]int{p.countInZone(zone, others), load + 1}, before) < 0
			}
			// selectTarget visits every node, so it runs only if some zone has a better one.
			hasBetterZone := false
			for zone, load := range lowestLoads {
				hasBetterZone = hasBetterZone || (load+1 < before[1] || before[0] > 0) && isImprovement(zone, load)
			}
			if !hasBetterZone {
				continue
			}
			if target := p.selectTarget(pool, partition, others, isIdle); target != nil && isImprovement(target.Zone, pool.load[target.ID]) {
				p.addReplica(pool, partition, target.ID, cluster.ReplicaJoining)
				surplus, _ := p.selectSurplus(pool, filter(*pool.selectReplicas(partition), isMember))
				pool.load[surplus.Node]--
				budget--
				break
			}
		}
	}
}

// relieveSaturatedGroup starts to move the log replica of a leader with a lasting delay, if no other
// replica can take its leadership. It reports whether it did. The move copies the idempotency table.
func (p *planner) relieveSaturatedGroup(pool *pool, partition *cluster.Partition, replicas []cluster.Replica, isIdle func(cluster.NodeID) bool) bool {
	leader := p.Leaders[partition.ID].Node
	others := filter(replicas, func(replica cluster.Replica) bool { return replica.Node != leader })
	if !p.Nodes[leader].HasLastingDelay {
		return false
	}
	// relieveLateNodes gives no surplus to a replica once another has been overloaded.
	hasOverloaded := slices.ContainsFunc(others, func(replica cluster.Replica) bool { return p.Nodes[replica.Node].Overloaded })
	if partition.GetPreferredNode() != leader || !hasOverloaded && slices.ContainsFunc(others, func(replica cluster.Replica) bool {
		return !p.Nodes[replica.Node].Delayed && p.Nodes[replica.Node].Load.Utilization < HighUtilization
	}) {
		return false
	}
	leaderCounts := map[cluster.NodeID]int{}
	for index := range p.partitions {
		leaderCounts[p.partitions[index].GetPreferredNode()]++
	}
	fairCount := ComputeFairLeaderCount(float64(len(p.partitions)) / float64(max(len(pool.candidates), 1)))
	leaderConflictCount := p.countInZone(p.Map.FindNode(leader).Zone, others)
	target := p.selectTarget(pool, partition, others, func(node cluster.NodeID) bool {
		return isIdle(node) && leaderCounts[node] <= fairCount && p.Nodes[node].Load.Utilization < HighUtilization &&
			p.countInZone(p.Map.FindNode(node).Zone, others) <= leaderConflictCount
	})
	if target != nil {
		p.addReplica(pool, partition, target.ID, cluster.ReplicaJoining)
	}
	return target != nil
}
