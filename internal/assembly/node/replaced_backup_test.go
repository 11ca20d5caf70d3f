package node

import (
	"net/http"
	"testing"

	"github.com/torvik/tombline/internal/base/api"
)

func TestBackupWithOnlyALostRevocationIsNotReplaced(t *testing.T) {
	runRestorableCluster(t, func(_ *testing.T, c *restorableCluster) {
		revoked := c.createToken(api.ScopeIngest)
		olderBackup := c.exportLedger()
		olderDisks := c.copyDisks()
		c.revokeToken(revoked)
		encoded, newerBackup := c.exportLedger(), c.exportLedger()
		c.requireReplaceable(encoded, true)

		for _, added := range [][]byte{encoded, newerBackup} {
			c.restart(olderDisks, nil)
			c.requireReplaceable(olderBackup, true)
			c.requireReplaceable(encoded, false)
			c.restart(c.copyDisks(), added)
			c.requireRefusal(revoked.Token, http.StatusUnauthorized)
			c.requireReplaceable(encoded, true)
		}
		c.restart(newEmptyDisks(), olderBackup)
		c.requireReplaceable(olderBackup, true)
		c.requireReplaceable(encoded, false)
	})
}
