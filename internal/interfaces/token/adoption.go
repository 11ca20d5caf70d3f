package token

import (
	"context"
	"slices"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/control"
)

// OfferRevocations revokes again each token that the cache at cachePath lists and the
// controllers do not, because only lost controllers had committed its revocation.
func OfferRevocations(ctx context.Context, env platform.Env, controllers *control.Client, cachePath string) error {
	// NewAuthorizer reports a damaged cache.
	cached, _ := readCache(env, cachePath)
	if cached == nil {
		return nil
	}
	committed, err := control.CallPaced(ctx, controllers, revocationsMethod, new(revocationList))
	for _, id := range cached.IDs {
		if err == nil && !slices.Contains(committed.IDs, id) {
			_, err = control.CallPaced(ctx, controllers, revokeMethod, &changeRequest{Claims: Claims{ID: id}, Caller: "recovery"})
		}
	}
	return err
}
