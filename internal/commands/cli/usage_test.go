package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
)

func TestEveryCommandHasValidExamples(t *testing.T) {
	wordPattern := regexp.MustCompile(`'[^']*'|"[^"]*"|\S+`)
	for commands := []*cobra.Command{NewRootCommand()}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		if !strings.Contains(commands[0].Example, commands[0].CommandPath()) {
			t.Errorf("%s has no example", commands[0].CommandPath())
		}
		for line := range strings.Lines(strings.ReplaceAll(commands[0].Example, "\\\n", "")) {
			line, _, _ = strings.Cut(line, " > ")
			words := wordPattern.FindAllString(line, -1)
			if words[0] != "tombline" {
				continue
			}
			root := NewRootCommand()
			command, _, err := root.Find(words[1:])
			if err != nil {
				t.Fatalf("%s: %v", line, err)
			}
			command.RunE = func(*cobra.Command, []string) error { return nil }
			var stderr strings.Builder
			if code := Run(t.Context(), root, words[1:], io.Discard, &stderr); code != 0 {
				t.Errorf("%s: exit code %d: %s", line, code, &stderr)
			}
		}
	}
}

func TestMistakesAreExplained(t *testing.T) {
	plain := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) }))
	defer plain.Close()
	secured := httptest.NewTLSServer(http.NotFoundHandler())
	defer secured.Close()
	for _, testCase := range []struct {
		arguments, expectedText string
		expectedCode            int
	}{
		{"export lsit --url " + plain.URL, `did you mean "list"?`, exitUsage},
		{"token unknown", "unknown command", exitUsage},
		{"erase status", "the argument ID is missing", exitUsage},
		{"query --step 1x", "1d12h", exitUsage},
		{"export status=error --url " + plain.URL, "--token-file", exitDenied},
		{"cluster --url " + strings.Replace(plain.URL, "http", "https", 1), "use http://", exitUnavailable},
		{"cluster --url " + strings.Replace(secured.URL, "https", "http", 1), "use https://", exitUsage},
		{"cluster --url " + secured.URL, "--ca-file", exitUnavailable},
	} {
		var stderr strings.Builder
		code := Run(t.Context(), NewRootCommand(), strings.Fields(testCase.arguments), io.Discard, &stderr)
		if code != testCase.expectedCode || !strings.Contains(stderr.String(), testCase.expectedText) {
			t.Errorf("%s: exit code %d and %q, expected %d and %q", testCase.arguments, code, &stderr, testCase.expectedCode, testCase.expectedText)
		}
	}
}

func TestCompletionListsErasureIDs(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"erasures": [{"id": "er-1-a", "state": "blocked"}]}`)
	}))
	defer server.Close()
	var stdout strings.Builder
	Run(t.Context(), NewRootCommand(), []string{cobra.ShellCompRequestCmd, "erase", "status", "--url", server.URL, ""}, &stdout, io.Discard)
	if expected := "er-1-a\tblocked\n"; !strings.HasPrefix(stdout.String(), expected) {
		t.Errorf("completions = %q, expected %q", &stdout, expected)
	}
}

func TestParseTime(t *testing.T) {
	now := time.Date(2027, 1, 7, 10, 0, 0, 0, time.UTC)
	for text, expectedAge := range map[string]time.Duration{
		"1d12h": 36 * time.Hour, "2w": 14 * day, "-90s": 90 * time.Second, "2027-01-07 09:30": 30 * time.Minute, "2027-01-07T10:00:00+01:00": time.Hour,
	} {
		if instant, err := parseTime(text, now); err != nil || now.Sub(instant) != expectedAge {
			t.Errorf("parseTime(%q) = %v, %v, expected %v before %v", text, instant, err, expectedAge, now)
		}
	}
	for _, text := range []string{"d", "-", "15", "1h1d", "--5m", "9999d2562047h"} {
		if instant, err := parseTime(text, now); err == nil {
			t.Errorf("parseTime(%q) = %v, expected an error", text, instant)
		}
	}
}
