package placement

import (
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// recoverBesideDivergedLog recovers a partition whose first log has diverged, and whose second is corrupt.
func recoverBesideDivergedLog(t *testing.T) (diverged cluster.Replica, loss Loss) {
	m := newModel(t, 1, 5, 0)
	m.addPartitions(1)
	m.collectReports(1)
	logs := m.Map.Partitions[0].Log
	m.Leaders = nil
	m.Replicas[logs[0].Epoch] = cluster.ReplicaReport{Failure: "diverged", HoldsOnlyCopy: true}
	m.Replicas[logs[1].Epoch] = cluster.ReplicaReport{Failure: "corrupt"}
	m.Replicas[logs[2].Epoch] = cluster.ReplicaReport{LastTerm: 3, LastIndex: 80, Through: 78}
	plan, loss, err := RecoverPartition(m.Input, 0)
	require.NoError(t, err)
	return plan.Partitions[0].Log[0], loss
}

func TestRecoveryDiscardsAndReportsADivergedLog(t *testing.T) {
	diverged, loss := recoverBesideDivergedLog(t)
	if diverged.State != cluster.ReplicaDestroying || !slices.Equal(loss.Diverged, []cluster.NodeID{diverged.Node}) {
		t.Errorf("the diverged log is %v and Diverged = %v, expected %v and %v", diverged.State, loss.Diverged, cluster.ReplicaDestroying, diverged.Node)
	}
}
