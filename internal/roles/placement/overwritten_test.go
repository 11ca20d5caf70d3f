package placement

import (
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
)

func TestRecoveryReportsTheOverwrittenEntriesThatItsSeedDiscards(t *testing.T) {
	m := newModel(t, 1, 5, 0)
	m.addPartitions(1)
	m.collectReports(1)
	partition := m.Map.Partitions[0]
	m.Leaders = nil
	for _, replica := range partition.Log[1:] {
		m.Replicas[replica.Epoch] = cluster.ReplicaReport{Failure: "corrupt"}
	}
	m.Replicas[partition.Log[0].Epoch] = cluster.ReplicaReport{LastTerm: 3, LastIndex: 80, Through: 78, OverwrittenOffset: 71}
	plan, loss, err := RecoverPartition(m.Input, 0)
	if err != nil || loss.MayBeLostAfter != 70 {
		t.Fatalf("loss = %+v, %v, expected one above offset 70", loss, err)
	}
	if actual := plan.Partitions[0].MayBeLostAfter; !slices.Equal(actual, []logpos.Offset{78}) {
		t.Errorf("the idempotency records are valid through %v, expected 78", actual)
	}
}
