package node

import (
	"net/http"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
)

func TestNodesStartAfterABackupAddsLinkTombstones(t *testing.T) {
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		c.eraseSubject("user.id", "r-1", "CASE-A")
		olderDisks := c.copyDisks()
		c.sendTraceRecord(1, "r-2")
		c.eraseSubject("user.id", "r-2", "CASE-B")
		c.restart(olderDisks, c.exportLedger())
		if c.sendTraceRecord(1, "") {
			t.Error("a record of the erased trace is stored")
		}
	})
}

func TestRepeatedRestoresNeverRepeatASequence(t *testing.T) {
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		c.eraseSubject("user.id", "r-1", "CASE-A")
		// After this restore, the sequences are on the clock.
		c.restart(newEmptyDisks(), c.exportLedger())
		encoded, lost := c.exportLedger(), c.eraseSubject("user.id", "r-2", "CASE-B")
		for range 2 {
			time.Sleep(time.Second)
			c.restart(newEmptyDisks(), encoded)
			next := c.eraseSubject("user.id", "r-3", "CASE-C")
			if _, err := c.admin.GetErasure(t.Context(), lost.ID); next.Sequence <= lost.Sequence || !client.HasStatus(err, http.StatusNotFound) {
				t.Fatalf("sequence %d follows the lost %d, whose status returns %v; expected a higher one and 404", next.Sequence, lost.Sequence, err)
			}
			lost = next
		}
	})
}
