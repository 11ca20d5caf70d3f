package tombstone

import (
	"testing"

	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestLaterRuleKeepsNoStoredRowWithAVariant(t *testing.T) {
	empty, _ := eraseRiders(t, "55500009")
	set := empty.set
	digest, err := empty.Matcher().DigestSubject("user.id", "48213007")
	require.NoError(t, err)
	earlier, _, err := subject.DefaultRules().Extend(subject.Rules{Keys: []subject.KeyRule{{Key: "driver.id"}}})
	require.NoError(t, err)
	later, _, err := earlier.Extend(subject.Rules{OtherPartyKeys: []string{"driver.id"}})
	require.NoError(t, err)
	found := Link{Sequence: 4, Erasure: 3, Trace: set.digester.DigestTrace(&[16]byte{1})}
	found.Owner.Digest = digest
	require.NoError(t, set.Apply(Delta{After: 1, Through: 5, RuleChanges: []RuleChange{{2, earlier}, {5, later}}, Tombstones: []Tombstone{{3, digest}}, Links: []Link{found}}))
	view := set.View()
	for body, expected := range map[string]bool{"user.id=user_48213007 driver.id=660167": true, "driver.id=660167": true, "user.id=user_55500001 driver.id=660167": false} {
		if sequence, err := view.LimitToStoredRecords(2).CheckRow(makeMatchedLog(view, body)); (sequence != 0) != expected || err != nil {
			t.Errorf("CheckRow(%q) = %d, %v for a stored row, expected its removal: %t", body, sequence, err, expected)
		}
		if actual, err := view.MayHaveRemoved(makeMatchedLog(view, body)); actual != expected || err != nil {
			t.Errorf("MayHaveRemoved(%q) = %t, %v, expected %t", body, actual, err, expected)
		}
		if sequence, err := view.CheckRow(makeMatchedLog(view, body)); sequence != 0 || err != nil {
			t.Errorf("CheckRow(%q) = %d, %v for a later arrival, expected 0", body, sequence, err)
		}
	}
}
