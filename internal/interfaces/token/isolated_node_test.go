package token

import (
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/testsupport/controltest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// journal/bugs/late-revocations.md shows why the node cannot detect the revocation.
func TestIsolatedNodeAcceptsARevokedTokenUntilItReconnects(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		peers, err := transport.New(f.network.AddHost("node").NewEnv(nil), transport.Config{LocalID: 9, ListenAddress: "node:1", Secret: f.secret})
		require.NoError(t, err)
		defer peers.Close()
		serving, isolated := f.startAuthorizer(vfs.NewMem()), f.startAuthorizer(vfs.NewMem())
		isolated.JoinCluster(peers, emptyView{})
		token := f.sign(0, api.ScopeIngest)
		claims, err := NewSigner(f.secret).Verify(token)
		require.NoError(t, err)
		requireResult(t, isolated, token, api.ScopeIngest, "")

		// The link fails after the commit of the revocation and before the next refresh of isolated.
		f.request(serving, http.MethodDelete, "/api/v1/tokens/"+claims.ID.String(), "", http.StatusOK)
		f.network.Isolate(controltest.ControllerHost)
		time.Sleep(time.Hour)
		requireResult(t, isolated, token, api.ScopeIngest, "")

		f.network.Heal()
		require.WaitUntil(t, time.Minute, time.Second, "the node refuses the token", func() bool {
			_, err := isolated.Authorize(token, api.ScopeIngest)
			return err != nil
		})
	})
}
