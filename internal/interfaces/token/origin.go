package token

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/audit"
)

const (
	originKey = "t/origin"
	// defaultOriginID is that of a ledger without originKey.
	defaultOriginID = 1
	// maxInstallationTime is the longest time from the offline signature of a token to the
	// formation of a cluster for which the token counts as part of its installation.
	maxInstallationTime = 24 * time.Hour
	maxDeclarerBytes    = 256

	missingLedgerRemedy = `restore the ledger into empty data directories with --restore-ledger, or give up its erasures with "tombline ledger fresh-start"`
)

var (
	errLedgerMissing = status.Errorf(status.Unavailable, "the cluster was formed again without its erasure ledger: %s", missingLedgerRemedy)
	errEarlierLedger = status.Errorf(status.Unavailable, "the token predates the erasure ledger of this cluster: %s", missingLedgerRemedy)

	freshStartMethod = transport.NewMethod[audit.Event, Origin]("token.declare_fresh_start")
	// markMissingMethod takes the Origin.ID of the ledger that a token has shown to be incomplete.
	markMissingMethod = transport.NewMethod[uint64, Origin]("token.mark_ledger_missing")
)

// Origin identifies the formation of a cluster with an empty ledger. A restore keeps it. The
// secret outlives a lost ledger, and so do its tokens, whose holders may replay erased records.
type Origin struct {
	ID uint64 `json:"id"`
	// FormedAt is in Unix seconds.
	FormedAt int64 `json:"formed_at"`
	// IsLedgerMissing is set once the secret is known to have formed a cluster before.
	IsLedgerMissing bool `json:"is_ledger_missing,omitempty"`
	// IsFreshStart is set once an operator has given up the earlier ledgers.
	IsFreshStart bool `json:"is_fresh_start,omitempty"`
}

// ReadOrigin returns the origin of the ledger.
func ReadOrigin(reader control.Reader) (Origin, error) {
	origin := Origin{ID: defaultOriginID}
	_, err := control.GetJSON(reader, []byte(originKey), &origin)
	return origin, err
}

// WriteOrigin replaces the origin of the ledger, and makes every node read it.
func WriteOrigin(tx *control.Tx, origin Origin) error {
	if err := tx.SetJSON([]byte(originKey), origin); err != nil {
		return err
	}
	changeVersion(tx, origin.ID)
	return nil
}

// CheckLedger returns status.Unavailable if the cluster is known to lack its ledger.
func (o Origin) CheckLedger() error {
	if o.IsLedgerMissing {
		return errLedgerMissing
	}
	return nil
}

// IsEarlierSecret reports whether secret is too old to be part of the installation of a cluster that forms at formedAt.
// Only the secret of an existing cluster is rotated, so a further one proves such a cluster at any age.
func IsEarlierSecret(secret security.Secret, formedAt time.Time) bool {
	return secret.HasOtherKeys() || secret.IsCreatedBefore(formedAt.Add(-maxInstallationTime))
}

// isEarlierToken reports whether a request for scope must wait for the ledger that claims were issued under.
// A token that was signed offline keeps its other scopes, so that an operator can declare a fresh start.
func (o Origin) isEarlierToken(claims Claims, scope api.Scope) bool {
	switch {
	case o.IsFreshStart:
		return false
	case claims.OriginID != 0:
		return claims.OriginID != o.ID
	}
	return scope == api.ScopeIngest && o.FormedAt != 0 && time.Unix(o.FormedAt, 0).Sub(claims.IssuedAt) > maxInstallationTime
}

// isMissingLedgerProof reports whether a cluster had created the token with claims before o was formed.
// A later cluster proves nothing: it may have been formed by mistake while this one was stopped.
func (o Origin) isMissingLedgerProof(claims Claims) bool {
	return !o.IsFreshStart && claims.OriginID != 0 && claims.OriginID != o.ID && claims.IssuedAt.Unix() <= o.FormedAt
}

// recordMissingLedger makes this node refuse every batch, and then the others.
func (a *Authorizer) recordMissingLedger() {
	if !a.hasMissingLedgerProof.Swap(true) {
		a.missingLedgerProven <- struct{}{} // It has room for this one value.
	}
}

// getOrigin returns the origin of list with what only this node knows yet.
func (a *Authorizer) getOrigin(list *revocationList) Origin {
	origin := list.Origin
	origin.IsLedgerMissing = origin.IsLedgerMissing || !origin.IsFreshStart && a.hasMissingLedgerProof.Load()
	return origin
}

// reportMissingLedger tells the controllers of a proof that they lack.
func (a *Authorizer) reportMissingLedger(ctx context.Context) error {
	known := a.revoked.Load()
	if known == nil || a.getOrigin(known) == known.Origin {
		return nil
	}
	_, err := control.CallPaced(ctx, a.control, markMissingMethod, new(known.Origin.ID))
	return err
}

func applyMarkMissing(tx *control.Tx, originID *uint64) (*Origin, error) {
	origin, err := ReadOrigin(tx)
	if err != nil || origin.ID != *originID || origin.IsFreshStart || origin.IsLedgerMissing {
		return &origin, err
	}
	origin.IsLedgerMissing = true
	return &origin, WriteOrigin(tx, origin)
}

// CheckLedger returns status.Unavailable while no batch may be accepted and no read is complete, whatever the token.
func (a *Authorizer) CheckLedger() error {
	revoked := a.getCurrentList()
	if revoked == nil {
		return errNotLoaded
	}
	return a.countLedgerRefusal(a.getOrigin(revoked).CheckLedger())
}

func (a *Authorizer) countLedgerRefusal(err error) error {
	if err != nil {
		a.ledgerRefusalCount.Add(1)
	}
	return err
}

// CountLedgerRefusals returns the number of requests that were refused because a ledger is missing.
func (a *Authorizer) CountLedgerRefusals() uint64 { return a.ledgerRefusalCount.Load() }

func applyFreshStart(tx *control.Tx, event *audit.Event) (*Origin, error) {
	origin, err := ReadOrigin(tx)
	if err != nil || origin.IsFreshStart {
		return &origin, err
	}
	origin.IsLedgerMissing, origin.IsFreshStart = false, true
	if err := WriteOrigin(tx, origin); err != nil {
		return nil, err
	}
	return &origin, audit.Append(tx, *event)
}

// ServeFreshStart is the handler that admits the tokens of earlier ledgers.
func (a *Authorizer) ServeFreshStart(w http.ResponseWriter, r *http.Request) error {
	var request client.FreshStart
	if err := api.DecodeJSON(w, r, maxRequestBytes, &request); err != nil {
		return err
	}
	if strings.TrimSpace(request.DeclaredBy) == "" || len(request.DeclaredBy) > maxDeclarerBytes {
		return status.Errorf(status.InvalidArgument, "declared_by must have 1 to %d bytes", maxDeclarerBytes)
	}
	ctx, cancel := context.WithTimeout(r.Context(), callTimeout)
	defer cancel()
	origin, err := control.Call(ctx, a.control, freshStartMethod, &audit.Event{
		Action: audit.ActionDeclareFreshStart, Caller: api.GetCaller(ctx), Details: map[string]string{"declared_by": request.DeclaredBy},
	})
	if err != nil {
		return err
	}
	a.merge(&revocationList{Origin: *origin})
	return api.WriteJSON(w, http.StatusOK, request)
}
