package node

import (
	"net/http"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/security"
)

// The new machines have no marker, and the sender has a token that was just signed offline.
func TestClusterOnNewMachinesRecognizesAnOldSecret(t *testing.T) {
	runSeparateNodes(t, func(t *testing.T, c *restorableCluster) {
		c.secret = security.GenerateDatedSecret(time.Now())
		c.httpClient, c.adminToken = newTLSClient(t, c.network, c.secret), c.signToken()
		c.admin = c.newClient(c.adminToken)
		defer c.stop()
		c.restart(newEmptyDisks(), nil)
		c.requireIngest(c.adminToken, "user.id", "r-1", true)
		c.stop()

		time.Sleep(25 * time.Hour)
		c.adminToken = c.signToken()
		c.restart(newEmptyDisks(), nil)
		time.Sleep(10 * time.Second)
		c.requireRefusal(c.adminToken, http.StatusServiceUnavailable)
	})
}
