package cli

import (
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/torvik/tombline/client"
)

func TestRunMapsErrorsToExitCodes(t *testing.T) {
	for _, testCase := range []struct {
		arguments    string
		err          error
		expectedCode int
	}{
		{"probe", nil, 0},
		{"probe --unknown-flag", nil, exitUsage},
		{"unknown-command", nil, exitUsage},
		{"probe", errors.New("disk is full"), exitFailure},
		{"probe", &client.APIError{StatusCode: 400}, exitUsage},
		{"probe", &client.APIError{StatusCode: 403}, exitDenied},
		{"probe", &client.APIError{StatusCode: 410}, exitNotFound},
		{"probe", fmt.Errorf("query: %w", &client.APIError{StatusCode: 503}), exitUnavailable},
		{"probe", &url.Error{Err: io.EOF}, exitUnavailable},
	} {
		root := NewRootCommand()
		root.AddCommand(&cobra.Command{Use: "probe", RunE: func(*cobra.Command, []string) error { return testCase.err }})
		var stderr strings.Builder
		code := Run(t.Context(), root, strings.Fields(testCase.arguments), io.Discard, &stderr)
		if code != testCase.expectedCode || (stderr.Len() == 0) != (code == 0) {
			t.Errorf("%s with error %v: exit code %d and stderr %q, expected %d", testCase.arguments, testCase.err, code, &stderr, testCase.expectedCode)
		}
	}
}

func TestOutputHelpers(t *testing.T) {
	now := time.Date(2027, 1, 7, 10, 0, 0, 0, time.UTC)
	formatParsedTime := func(text string) string {
		instant, err := parseTime(text, now)
		if err != nil {
			return "invalid"
		}
		return formatRelativeTime(instant, now)
	}
	var output strings.Builder
	rows := newTable(&output, "NAME", "BODY")
	rows.addRow("", "a\x1bb")
	if err := rows.flush(); err != nil {
		t.Fatal(err)
	}
	for expected, actual := range map[string]string{
		"1,234,567":               formatCount(1234567),
		"-123":                    formatCount(-123),
		"1.5 GiB":                 formatBytes(3 << 29),
		"15m ago":                 formatParsedTime("15m"),
		"7d ago":                  formatParsedTime("-7d"),
		"in 14h":                  formatParsedTime("2027-01-08"),
		"invalid":                 formatParsedTime("yesterday"),
		"NAME  BODY\n-     a b\n": output.String(),
	} {
		if actual != expected {
			t.Errorf("output = %q, expected %q", actual, expected)
		}
	}
}
