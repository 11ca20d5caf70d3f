package erasure_test

import (
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/interfaces/clusterapi"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestReceiptStatesThatDownloadsAreUnknown(t *testing.T) {
	for _, test := range []struct{ losesEntries, losesHolder, controllersExport bool }{
		{true, true, false}, {true, false, false}, {false, true, true}, {true, false, true},
	} {
		controllerRoles := []cluster.Role{cluster.RoleController, cluster.RoleCollector, cluster.RoleStorage}
		if test.controllersExport {
			controllerRoles = cluster.AllRoles
		}
		runCluster(t, 5, func(t *testing.T, c *testCluster) {
			node, holderID := c.nodes[3], c.nodes[4].transport.LocalID()
			clusterapi.Register(node.mux, node.controlClient)
			earlier := node.waitForCompletion(node.erase("user.id", "r-0"))
			if test.losesHolder {
				c.crashNode(4)
				time.Sleep(10 * time.Second)
			}
			if test.losesEntries {
				require.NoError(t, c.nodes[c.findLeaderIndex()].service.Recoverer.SkipLostSequences(t.Context(), 0))
			}
			if test.losesHolder {
				if response := node.send("POST", "/api/v1/nodes/"+holderID.String()+"/decommission", `{"disk_destroyed": true, "attested_by": "ops"}`); response.Code/100 != 2 {
					t.Fatalf("attestation: %s", response.Body)
				}
			}
			isLost := test.losesEntries && (test.losesHolder || test.controllersExport)
			first, second := node.waitForCompletion(node.erase("user.id", "r-1")), node.waitForCompletion(node.erase("user.id", "r-2"))
			for id, expected := range map[string]bool{earlier.ID: false, first.ID: isLost, second.ID: isLost} {
				receipt := must(must(node.api.GetReceipt(t.Context(), id)).Verify(node.ledger.Receipts.GetReceiptKey().PublicKey))
				if receipt.DownloadsLostAt.IsZero() == expected {
					t.Errorf("%+v: DownloadsLostAt of %s = %v, expected a loss: %t", test, id, receipt.DownloadsLostAt, expected)
				}
			}
		}, controllerRoles...)
	}
}
