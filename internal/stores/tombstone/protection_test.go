package tombstone

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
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
			expected logpos.Sequence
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

// Release 0.3.0 stored a mention as an owner beside an identity. Some of its copies may have applied an erasure before the upgrade.
func TestStoredIdentityVetoesAMentionThatIsErasedAfterTheUpgrade(t *testing.T) {
	view, _ := eraseRiders(t, "48213007")
	before, err := view.Matcher().DigestSubject("user.id", "48213007")
	require.NoError(t, err)
	require.NoError(t, view.set.Apply(Delta{
		After: 1, Through: 3, Tombstones: []Tombstone{{Sequence: 3, Digest: makeDigest(3)}},
		RuleChanges: []RuleChange{{Sequence: 2, Rules: subject.DefaultRules().ApplyUpgrade(subject.Upgrade{Version: 2, MatcherVersion: vetoMatcherVersion})}},
	}))
	view = view.set.View()
	identity := record.Owner{Digest: makeDigest(9)}
	for _, key := range []record.KeyID{subject.ComputeKeyID("user.id\x00probable"), subject.ComputeKeyID("user.id\x00uncertain")} {
		for digest, expected := range map[record.SubjectDigest]logpos.Sequence{before: 1, makeDigest(3): 0} {
			row := makeMatchedLog(view, "fare computed", identity, record.Owner{Key: key, Digest: digest})
			if actual, err := view.CheckRow(row); actual != expected || err != nil || expected == 0 && len(row.Owners) != 1 {
				t.Errorf("CheckRow = %d, %v and leaves the owners %v, expected %d and no erased owner in a kept row", actual, err, row.Owners, expected)
			}
		}
	}
}
