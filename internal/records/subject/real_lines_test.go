package subject_test

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
)

// Each text of the file is the output of the library or server in its source, run with that user ID.
func TestOutputOfRealSoftware(t *testing.T) {
	// Most texts also have unrelatedNumber, as a fare or as the ID of a trip.
	const unrelatedNumber = "77120034"
	file, err := os.Open("testdata/real_lines.jsonl")
	require.NoError(t, err)
	defer file.Close()
	matcher := newMatcher(t)
	for decoder := json.NewDecoder(file); decoder.More(); {
		var line struct{ Source, Value, Text string }
		require.NoError(t, decoder.Decode(&line))
		if !isErasedFromText(t, matcher, "user.id", line.Value, line.Text) {
			t.Errorf("%s: %s does not match in %q", line.Source, line.Value, line.Text)
		}
		if isErasedFromText(t, matcher, "user.id", unrelatedNumber, line.Text) {
			t.Errorf("%s: %s matches in %q", line.Source, unrelatedNumber, line.Text)
		}
	}
}
