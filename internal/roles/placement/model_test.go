package placement

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
)

// model is a cluster whose replicas make progress at random. It checks the
// invariants of the package on each plan.
type model struct {
	testing.TB
	Input
	random    *rand.Rand
	zoneCount int
	caughtUp  map[cluster.Epoch]bool
	failed    map[cluster.Epoch]bool
	// leaders holds the last report of each partition, which may be out of date.
	leaders map[cluster.PartitionID]Leader
}

func newModel(t testing.TB, seed uint64, nodeCount, zoneCount int) *model {
	m := &model{
		TB: t, random: rand.New(rand.NewPCG(seed, 0)), zoneCount: zoneCount,
		Input:    Input{Map: &cluster.Map{}, NextEpoch: 1, Nodes: map[cluster.NodeID]NodeCondition{}},
		caughtUp: map[cluster.Epoch]bool{}, failed: map[cluster.Epoch]bool{}, leaders: map[cluster.PartitionID]Leader{},
	}
	for range nodeCount {
		m.addNode()
	}
	return m
}

func (m *model) addNode() {
	node := cluster.Node{ID: cluster.NodeID(m.random.Uint64()), Roles: cluster.AllRoles}
	if m.zoneCount > 0 {
		node.Zone = fmt.Sprint("zone-", len(m.Map.Nodes)%m.zoneCount)
	}
	m.Nodes[node.ID] = NodeCondition{Up: true, Stable: true}
	m.applyDelta(cluster.Delta{Nodes: []cluster.Node{node}})
}

func (m *model) applyDelta(delta cluster.Delta) {
	delta.Version = m.Map.Version + 1
	for index := range delta.Partitions {
		delta.Partitions[index].Version = delta.Version
	}
	var err error
	if m.Map, err = m.Map.Apply(delta); err != nil {
		m.Fatal(err)
	}
}

func (m *model) commit(plan Plan) {
	m.NextEpoch = plan.NextEpoch
	m.applyDelta(cluster.Delta{Partitions: plan.Partitions, Slots: plan.Slots})
}

func (m *model) addPartitions(count int) {
	plan, err := AddPartitions(m.Input, count)
	if err != nil {
		m.Fatal(err)
	}
	m.commit(plan)
}

func (m *model) isRunning(replica cluster.Replica) bool {
	return m.Nodes[replica.Node].Up && !m.Nodes[replica.Node].Unusable && !m.failed[replica.Epoch]
}

// collectReports lets each replica and leader make progress with probability.
func (m *model) collectReports(probability float64) {
	m.Replicas, m.Leaders = map[cluster.Epoch]cluster.ReplicaReport{}, map[cluster.PartitionID]Leader{}
	for _, partition := range m.Map.Partitions {
		leader := Leader{Report: cluster.LeaderReport{MapVersion: m.Map.Version, OpenSlots: []cluster.SlotRange{{Last: cluster.SlotCount - 1}}}}
		for index, replica := range slices.Concat(partition.Log, partition.Storage) {
			if replica.State == cluster.ReplicaActive || (m.isRunning(replica) && m.random.Float64() < probability) {
				m.caughtUp[replica.Epoch] = true
			}
			if condition := m.Nodes[replica.Node]; condition.Up && !condition.Unusable {
				report := cluster.ReplicaReport{LastIndex: 1, CaughtUp: m.caughtUp[replica.Epoch]}
				report.Destroyed = replica.State == cluster.ReplicaDestroying && m.random.Float64() < probability
				report.IsRedundant = replica.State == cluster.ReplicaLeaving && m.random.Float64() < probability
				if m.failed[replica.Epoch] {
					report.Failure = "corrupt"
				}
				m.Replicas[replica.Epoch] = report
			}
			isLog := index < len(partition.Log)
			if isLog && isMember(replica) {
				leader.Report.Members = append(leader.Report.Members, replica.Epoch)
			}
			if isMember(replica) && m.isRunning(replica) && m.caughtUp[replica.Epoch] {
				leader.Report.Synced = append(leader.Report.Synced, replica.Epoch)
				if isLog && (leader.Node == 0 || replica.Epoch == partition.PreferredLeader) {
					leader.Node = replica.Node
				}
			}
		}
		if m.random.Float64() < probability {
			m.leaders[partition.ID] = leader
		}
		if last := m.leaders[partition.ID]; m.Nodes[last.Node].Up {
			m.Leaders[partition.ID] = last
		}
	}
}

// step commits one checked plan and reports whether it changed anything.
func (m *model) step(probability float64) bool {
	m.collectReports(probability)
	before := encodeJSON(m, m.Map)
	plan := PlanStep(m.Input)
	if encodeJSON(m, m.Map) != before {
		m.Fatal("PlanStep modified its input")
	}
	if encodeJSON(m, PlanStep(m.Input)) != encodeJSON(m, plan) {
		m.Fatal("PlanStep is not deterministic")
	}
	for _, partition := range plan.Partitions {
		for _, k := range (Input{}).listKinds() {
			m.checkTransition(&m.Map.Partitions[partition.ID], &partition, k)
		}
	}
	if plan.Slots != nil {
		m.checkSlots(plan.Slots)
	}
	m.commit(plan)
	return len(plan.Partitions) > 0
}

func encodeJSON(t testing.TB, value any) string {
	data, err := json.Marshal(value)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func (m *model) checkTransition(before, after *cluster.Partition, k kind) {
	order := []cluster.ReplicaState{cluster.ReplicaJoining, cluster.ReplicaActive, cluster.ReplicaLeaving, cluster.ReplicaDestroying}
	report := m.Leaders[before.ID].Report
	replicas := *k.selectReplicas(after)
	nodes := map[cluster.NodeID]bool{}
	for _, replica := range replicas {
		if nodes[replica.Node] || (replica.Epoch >= m.NextEpoch && (replica.State != cluster.ReplicaJoining || !m.isRunning(replica))) {
			m.Fatalf("invalid replica %+v in %+v", replica, after)
		}
		nodes[replica.Node] = true
	}
	for _, old := range *k.selectReplicas(before) {
		index := slices.IndexFunc(replicas, func(replica cluster.Replica) bool { return replica.Epoch == old.Epoch })
		if index < 0 {
			if !m.Replicas[old.Epoch].Destroyed {
				m.Fatalf("replica %+v was unregistered before it was destroyed", old)
			}
			continue
		}
		next := replicas[index]
		if slices.Index(order, next.State) < slices.Index(order, old.State) || (next.State == cluster.ReplicaActive && !m.caughtUp[next.Epoch]) {
			m.Fatalf("replica %+v became %s", old, next.State)
		}
		if k.isLog() && next.State == cluster.ReplicaDestroying && old.State != next.State && (report.MapVersion < before.Version || slices.Contains(report.Members, old.Epoch)) {
			m.Fatalf("log replica %+v is destroyed while it may be a member", old)
		}
		if isMember(old) && !isMember(next) {
			copyCount := countIf(replicas, func(other cluster.Replica) bool {
				return isMember(other) && m.isRunning(other) && m.caughtUp[other.Epoch]
			})
			if report.MapVersion < before.Version || copyCount < 2 || (copyCount < k.replicaCount && !m.isFailed(old)) {
				m.Fatalf("replica %+v was released with %d other copies in %+v", old, copyCount, after)
			}
		}
	}
}

func (m *model) checkSlots(slots []cluster.SlotAssignment) {
	nextSlot := 0
	for _, assignment := range slots {
		if int(assignment.First) != nextSlot || assignment.Last < assignment.First {
			m.Fatalf("slots %+v are not contiguous", slots)
		}
		nextSlot = int(assignment.Last) + 1
		old := m.Map.Slots[slices.IndexFunc(m.Map.Slots, func(old cluster.SlotAssignment) bool { return old.Contains(assignment.First) })]
		if !old.Contains(assignment.Last) || (old.Partition != assignment.Partition && (old.MovingFrom != nil || assignment.MovingFrom == nil || *assignment.MovingFrom != old.Partition)) {
			m.Fatalf("range %+v became %+v", old, assignment)
		}
	}
	if nextSlot != cluster.SlotCount {
		m.Fatalf("slots end at %d", nextSlot)
	}
}

// converge steps until nothing changes and returns the number of steps.
func (m *model) converge() int {
	for stepCount := range 1000 {
		if !m.step(1) {
			return stepCount
		}
	}
	m.Fatalf("no convergence: %+v", PlanStep(m.Input))
	return 0
}

// measureSpread returns the difference between the highest and the lowest number
// of selected replicas on a node that is up and not draining.
func (m *model) measureSpread(selectReplicas func(*cluster.Partition) []cluster.Replica) int {
	counts := map[cluster.NodeID]int{}
	for id, condition := range m.Nodes {
		if condition.Up && !condition.Draining && !condition.Unusable {
			counts[id] = 0
		}
	}
	for _, partition := range m.Map.Partitions {
		for _, replica := range filter(selectReplicas(&partition), isMember) {
			counts[replica.Node]++
		}
	}
	values := slices.Collect(maps.Values(counts))
	return slices.Max(values) - slices.Min(values)
}

func selectLog(partition *cluster.Partition) []cluster.Replica     { return partition.Log }
func selectStorage(partition *cluster.Partition) []cluster.Replica { return partition.Storage }
func selectPreferred(partition *cluster.Partition) []cluster.Replica {
	return filter(partition.Log, func(replica cluster.Replica) bool { return replica.Epoch == partition.PreferredLeader })
}

func (m *model) checkBalance() {
	m.Helper()
	if log, storage, leaders := m.measureSpread(selectLog), m.measureSpread(selectStorage), m.measureSpread(selectPreferred); max(log, storage, leaders) > 1 {
		m.Fatalf("spread of log replicas = %d, storage replicas = %d, leaders = %d, expected at most 1", log, storage, leaders)
	}
}

// checkComplete checks that each partition has exactly its replicas, in distinct zones.
func (m *model) checkComplete() {
	m.Helper()
	p := newPlanner(m.Input)
	for _, partition := range m.Map.Partitions {
		for _, k := range (Input{}).listKinds() {
			members := filter(*k.selectReplicas(&partition), isMember)
			if len(members) != k.replicaCount || countIf(members, m.isWorking) != k.replicaCount || countIf(members, m.isRetained) != k.replicaCount {
				m.Fatalf("partition %+v is incomplete", partition)
			}
			for _, replica := range members {
				if p.countZoneConflicts(replica, members) > 0 {
					m.Fatalf("partition %+v has two replicas in one zone", partition)
				}
			}
		}
		if preferred := selectPreferred(&partition); len(preferred) != 1 || !p.canLead(preferred[0]) {
			m.Fatalf("partition %+v has no usable preferred leader", partition)
		}
	}
}
