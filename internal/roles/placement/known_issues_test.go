package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// checkRecoveryKeepsACopy fails if the recovery of partition 0 destroys every one of copies. A refusal keeps them.
func (m *model) checkRecoveryKeepsACopy(copies ...cluster.Replica) error {
	plan, loss, err := RecoverPartition(m.Input, 0)
	if status.Is(err, status.Conflict) {
		return nil
	}
	require.NoError(m, err)
	for _, replica := range slices.Concat(plan.Partitions[0].Log, plan.Partitions[0].Storage) {
		if replica.State != cluster.ReplicaDestroying && slices.ContainsFunc(copies, func(other cluster.Replica) bool { return other.Epoch == replica.Epoch }) {
			return nil
		}
	}
	return fmt.Errorf("the recovery destroys the replicas %+v, with the loss %+v", copies, loss)
}

// No log can be opened, and only their spills have the offsets after 20.
func TestRecoveryKeepsTheSpillOfADamagedLog(t *testing.T) {
	m, partition := newShortStorageModel(t)
	m.Leaders = nil
	for _, replica := range partition.Log {
		m.Replicas[replica.Epoch] = cluster.ReplicaReport{Failure: "corrupt"}
	}
	require.ExpectFailure(t, "recover destroys the spill of a damaged log", m.checkRecoveryKeepsACopy(partition.Log...))
}

// The log starts at offset 50, the other storage replica ends at 10, and only the quarantined one can have the rest.
func TestRecoveryKeepsTheStorageReplicaOfAQuarantinedNode(t *testing.T) {
	m, partition := newShortStorageModel(t)
	quarantined := partition.Storage[0]
	m.Nodes[quarantined.Node] = NodeCondition{Up: true, Unusable: true}
	delete(m.Replicas, quarantined.Epoch)
	require.ExpectFailure(t, "recover destroys the storage replica of a quarantined node", m.checkRecoveryKeepsACopy(quarantined))
}
