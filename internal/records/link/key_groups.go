package link

import (
	"slices"

	"github.com/torvik/tombline/internal/records/record"
)

// PersonKey is the ID of user.id. Unlike a session or a device, each of its values is another person.
const PersonKey record.KeyID = 0

// KeyGroup describes the key ID of an owner.
type KeyGroup struct {
	// ID is equal for the subject keys that were merged into one.
	ID record.KeyID
	// IsUncertain is set for the ID under which a key has the values that may be no identifier.
	IsUncertain bool
	// IsProbable is set with IsUncertain for values that are IDs, but possibly not of people. They make a trace shared as certain ones do.
	IsProbable bool
	// AccountKeys has those among the merged keys. It is empty if IsUncertain is set.
	AccountKeys AccountKeySet
}

// KeyGroups holds the KeyGroup of each key ID under one version of the rules. An ID that it lacks is a group of its own.
type KeyGroups map[record.KeyID]KeyGroup

// GetGroup returns the group of key.
func (g KeyGroups) GetGroup(key record.KeyID) KeyGroup {
	if group, isKnown := g[key]; isKnown {
		return group
	}
	return KeyGroup{ID: key}
}

// Covers reports whether a value of otherKey tells a person from those of key: it is a certain
// one of the same group or of user.id.
func (g KeyGroups) Covers(otherKey, key record.KeyID) bool {
	other := g.GetGroup(otherKey)
	return !other.IsUncertain && (other.ID == g.GetGroup(key).ID || other.ID == g.GetGroup(PersonKey).ID)
}

// SharesKey reports whether a trace with more than MaxValueCount values of sharedKey is shared under key.
func (g KeyGroups) SharesKey(sharedKey, key record.KeyID) bool {
	shared := g.GetGroup(sharedKey)
	return g.Covers(sharedKey, key) || shared == g.GetGroup(key) || shared.IsProbable && g.Covers(shared.ID, key)
}

// IsShared reports whether the trace with the owner list owners is shared under key.
func (g KeyGroups) IsShared(owners []record.Owner, key record.KeyID) bool {
	return slices.ContainsFunc(owners, func(owner record.Owner) bool { return GetKind(owner) == Shared && g.SharesKey(owner.Key, key) })
}

// MayBecomeShared reports whether a later merge of keys can make the trace with the owner list owners shared under any key.
func (g KeyGroups) MayBecomeShared(owners []record.Owner) bool {
	return slices.ContainsFunc(owners, func(owner record.Owner) bool {
		return GetKind(owner) == Shared && (!g.GetGroup(owner.Key).IsUncertain || g.GetGroup(owner.Key).IsProbable)
	})
}

// AppendSubjects appends the Owners of the spans and log records of a trace: the subjects
// of the owner list owners under whose key it is not shared. dst must not alias owners.
func (g KeyGroups) AppendSubjects(dst, owners []record.Owner) []record.Owner {
	hasSharedKey := slices.ContainsFunc(owners, func(owner record.Owner) bool { return GetKind(owner) == Shared })
	for _, owner := range owners {
		if GetKind(owner) == Subject && (!hasSharedKey || !g.IsShared(owners, owner.Key)) {
			dst = append(dst, owner)
		}
	}
	return dst
}
