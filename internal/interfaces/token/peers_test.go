package token

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/testsupport/controltest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

type emptyView struct{ cluster.View }

func (emptyView) Map() *cluster.Map { return &cluster.Map{} }

func TestStartingNodeAcceptsNoTokenOnItsCachedRevocations(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		fs, token := vfs.NewMem(), f.sign(0, api.ScopeQuery)
		require.NoError(t, f.startAuthorizer(fs).Close())
		peers, err := transport.New(f.network.AddHost("node").NewEnv(nil), transport.Config{LocalID: 9, ListenAddress: "node:1", Secret: f.secret})
		require.NoError(t, err)
		defer peers.Close()
		f.network.Isolate(controltest.ControllerHost)
		authorizer := f.startAuthorizer(fs)
		authorizer.JoinCluster(peers, emptyView{})
		requireResult(t, authorizer, token, api.ScopeQuery, status.Unavailable)
		f.network.Heal()
		time.Sleep(20 * time.Second)
		requireResult(t, authorizer, token, api.ScopeQuery, "")
	})
}
