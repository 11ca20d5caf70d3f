package node

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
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

func TestAddedCompletedErasureListsADownloadWhileItWasMissing(t *testing.T) {
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		olderBackup := c.exportLedger()
		downloaded, other := c.eraseSubject("user.id", "r-1", "CASE-A"), c.eraseSubject("user.id", "r-2", "CASE-B")
		otherReceipt, encoded := c.waitForReceipt(other.ID), c.exportLedger()

		c.restart(newEmptyDisks(), olderBackup)
		c.requireIngest(c.adminToken, "user.id", "r-1", true)
		c.eraseSubject("user.id", "r-3", "CASE-C")
		export, err := c.admin.CreateExport(t.Context(), client.ExportRequest{Selection: client.Selection{Signal: "logs"}})
		require.NoError(t, err)
		_, err = c.admin.DownloadExport(t.Context(), export.ID, t.TempDir(), client.DownloadOptions{})
		require.NoError(t, err)

		c.restart(c.copyDisks(), encoded)
		if receipt := c.waitForReceipt(downloaded.ID); !strings.Contains(receipt, export.ID) {
			t.Errorf("receipt = %s, expected the download of %s", receipt, export.ID)
		}
		c.requireReceipt(other.ID, otherReceipt)
	})
}
