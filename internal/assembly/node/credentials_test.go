package node

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/interfaces/token"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestTokenExpiriesAndRefusalsAreExported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		expectSample := func(host string, isExpected bool, sample string) {
			t.Helper()
			if _, metrics := c.sendRequest(host, http.MethodGet, "/metrics", "", http.StatusOK); strings.Contains(string(metrics), sample+"\n") != isExpected {
				t.Errorf("node %s exports %s: %t, expected %t", host, sample, !isExpected, isExpected)
			}
		}
		formatExpiry := func(claims token.Claims) string {
			return fmt.Sprintf(`tombline_token_expiry_timestamp_seconds{id="%s"} %g`, claims.ID, float64(claims.ExpiresAt.Unix()))
		}
		_, body := c.sendRequest("a", http.MethodPost, "/api/v1/tokens", `{"name": "unused", "scopes": ["ingest"], "lifetime": "1h"}`, http.StatusCreated)
		listed, adminToken := decodeJSON[token.Created](t, body), c.token
		offline, err := token.NewClaims("gateway", []api.Scope{api.ScopeIngest}, time.Now(), time.Minute)
		require.NoError(t, err)
		offlineToken := token.NewSigner(c.first.Secret).Sign(offline)

		c.token = offlineToken
		c.sendRequest("member", http.MethodPost, "/v1/traces", testSpan, http.StatusOK)
		c.sendRequest("member", http.MethodPost, "/api/v1/count", "", http.StatusForbidden)
		expectSample("member", true, formatExpiry(offline))
		expectSample("member", true, `tombline_auth_refusals_total{reason="scope",scope="query"} 1`)
		time.Sleep(90 * time.Second)
		expectSample("member", false, formatExpiry(offline))
		expectSample("b", true, formatExpiry(listed.Claims))
		c.token = adminToken
		c.sendRequest("b", http.MethodDelete, "/api/v1/tokens/"+listed.ID.String(), "", http.StatusOK)
		expectSample("b", false, formatExpiry(listed.Claims))

		for reason, refusedToken := range map[string]string{"expired": offlineToken, "revoked": listed.Token, "invalid": "other", "missing": ""} {
			c.token = refusedToken
			c.sendRequest("b", http.MethodPost, "/v1/traces", testSpan, http.StatusUnauthorized)
			expectSample("b", true, fmt.Sprintf(`tombline_auth_refusals_total{reason=%q,scope="ingest"} 1`, reason))
		}
		c.token = adminToken
		c.sendRequest("b", http.MethodPost, "/v1/traces/v1/traces", testSpan, http.StatusNotFound)
		expectSample("b", true, `tombline_auth_refusals_total{reason="path",scope="ingest"} 1`)
	})
}

func TestCertificateExpiryIsLoggedAndExported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "server.pem")
		writeCertificate := func(notAfter time.Time) {
			publicKey, privateKey, err := ed25519.GenerateKey(nil)
			require.NoError(t, err)
			template := &x509.Certificate{NotBefore: time.Unix(0, 0), NotAfter: notAfter}
			certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
			require.NoError(t, err)
			key, err := x509.MarshalPKCS8PrivateKey(privateKey)
			require.NoError(t, err)
			content := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
			require.NoError(t, os.WriteFile(path, append(content, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
		}
		var log strings.Builder
		registry, past, future := prometheus.NewRegistry(), time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
		n := &node{Options: Options{CertificateFile: path, KeyFile: path}, env: platform.Env{Metrics: registry, Logger: slog.New(slog.NewTextHandler(&log, nil))}}
		writeCertificate(past)
		if _, err := n.newClientTLSConfig(); err != nil || !strings.Contains(log.String(), "expired at") {
			t.Fatalf("error = %v and log = %q, expected no error and a logged expiry", err, log.String())
		}
		for _, step := range []struct{ written, expected time.Time }{{past, past}, {future, future}, {past, future}} {
			writeCertificate(step.written)
			time.Sleep(time.Minute)
			families, err := registry.Gather()
			if err != nil || len(families) != 1 || families[0].GetMetric()[0].GetGauge().GetValue() != float64(step.expected.Unix()) {
				t.Errorf("metrics = %v, %v after writing the expiry %s, expected %s", families, err, step.written, step.expected)
			}
		}
	})
}

func TestDefaultCertificateNamesTheLoadBalancer(t *testing.T) {
	path := filepath.Join(t.TempDir(), "config.yaml")
	require.NoError(t, os.WriteFile(path, []byte("tls_names: [telemetry.example, 192.0.2.7]"), 0o600))
	settings, err := config.Load(path)
	require.NoError(t, err)
	n := newNode(platform.Env{}, Options{Secret: security.GenerateSecret(), Config: settings, HTTPAdvertise: "a:4318", GRPCAdvertise: "a:4317"})
	tlsConfig, err := n.newClientTLSConfig()
	require.NoError(t, err)
	certificate, err := x509.ParseCertificate(tlsConfig.Certificates[0].Certificate[0])
	require.NoError(t, err)
	for _, host := range []string{"a", "telemetry.example", "192.0.2.7"} {
		require.NoError(t, certificate.VerifyHostname(host))
	}
}
