package subject

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

// ComputeKeyID returns the ID of the subject key named key, which is a stored format.
// That of the clustering key is 0, so that its owners come first.
func ComputeKeyID(key string) record.KeyID {
	if key == clusteringKey {
		return 0
	}
	hash := sha256.Sum256([]byte(key))
	return record.KeyID(binary.BigEndian.Uint32(hash[:]))
}

// computeUncertainKeyID returns the ID under which a value of key with ClassUncertain is an owner, so that
// such values neither keep a record nor count among the certain ones of a trace. No key has a control character.
func computeUncertainKeyID(key string) record.KeyID { return ComputeKeyID(key + "\x00uncertain") }

// computeProbableKeyID is computeUncertainKeyID for the values with rankProbable.
func computeProbableKeyID(key string) record.KeyID { return ComputeKeyID(key + "\x00probable") }

// ComputeKeyGroups returns the groups of the key IDs of r.
func (r Rules) ComputeKeyGroups() link.KeyGroups {
	groups, accountKeys := link.KeyGroups{}, map[string]link.AccountKeySet{}
	for index, key := range link.AccountKeyNames {
		resolvedKey, _ := r.resolveKey(key)
		accountKeys[resolvedKey] |= 1 << index
	}
	for _, rule := range r.Keys {
		resolvedKey, _ := r.resolveKey(rule.Key)
		groups[computeUncertainKeyID(rule.Key)] = link.KeyGroup{ID: ComputeKeyID(resolvedKey), IsUncertain: true}
		groups[computeProbableKeyID(rule.Key)] = link.KeyGroup{ID: ComputeKeyID(resolvedKey), IsUncertain: true, IsProbable: true}
		groups[ComputeKeyID(rule.Key)] = link.KeyGroup{ID: ComputeKeyID(resolvedKey), AccountKeys: accountKeys[resolvedKey]}
	}
	return groups
}

// KeyGroups returns the result of ComputeKeyGroups for the rules of m. The caller must not modify it.
func (m *Matcher) KeyGroups() link.KeyGroups { return m.keyGroups }

// getOwner returns the owner for found, which is named.
func (m *Matcher) getOwner(found *finding) record.Owner {
	if found.rank == rankProbable {
		return record.Owner{Digest: found.digest, Key: m.probableKeyIDs[found.keyIndex]}
	}
	if found.rank == rankUncertain {
		return record.Owner{Digest: found.digest, Key: m.uncertainKeyIDs[found.keyIndex]}
	}
	return record.Owner{Digest: found.digest, Key: m.keyIDs[found.keyIndex]}
}

// checkKeyIDs refuses a key of r.Keys[firstIndex:] that has the ID of an earlier one.
func (r Rules) checkKeyIDs(firstIndex int) error {
	keyByID := map[record.KeyID]string{}
	for index, rule := range r.Keys {
		id := ComputeKeyID(rule.Key)
		if earlier, isUsed := keyByID[id]; isUsed && index >= firstIndex {
			return status.Errorf(status.InvalidArgument, "subject key %q has the same 32-bit ID as %q; add it as an alias of a key with another name", rule.Key, earlier)
		}
		keyByID[id] = rule.Key
	}
	return nil
}

// AppendNamedSubjects appends the subjects of Row.NamedSubjects with their keys. A value of
// two merged keys has an element for each. KeyGroups tells the key of a value with ClassUncertain.
// It does not read row.Subjects.
func (m *Matcher) AppendNamedSubjects(dst []record.Owner, row *record.Row) []record.Owner {
	return m.appendNamedSubjects(dst, row, nil)
}

// AppendNamedSubjectsInTrace is AppendNamedSubjects for a row in a trace of the subjects that isErased
// reports. A variant of one of those, such as 48213007_profile, then has ClassUncertain.
func (m *Matcher) AppendNamedSubjectsInTrace(dst []record.Owner, row *record.Row, isErased func(record.SubjectDigest) bool) []record.Owner {
	return m.appendNamedSubjects(dst, row, func(variant Variant) bool { return isErased(variant.Stem) })
}

// appendNamedSubjects gives ClassUncertain to each value for which acceptVariant, unless nil, returns true.
func (m *Matcher) appendNamedSubjects(dst []record.Owner, row *record.Row, acceptVariant func(Variant) bool) []record.Owner {
	s := acquireScanner(m, math.MaxInt)
	s.acceptVariant = acceptVariant
	defer func() {
		s.acceptVariant = nil
		s.release()
	}()
	for _, found := range s.scanRow(row) {
		if found.rank < rankMention {
			dst = append(dst, m.getOwner(&found))
		}
	}
	return dst
}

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
		return !group.IsUncertain && group.ID == m.keyGroups.GetGroup(key).ID || slices.Contains(m.otherPartyKeyIDs, owner.Key)
	})
}

// appendNamings appends the named subjects among findings, which are in order of rank.
func (m *Matcher) appendNamings(dst []record.Naming, findings []finding, rowIndex int) []record.Naming {
	for index := 0; index < len(findings) && findings[index].rank < rankMention; index++ {
		dst = append(dst, record.Naming{Owner: m.getOwner(&findings[index]), RowIndex: uint32(rowIndex)})
	}
	return dst
}
