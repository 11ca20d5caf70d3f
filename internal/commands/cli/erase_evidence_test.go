package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/client"
)

func TestDryRunDescribesWhatItCannotDecide(t *testing.T) {
	row := client.ErasureFileRow{
		MatchCount: new(uint64(5)), LinkedCount: new(uint64(4)), MentionCount: new(uint64(3)), KeptSharedTraceCount: new(uint64(1)), UndeclaredKeys: []string{"rider\x1b[2J"},
	}
	partial := row
	partial.LinkedCountIsLowerBound, partial.UndeclaredKeysArePartial = true, true
	expected := []string{
		"An erasure also removes the other spans and logs of the person's traces: at least 8.",
		"Matching records that only mention an identifier, and may be about something else: at least 6.",
		"Shared traces that keep records, because they name more than 8 people: at least 2.",
		`Undeclared attribute keys that hold an identifier, in a sample of the records: "rider\x1b[2J". If one names the person, add it as an alias before the erasure.`,
	}
	if lines := describeDryRun(row, partial); !slices.Equal(lines, expected) {
		t.Errorf("describeDryRun() = %q, expected %q", lines, expected)
	}
	estimated := client.ErasureFileRow{MatchCount: new(uint64), LinkedCount: new(uint64), LinkedCountIsLowerBound: true, LinkedCountIsEstimate: true}
	if lines := describeDryRun(estimated, partial); !strings.HasSuffix(lines[0], "an estimated 4.") {
		t.Errorf("describeDryRun() = %q, expected an estimate", lines)
	}
	if lines := describeDryRun(client.ErasureFileRow{MatchCount: new(uint64), LinkedCount: new(uint64)}); lines != nil {
		t.Errorf("describeDryRun() = %q without a match, expected no line", lines)
	}
}
