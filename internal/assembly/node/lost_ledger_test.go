package node

import (
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// Empty disks, a recent secret and a recent offline token are also the inputs of a first installation.
func TestClusterOnNewMachinesAcceptsARecentOfflineTokenUntilTheErasureIsFiledAgain(t *testing.T) {
	runRestorableCluster(t, func(_ *testing.T, c *restorableCluster) {
		c.eraseSubject("user.id", "r-1", "CASE-A")
		c.restart(newEmptyDisks(), nil)
		c.requireIngest(c.adminToken, "user.id", "r-1", true)
		c.eraseSubject("user.id", "r-1", "CASE-A")
		c.requireIngest(c.adminToken, "user.id", "r-1", false)
	})
}

func TestReceiptStatesARecoveryThatHasMissedANode(t *testing.T) {
	runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
		controllerHosts, nodes := []string{"x", "y", "z"}, map[string]*separateNode{}
		for _, name := range controllerHosts {
			nodes[name] = c.startNode(name, controllerRoles, nil, controllerHosts...)
		}
		for _, name := range restorableHosts {
			nodes[name] = c.startNode(name, dataRoles, nil, controllerHosts...)
		}
		c.waitUntilReady()
		time.Sleep(10 * time.Second)
		description := decodeJSON[client.Cluster](t, c.fetchBody("/api/v1/cluster"))
		for _, name := range []string{"x", "a", "b", "c"} {
			nodes[name].disk = nodes[name].stop()
		}
		// Only y and z learn of this node, which is a consumer from then on.
		unknown := c.startNode("unknown", dataRoles, nil, controllerHosts...)
		time.Sleep(10 * time.Second)
		for _, stopped := range []*separateNode{unknown, nodes["y"], nodes["z"]} {
			stopped.stop()
		}

		options := Options{Name: "x", Roles: controllerRoles, DataDirectory: "/data", Secret: c.secret, Config: config.Default(), PeerListen: "x:4319", PeerAdvertise: "x:4319"}
		_, err := RecoverControllers(t.Context(), c.network.AddHost("x").NewEnv(nodes["x"].disk), options)
		require.NoError(t, err)
		for name, roles := range map[string][]cluster.Role{"x": controllerRoles, "a": dataRoles, "b": dataRoles, "c": dataRoles} {
			c.startNode(name, roles, nodes[name].disk, controllerHosts...)
		}
		c.waitUntilReady()
		time.Sleep(10 * time.Second)
		for _, node := range description.Nodes {
			if node.Name == "y" || node.Name == "z" {
				_, err := c.admin.DecommissionNode(t.Context(), node.ID, client.DecommissionRequest{DiskDestroyed: true, AttestedBy: "operator"})
				require.NoError(t, err)
			}
		}
		signed, err := c.admin.GetReceipt(t.Context(), c.eraseSubject("user.id", "r-1", "CASE-A").ID)
		require.NoError(t, err)
		if receipt := decodeJSON[client.Receipt](t, signed.Receipt); receipt.ControllersRecoveredAt.IsZero() {
			t.Errorf("the receipt %s lacks controllers_recovered_at", signed.Receipt)
		}
	})
}

func TestConfiguredExemptionPrecedesTheErasuresThatAreFiledAgainAfterARestore(t *testing.T) {
	const savedID, refiledID = "0c9f1a52-7b1e-4d57-9a35-5f2e8c41d6b0", "7d3b9e10-52ac-4f68-b1d4-93e07a6c25f8"
	runRestorableCluster(t, func(_ *testing.T, c *restorableCluster) {
		c.eraseSubject("user.id", savedID, "CASE-A")
		encodedBackup := c.exportLedger()
		c.matching = subject.Rules{ExemptKeys: []string{"trip.id"}}
		c.restart(newEmptyDisks(), encodedBackup)
		c.eraseSubject("user.id", refiledID, "CASE-B")
		c.requireIngest(c.adminToken, "trip.id", refiledID, true)
		c.requireIngest(c.adminToken, "order.id", refiledID, false)
		c.requireIngest(c.adminToken, "trip.id", savedID, false)
	})
}
