package token

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestRevocationThatOnlyANodeHoldsReachesANewNode(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		token := f.sign(0, api.ScopeQuery)
		claims, err := NewSigner(f.secret).Verify(token)
		require.NoError(t, err)
		env := platform.NewSystemEnv()
		env.FS = vfs.NewMem()
		require.NoError(t, platform.WriteFileAtomically(env.FS, cachePath, encodeCache(&revocationList{Version: 1, IDs: []ID{claims.ID}})))
		requireResult(t, f.startAuthorizer(vfs.NewMem()), token, api.ScopeQuery, "")
		require.NoError(t, OfferRevocations(t.Context(), env, f.client, cachePath))
		requireResult(t, f.startAuthorizer(vfs.NewMem()), token, api.ScopeQuery, status.Unauthenticated)
	})
}
