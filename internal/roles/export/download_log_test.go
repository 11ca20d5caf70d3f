package export_test

import (
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestHolderReportsTheDownloadsThatControllersHaveMissed(t *testing.T) {
	c := newTestCluster(t, []record.Row{makeTraceLog(1, "user.id=1")})
	id := c.createExport("logs", client.FormatOTLPJSON, 0)
	c.checkDownload(id, t.TempDir())
	_, err := c.client.DeleteExport(t.Context(), id)
	require.NoError(t, err)
	disk := c.crashHolder()
	for expectedCount, controllers := range []*testCluster{c, newTestCluster(t, nil)} {
		controllers.crashHolder()
		lostCount := 0
		controllers.onRecordDownload = func(report ledger.DownloadReport) {
			if report.Export.ExportID == id && report.Rules == ledger.UnknownRules {
				lostCount++
			}
		}
		controllers.startHolder(disk)
		for _, value := range []string{"2", "3"} {
			controllers.fileErasure(controllers.digestSubject("user.id", value))
			if controllers.waitForCompletion(); lostCount != expectedCount {
				t.Fatalf("the download was reported as lost %d times, expected %d", lostCount, expectedCount)
			}
		}
		disk = controllers.crashHolder()
	}
}
