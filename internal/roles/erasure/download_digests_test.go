package erasure_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// The receipt of a later erasure of either identifier needs them.
func TestFingerprintsOfDownloadedRecordsOutliveTheirErasure(t *testing.T) {
	const downloadedSubjectPrefix = "e/s/"
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		node := c.nodes[0]
		report := ledger.DownloadReport{Export: client.DownloadedExport{ExportID: "x-1", DownloadedAt: time.Now().UTC(), Caller: "analytics"}}
		for key, value := range map[string]string{"user.id": "r-1", "session.id": "s-1"} {
			digest := must(node.tombstones.View().Matcher().DigestSubject(key, value))
			report.Fingerprints = append(report.Fingerprints, binary.LittleEndian.Uint64(digest[:]))
		}
		require.NoError(t, node.ledger.Receipts.RecordDownload(t.Context(), report))
		node.waitForCompletion(node.erase("user.id", "r-1"))
		keyCount := 0
		require.NoError(t, control.ScanPrefix(node.group, downloadedSubjectPrefix, func(control.Pair) error { keyCount++; return nil }))
		if keyCount != len(report.Fingerprints) {
			t.Errorf("the ledger has %d fingerprints after the completion, expected %d", keyCount, len(report.Fingerprints))
		}
		later := node.verifyReceipt(node.waitForCompletion(node.erase("session.id", "s-1")))
		if len(later.DownloadedExports) != 1 {
			t.Errorf("the later receipt lists the downloads %+v, expected that of export x-1", later.DownloadedExports)
		}
	})
}
