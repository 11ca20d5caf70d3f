package subject

import (
	"slices"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

// PreventsLink reports whether a record with the result named of AppendNamedSubjects
// certainly names a value of key, of user.id or of another party's key, and so is linked to no subject of key.
func (m *Matcher) PreventsLink(named []record.Owner, key record.KeyID) bool {
	return slices.ContainsFunc(named, func(owner record.Owner) bool {
		return m.keyGroups.Covers(owner.Key, key) || slices.Contains(m.otherPartyKeyIDs, owner.Key)
	})
}

// PreventsLinkInTrace is PreventsLink for a record whose trace is shared under sharedKeys. One value of those prevents the link too.
func (m *Matcher) PreventsLinkInTrace(named []record.Owner, key record.KeyID, sharedKeys link.AccountKeySet) bool {
	return m.PreventsLink(named, key) || m.keyGroups.NamesOneAccount(named, sharedKeys)
}

// NamesKeyOrOtherParty is PreventsLink without the values of user.id, unless key is that or is merged with it.
func (m *Matcher) NamesKeyOrOtherParty(named []record.Owner, key record.KeyID) bool {
	return slices.ContainsFunc(named, func(owner record.Owner) bool {
		group := m.keyGroups.GetGroup(owner.Key)
		return group.Level == link.Identity && group.ID == m.keyGroups.GetGroup(key).ID || slices.Contains(m.otherPartyKeyIDs, owner.Key)
	})
}
