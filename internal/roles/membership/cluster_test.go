package membership_test

import (
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/roles/membership"
	"github.com/torvik/tombline/internal/testsupport/peertest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

var attestation = client.DecommissionRequest{DiskDestroyed: true, AttestedBy: "operator"}

func TestClusterFormsOnlyWithEveryController(t *testing.T) {
	runEmptyCluster(t, func(c *testCluster) {
		for _, name := range []string{"n1", "n2", "n4"} {
			c.startNode(name, vfs.NewCrashableMem())
		}
		time.Sleep(time.Minute)
		for name, node := range c.nodes {
			if node.controlStartCount.Load() > 0 || node.boot.Load() != nil {
				c.t.Fatalf("%s started without n3", name)
			}
		}
		c.startNode("n3", vfs.NewCrashableMem())
		if state := c.waitUntilHealthy(4); len(state.Partitions) != 4 || state.ErasureSequence != 42 {
			c.t.Fatalf("cluster = %+v, expected 4 partitions and erasure sequence 42", state)
		}
		time.Sleep(2 * time.Second)
		leader := c.findControllerLeader()
		for name, node := range c.nodes {
			agent := c.getBoot(name).agent
			storedKey, err := membership.ReadClusterKey(node.fs, dataDirectory, peertest.Secret)
			require.NoError(c.t, err)
			if storedKey == [32]byte{} || storedKey != agent.ClusterKey() || storedKey != leader.agent.ClusterKey() {
				c.t.Errorf("%s has another cluster key", name)
			}
			if !reflect.DeepEqual(agent.Map(), leader.service.Map()) || agent.LedgerHead() != 42 || routing.NewRouter(agent).GuessLeader(0) == 0 {
				c.t.Errorf("%s has map %+v and ledger head %d, expected %+v and 42", name, agent.Map(), agent.LedgerHead(), leader.service.Map())
			}
		}
	})
}

func TestClusterRestartsAfterPowerCut(t *testing.T) {
	runCluster(t, 5, func(c *testCluster) {
		key, disks := c.getBoot("n1").agent.ClusterKey(), map[string]*vfs.MemFS{}
		for name := range c.nodes {
			disks[name] = c.crashNode(name)
		}
		// A quorum suffices; n3 returns later.
		for _, name := range []string{"n1", "n2", "n4", "n5"} {
			c.startNode(name, disks[name])
		}
		c.waitUntil("a quorum has booted", func(*client.Cluster) bool { return c.getBoot("n5") != nil })
		c.startNode("n3", disks["n3"])
		if state := c.waitUntilHealthy(5); len(state.Nodes) != 5 || c.getBoot("n1").agent.ClusterKey() != key {
			c.t.Fatalf("nodes = %+v, expected the same 5 nodes and cluster key", state.Nodes)
		}
	})
}

func TestNodeRunsWithoutControllers(t *testing.T) {
	runCluster(t, 4, func(c *testCluster) {
		boot, disks := c.getBoot("n4"), map[string]*vfs.MemFS{}
		for _, name := range []string{"n1", "n2", "n3"} {
			disks[name] = c.crashNode(name)
		}
		time.Sleep(2 * repairDelay)
		for name, disk := range disks {
			c.startNode(name, disk)
		}
		c.waitUntilHealthy(4)
		if c.getBoot("n4") != boot {
			c.t.Fatal("n4 restarted while the controllers were down")
		}
	})
}

func TestEmptyDirectoryReplacesNodeButBlocksUntilAttestation(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		oldID := c.getID("n3")
		c.writePayload("n3")
		oldDisk := c.crashNode("n3")
		c.startNode("n3", vfs.NewCrashableMem())
		c.waitUntil("the replicas and the vote of the old directory are released", func(state *client.Cluster) bool {
			old := findNode(state, oldID)
			return old.Replaced && !old.ControlVoter && slices.Equal(listReplicaStates(state, oldID), []string{"destroying"})
		})
		c.waitUntilHealthy(3)
		isOldConsumer := func(consumer cluster.Consumer) bool { return consumer.Node == oldID }
		if !slices.ContainsFunc(c.findControllerLeader().service.Map().ListConsumers(), isOldConsumer) {
			c.t.Fatal("the replaced directory is no consumer, expected it to block erasures")
		}

		requireStatus(c.t, c.decommission(oldID, client.DecommissionRequest{}), http.StatusConflict)
		requireStatus(c.t, c.decommission(oldID, client.DecommissionRequest{DiskDestroyed: true}), http.StatusBadRequest)
		requireStatus(c.t, c.decommission(c.getID("n3"), attestation), http.StatusConflict)
		requireStatus(c.t, c.decommission(c.getID("n3"), client.DecommissionRequest{}), http.StatusConflict)
		requireStatus(c.t, c.decommission(1, attestation), http.StatusNotFound)
		require.NoError(c.t, c.decommission(oldID, attestation))
		if slices.ContainsFunc(c.findControllerLeader().service.Map().ListConsumers(), isOldConsumer) {
			c.t.Fatal("the attested directory is still a consumer")
		}

		time.Sleep(2 * time.Second)
		c.crashNode("n3")
		returned := c.startNode("n3", oldDisk)
		c.waitUntilExited(returned)
		if !errors.Is(returned.err, membership.ErrDecommissioned) || hasPayload(copyDisk(oldDisk)) || returned.controlStartCount.Load() != 0 {
			c.t.Fatalf("the attested directory ended with %v after %d control starts, expected a wipe without any", returned.err, returned.controlStartCount.Load())
		}
	})
}

func TestRolledBackDirectoryIsWipedWithoutAttestation(t *testing.T) {
	for name, nodeCount := range map[string]int{"n3": 3, "n5": 5} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, nodeCount, func(c *testCluster) {
				oldID := c.getID(name)
				c.writePayload(name)
				oldDisk := copyDisk(c.nodes[name].fs)
				time.Sleep(600 * time.Millisecond)
				c.crashNode(name)
				node := c.startNode(name, oldDisk)
				c.waitUntil("the node is quarantined", func(state *client.Cluster) bool { return findNode(state, oldID).Quarantined })
				if node.controlStartCount.Load() != 0 || node.boot.Load() != nil || !hasPayload(oldDisk) {
					c.t.Fatal("the quarantined node has started, or has wiped before its replicas were replaced")
				}
				c.waitUntilState(oldID, client.NodeDecommissioned)
				state := c.waitUntilHealthy(nodeCount)
				if c.getID(name) == oldID || hasPayload(copyDisk(oldDisk)) || len(listReplicaStates(state, oldID)) > 0 {
					c.t.Fatalf("cluster = %+v, expected a wiped directory with a new ID", state)
				}
			})
		})
	}
}

func TestWitnessesRememberRollbackAcrossPowerCut(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		oldID, oldDisk := c.getID("n3"), copyDisk(c.nodes["n3"].fs)
		time.Sleep(time.Second)
		c.crashNode("n3")
		first, second := c.crashNode("n1"), c.crashNode("n2")
		node := c.startNode("n3", oldDisk)
		time.Sleep(10 * time.Second)
		c.startNode("n1", first)
		time.Sleep(10 * time.Second)
		if node.controlStartCount.Load() != 0 || c.getBoot("n1") != nil {
			c.t.Fatal("the rolled-back controller has formed a quorum with n1")
		}
		c.startNode("n2", second)
		c.waitUntilState(oldID, client.NodeDecommissioned)
		c.waitUntilHealthy(3)
	})
}

func TestQuarantinedNodeKeepsDataWithoutTwoOtherCopies(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.writePayload("n3")
		c.crashNode("n2")
		c.getBoot("n3").agent.RequestQuarantine(errors.New("test failure"))
		time.Sleep(2 * repairDelay)
		if c.getBoot("n3") != nil || !hasPayload(c.nodes["n3"].fs) {
			c.t.Fatal("n3 runs or has wiped, expected it to wait in quarantine")
		}
	})
}

func TestDrainedNodeWipesAndExits(t *testing.T) {
	runCluster(t, 4, func(c *testCluster) {
		id, node := c.getID("n3"), c.nodes["n3"]
		c.writePayload("n3")
		require.NoError(c.t, c.decommission(id, client.DecommissionRequest{}))
		state := c.waitUntilState(id, client.NodeDecommissioned)
		c.waitUntilExited(node)
		if !errors.Is(node.err, membership.ErrDecommissioned) || hasPayload(copyDisk(node.fs)) || findNode(state, id).ControlVoter || len(listReplicaStates(state, id)) > 0 {
			c.t.Fatalf("n3 ended with %v in cluster %+v, expected a wipe", node.err, state)
		}
		c.startNode("n3", c.crashNode("n3"))
		c.waitUntilHealthy(4)
	})
}

func TestLostNodeIsRepairedAndCleansUpOnReturn(t *testing.T) {
	runCluster(t, 4, func(c *testCluster) {
		id := c.getID("n4")
		disk := c.crashNode("n4")
		c.waitUntilState(id, client.NodeDown)
		time.Sleep(2 * time.Second)
		state := c.waitUntilState(id, client.NodeDown)
		if !c.getBoot("n2").agent.IsDown(id) || !slices.Equal(listReplicaStates(state, id), []string{"active"}) {
			c.t.Fatalf("cluster = %+v, expected n4 to be known as down and not repaired yet", state)
		}
		c.waitUntil("n4 is repaired", func(state *client.Cluster) bool {
			// A released log waits until it has compared itself with the leader.
			return slices.Equal(listReplicaStates(state, id), []string{"destroying", "leaving"})
		})
		c.startNode("n4", disk)
		c.waitUntil("n4 takes replicas again", func(state *client.Cluster) bool {
			return slices.Equal(listReplicaStates(state, id), []string{"active"}) && !c.getBoot("n2").agent.IsDown(id)
		})
	})
}

func TestCompletedAdvancesOnlyUnderUnchangedRegistry(t *testing.T) {
	runCluster(t, 4, func(c *testCluster) {
		leader, stamp := c.findControllerLeader(), watermark.Stamp{Sequence: 7, Rules: 2}
		advance := func(registryVersion uint64) bool {
			isAccepted, err := leader.advance.Propose(c.t.Context(), &advanceRequest{Stamp: stamp, RegistryVersion: registryVersion})
			require.NoError(c.t, err)
			return *isAccepted
		}
		id, version := c.getID("n4"), leader.service.RegistryVersion()
		c.startNode("n4", c.crashNode("n4"))
		for leader.service.RegistryVersion() == version {
			<-leader.service.Changed()
		}
		if leader.service.ListNodeStatuses()[id].Report != nil {
			c.t.Fatal("the report of the previous boot still counts")
		}
		if advance(version) || leader.service.Completed() != (watermark.Stamp{}) {
			c.t.Fatal("the stamp advanced although a node has booted since the minimum was taken")
		}
		c.waitUntilHealthy(4)
		if !advance(leader.service.RegistryVersion()) || leader.service.Completed() != stamp {
			c.t.Fatalf("Completed() = %v, expected %v", leader.service.Completed(), stamp)
		}

		api := c.getBoot("n1").api
		requireStatus(c.t, api.SetPartitionCount(c.t.Context(), 3), http.StatusBadRequest)
		require.NoError(c.t, api.SetPartitionCount(c.t.Context(), 8))
		c.waitUntil("the slots have moved", func(state *client.Cluster) bool {
			return len(state.Slots) == 8 && !slices.ContainsFunc(state.Slots, func(slots client.SlotRange) bool { return slots.MovingFrom != nil })
		})
		agent := c.getBoot("n4").agent
		if added := agent.Map().Partitions[7]; added.InitialStamp != stamp || added.Log[0].MinWatermark != stamp || added.Storage[0].MinWatermark != stamp || agent.Completed() != stamp {
			c.t.Fatalf("new partition = %+v, expected the stamp and floors %v", added, stamp)
		}
	})
}

func TestPartitionRecoversAfterAttestedLosses(t *testing.T) {
	runCluster(t, 6, func(c *testCluster) {
		api := c.getBoot("n1").api
		_, err := api.RecoverPartition(c.t.Context(), 0)
		requireStatus(c.t, err, http.StatusConflict)
		_, err = api.RecoverPartition(c.t.Context(), 99)
		requireStatus(c.t, err, http.StatusNotFound)

		// Of two disjoint groups of three nodes, one has two nodes that are no controllers.
		var partition client.Partition
		var lost []string
		for _, partition = range c.waitUntilHealthy(6).Partitions {
			lost = nil
			for _, replica := range partition.Log {
				if replica.Node > "n3" && len(lost) < 2 {
					lost = append(lost, replica.Node)
				}
			}
			if len(lost) == 2 {
				break
			}
		}
		ids := []cluster.NodeID{c.getID(lost[0]), c.getID(lost[1])}
		c.crashNode(lost[0])
		c.crashNode(lost[1])
		require.NoError(c.t, c.decommission(ids[0], attestation))
		_, err = api.RecoverPartition(c.t.Context(), partition.ID)
		requireStatus(c.t, err, http.StatusConflict)
		require.NoError(c.t, c.decommission(ids[1], attestation))
		recovery, err := api.RecoverPartition(c.t.Context(), partition.ID)
		require.NoError(c.t, err)
		if recovery.Seed == "" || recovery.MayBeLostAfter == nil || *recovery.MayBeLostAfter != 100 {
			c.t.Fatalf("recovery = %+v, expected a seed at offset 100", recovery)
		}
		c.waitUntil("the partition is complete", func(state *client.Cluster) bool {
			recovered := state.Partitions[partition.ID]
			return !recovered.UnderReplicated && recovered.Leader != "" && len(recovered.Recoveries) == 1
		})
	})
}

func TestDirectoryOfAnotherClusterIsRefusedAndKept(t *testing.T) {
	runCluster(t, 4, func(c *testCluster) {
		c.writePayload("n4")
		disk := c.crashNode("n4")
		for _, name := range []string{"n1", "n2", "n3"} {
			c.crashNode(name)
		}
		for _, name := range []string{"n1", "n2", "n3"} {
			c.startNode(name, vfs.NewCrashableMem())
		}
		node := c.startNode("n4", disk)
		c.waitUntilExited(node)
		if !status.Is(node.err, status.PermissionDenied) || !hasPayload(disk) {
			c.t.Fatalf("n4 ended with %v, expected a refusal that keeps its data", node.err)
		}
	})
}

func TestHeartbeatsAnnounceOnlyChangedRevocations(t *testing.T) {
	runCluster(t, 4, func(c *testCluster) {
		c.waitUntilHealthy(4)
		for _, version := range []uint64{0, 9, 9, 4} {
			changed, isExpected := c.getBoot("n4").agent.RevocationsChanged(), c.revocationVersion.Swap(version) != version
			isAnnounced := false
			select {
			case <-changed:
				isAnnounced = true
			case <-time.After(2 * time.Second):
			}
			if isAnnounced != isExpected {
				c.t.Fatalf("version %d is announced: %t, expected %t", version, isAnnounced, isExpected)
			}
		}
	})
}

func TestSimultaneousJoinsShareMapVersions(t *testing.T) {
	const nodeCount = 60
	runCluster(t, 3, func(c *testCluster) {
		before := c.waitUntilHealthy(3).MapVersion
		for number := 4; number <= nodeCount; number++ {
			c.startNode(fmt.Sprint("n", number), vfs.NewCrashableMem())
		}
		after := c.waitUntilHealthy(nodeCount).MapVersion
		c.t.Logf("%d joins took %d map versions", nodeCount-3, after-before)
		if after-before > 10 {
			c.t.Fatal("expected at most 10 map versions")
		}
	})
}

func TestUptimeExcludesAnOutageAndReachesANewNode(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		time.Sleep(time.Minute)
		uptime, disks := time.Since(c.start), map[string]*vfs.MemFS{}
		for name := range c.nodes {
			disks[name] = c.crashNode(name)
		}
		time.Sleep(1000 * time.Hour)
		restartedAt := time.Now()
		disks["n4"] = vfs.NewCrashableMem()
		for name, disk := range disks {
			c.startNode(name, disk)
		}
		c.waitUntilHealthy(4)
		uptime += time.Since(restartedAt)
		if actual := c.getBoot("n4").identity.Clock().GetUptime(); actual < 55*time.Second || actual > uptime {
			c.t.Fatalf("the uptime on the new node is %v, expected 55 s to %v", actual, uptime)
		}
	})
}
