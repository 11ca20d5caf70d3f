package token

import (
	"context"
	"encoding/hex"

	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/replication/control"
)

// State tells whether the cluster accepts a listed token.
type State string

// The states.
const (
	StateValid   State = "valid"
	StateExpired State = "expired"
	StateRevoked State = "revoked"
	// StateSecretChanged is that of a token signed with another cluster secret.
	StateSecretChanged State = "secret_changed"
	// StateUnverified is that of a token without Info.SignerID. It is valid unless the secret has changed.
	StateUnverified State = "unverified"
)

// computeID returns a public fingerprint of the key of s.
func (s Signer) computeID() string {
	fingerprint := security.DeriveKey(s.key, "tombline token signer ID v1")
	return hex.EncodeToString(fingerprint[:8])
}

// fetchTokens returns the tokens that the controllers know, each with its State.
func (a *Authorizer) fetchTokens(ctx context.Context) ([]Info, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := control.Call(ctx, a.control, listMethod, &struct{}{})
	if err != nil {
		return nil, err
	}
	signerID, now := a.signer.computeID(), a.env.Now()
	for index := range response.Tokens {
		switch info := &response.Tokens[index]; {
		case !info.RevokedAt.IsZero():
			info.State = StateRevoked
		case info.isExpired(now):
			info.State = StateExpired
		case info.SignerID == "":
			info.State = StateUnverified
		case info.SignerID != signerID:
			info.State = StateSecretChanged
		default:
			info.State = StateValid
		}
	}
	return response.Tokens, nil
}
