package test

import (
	"errors"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// The trace "job" of the archive still names r-8 to r-11. One request makes those the IDs of one person.
func TestRequestWithAllIDsErasesATraceOfTheFirstRelease(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	extractArchive(t, "testdata/unlinked_job.tar.gz", directory)
	entry := harness.StartCluster(t, harness.Options{PartitionCount: 1, Config: fixtureConfig, Directory: directory}).Nodes[0]
	waitForBackfill(t, entry)
	selection := client.Selection{Signal: "logs", Filters: []client.Filter{{Key: "label", Op: "eq", Value: "job"}, {Key: "body", Op: "eq", Value: "summary"}}}
	exportID := downloadAndDeleteExport(t, entry, client.ExportRequest{Selection: selection})
	var subjects []client.Subject
	for _, value := range []string{"r-8", "r-9", "r-10", "r-11"} {
		subjects = append(subjects, client.Subject{Key: "user.id", Value: value})
	}
	if count := countRecords(t, entry, client.SignalLogs, "body", "summary"); count != 2 {
		t.Fatalf("the archive has %d summaries, expected 2", count)
	}
	erasureID := fileSubjects(t, entry, subjects...)
	waitUntilErased(t, entry, erasureID)
	expectTraceLogCounts(t, entry, map[string]int{"job": 0})
	// The same request for four different people should keep the summary.
	var violation error
	if countRecords(t, entry, client.SignalLogs, "body", "summary") != 2 {
		violation = errors.New("the summary of the job is removed")
	}
	require.ExpectFailure(t, "one request for all remaining riders of a job of e9dc277 removes its other records", violation)
	receipt := getVerifiedReceipt(t, entry, erasureID, harness.Retry(t, entry.Client.GetReceiptKey))
	if len(receipt.DownloadedExports) != 1 {
		t.Errorf("the receipt has the downloads %v and the unchecked %v, expected the download of %s", receipt.DownloadedExports, receipt.UncheckedExports, exportID)
	}
}
