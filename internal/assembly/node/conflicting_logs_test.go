package node

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// "a" is restored and commits with "b", which has lagged. "c" has the lost history, and witnesses the next start of "a".
func TestPartitionRecoversFromConflictingHistories(t *testing.T) {
	var violation error
	runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
		nodes, disks := map[string]*separateNode{}, map[string]*vfs.MemFS{}
		startNodes := func(names ...string) {
			for _, name := range names {
				nodes[name] = c.startNode(name, cluster.AllRoles, disks[name], restorableHosts...)
			}
			time.Sleep(time.Minute)
		}
		storeAndStop := func(trace int, names ...string) {
			startNodes(names...)
			statusCode, _, body := c.postResources("a", c.adminToken, fmt.Sprint(trace), formatServiceLogs(fmt.Sprint("service-", trace), trace, "", 1))
			if statusCode != http.StatusOK {
				t.Fatalf("batch %d got %d %s, expected 200", trace, statusCode, body)
			}
			time.Sleep(10 * time.Second)
			for _, name := range names {
				c.network.Isolate(name)
			}
			for _, name := range names {
				disks[name] = nodes[name].stop()
			}
			c.network.Heal()
		}
		storeAndStop(1, restorableHosts...)
		snapshot := disks["a"].CrashClone(vfs.CrashCloneCfg{})
		storeAndStop(2, "a", "c")
		storeAndStop(3, "a", "c")
		disks["a"] = snapshot
		storeAndStop(4, "a", "b")
		startNodes("c", "b", "a")
		c.admin = c.newHostClient("b")
		// Whether the quorums are lost depends on the order of the starts.
		if _, err := c.admin.GetRules(t.Context()); err != nil {
			c.recoverController("b", cluster.AllRoles, nodes["b"].stop(), restorableHosts...)
			time.Sleep(2 * time.Minute)
		}
		if c.getCluster().Partitions[0].Leader == "" {
			var recovery *client.Recovery
			require.WaitUntil(t, 5*time.Minute, 10*time.Second, "the partition is recovered", func() bool {
				var err error
				recovery, err = c.admin.RecoverPartition(t.Context(), 0)
				return err == nil
			})
			if !strings.Contains(recovery.Description, "only the diverged log on") {
				t.Errorf("the recovery states %q, expected the discarded log", recovery.Description)
			}
		}
		time.Sleep(3 * time.Minute)
		for trace := 1; trace <= 5; trace++ {
			c.requireResponse("{}", fmt.Sprint(trace), formatServiceLogs(fmt.Sprint("service-", trace), trace, "", 1))
		}
		c.eraseSubject("user.id", "r-1", "first")
		time.Sleep(time.Minute)
		// The recovery has reported the batches 2 to 4, which one history lacks, as possibly lost, so their retries can add a duplicate.
		for trace := 1; trace <= 5; trace++ {
			selection := client.Selection{Signal: "logs", Filters: []client.Filter{{Key: "service.name", Op: "eq", Value: fmt.Sprint("service-", trace)}}}
			response, err := c.admin.Count(t.Context(), client.CountRequest{QueryRequest: client.QueryRequest{Selection: selection}})
			if require.NoError(t, err); response.Count == 0 || response.Count > 2 || (trace == 1 || trace == 5) && response.Count != 1 {
				t.Errorf("batch %d is stored %d times", trace, response.Count)
			} else if response.Count != 1 {
				violation = fmt.Errorf("batch %d is stored %d times", trace, response.Count)
			}
		}
	})
	require.ExpectIntermittentFailure(t, "after conflicting histories, the retry of a surviving batch is stored twice", violation)
}
