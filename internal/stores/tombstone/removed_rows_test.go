package tombstone

import (
	"errors"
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

// linkMention returns a view in which found, with an erased mention as its Owner, is the link tombstone of the trace of makeMatchedLog.
func linkMention(t *testing.T, found Link) *View {
	empty, _ := eraseRiders(t, "55500009")
	set := empty.set
	named := empty.Matcher().AppendNamedSubjects(nil, makeMatchedLog(empty, "invitation for user: Patron(id=48213007)"))
	if len(named) != 1 || !empty.Matcher().KeyGroups().IsMention(named[0]) {
		t.Fatalf("the row names %v, expected one mention", named)
	}
	found.Sequence, found.Erasure, found.Owner, found.Trace = 3, 2, named[0], set.digester.DigestTrace(&[16]byte{1})
	require.NoError(t, set.Apply(Delta{After: 1, Through: 3, Tombstones: []Tombstone{{2, found.Owner.Digest}}, Links: []Link{found}}))
	return set.View()
}

func TestVetoedMentionHasRemovedNoRowOfAnotherRider(t *testing.T) {
	for name, test := range map[string]struct {
		link                                 Link
		removesUnnamedRow, removesOtherRider bool
	}{
		"always vetoed": {Link{IsShared: true, IsVetoed: true, WasAlwaysVetoed: true}, false, false},
		"vetoed":        {Link{IsShared: true, IsVetoed: true}, true, false},
		"shared":        {Link{IsShared: true}, true, true},
	} {
		view := linkMention(t, test.link)
		for body, expected := range map[string]bool{"started": test.removesUnnamedRow, "user.id=55500001": test.removesOtherRider} {
			if actual, err := view.MayHaveRemoved(makeMatchedLog(view, body)); actual != expected || err != nil {
				t.Errorf("%s: MayHaveRemoved(%q) = %t, %v, expected %t", name, body, actual, err, expected)
			}
		}
	}
}

func TestReleasedMentionHasRemovedNoRowOfAnotherRider(t *testing.T) {
	view := linkMention(t, Link{IsShared: true, IsVetoed: true, InvalidatesOwner: true})
	mayBeRemoved, err := view.MayHaveRemoved(makeMatchedLog(view, "user.id=55500001"))
	require.NoError(t, err)
	var violation error
	if mayBeRemoved {
		violation = errors.New("MayHaveRemoved() = true for the row of another rider, expected false")
	}
	require.ExpectFailure(t, "a mention that was vetoed before cluster version 3 keeps a retry from storing its trace", violation)
}
