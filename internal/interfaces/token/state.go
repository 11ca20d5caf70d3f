package token

import (
	"context"
	"encoding/hex"
	"slices"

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
	// StatePreviousSecret is that of a token that is valid until its secret is retired.
	StatePreviousSecret State = "previous_secret"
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

// getSignerState returns the State of the tokens of a.verifiers[index], or of another signer if index is negative.
func (a *Authorizer) getSignerState(index int) State {
	switch {
	case index < 0:
		return StateSecretChanged
	case index > 0 && a.hasPreviousSecret:
		return StatePreviousSecret
	}
	return StateValid
}

// fetchTokens returns the tokens that the controllers know, each with its State.
func (a *Authorizer) fetchTokens(ctx context.Context) ([]Info, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := control.Call(ctx, a.control, listMethod, &struct{}{})
	if err != nil {
		return nil, err
	}
	var signerIDs []string
	for _, verifier := range a.verifiers {
		signerIDs = append(signerIDs, verifier.computeID())
	}
	now := a.env.Now()
	for index := range response.Tokens {
		switch info := &response.Tokens[index]; {
		case !info.RevokedAt.IsZero():
			info.State = StateRevoked
		case info.isExpired(now):
			info.State = StateExpired
		case info.SignerID == "":
			info.State = StateUnverified
		default:
			info.State = a.getSignerState(slices.Index(signerIDs, info.SignerID))
		}
	}
	return response.Tokens, nil
}
