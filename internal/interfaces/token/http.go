package token

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
)

const maxRequestBytes = 4 << 10

// CreateRequest is the body of POST /api/v1/tokens.
type CreateRequest struct {
	Name   string      `json:"name"`
	Scopes []api.Scope `json:"scopes"`
	// Lifetime is a duration such as "720h". Empty or "0s" is unlimited.
	Lifetime string `json:"lifetime,omitempty"`
}

// Created is the answer to a CreateRequest: the only time that Token is shown.
type Created struct {
	Info
	Token string `json:"token,omitempty"`
}

// Register adds the endpoints under /api/v1/tokens to mux.
func (a *Authorizer) Register(mux *api.Mux) {
	mux.Handle("POST /api/v1/tokens", api.ScopeAdmin, a.serveCreate)
	mux.Handle("GET /api/v1/tokens", api.ScopeAdmin, a.serveList)
	mux.Handle("DELETE /api/v1/tokens/{id}", api.ScopeAdmin, a.serveRevoke)
}

func (a *Authorizer) serveCreate(w http.ResponseWriter, r *http.Request) error {
	var request CreateRequest
	if err := api.DecodeJSON(w, r, maxRequestBytes, &request); err != nil {
		return err
	}
	lifetime, err := time.ParseDuration(cmp.Or(request.Lifetime, "0s"))
	if err != nil {
		return status.Errorf(status.InvalidArgument, "lifetime must be a duration such as \"720h\"")
	}
	claims, err := NewClaims(request.Name, request.Scopes, a.env.Now(), lifetime)
	if err != nil {
		return err
	}
	revoked := a.revoked.Load()
	if revoked == nil {
		return errNotLoaded
	}
	claims.OriginID = revoked.Origin.ID
	ctx, cancel := context.WithTimeout(r.Context(), callTimeout)
	defer cancel()
	info, err := control.Call(ctx, a.control, createMethod, &changeRequest{Claims: claims, Caller: api.GetCaller(ctx), SignerID: a.signer.computeID()})
	if err != nil {
		return err
	}
	return api.WriteJSON(w, http.StatusCreated, Created{Info: *info, Token: a.signer.Sign(claims)})
}

func (a *Authorizer) serveList(w http.ResponseWriter, r *http.Request) error {
	tokens, err := a.fetchTokens(r.Context())
	if err != nil {
		return err
	}
	slices.SortStableFunc(tokens, func(left, right Info) int { return left.CreatedAt.Compare(right.CreatedAt) })
	return api.WriteJSON(w, http.StatusOK, listResponse{tokens})
}

func (a *Authorizer) serveRevoke(w http.ResponseWriter, r *http.Request) error {
	var id ID
	if err := id.UnmarshalText([]byte(r.PathValue("id"))); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), callTimeout)
	defer cancel()
	info, err := control.Call(ctx, a.control, revokeMethod, &changeRequest{Claims: Claims{ID: id}, Caller: api.GetCaller(ctx)})
	if err != nil {
		return err
	}
	// This node refuses the token at once. Version 0 makes its next refresh read the whole list.
	a.merge(&revocationList{IDs: []ID{id}})
	return api.WriteJSON(w, http.StatusOK, info)
}
