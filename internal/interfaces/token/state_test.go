package token

import (
	"encoding/json"
	"maps"
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestListTellsWhichTokensAreAccepted(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const path = "/api/v1/tokens"
		f.request(f.startAuthorizer(vfs.NewMem()), http.MethodPost, path, `{"name": "old", "scopes": ["ingest"]}`, 201)
		f.secret = security.GenerateSecret()
		authorizer := f.startAuthorizer(vfs.NewMem())
		f.request(authorizer, http.MethodPost, path, `{"name": "new", "scopes": ["ingest"]}`, 201)
		f.request(authorizer, http.MethodPost, path, `{"name": "short", "scopes": ["ingest"], "lifetime": "1s"}`, 201)
		f.request(authorizer, http.MethodDelete, path+"/"+ID(1).String(), "", 200)
		_, err := control.Call(t.Context(), f.client, createMethod, &changeRequest{Claims: Claims{ID: 2, Name: "version 1"}})
		require.NoError(t, err)
		time.Sleep(time.Second)

		var list listResponse
		require.NoError(t, json.Unmarshal(f.request(authorizer, http.MethodGet, path, "", 200), &list))
		actual := map[string]State{}
		for _, info := range list.Tokens {
			actual[info.Name] = info.State
		}
		expected := map[string]State{"old": StateSecretChanged, "new": StateValid, "short": StateExpired, "": StateRevoked, "version 1": StateUnverified}
		if !maps.Equal(actual, expected) {
			t.Errorf("states = %v, expected %v", actual, expected)
		}
	})
}

func TestMonitorKeepsTheEarliestExpiries(t *testing.T) {
	m, now := newMonitor(platform.NewSystemEnv(), nil), time.Now()
	for index := range 101 {
		rank := index * 37 % 101
		m.recordToken(Claims{ID: ID(rank), ExpiresAt: now.Add(time.Duration(rank) * time.Hour)})
	}
	for id := range ID(maxExpiryCount) {
		if _, isKept := m.expiries[id]; !isKept || len(m.expiries) != maxExpiryCount {
			t.Fatalf("expiries = %v, expected the first %d tokens", m.expiries, maxExpiryCount)
		}
	}
}
