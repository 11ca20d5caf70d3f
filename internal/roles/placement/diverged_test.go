package placement

import (
	"errors"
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

func TestRecoveryReportsADivergedLog(t *testing.T) {
	if diverged, loss := recoverBesideDivergedLog(t); !slices.Equal(loss.Diverged, []cluster.NodeID{diverged.Node}) {
		t.Errorf("Diverged = %v, expected %v", loss.Diverged, diverged.Node)
	}
}

func TestRecoveryKeepsADivergedLogForItsResend(t *testing.T) {
	var violation error
	if diverged, _ := recoverBesideDivergedLog(t); diverged.State == cluster.ReplicaDestroying {
		violation = errors.New("the only copy of its batches is destroyed")
	}
	require.ExpectFailure(t, "a log recovery discards a diverged log", violation)
}
