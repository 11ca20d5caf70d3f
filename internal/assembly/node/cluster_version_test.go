package node

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func withVersions(minVersion, maxVersion version.Version) func(*Options) {
	return func(o *Options) {
		o.Release = version.Release{Versions: version.Range{Min: minVersion, Max: maxVersion}, Build: fmt.Sprint("v", maxVersion)}
	}
}

func (c *restorableCluster) requireRefusedNode(n *separateNode, expected string) {
	c.t.Helper()
	select {
	case <-n.exited:
	case <-time.After(2 * time.Minute):
		c.t.Fatalf("the node runs, expected an exit with %q", expected)
	}
	if n.err == nil || !strings.Contains(n.err.Error(), expected) {
		c.t.Fatalf("the node has exited with %v, expected %q", n.err, expected)
	}
}

func TestClusterVersionRisesOnlyWhenEveryNodeSupportsIt(t *testing.T) {
	runConfiguredCluster(t, withVersions(1, 1), func(t *testing.T, c configuredCluster) {
		recordCount := uint64(0)
		restartWith := func(configure func(*Options), name string) {
			t.Helper()
			c.configure = configure
			c.restartNodes(name)
			c.storeRecords(1)
			c.eraseSubject("user.id", "r-1", fmt.Sprint("erasure-", recordCount))
			recordCount++
			c.requireLogCount(recordCount)
		}
		restartWith(withVersions(1, 2), "a")
		restartWith(withVersions(1, 2), "b")
		restartWith(withVersions(1, 1), "b")
		if _, err := c.admin.FinalizeUpgrade(t.Context()); !client.HasStatus(err, http.StatusConflict) || !strings.Contains(err.Error(), "b, c") {
			t.Fatalf("FinalizeUpgrade() = %v, expected a 409 that names b and c", err)
		}
		restartWith(withVersions(1, 2), "b")
		restartWith(withVersions(1, 2), "c")
		description := c.getCluster()
		if node := description.Nodes[2]; description.ClusterVersion != 1 || node.Build != "v2" || node.MinClusterVersion != 1 || node.MaxClusterVersion != 2 {
			t.Fatalf("the cluster has version %d and the node %+v, expected 1 and v2 with 1 to 2", description.ClusterVersion, node)
		}
		c.configure = withVersions(2, 3)
		c.requireRefusedNode(c.startNode("newer", cluster.AllRoles, nil, restorableHosts...), "v3 supports cluster version 2 to 3, but the cluster has version 1")

		finalized, err := c.admin.FinalizeUpgrade(t.Context())
		if require.NoError(t, err); finalized.Version != 2 || !strings.Contains(string(c.fetchBody("/api/v1/audit")), "upgrade.finalize") {
			t.Fatalf("the cluster has version %d, expected 2 and an audit event", finalized.Version)
		}
		time.Sleep(5 * time.Second)
		const refusal = "v1 supports cluster version 1, but the cluster has version 2"
		c.configure = withVersions(1, 1)
		c.requireRefusedNode(c.startNode("older", dataRoles, nil, restorableHosts...), refusal)
		c.requireRefusedNode(c.startNode("older-controller", controllerRoles, nil, restorableHosts...), refusal)
		c.restartNodes("c")
		restartedAt := time.Now()
		if c.requireRefusedNode(c.nodes["c"], refusal); time.Since(restartedAt) > 5*time.Second {
			t.Errorf("the refused controller has waited for %v of simulated time, expected no wait for its peers", time.Since(restartedAt))
		}
		restartWith(withVersions(2, 3), "c")
		if nodeCount := len(c.getCluster().Nodes); nodeCount != 3 {
			t.Errorf("the cluster has %d nodes, expected 3", nodeCount)
		}
	})
}

func TestNewClusterHasTheHighestVersionOfAllItsNodes(t *testing.T) {
	runConfiguredCluster(t, func(o *Options) {
		if withVersions(1, 3)(o); o.Name == "b" {
			withVersions(1, 2)(o)
		}
	}, func(t *testing.T, c configuredCluster) {
		if actual := c.getCluster().ClusterVersion; actual != 2 {
			t.Errorf("the cluster has version %d, expected 2", actual)
		}
	})
}
