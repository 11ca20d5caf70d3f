package node

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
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
		disk, name := c.loseMostControlLogs().stop(), restorableHosts[0]
		options := Options{Name: name, Roles: cluster.AllRoles, DataDirectory: "/data", Secret: c.secret, Config: config.Default(), PeerListen: name + ":4319", PeerAdvertise: name + ":4319"}
		_, err := RecoverControllers(t.Context(), c.network.AddHost(name).NewEnv(disk), options)
		require.NoError(t, err)
		c.startNode(name, cluster.AllRoles, disk, restorableHosts...)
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

func TestControllersRecoverAfterMostLoseTheirLogs(t *testing.T) {
	var violation error
	runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
		c.loseMostControlLogs()
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, violation = c.admin.GetRules(ctx)
	})
	require.ExpectFailure(t, "controllers stay without a quorum after most have lost fsynced data", violation)
}
