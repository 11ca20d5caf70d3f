package completion

import (
	"fmt"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/roles/controller"
)

type fixedRegistry struct {
	clusterMap cluster.Map
	nodes      map[cluster.NodeID]controller.NodeStatus
}

func (r *fixedRegistry) RegistryVersion() uint64 { return 1 }

func (r *fixedRegistry) Map() *cluster.Map { return &r.clusterMap }

func (r *fixedRegistry) ListNodeStatuses() map[cluster.NodeID]controller.NodeStatus {
	return r.nodes
}

// newFixedRegistry returns nodeCount nodes and as many partitions, whose consumers have all acknowledged stamp.
func newFixedRegistry(nodeCount int, stamp watermark.Stamp) *fixedRegistry {
	r := &fixedRegistry{nodes: map[cluster.NodeID]controller.NodeStatus{}}
	for index := range nodeCount {
		id := cluster.NodeID(index + 1)
		r.clusterMap.Nodes = append(r.clusterMap.Nodes, cluster.Node{ID: id, Name: fmt.Sprint("n", index+1), Roles: cluster.AllRoles, Epoch: cluster.Epoch(id)})
		r.nodes[id] = controller.NodeStatus{Report: &cluster.Report{}, State: controller.StateUp}
		replicas := make([]cluster.Replica, 5)
		for position := range replicas {
			replicas[position] = cluster.Replica{Node: cluster.NodeID((index+position)%nodeCount + 1), Epoch: cluster.Epoch(nodeCount + 1 + 5*index + position)}
		}
		r.clusterMap.Partitions = append(r.clusterMap.Partitions, cluster.Partition{ID: cluster.PartitionID(index), Log: replicas[:3], Storage: replicas[3:]})
	}
	for _, consumer := range r.clusterMap.ListConsumers() {
		report := r.nodes[consumer.Node].Report
		report.Acknowledgements = append(report.Acknowledgements, cluster.Acknowledgement{Kind: consumer.Kind, Epoch: consumer.Epoch, Watermark: stamp})
	}
	return r
}

func TestProgressSnapshotMinimum(t *testing.T) {
	head, acknowledged := watermark.Stamp{Sequence: 9, Rules: 4}, watermark.Stamp{Sequence: 7, Rules: 4}
	addReplica := func(r *fixedRegistry) {
		r.clusterMap.Partitions[0].Storage = append(r.clusterMap.Partitions[0].Storage, cluster.Replica{Node: 2, Epoch: 500})
	}
	for name, test := range map[string]struct {
		change   func(*fixedRegistry)
		expected watermark.Stamp
	}{
		"all acknowledged": {func(*fixedRegistry) {}, acknowledged},
		"above the head":   {func(r *fixedRegistry) { *r = *newFixedRegistry(5, watermark.Unbounded) }, head},
		"no consumers":     {func(r *fixedRegistry) { r.clusterMap = cluster.Map{} }, watermark.Stamp{}},
		"no report":        {func(r *fixedRegistry) { r.nodes[3] = controller.NodeStatus{} }, watermark.Stamp{}},
		"new replica":      {addReplica, watermark.Stamp{}},
		"destroyed replica": {func(r *fixedRegistry) {
			addReplica(r)
			r.nodes[2].Report.Replicas = []cluster.ReplicaReport{{Epoch: 500, Destroyed: true}}
		}, acknowledged},
		"destroyed according to another node": {func(r *fixedRegistry) {
			addReplica(r)
			r.nodes[1].Report.Replicas = []cluster.ReplicaReport{{Epoch: 500, Destroyed: true}}
		}, watermark.Stamp{}},
	} {
		registry := newFixedRegistry(5, acknowledged)
		test.change(registry)
		if actual := (&tracker{registry: registry, now: time.Now}).takeProgressSnapshot(head).minimum; actual != test.expected {
			t.Errorf("%s: minimum = %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestStampsAreNotCombined(t *testing.T) {
	if isAdvance(watermark.Stamp{Sequence: 10}, watermark.Stamp{Sequence: 9, Rules: 5}) {
		t.Error("a stamp with a lower sequence advances the completed stamp")
	}
}

func TestBlockersAreBoundedWithUnreachableNodesFirst(t *testing.T) {
	registry := newFixedRegistry(1000, watermark.Stamp{})
	registry.nodes[900] = controller.NodeStatus{State: controller.StateDown, LastHeard: time.Now().Add(-time.Hour)}
	head := watermark.Stamp{Sequence: 1}
	result := (&tracker{registry: registry, now: time.Now}).takeProgressSnapshot(head).summarizeBlockers(requirement{stamp: head}, maxBlockerCount)
	if len(result.Blockers) != maxBlockerCount || result.BlockerCount != 14_000 || !result.NeedsOperator ||
		result.Reason != "log replica of partition 897 on n900 is unreachable" || result.Blockers[13].Node != "n900" {
		t.Errorf("%d of %d blockers, reason %q, needs operator %t", len(result.Blockers), result.BlockerCount, result.Reason, result.NeedsOperator)
	}
}

func BenchmarkProgressSnapshotThousandNodes(b *testing.B) {
	progress := &tracker{registry: newFixedRegistry(1000, watermark.Stamp{}), now: time.Now}
	head := watermark.Stamp{Sequence: 1}
	b.Run("ProgressSnapshot", func(b *testing.B) {
		for b.Loop() {
			progress.takeProgressSnapshot(head)
		}
	})
	b.Run("Blockers", func(b *testing.B) {
		latest := progress.takeProgressSnapshot(head)
		for b.Loop() {
			latest.summarizeBlockers(requirement{stamp: head}, maxBlockerCount)
		}
	})
}

func TestWaitForTheUpgradeScanOfAnotherNodeIsProgress(t *testing.T) {
	for _, isResolving := range []bool{false, true} {
		registry, head := newFixedRegistry(5, watermark.Stamp{Sequence: 3}), watermark.Stamp{Sequence: 5, Rules: 4}
		progress := &tracker{registry: registry, now: time.Now, isResolvingTraces: func() bool { return isResolving }}
		first := progress.takeProgressSnapshot(head)
		first.takenAt = first.takenAt.Add(-time.Hour)
		for index := range first.consumers {
			first.consumers[index].sequenceSince, first.consumers[index].rulesSince = first.takenAt, first.takenAt
		}
		registry.nodes[1].Report.Backfill = cluster.BackfillProgress{ScannedBytes: 1, RemainingBytes: 1}
		latest := progress.takeProgressSnapshot(head)
		for _, required := range []watermark.Stamp{head, {Rules: head.Rules}} {
			for _, found := range latest.listDiagnoses(requirement{stamp: required}) {
				if found.consumer.Node == 2 && found.needsOperator() == (isResolving && found.consumer.dependsOnBackfill()) {
					t.Errorf("%s needs an operator: %t, for %v with isResolving %t", found.consumer.Kind, found.needsOperator(), required, isResolving)
				}
			}
		}
	}
}
