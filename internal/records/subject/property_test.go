package subject_test

import (
	"encoding/json"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/subject/subjecttest"
	"github.com/torvik/tombline/internal/records/wire"
)

// newMatchers returns matchers whose shortest patterns are longer or shorter than the prefixes of the prefilter.
func newMatchers(t testingT) []*subject.Matcher {
	return []*subject.Matcher{
		newMatcher(t), newMatcher(t, subjecttest.OperatorRules()),
		newMatcher(t, newKeyAddition("imei")), newMatcher(t, newMarkerAddition("user.name", subject.MarkerAfter, "@")),
	}
}

// newUpgradedMatchers returns newMatchers for erasures that all precede the upgrade, and so match whatever the reference does.
func newUpgradedMatchers(t testingT) []*subject.Matcher {
	matchers := newMatchers(t)
	for index, matcher := range matchers {
		upgraded, err := subject.NewMatcher([32]byte{}, matcher.Rules().ApplyUpgrade(subject.Upgrade{Version: 1}))
		if err != nil {
			t.Fatalf("NewMatcher: %v", err)
		}
		matchers[index] = upgraded.WithHistory(subject.History{HasTombstone: func(record.SubjectDigest, logpos.Sequence) bool { return true }})
	}
	return matchers
}

func generateText() *rapid.Generator[string] {
	keys := rapid.SampledFrom([]string{"user.id", "userId", "user_id", "enduser.id", "user.email", "device.id", "uid", "imei", "/riders/", "rider_", "user%5Fid", "a", ""})
	separators := rapid.SampledFrom([]string{"=", "=", ": ", `":"`, `":`, `\":\"`, "%3D", " ", "/", "=[", `=["`, "='", " => ", "]=", ""})
	fragments := rapid.SampledFrom([]string{
		"r-1", "r-1", "42", "42.0", "A@b.C", "é", "\xff", " ", ",", ", ", "&", "?", ".", "!", "+", "_", `"`, `'`, `\"`, `\\`, `\`, `\n`,
		`\u0041`, `\ud83d`, `\ude00`, "%22", "%25", "%2", "%5C", "[", "]", "{", "}", "“", "”", "\u00a0", "=", ":", "x",
	})
	return rapid.Custom(func(t *rapid.T) string {
		var text strings.Builder
		for range rapid.IntRange(0, 3).Draw(t, "pairCount") {
			text.WriteString(keys.Draw(t, "key") + separators.Draw(t, "separator") + strings.Join(rapid.SliceOfN(fragments, 0, 6).Draw(t, "value"), ""))
		}
		return text.String()
	})
}

func generateValue(depth int, texts *rapid.Generator[string]) *rapid.Generator[any] {
	choices := []*rapid.Generator[any]{texts.AsAny(), rapid.SampledFrom([]any{"r-1", " r-2 ", "42", int64(42), 42.0, -0.5, true}).AsAny()}
	if depth > 0 {
		keys := rapid.SampledFrom([]string{"user", "id", "user.id", "userId", "app", "installation", "installation.id", "device", "uid", "other"})
		entries := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) entry {
			return entry{keys.Draw(t, "key"), generateValue(depth-1, texts).Draw(t, "value")}
		}), 1, 4).AsAny()
		choices = []*rapid.Generator[any]{entries, entries, rapid.SliceOfN(generateValue(depth-1, texts), 0, 3).AsAny(), choices[0], choices[1]}
	}
	return rapid.OneOf(choices...)
}

func encodeValue(value any) []byte {
	var content []byte
	switch value := value.(type) {
	case string:
		return encodeString(value)
	case []byte:
		return wire.AppendBytes(nil, int(record.BytesValue), value)
	case bool:
		return wire.AppendScalar(nil, int(record.BoolValue), wire.Varint, 1)
	case int64:
		return wire.AppendScalar(nil, int(record.IntValue), wire.Varint, uint64(value))
	case float64:
		return wire.AppendScalar(nil, int(record.DoubleValue), wire.Fixed64, math.Float64bits(value))
	case []any:
		for _, element := range value {
			content = wire.AppendBytes(content, 1, encodeValue(element))
		}
		return wire.AppendBytes(nil, int(record.ArrayValue), content)
	}
	for _, entry := range value.([]entry) {
		content = append(content, encodeAttribute(entry.key, encodeValue(entry.value))...)
	}
	return wire.AppendBytes(nil, int(record.MapValue), content)
}

// checkAgainstReference checks that matcher finds each subject that the reference finds in body.
func checkAgainstReference(t testingT, matcher *subject.Matcher, body any) {
	t.Helper()
	compareWithReference(t, matcher, body, false)
}

func compareWithReference(t testingT, matcher *subject.Matcher, body any, skipsNextLine bool) {
	t.Helper()
	naive := reference{rules: matcher.Rules(), found: map[[2]string]bool{}, skipsNextLine: skipsNextLine}
	naive.scanValue(nil, body)
	actual := matcher.AppendSubjects(nil, &record.Row{Signal: record.Logs, Body: encodeValue(body)})
	for found := range naive.found {
		tombstones, _ := matcher.ListTombstones(found[0], found[1]) // A blank value has none.
		for _, digest := range tombstones {
			if !slices.Contains(actual, digest) {
				t.Fatalf("the matcher misses %q in %q", found, body)
			}
		}
	}
}

func TestTextMatchesReference(t *testing.T) {
	matchers := newMatchers(t)
	rapid.Check(t, func(t *rapid.T) {
		for _, text := range rapid.SliceOfN(generateText(), 20, 20).Draw(t, "texts") {
			for _, matcher := range matchers {
				checkAgainstReference(t, matcher, text)
			}
		}
	})
}

func TestStructureMatchesReference(t *testing.T) {
	matchers := newMatchers(t)
	rapid.Check(t, func(t *rapid.T) {
		for _, body := range rapid.SliceOfN(generateValue(4, generateText()), 5, 5).Draw(t, "bodies") {
			checkAgainstReference(t, rapid.SampledFrom(matchers).Draw(t, "matcher"), body)
		}
	})
}

// formatJSON returns value as JSON.
func formatJSON(value any) string {
	var parts []string
	switch value := value.(type) {
	case []entry:
		for _, entry := range value {
			parts = append(parts, formatJSON(entry.key)+": "+formatJSON(entry.value))
		}
		return "{" + strings.Join(parts, ", ") + "}"
	case []any:
		for _, element := range value {
			parts = append(parts, formatJSON(element))
		}
		return "[" + strings.Join(parts, ",") + "]"
	}
	encoded, _ := json.Marshal(value)
	return string(encoded)
}

// flattenLists moves the scalars of each array in value to its front: a list in text ends at a nested bracket.
func flattenLists(value any) any {
	switch value := value.(type) {
	case []entry:
		for index := range value {
			value[index].value = flattenLists(value[index].value)
		}
	case []any:
		var scalars, objects []any
		for len(value) > 0 {
			element := value[0]
			value = value[1:]
			switch element := element.(type) {
			case []any:
				value = append(slices.Clone(value), element...)
			case []entry:
				objects = append(objects, flattenLists(element))
			default:
				scalars = append(scalars, element)
			}
		}
		return append(scalars, objects...)
	}
	return value
}

func TestJSONTextMatchesLikeItsStructure(t *testing.T) {
	matcher := newMatcher(t)
	rapid.Check(t, func(t *rapid.T) {
		for _, body := range rapid.SliceOfN(generateValue(4, rapid.SampledFrom([]string{"r-3", `a"{b`, "a b, c"})), 10, 10).Draw(t, "bodies") {
			body = flattenLists(body)
			text := formatJSON(body)
			for range 2 {
				actual := findTextSubjects(matcher, text)
				for _, digest := range matcher.AppendSubjects(nil, &record.Row{Body: encodeValue(body)}) {
					if !slices.Contains(actual, digest) {
						t.Fatalf("the text %s lacks a subject of its structure", text)
					}
				}
				text = formatJSON(text)
			}
		}
	})
}

func TestFillSubjectsEqualsAppendSubjects(t *testing.T) {
	matcher := newMatcher(t)
	rapid.Check(t, func(t *rapid.T) {
		texts := rapid.SampledFrom(rapid.SliceOfN(generateText(), 3, 3).Draw(t, "texts"))
		var batch record.Batch
		for range 20 {
			batch.Rows = append(batch.Rows, record.Row{
				Signal: record.Logs, Name: []byte(texts.Draw(t, "name")), Body: encodeString(texts.Draw(t, "body")),
				Scope:    wire.AppendBytes(nil, 3, texts.Draw(t, "scope")),
				Resource: wire.AppendBytes(nil, 1, encodeAttribute("user.id", encodeString(texts.Draw(t, "resource")))),
			})
		}
		matcher.FillSubjects(&batch)
		for index, row := range batch.Rows {
			if expected := matcher.AppendSubjects(nil, &row); !slices.Equal(row.Subjects, expected) {
				t.Fatalf("row %d has subjects %x, expected %x", index, row.Subjects, expected)
			}
		}
	})
}

func FuzzText(f *testing.F) {
	var batch record.Batch
	for _, testCase := range subjecttest.ListCases(0, time.Unix(1, 0)) {
		if _, err := otlp.Parse(&batch, testCase.Signal, testCase.Request); err != nil {
			f.Fatal(err)
		}
		if body := record.ParseValue(batch.Rows[0].Body); body.Kind == record.StringValue {
			f.Add(string(body.Bytes()), uint8(len(body.Bytes())))
		}
	}
	for index, text := range slices.Concat(keyedFormats, unrelatedFormats, keylessFormats) {
		f.Add(strings.ReplaceAll(text, "$V", []string{"48213007", "r-1000050"}[index%2]), uint8(0))
	}
	for _, text := range []string{
		"Created trip for user: [Optional[#<a.Trip@1 id: 7, userId: 8>]]", "WHERE a = $1 AND user_id = $2; f(1, 2), '7' (3 ms)\nWHERE user_id = ?; 7",
		"user={Model:{ID:[80 127 31 119 188 248 108 215 153 67 -112, 0x11]}} user_id='value:7'",
		"user_48213007_a user:r-1000050-b ?a=not.gt.b@c.no&user_ids=731,732, '733'", "u\x00s\x00e\x00r\x00=\x007\x00", "user_id = :a\n{\":a\":{N:48213007}} [\"user\",\"id:48213007\"]",
		"docker://torvik/user:1048213 Database=a;UserId=b1", `INSERT INTO a_users (id, a_id) VALUES (7, 8) WHERE "a_users"."id" = 7`,
	} {
		f.Add(text, uint8(0))
	}
	matchers, newClusterMatchers := newUpgradedMatchers(f), newMatchers(f)
	f.Fuzz(func(t *testing.T, text string, matcherIndex uint8) {
		text = text[:min(len(text), 2*subject.MaxTextValueBytes)] // The reference is slow.
		checkAgainstReference(t, matchers[int(matcherIndex)%len(matchers)], text)
		// The words of a subquery are a list only for the erasures before an upgrade.
		if !strings.Contains(strings.ToLower(strings.Join(strings.Fields(text), "")), "(select") {
			compareWithReference(t, newClusterMatchers[int(matcherIndex)%len(matchers)], text, true)
		}
	})
}
