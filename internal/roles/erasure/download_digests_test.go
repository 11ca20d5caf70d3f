package erasure_test

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestErasureRemovesTheFingerprintsOfDownloadedRecords(t *testing.T) {
	const downloadedSubjectPrefix = "e/s/"
	var violation error
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		node := c.nodes[0]
		report := ledger.DownloadReport{Export: client.DownloadedExport{ExportID: "x-1", DownloadedAt: time.Now().UTC(), Caller: "analytics"}}
		for key, value := range map[string]string{"user.id": "r-1", "session.id": "s-1"} {
			digest := must(node.tombstones.View().Matcher().DigestSubject(key, value))
			report.Fingerprints = append(report.Fingerprints, binary.LittleEndian.Uint64(digest[:]))
		}
		require.NoError(t, node.ledger.Receipts.RecordDownload(t.Context(), report))
		node.waitForCompletion(node.erase("user.id", "r-1"))
		require.NoError(t, control.ScanPrefix(node.group, downloadedSubjectPrefix, func(pair control.Pair) error {
			violation = fmt.Errorf("the ledger has the key %q after the completion", pair.Key)
			return nil
		}))
	})
	require.ExpectFailure(t, "keyed digests of downloaded identifiers stay on the controllers", violation)
}
