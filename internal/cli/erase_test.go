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
	"github.com/torvik/tombline/internal/subject"
)

// describeErasureRows returns each row as "LINE KEY=VALUE... [REFERENCE]", or "LINE refused".
func describeErasureRows(rows []erasureRow) string {
	var lines []string
	for _, row := range rows {
		line := fmt.Sprint(row.line)
		for _, item := range row.request.Subjects {
			line += " " + item.Key + "=" + item.Value
		}
		if row.request.Reference != "" {
			line += " [" + row.request.Reference + "]"
		}
		if row.err != nil {
			line = fmt.Sprint(row.line, " refused")
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "; ")
}

func TestReadErasureFile(t *testing.T) {
	for _, test := range []struct {
		name, content, expected string
		options                 erasureFileOptions
	}{
		{name: "key columns", content: "reference,user.id,user.email\nA,007,a@x.org\n0042,12345678901234567890,\n",
			expected: "2 user.id=007 user.email=a@x.org [A]; 3 user.id=12345678901234567890 [0042]"},
		{name: "key and value", content: "Key,Value\nUser ID, r-1 \ndriver.id,\"a,b\"\nuser.id,\n", expected: "2 user.id=r-1; 3 driver.id=a,b; 4 refused"},
		{name: "spreadsheet export", content: "\ufeffsep=;\r\nRequests, May;;\r\n;;\r\nUser ID;Reference;\r\n\"=\"\"007\"\"\";A;\r\n;;\r\n'008;B;\r\n",
			expected: "5 user.id=007 [A]; 7 user.id=008 [B]"},
		{name: "one column with trailing semicolons", content: "user.id;\nr-1;\n", expected: "2 user.id=r-1"},
		{name: "UTF-16 with tabs", content: "\xff\xfe" + strings.Join(strings.Split("user.id\tdevice.id\r\td-1\r", ""), "\x00") + "\x00", expected: "2 device.id=d-1"},
		{name: "repeated header and column", content: "user.id,user.id\na,b\nuser.id,user.id\nc,\n", expected: "2 user.id=a user.id=b; 4 user.id=c"},
		{name: "field count", content: "user.id,reference\nr-1\n1,234,A\n", expected: "2 refused; 3 refused"},
		{name: "changed by a spreadsheet", content: "user.id;\n1.23E+15;\n1,23E+15;\n1e+06;\n1234.0;\n1,234,567;\n1.234.567;\nN/A;\n#REF!;\nr\u200b1;\n12e45;\n10.100.100.100;\n",
			expected: "2 refused; 3 refused; 4 refused; 5 refused; 6 refused; 7 refused; 8 refused; 9 refused; 10 refused; 11 user.id=12e45; 12 user.id=10.100.100.100"},
		{name: "changed by a word processor", content: "key,value\nuser.id,r–1\nuser.id,４２\nuser.name,A\u00a0B\nTotal,3\nuser.name,Zoë O'Neil\n",
			expected: "2 refused; 3 refused; 4 refused; 5 refused; 6 user.name=Zoë O'Neil"},
		{name: "JSON array", content: `[{"user.id": "r-1"}]`, expected: "error: the file is a JSON array"},
		{name: "rounded", content: "user.id\n1234567890123450000\n42\n", expected: "2 refused; 3 user.id=42"},
		{name: "not rounded", content: "user.id\n1234567890123450000\n1234567890123456789\n", expected: "2 user.id=1234567890123450000; 3 user.id=1234567890123456789"},
		{name: "literal", content: "user.id\n1.23E+15\n'007\n", options: erasureFileOptions{literal: true}, expected: "2 user.id=1.23E+15; 3 user.id='007"},
		{name: "mapped columns", content: "Case,Rider,Notes,Date\nA,r-1,x,y\n", expected: "2 user.id=r-1 [A]",
			options: erasureFileOptions{columnMappings: []string{"case=reference", "Rider=user.id"}, ignoreOtherColumns: true}},
		{name: "JSON Lines", content: `{"key": "user.id", "value": 12345678901234567891, "reference": 42}

{"subjects": [{"key": "userId", "value": "007"}, {"key": "device.id", "value": "d"}], "reference": "A"}
{"user.id": "a", "user.id": "b", "device.id": ["c", 4], "user.email": null}
{"user.id": 1.23e15}
{"user.id": "a", "email": "a@x.org"}
{"user.id": "a"`,
			expected: "1 user.id=12345678901234567891 [42]; 3 userId=007 device.id=d [A]; 4 user.id=a user.id=b device.id=c device.id=4; 5 refused; 6 refused; 7 refused"},
		{name: "unknown column", content: "user.id,Email\nr-1,a@x.org\n", expected: `error: line 1: the columns ["Email"]`},
		{name: "no header", content: "r-1\nr-2\n", expected: "error: found no header row"},
		{name: "no rows", content: "user.id\n", expected: "error: the file has no rows"},
		{name: "open quote", content: "user.id\nr-1\n\"r-2\nr-3\n", expected: "error: record on line 3"},
		{name: "Windows-1252", content: "user.name\nAda\nZo\xeb\n", expected: "error: line 3 is not UTF-8"},
	} {
		rows, _, err := readErasureFile([]byte(test.content), listKeySpellings(subject.DefaultRules()), test.options)
		if err != nil {
			if !strings.HasPrefix("error: "+err.Error(), test.expected) {
				t.Errorf("%s: error %q, expected %q", test.name, err, test.expected)
			}
		} else if actual := describeErasureRows(rows); actual != test.expected {
			t.Errorf("%s: rows %q, expected %q", test.name, actual, test.expected)
		}
	}
}

func FuzzReadErasureFile(f *testing.F) {
	f.Add([]byte("title\nuser.id;reference\n007;A\n"))
	f.Add([]byte(`{"subjects": [{"key": "user.id", "value": 1}], "device.id": ["d"]}`))
	spellings := listKeySpellings(subject.DefaultRules())
	f.Fuzz(func(t *testing.T, content []byte) {
		rows, _, _ := readErasureFile(content, spellings, erasureFileOptions{})
		for _, row := range rows {
			if row.err == nil && len(row.request.Subjects) == 0 {
				t.Errorf("line %d is accepted without a subject", row.line)
			}
		}
	})
}

// fakeLedger serves the erasure API. An erasure completes when its status is read.
type fakeLedger struct {
	mutex    sync.Mutex
	erasures map[string]*client.Erasure
	// batchCount counts the batch requests. The first one gets a 503 after it is filed.
	batchCount int
}

func (l *fakeLedger) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var body struct {
		Requests []client.ErasureRequest
		Filters  []client.Filter
	}
	_ = json.NewDecoder(r.Body).Decode(&body)
	var answer any
	switch r.URL.Path {
	case "/api/v1/rules":
		answer = client.RuleSet{Rules: subject.DefaultRules()}
	case "/api/v1/count":
		answer = map[string]int{"count": map[any]int{"007": 2}[body.Filters[0].Value]}
	case "/api/v1/erasures/batch":
		var results []client.ErasureResult
		for _, request := range body.Requests {
			_, isKnown := l.erasures[request.IdempotencyKey]
			if sequence := len(l.erasures) + 1; !isKnown {
				l.erasures[request.IdempotencyKey] = &client.Erasure{ID: fmt.Sprint("er-", sequence), Sequence: uint64(sequence), State: client.ErasureBlocked}
			}
			results = append(results, client.ErasureResult{Erasure: l.erasures[request.IdempotencyKey], Replayed: isKnown})
		}
		if l.batchCount++; l.batchCount == 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		answer = map[string]any{"results": results}
	default:
		var page client.ErasurePage
		answer = &page
		for _, erasure := range l.erasures {
			if r.URL.Path == "/api/v1/erasures/"+erasure.ID {
				erasure.State, answer = client.ErasureCompleted, erasure
			} else if erasure.State == client.ErasureBlocked {
				page.Erasures = append(page.Erasures, *erasure)
			}
		}
	}
	_ = json.NewEncoder(w).Encode(answer)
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

func TestEraseFile(t *testing.T) {
	ledger := &fakeLedger{erasures: map[string]*client.Erasure{}}
	server := httptest.NewServer(ledger)
	defer server.Close()
	const content = "user.id,reference\n007,0042\n1.23E+15,B\nr-2,=1+1\n"
	input := writeErasureTestFile(t, content)

	stdout, stderr := runErasureCommand(t, exitFailure, "erase", "--url", server.URL, "--file", input, "--dry-run")
	if !strings.Contains(stderr, "Line 3 was refused") || !strings.Contains(stderr, "Matching records: 6. Rows without a match: 1") || len(ledger.erasures) != 0 {
		t.Errorf("the dry run filed %d erasures and printed\n%s%s", len(ledger.erasures), stdout, stderr)
	}
	runErasureCommand(t, exitUsage, "erase", "--url", server.URL, "--file", input, "--results", input)
	runErasureCommand(t, exitFailure, "erase", "--url", server.URL, "--file", input)

	corrected := writeErasureTestFile(t, strings.Replace(content, "1.23E+15", "1230000000000001", 1))
	resultsPath := filepath.Join(t.TempDir(), "results.csv")
	runErasureCommand(t, 0, "erase", "--url", server.URL, "--file", corrected, "--wait", "--results", resultsPath)
	const expected = "\ufeffline,state,id,replayed,reference,match_count,error\n" +
		`2,completed,er-1,true,"=""0042""",,` + "\n3,completed,er-3,false,B,,\n" + `4,completed,er-2,true,"=""=1+1""",,` + "\n"
	if results, err := os.ReadFile(resultsPath); err != nil || string(results) != expected {
		t.Errorf("results = %q, %v, expected %q", results, err, expected)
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

func TestDryRunCountsARecordWithTwoSubjectsOnce(t *testing.T) {
	// The only record is a log record that names every subject.
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var count client.CountRequest
		var response client.CountResponse
		if json.NewDecoder(request.Body).Decode(&count) == nil && count.Signal == "logs" && count.Filters[len(count.Filters)-1].Op == "eq" {
			response.Count = 1
		}
		_ = json.NewEncoder(writer).Encode(response)
	}))
	defer server.Close()
	apiClient, err := client.New(client.Config{URL: server.URL})
	if err != nil {
		t.Fatal(err)
	}
	if count, err := countMatches(t.Context(), apiClient, []client.Subject{{Key: "user.id", Value: "r-1"}, {Key: "device.id", Value: "d-1"}}); count != 1 || err != nil {
		t.Fatalf("countMatches() = %d, %v, expected 1", count, err)
	}
}
