package tombstone

import (
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestRulesOfLostControllersKeepRowsUntilTheirAdoption(t *testing.T) {
	empty, _ := eraseRiders(t, "55500009")
	set := empty.set
	digest, err := empty.Matcher().DigestSubject("user.id", "48213007")
	require.NoError(t, err)
	lost, _, err := subject.DefaultRules().Extend(subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", Aliases: []string{"holder"}}}, OtherPartyKeys: []string{"driver.id"}})
	require.NoError(t, err)
	found := Link{Sequence: 4, Erasure: 3, Trace: set.digester.DigestTrace(&[16]byte{1})}
	found.Owner.Digest = digest
	const recovery = 1 << 50
	require.NoError(t, set.Apply(Delta{
		After: 1, Through: recovery, RuleChanges: []RuleChange{{2, lost}, {recovery, subject.DefaultRules()}}, Tombstones: []Tombstone{{3, digest}}, Links: []Link{found},
	}))
	view := set.View().LimitToStoredRecords(recovery)
	for body, expected := range map[string]logpos.Sequence{"holder=77700001 session.id=s-1": 0, "driver.id=660167": 0, "session.id=s-1": 3, "nobody": 3} {
		if actual, err := view.CheckRow(makeMatchedLog(view, body)); actual != expected || err != nil {
			t.Errorf("CheckRow(%q) = %d, %v, expected %d", body, actual, err, expected)
		}
	}
}
