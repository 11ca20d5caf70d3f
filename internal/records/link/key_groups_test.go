package link_test

import (
	"testing"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

func TestSharedMarkerAppliesToItsGroup(t *testing.T) {
	const user, uncertainUser, customer, email, mail, device record.KeyID = 0, 1, 2, 3, 4, 5
	groups := link.KeyGroups{uncertainUser: {ID: user, Level: link.Mention, IsUncounted: true}, customer: {ID: user}, mail: {ID: email}}
	allKeys := []record.KeyID{user, uncertainUser, customer, email, mail, device}
	for sharedKey, expectedOwnerCount := range map[record.KeyID]int{user: 0, customer: 0, uncertainUser: 5, mail: 3, device: 4} {
		owners := []record.Owner{link.NewSharedMarker(sharedKey)}
		for _, key := range allKeys {
			owners = link.AddOwner(owners, record.Owner{Key: key, Digest: record.SubjectDigest{1}})
		}
		if subjects := groups.AppendSubjects(nil, owners); len(subjects) != expectedOwnerCount {
			t.Errorf("a trace that is shared under key %d has the owners %v, expected %d", sharedKey, subjects, expectedOwnerCount)
		}
	}
}
