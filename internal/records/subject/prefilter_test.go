package subject

import (
	"bytes"
	"slices"
	"strings"
	"testing"
)

// FuzzPrefilter checks that neither implementation skips an occurrence, at any position in a memory page.
func FuzzPrefilter(f *testing.F) {
	for position := range uint16(120) {
		f.Add("user.id,ab,session.id,é,c,device,fghi,jklm", []byte(`text before the first occurrence: user.id=7 é \ 5% &x session.id ab`), 4000+position)
	}
	f.Fuzz(func(t *testing.T, patternList string, content []byte, position uint16) {
		texts := strings.FieldsFunc(patternList, func(character rune) bool { return character == ',' })
		var patterns []*pattern
		for _, text := range texts {
			patterns = append(patterns, &pattern{text: text})
		}
		var filter prefilter
		filter.build(patterns)
		text := append(make([]byte, position, 1<<17), content...)[position:]
		expected := len(text)
		for offset := len(text); offset >= 0; offset-- {
			if slices.ContainsFunc(texts, func(prefix string) bool { return bytes.HasPrefix(text[offset:], []byte(prefix)) }) {
				expected = offset
			}
			for _, actual := range []int{filter.findCandidate(text, offset), filter.findCandidatePortable(text, offset)} {
				if actual < offset || actual > expected {
					t.Fatalf("findCandidate(%q, %d) = %d, expected %d to %d", text, offset, actual, offset, expected)
				}
			}
		}
	})
}
