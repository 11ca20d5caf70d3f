package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/interfaces/token"
	"github.com/torvik/tombline/internal/testsupport/simnet"
)

// publicRoutes lists every route that may be served without a token.
var publicRoutes = []string{"GET /healthz", "GET /readyz", "GET /metrics", "GET /api/v1/receipt-key", "GET /{$}", "GET /console/{file...}"}

// startSecuredNode runs a node that joins the controllers a, b and c, until t ends.
func startSecuredNode(t *testing.T, network *simnet.Network, name string, roles []cluster.Role, secret security.Secret, edits ...func(*Options)) *node {
	settings := config.Default()
	settings.Join = []string{"a:4319", "b:4319", "c:4319"}
	options := Options{
		Name: name, Roles: roles, DataDirectory: "/data", Secret: secret, Config: settings,
		GRPCListen: name + ":4317", HTTPListen: name + ":4318", PeerListen: name + ":4319",
		GRPCAdvertise: name + ":4317", HTTPAdvertise: name + ":4318", PeerAdvertise: name + ":4319",
	}
	for _, edit := range edits {
		edit(&options)
	}
	n := newNode(network.AddHost(name).NewEnv(vfs.NewMem()), options)
	stopped := make(chan error)
	go func() {
		if err := n.run(t.Context()); t.Context().Err() == nil {
			t.Errorf("node %s stopped: %v", name, err)
		}
		stopped <- n.close()
	}()
	t.Cleanup(func() {
		if err := <-stopped; err != nil {
			t.Errorf("close node %s: %v", name, err)
		}
	})
	return n
}

// newTLSClient returns a client on a new host of network that trusts the authority of secret.
func newTLSClient(t *testing.T, network *simnet.Network, secret security.Secret) *http.Client {
	authority, err := secret.EncodeAuthority()
	if err != nil {
		t.Fatal(err)
	}
	roots, host := x509.NewCertPool(), network.AddHost("client")
	roots.AppendCertsFromPEM(authority)
	client := &http.Client{Transport: &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: roots},
		DialContext:     func(ctx context.Context, _, address string) (net.Conn, error) { return host.Dial(ctx, address) },
	}}
	t.Cleanup(client.CloseIdleConnections)
	return client
}

func TestClusterRefusesMissingCredentials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, secret := simnet.New(1), security.GenerateSecret()
		first := startSecuredNode(t, network, "a", cluster.AllRoles, secret)
		startSecuredNode(t, network, "b", cluster.AllRoles, secret)
		startSecuredNode(t, network, "c", cluster.AllRoles, secret)
		startSecuredNode(t, network, "member", []cluster.Role{cluster.RoleQuery}, secret)
		startSecuredNode(t, network, "foreign", []cluster.Role{cluster.RoleQuery}, security.GenerateSecret())
		time.Sleep(time.Minute)

		client := newTLSClient(t, network, secret)
		// send uses a token with scopes, or none if scopes is empty.
		send := func(method, url string, scopes []api.Scope) (int, string) {
			request, _ := http.NewRequestWithContext(t.Context(), method, url, nil)
			if claims, err := token.NewClaims("test", scopes, time.Now(), 0); err == nil {
				request.Header.Set("Authorization", "Bearer "+token.NewSigner(secret).Sign(claims))
			}
			response, err := client.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body)
			return response.StatusCode, string(body)
		}

		if code, body := send(http.MethodGet, "https://a:4318/api/v1/cluster", api.AllScopes); !strings.Contains(body, `"member"`) || strings.Contains(body, "foreign") {
			t.Fatalf("cluster = %d %s, expected the node with the secret and not the one without", code, body)
		}
		if code, _ := send(http.MethodGet, "http://a:4318/api/v1/cluster", api.AllScopes); code != http.StatusBadRequest {
			t.Errorf("a plaintext request has status %d, expected 400", code)
		}
		wildcard := regexp.MustCompile(`\{[^}]*\}`)
		for _, route := range first.mux.ListRoutes() {
			if route.Scope == api.ScopeNone {
				if !slices.Contains(publicRoutes, route.Pattern) {
					t.Errorf("route %s needs no token, and is not in publicRoutes", route.Pattern)
				}
				continue
			}
			method, path, hasMethod := strings.Cut(wildcard.ReplaceAllString(route.Pattern, "0"), " ")
			if !hasMethod {
				method, path = http.MethodGet, method
			}
			url := "https://a:4318" + path
			if code, _ := send(method, url, nil); code != http.StatusUnauthorized {
				t.Errorf("route %s without a token has status %d, expected 401", route.Pattern, code)
			}
			otherScopes := slices.DeleteFunc(slices.Clone(api.AllScopes), func(scope api.Scope) bool { return scope == route.Scope })
			if code, _ := send(method, url, otherScopes); (code == http.StatusForbidden) == (route.Scope == api.ScopeAny) {
				t.Errorf("route %s of scope %s has status %d with the scopes %v", route.Pattern, route.Scope, code, otherScopes)
			}
			if code, body := send(method, url, api.AllScopes); code == http.StatusUnauthorized || code == http.StatusForbidden {
				t.Errorf("route %s with every scope = %d %s, expected access", route.Pattern, code, body)
			}
		}
	})
}
