package cli

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/interfaces/token"
)

func requireCredentialCommand(t *testing.T, expectedExitCode int, arguments ...string) string {
	t.Helper()
	var stdout, stderr strings.Builder
	if exitCode := Run(t.Context(), NewRootCommand(), arguments, &stdout, &stderr); exitCode != expectedExitCode {
		t.Fatalf("%q exited with %d and %q, expected %d", arguments, exitCode, stderr.String(), expectedExitCode)
	}
	return stdout.String()
}

func TestInitAndOfflineToken(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "credentials")
	secretPath, tokenPath := filepath.Join(directory, "cluster.secret"), filepath.Join(directory, "gateway.token")
	requireCredentialCommand(t, 0, "init", "--dir", directory)
	secret, err := security.LoadSecret(secretPath)
	if err != nil {
		t.Fatal(err)
	}
	if output := requireCredentialCommand(t, 0, "init", "--dir", directory); strings.Count(output, "kept") != 2 {
		t.Errorf("a second init printed %q, expected it to keep the secret and the token", output)
	}

	create := []string{"token", "create", "--secret-file", secretPath, "--name", "gateway", "--scopes", "query,ingest"}
	printed := strings.TrimSpace(requireCredentialCommand(t, 0, create...))
	if claims, err := token.NewSigner(secret).Verify(printed); err != nil || token.FormatScopes(claims.Scopes) != "ingest,query" {
		t.Errorf("the printed token has claims %+v and error %v, expected two scopes", claims, err)
	}
	if output := requireCredentialCommand(t, 0, append(create, "--json", "--output", tokenPath)...); strings.Contains(output, `"token"`) {
		t.Errorf("with --output the command printed %s, expected no token", output)
	}
	if info, err := os.Stat(tokenPath); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("os.Stat() = %v, %v, expected mode 0600", info, err)
	}
	requireCredentialCommand(t, exitFailure, append(create, "--output", tokenPath)...)
	requireCredentialCommand(t, exitUsage, append(create, "--scopes", "everything")...)
}

func TestTokenCommandsUseTheFilesOfInit(t *testing.T) {
	directory := t.TempDir()
	requireCredentialCommand(t, 0, "init", "--dir", directory)
	tokenPath := filepath.Join(directory, "admin.token")
	secret, _ := security.LoadSecret(filepath.Join(directory, "cluster.secret"))
	adminToken, _ := client.ReadTokenFile(tokenPath)
	claims, err := token.NewSigner(secret).Verify(adminToken)
	if err != nil {
		t.Fatal(err)
	}
	responses := map[string]any{
		"POST " + tokensPath: token.Created{Token: "created-token"},
		"GET " + tokensPath:  map[string]any{"tokens": []token.Info{{Claims: claims}}},
		"DELETE " + tokensPath + "/" + claims.ID.String(): token.Info{Claims: claims},
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reply, isKnown := responses[r.Method+" "+r.URL.Path]
		if !isKnown || r.Header.Get("Authorization") != "Bearer "+adminToken {
			t.Errorf("%s %s is unknown or lacks the admin token", r.Method, r.URL.Path)
		}
		_ = api.WriteJSON(w, http.StatusOK, reply)
	}))
	if server.TLS, err = secret.NewServerTLSConfig(nil); err != nil {
		t.Fatal(err)
	}
	server.StartTLS()
	defer server.Close()

	for expectedOutput, arguments := range map[string][]string{
		"created-token\n":                     {"create", "--name", "a", "--scopes", "query"},
		"ingest,query,export,erase,admin":     {"list"},
		"Revoked token " + claims.ID.String(): {"revoke", tokenPath},
	} {
		common := []string{"token", "--url", server.URL, "--ca-file", filepath.Join(directory, "ca.pem"), "--token-file", tokenPath}
		if output := requireCredentialCommand(t, 0, append(common, arguments...)...); !strings.Contains(output, expectedOutput) {
			t.Errorf("token %q printed %q, expected %q", arguments, output, expectedOutput)
		}
	}
}
