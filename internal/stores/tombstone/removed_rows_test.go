package tombstone

import (
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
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
		"shared":        {Link{IsShared: true}, true, false},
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
	// This release follows the erasure, as that of a deferred link does.
	checkMayHaveRemoved(t, view, map[string]bool{"user.id=55500001": false, "started": true, "user.id=48213007_profile": true})
}

func checkMayHaveRemoved(t *testing.T, view *View, expectedByBody map[string]bool) {
	t.Helper()
	for body, expected := range expectedByBody {
		if actual, err := view.MayHaveRemoved(makeMatchedLog(view, body)); actual != expected || err != nil {
			t.Errorf("MayHaveRemoved(%q) = %t, %v, expected %t", body, actual, err, expected)
		}
	}
}

func TestOwnerThatIsReleasedBeforeItsErasureHasRemovedNoRow(t *testing.T) {
	empty, _ := eraseRiders(t, "55500009")
	set := empty.set
	mention := empty.Matcher().AppendNamedSubjects(nil, makeMatchedLog(empty, "invitation for user: Patron(id=48213007)"))[0]
	release := Link{Sequence: 2, Erasure: 1, Owner: mention, Trace: set.digester.DigestTrace(&[16]byte{1}), IsShared: true, IsVetoed: true, InvalidatesOwner: true}
	require.NoError(t, set.Apply(Delta{After: 1, Through: 3, Links: []Link{release}, Tombstones: []Tombstone{{3, mention.Digest}}}))
	if sequence, err := set.View().CheckRow(makeMatchedLog(empty, "started", mention)); sequence != 0 || err != nil {
		t.Fatalf("CheckRow() = %d, %v for a row with the released owner, expected 0", sequence, err)
	}
	checkMayHaveRemoved(t, set.View(), map[string]bool{"user.id=55500001": false, "started": false})

	// The removal of the record with the mention leaves this one, without WasAlwaysVetoed below cluster version 3.
	marker := Link{Sequence: 4, Erasure: 3, Owner: link.NewPendingMarker(mention.Key, 3), Trace: release.Trace, IsShared: true, IsVetoed: true}
	require.NoError(t, set.Apply(Delta{After: 3, Through: 4, Links: []Link{marker}}))
	checkMayHaveRemoved(t, set.View(), map[string]bool{"user.id=55500001": false, "started": false})

	// The deferred link of a marker has no verdict.
	release.Sequence, release.Owner = 5, link.NewPendingMarker(link.PersonKey, 1)
	require.NoError(t, set.Apply(Delta{After: 4, Through: 5, Links: []Link{release}}))
	checkMayHaveRemoved(t, set.View(), map[string]bool{"user.id=55500001": false, "started": true})
}

func TestManyLastingVetoesHideNoStoredMention(t *testing.T) {
	view := linkMention(t, Link{IsShared: true, IsVetoed: true})
	stored, err := view.FindLinks(view.Digester().DigestTrace(&[16]byte{1}))
	require.NoError(t, err)
	lasting := stored[0]
	lasting.Sequence, lasting.Owner, lasting.WasAlwaysVetoed = 4, link.NewPendingMarker(lasting.Owner.Key, 1), true
	require.NoError(t, view.set.Apply(Delta{After: 3, Through: 4, Links: slices.Repeat([]Link{lasting}, maxUnindexedLinkCount)}))
	checkMayHaveRemoved(t, view.set.View(), map[string]bool{"user.id=55500001": false, "started": true})
}

// The trace has the tombstone of one erased rider. Each other erased subject can have been an owner without one.
func TestSharedTraceMayHaveLostExactlyTheRowsThatAnErasedOwnerRemoves(t *testing.T) {
	empty, owners := eraseRiders(t, "55500009", "48213007")
	set := empty.set
	owners = append(owners, empty.Matcher().AppendNamedSubjects(nil, makeMatchedLog(empty, "session.id=s-77001122"))...)
	later, _, err := subject.DefaultRules().Extend(subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", Aliases: []string{"patron_no"}}, {Key: "driver.id"}}, OtherPartyKeys: []string{"driver.id"}})
	require.NoError(t, err)
	shared := Link{Sequence: 5, Erasure: 1, Owner: owners[0], Trace: set.digester.DigestTrace(&[16]byte{1}), IsShared: true}
	require.NoError(t, set.Apply(Delta{After: 2, Through: 5, Tombstones: []Tombstone{{3, owners[2].Digest}}, RuleChanges: []RuleChange{{4, later}}, Links: []Link{shared}}))
	view := set.View()
	expectedByBody := map[string]bool{
		"user.id=55500001": false, "user.id=55500001 session.id=s-99001122": false, "user.id=55500001_profile": false, "user.id=48213007_profile user.id=55500001": false,
		"started": true, "session.id=s-99001122": true, "invitation for user: Patron(id=55500001)": true, "user.id=48213007_profile": true,
		"patron_no=55500001": true, "driver.id=660167": true,
	}
	checkMayHaveRemoved(t, view, expectedByBody)
	for body, expected := range expectedByBody {
		if actual, err := view.MayBeLinked(makeMatchedLog(view, body)); actual != expected || err != nil {
			t.Errorf("MayBeLinked(%q) = %t, %v, expected %t", body, actual, err, expected)
		}
		if isRemoved := slices.ContainsFunc(owners, func(owner record.Owner) bool {
			sequence, err := view.LimitToStoredRecords(0).CheckRow(makeMatchedLog(view, body, owner))
			require.NoError(t, err)
			return sequence != 0
		}); isRemoved != expected {
			t.Errorf("an erased owner removes the stored row %q: %t, expected %t", body, isRemoved, expected)
		}
	}
}

func TestRulesBeforeTheFirstErasureHaveLinkedNoRow(t *testing.T) {
	// The second sequence follows a recovery of the controllers.
	for erasure, expected := range map[logpos.Sequence]bool{2: false, 2 + MinSequenceGap: true} {
		empty, _ := eraseRiders(t)
		rules, _, err := subject.DefaultRules().Extend(subject.Rules{Keys: []subject.KeyRule{{Key: "user.id", Aliases: []string{"patron_no"}}}})
		require.NoError(t, err)
		require.NoError(t, empty.set.Apply(Delta{Through: erasure, RuleChanges: []RuleChange{{1, rules}}, Tombstones: []Tombstone{{erasure, record.SubjectDigest{1}}}}))
		view := empty.set.View()
		if actual, err := view.MayBeLinked(makeMatchedLog(view, "patron_no=55500001")); actual != expected || err != nil {
			t.Errorf("MayBeLinked() = %t, %v after the erasure %d, expected %t", actual, err, erasure, expected)
		}
	}
}
