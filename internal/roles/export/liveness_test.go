package export_test

import (
	"net/http"
	"sync"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestRunningExportOutlastsASilentHolder(t *testing.T) {
	c := newSmallCluster(t)
	c.pauseScan = make(chan struct{})
	id := c.createExport("traces", client.FormatOTLPJSON, 0)
	c.isHolderDown.Store(true)
	c.holderHost.Kill()
	if actual, err := c.client.GetExport(t.Context(), id); !client.HasStatus(err, http.StatusServiceUnavailable) {
		t.Fatalf("GetExport = %+v, %v, expected 503", actual, err)
	}
	list, err := c.client.ListExports(t.Context(), "")
	if require.NoError(t, err); list.Exports[0].State != client.ExportRunning {
		t.Fatalf("the export is %+v, expected it to be running", list.Exports[0])
	}
}

func TestRecordingOfADownloadDelaysNoErasure(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*testCluster)
		// expectedReportCount is 0 if the part is withdrawn.
		expectedReportCount int
	}{
		"other rider": {func(c *testCluster) { c.fileErasure(c.digestSubject("user.id", "2")) }, 1},
		"same rider":  {func(c *testCluster) { c.fileErasure(c.digestSubject("user.id", "1")) }, 0},
		"new rules":   {func(c *testCluster) { c.extendRules(subject.Rules{Keys: []subject.KeyRule{{Key: "trip.id"}}}) }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, []record.Row{makeTraceLog(1, "user.id=1"), makeTraceLog(2, "address")})
			started, resumed, reportCount := make(chan struct{}), make(chan struct{}), 0
			resume := sync.OnceFunc(func() { close(resumed) })
			defer resume()
			c.onRecordDownload = func(ledger.DownloadReport) {
				if reportCount++; reportCount == 1 {
					close(started)
				}
				<-resumed
			}
			ready := c.waitForState(c.createExport("logs", client.FormatOTLPJSON, 0), client.ExportReady)
			fetched := make(chan error)
			go func() {
				_, err := c.fetchPart(ready.Parts[0], "")
				fetched <- err
			}()
			<-started
			test.change(c)
			c.waitForCompletion()
			resume()
			if err := <-fetched; (err == nil) != (test.expectedReportCount > 0) || err == nil && reportCount != test.expectedReportCount {
				t.Fatalf("the download ends with %v after %d reports, expected %d, or an error for 0", err, reportCount, test.expectedReportCount)
			}
		})
	}
}

func TestEndedExportKeepsItsRevision(t *testing.T) {
	c := newSmallCluster(t)
	id := c.createExport("traces", client.FormatOTLPJSON, 0)
	c.waitForState(id, client.ExportReady)
	c.fileErasure(c.listRiders()[0])
	c.waitForCompletion()
	_, err := c.client.DeleteExport(t.Context(), id)
	require.NoError(t, err)
	c.waitForLinkRelease()
	if ended := c.waitForState(id, client.ExportExpired); ended.Revision != 2 || ended.WithdrawnRevisionCount != 1 {
		t.Fatalf("the export is %+v, expected revision 2", ended)
	}
}

func TestPartOfADecommissionedHolderIsGone(t *testing.T) {
	c := newSmallCluster(t)
	ready := c.waitForState(c.createExport("traces", client.FormatOTLPJSON, 0), client.ExportReady)
	c.crashHolder()
	c.isHolderDecommissioned.Store(true)
	c.requireGone(ready.Parts[0])
}
