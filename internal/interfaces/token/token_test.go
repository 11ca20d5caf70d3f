package token

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/roles/audit"
	"github.com/torvik/tombline/internal/testsupport/controltest"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

const cachePath = "/revocations"

type fixture struct {
	t       *testing.T
	network *simnet.Network
	client  *control.Client
	secret  security.Secret

	revocationsChanged platform.Notifier
}

func runFixture(t *testing.T, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, network: simnet.New(1), secret: security.GenerateSecret()}
		f.client = controltest.Start(t, f.network, RegisterService, audit.RegisterService)
		test(t, f)
	})
}

// startAuthorizer gives the new Authorizer time for its first refresh.
func (f *fixture) startAuthorizer(fs vfs.FS) *Authorizer {
	env := platform.NewSystemEnv()
	env.FS = fs
	authorizer := NewAuthorizer(env, f.secret, f.client, f.revocationsChanged.Changed, cachePath)
	f.t.Cleanup(func() { _ = authorizer.Close() })
	time.Sleep(5 * time.Second)
	return authorizer
}

func (f *fixture) sign(lifetime time.Duration, scopes ...api.Scope) string {
	claims, err := NewClaims("holder", scopes, time.Now(), lifetime)
	if err != nil {
		f.t.Fatal(err)
	}
	return NewSigner(f.secret).Sign(claims)
}

// requireResult expects success if expected is empty.
func requireResult(t *testing.T, authorizer *Authorizer, token string, scope api.Scope, expected status.Code) {
	t.Helper()
	caller, err := authorizer.Authorize(token, scope)
	if (expected == "" && (err != nil || caller == "")) || (expected != "" && !status.Is(err, expected)) {
		t.Fatalf("Authorize(%s) = %q, %v, expected code %q", scope, caller, err, expected)
	}
}

func (f *fixture) request(authorizer *Authorizer, method, path, body string, expectedStatus int) []byte {
	f.t.Helper()
	mux, recorder := api.NewMux(api.Config{Authorizer: authorizer}), httptest.NewRecorder()
	authorizer.Register(mux)
	audit.NewClient(f.client).Register(mux)
	request := httptest.NewRequest(method, path, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+f.sign(0, api.ScopeAdmin))
	if mux.ServeHTTP(recorder, request); recorder.Code != expectedStatus {
		f.t.Fatalf("%s %s %s = %d %s, expected %d", method, path, body, recorder.Code, recorder.Body, expectedStatus)
	}
	return recorder.Body.Bytes()
}

func TestScopesAndExpiry(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		authorizer := f.startAuthorizer(vfs.NewMem())
		for _, granted := range api.AllScopes {
			token := f.sign(0, granted)
			requireResult(t, authorizer, token, api.ScopeAny, "")
			for _, scope := range api.AllScopes {
				requireResult(t, authorizer, token, scope, map[bool]status.Code{false: status.PermissionDenied}[scope == granted])
			}
		}
		token := f.sign(time.Minute, api.ScopeQuery)
		requireResult(t, authorizer, token, api.ScopeQuery, "")
		time.Sleep(time.Minute)
		requireResult(t, authorizer, token, api.ScopeQuery, status.Unauthenticated)

		f.secret = security.GenerateSecret()
		requireResult(t, authorizer, f.sign(0, api.ScopeQuery), api.ScopeQuery, status.Unauthenticated)
	})
}

func TestRevocationSurvivesRestartWithoutControllers(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		disk := vfs.NewCrashableMem()
		serving, other := f.startAuthorizer(vfs.NewMem()), f.startAuthorizer(disk)
		var created Created
		if err := json.Unmarshal(f.request(serving, http.MethodPost, "/api/v1/tokens", `{"name": "gateway", "scopes": ["ingest"], "lifetime": "24h"}`, 201), &created); err != nil {
			t.Fatal(err)
		}
		requireResult(t, other, created.Token, api.ScopeIngest, "")
		for range 2 {
			f.request(serving, http.MethodDelete, "/api/v1/tokens/"+created.ID.String(), "", 200)
		}
		requireResult(t, serving, created.Token, api.ScopeIngest, status.Unauthenticated)
		time.Sleep(refreshInterval * 8 / 5)
		requireResult(t, other, created.Token, api.ScopeIngest, status.Unauthenticated)

		list, events := f.request(serving, http.MethodGet, "/api/v1/tokens", "", 200), f.request(serving, http.MethodGet, "/api/v1/audit", "", 200)
		if !bytes.Contains(list, []byte(`"revoked_by":"holder"`)) || bytes.Count(events, []byte(created.ID.String())) != 2 || bytes.Contains(append(list, events...), []byte(prefix)) {
			t.Errorf("list = %s, events = %s, expected one creation, one revocation and no token", list, events)
		}

		f.network.Isolate(controltest.ControllerHost)
		valid := f.sign(0, api.ScopeIngest)
		restarted, empty := f.startAuthorizer(disk.CrashClone(vfs.CrashCloneCfg{})), f.startAuthorizer(vfs.NewMem())
		requireResult(t, restarted, valid, api.ScopeIngest, "")
		requireResult(t, restarted, created.Token, api.ScopeIngest, status.Unauthenticated)
		requireResult(t, empty, created.Token, api.ScopeIngest, status.Unavailable)

		f.network.Heal()
		time.Sleep(2 * callTimeout)
		requireResult(t, empty, valid, api.ScopeIngest, "")
		requireResult(t, empty, created.Token, api.ScopeIngest, status.Unauthenticated)
	})
}

func TestAnnouncedRevocationIsReadBeforeTheNextRefresh(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		serving, other := f.startAuthorizer(vfs.NewMem()), f.startAuthorizer(vfs.NewMem())
		for range 3 {
			token := f.sign(0, api.ScopeIngest)
			claims, err := NewSigner(f.secret).Verify(token)
			if err != nil {
				t.Fatal(err)
			}
			f.request(serving, http.MethodDelete, "/api/v1/tokens/"+claims.ID.String(), "", 200)
			f.revocationsChanged.Notify()
			time.Sleep(refreshInterval / 20)
			requireResult(t, other, token, api.ScopeIngest, status.Unauthenticated)
		}
	})
}

func TestInvalidRequests(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		authorizer := f.startAuthorizer(vfs.NewMem())
		for _, body := range []string{
			`{"scopes": ["query"]}`, `{"name": "a\nb", "scopes": ["query"]}`, `{"name": "a"}`, `{"name": "a", "scopes": ["any"]}`,
			`{"name": "a", "scopes": ["query"], "lifetime": "-1h"}`, `{"name": "a", "scopes": ["query"], "lifetime": "soon"}`,
		} {
			f.request(authorizer, http.MethodPost, "/api/v1/tokens", body, 400)
		}
		f.request(authorizer, http.MethodDelete, "/api/v1/tokens/12", "", 400)
	})
}

// goldenToken has goldenClaims under the all-zero signing key.
const goldenToken = "tombline1_AAAAAAAAAAEAAAAAgAAAABFhFXTMXR8FiaQMPQKjxhgvUg"

var goldenClaims = Claims{ID: 1, Name: "a", Scopes: []api.Scope{api.ScopeIngest, api.ScopeAdmin}, ExpiresAt: time.Unix(1<<31, 0).UTC()}

func TestTokenFormat(t *testing.T) {
	boundClaims := goldenClaims
	boundClaims.OriginID, boundClaims.IssuedAt = 7, time.Unix(1<<30, 0).UTC()
	const boundToken = "tombline2_AAAAAAAAAAcAAAAAQAAAAAAAAAAAAAABAAAAAIAAAAARYeJaZzTGqkOBNbO7CG8CuUw"
	if token := (Signer{}).Sign(boundClaims); token != boundToken {
		t.Fatalf("Sign() = %s, expected %s", token, boundToken)
	}
	for token, expected := range map[string]Claims{goldenToken: goldenClaims, boundToken: boundClaims} {
		if claims, err := (Signer{}).Verify(token); err != nil || !reflect.DeepEqual(claims, expected) {
			t.Errorf("Verify(%s) = %+v, %v, expected %+v", token, claims, err, expected)
		}
		for index := range token {
			// XOR 3 exchanges the digits of the two versions.
			for _, damaged := range []string{token[:index], token[:index] + string(token[index]^1) + token[index+1:], token[:index] + string(token[index]^3) + token[index+1:]} {
				if _, err := (Signer{}).Verify(damaged); err == nil {
					t.Errorf("Verify accepted the damaged token %s", damaged)
				}
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(goldenToken))
	f.Add(encodeCache(&revocationList{Version: 1, IDs: []ID{2, 3}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if claims, err := (Signer{}).Verify(string(data)); err == nil && !reflect.DeepEqual(claims, goldenClaims) {
			t.Errorf("Verify accepted the unsigned claims %+v", claims)
		}
		if list, err := decodeCache(data); err == nil && data[len(cacheMagic)] == cacheVersion && !bytes.Equal(encodeCache(list), data) {
			t.Errorf("cache %x decodes to %+v, which has another encoding", data, list)
		}
	})
}

func BenchmarkAuthorize(b *testing.B) {
	authorizer := &Authorizer{env: platform.NewSystemEnv()}
	authorizer.monitor = newMonitor(authorizer.env, authorizer.isRevoked)
	authorizer.revoked.Store(new(revocationList))
	for b.Loop() {
		if _, err := authorizer.Authorize(goldenToken, api.ScopeIngest); err != nil {
			b.Fatal(err)
		}
	}
}
