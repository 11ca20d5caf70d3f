package placement

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// newShortStorageModel returns a partition whose log starts at offset 50 and whose storage replicas end at 20 and 10.
func newShortStorageModel(t *testing.T) (*model, cluster.Partition) {
	m := newModel(t, 1, 3, 0)
	m.addPartitions(1)
	partition := m.Map.Partitions[0]
	m.collectReports(1)
	for _, replica := range partition.Log {
		m.Replicas[replica.Epoch] = cluster.ReplicaReport{LastIndex: 80, Through: 70, SpillStart: 50, SeedStart: 40, Voters: partition.InitialVoters}
	}
	for index, replica := range partition.Storage {
		m.Replicas[replica.Epoch] = cluster.ReplicaReport{Through: logpos.Offset(20 - 10*index), NeedsPeer: true}
	}
	return m, partition
}

func TestRecoveryKeepsStorageReplicasWithRecords(t *testing.T) {
	m, partition := newShortStorageModel(t)
	plan, loss, err := RecoverPartition(m.Input, 0)
	require.NoError(t, err)
	if recovered := plan.Partitions[0]; loss.LostAfter != 20 || loss.LostThrough != 50 || recovered.LostThrough != 0 || !slices.Equal(recovered.Storage, partition.Storage) {
		t.Fatalf("RecoverPartition = %+v, %+v, expected the loss of (20, 50] and the same replicas", recovered, loss)
	}
	m.Map.Partitions = plan.Partitions
	if _, _, err := RecoverPartition(m.Input, 0); !errors.Is(err, ErrNothingToRecover) {
		t.Fatalf("the second RecoverPartition = %v, expected %v", err, ErrNothingToRecover)
	}
}

func TestLostOffsetsAreListedOnlyWhenTheyAreFinal(t *testing.T) {
	m, partition := newShortStorageModel(t)
	requireLost := func(expected layout.LostOffsets) {
		t.Helper()
		if lost, err := ListLostOffsets(m.Input); err != nil || lost[0] != expected {
			t.Fatalf("ListLostOffsets = %v, %v, expected %v", lost, err, expected)
		}
	}
	requireWait := func(cause string) {
		t.Helper()
		if lost, err := ListLostOffsets(m.Input); !status.Is(err, status.Conflict) {
			t.Fatalf("ListLostOffsets = %v, %v %s, expected a conflict", lost, err, cause)
		}
	}
	requireLost(layout.LostOffsets{GapAfter: 20, GapThrough: 50, TailAfter: math.MaxUint64})
	m.Leaders = nil
	requireWait("during an election")
	for _, replica := range partition.Log[1:] {
		m.Replicas[replica.Epoch] = cluster.ReplicaReport{Failure: "corrupt"}
	}
	requireWait("with failed logs")
	m.Map.Partitions = AbandonFailedLogs(m.Input, 0).Partitions
	requireLost(layout.LostOffsets{GapAfter: 20, GapThrough: 40, TailAfter: 80})
	// A storage replica that has not met a leader since its start does not know that it lacks records.
	m.Replicas[partition.Storage[0].Epoch] = cluster.ReplicaReport{Through: 20}
	requireLost(layout.LostOffsets{GapAfter: 20, GapThrough: 40, TailAfter: 80})
	m.Replicas[partition.Storage[1].Epoch] = cluster.ReplicaReport{Failure: "permission denied"}
	requireWait("with a storage replica that cannot be opened")
}

func TestSecondLogIsPlacedBesideAReplacedOne(t *testing.T) {
	m, partition := newShortStorageModel(t)
	p := newPlanner(m.Input)
	p.reformLog(&p.partitions[0], partition.Log[0].Epoch, 70)
	m.Map.Partitions = p.buildPlan().Partitions
	plan := PlanStep(m.Input)
	if len(plan.Partitions) == 0 || countIf(plan.Partitions[0].Log, isMember) != 2 || len(plan.Partitions[0].Log) != 4 {
		t.Fatalf("the plan is %+v, expected a joining log beside the two replaced ones", plan)
	}
}
