package node

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// recoverController runs RecoverControllers on the disk of a stopped node, and starts that node again.
func (c *restorableCluster) recoverController(name string, roles []cluster.Role, disk *vfs.MemFS, joinHosts ...string) (keptSequence logpos.Sequence) {
	c.t.Helper()
	options := Options{Name: name, Roles: roles, DataDirectory: "/data", Secret: c.secret, Config: config.Default(), PeerListen: name + ":4319", PeerAdvertise: name + ":4319"}
	keptSequence, err := RecoverControllers(c.t.Context(), c.network.AddHost(name).NewEnv(disk), options)
	require.NoError(c.t, err)
	c.startNode(name, roles, disk, joinHosts...)
	return keptSequence
}

// The leader is lost just after its 202, so the surviving current voter has logged the erasure, but has not applied it.
func TestRecoveryKeepsAnErasureThatASurvivorHasNotApplied(t *testing.T) {
	runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
		hosts, nodes := []string{"c1", "c2", "c3"}, map[string]*separateNode{}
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
		leader := description.ControllerLeader
		lagging := hosts[(slices.Index(hosts, leader)+1)%len(hosts)]
		disk := nodes[lagging].stop()
		time.Sleep(10 * time.Second)
		erasure, err := c.fileErasure("r-1")
		require.NoError(t, err)
		c.network.Isolate(leader)
		nodes[leader].stop()

		c.recoverController(lagging, roles, disk, hosts...)
		time.Sleep(time.Minute)
		_, err = c.admin.GetErasure(t.Context(), erasure.ID)
		require.NoError(t, err)
	})
}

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

				if keptSequence := c.recoverController(survivor, roles, nodes[survivor].stop(), hosts...); keptSequence < logpos.Sequence(erasure.Sequence) {
					t.Fatalf("RecoverControllers() = %d, expected at least sequence %d", keptSequence, erasure.Sequence)
				}
				time.Sleep(time.Minute)
				_, err = c.admin.GetErasure(t.Context(), erasure.ID)
				if require.NoError(t, err); expected != nil && !bytes.Equal(c.fetchBody(path), expected) {
					t.Error("the receipt has changed")
				}
			})
		})
	}
}
