package export_test

import (
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/record"
)

// The scan returns the records of an erased trace that lie outside the rounds of its link tombstone.
func TestExportKeepsWhatItsScanHasLeftOfAnErasedTrace(t *testing.T) {
	c := newTestCluster(t, []record.Row{makeTraceLog(1, "beyond the horizon"), makeTraceLog(2, "address")})
	sequence := c.fileErasure(c.digestSubject("user.id", "1"))
	c.eraseTrace(sequence, 1)
	id := c.createExport("logs", client.FormatOTLPJSON, 0)
	expectRowCount := func(expected int64) {
		t.Helper()
		c.waitForCompletion()
		if ready := c.waitForState(id, client.ExportReady); ready.RowCount != expected {
			t.Fatalf("the export has %d rows, expected %d", ready.RowCount, expected)
		}
	}
	expectRowCount(2)
	c.startHolder(c.crashHolder())
	expectRowCount(2)
	c.eraseTrace(sequence, 2)
	expectRowCount(1)
}
