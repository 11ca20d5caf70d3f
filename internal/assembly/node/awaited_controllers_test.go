package node

import (
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// Recovered controllers serve reads without the stopped survivor y, so an accepted erasure must be on a node that they wait for.
func TestRecoveryBesideAStoppedSurvivorKeepsEachAcceptedErasure(t *testing.T) {
	runRecoveryCluster(t, controllerRoles, func(t *testing.T, c *recoveryCluster) {
		c.requireIngest(c.adminToken, "user.id", "r-1", true)
		c.requireIngest(c.adminToken, "user.id", "r-2", true)
		c.stopNodes("x", "a", "b")
		if _, isAccepted := c.fileThrough("y", "r-1"); !isAccepted {
			t.Fatal("y accepts no erasure, although it has a quorum and node c")
		}
		c.stopNodes("c")
		expectedCount := 1
		if _, isAccepted := c.fileThrough("y", "r-2"); isAccepted {
			expectedCount = 0
		}
		c.stopNodes("y", "z")
		require.NoError(t, c.attemptRecovery("x", nil))
		c.startNodes("x", "a", "b", "c")
		time.Sleep(45 * time.Second)
		c.attestNodes("z")

		if count, err := c.countLogs(); err != nil || int(count) > expectedCount {
			t.Errorf("the count is %d with the error %v while y is stopped, expected at most %d", count, err, expectedCount)
		}
		c.startNodes("y")
		time.Sleep(10 * time.Second)
		c.requireLogCount(0)
	})
}

func TestFormerControllersAcceptNoErasureBesideARecovery(t *testing.T) {
	runRecoveryCluster(t, controllerRoles, func(t *testing.T, c *recoveryCluster) {
		c.requireIngest(c.adminToken, "user.id", "r-1", true)
		c.stopNodes("x", "y", "z", "a", "b", "c")
		require.NoError(t, c.attemptRecovery("x", nil))
		c.startNodes("x", "a", "b", "c")
		time.Sleep(45 * time.Second)
		c.requireLogCount(1)
		c.stopNodes("x")
		c.startNodes("y", "z")
		time.Sleep(45 * time.Second)
		if _, isAccepted := c.fileThrough("y", "r-1"); isAccepted {
			t.Error("y accepts an erasure, although every collector and storage node has joined x")
		}
	})
}

// The controllers y and z could regain their quorum with a, b and c, and would serve the subject.
func TestFilingsWaitWhileTheFormerControllersCanServe(t *testing.T) {
	runRecoveryCluster(t, cluster.AllRoles, func(t *testing.T, c *recoveryCluster) {
		c.stopNodes("x", "y", "z", "a", "b", "c")
		require.NoError(t, c.attemptRecovery("x", nil))
		c.startNodes("x")
		time.Sleep(45 * time.Second)
		if _, isAccepted := c.fileThrough("x", "r-1"); isAccepted {
			t.Error("x accepts an erasure while every other node is awaited")
		}
		c.admin = c.newHostClient("x")
		c.attestNodes("y", "z")
		if _, isAccepted := c.fileThrough("x", "r-1"); !isAccepted {
			t.Error("x accepts no erasure after the attestation of the other controllers")
		}
	})
}

// Neither a download nor a partial query of a spill needs a storage node, so y and z could regain their quorum and serve the subject.
func TestFilingsWaitWhileTheFormerControllersCanServeAnExport(t *testing.T) {
	for _, role := range []cluster.Role{cluster.RoleQuery, cluster.RoleCollector} {
		t.Run(string(role), func(t *testing.T) {
			runRecoveryCluster(t, []cluster.Role{cluster.RoleController, role}, func(t *testing.T, c *recoveryCluster) {
				c.stopNodes("x", "y", "z", "a", "b", "c")
				require.NoError(t, c.attemptRecovery("x", nil))
				c.startNodes("x", "a", "b", "c")
				time.Sleep(45 * time.Second)
				if _, isAccepted := c.fileThrough("x", "r-1"); isAccepted {
					t.Errorf("x accepts an erasure while the controllers y and z with the role %s are awaited", role)
				}
				c.attestNodes("y", "z")
				if _, isAccepted := c.fileThrough("x", "r-1"); !isAccepted {
					t.Error("x accepts no erasure after the attestation of the other controllers")
				}
			})
		})
	}
}

func TestErasureIsBlockedUntilTheLostDedicatedControllersAreAttested(t *testing.T) {
	runRecoveryCluster(t, controllerRoles, func(t *testing.T, c *recoveryCluster) {
		c.stopNodes("x", "y", "z", "a", "b", "c")
		require.NoError(t, c.attemptRecovery("x", nil))
		c.startNodes("x", "a", "b", "c")
		time.Sleep(45 * time.Second)
		filed, isAccepted := c.fileThrough("x", "r-1")
		if !isAccepted {
			t.Fatal("x accepts no erasure, although the awaited nodes hold no records")
		}
		time.Sleep(30 * time.Second)
		if erasure, err := c.admin.GetErasure(t.Context(), filed.ID); err != nil || erasure.State != client.ErasureBlocked {
			t.Errorf("GetErasure() = %+v, %v before the attestation, expected the state %s", erasure, err, client.ErasureBlocked)
		}
		c.attestNodes("y", "z")
		c.waitForReceipt(filed.ID)
	})
}
