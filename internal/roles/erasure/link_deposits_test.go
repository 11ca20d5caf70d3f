package erasure_test

import (
	"testing"

	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestReceiptStatesALossOfDerivedLinks(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		node := c.nodes[3]
		require.NoError(t, node.ledger.Links.ReplicateDerivedLinks(t.Context(), &store.ReplicatedLinkBatch{IsLost: true}))
		erasure := node.erase("user.id", "r-1")
		node.waitForCompletion(erasure)
		receipt := must(must(node.api.GetReceipt(t.Context(), erasure.ID)).Verify(must(node.api.GetReceiptKey(t.Context())).PublicKey))
		if receipt.LinksLostAt.IsZero() {
			t.Errorf("the receipt is %+v, expected links_lost_at", receipt)
		}
	})
}
