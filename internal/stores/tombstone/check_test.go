package tombstone

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestCheckRowAppliesOwnersAndLinkTombstones(t *testing.T) {
	set := openTestSet(t, newTestEnv(vfs.NewMem()))
	rules, _, err := subject.DefaultRules().Extend(subject.Rules{OtherPartyKeys: []string{"driver.id"}})
	require.NoError(t, err)
	makeOwner := func(key, value string) record.Owner {
		digest, err := set.View().Matcher().DigestSubject(key, value)
		require.NoError(t, err)
		return record.Owner{Digest: digest, Key: subject.ComputeKeyID(key)}
	}
	type owners = []record.Owner
	rider, other, device, pending := makeOwner("user.id", "7"), makeOwner("user.id", "8"), makeOwner("device.id", "9"), link.NewPendingMarker(0, 2)
	erasedTrace, sharedTrace, oldTrace := [16]byte{1}, [16]byte{2}, [16]byte{3}
	require.NoError(t, set.Apply(Delta{
		Through: 3, RuleChanges: []RuleChange{{1, rules}}, Tombstones: []Tombstone{{2, rider.Digest}},
		Links: []Link{
			{Sequence: 3, Erasure: 2, Owner: rider, SettledThrough: time.Hour, Trace: set.digester.DigestTrace(&erasedTrace)},
			{Sequence: 3, Erasure: 2, Owner: rider, SettledThrough: time.Hour, Trace: set.digester.DigestTrace(&sharedTrace), IsShared: true},
		},
	}))
	makeLog := func(traceID [16]byte, body string, list ...record.Owner) record.Row {
		return record.Row{Signal: record.Logs, TraceID: traceID, Body: wire.AppendBytes(nil, int(record.StringValue), body), Owners: list}
	}
	makeLinkRow := func(traceID [16]byte, arrival time.Duration, list ...record.Owner) record.Row {
		return record.Row{Signal: record.Links, TraceID: set.digester.DigestTrace(&traceID), Time: uint64(arrival), Owners: list}
	}
	for name, test := range map[string]struct {
		row              record.Row
		expectedSequence logpos.Sequence
		expectedOwners   owners
	}{
		"erased trace":                 {makeLog(erasedTrace, "address"), 2, nil},
		"value of another key":         {makeLog(erasedTrace, "device.id=9"), 2, nil},
		"keyless value":                {makeLog(erasedTrace, "trip usr_9f3a71c2"), 2, nil},
		"other value of the key":       {makeLog(erasedTrace, "user.id=8"), 0, nil},
		"other party":                  {makeLog(erasedTrace, "driver.id=5"), 0, nil},
		"shared trace":                 {makeLog(sharedTrace, "address"), 0, nil},
		"named in a shared trace":      {makeLog(sharedTrace, "user.id=7"), 2, nil},
		"erased owner":                 {makeLog(oldTrace, "address", other, rider), 2, owners{other, rider}},
		"other owner":                  {makeLog(oldTrace, "address", other), 0, owners{other}},
		"other rider's record":         {makeLog(oldTrace, "user.id=8", rider, other, device), 0, owners{other, device}},
		"other party's record":         {makeLog(oldTrace, "driver.id=5", rider), 0, nil},
		"link row before discovery":    {makeLinkRow(oldTrace, 0, rider, pending), 0, owners{rider, pending}},
		"settled link row":             {makeLinkRow(erasedTrace, time.Hour, rider, pending, other, device), 0, owners{other, device}},
		"link row that arrived later":  {makeLinkRow(erasedTrace, time.Hour+1, rider, pending), 0, owners{pending}},
		"link row of the shared trace": {makeLinkRow(sharedTrace, 0, other, rider, device), 0, owners{link.NewSharedMarker(0), other, device}},
	} {
		set.View().Matcher().SetSubjects(&test.row)
		single, rows, original := test.row, []record.Row{makeLog(oldTrace, ""), test.row}, slices.Clone(test.row.Owners)
		sequence, err := set.View().CheckRow(&single)
		if err != nil || sequence != test.expectedSequence || !slices.Equal(single.Owners, test.expectedOwners) {
			t.Errorf("%s: CheckRow() = %d, %v and leaves %v, expected %d and %v", name, sequence, err, single.Owners, test.expectedSequence, test.expectedOwners)
		}
		sequences, isChanged, err := set.View().CheckRows(nil, rows)
		if err != nil || !slices.Equal(sequences, []logpos.Sequence{0, sequence}) || !slices.Equal(rows[1].Owners, single.Owners) || isChanged != (sequence != 0 || !slices.Equal(single.Owners, original)) {
			t.Errorf("%s: CheckRows() = %v, %t, %v and leaves %v, expected the result of CheckRow", name, sequences, isChanged, err, rows[1].Owners)
		}
		if !slices.Equal(test.row.Owners, original) {
			t.Errorf("%s: the check has edited owners that other rows may share", name)
		}
	}
}

// TestRemovalComparesFullDigests checks I13 with digests that differ in one bit, in memory and in a run.
func TestRemovalComparesFullDigests(t *testing.T) {
	set, erased, trace := openTestSet(t, newTestEnv(vfs.NewMem())), record.Owner{Digest: makeDigest(1)}, makeTrace(0)
	delta := makeDelta(0, 1)
	delta.Through, delta.Links = 2, []Link{{Sequence: 2, Erasure: 1, Owner: erased, SettledThrough: time.Hour, Trace: trace}}
	for _, next := range []Delta{delta, makeDelta(2, 4*testFlushCount)} {
		require.NoError(t, set.Apply(next))
		require.WaitUntil(t, time.Minute, time.Millisecond, "the tombstones are in a run", func() bool {
			set.index.mutex.Lock()
			defer set.index.mutex.Unlock()
			return next.After == 0 || len(set.index.runs) > 0
		})
		for bit := range 128 {
			other, otherTrace := erased, trace
			other.Digest[bit/8] ^= 1 << (bit % 8)
			otherTrace[bit/8] ^= 1 << (bit % 8)
			if sequence, err := set.index.lookupUncached(other.Digest); sequence != 0 || err != nil {
				t.Fatalf("bit %d: lookupUncached() = %d, %v, expected 0", bit, sequence, err)
			}
			linkRow := record.Row{Signal: record.Links, TraceID: trace, Owners: []record.Owner{erased, other}}
			if _, err := set.View().CheckRow(&linkRow); err != nil || !slices.Equal(linkRow.Owners, []record.Owner{other}) {
				t.Fatalf("bit %d: CheckRow() = %v and leaves %v, expected the other owner", bit, err, linkRow.Owners)
			}
			// The lookups of the erased digests precede these, and fill the caches.
			_, isErased, _ := set.View().Lookup(erased.Digest)
			if _, found, err := set.View().Lookup(other.Digest); !isErased || found || err != nil {
				t.Fatalf("bit %d: Lookup() = %t and %t, %v, expected only the erased subject", bit, isErased, found, err)
			}
			if links, err := set.View().FindLinks(otherTrace); len(links) > 0 || err != nil {
				t.Fatalf("bit %d: FindLinks() = %v, %v, expected none", bit, links, err)
			}
		}
	}
}
