package subject_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func limitToBaseline(matcher *subject.Matcher) *subject.Matcher {
	return matcher.WithHistory(subject.History{GetInitialVersion: func() int { return 0 }})
}

func makeTextRow(text string) record.Row {
	return record.Row{Signal: record.Logs, Body: wire.AppendBytes(nil, int(record.StringValue), text)}
}

func makeAttributeRow(key, value string) record.Row {
	keyValue := wire.AppendBytes(wire.AppendBytes(nil, 1, key), 2, wire.AppendBytes(nil, int(record.StringValue), value))
	return record.Row{Signal: record.Logs, Attributes: wire.AppendBytes(nil, 1, keyValue)}
}

func TestMatcherVersionFollowsTheFormationOrAnUpgrade(t *testing.T) {
	for _, testCase := range []struct{ initial, upgrade, expected int }{{0, 0, 4}, {0, 4, 4}, {0, 5, 5}, {5, 0, 5}, {5, 2, 5}} {
		rules := subject.DefaultRules()
		if testCase.upgrade != 0 {
			rules = rules.ApplyUpgrade(subject.Upgrade{Version: 1, MatcherVersion: testCase.upgrade})
		}
		matcher, err := subject.NewMatcher([32]byte{}, rules)
		require.NoError(t, err)
		matcher = matcher.WithHistory(subject.History{GetInitialVersion: func() int { return testCase.initial }})
		if actual, added := matcher.GetVersion(), matcher.Subtract(subject.BaseRules()).GetVersion(); actual != testCase.expected || added != actual {
			t.Errorf("%+v: GetVersion() = %d, and %d after Subtract", testCase, actual, added)
		}
	}
}

func TestFixedWordKeepsNoRecord(t *testing.T) {
	matcher := newMatcher(t, subject.Rules{Markers: []subject.Marker{
		{Key: "user.id", Kind: subject.MarkerAfter, Text: "/riders/"}, {Key: "user.id", Kind: subject.MarkerPrefix, Text: "rider_"},
	}})
	isKept := func(matcher *subject.Matcher, row record.Row) bool {
		return matcher.KeyGroups().KeepsRecord(matcher.AppendNamedSubjects(nil, &row), link.PersonKey, 0)
	}
	for index, row := range []record.Row{
		makeAttributeRow("userId", "me"), makeAttributeRow("user.id", "@me"), makeAttributeRow("http.params.user_id", "Search"), makeTextRow(`{"userId":"current"}`),
		makeAttributeRow("url.path", "/v1/riders/oauth2/token"), makeAttributeRow("rider_e164", "+47"), makeTextRow(`{"rider_e164":"+47"}`), makeTextRow("rider_e164: +47"),
		makeTextRow(`{"rider_2fa":true}`),
	} {
		if isKept(matcher, row) || !isKept(limitToBaseline(matcher), row) {
			t.Errorf("fixed word %d: kept is %t, expected that only before the upgrade", index, isKept(matcher, row))
		}
		after, before := matcher.AppendSubjects(nil, &row), limitToBaseline(matcher).AppendSubjects(nil, &row)
		if slices.ContainsFunc(before, func(digest record.SubjectDigest) bool { return !slices.Contains(after, digest) }) {
			t.Errorf("fixed word %d has lost a match", index)
		}
	}
	// The cache of texts must tell a key from a value.
	batch := record.Batch{Rows: slices.Repeat([]record.Row{makeAttributeRow("note", "rider_e164")}, 40)}
	for index := range 40 {
		batch.Rows = append(batch.Rows, makeAttributeRow("rider_e164", fmt.Sprint(index)))
	}
	var namings []record.Naming
	batch.Rows[0].TraceID[0], batch.Rows[79].TraceID[0] = 1, 1
	if require.NoError(t, matcher.FillNamings(&batch, &namings, subject.MaxProbeCount)); len(namings) != 2 || namings[0].Owner.Key == namings[1].Owner.Key {
		t.Errorf("the namings are %v, expected an identity and a mention", namings)
	}
	for index, row := range []record.Row{
		makeAttributeRow("userId", "ada"), makeAttributeRow("userId", "v1"), makeAttributeRow("url.path", "/v1/riders/r-1/trips"), makeAttributeRow("url.path", "/riders/r7"),
		makeAttributeRow("rider_77", "online"), makeTextRow("charged rider_e164."), makeAttributeRow("note", "rider_e164"), makeTextRow(`{"rider_77":{}}`), makeTextRow(`{"rider_k3jx9abq":{}}`),
	} {
		if !isKept(matcher, row) {
			t.Errorf("ID %d does not keep its record", index)
		}
	}
}

func TestValueAfterADottedOperatorMatches(t *testing.T) {
	matcher := newMatcher(t, subject.Rules{})
	digest, err := matcher.DigestSubject("user.id", "59324118")
	require.NoError(t, err)
	for condition, isIdentity := range map[string]bool{
		"or=(user_id.eq.59324118,state.eq.open)": true, "or=(state.eq.open,and(trips.user_id.eq.59324118))": true, `or=(userId.eq."59324118")`: true,
		"or=%28user_id.eq.59324118%2Cstate.eq.open%29": true, "or=(user_id.in.(7,59324118),state.eq.open)": true, "or=(users.id.eq.59324118)": true,
		"or=(user_id.gt.59324118)": false, "or=(user_id.not.eq.59324118)": false, "or=(user_id.not.in.(59324118))": false, "or=(user_id.like.59324118)": false,
	} {
		row := makeTextRow("GET /rest/v1/trips?" + condition + " 200")
		isNamed := slices.Contains(matcher.AppendNamedSubjects(nil, &row), record.Owner{Digest: digest, Key: subject.ComputeKeyID("user.id")})
		if !slices.Contains(matcher.AppendSubjects(nil, &row), digest) || isNamed != isIdentity {
			t.Errorf("%s: no match, or identity is %t, expected %t", condition, isNamed, isIdentity)
		}
		if slices.Contains(limitToBaseline(matcher).AppendSubjects(nil, &row), digest) {
			t.Errorf("%s matches before the upgrade", condition)
		}
	}
}

func TestPlaceholdersOfAListTakeFewProbes(t *testing.T) {
	const elementCount, probeLimit = 300, 60
	matcher := newMatcher(t, subject.Rules{})
	digest, err := matcher.DigestSubject("user.id", "7")
	require.NoError(t, err)
	for _, form := range []string{"?", "%s", "$N", "$N::uuid", ":N", "?N", "@pN", ":user_id_N", "@__userIds_N"} {
		for _, separator := range []string{",", ", "} {
			var placeholders, rows []string
			for index := range elementCount {
				placeholder := strings.ReplaceAll(form, "N", fmt.Sprint(index+1))
				placeholders, rows = append(placeholders, placeholder), append(rows, "("+strings.Join([]string{placeholder, placeholder, placeholder}, separator)+")")
			}
			for _, statement := range []string{
				"SELECT * FROM trips WHERE user_id IN (" + strings.Join(append(placeholders, "7"), separator) + ")",
				"INSERT INTO events (session_id, device_id, user_id) VALUES " + strings.Join(append(rows, "(1, 2, 7)"), separator),
			} {
				batch := record.Batch{Rows: []record.Row{makeTextRow(statement)}}
				if err := matcher.FillNamings(&batch, nil, probeLimit); err != nil || !slices.Contains(batch.Rows[0].Subjects, digest) {
					t.Errorf("%.90s: error %v, expected the last value within %d probes", statement, err, probeLimit)
				}
			}
		}
	}
}

func TestListedIDCountsAsOneOccurrence(t *testing.T) {
	const idCount, rowCount = 100, 50
	var ids []string
	for index := range idCount {
		ids = append(ids, fmt.Sprint(48213007+index))
	}
	batch := record.Batch{Rows: slices.Repeat([]record.Row{makeTextRow("SELECT * FROM trips WHERE user_id IN (" + strings.Join(ids, ",") + ")")}, rowCount)}
	require.NoError(t, limitToBaseline(newMatcher(t, subject.Rules{})).FillNamings(&batch, nil, idCount*rowCount*5/4))
}
