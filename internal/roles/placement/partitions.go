package placement

import (
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
)

// MaxPartitionCount leaves each partition 16 slots.
const MaxPartitionCount = cluster.SlotCount / 16

// maxNodeReplicaCount bounds the mean number of log replicas, and of storage replicas, with which new partitions leave a node.
// Each has files, tasks and a part of every heartbeat. journal/bugs/more-partitions-than-the-nodes-carry.md has the measurements.
const maxNodeReplicaCount = 256

// One in spareDivisor collectors of a new cluster leads no partition, and takes the leadership
// that another has lost. journal/decisions/spare-collectors.md has the measurements.
const spareDivisor = 7

// AddPartitions places new partitions until there are count, or one for each
// collector but the spare ones if count is 0. The first partitions of a cluster share all slots;
// later ones start without any and receive theirs from PlanStep.
func AddPartitions(input Input, count int) (Plan, error) {
	p := newPlanner(input)
	oldCount := len(p.partitions)
	var pools []*pool
	maxCount := MaxPartitionCount
	for _, k := range p.listKinds() {
		pool := p.newPool(k)
		if len(pool.candidates) < k.replicaCount {
			return Plan{}, status.Errorf(status.Conflict, "a partition needs %d nodes with the %s role, but %d are available", k.replicaCount, k.role, len(pool.candidates))
		}
		pools, maxCount = append(pools, pool), min(maxCount, maxNodeReplicaCount*len(pool.candidates)/k.replicaCount)
	}
	if count == 0 {
		collectorCount := len(pools[0].candidates)
		count = min(collectorCount-collectorCount/spareDivisor, maxCount)
	}
	if count < oldCount || count > MaxPartitionCount {
		return Plan{}, status.Errorf(status.InvalidArgument, "count is %d, expected between the current %d and %d", count, oldCount, MaxPartitionCount)
	}
	if count > max(maxCount, oldCount) {
		return Plan{}, status.Errorf(status.InvalidArgument, "count is %d, expected at most %d: a node takes %d log replicas and as many storage replicas, so add collectors or storage nodes first",
			count, maxCount, maxNodeReplicaCount)
	}
	for index := oldCount; index < count; index++ {
		p.partitions = append(p.partitions, cluster.Partition{ID: cluster.PartitionID(index)})
		partition := &p.partitions[index]
		for _, pool := range pools {
			for range pool.replicaCount {
				target := p.selectTarget(pool, partition, *pool.selectReplicas(partition), acceptAnyNode)
				p.addReplica(pool, partition, target.ID, cluster.ReplicaActive)
			}
		}
		for _, replica := range partition.Log {
			partition.InitialVoters = append(partition.InitialVoters, replica.Epoch)
		}
		if oldCount == 0 {
			slots := cluster.SlotRange{First: cluster.Slot(index * cluster.SlotCount / count), Last: cluster.Slot((index+1)*cluster.SlotCount/count - 1)}
			partition.InitialSlots = []cluster.SlotRange{slots}
			p.slots = append(p.slots, cluster.SlotAssignment{SlotRange: slots, Partition: partition.ID})
		}
	}
	p.planLeaders(oldCount)
	return p.buildPlan(), nil
}

func countSlots(slots cluster.SlotRange) int { return int(slots.Last) - int(slots.First) + 1 }

// planSlots completes the moves whose range is open, and starts moves towards
// equal shares. A partition takes part in one move at a time, and only while it
// has a leader, because a moving range accepts no batch.
func (p *planner) planSlots() {
	slots := slices.Clone(p.Map.Slots)
	slotCounts := make([]int, len(p.partitions))
	isBusy := make([]bool, len(p.partitions))
	editPartitions := func(assignment cluster.SlotAssignment) {
		p.edit(&p.partitions[assignment.Partition])
		p.edit(&p.partitions[*assignment.MovingFrom])
	}
	isChanged := false
	for index, assignment := range slots {
		slotCounts[assignment.Partition] += countSlots(assignment.SlotRange)
		report, isCurrent := p.findCurrentReport(&p.partitions[assignment.Partition])
		isOpen := isCurrent && coversSlots(report.OpenSlots, assignment.SlotRange)
		if assignment.MovingFrom == nil {
			// After a recovery, a partition can lack the idempotency records of its own slots.
			isBusy[assignment.Partition] = isBusy[assignment.Partition] || !isOpen
			continue
		}
		isBusy[assignment.Partition], isBusy[*assignment.MovingFrom] = true, true
		if isOpen {
			editPartitions(assignment)
			slots[index].MovingFrom, isChanged = nil, true
		}
	}
	isAvailable := func(index int) bool {
		_, isCurrent := p.findCurrentReport(&p.partitions[index])
		return isCurrent && !isBusy[index]
	}
	// Shares are rounded down, so they only fall as partitions are added. A
	// partition that has given slots away therefore never receives any.
	share := cluster.SlotCount / max(len(p.partitions), 1)
	for recipient := range p.partitions {
		if slotCounts[recipient] >= share || !isAvailable(recipient) {
			continue
		}
		sourceReplica := -1
		for index, slotCount := range slotCounts {
			if slotCount > share && (sourceReplica < 0 || slotCount > slotCounts[sourceReplica]) && isAvailable(index) {
				sourceReplica = index
			}
		}
		if sourceReplica < 0 {
			break
		}
		isBusy[recipient], isBusy[sourceReplica], isChanged = true, true, true
		var moving cluster.SlotAssignment
		slots, moving = moveSlots(slots, cluster.PartitionID(sourceReplica), cluster.PartitionID(recipient), min(share-slotCounts[recipient], slotCounts[sourceReplica]-share))
		editPartitions(moving)
	}
	if isChanged {
		p.slots = slots
	}
}

// moveSlots assigns at most maxCount slots from the end of the largest range of
// source replica to recipient. It returns the new slots and the moving range.
func moveSlots(slots []cluster.SlotAssignment, sourceReplica, recipient cluster.PartitionID, maxCount int) ([]cluster.SlotAssignment, cluster.SlotAssignment) {
	largest := -1
	for index, assignment := range slots {
		if assignment.Partition == sourceReplica && (largest < 0 || countSlots(assignment.SlotRange) > countSlots(slots[largest].SlotRange)) {
			largest = index
		}
	}
	moving := cluster.SlotAssignment{SlotRange: slots[largest].SlotRange, Partition: recipient, MovingFrom: &sourceReplica}
	if countSlots(moving.SlotRange) <= maxCount {
		slots[largest] = moving
		return slots, moving
	}
	moving.First = moving.Last - cluster.Slot(maxCount-1)
	slots[largest].Last = moving.First - 1
	return slices.Insert(slots, largest+1, moving), moving
}

// coversSlots reports whether the disjoint ranges contain every slot of expected.
func coversSlots(ranges []cluster.SlotRange, expected cluster.SlotRange) bool {
	coveredCount := 0
	for _, slots := range ranges {
		coveredCount += max(0, countSlots(cluster.SlotRange{First: max(slots.First, expected.First), Last: min(slots.Last, expected.Last)}))
	}
	return coveredCount == countSlots(expected)
}
