package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

// ErrNothingToRecover is wrapped by the error for a partition whose replicas need no recovery.
var ErrNothingToRecover = status.Errorf(status.Conflict, "it repairs itself from its surviving replicas")

// Loss states what a recovery discards.
type Loss struct {
	// Seed is the node whose log is kept, or 0 if the log had a quorum or IsLogLost.
	Seed cluster.NodeID
	// IsSeedRolledBack is set if Seed may lack idempotency records that storage no longer keeps.
	IsSeedRolledBack bool
	// IsLogLost is set if no log replica survives, and so no idempotency record.
	IsLogLost bool
	// MayBeLostAfter is the offset that Seed has applied or, with IsLogLost, that storage holds. It is
	// lower if a replica has overwritten entries, which it discards at a recovery.
	MayBeLostAfter logpos.Offset
	// DeduplicatedAfter is, with IsLogLost, the offset after which storage supplies the idempotency records.
	DeduplicatedAfter logpos.Offset
	// Diverged lists the nodes whose logs are discarded with batches of another history.
	Diverged []cluster.NodeID
	// TailAfter is the last offset that Seed or a storage replica holds, if the log is re-formed.
	TailAfter logpos.Offset
	// The records in (LostAfter, LostThrough] are gone. LostThrough is 0 if the survivors hold every offset.
	LostAfter, LostThrough logpos.Offset
	// NeedsLogRecovery is set if only that range is given up, so that storage can copy the spills of failed logs after it.
	NeedsLogRecovery bool
	// Damage lists the ranges with rows that are damaged in every copy.
	Damage []cluster.Damage
}

// IsLogReformed reports whether the log starts again, from Seed or from nothing.
func (l Loss) IsLogReformed() bool { return l.Seed != 0 || l.IsLogLost }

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
		if p.mustReinstate(partition, replica) || replica.State != cluster.ReplicaDestroying && (!p.Nodes[replica.Node].Up || (needsReport && !p.isReported(replica))) {
			return Plan{}, Loss{}, status.Errorf(status.Conflict,
				"node %s (%s) has not reported its replica of partition %d: start the node, or attest that its disk is destroyed", p.Map.FindNode(replica.Node).Name, replica.Node, id)
		}
	}
	logSurvivors, storageSurvivors := filter(partition.Log, isSurvivor), filter(partition.Storage, isSurvivor)
	conflicting, commonOffset := p.findConflictingLogs(partition, logSurvivors)
	logSurvivors = filter(logSurvivors, func(replica cluster.Replica) bool { return !slices.Contains(conflicting, replica) })
	var storageThrough logpos.Offset
	for _, replica := range storageSurvivors {
		storageThrough = max(storageThrough, p.Replicas[replica.Epoch].Through)
	}

	loss, logStart, err := p.recoverLog(partition, logSurvivors, storageSurvivors)
	if err != nil {
		return Plan{}, Loss{}, err
	}
	if loss.IsLogReformed() {
		gapThrough, err := p.findSpillGap(input.Map.FindPartition(id), storageThrough, cluster.OffsetRange{After: logStart, Through: loss.TailAfter})
		if err != nil {
			return Plan{}, Loss{}, cmp.Or(input.checkQuarantinedStorage(input.Map.FindPartition(id), true), err)
		}
		if gapThrough > 0 {
			p = newPlanner(input)
			partition, loss, logStart = &p.partitions[id], Loss{NeedsLogRecovery: true}, gapThrough
		}
	}
	for _, replica := range partition.Log {
		isConflicting := slices.ContainsFunc(conflicting, func(other cluster.Replica) bool { return other.Epoch == replica.Epoch })
		if loss.IsLogReformed() && (p.Replicas[replica.Epoch].HoldsOnlyCopy || isConflicting) {
			loss.Diverged = append(loss.Diverged, replica.Node)
		}
	}
	if loss.Seed != 0 {
		kept := cluster.RecoveredLogSuffix{Index: len(partition.MayBeLostAfter) - 1}
		for _, assignment := range filter(p.Map.Slots, func(assignment cluster.SlotAssignment) bool { return assignment.Partition == id }) {
			kept.Slots = append(kept.Slots, assignment.SlotRange)
		}
		if countIf(storageSurvivors, p.isReported) == countIf(partition.Storage, isMember) {
			kept.StorageThrough = new(storageThrough)
		}
		if cluster.SeedThroughGate.IsOpen(p.Map.ClusterVersion) {
			lastTerm, isKnown := p.LastTerms[id]
			seedReport := p.Replicas[partition.LogRecoverySeed]
			// The tail of a follower is on its leader too, and those two are a quorum.
			kept.SeedThrough, kept.MayBeDeposed = loss.TailAfter, !isKnown && !seedReport.IsFollowerOfLastTerm || lastTerm > seedReport.LastTerm
			if end := max(storageThrough, loss.MayBeLostAfter); end < kept.SeedThrough && p.hasLaterTerm(storageSurvivors, seedReport) {
				kept.SeedThrough, kept.IsTruncated = end, true
			}
		}
		partition.RecoveredLogSuffixes = append(slices.Clone(partition.RecoveredLogSuffixes), kept)
		if tail := (cluster.OffsetRange{After: loss.MayBeLostAfter, Through: max(storageThrough, p.getStorageStart(partition))}); tail.After < tail.Through {
			partition.StorageSuffixes = append(slices.Clone(partition.StorageSuffixes), tail)
		}
	}
	if loss.IsLogLost {
		addInitialTails(partition, loss.MayBeLostAfter, storageThrough)
		loss.DeduplicatedAfter = p.findDeduplicatedOffset(storageSurvivors, loss.MayBeLostAfter)
	}
	for _, replica := range partition.Log {
		if offset := p.Replicas[replica.Epoch].OverwrittenOffset; offset > 0 && loss.IsLogReformed() {
			loss.MayBeLostAfter = min(loss.MayBeLostAfter, offset-1)
		}
	}
	if loss.IsLogReformed() {
		loss.MayBeLostAfter = min(loss.MayBeLostAfter, commonOffset)
	}
	loss.TailAfter = max(loss.TailAfter, storageThrough)
	// After commonOffset, the idempotency record of an offset can be of one history and its rows of the other.
	if loss.IsLogReformed() && commonOffset < loss.TailAfter {
		p.addConflictingBatches(partition, cluster.OffsetRange{After: commonOffset, Through: loss.TailAfter})
	}
	// The shards hold the salvaged records, so no replica may supply them again.
	for _, salvage := range p.Layout.Salvages {
		logStart = max(logStart, salvage.Lost[id].GapThrough)
	}
	isGapKnown := partition.GapThrough >= logStart && partition.GapAfter <= storageThrough
	if max(storageThrough, p.getStorageStart(partition)) < logStart && !isGapKnown && !slices.ContainsFunc(storageSurvivors, p.isCaughtUp) {
		// The next leader may commit a durable offset that no report shows yet.
		if _, hasLeader := p.Leaders[id]; !hasLeader && !loss.IsLogReformed() && !loss.NeedsLogRecovery {
			return Plan{}, Loss{}, newElectingError(id)
		}
		if err := p.checkStorageExhausted(partition, storageSurvivors); err != nil {
			return Plan{}, Loss{}, err
		}
		loss.LostAfter, loss.LostThrough = p.reformStorage(partition, storageThrough, logStart), logStart
		// A salvaged batch would be stored twice.
		if !slices.ContainsFunc(p.Layout.Salvages, func(salvage layout.Salvage) bool { return salvage.Lost[id].GapThrough > loss.LostAfter }) {
			p.addLostBatches(partition, cluster.OffsetRange{After: loss.LostAfter, Through: loss.LostThrough})
		} else {
			p.addPartlyLostBatches(partition, cluster.OffsetRange{After: loss.LostAfter, Through: loss.LostThrough})
		}
	}
	survivors := filter(slices.Concat(partition.Log, partition.Storage), func(replica cluster.Replica) bool { return isMember(replica) && isSurvivor(replica) })
	if loss.Damage = p.acceptDamage(partition, survivors); len(loss.Damage) > 0 {
		p.addPartlyLostBatches(partition, cluster.OffsetRange{After: loss.Damage[0].After, Through: loss.Damage[len(loss.Damage)-1].Through})
	}
	if !p.isChanged[id] && slices.ContainsFunc(survivors, p.isCorrupt) {
		return Plan{}, Loss{}, newRepairingError(id)
	}
	if !p.isChanged[id] {
		return Plan{}, Loss{}, fmt.Errorf("partition %d needs no recovery: %w", id, ErrNothingToRecover)
	}
	if err := input.checkQuarantinedStorage(input.Map.FindPartition(id), loss.IsLogReformed() || loss.NeedsLogRecovery); err != nil {
		return Plan{}, Loss{}, err
	}
	return p.buildPlan(), loss, nil
}

// hasLaterTerm reports whether one of storage has an entry of the log of seed with a later term than any entry of seed.
func (p *planner) hasLaterTerm(storage []cluster.Replica, seed cluster.ReplicaReport) bool {
	return slices.ContainsFunc(storage, func(replica cluster.Replica) bool {
		report := p.Replicas[replica.Epoch]
		return partitionrpc.GetRecoveryCount(report.Through) == seed.RecoveryCount && report.LastTerm > seed.LastTerm
	})
}

// findDeduplicatedOffset returns Loss.DeduplicatedAfter for a new log that starts after logStart.
func (p *planner) findDeduplicatedOffset(storageSurvivors []cluster.Replica, logStart logpos.Offset) logpos.Offset {
	offset := logStart
	for _, replica := range filter(storageSurvivors, p.isWorking) {
		offset = min(offset, p.Replicas[replica.Epoch].OutcomesAfter)
	}
	return max(offset, partitionrpc.GetRecoveryOffset(logStart))
}

// addInitialTails lets the new log of partition, which starts after logStart, import the outcomes that storage has. Those
// from before the last log recovery are left out, because storage can have them without their batches.
func addInitialTails(partition *cluster.Partition, logStart, storageThrough logpos.Offset) {
	tails := []cluster.OffsetRange{{After: partitionrpc.GetRecoveryOffset(logStart), Through: logStart}, {After: logStart, Through: storageThrough}}
	tails = filter(tails, func(tail cluster.OffsetRange) bool {
		return tail.After < tail.Through && partitionrpc.GetRecoveryCount(tail.After) == partitionrpc.GetRecoveryCount(tail.Through)
	})
	partition.StorageSuffixes, partition.InitialTailCount = slices.Concat(partition.StorageSuffixes, tails), len(tails)
}

// AddShardLoss returns plan, which may be empty, with the loss of any part of the regrouped batches, or with isTotal of all.
// With hasFailedRun a part of any batch can still return, so that its retry must not be stored whole.
func AddShardLoss(input Input, plan Plan, isTotal, hasFailedRun bool) Plan {
	p := newPlanner(input)
	p.NextEpoch, p.slots = max(p.NextEpoch, plan.NextEpoch), plan.Slots
	for _, changed := range plan.Partitions {
		p.partitions[changed.ID], p.isChanged[changed.ID] = changed, true
	}
	for index := range p.partitions {
		partition := &p.partitions[index]
		switch regrouped := (cluster.OffsetRange{Through: p.Layout.GetFrontier(partition.ID)}); {
		case regrouped.Through == 0:
		case isTotal && hasFailedRun:
			p.addPartlyLostBatches(partition, regrouped)
			partition.TotalLossThrough = regrouped.Through
		case isTotal:
			p.addLostBatches(partition, regrouped)
		default:
			p.addPartlyLostBatches(partition, regrouped)
		}
	}
	return p.buildPlan()
}

func (p *planner) addPartlyLostBatches(partition *cluster.Partition, offsets cluster.OffsetRange) {
	p.edit(partition)
	partition.PartlyLostBatches = append(slices.Clone(partition.PartlyLostBatches), offsets)
}

// addConflictingBatches lets a retry compare its rows with those at offsets. That needs a round, which
// takes the rows of one storage replica: the two can differ. Otherwise the retry is stored whole.
func (p *planner) addConflictingBatches(partition *cluster.Partition, offsets cluster.OffsetRange) {
	if !p.IsRegrouping || !cluster.ReturnedRowsGate.IsOpen(p.Map.ClusterVersion) {
		p.addLostBatches(partition, offsets)
		return
	}
	p.addPartlyLostBatches(partition, offsets)
	partition.ConflictingBatches = append(slices.Clone(partition.ConflictingBatches), offsets)
}

func (p *planner) addLostBatches(partition *cluster.Partition, lost cluster.OffsetRange) {
	p.edit(partition)
	isOutside := func(earlier cluster.OffsetRange) bool {
		return earlier.After < lost.After || earlier.Through > lost.Through
	}
	partition.LostBatches = append(filter(partition.LostBatches, isOutside), lost)
}

// recoverLog re-forms the log of partition if it has no quorum. It returns the offset after
// which the log can supply the storage replicas, whichever of its replicas leads.
func (p *planner) recoverLog(partition *cluster.Partition, survivors, storageSurvivors []cluster.Replica) (loss Loss, logStart logpos.Offset, err error) {
	for _, replica := range survivors {
		logStart = max(logStart, p.Replicas[replica.Epoch].SpillStart)
	}
	// No replica votes for a log that ends before the frontier.
	isElectable := slices.ContainsFunc(survivors, func(replica cluster.Replica) bool {
		report := p.Replicas[replica.Epoch]
		return report.LastIndex >= partitionrpc.GetIndex(report.RecoveryCount, p.Layout.GetFrontier(partition.ID))
	})
	if _, hasLeader := p.Leaders[partition.ID]; hasLeader || needsSeed(partition) || isElectable && countIf(filter(survivors, p.canVote), p.isWorking) >= LogReplicaCount {
		return loss, logStart, nil
	}
	// The survivors that the last recovery has replaced keep their files until its seed has a second replica.
	replaced := filter(partition.Log, func(replica cluster.Replica) bool {
		return partition.HasOneRecoveredLog() && replica.State == cluster.ReplicaDestroying && !p.isFailed(replica) && !p.Replicas[replica.Epoch].Destroyed
	})
	rolledBack := filter(partition.Log, p.isRolledBack)
	seed, found := p.selectSeed(survivors)
	if !found && countIf(survivors, p.isReported) == len(survivors) {
		seed, found = p.selectSeed(rolledBack)
	}
	switch report := p.Replicas[seed.Epoch]; {
	case !found && countIf(survivors, p.isReported) < len(survivors):
		return loss, 0, status.Errorf(status.Conflict, "a new log replica of partition %d has not reported yet: try again", partition.ID)
	case !found && countIf(replaced, p.isReported) < len(replaced):
		return loss, 0, status.Errorf(status.Conflict, "a replaced log replica of partition %d may be its last copy: start its node, or attest that its disk is destroyed", partition.ID)
	case !found && len(replaced) > 0:
		// After a restart, a replaced replica reports no index and the offset 0.
		if seed, found = p.selectSeed(replaced); !found {
			seed = replaced[0]
		}
		// If seed has lost its files, it must fail instead of starting an empty log.
		partition.InitialVoters = []cluster.Epoch{partition.LogRecoverySeed}
	case !found:
		loss.IsLogLost, loss.MayBeLostAfter = true, p.findDurableOffset(partition, storageSurvivors)
		p.reformLog(partition, 0, loss.MayBeLostAfter)
		return loss, 0, nil
	// A group that has a quorum is merely electing, and may commit more at any moment.
	// A report from before the last recovery says nothing about the present group.
	case report.RecoveryCount != partition.LogRecoveryCount || isElectable && hasQuorum(report.Voters, filter(survivors, p.canVote)):
		return loss, logStart, nil
	// The other survivors are about to stop, and may have the segment intact.
	case report.IsCorrupt && len(survivors) > 1 && !slices.ContainsFunc(report.Damage, func(damage cluster.Damage) bool { return hasConsultedAll(damage, seed, survivors) }):
		return loss, 0, newRepairingError(partition.ID)
	}
	// A snapshot can be more recent than a survivor that has lagged.
	if newest, isFound := p.selectSeed(append([]cluster.Replica{seed}, rolledBack...)); isFound {
		seed = newest
	}
	report := p.Replicas[seed.Epoch]
	loss = Loss{Seed: seed.Node, IsSeedRolledBack: report.IsRolledBack, MayBeLostAfter: report.Through, TailAfter: partitionrpc.ComputeOffset(report.RecoveryCount, report.LastIndex)}
	// A rolled-back log applies nothing. Its spill has only committed entries, which the most recent log has too.
	for _, replica := range rolledBack {
		for _, offsets := range p.Replicas[replica.Epoch].IntactSpill {
			loss.MayBeLostAfter = max(loss.MayBeLostAfter, min(offsets.Through, loss.TailAfter))
		}
	}
	p.reformLog(partition, seed.Epoch, loss.MayBeLostAfter)
	return loss, report.SeedStart, nil
}

func newElectingError(id cluster.PartitionID) error {
	return status.Errorf(status.Conflict, "the log of partition %d has a quorum, but no leader yet: try again", id)
}

func newRepairingError(id cluster.PartitionID) error {
	return status.Errorf(status.Conflict, "partition %d is still repairing a corrupt segment from its other copies: try again if it stays corrupt", id)
}

// isCaughtUp reports whether the storage replica is complete, and its leader has lately confirmed that.
func (i Input) isCaughtUp(replica cluster.Replica) bool {
	return i.isComplete(replica) && i.Replicas[replica.Epoch].CaughtUp
}

// checkStorageExhausted fails if a storage replica of partition may hold more records than survivors have reported.
func (p *planner) checkStorageExhausted(partition *cluster.Partition, survivors []cluster.Replica) error {
	// The report of a replica that follows a leader can be older than that of the leader.
	if _, hasLeader := p.Leaders[partition.ID]; hasLeader && slices.ContainsFunc(survivors, p.isComplete) || countIf(survivors, p.isReported) < len(survivors) {
		return status.Errorf(status.Conflict, "a storage replica of partition %d has not compared its records with the log yet: try again", partition.ID)
	}
	return p.checkStorageOpen(partition)
}

// checkStorageOpen fails if a storage replica of partition cannot be opened. Its segments may be intact.
func (i Input) checkStorageOpen(partition *cluster.Partition) error {
	for _, replica := range filter(partition.Storage, isMember) {
		if failure := i.Replicas[replica.Epoch].Failure; failure != "" {
			return status.Errorf(status.Conflict, "the storage replica of partition %d on node %s may have the last copy of records, but cannot be opened (%s): repair it, or delete its directory to give them up",
				partition.ID, i.Map.FindNode(replica.Node).Name, failure)
		}
	}
	return nil
}

// reformStorage gives up the offsets through logStart that the storage replicas, which end
// at storageThrough, lack. It returns the offset after which those start.
func (p *planner) reformStorage(partition *cluster.Partition, storageThrough, logStart logpos.Offset) (lostAfter logpos.Offset) {
	p.edit(partition)
	hasRecords := storageThrough > p.getStorageStart(partition)
	for index, replica := range partition.Storage {
		if !hasRecords || p.isFailed(replica) {
			partition.Storage[index].State = cluster.ReplicaDestroying
		}
	}
	if hasRecords {
		partition.GapAfter, partition.GapThrough = storageThrough, logStart
		return storageThrough
	}
	partition.LostThrough = logStart
	return p.Layout.GetFrontier(partition.ID)
}

// getStorageStart returns the offset after which a new storage replica of partition starts.
func (p *planner) getStorageStart(partition *cluster.Partition) logpos.Offset {
	return max(partition.LostThrough, p.Layout.GetFrontier(partition.ID))
}

func (p *planner) isReported(replica cluster.Replica) bool {
	_, found := p.Replicas[replica.Epoch]
	return found
}

// findDurableOffset returns the offset that every active one of survivors holds.
// Without an active one, it is that of the survivor that has copied the most.
func (p *planner) findDurableOffset(partition *cluster.Partition, survivors []cluster.Replica) logpos.Offset {
	var active []logpos.Offset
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

// selectSeed returns the survivor with the most recent log, a member among equal ones. A leaving
// replica votes until its leader has removed it, so it can be the last of a commit's quorum.
func (p *planner) selectSeed(survivors []cluster.Replica) (cluster.Replica, bool) {
	candidates := filter(survivors, func(replica cluster.Replica) bool { return p.Replicas[replica.Epoch].LastIndex > 0 })
	if len(candidates) == 0 {
		return cluster.Replica{}, false
	}
	// MaxFunc returns the first maximum.
	candidates = append(filter(candidates, isMember), candidates...)
	return slices.MaxFunc(candidates, func(first, second cluster.Replica) int {
		firstReport, secondReport := p.Replicas[first.Epoch], p.Replicas[second.Epoch]
		return cmp.Or(cmp.Compare(firstReport.LastTerm, secondReport.LastTerm), cmp.Compare(firstReport.LastIndex, secondReport.LastIndex))
	}), true
}

// reformLog makes seed the only log replica. The logs of the others may diverge
// from it, so they are destroyed and PlanStep registers new replicas. With the
// seed 0 it registers a seed too, possibly on a node that must first destroy its log.
func (p *planner) reformLog(partition *cluster.Partition, seed cluster.Epoch, mayBeLostAfter logpos.Offset) {
	p.edit(partition)
	if partition.LogRecoveryCount++; cluster.DiversionGate.IsOpen(p.Map.ClusterVersion) {
		partition.RebindCount = partition.LogRecoveryCount
	}
	partition.MayBeLostAfter = append(slices.Clone(partition.MayBeLostAfter), mayBeLostAfter)
	partition.LogRecoverySeed, partition.PreferredLeader = seed, seed
	for index := range partition.Log {
		replica := &partition.Log[index]
		replica.State = cluster.ReplicaDestroying
		if replica.Epoch == seed {
			replica.State, replica.IsRolledBack = cluster.ReplicaActive, false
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
	ownSlots := partition.InitialSlots
	partition.InitialOffset, partition.InitialSlots = partition.MayBeLostAfter[len(partition.MayBeLostAfter)-1], nil
	for _, assignment := range p.Map.Slots {
		// The log opens the other slots once it has imported the idempotency records that their earlier partitions still have.
		isOwn := slices.ContainsFunc(ownSlots, func(own cluster.SlotRange) bool {
			return own.Contains(assignment.First) && own.Contains(assignment.Last)
		})
		if assignment.Partition == partition.ID && assignment.MovingFrom == nil && isOwn {
			partition.InitialSlots = append(partition.InitialSlots, assignment.SlotRange)
		}
	}
}
