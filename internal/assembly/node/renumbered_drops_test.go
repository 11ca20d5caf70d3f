package node

import (
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestRenumberedErasureCountsItsLinkedDrops(t *testing.T) {
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		c.sendTraceRecord(1, "r-1")
		time.Sleep(10 * time.Second)
		olderDisks := c.copyDisks()
		original := c.eraseSubject("user.id", "r-1", "CASE-A")
		encoded := c.exportLedger()
		c.restart(olderDisks, nil)
		others := []*client.Erasure{c.eraseSubject("user.id", "r-2", "CASE-B"), c.eraseSubject("user.id", "r-3", "CASE-C")}
		c.restart(c.copyDisks(), encoded)
		renumbered := c.eraseSubject("user.id", "r-1", "CASE-A")
		if !renumbered.RequestedAt.Equal(original.RequestedAt) || renumbered.Sequence == original.Sequence {
			t.Fatalf("the erasure is %+v, expected %s under another sequence than %d", renumbered, original.ID, original.Sequence)
		}

		if c.sendTraceRecord(7, "r-1") || c.sendTraceRecord(1, "") {
			t.Fatal("a record of the erased rider is stored")
		}
		drops, err := c.admin.GetDrops(t.Context(), renumbered.ID)
		if require.NoError(t, err); drops.DroppedRecordCount != 2 {
			t.Errorf("the erasure has dropped %d records, expected a naming and a linked one", drops.DroppedRecordCount)
		}
		for _, other := range others {
			drops, err := c.admin.GetDrops(t.Context(), other.ID)
			if require.NoError(t, err); drops.DroppedRecordCount != 0 {
				t.Errorf("erasure %s of another rider has dropped %d records, expected 0", other.ID, drops.DroppedRecordCount)
			}
		}
	})
}
