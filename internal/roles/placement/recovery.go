package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
)

// ErrNothingToRecover is wrapped by the error for a partition whose replicas need no recovery.
var ErrNothingToRecover = status.Errorf(status.Conflict, "it repairs itself from its surviving replicas")

// Loss states what a recovery discards.
type Loss struct {
	// Seed is the node whose log is kept, or 0 if the log had a quorum or IsLogLost.
	Seed cluster.NodeID
	// IsLogLost is set if no log replica survives, and so no idempotency record.
	IsLogLost bool
	// MayBeLostAfter is the offset that Seed has applied or, with IsLogLost, that storage holds.
	MayBeLostAfter uint64
	// LostThrough is the offset through which the records above the frontier are gone, or 0 if a
	// storage replica survives.
	LostThrough uint64
	// Damage lists the ranges with rows that are damaged in every copy.
	Damage []cluster.Damage
}

// RecoverPartition re-forms a partition that has lost its log quorum or all its
// storage replicas (I8), and gives up the rows that are damaged in every copy.
// It refuses while a replica that might return is down,
// since that replica may hold what the recovery would discard.
func RecoverPartition(input Input, id cluster.PartitionID) (Plan, Loss, error) {
	if input.Map.FindPartition(id) == nil {
		return Plan{}, Loss{}, status.Errorf(status.NotFound, "partition %d does not exist", id)
	}
	p := newPlanner(input)
	partition := &p.partitions[id]
	isSurvivor := func(replica cluster.Replica) bool {
		return replica.State != cluster.ReplicaDestroying && !p.isFailed(replica)
	}
	for _, replica := range slices.Concat(partition.Log, partition.Storage) {
		// A joining replica may be so new that its node does not know it yet.
		needsReport := isSurvivor(replica) && replica.State != cluster.ReplicaJoining
		if replica.State != cluster.ReplicaDestroying && (!p.Nodes[replica.Node].Up || (needsReport && !p.isReported(replica))) {
			return Plan{}, Loss{}, status.Errorf(status.Conflict,
				"node %s (%s) has not reported its replica of partition %d: start the node, or attest that its disk is destroyed", p.Map.FindNode(replica.Node).Name, replica.Node, id)
		}
	}
	logSurvivors, storageSurvivors := filter(partition.Log, isSurvivor), filter(partition.Storage, isSurvivor)
	var storageThrough uint64
	for _, replica := range storageSurvivors {
		storageThrough = max(storageThrough, p.Replicas[replica.Epoch].Through)
	}

	var loss Loss
	if _, hasLeader := p.Leaders[id]; !hasLeader && !needsSeed(partition) && countIf(filter(logSurvivors, p.canVote), p.isWorking) < LogReplicaCount {
		seed, found := p.selectSeed(logSurvivors)
		switch report := p.Replicas[seed.Epoch]; {
		case !found && countIf(logSurvivors, p.isReported) < len(logSurvivors):
			return Plan{}, Loss{}, status.Errorf(status.Conflict, "a new log replica of partition %d has not reported yet: try again", id)
		case !found:
			loss.IsLogLost, loss.MayBeLostAfter = true, p.findDurableOffset(partition, storageSurvivors)
			p.reformLog(partition, 0, loss.MayBeLostAfter)
			logSurvivors = nil
		// A group that has a quorum is merely electing, and may commit more at any moment.
		// A report from before the last recovery says nothing about the present group.
		case report.RecoveryCount == partition.LogRecoveryCount && !hasQuorum(report.Voters, filter(logSurvivors, p.canVote)):
			p.reformLog(partition, seed.Epoch, report.Through)
			logSurvivors = []cluster.Replica{seed}
			loss.Seed, loss.MayBeLostAfter = seed.Node, report.Through
		}
	}

	// Whichever log replica leads must be able to serve the new storage replicas.
	var logStart uint64
	for _, replica := range logSurvivors {
		logStart = max(logStart, p.Replicas[replica.Epoch].SpillStart)
	}
	if !slices.ContainsFunc(storageSurvivors, p.isComplete) && max(storageThrough, p.getStorageStart(partition)) < logStart {
		p.edit(partition)
		partition.LostThrough, loss.LostThrough = logStart, logStart
		for index := range partition.Storage {
			partition.Storage[index].State = cluster.ReplicaDestroying
		}
	}
	survivors := filter(slices.Concat(partition.Log, partition.Storage), func(replica cluster.Replica) bool { return isMember(replica) && isSurvivor(replica) })
	loss.Damage = p.acceptDamage(partition, survivors)
	if !p.isChanged[id] && slices.ContainsFunc(survivors, p.isCorrupt) {
		return Plan{}, Loss{}, status.Errorf(status.Conflict, "partition %d is still repairing a corrupt segment from its other copies: try again if it stays corrupt", id)
	}
	if !p.isChanged[id] {
		return Plan{}, Loss{}, fmt.Errorf("partition %d needs no recovery: %w", id, ErrNothingToRecover)
	}
	return p.buildPlan(), loss, nil
}

// getStorageStart returns the offset after which a new storage replica of partition starts.
func (p *planner) getStorageStart(partition *cluster.Partition) uint64 {
	return max(partition.LostThrough, p.Layout.GetFrontier(partition.ID))
}

func (p *planner) isReported(replica cluster.Replica) bool {
	_, found := p.Replicas[replica.Epoch]
	return found
}

// findDurableOffset returns the offset that every active one of survivors holds.
// Without an active one, it is that of the survivor that has copied the most.
func (p *planner) findDurableOffset(partition *cluster.Partition, survivors []cluster.Replica) uint64 {
	var active []uint64
	highest := p.getStorageStart(partition)
	for _, replica := range survivors {
		through := max(p.Replicas[replica.Epoch].Through, p.getStorageStart(partition))
		if highest = max(highest, through); p.isWorking(replica) {
			active = append(active, through)
		}
	}
	return slices.Min(append(active, highest))
}

// canVote is false for an active replica that has reported an empty log: it has lost its files.
func (p *planner) canVote(replica cluster.Replica) bool {
	return replica.State != cluster.ReplicaActive || p.Replicas[replica.Epoch].LastIndex > 0
}

// hasQuorum reports whether survivors include a majority of voters.
func hasQuorum(voters []cluster.Epoch, survivors []cluster.Replica) bool {
	return countIf(survivors, func(replica cluster.Replica) bool { return slices.Contains(voters, replica.Epoch) }) > len(voters)/2
}

// selectSeed returns the survivor with the most recent log, a member if one has a log.
func (p *planner) selectSeed(survivors []cluster.Replica) (cluster.Replica, bool) {
	candidates := filter(survivors, func(replica cluster.Replica) bool { return p.Replicas[replica.Epoch].LastIndex > 0 })
	if slices.ContainsFunc(candidates, isMember) {
		candidates = filter(candidates, isMember)
	}
	if len(candidates) == 0 {
		return cluster.Replica{}, false
	}
	return slices.MaxFunc(candidates, func(first, second cluster.Replica) int {
		firstReport, secondReport := p.Replicas[first.Epoch], p.Replicas[second.Epoch]
		return cmp.Or(cmp.Compare(firstReport.LastTerm, secondReport.LastTerm), cmp.Compare(firstReport.LastIndex, secondReport.LastIndex))
	}), true
}

// reformLog makes seed the only log replica. The logs of the others may diverge
// from it, so they are destroyed and PlanStep registers new replicas. With the
// seed 0 it registers a seed too, possibly on a node that must first destroy its log.
func (p *planner) reformLog(partition *cluster.Partition, seed cluster.Epoch, mayBeLostAfter uint64) {
	p.edit(partition)
	partition.LogRecoveryCount++
	partition.MayBeLostAfter = append(slices.Clone(partition.MayBeLostAfter), mayBeLostAfter)
	partition.LogRecoverySeed, partition.PreferredLeader = seed, seed
	for index := range partition.Log {
		replica := &partition.Log[index]
		replica.State = cluster.ReplicaDestroying
		if replica.Epoch == seed {
			replica.State = cluster.ReplicaActive
		}
	}
	// Its peer continues without a quarantined storage replica, so the two could differ afterwards.
	for index, replica := range partition.Storage {
		if p.Nodes[replica.Node].Unusable {
			partition.Storage[index].State = cluster.ReplicaDestroying
		}
	}
}

// needsSeed reports whether partition was recovered without a log and has no new one yet.
func needsSeed(partition *cluster.Partition) bool {
	return partition.LogRecoveryCount > 0 && partition.LogRecoverySeed == 0
}

// addSeed registers on node the replica that starts the log of partition again.
func (p *planner) addSeed(pool *pool, partition *cluster.Partition, node cluster.NodeID) {
	seed := p.NextEpoch
	p.addReplica(pool, partition, node, cluster.ReplicaActive)
	partition.LogRecoverySeed, partition.PreferredLeader, partition.InitialVoters = seed, seed, []cluster.Epoch{seed}
	partition.InitialOffset, partition.InitialSlots = partition.MayBeLostAfter[len(partition.MayBeLostAfter)-1], nil
	for _, assignment := range p.Map.Slots {
		if assignment.Partition == partition.ID && assignment.MovingFrom == nil {
			partition.InitialSlots = append(partition.InitialSlots, assignment.SlotRange)
		}
	}
}
