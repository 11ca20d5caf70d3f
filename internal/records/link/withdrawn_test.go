package link

import (
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
)

func TestStoredIdentityStandsUnlessARecordContradictsIt(t *testing.T) {
	const mentionKey = 100
	groups := KeyGroups{mentionKey: {ID: PersonKey, Level: Mention}}
	stored, other := record.Owner{Digest: record.SubjectDigest{1}}, record.Owner{Digest: record.SubjectDigest{2}}
	ownMention, mention := record.Owner{Key: mentionKey, Digest: stored.Digest}, record.Owner{Key: mentionKey, Digest: record.SubjectDigest{3}}
	certain, presumed := NewWithdrawnMarker(stored, false), NewWithdrawnMarker(stored, true)
	for name, test := range map[string]struct {
		named                         []record.Owner
		storedVerdict, mentionVerdict Verdict
	}{
		"its record is gone":                   {[]record.Owner{mention}, Linked, Vetoed},
		"its record names nobody":              {[]record.Owner{mention, certain}, Vetoed, Linked},
		"its record is a mention":              {[]record.Owner{mention, ownMention, certain}, Linked, Linked},
		"another record names it":              {[]record.Owner{mention, certain, stored}, Linked, Vetoed},
		"another identity is withdrawn":        {[]record.Owner{mention, NewWithdrawnMarker(other, false)}, Linked, Vetoed},
		"it may have been a mention":           {[]record.Owner{mention, ownMention, presumed}, Linked, Vetoed},
		"it is a mention beside another rider": {[]record.Owner{ownMention, presumed, other}, Vetoed, Vetoed},
	} {
		owners := MergeOwners(nil, append([]record.Owner{stored, NewLateMarker(PersonKey, 1)}, test.named...))
		withdrawn := groups.ListWithdrawn(owners, test.named)
		owners = RemoveWithdrawn(owners, withdrawn)
		storedVerdict := groups.DecideLink(owners, PersonKey)
		if slices.Contains(withdrawn, stored) {
			storedVerdict = groups.DecideWithdrawnLink(owners, stored)
		}
		if mentionVerdict := groups.DecideLink(owners, mentionKey); storedVerdict != test.storedVerdict || mentionVerdict != test.mentionVerdict {
			t.Errorf("%s: the identity and a mention have the verdicts %d and %d, expected %d and %d", name, storedVerdict, mentionVerdict, test.storedVerdict, test.mentionVerdict)
		}
	}
}
