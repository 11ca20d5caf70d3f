package tombstone

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// One copy may scrub before the rule change and another after it, and both must remove the same rows.
func TestLaterRuleChangeKeepsNoRowFromALinkOfAnotherKey(t *testing.T) {
	merged, _, err := subject.DefaultRules().Extend(subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", Aliases: []string{"user.hash"}}}})
	require.NoError(t, err)
	for body, rules := range map[string]subject.Rules{
		"user.hash=r-2": merged, "user.id=r-2": subject.DefaultRules().ApplyUpgrade(subject.Upgrade{Version: 3, MatcherVersion: subject.MatcherVersion}),
	} {
		env := platform.NewSystemEnv()
		env.FS = vfs.NewMem()
		set, err := Open(env, "/tombstones", [32]byte{1})
		require.NoError(t, err)
		key := subject.ComputeKeyID("user.email")
		earlier, later := record.Owner{Key: key, Digest: makeDigest(1)}, record.Owner{Key: key, Digest: makeDigest(2)}
		require.NoError(t, set.Apply(Delta{
			Through: 5, RuleChanges: []RuleChange{{Sequence: 3, Rules: rules}},
			Tombstones: []Tombstone{{Sequence: 1, Digest: earlier.Digest}, {Sequence: 4, Digest: later.Digest}},
			Links: []Link{
				{Sequence: 2, Erasure: 1, Owner: earlier, Trace: set.View().Digester().DigestTrace(&[16]byte{1})},
				{Sequence: 5, Erasure: 1, Owner: earlier, Trace: set.View().Digester().DigestTrace(&[16]byte{2})},
			},
		}))
		for _, test := range []struct {
			trace    byte
			owners   []record.Owner
			expected uint64
		}{{1, nil, 1}, {2, nil, 0}, {3, []record.Owner{earlier}, 1}, {3, []record.Owner{later}, 0}} {
			row := record.Row{Signal: record.Logs, TraceID: [16]byte{test.trace}, Owners: test.owners, Body: wire.AppendBytes(nil, int(record.StringValue), body)}
			set.View().Matcher().SetSubjects(&row)
			if actual, err := set.View().CheckRow(&row); actual != test.expected || err != nil {
				t.Errorf("CheckRow(%q in %+v) = %d, %v, expected %d", body, test, actual, err, test.expected)
			}
		}
		require.NoError(t, set.Close())
	}
}

// The trace has only the pending marker of its earliest erasure.
func TestPendingMarkerLinksTheVariantsOfLaterErasures(t *testing.T) {
	env := platform.NewSystemEnv()
	env.FS = vfs.NewMem()
	set, err := Open(env, "/tombstones", [32]byte{1})
	require.NoError(t, err)
	defer set.Close()
	marker, delta := link.AddOwner([]record.Owner{link.NewPendingMarker(link.PersonKey, 3)}, link.NewPendingMarker(link.PersonKey, 2))[0], Delta{Through: 5}
	values := []string{1: "48213001", 2: "48213002", 3: "48213003", 5: "48213005"}
	for _, sequence := range []uint64{1, 2, 3, 5} {
		digest, err := set.View().Matcher().DigestSubject("user.id", values[sequence])
		require.NoError(t, err)
		delta.Tombstones = append(delta.Tombstones, Tombstone{Sequence: sequence, Digest: digest})
	}
	delta.Links = []Link{{Sequence: 4, Erasure: 2, Owner: marker, Trace: set.View().Digester().DigestTrace(&[16]byte{1})}}
	require.NoError(t, set.Apply(delta))
	for sequence, expected := range map[int]uint64{1: 0, 2: 2, 3: 2, 5: 0} {
		row := record.Row{Signal: record.Logs, TraceID: [16]byte{1}, Body: wire.AppendBytes(nil, int(record.StringValue), "user.id=user_"+values[sequence])}
		set.View().Matcher().SetSubjects(&row)
		inBatch := set.View().Truncate(3).FindLinkedErasure(&row, []record.Owner{marker})
		if stored, err := set.View().CheckRow(&row); stored != expected || inBatch != expected || err != nil {
			t.Errorf("CheckRow = %d, %v and FindLinkedErasure = %d for the variant of erasure %d, expected %d", stored, err, inBatch, sequence, expected)
		}
	}
}
