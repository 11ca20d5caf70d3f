package link

import "github.com/torvik/tombline/internal/records/record"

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

// The values of KeyGroup.Counter, which are a stored format. An identity has 0 under the subject key itself.
const (
	// LongerKeyCounterCount counters from 1 on are shared by the longer keys, such as driver_user_id.
	LongerKeyCounterCount = 61
	// OtherPartyCounter is that of a longer key which the rules declare as another party's.
	OtherPartyCounter = 62
	// SecondFormCounter is that of a further spelling of an identity, such as a UUID without dashes.
	SecondFormCounter = 63
	// MentionCounterCount is the most mentions of a key in one record that are owners. The counter of
	// each is its index among those, so a record adds at most one value to any count.
	MentionCounterCount = 32
)

// AccountKeyNames lists the subject keys beside user.id of which a person has about one value. Its order is a stored format.
var AccountKeyNames = [...]string{"user.email", "user.name", "user.hash"}

// Protection lists the values that keep their records only because the trace
// has more than MaxValueCount of them. Its bits are a stored format.
type Protection uint8

const (
	// ProtectsAccounts has bit N for the identities of AccountKeyNames[N].
	ProtectsAccounts Protection = 1<<len(AccountKeyNames) - 1
	// ProtectsPersonMentions is for the mentions of user.id.
	ProtectsPersonMentions = ProtectsAccounts + 1
	// ProtectsKeyMentions is for the mentions of the key of the erased subject, if that is another one.
	ProtectsKeyMentions = ProtectsPersonMentions << 1
)

// KeyGroup describes the key ID of an owner. An owner list counts the values of each key ID separately.
type KeyGroup struct {
	// ID is equal for the subject keys that were merged into one.
	ID    record.KeyID
	Level Level
	// Counter distinguishes the key IDs of one subject key and level.
	Counter uint8
	// IsUncounted is set for values that veto no mention, and of which more than MaxValueCount only stop their own links:
	// those of OtherPartyCounter and SecondFormCounter, and mentions that keep no record, such as service accounts.
	IsUncounted bool
	// IsOtherParty is set for the identities of a key in other_party_keys.
	IsOtherParty bool
	// AccountKeys has the bits of ProtectsAccounts among the merged keys, for a counted identity.
	AccountKeys Protection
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

// IsPersonKey reports whether key is user.id or is merged with it. The records
// that are linked under such a key include those that are linked under any other.
func (g KeyGroups) IsPersonKey(key record.KeyID) bool {
	return g.GetGroup(key).ID == g.GetGroup(PersonKey).ID
}

// AreMerged reports whether first and second are IDs of two merged keys. One value then has an owner under each, with different digests.
func (g KeyGroups) AreMerged(first, second record.KeyID) bool {
	return first != second && g.GetGroup(first) == g.GetGroup(second)
}

// Covers reports whether a value of otherKey tells a person from those of key: it is an identity of the same group or of user.id.
func (g KeyGroups) Covers(otherKey, key record.KeyID) bool {
	other := g.GetGroup(otherKey)
	return other.Level == Identity && (other.ID == g.GetGroup(key).ID || g.IsPersonKey(otherKey))
}
