package node

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestRecoveryKeepsTheReceiptsOfOtherRunningControllers(t *testing.T) {
	for name, test := range map[string]struct{ isVoter, restartsOthers bool }{"standby": {}, "voter that was down": {isVoter: true}, "others are starting": {restartsOthers: true}} {
		isVoter := test.isVoter
		t.Run(name, func(t *testing.T) {
			runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
				hosts, nodes := []string{"c1", "c2", "c3", "c4", "c5", "c6"}, map[string]*separateNode{}
				roles := []cluster.Role{cluster.RoleController}
				for _, host := range hosts {
					nodes[host] = c.startNode(host, roles, nil, hosts...)
				}
				for _, host := range restorableHosts {
					c.startNode(host, []cluster.Role{cluster.RoleCollector, cluster.RoleStorage, cluster.RoleQuery}, nil, hosts...)
				}
				c.waitUntilReady()
				time.Sleep(10 * time.Second)
				description, err := c.admin.GetCluster(t.Context())
				require.NoError(t, err)
				survivor := description.Nodes[slices.IndexFunc(description.Nodes, func(node client.Node) bool { return nodes[node.Name] != nil && node.ControlVoter == isVoter })].Name
				if isVoter {
					nodes[survivor].stop()
					time.Sleep(10 * time.Second)
				}
				erasure, err := c.fileErasure("r-1")
				require.NoError(t, err)
				time.Sleep(15 * time.Second)
				path := "/api/v1/erasures/" + erasure.ID + "/receipt"
				var expected []byte
				// A node that is down blocks the erasure.
				if !isVoter {
					expected = c.fetchBody(path)
				}
				for index, other := range slices.DeleteFunc(description.Nodes, func(node client.Node) bool { return !node.ControlVoter || node.Name == survivor }) {
					if index < 3 {
						nodes[other.Name].stop()
					} else if test.restartsOthers {
						c.startNode(other.Name, roles, nodes[other.Name].stop(), hosts...)
					}
				}

				disk := nodes[survivor].stop()
				options := Options{Name: survivor, Roles: roles, DataDirectory: "/data", Secret: c.secret, Config: config.Default(), PeerListen: survivor + ":4319", PeerAdvertise: survivor + ":4319"}
				if keptSequence, err := RecoverControllers(t.Context(), c.network.AddHost(survivor).NewEnv(disk), options); err != nil || keptSequence < erasure.Sequence {
					t.Fatalf("RecoverControllers() = %d, %v, expected at least sequence %d", keptSequence, err, erasure.Sequence)
				}
				c.startNode(survivor, roles, disk, hosts...)
				time.Sleep(time.Minute)
				_, err = c.admin.GetErasure(t.Context(), erasure.ID)
				if require.NoError(t, err); expected != nil && !bytes.Equal(c.fetchBody(path), expected) {
					t.Error("the receipt has changed")
				}
			})
		})
	}
}
