package subject

import (
	"slices"
	"strings"
	"testing"
)

// FuzzTokenRuns checks that the windows change no token, at any position in a memory page.
func FuzzTokenRuns(f *testing.F) {
	const sample = "r-1000050 -ab12345678_ o'b+é@a.bc 10.0.0.1 auth0|12345:x 00000000-0000-4000-8000-000001000370 \x1b[0m abc-1234.5 "
	for position := range uint16(130) {
		f.Add([]byte(strings.Repeat("x", int(position%70))+sample[position%9:]+sample), 3900+position)
	}
	f.Fuzz(func(t *testing.T, content []byte, position uint16) {
		text := append(make([]byte, position, 1<<17), content...)[position:]
		for offset := range text {
			var actual, expected window
			actual.classify(text[offset:])
			if expected.classifyPortable(text[offset:]); actual != expected {
				t.Fatalf("classify(%q) = %x, expected %x", text[offset:], actual, expected)
			}
		}
		if actual, expected := appendTokens(nil, text), appendRunTokens(nil, text, 0); !slices.Equal(actual, expected) {
			t.Fatalf("appendTokens(%q) = %v, expected %v", text, actual, expected)
		}
	})
}
