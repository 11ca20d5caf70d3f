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
