package batches

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func openTombstones(t testing.TB) *tombstone.Set {
	env := platform.NewSystemEnv()
	env.FS = vfs.NewMem()
	set, err := tombstone.Open(env, "/tombstones", [32]byte{1})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, set.Close()) })
	return set
}

func describeRow(row *record.Row) string {
	if row.Signal == record.Links {
		return fmt.Sprintf("%x %x", row.TraceID, row.Owners)
	}
	return fmt.Sprint(row.TraceID[0], " at ", row.Position.Ordinal)
}

func describeBuiltRows(t *testing.T, batch *Linked) (descriptions []string) {
	builder := build.NewBuilder()
	batch.AddToBuilder(builder, 1)
	require.NoError(t, builder.ForEachRow(func(row *record.Row) error {
		descriptions = append(descriptions, describeRow(row))
		return nil
	}))
	return slices.Sorted(slices.Values(descriptions))
}

// Discovery reads one copy of a range. A subject that only another copy had in a link row stayed on disk.
func TestLinkRowsFollowTheStampOfTheLog(t *testing.T) {
	set := openTombstones(t)
	rules, _, err := subject.DefaultRules().Extend(subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", Aliases: []string{"passenger"}}}})
	require.NoError(t, err)
	digest, err := set.View().Matcher().DigestSubject("user.id", "7")
	require.NoError(t, err)
	require.NoError(t, set.Apply(tombstone.Delta{
		Through: 2, RuleChanges: []tombstone.RuleChange{{Sequence: 1, Rules: rules}}, Tombstones: []tombstone.Tombstone{{Sequence: 2, Digest: digest}},
	}))
	logged := Logged{Payload: record.AppendBatch(nil, []record.Row{
		{Signal: record.Logs, Time: 1, TraceID: [16]byte{1}, Body: wire.AppendBytes(nil, int(record.StringValue), "passenger=7")},
	})}
	for filtered, expectedCount := range map[watermark.Stamp]int{{}: 0, {Sequence: 1, Rules: 1}: 1, {Sequence: 2, Rules: 1}: 0} {
		var batch Linked
		if err := logged.Decode(&batch, set.View(), filtered); err != nil || len(batch.linkRows) != expectedCount {
			t.Errorf("decode() = %v with %d link rows at the stamp %v, expected %d", err, len(batch.linkRows), filtered, expectedCount)
		}
	}
}

func TestEntryKeepsTheLinksOfItsDroppedRecords(t *testing.T) {
	set := openTombstones(t)
	digester := set.View().Digester()
	makeOwner := func(key, value string) record.Owner {
		digest, err := set.View().Matcher().DigestSubject(key, value)
		require.NoError(t, err)
		return record.Owner{Digest: digest, Key: subject.ComputeKeyID(key)}
	}
	makeLog := func(trace byte, body string) record.Row {
		return record.Row{Signal: record.Logs, Time: 1, TraceID: [16]byte{trace}, Body: wire.AppendBytes(nil, int(record.StringValue), body)}
	}
	describeLink := func(trace byte, owners ...record.Owner) string {
		return describeRow(&record.Row{Signal: record.Links, TraceID: digester.DigestTrace(&[16]byte{trace}), Owners: owners})
	}
	device := makeOwner("device.id", "5")
	require.NoError(t, set.Apply(tombstone.Delta{
		Through: 3, Tombstones: []tombstone.Tombstone{{Sequence: 1, Digest: makeOwner("user.id", "1").Digest}, {Sequence: 2, Digest: makeOwner("user.id", "2").Digest}},
		Links: []tombstone.Link{
			{Sequence: 3, Erasure: 1, SettledThrough: time.Hour, Trace: digester.DigestTrace(&[16]byte{1})},
			{Sequence: 3, Erasure: 1, Trace: digester.DigestTrace(&[16]byte{4}), IsShared: true},
		},
	}))
	request := &protocol.AppendRequest{Signal: record.Logs, Body: otlp.AppendRequest(nil, record.Logs, []record.Row{
		makeLog(1, "erased trace"), makeLog(1, "user.id=1"),
		makeLog(2, "device.id=5"), makeLog(2, "user.id=3"), makeLog(3, "user.id=4"), makeLog(2, "user.id=2"),
		makeLog(0, "user.id=2"), makeLog(0, "no trace"), makeLog(4, "user.id=1"), makeLog(4, "shared trace"),
	})}
	var resend *protocol.ResendRequest
	expectEntry := func(expectedDrops []logentry.DropCount, expected ...string) logentry.Entry {
		t.Helper()
		var leader Decoded
		var follower Linked
		var forwarded protocol.AppendRequest
		encoded, err := request.AppendBinary(nil)
		require.NoError(t, err)
		require.NoError(t, forwarded.UnmarshalBinary(encoded))
		require.NoError(t, leader.Load(&forwarded, resend))
		require.NoError(t, leader.Filter(set.View(), time.Second))
		decoded, err := logentry.Decode(leader.EncodeEntry(&forwarded, &idempotency.Record{}))
		require.NoError(t, err)
		require.NoError(t, leader.FillLinkRows(digester, 1, leader.DroppedLinks))
		require.NoError(t, (&Logged{Payload: decoded.Payload, DroppedLinks: decoded.DroppedLinks}).Decode(&follower, set.View(), set.View().Stamp()))
		slices.Sort(expected)
		for name, batch := range map[string]*Linked{"leader": &leader.Linked, "follower": &follower} {
			if actual := describeBuiltRows(t, batch); !slices.Equal(actual, expected) || !slices.Equal(decoded.Drops, expectedDrops) {
				t.Errorf("the %s builds %q with the drops %v, expected %q and %v", name, actual, decoded.Drops, expected, expectedDrops)
			}
		}
		return decoded
	}
	shared := describeLink(4, link.NewSharedMarker(0))
	first := expectEntry([]logentry.DropCount{{Sequence: 1, Count: 3}, {Sequence: 2, Count: 3}}, "2 at 0", "3 at 1", "0 at 2", "4 at 3", shared,
		describeLink(2, makeOwner("user.id", "3")), describeLink(3, makeOwner("user.id", "4")), describeLink(2, link.NewPendingMarker(0, 2), device))

	require.NoError(t, set.Apply(tombstone.Delta{After: 3, Through: 4, Tombstones: []tombstone.Tombstone{{Sequence: 4, Digest: device.Digest}}}))
	request, resend = &protocol.AppendRequest{Signal: record.Traces}, &protocol.ResendRequest{DroppedLinks: first.DroppedLinks}
	expectEntry(nil, shared, describeLink(2, link.NewPendingMarker(0, 2), link.NewPendingMarker(device.Key, 4)))
}

func TestDroppedRecordLogsNoDigestUnderAMergedKey(t *testing.T) {
	set := openTombstones(t)
	digestRider := func(value string) record.SubjectDigest {
		digest, err := set.View().Matcher().DigestSubject("user.id", value)
		require.NoError(t, err)
		return digest
	}
	rules, _, err := subject.DefaultRules().Extend(subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", Aliases: []string{"user.hash"}}}})
	require.NoError(t, err)
	require.NoError(t, set.Apply(tombstone.Delta{
		Through: 2, Tombstones: []tombstone.Tombstone{{Sequence: 1, Digest: digestRider("r-1")}}, RuleChanges: []tombstone.RuleChange{{Sequence: 2, Rules: rules}},
	}))
	var leader Decoded
	require.NoError(t, leader.Load(&protocol.AppendRequest{Signal: record.Logs, Body: otlp.AppendRequest(nil, record.Logs, []record.Row{
		{Signal: record.Logs, Time: 1, TraceID: [16]byte{1}, Body: wire.AppendBytes(nil, int(record.StringValue), "user.id=r-1 user.id=r-2")},
	})}, nil))
	require.NoError(t, leader.Filter(set.View(), time.Second))
	var logged record.Batch
	require.NoError(t, record.DecodeBatch(&logged, leader.DroppedLinks))
	if expected := []record.Owner{link.NewPendingMarker(0, 1), {Digest: digestRider("r-2")}}; len(logged.Rows) != 1 || !slices.Equal(logged.Rows[0].Owners, expected) {
		t.Errorf("link rows = %+v, expected one with the owners %v", logged.Rows, expected)
	}
}
