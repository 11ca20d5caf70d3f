package link

import (
	"slices"

	"github.com/torvik/tombline/internal/records/record"
)

// This file is the only implementation of the rule in docs/reference/linked-records.md.

// Verdict tells whether a subject that a trace names is linked to the other records of that trace.
type Verdict uint8

const (
	// Linked means that the erasure of the subject removes each record for which KeepsRecord is false.
	Linked Verdict = iota
	// SharedTrace means that the trace names too many people to be that of one.
	SharedTrace
	// Vetoed means that the subject is a mention in a trace with an identity of its key.
	Vetoed
)

// DecideLink returns the verdict for the subjects of key in the trace with the owner list owners.
func (g KeyGroups) DecideLink(owners []record.Owner, key record.KeyID) Verdict {
	switch {
	case slices.ContainsFunc(owners, func(owner record.Owner) bool { return GetKind(owner) == Shared && g.SharesKey(owner.Key, key) }):
		return SharedTrace
	case g.IsVetoed(owners, key):
		return Vetoed
	}
	return Linked
}

// IsShared reports whether DecideLink returns SharedTrace.
func (g KeyGroups) IsShared(owners []record.Owner, key record.KeyID) bool {
	return g.DecideLink(owners, key) == SharedTrace
}

// SharesKey reports whether a trace with more than MaxValueCount values of sharedKey is shared for the subjects of key.
func (g KeyGroups) SharesKey(sharedKey, key record.KeyID) bool {
	switch shared, group := g.GetGroup(sharedKey), g.GetGroup(key); {
	case shared.IsUncounted:
		return shared == group
	case shared.Level == Mention:
		return group.Level == Mention && group.ID == shared.ID
	}
	return g.Covers(sharedKey, key)
}

// IsVetoed reports whether key is that of a mention, and owners has an identity of the same group. Any marker stands for one.
func (g KeyGroups) IsVetoed(owners []record.Owner, key record.KeyID) bool {
	if key == PersonKey {
		return false
	}
	mention := g.GetGroup(key)
	return mention.Level == Mention && slices.ContainsFunc(owners, func(owner record.Owner) bool {
		other := g.GetGroup(owner.Key)
		return other.ID == mention.ID && other.Level == Identity && !other.IsUncounted
	})
}

// FindProtection returns the Protection of the trace with the owner list owners against the erasure of a subject of key.
func (g KeyGroups) FindProtection(owners []record.Owner, key record.KeyID) (protection Protection) {
	for _, owner := range owners {
		if GetKind(owner) != Shared {
			continue
		}
		switch shared := g.GetGroup(owner.Key); {
		case shared.IsUncounted:
		case shared.Level == Identity:
			protection |= shared.AccountKeys
		case g.IsPersonKey(owner.Key):
			protection |= ProtectsPersonMentions
		case shared.ID == g.GetGroup(key).ID:
			protection |= ProtectsKeyMentions
		}
	}
	return protection
}

// KeepsRecord reports whether a record that names the subjects named, and matches no tombstone,
// stays in a trace with protection that is Linked to an erased subject of key.
func (g KeyGroups) KeepsRecord(named []record.Owner, key record.KeyID, protection Protection) bool {
	return slices.ContainsFunc(named, func(owner record.Owner) bool {
		switch group := g.GetGroup(owner.Key); {
		case group.Level == Identity:
			return group.IsOtherParty || g.Covers(owner.Key, key)
		case group.IsUncounted:
			return false
		case g.IsPersonKey(owner.Key):
			return protection&ProtectsPersonMentions != 0
		default:
			return protection&ProtectsKeyMentions != 0 && group.ID == g.GetGroup(key).ID
		}
	}) || g.namesOneAccount(named, protection&ProtectsAccounts)
}

// namesOneAccount reports whether named has exactly one identity of one of accountKeys. Such a record
// is that of one person in a job. With several values it is a message or a list of contacts.
func (g KeyGroups) namesOneAccount(named []record.Owner, accountKeys Protection) bool {
	for bit := Protection(1); bit <= accountKeys; bit <<= 1 {
		// One value has an owner under each of the merged keys.
		var keys []record.KeyID
		hasSecondValue := slices.ContainsFunc(named, func(owner record.Owner) bool {
			if g.GetGroup(owner.Key).AccountKeys&accountKeys&bit == 0 {
				return false
			}
			keys = append(keys, owner.Key)
			return slices.ContainsFunc(keys[:len(keys)-1], func(earlier record.KeyID) bool { return !g.AreMerged(earlier, owner.Key) })
		})
		if len(keys) > 0 && !hasSecondValue {
			return true
		}
	}
	return false
}

// NamesKeyOrOtherParty is KeepsRecord without a protection, and without the values of user.id unless IsPersonKey(key).
func (g KeyGroups) NamesKeyOrOtherParty(named []record.Owner, key record.KeyID) bool {
	return slices.ContainsFunc(named, func(owner record.Owner) bool {
		group := g.GetGroup(owner.Key)
		return group.Level == Identity && (group.IsOtherParty || group.ID == g.GetGroup(key).ID)
	})
}

// MayBecomeShared reports whether the trace with the owner list owners is shared or has a Protection
// under any key, or would after a merge of keys.
func (g KeyGroups) MayBecomeShared(owners []record.Owner) bool {
	return slices.ContainsFunc(owners, func(owner record.Owner) bool {
		return GetKind(owner) == Shared && !g.GetGroup(owner.Key).IsUncounted
	})
}

// AppendSubjects appends the Owners of the spans and log records of a trace: the
// subjects of the owner list owners that are Linked. dst must not alias owners.
func (g KeyGroups) AppendSubjects(dst, owners []record.Owner) []record.Owner {
	hasSharedKey := slices.ContainsFunc(owners, func(owner record.Owner) bool { return GetKind(owner) == Shared })
	for _, owner := range owners {
		if GetKind(owner) == Subject && !g.IsVetoed(owners, owner.Key) && (!hasSharedKey || !g.IsShared(owners, owner.Key)) {
			dst = append(dst, owner)
		}
	}
	return dst
}

// SelectRecordOwners is AppendSubjects in new memory, with the Shared markers of the values that count. A record
// with those owners has the verdict and the Protection of its trace, also once the other records have expired.
func (g KeyGroups) SelectRecordOwners(owners []record.Owner) []record.Owner {
	selected := g.AppendSubjects(nil, owners)
	for _, marker := range owners {
		if GetKind(marker) == Shared && !g.GetGroup(marker.Key).IsUncounted {
			selected = AddOwner(selected, marker)
		}
	}
	return selected
}

// IsResolved reports whether recordOwners, the Owners of a record that names named, show
// that a link row has that subject or that it needs none.
func (g KeyGroups) IsResolved(recordOwners []record.Owner, named record.Owner) bool {
	return GetKind(named) != Subject || slices.Contains(recordOwners, named) || g.IsVetoed(recordOwners, named.Key)
}
