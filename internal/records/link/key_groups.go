package link

import (
	"slices"

	"github.com/torvik/tombline/internal/records/record"
)

// PersonKey is the ID of user.id. Unlike a session or a device, each of its values is another person.
const PersonKey record.KeyID = 0

// Level tells how sure the syntax of a record is that a value belongs to a subject key.
type Level uint8

const (
	// Identity is a value that syntax alone assigns to the key, as in user_id=7.
	Identity Level = iota
	// Mention is any looser match, as in user_48213007.
	Mention
)

// KeyGroup describes the key ID of an owner. An owner list counts the values of each key ID separately.
type KeyGroup struct {
	// ID is equal for the subject keys that were merged into one.
	ID    record.KeyID
	Level Level
	// IsUncertain equals Level == Mention.
	IsUncertain bool
	// Counter is 0 for the subject key itself, and else depends on the longer key, such as driver_user_id.
	Counter uint8
	// IsUncounted is set if more than MaxValueCount values say nothing of the trace, and only link nothing themselves.
	// That applies to the identities of another party, and to mentions that keep no record, such as service accounts.
	IsUncounted bool
	// AccountKeys has those among the merged keys. It is empty for a Mention and if IsUncounted is set.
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

// Covers reports whether a value of otherKey tells a person from those of key: it is an
// identity of the same group or of user.id.
func (g KeyGroups) Covers(otherKey, key record.KeyID) bool {
	other := g.GetGroup(otherKey)
	return other.Level == Identity && (other.ID == g.GetGroup(key).ID || other.ID == g.GetGroup(PersonKey).ID)
}

// SharesKey reports whether a trace with more than MaxValueCount values of sharedKey is shared under key.
func (g KeyGroups) SharesKey(sharedKey, key record.KeyID) bool {
	shared := g.GetGroup(sharedKey)
	return shared == g.GetGroup(key) || !shared.IsUncounted && g.Covers(shared.ID, key)
}

// IsShared reports whether the trace with the owner list owners is shared under key.
func (g KeyGroups) IsShared(owners []record.Owner, key record.KeyID) bool {
	return slices.ContainsFunc(owners, func(owner record.Owner) bool { return GetKind(owner) == Shared && g.SharesKey(owner.Key, key) })
}

// MayBecomeShared reports whether a later merge of keys can make the trace with the owner list owners shared under any key.
func (g KeyGroups) MayBecomeShared(owners []record.Owner) bool {
	return slices.ContainsFunc(owners, func(owner record.Owner) bool {
		return GetKind(owner) == Shared && !g.GetGroup(owner.Key).IsUncounted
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
