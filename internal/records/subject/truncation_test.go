package subject_test

import (
	"slices"
	"strings"
	"testing"
)

// Readers look before and after a key, and a length limit can cut a text anywhere.
func TestNoPartOfAFormatPanics(t *testing.T) {
	matcher := newMatcher(t)
	for _, format := range slices.Concat(keyedFormats, unrelatedFormats, keylessFormats, []string{`{"process":{"real_user":{"id":7}}}`, "/<int:user_id>/a", "'o''brien@example.com.json'"}) {
		text := strings.ReplaceAll(format, "$V", "48213007")
		for offset := range min(len(text), 128) {
			for _, part := range []string{text[:offset], text[offset:], text[:offset] + text[offset+1:]} {
				findTextSubjects(matcher, part)
				classifyBody(matcher, []entry{{"user", []any{part}}, {"user.id", part}, {"process", []entry{{part, part}}}})
			}
		}
	}
}
