package test

import (
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/test/harness"
)

func TestExportKeepsAnAffixedIDThatQueriesKeep(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	entry := harness.StartCluster(t, harness.Options{PartitionCount: 1, Config: "cut_interval: 100ms\n"}).Nodes[0]
	bodies := []string{"user.id=59990020", "user.id=user_48213007_profile", "address"}
	sendTraceLogs(t, entry, "trip", bodies...)
	waitForCount(t, entry, client.SignalLogs, "label", "trip", len(bodies))
	export := downloadExport(t, entry, createExport(t, entry, requestTraceExport("trip")), t.TempDir(), nil)
	if int(export.RowCount) != len(bodies) {
		t.Fatalf("the export has %d rows before the erasure, expected %d", export.RowCount, len(bodies))
	}

	waitUntilErased(t, entry, fileErasure(t, entry, "48213007"))
	waitForCount(t, entry, client.SignalLogs, "label", "trip", len(bodies))
	if rowCount := int(downloadExport(t, entry, export.ID, t.TempDir(), nil).RowCount); rowCount != len(bodies) {
		t.Errorf("the export has %d rows, expected the %d of a query", rowCount, len(bodies))
	}
}
