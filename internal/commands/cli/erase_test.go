package cli

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/torvik/tombline/client"
)

// fakeLedger serves the erasure API. An erasure completes when its status is read.
type fakeLedger struct {
	mutex    sync.Mutex
	erasures map[string]*client.Erasure
	// filingCount counts the filing requests. The first one gets a 503 after it is filed.
	filingCount int
}

func (l *fakeLedger) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var reply any
	switch r.URL.Path {
	case "/api/v1/erasures/file":
		// Each line of the content is one row.
		var request client.ErasureFileRequest
		_ = json.NewDecoder(r.Body).Decode(&request)
		lines := strings.Fields(string(request.Content))
		response := client.ErasureFileResponse{RowCount: len(lines)}
		for index := request.Offset; index < min(request.Offset+request.Limit, len(lines)) && !request.DryRun; index++ {
			if l.erasures[lines[index]] == nil {
				l.erasures[lines[index]] = &client.Erasure{ID: fmt.Sprint("er-", index+1), Sequence: uint64(index + 1), State: client.ErasureBlocked}
			}
			erasure := l.erasures[lines[index]]
			response.Rows = append(response.Rows, client.ErasureFileRow{Line: index + 1, State: erasure.State, ID: erasure.ID, Sequence: erasure.Sequence})
		}
		if !request.DryRun {
			if l.filingCount++; l.filingCount == 1 {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		}
		reply = response
	default:
		var page client.ErasurePage
		reply = &page
		for _, erasure := range l.erasures {
			if r.URL.Path == "/api/v1/erasures/"+erasure.ID {
				erasure.State, reply = client.ErasureCompleted, erasure
			} else if erasure.State == client.ErasureBlocked {
				page.Erasures = append(page.Erasures, *erasure)
			}
		}
	}
	_ = json.NewEncoder(w).Encode(reply)
}

func runErasureCommand(t *testing.T, expectedExitCode int, arguments ...string) (stdout, stderr string) {
	t.Helper()
	var output, messages bytes.Buffer
	if exitCode := Run(t.Context(), NewRootCommand(), arguments, &output, &messages); exitCode != expectedExitCode {
		t.Fatalf("%q: exit code %d, expected %d\n%s%s", arguments, exitCode, expectedExitCode, &output, &messages)
	}
	return output.String(), messages.String()
}

func writeErasureTestFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestEraseFileRetriesPagesAndWaitsForEachErasure(t *testing.T) {
	ledger := &fakeLedger{erasures: map[string]*client.Erasure{}}
	server := httptest.NewServer(ledger)
	defer server.Close()
	input := writeErasureTestFile(t, "r-1\n"+strings.Repeat("r-2\n", filingPageRowCount)+"r-3\n")
	_, stderr := runErasureCommand(t, 0, "erase", "--url", server.URL, "--file", input, "--wait")
	if !strings.Contains(stderr, "Completed: 10,002.") || len(ledger.erasures) != 3 {
		t.Errorf("the command filed %d erasures, expected 3, and printed %s", len(ledger.erasures), stderr)
	}
	for _, erasure := range ledger.erasures {
		if erasure.State != client.ErasureCompleted {
			t.Errorf("--wait returned before %s was completed", erasure.ID)
		}
	}
}

func TestVerifyReceiptOffline(t *testing.T) {
	privateKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	key := client.ReceiptKey{Algorithm: client.ReceiptAlgorithm, PublicKey: privateKey.Public().(ed25519.PublicKey)}
	message := []byte(`{"version":1,"reference":"R\u0026D-1"}`)
	var keyText, receiptText strings.Builder
	_ = printJSON(&keyText, key)
	_ = printJSON(&receiptText, client.SignedReceipt{Receipt: message, ReceiptKey: key, Signature: ed25519.Sign(privateKey, message)})
	keyPath, receiptPath := writeErasureTestFile(t, keyText.String()), writeErasureTestFile(t, receiptText.String())

	if stdout, _ := runErasureCommand(t, 0, "receipt", "verify", receiptPath, "--key-file", keyPath); !strings.Contains(stdout, "R&D-1") {
		t.Errorf("the output lacks the reference:\n%s", stdout)
	}
	runErasureCommand(t, exitUsage, "receipt", "verify", receiptPath)
	runErasureCommand(t, exitFailure, "receipt", "verify", writeErasureTestFile(t, strings.Replace(receiptText.String(), "D-1", "D-2", 1)), "--key-file", keyPath)
}
