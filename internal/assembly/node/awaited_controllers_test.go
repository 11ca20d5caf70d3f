package node

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestReadsWaitForAStoppedSurvivor(t *testing.T) {
	var violation error
	runRecoveryCluster(t, controllerRoles, func(t *testing.T, c *recoveryCluster) {
		c.requireIngest(c.adminToken, "user.id", "r-1", true)
		c.stopNodes("x", "a", "b", "c")
		if _, isAccepted := c.fileThrough("y", "r-1"); !isAccepted {
			t.Fatal("y accepts no erasure, although it has a quorum")
		}
		c.stopNodes("y", "z")
		require.NoError(t, c.attemptRecovery("x", nil))
		c.startNodes("x", "a", "b", "c")
		time.Sleep(45 * time.Second)
		c.attestNodes("z")

		if count, err := c.countLogs(); err == nil && count > 0 {
			violation = fmt.Errorf("the count is %d while only y has the erasure, expected an error or 0", count)
		}
		c.startNodes("y")
		time.Sleep(10 * time.Second)
		c.requireLogCount(0)
	})
	require.ExpectFailure(t, "recovered controllers serve a subject whose erasure only a stopped survivor has", violation)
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

// A download needs no storage node, so y and z could regain their quorum and serve a ready export with the subject.
func TestFilingsWaitWhileTheFormerControllersCanServeAnExport(t *testing.T) {
	var violation error
	runRecoveryCluster(t, []cluster.Role{cluster.RoleController, cluster.RoleQuery}, func(t *testing.T, c *recoveryCluster) {
		c.stopNodes("x", "y", "z", "a", "b", "c")
		require.NoError(t, c.attemptRecovery("x", nil))
		c.startNodes("x", "a", "b", "c")
		time.Sleep(45 * time.Second)
		if _, isAccepted := c.fileThrough("x", "r-1"); isAccepted {
			violation = errors.New("x accepts an erasure while the controllers and query nodes y and z are awaited")
		}
		c.attestNodes("y", "z")
		if _, isAccepted := c.fileThrough("x", "r-1"); !isAccepted {
			t.Error("x accepts no erasure after the attestation of the other controllers")
		}
	})
	require.ExpectFailure(t, "a former quorum without storage nodes serves its exports after a filing", violation)
}
