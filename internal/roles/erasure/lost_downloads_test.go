package erasure_test

import (
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/roles/erasure/ledger"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestLaterReceiptsListALostDownloadAsUnchecked(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		node := c.nodes[0]
		earlier := node.waitForCompletion(node.erase("user.id", "r-1"))
		download := client.DownloadedExport{ExportID: "x-1", DownloadedAt: time.Now().UTC(), Caller: "analytics"}
		require.NoError(t, node.ledger.Receipts.RecordDownload(t.Context(), ledger.DownloadReport{Export: download, Rules: ledger.UnknownRules}))
		later := node.waitForCompletion(node.erase("user.id", "r-2"))
		for id, expected := range map[string][]client.DownloadedExport{earlier.ID: nil, later.ID: {download}} {
			receipt := must(must(node.api.GetReceipt(t.Context(), id)).Verify(node.ledger.Receipts.GetReceiptKey().PublicKey))
			if !slices.Equal(receipt.UncheckedExports, expected) {
				t.Errorf("UncheckedExports of %s = %+v, expected %+v", id, receipt.UncheckedExports, expected)
			}
		}
	})
}
