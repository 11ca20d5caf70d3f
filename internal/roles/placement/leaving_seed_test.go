package placement

import (
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
)

func TestRecoveryTakesALeavingLogOnlyIfItIsTheMostRecent(t *testing.T) {
	for _, test := range []struct {
		leaving    cluster.ReplicaReport
		isExpected bool
	}{
		{cluster.ReplicaReport{LastTerm: 3, LastIndex: 81}, true}, {cluster.ReplicaReport{LastTerm: 4, LastIndex: 79}, true},
		{cluster.ReplicaReport{LastTerm: 3, LastIndex: 80}, false}, {cluster.ReplicaReport{LastTerm: 2, LastIndex: 90}, false},
	} {
		m := newModel(t, 1, 5, 0)
		m.addPartitions(1)
		m.collectReports(1)
		m.Leaders = nil
		log := m.Map.Partitions[0].Log
		log[0].State = cluster.ReplicaLeaving
		m.Replicas[log[0].Epoch], m.Replicas[log[1].Epoch] = test.leaving, cluster.ReplicaReport{LastTerm: 3, LastIndex: 80}
		m.Replicas[log[2].Epoch] = cluster.ReplicaReport{Failure: "corrupt"}
		expected := log[1].Node
		if test.isExpected {
			expected = log[0].Node
		}
		if _, loss, err := RecoverPartition(m.Input, 0); err != nil || loss.Seed != expected {
			t.Errorf("loss = %+v, %v with the leaving log %+v, expected the seed %s", loss, err, test.leaving, expected)
		}
	}
}
