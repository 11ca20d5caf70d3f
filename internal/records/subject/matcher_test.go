package subject_test

import (
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/subject/subjecttest"
	"github.com/torvik/tombline/internal/records/wire"
)

// testingT is what *testing.T, *testing.F and *rapid.T have in common.
type testingT interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func newMatcher(t testingT, additions ...subject.Rules) *subject.Matcher {
	t.Helper()
	rules := subject.DefaultRules()
	for _, addition := range additions {
		var err error
		if rules, _, err = rules.Extend(addition); err != nil {
			t.Fatalf("Extend(%v): %v", addition, err)
		}
	}
	matcher, err := subject.NewMatcher([32]byte([]byte("0123456789abcdef0123456789abcdef")), rules)
	if err != nil {
		t.Fatalf("NewMatcher: %v", err)
	}
	return matcher
}

func digestSubject(t testingT, matcher *subject.Matcher, key, value string) record.SubjectDigest {
	t.Helper()
	digest, err := matcher.DigestSubject(key, value)
	if err != nil {
		t.Fatalf("DigestSubject(%q, %q): %v", key, value, err)
	}
	return digest
}

func encodeString(text string) []byte { return wire.AppendBytes(nil, int(record.StringValue), text) }

func encodeAttribute(key string, anyValue []byte) []byte {
	return wire.AppendBytes(nil, 1, wire.AppendBytes(wire.AppendBytes(nil, 1, key), 2, anyValue))
}

func findTextSubjects(matcher *subject.Matcher, text string) []record.SubjectDigest {
	return matcher.AppendSubjects(nil, &record.Row{Signal: record.Logs, Body: encodeString(text)})
}

func TestEachLocationAndSpelling(t *testing.T) {
	defaultMatcher, operatorMatcher := newMatcher(t), newMatcher(t, subjecttest.OperatorRules())
	cases := subjecttest.ListCases(1, time.Unix(1.8e9, 0))
	ownerByDigest := map[record.SubjectDigest]string{}
	names := map[string]bool{}
	for _, testCase := range cases {
		ownerByDigest[digestSubject(t, operatorMatcher, testCase.Key, testCase.Value)], names[testCase.Name] = testCase.Name, true
	}
	if len(ownerByDigest) != len(cases) || len(names) != len(cases) {
		t.Fatalf("%d cases have %d subjects and %d names", len(cases), len(ownerByDigest), len(names))
	}
	for _, testCase := range cases {
		var batch record.Batch
		if _, err := otlp.Parse(&batch, testCase.Signal, testCase.Request); err != nil || len(batch.Rows) != 1 {
			t.Fatalf("%s: Parse yields %d rows, error %v", testCase.Name, len(batch.Rows), err)
		}
		row := &batch.Rows[0]
		digest, _ := operatorMatcher.DigestLookup(testCase.Key, testCase.Value)
		for matcher, expected := range map[*subject.Matcher]bool{
			defaultMatcher:  testCase.IsErased && !testCase.NeedsOperatorRules,
			operatorMatcher: testCase.IsErased,
		} {
			matcher.FillSubjects(&batch)
			if actual := slices.Contains(row.Subjects, digest); actual != expected {
				t.Errorf("%s: match = %v, expected %v in %s", testCase.Name, actual, expected, otlp.AppendFlatJSON(nil, row))
			}
			for _, found := range row.Subjects {
				if owner, ok := ownerByDigest[found]; ok && owner != testCase.Name {
					t.Errorf("%s names the subject of %s", testCase.Name, owner)
				}
			}
		}
	}
}

// The expected digests come from a separate implementation of docs/internals/format/subject-digest.md.
func TestDigestIsStable(t *testing.T) {
	matcher := newMatcher(t)
	for _, golden := range []struct{ key, value, expected string }{
		{"user.id", "r-1", "fb402e0c489a5c64bb37991187735352"},
		{"userId", "\u00a0 r-1\n", "fb402e0c489a5c64bb37991187735352"},
		{"user.id", "R-1", "38b84c2dd93b83fa8e2755aad77e003d"},
		{"device.id", "r-1", "9f865dc5946964d6745afe2ae07100de"},
		{"user.id", "42", "d0d1930f104d3b23c6fdbd14f308c936"},
		{"user.email", "Åsa@Example.COM", "e03b1ab0ea6b4d7ccd342da9f26e81da"},
		{"user.name", "Ada @ Home", "542947cb2e2272b17647f10be6e840e6"},
		{"session.id", "123E4567-E89B-12D3-A456-426614174000", "317dd14b5ba507e7f07a7bea21ae1f58"},
	} {
		if digest := digestSubject(t, matcher, golden.key, golden.value); hex.EncodeToString(digest[:]) != golden.expected {
			t.Errorf("DigestSubject(%q, %q) = %x, expected %s", golden.key, golden.value, digest, golden.expected)
		}
	}
}

func TestDoubleEqualsItsText(t *testing.T) {
	matcher := newMatcher(t)
	for text, number := range map[string]float64{
		"42": 42, "0": math.Copysign(0, -1), "0.1": 0.1, "-0.0000001": -1e-7, "4611686018427387904": 1 << 62, "NaN": math.NaN(), "+Inf": math.Inf(1),
	} {
		value := wire.AppendScalar(nil, int(record.DoubleValue), wire.Fixed64, math.Float64bits(number))
		actual := matcher.AppendSubjects(nil, &record.Row{Attributes: encodeAttribute("user.id", value)})
		expected := []record.SubjectDigest{digestSubject(t, matcher, "user.id", text)}
		if number == 1<<62 {
			expected = append(expected, digestSubject(t, matcher, "user.id", "4611686018427388000")) // Queries show it so.
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("the double %v does not equal %q", number, text)
		}
	}
}

func TestDigestSubjectRejectsBadInput(t *testing.T) {
	for _, input := range [][2]string{{"user.id", ""}, {"user.id", " \t"}, {"secret", "secret"}, {"", "secret"}} {
		_, err := newMatcher(t).DigestSubject(input[0], input[1])
		if !status.Is(err, status.InvalidArgument) || strings.Contains(err.Error(), "secret") {
			t.Errorf("DigestSubject(%q) returns %v, expected invalid_argument without the input", input, err)
		}
	}
}

func TestUserIDAttributeIsTheClusteringKey(t *testing.T) {
	matcher := newMatcher(t)
	for _, sessionCount := range []int{1, 100} {
		row := record.Row{Body: encodeString("user_id=in-text"), Resource: wire.AppendBytes(nil, 1, encodeAttribute("user.id", encodeString("r-1")))}
		for index := range 2 * sessionCount {
			row.Attributes = append(row.Attributes, encodeAttribute("session.id", encodeString(fmt.Sprint(index/2)))...)
		}
		actual := matcher.AppendSubjects(make([]record.SubjectDigest, 1), &row)[1:]
		if len(actual) != sessionCount+2 || actual[0] != digestSubject(t, matcher, "user.id", "r-1") {
			t.Errorf("%d sessions: %d subjects, first %x", sessionCount, len(actual), actual[0])
		}
	}
}

func TestTextValueLengthLimit(t *testing.T) {
	matcher := newMatcher(t)
	for _, quote := range []string{"", `"`} {
		for length, expected := range map[int]bool{subject.MaxTextValueBytes: true, subject.MaxTextValueBytes + 1: false} {
			value := strings.Repeat("x", length)
			found := findTextSubjects(matcher, "user_id="+quote+value+quote)
			if actual := slices.Contains(found, digestSubject(t, matcher, "user.id", value)); actual != expected {
				t.Errorf("quote %q, length %d: match = %v, expected %v", quote, length, actual, expected)
			}
		}
	}
}

func TestFillSubjectsLimitedBoundsInheritedSubjects(t *testing.T) {
	var attributes []byte
	for index := range 10_000 {
		attributes = append(attributes, encodeAttribute("user.id", encodeString(fmt.Sprint(index%2)))...)
	}
	batch := record.Batch{Rows: slices.Repeat([]record.Row{{Resource: wire.AppendBytes(nil, 1, attributes)}}, 100_000)}
	for index := range batch.Rows[:5] {
		batch.Rows[index].Name = []byte("user_id=other")
	}
	matcher := newMatcher(t)
	if err := matcher.FillNamings(&batch, nil, subject.MaxProbeCount); err != nil || len(batch.Rows[0].Subjects) != 3 || len(batch.Rows[5].Subjects) != 2 {
		t.Fatalf("a resource with 2 distinct subjects: error %v", err)
	}
	for index := range 10_000 {
		attributes = append(attributes, encodeAttribute("device.id", encodeString(fmt.Sprint(index)))...)
	}
	batch.Rows = slices.Repeat([]record.Row{{Resource: wire.AppendBytes(nil, 1, attributes)}}, 100_000)
	if err := matcher.FillNamings(&batch, nil, subject.MaxProbeCount); !status.Is(err, status.TooLarge) {
		t.Fatalf("a resource with 10,000 distinct subjects: error %v, expected too_large", err)
	}
}

func TestFillSubjectsLimitedBoundsOverlappingValues(t *testing.T) {
	batch := record.Batch{Rows: []record.Row{{Name: []byte(strings.Repeat("user_id=", 200_000))}}}
	if err := newMatcher(t).FillNamings(&batch, nil, subject.MaxProbeCount); !status.Is(err, status.TooLarge) {
		t.Fatalf("200,000 overlapping values: error %v, expected too_large", err)
	}
}

// Each text exhausts a bound on the lookahead, without which its time would be quadratic.
func TestUnclosedSyntaxDoesNotHideALaterKey(t *testing.T) {
	matcher := newMatcher(t)
	for _, fragment := range []string{`User{"`, `<user><a>`, `user_id=Some(`, `user_id,`, "user:\n ", `FROM users WHERE `, `user_id = ? (`, `user_id = $1 `, `a@`, `a1.`} {
		text := strings.Repeat(fragment, (128<<10)/len(fragment)) + "params: $1 = a" + strings.Repeat(" ", 128<<10) + "user_id=7"
		if !isErasedFromText(t, matcher, "user.id", "7", text) {
			t.Errorf("the key after the repeated %q does not match", fragment)
		}
	}
}
