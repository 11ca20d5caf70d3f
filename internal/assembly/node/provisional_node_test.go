package node

import (
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// A recovery from the stopped controller would complete erasures without the added node.
func TestNodeGetsNoRecordsUntilEveryControllerKnowsIt(t *testing.T) {
	runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
		controllerHosts := []string{"x", "a", "b"}
		stale := c.startNode("x", controllerRoles, nil, controllerHosts...)
		c.startNode("a", cluster.AllRoles, nil, controllerHosts...)
		c.startNode("b", cluster.AllRoles, nil, controllerHosts...)
		c.startNode("c", dataRoles, nil, controllerHosts...)
		c.waitUntilReady()
		time.Sleep(10 * time.Second)
		stale.disk = stale.stop()
		added := c.startNode("added", dataRoles, nil, controllerHosts...)
		time.Sleep(10 * time.Second)
		require.NoError(t, c.admin.SetPartitionCount(t.Context(), 3))
		c.requireIngest(c.adminToken, "user.id", "r-1", true)
		time.Sleep(45 * time.Second)
		for _, directory := range []string{datadir.Log, datadir.Storage, datadir.Shards} {
			names, err := added.disk.List("/data/" + directory)
			isReplica := func(name string) bool { return '0' <= name[0] && name[0] <= '9' }
			if require.NoError(t, err); slices.ContainsFunc(names, isReplica) {
				t.Errorf("%s of the added node has %q, expected no replica or shard", directory, names)
			}
		}

		c.startNode("x", controllerRoles, stale.disk, controllerHosts...)
		time.Sleep(15 * time.Second)
		if names, err := added.disk.List("/data/" + datadir.Log); err != nil || len(names) == 0 {
			t.Errorf("the added node has the log replicas %q and the error %v, expected a replica", names, err)
		}
	})
}
