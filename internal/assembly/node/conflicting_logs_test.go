package node

import (
	"fmt"
	"net/http"
	"slices"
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
		countBatch := func(trace int) uint64 {
			selection := client.Selection{Signal: "logs", Filters: []client.Filter{{Key: "service.name", Op: "eq", Value: fmt.Sprint("service-", trace)}}}
			response, err := c.admin.Count(t.Context(), client.CountRequest{QueryRequest: client.QueryRequest{Selection: selection}})
			require.NoError(t, err)
			return response.Count
		}
		time.Sleep(3 * time.Minute)
		// The order of the starts decides whether a node wipes the only storage replica with a batch, which the recovery reports.
		partition := c.getCluster().Partitions[0]
		hasLostStorage := slices.ContainsFunc(partition.Recoveries, func(recovery client.Recovery) bool { return recovery.LostThrough != nil })
		if !hasLostStorage && len(partition.LostBatches) > 0 {
			t.Errorf("the retries of the offsets %v are stored whole, expected a comparison with the stored rows", partition.LostBatches)
		}
		for trace := 1; trace <= 4; trace++ {
			if count := countBatch(trace); count > 1 || count == 0 && trace == 1 {
				t.Errorf("batch %d is stored %d times before its retry, expected once", trace, count)
			} else if count == 0 && !hasLostStorage {
				violation = fmt.Errorf("batch %d is absent until its retry", trace)
			}
		}
		for trace := 1; trace <= 5; trace++ {
			c.requireResponse("{}", fmt.Sprint(trace), formatServiceLogs(fmt.Sprint("service-", trace), trace, "", 1))
		}
		c.eraseSubject("user.id", "r-1", "first")
		time.Sleep(time.Minute)
		for trace := 1; trace <= 5; trace++ {
			if count := countBatch(trace); count == 0 || count > 2 || (trace == 1 || trace == 5) && count != 1 {
				t.Errorf("batch %d is stored %d times, expected once", trace, count)
			} else if count != 1 {
				violation = fmt.Errorf("batch %d is stored %d times after the recoveries %+v", trace, count, partition.Recoveries)
			}
		}
	})
	require.ExpectIntermittentFailure(t, "after conflicting histories, a batch can be absent until its retry, or be stored twice", violation)
}
