package link

import (
	"slices"

	"github.com/torvik/tombline/internal/records/record"
)

// AccountKeyNames lists the subject keys beside user.id of which a person has about one value. Its order is a stored format.
var AccountKeyNames = [...]string{"user.email", "user.name", "user.hash"}

// AccountKeySet has bit N set for AccountKeyNames[N].
type AccountKeySet uint8

// FindSharedAccountKeys returns the account keys of which the trace with the owner list owners names more than MaxValueCount values.
func (g KeyGroups) FindSharedAccountKeys(owners []record.Owner) (sharedKeys AccountKeySet) {
	for _, owner := range owners {
		if GetKind(owner) == Shared {
			sharedKeys |= g.GetGroup(owner.Key).AccountKeys
		}
	}
	return sharedKeys
}

// NamesOneAccount reports whether a record with the named subjects has exactly one certain value of one of sharedKeys.
// Such a record is that of one person in a job. With several values it is a message or a list of contacts.
func (g KeyGroups) NamesOneAccount(named []record.Owner, sharedKeys AccountKeySet) bool {
	if sharedKeys == 0 {
		return false
	}
	valueCounts := map[record.KeyID]int{}
	for _, owner := range named {
		valueCounts[owner.Key]++
	}
	return slices.ContainsFunc(named, func(owner record.Owner) bool {
		return valueCounts[owner.Key] == 1 && g.GetGroup(owner.Key).AccountKeys&sharedKeys != 0
	})
}

// SelectRecordOwners is AppendSubjects in new memory that, unless it is empty, also has the Shared markers of account keys.
func (g KeyGroups) SelectRecordOwners(owners []record.Owner) []record.Owner {
	selected := g.AppendSubjects(nil, owners)
	for index := 0; index < len(owners) && len(selected) > 0; index++ {
		if g.FindSharedAccountKeys(owners[index:index+1]) != 0 {
			selected = AddOwner(selected, owners[index])
		}
	}
	return selected
}
