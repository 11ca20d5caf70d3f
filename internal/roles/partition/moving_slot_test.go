package partition

import (
	"errors"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/testsupport/require"
)

type recoveredView struct {
	cluster.View
	clusterMap cluster.Map
}

func (v *recoveredView) Map() *cluster.Map { return &v.clusterMap }

// journal/recovery-during-a-slot-move.md shows why the importing partition cannot trust this record.
func TestKeptTailOfASlotThatMovedDuringTheRecoveryIsAReplay(t *testing.T) {
	// Slot 0 was assigned to partition 0 at its recovery, and slot 1 was moving out of it.
	recovered := cluster.Partition{MayBeLostAfter: []uint64{10}, KeptTails: []cluster.KeptTail{{Slots: []cluster.SlotRange{{First: 0, Last: 0}}}}}
	view := &recoveredView{clusterMap: cluster.Map{Partitions: []cluster.Partition{recovered, {ID: 1}}}}
	importer := &replica{partition: 1, host: &Host{Config: Config{View: view}}}
	if importer.mayBeLost(&idempotency.Record{Offset: 11}) {
		t.Fatal("the record of a slot that moved after the recovery counts as lost")
	}
	var violation error
	if importer.mayBeLost(&idempotency.Record{ID: Digest{0, 1}, Offset: 11}) {
		violation = errors.New("the record counts as lost, so its retry is stored again")
	}
	require.ExpectFailure(t, "a retry is stored twice if two logs are lost while its slot moves", violation)
}
