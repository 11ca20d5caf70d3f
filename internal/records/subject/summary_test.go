package subject

import (
	"math/rand/v2"
	"testing"
)

func TestSummaryAgreesWithTheSlowPaths(t *testing.T) {
	matcher, err := NewMatcher([32]byte{1}, DefaultRules())
	if err != nil {
		t.Fatal(err)
	}
	random, buffer := rand.New(rand.NewPCG(1, 2)), make([]byte, 3*4096)
	parts := []string{"1", "2345", "a", "bcdefghijk", "-", "_", "user", "Z", " ", "@", "x.y", "%41", "\\", "é", "\x1b", "&"}
	for range 100_000 {
		start, partCount := random.IntN(2*4096), 2+random.IntN(len(parts)-1)
		text := buffer[start:start]
		for range random.IntN(20) {
			text = append(text, parts[random.IntN(partCount)]...)
		}
		text = text[:len(text):len(text)]
		var actual, expected textSummary
		matcher.prefilter.summarize(&actual, text)
		matcher.prefilter.summarizePortable(&expected, text)
		if actual.digitCount != expected.digitCount || (actual.triggers == 0) != (expected.triggers == 0) || (actual.others == 0) != (expected.others == 0) ||
			(actual.lowerLetters == 0) != (expected.lowerLetters == 0) || actual.candidates == 0 && expected.candidates != 0 {
			t.Fatalf("summary of %q is %+v, expected %+v", text, actual, expected)
		}
		switch tokens := appendRunTokens(nil, text, 0); {
		case actual.isInert():
			if len(tokens) > 0 || mayHoldEscape(text) {
				t.Fatalf("%q is inert, but has an escape or the tokens %v", text, tokens)
			}
		case actual.isToken(text):
			if len(tokens) != 1 || tokens[0] != (span{0, len(text)}) {
				t.Fatalf("%q has the tokens %v, expected only itself", text, tokens)
			}
		}
	}
}
