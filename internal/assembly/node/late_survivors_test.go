package node

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/require"
)

var recoveryHosts = []string{"x", "y", "z"}

// recoveryCluster has the controllers recoveryHosts and the data nodes restorableHosts.
type recoveryCluster struct {
	*restorableCluster
	controllerRoles []cluster.Role
	nodes           map[string]*separateNode
	// disks holds those of the stopped nodes.
	disks map[string]*vfs.MemFS
}

func runRecoveryCluster(t *testing.T, roles []cluster.Role, test func(*testing.T, *recoveryCluster)) {
	runConfiguredRecoveryCluster(t, roles, nil, test)
}

// runConfiguredRecoveryCluster applies configure, which may be nil, to the options of each node.
func runConfiguredRecoveryCluster(t *testing.T, roles []cluster.Role, configure func(*Options), test func(*testing.T, *recoveryCluster)) {
	runSeparateNodes(t, func(t *testing.T, base *restorableCluster) {
		base.configure = configure
		c := &recoveryCluster{base, roles, map[string]*separateNode{}, map[string]*vfs.MemFS{}}
		c.startNodes(slices.Concat(recoveryHosts, restorableHosts)...)
		c.waitUntilReady()
		time.Sleep(6 * time.Second)
		test(t, c)
	})
}

func (c *recoveryCluster) startNodes(names ...string) {
	for _, name := range names {
		roles := dataRoles
		if slices.Contains(recoveryHosts, name) {
			roles = c.controllerRoles
		}
		c.nodes[name] = c.startNode(name, roles, c.disks[name], recoveryHosts...)
	}
}

// stopNodes stops the nodes with names at the same time.
func (c *recoveryCluster) stopNodes(names ...string) {
	for _, name := range names {
		c.network.Isolate(name)
	}
	for _, name := range names {
		c.disks[name] = c.nodes[name].stop()
	}
	c.network.Heal()
}

// attemptRecovery runs RecoverControllers on the stopped node with name. configure may be nil.
func (c *recoveryCluster) attemptRecovery(name string, configure func(*Options)) error {
	options := Options{Name: name, Roles: c.controllerRoles, DataDirectory: "/data", Secret: c.secret, Config: config.Default(), PeerListen: name + ":4319", PeerAdvertise: name + ":4319"}
	if configure != nil {
		configure(&options)
	}
	_, err := RecoverControllers(c.t.Context(), c.network.AddHost(name).NewEnv(c.disks[name]), options)
	return err
}

// attestNodes attests the disks of the nodes with names.
func (c *recoveryCluster) attestNodes(names ...string) {
	c.t.Helper()
	for _, node := range c.getCluster().Nodes {
		if slices.Contains(names, node.Name) {
			_, err := c.admin.DecommissionNode(c.t.Context(), node.ID, client.DecommissionRequest{DiskDestroyed: true, AttestedBy: "operator"})
			require.NoError(c.t, err)
		}
	}
}

// fileThrough reports whether host accepts the erasure of value within a few seconds.
func (c *recoveryCluster) fileThrough(host, value string) (*client.Erasure, bool) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 8*time.Second)
	defer cancel()
	erasure, err := c.newHostClient(host).FileErasure(ctx, client.ErasureRequest{Subjects: []client.Subject{{Key: "user.id", Value: value}}})
	return erasure, err == nil
}

func (c *recoveryCluster) requireNoSupersededLog(name string) {
	c.t.Helper()
	names, err := c.nodes[name].disk.List("/data")
	if require.NoError(c.t, err); slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "control.") }) {
		c.t.Errorf("the data directory of %s has %q, expected only the current control log", name, names)
	}
}

func TestStoppedSurvivorIsMergedAfterARecovery(t *testing.T) {
	runRecoveryCluster(t, controllerRoles, func(t *testing.T, c *recoveryCluster) {
		c.requireIngest(c.adminToken, "user.id", "r-1", true)
		c.stopNodes("x")
		created := c.createToken(api.ScopeIngest)
		erasure, err := c.fileErasure("r-1")
		require.NoError(t, err)
		c.stopNodes("y", "z")

		require.NoError(t, c.attemptRecovery("x", nil))
		c.startNodes("x")
		time.Sleep(40 * time.Second)
		c.startNodes("y")
		time.Sleep(10 * time.Second)
		c.attestNodes("z")
		c.waitForReceipt(erasure.ID)
		c.requireLogCount(0)
		for path, expected := range map[string]string{"/api/v1/audit": "erasure.request", "/api/v1/tokens": created.ID.String()} {
			if body := string(c.fetchBody(path)); !strings.Contains(body, expected) {
				t.Errorf("%s returns %s, expected %s", path, body, expected)
			}
		}
		c.requireNoSupersededLog("y")
	})
}

func TestSurvivorWithoutFurtherCommandsIsNotMerged(t *testing.T) {
	runRecoveryCluster(t, controllerRoles, func(t *testing.T, c *recoveryCluster) {
		c.stopNodes("y")
		c.createToken(api.ScopeIngest)
		c.stopNodes("x", "z")
		require.NoError(t, c.attemptRecovery("x", nil))
		c.startNodes("x", "y")
		time.Sleep(15 * time.Second)
		if body := string(c.fetchBody("/api/v1/audit")); strings.Contains(body, "ledger.restore") {
			t.Errorf("the audit log is %s, expected no restore", body)
		}
		c.requireNoSupersededLog("y")
	})
}

// The other two controllers were only unreachable. They continue until they hear of the recovery.
func TestQuorumThatOutlivesARecoveryKeepsItsReceipts(t *testing.T) {
	runRecoveryCluster(t, controllerRoles, func(t *testing.T, c *recoveryCluster) {
		erasure := c.eraseSubject("user.id", "r-1", "CASE-A")
		receipt := c.waitForReceipt(erasure.ID)
		c.stopNodes("x")
		c.network.Isolate("x")
		require.NoError(t, c.attemptRecovery("x", nil))
		later, err := c.fileErasure("r-2")
		require.NoError(t, err)
		c.network.Heal()
		c.startNodes("x")
		time.Sleep(20 * time.Second)
		for _, restarted := range []string{"y", "z"} {
			c.stopNodes(restarted)
			time.Sleep(8 * time.Second)
			c.startNodes(restarted)
			time.Sleep(8 * time.Second)
		}
		for _, host := range recoveryHosts {
			_, err := c.newHostClient(host).GetErasure(t.Context(), later.ID)
			require.NoError(t, err)
		}
		c.waitForReceipt(later.ID)
		c.requireReceipt(erasure.ID, receipt)
	})
}

func TestOnlyOneOfTwoRecoveriesServes(t *testing.T) {
	for _, order := range [][]string{{"x", "y"}, {"y", "x"}} {
		t.Run(order[0]+" starts first", func(t *testing.T) {
			runRecoveryCluster(t, controllerRoles, func(t *testing.T, c *recoveryCluster) {
				first, second := order[0], order[1]
				c.requireIngest(c.adminToken, "user.id", "r-1", true)
				c.requireIngest(c.adminToken, "user.id", "r-2", true)
				c.stopNodes(recoveryHosts...)
				require.NoError(t, c.attemptRecovery("x", nil))
				require.NoError(t, c.attemptRecovery("y", nil))
				c.startNodes(first)
				time.Sleep(40 * time.Second)

				c.network.Isolate(first)
				c.startNodes(second)
				time.Sleep(45 * time.Second)
				if _, isAccepted := c.fileThrough(second, "r-2"); isAccepted {
					t.Fatalf("%s accepts an erasure, although the nodes have joined %s", second, first)
				}
				c.network.Heal()
				erasure, isAccepted := c.fileThrough(first, "r-1")
				time.Sleep(20 * time.Second)
				if !isAccepted {
					erasure, _ = c.fileThrough(first, "r-1")
				}
				c.attestNodes("z")
				c.waitForReceipt(erasure.ID)
				for _, host := range []string{"x", "y", "a", "b", "c"} {
					_, err := c.newHostClient(host).GetErasure(t.Context(), erasure.ID)
					require.NoError(t, err)
				}
				c.requireLogCount(1)
			})
		})
	}
}

func TestQuarantinedControllerLeadsAfterItsRecovery(t *testing.T) {
	// A rollback is detected only by a witness that is not rolled back. With the data nodes in
	// one zone and the controllers in two others, each partition has a log replica on a data node.
	const partitionCount = 2
	configure := func(options *Options) {
		options.Zone = cmp.Or(map[string]string{"x": "first", "y": "second", "z": "second"}[options.Name], "data")
		options.Config.Partitions, options.Config.ExpectedNodes = partitionCount, 6
	}
	runConfiguredRecoveryCluster(t, cluster.AllRoles, configure, func(t *testing.T, c *recoveryCluster) {
		snapshots := map[string]*vfs.MemFS{}
		for _, name := range recoveryHosts {
			snapshots[name] = c.nodes[name].disk.CrashClone(vfs.CrashCloneCfg{})
		}
		c.eraseSubject("user.id", "r-1", "CASE-A")
		time.Sleep(time.Second)
		c.stopNodes(recoveryHosts...)
		c.disks = snapshots
		c.startNodes(recoveryHosts...)
		time.Sleep(5 * time.Second)
		c.stopNodes("x")
		require.NoError(t, c.attemptRecovery("x", nil))
		c.startNodes("x")

		require.WaitUntil(t, 3*time.Minute, time.Second, "every rolled-back directory is wiped and every partition has a leader", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			for partitionID := range uint32(partitionCount) {
				if _, err := c.admin.RecoverPartition(ctx, partitionID); err != nil && !client.HasStatus(err, http.StatusConflict) {
					return false
				}
			}
			// A partition with two rolled-back replicas accepts its recovery only after both nodes are up.
			description := c.getCluster()
			return len(slices.DeleteFunc(description.Nodes, func(node client.Node) bool { return node.State != client.NodeUp })) == 6 &&
				!slices.ContainsFunc(description.Partitions, func(partition client.Partition) bool { return partition.Leader == "" })
		})
		c.requireIngest(c.adminToken, "user.id", "r-1", false)
		c.eraseSubject("user.id", "r-2", "CASE-B")
	})
}

func TestSecondRecoveryServesOnceTheFirstIsAttested(t *testing.T) {
	runRecoveryCluster(t, controllerRoles, func(t *testing.T, c *recoveryCluster) {
		c.requireIngest(c.adminToken, "user.id", "r-1", true)
		c.stopNodes(recoveryHosts...)
		require.NoError(t, c.attemptRecovery("x", nil))
		c.startNodes("x")
		time.Sleep(40 * time.Second)
		c.stopNodes("x")
		require.NoError(t, c.attemptRecovery("y", nil))
		c.startNodes("y")
		time.Sleep(40 * time.Second)
		c.admin = c.newHostClient("y")
		c.attestNodes("x", "z")
		c.eraseSubject("user.id", "r-1", "CASE-A")
		c.requireLogCount(0)
	})
}

func TestFilingsContinueIfASurvivorStopsDuringItsMerge(t *testing.T) {
	runRecoveryCluster(t, controllerRoles, func(t *testing.T, c *recoveryCluster) {
		c.stopNodes("x")
		erasure, err := c.fileErasure("r-1")
		require.NoError(t, err)
		c.stopNodes("y", "z")
		require.NoError(t, c.attemptRecovery("x", nil))
		var isolation sync.Once
		c.observeStep = func(name string, hasEnded bool) {
			if name == "backup.begin_restore" && hasEnded {
				isolation.Do(func() { c.network.Isolate("y") })
			}
		}
		c.startNodes("x")
		time.Sleep(40 * time.Second)
		c.startNodes("y")
		time.Sleep(10 * time.Second)
		if _, isAccepted := c.fileThrough("a", "r-2"); isAccepted {
			t.Fatal("an erasure is accepted, expected an unfinished merge")
		}
		c.stopNodes("y")
		time.Sleep(time.Minute)
		if _, isAccepted := c.fileThrough("a", "r-2"); !isAccepted {
			t.Fatal("no erasure is accepted a minute after the merge has stalled")
		}
		c.startNodes("y")
		time.Sleep(10 * time.Second)
		c.attestNodes("z")
		c.waitForReceipt(erasure.ID)
	})
}
