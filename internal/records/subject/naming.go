package subject

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"github.com/torvik/tombline/internal/base/status"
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
// two merged keys has an element for each. It does not read row.Subjects.
func (m *Matcher) AppendNamedSubjects(dst []record.Owner, row *record.Row) []record.Owner {
	s := acquireScanner(m, math.MaxInt)
	defer s.release()
	for _, found := range s.scanRow(row) {
		if found.rank < rankMention {
			dst = append(dst, record.Owner{Digest: found.digest, Key: m.keyIDs[found.keyIndex]})
		}
	}
	return dst
}

// PreventsLink reports whether a record with the result named of AppendNamedSubjects
// names a value of key or of another party's key, and so is linked to no subject of key.
func (m *Matcher) PreventsLink(named []record.Owner, key record.KeyID) bool {
	return slices.ContainsFunc(named, func(owner record.Owner) bool {
		return owner.Key == key || slices.Contains(m.otherPartyKeyIDs, owner.Key)
	})
}

// appendNamings appends the named subjects among findings, which are in order of rank.
func (m *Matcher) appendNamings(dst []record.Naming, findings []finding, rowIndex int) []record.Naming {
	for index := 0; index < len(findings) && findings[index].rank < rankMention; index++ {
		dst = append(dst, record.Naming{Owner: record.Owner{Digest: findings[index].digest, Key: m.keyIDs[findings[index].keyIndex]}, RowIndex: uint32(rowIndex)})
	}
	return dst
}
