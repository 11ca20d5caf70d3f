package subject_test

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/subject/subjecttest"
)

func TestSubtractFindsWhatOlderRulesMiss(t *testing.T) {
	additions := []subject.Rules{
		subjecttest.OperatorRules(), newKeyAddition("imei"), newKeyAddition("other.id"), newKeyAddition("user.name", "id"), newKeyAddition("a"),
		newKeyAddition("user.id", "device.id"), newKeyAddition("user.email", "user.id"), newKeyAddition("imei=r-1"),
		newMarkerAddition("device.id", subject.MarkerAfter, "@"), newMarkerAddition("userId", subject.MarkerPrefix, "r-"),
		newMarkerAddition("session.id", subject.MarkerAfter, "user"),
	}
	rapid.Check(t, func(t *rapid.T) {
		ordered := rapid.Permutation(additions).Draw(t, "additions")
		ordered = ordered[:rapid.IntRange(1, len(ordered)).Draw(t, "newerCount")]
		older, newer := newMatcher(t, ordered[:rapid.IntRange(0, len(ordered)).Draw(t, "olderCount")]...), newMatcher(t, ordered...)
		added := newer.Subtract(older.Rules())
		for _, value := range rapid.SliceOfN(generateValue(3, generateText()), 10, 10).Draw(t, "values") {
			for _, body := range []any{value, formatJSON(value)} {
				findSubjects := func(matchers ...*subject.Matcher) map[record.SubjectDigest]bool {
					found := map[record.SubjectDigest]bool{}
					for _, matcher := range matchers {
						for _, digest := range matcher.AppendSubjects(nil, &record.Row{Signal: record.Logs, Body: encodeValue(body)}) {
							found[digest] = true
						}
					}
					return found
				}
				if actual, expected := findSubjects(older, added), findSubjects(newer); !maps.Equal(actual, expected) {
					t.Fatalf("the older and the added rules find %d subjects in %q, expected %d", len(actual), body, len(expected))
				}
			}
		}
	})
}

func TestSubtractProbesOnlyChangedKeys(t *testing.T) {
	added := newMatcher(t, newKeyAddition("imei"), newKeyAddition("user.email", "user.name")).Subtract(subject.DefaultRules())
	for _, key := range []string{"imei", "user.email", "user.name", "user.id", "device.id"} {
		if actual, expected := added.ProbesKey(key), !slices.Contains([]string{"user.id", "device.id"}, key); actual != expected {
			t.Errorf("ProbesKey(%q) = %t, expected %t", key, actual, expected)
		}
	}
}
