package node

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// "c" stops with a batch in its log. The other logs drop it once storage has it, and both storage disks are then destroyed.
func TestRecoveryOfStorageReturnsTheBatchesOfAStoppedLog(t *testing.T) {
	runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
		collectorRoles, storageRoles := []cluster.Role{cluster.RoleController, cluster.RoleCollector, cluster.RoleQuery}, []cluster.Role{cluster.RoleStorage}
		nodes, lostHosts := map[string]*separateNode{}, []string{"d", "e"}
		for _, host := range restorableHosts {
			nodes[host] = c.startNode(host, collectorRoles, nil, restorableHosts...)
		}
		for _, host := range lostHosts {
			nodes[host] = c.startNode(host, storageRoles, nil, restorableHosts...)
		}
		time.Sleep(30 * time.Second)
		if statusCode, _, body := c.postResources("a", c.adminToken, "first", formatServiceLogs("service", 1, "", 1)); statusCode != http.StatusOK {
			t.Fatalf("the batch got %d %s, expected 200", statusCode, body)
		}
		time.Sleep(300 * time.Millisecond)
		c.network.Isolate("c")
		disk := nodes["c"].stop()
		c.network.Heal()
		time.Sleep(20 * time.Second)
		for _, host := range lostHosts {
			nodes[host].stop()
		}
		for _, host := range []string{"f", "g"} {
			c.startNode(host, storageRoles, nil, restorableHosts...)
		}
		c.startNode("c", collectorRoles, disk, restorableHosts...)
		time.Sleep(10 * time.Second)
		for _, node := range c.getCluster().Nodes {
			if slices.Contains(lostHosts, node.Name) {
				_, err := c.admin.DecommissionNode(t.Context(), node.ID, client.DecommissionRequest{DiskDestroyed: true, AttestedBy: "operator"})
				require.NoError(t, err)
			}
		}
		require.WaitUntil(t, time.Minute, 2*time.Second, "the partition is recovered", func() bool {
			_, err := c.admin.RecoverPartition(t.Context(), 0)
			return err == nil
		})
		time.Sleep(30 * time.Second)
		response, err := c.admin.Count(t.Context(), client.CountRequest{QueryRequest: client.QueryRequest{Selection: client.Selection{Signal: "logs"}}})
		if require.NoError(t, err); response.Count != 1 {
			t.Errorf("the batch is stored %d times, expected once", response.Count)
		}
	})
}
