package erasure_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/status"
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

func TestDepositsLeaveTheDiskReserveOfAnyController(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		depositCount, follower := 0, c.nodes[(c.findLeaderIndex()+1)%controllerCount]
		// sendDeposits stops at the first refusal. No deposit is ever resolved.
		sendDeposits := func(maxCount int, isDiskLow bool) (err error) {
			follower.mutex.Lock()
			follower.isDiskLow = isDiskLow
			follower.mutex.Unlock()
			time.Sleep(5 * time.Second)
			for ; maxCount > 0 && err == nil; maxCount, depositCount = maxCount-1, depositCount+1 {
				err = c.nodes[3].ledger.Links.ReplicateDerivedLinks(t.Context(), &store.ReplicatedLinkBatch{Links: bytes.Repeat([]byte{byte(depositCount)}, 512<<10)})
			}
			return err
		}
		require.NoError(t, sendDeposits(2, true))
		if err := sendDeposits(12, true); !status.Is(err, status.Overloaded) {
			t.Errorf("deposit %d has the error %v, expected Overloaded", depositCount, err)
		}
		require.NoError(t, c.nodes[3].ledger.Links.ReplicateDerivedLinks(t.Context(), &store.ReplicatedLinkBatch{IsLost: true}))
		require.NoError(t, sendDeposits(2, false))
	})
}
