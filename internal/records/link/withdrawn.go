package link

import (
	"encoding/binary"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
)

// Link rows and stored owners have the identities of earlier rules. Such an identity stands, because its record may be
// gone, unless a record shows that the current rules read it otherwise. A Withdrawn marker states that.

// UnusedKey is the ID of the name "\x00variant", and the first of unusedKeyCount that no subject key has. Every release ignores their owners.
const UnusedKey record.KeyID = 0x1C991587

const (
	unusedKeyCount = 32
	// The number of a Withdrawn marker has identityHashMask bits of its identity, which tell that from the others of a trace.
	identityHashMask = 1<<24 - 1
	presumedFlag     = identityHashMask + 1
)

// NewWithdrawnMarker returns the marker of a record that named identity under earlier rules, and does not now. isPresumed
// is set if the record mentions that value, and a matcher that cannot be run again may have read an identity there.
func NewWithdrawnMarker(identity record.Owner, isPresumed bool) record.Owner {
	number := (binary.BigEndian.Uint32(identity.Digest[:])>>8 ^ uint32(identity.Key)) & identityHashMask
	if isPresumed {
		number |= presumedFlag
	}
	return newMarker(withdrawnPrefix, UnusedKey+record.KeyID(number%unusedKeyCount), uint64(number))
}

// IsCountedIdentity reports whether owner is a subject that vetoes the mentions of its key.
func (g KeyGroups) IsCountedIdentity(owner record.Owner) bool {
	group := g.GetGroup(owner.Key)
	return GetKind(owner) == Subject && group.Level == Identity && !group.IsUncounted
}

// HasContestedMention reports whether the owner list owners has a mention and the identity of another value
// of its key. Only then can a Withdrawn marker change which subjects are linked.
func (g KeyGroups) HasContestedMention(owners []record.Owner) bool {
	return slices.ContainsFunc(owners, func(mention record.Owner) bool {
		group, kind := g.GetGroup(mention.Key), GetKind(mention)
		return group.Level == Mention && (kind == Subject || kind == Pending) && slices.ContainsFunc(owners, func(other record.Owner) bool {
			return other.Digest != mention.Digest && g.IsCountedIdentity(other) && g.GetGroup(other.Key).ID == group.ID
		})
	})
}

// ListWithdrawn returns the identities of the owner list owners that its Withdrawn markers contradict. named is what the
// records of the trace name under the current rules. A presumption holds only if one of those has an identity of the key:
// the trace of a rider whose identity was in a removed record often has their mention too.
func (g KeyGroups) ListWithdrawn(owners, named []record.Owner) (withdrawn []record.Owner) {
	for _, stored := range owners {
		if !g.IsCountedIdentity(stored) || slices.Contains(named, stored) {
			continue
		}
		isOtherIdentity := func(other record.Owner) bool {
			return g.IsCountedIdentity(other) && g.GetGroup(other.Key).ID == g.GetGroup(stored.Key).ID
		}
		if slices.Contains(owners, NewWithdrawnMarker(stored, false)) || slices.Contains(owners, NewWithdrawnMarker(stored, true)) && slices.ContainsFunc(named, isOtherIdentity) {
			withdrawn = append(withdrawn, stored)
		}
	}
	return withdrawn
}

// RemoveWithdrawn removes withdrawn from the owner list owners, with the Late markers that would still veto in their place.
func RemoveWithdrawn(owners, withdrawn []record.Owner) []record.Owner {
	return slices.DeleteFunc(owners, func(owner record.Owner) bool {
		return slices.ContainsFunc(withdrawn, func(identity record.Owner) bool {
			return owner == identity || owner.Key == identity.Key && GetKind(owner) == Late
		})
	})
}

// DecideWithdrawnLink is DecideLink for an identity that RemoveWithdrawn has removed from owners. It links only if its value still does.
func (g KeyGroups) DecideWithdrawnLink(owners []record.Owner, identity record.Owner) Verdict {
	verdict := g.DecideLink(owners, identity.Key)
	if verdict == Linked && !slices.ContainsFunc(owners, func(other record.Owner) bool {
		return other.Digest == identity.Digest && g.DecideLink(owners, other.Key) == Linked
	}) {
		return Vetoed
	}
	return verdict
}
