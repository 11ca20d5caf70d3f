package subject_test

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
)

// released_matches.jsonl.gz has every subject that the matcher of 0.2.0 or 0.3.0 finds in each text. Never write it again: a
// lost match would store the replay of a rider with a receipt. withdrawn_matches.jsonl says why each lost one is a bystander's.
func TestMatcherFindsWhatTheReleasedMatchersFound(t *testing.T) {
	withdrawnByText := map[string][]string{}
	withdrawn, err := os.ReadFile("testdata/withdrawn_matches.jsonl")
	require.NoError(t, err)
	for line := range bytes.Lines(withdrawn) {
		var match struct {
			Text   string
			Values []string
		}
		require.NoError(t, json.Unmarshal(line, &match))
		withdrawnByText[match.Text] = match.Values
	}
	compressed, err := os.ReadFile("testdata/released_matches.jsonl.gz")
	require.NoError(t, err)
	released, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	matcher := newMatcher(t)
	for decoder := json.NewDecoder(released); decoder.More(); {
		var match struct {
			Text     string
			Subjects [][2]string
		}
		require.NoError(t, decoder.Decode(&match))
		found, isLost := findTextSubjects(matcher, match.Text), map[string]bool{}
		for _, keyAndValue := range match.Subjects {
			if !slices.Contains(found, digestSubject(t, matcher, keyAndValue[0], keyAndValue[1])) {
				isLost[keyAndValue[1]] = true
			}
		}
		if actual, expected := slices.Sorted(maps.Keys(isLost)), withdrawnByText[match.Text]; !slices.Equal(actual, expected) {
			t.Errorf("%q no longer matches %q, expected %q", match.Text, actual, expected)
		}
		delete(withdrawnByText, match.Text)
	}
	if len(withdrawnByText) > 0 {
		t.Errorf("%d texts with withdrawn matches were not tested", len(withdrawnByText))
	}
}
