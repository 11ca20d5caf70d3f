package node

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// "a" is restored and commits with "b", which has lagged. "c" has the lost history, and witnesses the next start of "a".
func TestControllersRecoverFromConflictingHistories(t *testing.T) {
	runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
		nodes, disks := map[string]*separateNode{}, map[string]*vfs.MemFS{}
		startNodes := func(names ...string) {
			for _, name := range names {
				nodes[name] = c.startNode(name, cluster.AllRoles, disks[name], restorableHosts...)
			}
			time.Sleep(time.Minute)
		}
		fileAndStop := func(rider string, names ...string) {
			startNodes(names...)
			_, err := c.newHostClient("a").FileErasure(t.Context(), client.ErasureRequest{Subjects: []client.Subject{{Key: "user.id", Value: rider}}})
			require.NoError(t, err)
			time.Sleep(10 * time.Second)
			for _, name := range names {
				c.network.Isolate(name)
			}
			for _, name := range names {
				disks[name] = nodes[name].stop()
			}
			c.network.Heal()
		}
		fileAndStop("r-1", restorableHosts...)
		snapshot := disks["a"].CrashClone(vfs.CrashCloneCfg{})
		fileAndStop("r-2", "a", "c")
		fileAndStop("r-3", "a", "c")
		disks["a"] = snapshot
		fileAndStop("r-4", "a", "b")
		startNodes("c", "b", "a")
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		// Whether the quorum is lost depends on the order of the starts.
		if _, err := c.newHostClient("b").GetRules(ctx); err != nil {
			c.recoverController("b", cluster.AllRoles, nodes["b"].stop(), restorableHosts...)
			time.Sleep(time.Minute)
		}
		_, err := c.newHostClient("b").FileErasure(t.Context(), client.ErasureRequest{Subjects: []client.Subject{{Key: "user.id", Value: "r-5"}}})
		require.NoError(t, err)
	})
}
