package placement

import (
	"errors"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func (m *model) requireRefusedRecovery() {
	m.Helper()
	if _, loss, err := RecoverPartition(m.Input, 0); !status.Is(err, status.Conflict) || errors.Is(err, ErrNothingToRecover) {
		m.Fatalf("RecoverPartition = %+v, %v, expected a refusal", loss, err)
	}
}

// No log can be opened, and only their spills have the offsets after 20. Those in (30, 40] are corrupt.
func TestRecoveryKeepsTheSpillOfADamagedLog(t *testing.T) {
	m, partition := newShortStorageModel(t)
	m.Leaders = nil
	for _, replica := range partition.Log {
		m.Replicas[replica.Epoch] = cluster.ReplicaReport{Failure: "corrupt", IntactSpill: []cluster.OffsetRange{{After: 10, Through: 30}, {After: 40, Through: 60}}}
	}
	setStorageThrough := func(through logpos.Offset) {
		for _, replica := range partition.Storage {
			m.Replicas[replica.Epoch] = cluster.ReplicaReport{Through: through}
		}
	}
	m.requireRefusedRecovery()

	setStorageThrough(30)
	plan, loss, err := RecoverPartition(m.Input, 0)
	require.NoError(t, err)
	if !loss.NeedsLogRecovery || loss.LostAfter != 30 || loss.LostThrough != 40 || !slices.Equal(plan.Partitions[0].Log, partition.Log) {
		t.Fatalf("RecoverPartition = %+v, %+v, expected the loss of (30, 40] and the same logs", plan, loss)
	}
	m.Map.Partitions = plan.Partitions
	m.requireRefusedRecovery()

	setStorageThrough(60)
	if _, loss, err = RecoverPartition(m.Input, 0); err != nil || !loss.IsLogLost || loss.MayBeLostAfter != 60 {
		t.Fatalf("RecoverPartition = %+v, %v, expected a new log after offset 60", loss, err)
	}
}

// Storage ends at offset 20, the seed has (20, 30], and the spills have (30, 60].
func TestRecoveryKeepsASpillThatFollowsTheSeed(t *testing.T) {
	m, partition := newShortStorageModel(t)
	m.Leaders = nil
	m.Replicas[partition.Log[0].Epoch] = cluster.ReplicaReport{LastIndex: 30, Through: 30, SeedStart: 20, Voters: partition.InitialVoters}
	for _, replica := range partition.Log[1:] {
		m.Replicas[replica.Epoch] = cluster.ReplicaReport{Failure: "corrupt", IntactSpill: []cluster.OffsetRange{{After: 30, Through: 60}}}
	}
	m.requireRefusedRecovery()
}

// The log starts at offset 50, the other storage replica ends at 10, and only the quarantined one can have the rest.
func TestRecoveryKeepsTheStorageReplicaOfAQuarantinedNode(t *testing.T) {
	m, partition := newShortStorageModel(t)
	quarantined := partition.Storage[0]
	m.Nodes[quarantined.Node] = NodeCondition{Up: true, Unusable: true}
	delete(m.Replicas, quarantined.Epoch)
	m.requireRefusedRecovery()
}
