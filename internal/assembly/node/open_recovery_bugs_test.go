package node

import (
	"context"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestControllersRecoverAfterMostLoseTheirLogs(t *testing.T) {
	var violation error
	runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
		var nodes []*separateNode
		for _, name := range restorableHosts {
			nodes = append(nodes, c.startNode(name, cluster.AllRoles, nil, restorableHosts...))
		}
		c.waitUntilReady()
		time.Sleep(10 * time.Second)
		for index, node := range nodes {
			if node.disk = node.stop(); index > 0 {
				require.NoError(t, platform.RemoveDirectory(node.disk, "/data/"+datadir.Control+"/wal"))
			}
		}
		for index, name := range restorableHosts {
			c.startNode(name, cluster.AllRoles, nodes[index].disk, restorableHosts...)
		}
		time.Sleep(time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, violation = c.admin.GetRules(ctx)
	})
	require.ExpectFailure(t, "controllers stay without a quorum after most have lost fsynced data", violation)
}
