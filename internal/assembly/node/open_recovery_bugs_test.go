package node

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// loseMostControlLogs removes the control logs of all nodes but the first, which has missed the erasure of r-1. r-2 has one record.
func (c *restorableCluster) loseMostControlLogs() (intact *separateNode) {
	var nodes []*separateNode
	for _, name := range restorableHosts {
		nodes = append(nodes, c.startNode(name, cluster.AllRoles, nil, restorableHosts...))
	}
	c.waitUntilReady()
	c.requireIngest(c.adminToken, "user.id", "r-1", true)
	c.requireIngest(c.adminToken, "user.id", "r-2", true)
	time.Sleep(10 * time.Second)
	nodes[0].disk = nodes[0].stop()
	time.Sleep(10 * time.Second)
	second, err := client.New(client.Config{URL: "https://" + restorableHosts[1] + ":4318", Token: c.adminToken, HTTPClient: c.httpClient})
	require.NoError(c.t, err)
	_, err = second.FileErasure(c.t.Context(), client.ErasureRequest{Subjects: []client.Subject{{Key: "user.id", Value: "r-1"}}})
	require.NoError(c.t, err)
	time.Sleep(5 * time.Second)
	for _, node := range nodes[1:] {
		node.disk = node.stop()
		require.NoError(c.t, platform.RemoveDirectory(node.disk, "/data/"+datadir.Control+"/wal"))
	}
	for index, name := range restorableHosts {
		nodes[index] = c.startNode(name, cluster.AllRoles, nodes[index].disk, restorableHosts...)
	}
	time.Sleep(time.Minute)
	return nodes[0]
}

func TestRecoveryAfterMostControllersLoseTheirLogsKeepsWhatTheirDisksHold(t *testing.T) {
	runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
		intact := c.loseMostControlLogs()
		// The intact controller lacks an accepted erasure, so only an operator may continue from it.
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, err := c.admin.GetRules(ctx)
		if !client.HasStatus(err, http.StatusServiceUnavailable) {
			t.Fatalf("a read before the recovery returns %v, expected 503", err)
		}
		c.recoverController(restorableHosts[0], cluster.AllRoles, intact.stop(), restorableHosts...)
		var response *client.CountResponse
		for deadline := time.Now().Add(3 * time.Minute); response == nil && time.Now().Before(deadline); time.Sleep(time.Second) {
			_, recoveryError := c.admin.RecoverPartition(t.Context(), 0)
			response, err = c.admin.Count(t.Context(), client.CountRequest{QueryRequest: client.QueryRequest{Selection: client.Selection{Signal: "logs"}}})
			if err != nil {
				err = errors.Join(err, recoveryError)
			}
		}
		if require.NoError(t, err); response.Count != 1 {
			t.Errorf("the count is %d, expected the record of r-2", response.Count)
		}
		c.requireIngest(c.adminToken, "user.id", "r-1", false)
	})
}
