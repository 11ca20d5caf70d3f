package machinecheck

import (
	"context"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/testsupport/require"
)

const (
	confirmation   = `{"node_id":"000000000000002a","machine_terminated":true,"disk_destroyed":true,"evidence":"volume 7 deleted"}`
	encodedRequest = `{"node_id":"000000000000002a","name":"n4; $(exit 1)","zone":"a","peer_address":"n4.example:4319","is_replaced":false}`
	// mockArgument makes the test binary the command of the operator.
	mockArgument = "mock $HOME *"
)

var request = Request{NodeID: 42, Name: "n4; $(exit 1)", Zone: "a", PeerAddress: "n4.example:4319"}

func TestMain(m *testing.M) {
	if len(os.Args) != 3 || os.Args[1] != mockArgument {
		os.Exit(m.Run())
	}
	if input, _ := io.ReadAll(os.Stdin); string(input) == encodedRequest {
		fmt.Println(confirmation)
	}
	switch os.Args[2] {
	case "fail":
		fmt.Fprint(os.Stderr, "access denied")
		os.Exit(3)
	case "hang":
		time.Sleep(time.Hour)
	case "pad":
		fmt.Print(strings.Repeat(" ", 1<<20))
	}
}

func TestOnlyAnUnambiguousResponseConfirms(t *testing.T) {
	replace := func(old, replacement string) string { return strings.Replace(confirmation, old, replacement, 1) }
	if actual, err := parseResponse([]byte(strings.ReplaceAll(confirmation, ",", ",\r\n  ")), 42); actual != confirmation || err != nil {
		t.Errorf("parseResponse() = %q, %v, expected the compact confirmation", actual, err)
	}
	for _, denial := range []string{replace(`terminated":true`, `terminated":false`), replace(`destroyed":true`, `destroyed":false`)} {
		if actual, err := parseResponse([]byte(denial), 42); actual != "" || err != nil {
			t.Errorf("parseResponse(%s) = %q, %v, expected a denial", denial, actual, err)
		}
	}
	for _, unclear := range []string{
		"", "true", "null", "{}", "[" + confirmation + "]", confirmation + confirmation, confirmation[:len(confirmation)-1],
		replace("2a", "2b"), replace(`"000000000000002a"`, "42"), replace(`"000000000000002a"`, "[]"), replace("true", `"true"`), replace("true", "1"), replace("true", "null"),
		replace("disk_destroyed", "Disk_Destroyed"), replace("{", `{"disk_destroyed":false,`), replace("{", `{"error":"stale cache",`),
		replace("volume 7 deleted", " "), replace("evidence", "comment"), replace("7", "\xff"), replace("7", strings.Repeat("7", maxResponseBytes)),
	} {
		if actual, err := parseResponse([]byte(unclear), 42); actual != "" || err == nil {
			t.Errorf("parseResponse(%s) = %q, %v, expected an error", unclear, actual, err)
		}
	}
}

func FuzzParseResponse(f *testing.F) {
	f.Add([]byte(confirmation))
	f.Fuzz(func(t *testing.T, response []byte) {
		if actual, _ := parseResponse(response, 42); actual != "" && (strings.Count(actual, ":true") < 2 || len(actual) > maxResponseBytes) {
			t.Fatalf("parseResponse(%q) confirms", response)
		}
	})
}

// requireOutcome requires a confirmation if expectedCause is empty, and otherwise an error with it.
func requireOutcome(t *testing.T, config Config, expectedCause string) {
	t.Helper()
	if config.Interval, config.Timeout = time.Second, time.Minute; expectedCause == "timeout" {
		config.Timeout = 200 * time.Millisecond
	}
	require.NoError(t, config.Validate())
	actual, err := config.Check(t.Context(), request)
	if expectedCause == "" && (actual != confirmation || err != nil) || expectedCause != "" && (actual != "" || !strings.Contains(fmt.Sprint(err), expectedCause)) {
		t.Errorf("Check() with %+v = %q, %v, expected the cause %q", config, actual, err, expectedCause)
	}
	if text := fmt.Sprint(err, config.DescribeSource()); strings.Contains(text, "credential") {
		t.Errorf("the error or the source holds the query of the URL: %s", text)
	}
}

func TestCommandConfirmsOnlyWithExitCodeZero(t *testing.T) {
	program, err := os.Executable()
	require.NoError(t, err)
	for mode, expectedCause := range map[string]string{"confirm": "", "fail": `exit status 3, standard error "access denied"`, "hang": "timeout", "pad": "more than 1024 bytes"} {
		requireOutcome(t, Config{Command: []string{program, mockArgument, mode}}, expectedCause)
	}
	requireOutcome(t, Config{Command: []string{filepath.Join(t.TempDir(), "absent")}}, "no such file")
}

func TestURLConfirmsOnlyWithStatus200(t *testing.T) {
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch body, _ := io.ReadAll(r.Body); {
		case r.Header.Get("Authorization") != "Bearer token-1" || string(body) != encodedRequest:
			w.WriteHeader(http.StatusForbidden)
		case r.URL.Path == "/redirect":
			http.Redirect(w, r, "/confirm", http.StatusTemporaryRedirect)
		case r.URL.Path == "/pending":
			w.WriteHeader(http.StatusAccepted)
		case r.URL.Path == "/hang":
			<-r.Context().Done()
		}
		_, _ = io.WriteString(w, confirmation)
	})
	server, untrustedServer := httptest.NewServer(handler), httptest.NewTLSServer(handler)
	defer server.Close()
	defer untrustedServer.Close()
	tokenFile := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenFile, []byte("\ufefftoken-1\r\n"), 0o600))
	for url, expectedCause := range map[string]string{
		server.URL + "/confirm": "", server.URL + "/redirect": "307", server.URL + "/pending": "202", server.URL + "/hang": "timeout", untrustedServer.URL + "/confirm": "certificate",
	} {
		requireOutcome(t, Config{URL: url + "?key=credential", TokenFile: tokenFile}, expectedCause)
	}
	requireOutcome(t, Config{URL: server.URL}, "403")
	requireOutcome(t, Config{URL: server.URL, TokenFile: tokenFile + ".absent"}, "token_file")
}

func TestTimeoutEndsTheChildrenOfTheCommand(t *testing.T) {
	// The child holds the only writing end of the FIFO, so the read ends when the child does.
	path := filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		config := Config{Command: []string{"sh", "-c", `sleep 60 >"$0"; true`, path}}
		_, _ = config.runCommand(ctx, nil)
	}()
	fifo, err := os.Open(path)
	require.NoError(t, err)
	defer fifo.Close()
	cancel()
	result := make(chan error, 1)
	go func() {
		_, err := io.ReadAll(fifo)
		result <- err
	}()
	select {
	case err := <-result:
		require.NoError(t, err)
	case <-time.After(30 * time.Second):
		t.Error("the child of the command is still running")
	}
}

func TestCertificateFileReplacesTheRootsOfTheSystem(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, confirmation) }))
	defer server.Close()
	systemDirectory, otherPath := t.TempDir(), filepath.Join(t.TempDir(), "other.pem")
	serverPath := filepath.Join(systemDirectory, "server.pem")
	require.NoError(t, os.WriteFile(serverPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	require.NoError(t, os.WriteFile(otherPath, nil, 0o600))
	t.Setenv("SSL_CERT_DIR", systemDirectory)
	t.Setenv("SSL_CERT_FILE", otherPath)
	requireOutcome(t, Config{URL: server.URL}, "certificate")
	t.Setenv("SSL_CERT_FILE", serverPath)
	requireOutcome(t, Config{URL: server.URL}, "")
}
