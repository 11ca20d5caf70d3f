package subject_test

import (
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
)

func newPatternAddition(key, valuePattern string) subject.Rules {
	return subject.Rules{Keys: []subject.KeyRule{{Key: key, ValuePattern: valuePattern}}}
}

func TestValueThatDoesNotFitThePatternIsNobody(t *testing.T) {
	matcher := newMatcher(t, newPatternAddition("userId", `\d{8,9}`))
	logins := []any{[]entry{{"enduser.id", "ada1815"}, {"user.id", int64(48213007)}}, "user_id=ada1815 user_id=48213007"}
	expectLevels(t, matcher, "user.id", "48213007", map[matchLevel][]any{identity: append(logins, "userId=48,213,007")})
	expectLevels(t, matcher, "user.id", "ada1815", map[matchLevel][]any{recordOnly: logins})
	expectLevels(t, matcher, "session.id", "ada1815", map[matchLevel][]any{identity: {"session_id=$V"}})

	erased := digestSubject(t, matcher, "user.id", "ada1815")
	history := subject.History{HasTombstone: func(digest record.SubjectDigest, _ logpos.Sequence) bool { return digest == erased }}
	expectLevels(t, matcher.WithHistory(history), "user.id", "ada1815", map[matchLevel][]any{identity: logins})
}

func TestFurtherValuePatternsAreAlternatives(t *testing.T) {
	additions := []subject.Rules{
		newPatternAddition("user.id", `(?i)r-\d+`), newPatternAddition("user_id", `u\d+|x`), newPatternAddition("user.id", `^\d+$`),
		newPatternAddition("user.email", `[a-z]+@example\.com`), newKeyAddition("user.id", "user.email"),
	}
	matcher := newMatcher(t, additions...)
	for value, expected := range map[string]bool{"R-1": true, "u1": true, " 7 ": true, "Ada@Example.com": true, "U1": false, "r-1x": false, "7\n8": false} {
		if actual := matcher.AcceptsValue("enduser.id", value); actual != expected {
			t.Errorf("AcceptsValue(%q) = %t, expected %t", value, actual, expected)
		}
	}
	for _, addition := range append(additions, matcher.Rules(), newMatcher(t, additions[:2]...).Rules()) {
		if _, changedKeys, err := matcher.Rules().Extend(addition); err != nil || len(changedKeys) > 0 {
			t.Errorf("a second Extend(%v) changes %v, %v, expected nothing", addition, changedKeys, err)
		}
	}
	if !newMatcher(t, additions[:2]...).Subtract(newMatcher(t, additions[0]).Rules()).ProbesKey("user.id") {
		t.Error("a wider pattern does not read the stored values of user.id again")
	}
}

func TestInvalidValuePatternIsRefused(t *testing.T) {
	rules := newMatcher(t, newPatternAddition("user.id", `\d+`)).Rules()
	for _, valuePattern := range []string{`(`, `a)|(b`, `\Qa`, `(?=a)`, "\\d+\n", "\\d\u200b", `/\d+/`, strings.Repeat("a", 1020)} {
		if _, _, err := rules.Extend(newPatternAddition("user.id", valuePattern)); !status.Is(err, status.InvalidArgument) {
			t.Errorf("Extend with the pattern %q = %v, expected invalid_argument", valuePattern, err)
		}
	}
}
