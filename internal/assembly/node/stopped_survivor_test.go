package node

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestErasureOfAStoppedSurvivorIsNotReportedAsUnknown(t *testing.T) {
	for name, isSurvivorLost := range map[string]bool{"merged": false, "attested": true} {
		t.Run(name, func(t *testing.T) {
			runRecoveryCluster(t, controllerRoles, func(t *testing.T, c *recoveryCluster) {
				c.stopNodes("x")
				erasure, err := c.fileErasure("r-1")
				require.NoError(t, err)
				c.stopNodes("y", "z")
				require.NoError(t, c.attemptRecovery("x", nil))
				c.startNodes("x")
				time.Sleep(45 * time.Second)
				for _, suffix := range []string{"", "/receipt", "/drops"} {
					err := c.admin.DoJSON(t.Context(), http.MethodGet, "/api/v1/erasures/"+erasure.ID+suffix, nil, nil)
					if !client.HasStatus(err, http.StatusServiceUnavailable) {
						t.Errorf("the path %q of an accepted erasure returns %v, expected a 503", suffix, err)
					}
				}
				if isSurvivorLost {
					c.attestNodes("y", "z")
				} else {
					c.startNodes("y")
				}
				time.Sleep(10 * time.Second)
				if _, err = c.admin.GetErasure(t.Context(), erasure.ID); client.HasStatus(err, http.StatusNotFound) != isSurvivorLost || err != nil && !isSurvivorLost {
					t.Errorf("GetErasure() = %v, expected a 404: %t", err, isSurvivorLost)
				}
			})
		})
	}
}

// Only the controllers y and z, and the data node c, have the erasure.
func TestReadsWaitForAStoppedSurvivorOnceADataNodeIsAttested(t *testing.T) {
	configure := func(options *Options) { options.Config.Partitions = 1 }
	runConfiguredRecoveryCluster(t, controllerRoles, configure, func(t *testing.T, c *recoveryCluster) {
		c.requireIngest(c.adminToken, "user.id", "r-1", true)
		c.requireIngest(c.adminToken, "user.id", "r-2", true)
		time.Sleep(10 * time.Second)
		c.stopNodes("x", "a", "b")
		if _, isAccepted := c.fileThrough("y", "r-1"); !isAccepted {
			t.Fatal("y accepts no erasure, although it has a quorum and node c")
		}
		c.stopNodes("y", "z", "c")
		require.NoError(t, c.attemptRecovery("x", nil))
		c.startNodes("x", "a", "b")
		time.Sleep(45 * time.Second)
		c.attestNodes("c", "z")
		time.Sleep(10 * time.Second)
		if count, err := c.countLogs(); !client.HasStatus(err, http.StatusServiceUnavailable) {
			t.Errorf("the count is %d with the error %v while y is stopped, expected a 503", count, err)
		}
		c.startNodes("y")
		time.Sleep(20 * time.Second)
		c.requireLogCount(1)
	})
}

// The flag was added to the unit of the running node x, and all controllers have then lost power.
func TestSupervisorMakesNoRecoveryWithoutAConfirmation(t *testing.T) {
	runRecoveryCluster(t, controllerRoles, func(t *testing.T, c *recoveryCluster) {
		c.stopNodes(recoveryHosts...)
		var confirmation string
		for range 2 {
			err := c.attemptRecovery("x", func(options *Options) { options.IsSupervised = true })
			refused, isRefused := errors.AsType[*RefusedRecoveryError](err)
			if !isRefused {
				t.Fatalf("a supervised recovery returns %v, expected a refusal", err)
			}
			confirmation = refused.Confirmation
		}
		require.NoError(t, c.attemptRecovery("x", func(options *Options) { options.IsSupervised, options.RecoveryConfirmation = true, confirmation }))
	})
}

// No other node calls d, so only its stored map tells it the cluster version that the fields of that map need.
func TestNodeThatTheSurvivorDoesNotKnowOffersAMapWithARaisedHorizon(t *testing.T) {
	runRecoveryCluster(t, controllerRoles, func(t *testing.T, c *recoveryCluster) {
		c.stopNodes("x", "a", "b", "c")
		c.startNodes("d")
		time.Sleep(10 * time.Second)
		_, err := c.newHostClient("y").ChangeSettings(t.Context(), client.SettingsRequest{LinkHorizon: "24h"})
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		c.stopNodes("y", "z", "d")
		require.NoError(t, c.attemptRecovery("x", nil))
		c.startNodes("x", "d")
		time.Sleep(time.Minute)
		description, err := c.newHostClient("x").GetCluster(t.Context())
		require.NoError(t, err)
		if !slices.ContainsFunc(description.Nodes, func(node client.Node) bool { return node.Name == "d" && node.State == client.NodeUp }) {
			t.Errorf("the nodes are %+v, expected d as up", description.Nodes)
		}
	})
}

func TestUnknownSupervisorMakesNoRecovery(t *testing.T) {
	var violation error
	runRecoveryCluster(t, controllerRoles, func(_ *testing.T, c *recoveryCluster) {
		c.stopNodes(recoveryHosts...)
		if c.attemptRecovery("x", nil) == nil {
			violation = errors.New("a restart with the flag has recovered the controllers, expected a refusal")
		}
	})
	require.ExpectFailure(t, "a leftover flag under another supervisor than systemd equals a call by hand", violation)
}
