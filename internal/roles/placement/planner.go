// Package placement decides where replicas, leaders and slots go. Its functions
// are pure: they take the cluster map and what the nodes last reported, and
// return the next change of the map.
//
// Invariants:
//   - The replicas of one kind of a partition are on different nodes.
//   - A replica is released only when its leader, acting on the current version
//     of the partition, lists enough other replicas as synced (I4).
//   - A replica is unregistered only when it has reported that it is destroyed,
//     or its node is removed (I6, I8).
//   - A range of slots is not reassigned while it moves.
package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
)

// The default number of replicas of a partition.
const (
	LogReplicaCount     = 3
	StorageReplicaCount = 2
)

// NodeCondition is the health of one node. Its zero value is a node that has
// been down for a short time.
type NodeCondition struct {
	// A node is neither Up nor Down until a new controller leader has waited for its heartbeat.
	Up, Down bool
	// Overdue nodes have missed a heartbeat, and may soon count as down.
	Overdue bool
	// Stable nodes have been Up and not Slow for long enough to attract load.
	Stable bool
	// HasJustReturned is set shortly after the node was Down.
	HasJustReturned bool
	// Slow nodes transfer leadership. They have a slow disk, or have been silent since an election replaced them.
	Slow bool
	// A Delayed collector has responded late with no more than its share of the leaderships, and passes them all on.
	// It is also Stalled if it has been late without any, and HasLastingDelay if it has been late for long and still is.
	Delayed, Stalled, HasLastingDelay bool
	// An Overloaded collector has responded late for long with more than its share, and passes that surplus on.
	Overloaded bool
	// A Contended collector loses much more CPU time to its host than most. It passes leaderships on where that is cheap.
	Contended bool
	Draining  bool
	// Lost nodes have been down for longer than the repair delay.
	Lost bool
	// Unusable nodes are replaced or quarantined: their replicas do not run.
	Unusable bool
	// AvailableBytes is the free disk space, or 0 if it is unknown.
	AvailableBytes int64
	// DiskLow nodes are below their disk reserve. HadDiskDefect is set with that or a
	// lasting write error, and for a while after. Such a node attracts no load.
	DiskLow, HadDiskDefect bool
	// Load has no Utilization if the node shares its machine with another collector.
	Load cluster.Load
}

func (c NodeCondition) isLate() bool { return c.Delayed || c.Overloaded }

// Leader is the report of the leader of a partition.
type Leader struct {
	Node   cluster.NodeID
	Report cluster.LeaderReport
}

// Input is what a plan is computed from. No function of this package modifies it.
type Input struct {
	Map *cluster.Map
	// NextEpoch is the lowest unused epoch.
	NextEpoch cluster.Epoch
	Nodes     map[cluster.NodeID]NodeCondition
	// Replicas and Leaders hold the current reports of the nodes that are Up.
	Replicas map[cluster.Epoch]cluster.ReplicaReport
	Leaders  map[cluster.PartitionID]Leader
	// LastTerms holds the term of the last leader of each current log that has reported to this controller leader.
	LastTerms map[cluster.PartitionID]uint64
	// WriteErrorAges tells for how long the writes of a replica have failed. After RepairDelay it is replaced.
	WriteErrorAges map[cluster.Epoch]time.Duration
	RepairDelay    time.Duration
	// BrokenLinks moves leaderships. A replica that is cut off from its leader for RepairDelay is replaced.
	BrokenLinks BrokenLinks
	// Layout supplies the frontier, at or below which no replica holds a needed record.
	Layout layout.Layout
	// StorageCopyCount of 0 means StorageReplicaCount.
	StorageCopyCount int
	// IsRegrouping is set if rounds keep the storage replicas short.
	IsRegrouping bool

	// isReplacedEarly holds the results of findReplacedEarly and findStuckReplicas while a plan is computed.
	isReplacedEarly map[cluster.Epoch]bool
}

// Plan is a change of the map. The caller sets Partition.Version, and the MinWatermark
// and InitialStamp of what is new.
type Plan struct {
	// Partitions holds the changed and the new partitions, sorted by ID.
	Partitions []cluster.Partition
	// Slots replaces Map.Slots unless it is nil.
	Slots     []cluster.SlotAssignment
	NextEpoch cluster.Epoch
}

// PlanStep returns the next step towards a repaired and balanced cluster. The
// plan has no Partitions if there is nothing to do.
func PlanStep(input Input) Plan {
	input.isReplacedEarly = input.findReplacedEarly()
	maps.Copy(input.isReplacedEarly, input.findStuckReplicas())
	p := newPlanner(input)
	for _, k := range p.listKinds() {
		for index := range p.partitions {
			p.advanceReplicas(&p.partitions[index], k)
		}
		pool := p.newPool(k)
		p.repairReplicas(pool)
		p.rebalanceReplicas(pool)
	}
	p.planLeaders(len(p.partitions))
	p.planSlots()
	return p.buildPlan()
}

// RemoveNode unregisters the replicas of a node whose disk holds no data any more.
func RemoveNode(input Input, node cluster.NodeID) Plan {
	p := newPlanner(input)
	for index := range p.partitions {
		for _, k := range p.listKinds() {
			p.removeReplicas(&p.partitions[index], k, func(replica cluster.Replica) bool { return replica.Node == node })
		}
	}
	return p.buildPlan()
}

// InheritStorage passes the replicas of node to successor, which has the same directory. Its storage
// replicas count again once they have caught up. Its logs are replaced, unless a recovery needs one.
func InheritStorage(input Input, node, successor cluster.NodeID) Plan {
	p := newPlanner(input)
	isOnNode := func(replica cluster.Replica) bool { return replica.Node == node }
	for index := range p.partitions {
		partition := &p.partitions[index]
		// successor has joined before this call, but has not opened what it was given meanwhile.
		for _, k := range p.listKinds() {
			replicas := *k.selectReplicas(partition)
			for _, added := range filter(replicas, func(replica cluster.Replica) bool { return replica.Node == successor }) {
				if slices.ContainsFunc(replicas, func(replica cluster.Replica) bool {
					return isOnNode(replica) && replica.State != cluster.ReplicaDestroying
				}) {
					p.setState(partition, k, added.Epoch, cluster.ReplicaDestroying)
				}
			}
		}
		for replicaIndex := range partition.Log {
			if isOnNode(partition.Log[replicaIndex]) {
				p.edit(partition)
				partition.Log[replicaIndex].Node, partition.Log[replicaIndex].IsRolledBack = successor, true
			}
		}
		if replicaIndex := slices.IndexFunc(partition.Storage, isOnNode); replicaIndex >= 0 {
			p.edit(partition)
			replica := &partition.Storage[replicaIndex]
			if replica.Node = successor; isMember(*replica) {
				replica.State = cluster.ReplicaJoining
			}
		}
	}
	return p.buildPlan()
}

// IsUnderReplicated reports whether fewer replicas of partition are active, up
// and complete than it should have, or its log still has a voter that is gone.
// With such a fourth voter, one more loss takes the quorum.
func IsUnderReplicated(input Input, partition *cluster.Partition) bool {
	for _, replica := range filter(partition.Log, input.isComplete) {
		for _, voter := range input.Replicas[replica.Epoch].Voters {
			if !slices.ContainsFunc(partition.Log, func(member cluster.Replica) bool { return member.Epoch == voter }) {
				return true
			}
		}
	}
	isIntact := func(replica cluster.Replica) bool {
		return input.isComplete(replica) && !input.isCorrupt(replica) && input.WriteErrorAges[replica.Epoch] == 0
	}
	return slices.ContainsFunc(input.listKinds(), func(k kind) bool {
		return countIf(*k.selectReplicas(partition), isIntact) < k.replicaCount
	})
}

// kind distinguishes log replicas from storage replicas.
type kind struct {
	role         cluster.Role
	replicaCount int
}

func (i Input) listKinds() []kind {
	return []kind{{cluster.RoleCollector, LogReplicaCount}, {cluster.RoleStorage, cmp.Or(i.StorageCopyCount, StorageReplicaCount)}}
}

func (k kind) isLog() bool { return k.role == cluster.RoleCollector }

func (k kind) selectReplicas(partition *cluster.Partition) *[]cluster.Replica {
	if k.isLog() {
		return &partition.Log
	}
	return &partition.Storage
}

// isMember reports whether replica has not been released.
func isMember(replica cluster.Replica) bool {
	return replica.State == cluster.ReplicaJoining || replica.State == cluster.ReplicaActive
}

// isFailed reports whether replica will never run again.
func (i Input) isFailed(replica cluster.Replica) bool {
	return i.Nodes[replica.Node].Unusable || i.Replicas[replica.Epoch].Failure != ""
}

// isRetained reports whether replica is a member that needs no replacement.
func (i Input) isRetained(replica cluster.Replica) bool {
	condition := i.Nodes[replica.Node]
	return isMember(replica) && !i.isFailed(replica) && !condition.Lost && !condition.Draining && !i.isReplacedEarly[replica.Epoch]
}

// isWorking reports whether replica is active and runs.
func (i Input) isWorking(replica cluster.Replica) bool {
	return replica.State == cluster.ReplicaActive && i.Nodes[replica.Node].Up && !i.isFailed(replica)
}

// isComplete reports whether replica is working and has not lost files.
func (i Input) isComplete(replica cluster.Replica) bool {
	return i.isWorking(replica) && !i.Replicas[replica.Epoch].NeedsPeer
}

// findCurrentReport returns the report of the leader of partition if that leader
// knows the current version of partition.
func (i Input) findCurrentReport(partition *cluster.Partition) (cluster.LeaderReport, bool) {
	leader, found := i.Leaders[partition.ID]
	return leader.Report, found && leader.Report.MapVersion >= partition.Version
}

// planner accumulates a Plan on a copy of the partitions.
type planner struct {
	Input
	partitions []cluster.Partition
	isChanged  map[cluster.PartitionID]bool
	slots      []cluster.SlotAssignment // nil while unchanged
	// peers holds the pairs of nodes that share a partition; see countPeerConflicts.
	peers      map[[2]cluster.NodeID]peerKind
	peerCounts map[cluster.NodeID]int
}

func newPlanner(input Input) *planner {
	return &planner{Input: input, partitions: slices.Clone(input.Map.Partitions), isChanged: map[cluster.PartitionID]bool{}}
}

// edit marks partition as changed. Call it before modifying partition, whose
// slices are shared with the input until then.
func (p *planner) edit(partition *cluster.Partition) {
	if !p.isChanged[partition.ID] {
		p.isChanged[partition.ID] = true
		partition.Log = slices.Clone(partition.Log)
		partition.Storage = slices.Clone(partition.Storage)
	}
}

func (p *planner) setState(partition *cluster.Partition, k kind, epoch cluster.Epoch, state cluster.ReplicaState) {
	p.edit(partition)
	replicas := *k.selectReplicas(partition)
	replicas[slices.IndexFunc(replicas, func(replica cluster.Replica) bool { return replica.Epoch == epoch })].State = state
}

func (p *planner) removeReplicas(partition *cluster.Partition, k kind, matches func(cluster.Replica) bool) {
	if replicas := k.selectReplicas(partition); slices.ContainsFunc(*replicas, matches) {
		p.edit(partition)
		*replicas = slices.DeleteFunc(*replicas, matches)
	}
}

func (p *planner) buildPlan() Plan {
	plan := Plan{Slots: p.slots, NextEpoch: p.NextEpoch}
	for _, partition := range p.partitions {
		if p.isChanged[partition.ID] {
			plan.Partitions = append(plan.Partitions, partition)
		}
	}
	return plan
}

func countIf[T any](values []T, matches func(T) bool) int {
	count := 0
	for _, value := range values {
		if matches(value) {
			count++
		}
	}
	return count
}

// filter returns a new slice with the values that match.
func filter[T any](values []T, matches func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(values), func(value T) bool { return !matches(value) })
}
