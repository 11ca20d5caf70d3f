package subject_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestNamingsOfABatchAreThoseOfEachRow(t *testing.T) {
	matcher, err := subject.NewMatcher([32]byte{1}, subject.DefaultRules())
	require.NoError(t, err)
	random, texts := rand.New(rand.NewPCG(1, 0)), []string{"nobody", "trip usr_9f3a71c2", "user.id=1", "device.id=2 user.id=3"}
	drawValue := func() []byte { return wire.AppendBytes(nil, int(record.StringValue), texts[random.IntN(len(texts))]) }
	var batch record.Batch
	var actual, expected []record.Naming
	var resource []byte
	for index := range uint32(500) {
		if index%5 == 0 {
			resource = wire.AppendBytes(nil, 1, wire.AppendBytes(nil, 1, wire.AppendBytes(wire.AppendBytes(nil, 1, "note"), 2, drawValue())))
		}
		row := record.Row{Signal: record.Logs, TraceID: [16]byte{byte(random.IntN(4))}, Resource: resource, Body: drawValue()}
		if batch.Rows = append(batch.Rows, row); row.TraceID != [16]byte{} {
			for _, owner := range matcher.AppendNamedSubjects(nil, &row) {
				expected = append(expected, record.Naming{Owner: owner, RowIndex: index})
			}
		}
	}
	if err := matcher.FillNamings(&batch, &actual, subject.MaxProbeCount); err != nil || len(expected) == 0 || !slices.Equal(actual, expected) {
		t.Fatalf("FillNamings() = %v with %d namings, expected the %d of the rows", err, len(actual), len(expected))
	}
}

func TestOtherPartyKeyBecomesASubjectKey(t *testing.T) {
	addition := subject.Rules{OtherPartyKeys: []string{"driver.id"}}
	rules, changedKeys, err := subject.DefaultRules().Extend(addition)
	if err != nil || !slices.Equal(changedKeys, addition.OtherPartyKeys) || rules.Keys[len(rules.Keys)-1].Key != "driver.id" {
		t.Fatalf("Extend() = %+v, %v, %v, expected the new key driver.id", rules, changedKeys, err)
	}
	if _, changedKeys, err = rules.Extend(addition); err != nil || len(changedKeys) != 0 {
		t.Fatalf("a second Extend() changes %v, %v, expected nothing", changedKeys, err)
	}
	for _, key := range []string{"user.id", "userId", "service.name", "", "driver\u200b.id"} {
		addition := subject.Rules{OtherPartyKeys: []string{key}}
		if _, _, err := rules.Extend(addition); err == nil && rules.CheckAddition(addition) == nil {
			t.Errorf("%q is accepted as another party's key, expected an error", key)
		}
	}
}

// A record that names a wrong value is not linked to the subject of its trace, and would survive the erasure.
func TestElementAfterAnOwnerNamesOnlyAnID(t *testing.T) {
	matcher := newMatcher(t)
	for text, expectedValue := range map[string]string{
		"GET /users/48213007/trips": "48213007", "/users/7": "7", "/user/48213007.json": "48213007", "/users/r-1000050?a=1": "r-1000050",
		"GET user:48213007:profile": "48213007", "user:{r-1000050}:cart": "r-1000050", "users::48213007": "48213007",
		"/users/me": "", "/users/{id}": "", "/users/v2/profile": "", "/users/2fa": "", "/users/2027-01-08": "", "/run/user/1000/bus": "", "dial user:50051": "",
		"postgres://user:secret2027@db/a": "", "/users/ada1234@example.com": "", "cpu user=482": "", "/users/export-20270108.csv": "",
		`{"user":3857,"system":6986}`: "", "/users/auth0|5f7c8ec7c33c": "",
	} {
		var actual, expected []record.SubjectDigest
		for _, owner := range matcher.AppendNamedSubjects(nil, &record.Row{Signal: record.Logs, Body: wire.AppendBytes(nil, int(record.StringValue), text)}) {
			actual = append(actual, owner.Digest)
		}
		if expectedValue != "" {
			expected = append(expected, digestSubject(t, matcher, "user.id", expectedValue))
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("%q names %d subjects, expected only the value %q", text, len(actual), expectedValue)
		}
	}
}
