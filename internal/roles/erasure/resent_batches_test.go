package erasure_test

import (
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestResentBatchReachesTheReceiptOfEachErasure(t *testing.T) {
	for name, test := range map[string]struct {
		trace, uncheckedCount int
		isRecordedLater       bool
	}{
		"downloaded trace":          {anonymousTrace, 1, false},
		"recorded after the resend": {anonymousTrace, 1, true},
		"other trace":               {absentTrace, 0, false},
	} {
		runCluster(t, 4, func(t *testing.T, c *testCluster) {
			node := c.nodes[3]
			c.finder.update(func() {
				c.finder.links = []tombstone.Link{{Erasure: 1, Owner: link.NewPendingMarker(0, 1), Trace: makeTrace(test.trace)}}
			})
			if !test.isRecordedLater {
				node.recordTraceDownload()
			}
			node.holdBack(cluster.ConsumerExport, watermark.Stamp{})
			node.erase("user.id", "r-1")
			filed := node.erase("user.id", "r-2")
			waitUntil(t, "the link entry is appended", func() bool { return node.countLinks() > 0 })
			erased := record.Row{Signal: record.Links, TraceID: makeTrace(test.trace), Owners: []record.Owner{link.NewPendingMarker(0, logpos.Sequence(filed.Sequence))}}
			require.NoError(t, node.ledger.Links.ReportErasedLinks(t.Context(), string(record.AppendBatch(nil, []record.Row{erased}))))
			if test.isRecordedLater {
				node.recordTraceDownload()
			}
			node.setAdjustment(nil)
			node.waitForCompletion(filed)
			if receipt := node.verifyReceipt(filed); len(receipt.UncheckedExports) != test.uncheckedCount || receipt.RemovedRecordCount != nil {
				t.Errorf("%s: receipt = %+v, expected %d unchecked exports and no count", name, receipt, test.uncheckedCount)
			}
		})
	}
}
