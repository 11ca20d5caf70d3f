package node

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/interfaces/backup"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// loadSecret stops the nodes, and replaces all credentials with those of a secret file that has lines.
func (c *restorableCluster) loadSecret(lines ...string) {
	c.stop()
	path := filepath.Join(c.t.TempDir(), "cluster.secret")
	require.NoError(c.t, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
	var err error
	c.secret, err = security.LoadSecret(path)
	require.NoError(c.t, err)
	c.httpClient, c.adminToken = newTLSClient(c.t, c.network, c.secret), c.signToken()
	c.admin = c.newClient(c.adminToken)
}

func TestRetiredSecretShowsThatTheLedgerIsMissing(t *testing.T) {
	runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
		oldSecret, newSecret := strings.Repeat("1a", 32), strings.Repeat("2b", 32)
		defer c.stop()
		c.loadSecret(oldSecret)
		c.restart(newEmptyDisks(), nil)
		c.eraseSubject("user.id", "r-1", "CASE-A")
		disks, encoded := c.copyDisks(), c.exportLedger()

		c.loadSecret(newSecret, oldSecret)
		c.restart(newEmptyDisks(), nil)
		erasure, err := c.fileErasure("r-2")
		require.NoError(t, err)
		time.Sleep(30 * time.Second)
		c.requireRefusal(c.adminToken, http.StatusServiceUnavailable)
		if erasure, err = c.admin.GetErasure(t.Context(), erasure.ID); err != nil || erasure.State != client.ErasureBlocked {
			t.Fatalf("erasure = %+v, %v, expected it blocked by the missing ledger", erasure, err)
		}

		c.restart(disks, nil)
		c.requireIngest(c.adminToken, "user.id", "r-1", false)
		c.restart(newEmptyDisks(), encoded)
		c.requireIngest(c.adminToken, "user.id", "r-1", false)
	})
}

func TestBackupOfARotationOpensWithTheEarlierSecret(t *testing.T) {
	runRestorableCluster(t, func(t *testing.T, c *restorableCluster) {
		original := c.secret
		c.eraseSubject("user.id", "r-1", "CASE-A")
		prepared, err := original.Prepare(security.GenerateSecret())
		require.NoError(t, err)
		c.secret, err = prepared.Activate()
		require.NoError(t, err)
		c.httpClient, c.adminToken = newTLSClient(t, c.network, c.secret), c.signToken()
		c.admin = c.newClient(c.adminToken)
		c.restart(c.copyDisks(), nil)
		_, err = backup.Verify(bytes.NewReader(c.exportLedger()), &original)
		require.NoError(t, err)
	})
}
