package subject_test

import (
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

func TestVariantInAResourceKeepsNoRecordOfItsTrace(t *testing.T) {
	matcher := newMatcher(t)
	stem := digestSubject(t, matcher, "user.id", "48213007")
	for _, paddingBytes := range []int{1, 64 << 10} {
		resource := wire.AppendBytes(nil, 1, encodeAttribute("user.id", encodeString("user_48213007")))
		row := &record.Row{Signal: record.Logs, Resource: wire.AppendBytes(resource, 1, encodeAttribute("padding", encodeString(strings.Repeat("x", paddingBytes))))}
		// No call may take the cached findings of another.
		for _, isErased := range []bool{true, false, true} {
			isKeptElsewhere := matcher.PreventsLink(matcher.AppendNamedSubjects(nil, row), link.PersonKey)
			named := matcher.AppendNamedSubjectsInTrace(nil, row, func(digest record.SubjectDigest) bool { return isErased && digest == stem })
			if isKept := matcher.PreventsLink(named, link.PersonKey); isKept == isErased || !isKeptElsewhere {
				t.Errorf("PreventsLink = %t, and %t in other traces, with %d bytes of padding, expected %t and true", isKept, isKeptElsewhere, paddingBytes, !isErased)
			}
		}
	}
}
