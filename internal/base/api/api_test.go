package api

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/status"
)

// scopeAuthorizer accepts the name of a scope as its token.
type scopeAuthorizer struct{}

func (scopeAuthorizer) Authorize(token string, scope Scope) (string, error) {
	if token != string(scope) {
		return "", status.Errorf(status.PermissionDenied, "wrong scope")
	}
	return "holder", nil
}

func newTestMux(config Config) *Mux {
	mux := NewMux(config)
	writeCaller := func(w http.ResponseWriter, r *http.Request) error {
		return WriteJSON(w, http.StatusOK, GetCaller(r.Context()))
	}
	mux.Handle("GET /public", ScopeNone, writeCaller)
	mux.Handle("GET /records", ScopeQuery, writeCaller)
	mux.Handle("POST /records", ScopeErase, writeCaller)
	mux.Handle("GET /api/v1/items", ScopeQuery, writeCaller, "state")
	mux.Handle("POST /api/v1/items", ScopeErase, writeCaller)
	mux.Handle("GET /failure", ScopeNone, func(http.ResponseWriter, *http.Request) error {
		return &status.Error{Code: status.NotLeader, Message: "m", Leader: 3, LeaderAddress: "n3:4319"}
	})
	mux.Handle("GET /truncated", ScopeNone, func(w http.ResponseWriter, _ *http.Request) error {
		_, _ = w.Write(make([]byte, 100_000))
		return errors.New("read failed")
	})
	return mux
}

func TestMuxAnswers(t *testing.T) {
	secured, dev := Config{Authorizer: scopeAuthorizer{}}, Config{Dev: true}
	for _, test := range []struct {
		name           string
		config         Config
		request        string
		header         map[string]string
		expectedStatus int
		expectedText   string
	}{
		{"public", secured, "GET http://example/public", nil, 200, "Cache-Control: no-store"},
		{"missing token", secured, "GET http://example/records", nil, 401, "Www-Authenticate: Bearer"},
		{"other scheme", secured, "GET http://example/records", map[string]string{"Authorization": "Basic query"}, 401, `"unauthenticated"`},
		{"wrong scope", secured, "POST http://example/records", map[string]string{"Authorization": "Bearer query"}, 403, `"permission_denied"`},
		{"right scope", secured, "GET http://example/records", map[string]string{"Authorization": "bearer query"}, 200, `"holder"`},
		{"zero config", Config{}, "GET http://localhost/records", map[string]string{"Authorization": "Bearer query"}, 401, `"unauthenticated"`},
		{"unknown path", secured, "GET http://example/other", nil, 404, `{"error":{"code":"not_found"`},
		{"unknown method", secured, "DELETE http://example/records", nil, 405, "Allow: GET, POST"},
		{"retry delay", secured, "GET http://example/failure", nil, 503, "Retry-After: 1"},
		{"internal code", secured, "GET http://example/failure", nil, 503, `{"error":{"code":"unavailable","message":"m"}}`},
		{"dev", dev, "POST http://127.0.0.1:4318/records", nil, 200, `"dev"`},
		{"known parameter", dev, "GET http://localhost/api/v1/items?state=a", nil, 200, `"dev"`},
		{"unknown parameter", dev, "GET http://localhost/api/v1/items?stat=a", nil, 400, "expected one of state"},
		{"repeated parameter", dev, "GET http://localhost/api/v1/items?state=a&state=b", nil, 400, "occurs 2 times"},
		{"malformed parameter", dev, "GET http://localhost/api/v1/items?state=a;b", nil, 400, "not URL-encoded"},
		{"parameter instead of a field", dev, "POST http://localhost/api/v1/items?dry_run=true", nil, 400, "takes no query parameters"},
		{"parameter of a probe", dev, "GET http://localhost/public?probe=1", map[string]string{"X-Scope-OrgID": "maps"}, 200, ""},
		{"other tenant", dev, "GET http://localhost/records", map[string]string{"X-Scope-OrgID": "maps"}, 400, "does not separate tenants"},
		{"default tenant", dev, "GET http://localhost/records", map[string]string{"X-Scope-OrgID": "fake"}, 200, `"dev"`},
		{"own tenant", Config{Dev: true, TenantID: "maps"}, "GET http://localhost/records", map[string]string{"X-Scope-OrgID": "maps"}, 200, `"dev"`},
		{"dev on IPv6", dev, "POST http://[::1]:4318/records", nil, 200, `"dev"`},
		{"dev with foreign host", dev, "GET http://localhost.example/public", nil, 403, "Host header"},
		{"dev from console", dev, "POST http://localhost:1/records", map[string]string{"Origin": "http://localhost:1"}, 200, `"dev"`},
		{"dev from other port", dev, "POST http://localhost:1/records", map[string]string{"Origin": "http://localhost:2"}, 403, "cross-site"},
		{"dev cross-site read", dev, "GET http://localhost/records", map[string]string{"Sec-Fetch-Site": "cross-site", "Sec-Fetch-Mode": "navigate"}, 403, "cross-site"},
		{"dev link to public page", dev, "GET http://localhost/public", map[string]string{"Sec-Fetch-Site": "cross-site", "Sec-Fetch-Mode": "navigate"}, 200, "nosniff"},
	} {
		t.Run(test.name, func(t *testing.T) {
			method, url, _ := strings.Cut(test.request, " ")
			request, recorder := httptest.NewRequest(method, url, nil), httptest.NewRecorder()
			for name, value := range test.header {
				request.Header.Set(name, value)
			}
			newTestMux(test.config).ServeHTTP(recorder, request)
			var text strings.Builder
			_ = recorder.Header().Write(&text)
			text.WriteString(recorder.Body.String())
			if recorder.Code != test.expectedStatus || !strings.Contains(text.String(), test.expectedText) {
				t.Fatalf("answer = %d %s, expected %d with %s", recorder.Code, text.String(), test.expectedStatus, test.expectedText)
			}
		})
	}
}

func TestErrorAfterFirstWriteAbortsConnection(t *testing.T) {
	server := httptest.NewServer(newTestMux(Config{}))
	defer server.Close()
	response, err := server.Client().Get(server.URL + "/truncated")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if _, err := io.ReadAll(response.Body); err == nil {
		t.Fatal("a truncated body ended without an error")
	}
}

func TestDecodeJSONNamesTheCauseAndNoValue(t *testing.T) {
	for body, expectedMessage := range map[string]string{
		``:                         "empty",
		`{"limit": 1`:              "ends inside",
		`{"limit": r-4711}`:        "not valid JSON at byte",
		`{"limit": "r-4711"}`:      "field limit must be an integer",
		`{"limit": 4711.5}`:        "field limit must be an integer",
		`{"start": "r-4711"}`:      "RFC 3339",
		`{"start": 4711}`:          "RFC 3339",
		`{"limits": 1}`:            `unknown field "limits"`,
		`{"r-4711": 1}`:            "unknown field",
		`{"a4711a": 1}`:            "unknown field",
		`["r-4711"]`:               "the body must be an object",
		`{} "r-4711"`:              "after its JSON value",
		strings.Repeat(" ", 200):   "exceeds 100 bytes",
		`{"limit": 1, "any": 1.0}`: "",
	} {
		var value struct {
			Limit int       `json:"limit"`
			Start time.Time `json:"start"`
			Any   any       `json:"any"`
		}
		err := DecodeJSON(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)), 100, &value)
		if (err == nil) != (expectedMessage == "") || (err != nil && (!strings.Contains(err.Error(), expectedMessage) || strings.Contains(err.Error(), "4711"))) {
			t.Errorf("DecodeJSON(%q) = %v, expected %q and no value", body, err, expectedMessage)
		}
	}
}
