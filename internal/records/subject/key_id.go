package subject

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

// This file defines the key IDs of owners, which are a stored format: docs/internals/format/links.md.

// ComputeKeyID returns the ID of the subject key named key, which is a stored format.
// That of the clustering key is 0, so that its owners come first.
func ComputeKeyID(key string) record.KeyID {
	if key == clusteringKey {
		return 0
	}
	hash := sha256.Sum256([]byte(key))
	return record.KeyID(binary.BigEndian.Uint32(hash[:]))
}

// keyIDs holds the IDs of one subject key. link.KeyGroup.Counter is added to identity and mention.
type keyIDs struct{ identity, mention, uncountedMention record.KeyID }

// computeKeyIDs relies on the rule that no key has a control character.
func computeKeyIDs(key string) keyIDs {
	return keyIDs{ComputeKeyID(key), ComputeKeyID(key + "\x00probable"), ComputeKeyID(key + "\x00uncertain")}
}

// ComputeKeyGroups returns the groups of the key IDs of r.
func (r Rules) ComputeKeyGroups() link.KeyGroups {
	groups, accountKeys, isOtherParty := link.KeyGroups{}, map[string]link.Protection{}, r.findOtherPartyKeys()
	for index, key := range link.AccountKeyNames {
		resolvedKey, _ := r.resolveKey(key)
		accountKeys[resolvedKey] |= 1 << index
	}
	addGroup := func(firstID record.KeyID, group link.KeyGroup) {
		if _, isUsed := groups[firstID+record.KeyID(group.Counter)]; !isUsed || group.Counter == 0 {
			groups[firstID+record.KeyID(group.Counter)] = group
		}
	}
	for _, rule := range r.Keys {
		resolvedKey, _ := r.resolveKey(rule.Key)
		ids, id := computeKeyIDs(rule.Key), ComputeKeyID(resolvedKey)
		identity := link.KeyGroup{ID: id, IsOtherParty: isOtherParty[resolvedKey], AccountKeys: accountKeys[resolvedKey]}
		for ; identity.Counter <= link.SecondFormCounter; identity.Counter++ {
			if identity.Counter > link.LongerKeyCounterCount {
				identity.IsUncounted, identity.AccountKeys = true, 0
			}
			addGroup(ids.identity, identity)
		}
		for counter := range uint8(link.MentionCounterCount) {
			addGroup(ids.mention, link.KeyGroup{ID: id, Level: link.Mention, Counter: counter})
		}
		addGroup(ids.uncountedMention, link.KeyGroup{ID: id, Level: link.Mention, IsUncounted: true})
	}
	return groups
}

// findOtherPartyKeys returns the keys that r.OtherPartyKeys resolve to, unless they were merged with the clustering key.
func (r Rules) findOtherPartyKeys() map[string]bool {
	isOtherParty := map[string]bool{}
	personKey, _ := r.resolveKey(clusteringKey)
	for _, key := range r.OtherPartyKeys {
		resolvedKey, _ := r.resolveKey(key)
		isOtherParty[resolvedKey] = resolvedKey != personKey
	}
	return isOtherParty
}

// KeyGroups returns the result of ComputeKeyGroups for the rules of m. The caller must not modify it.
func (m *Matcher) KeyGroups() link.KeyGroups { return m.keyGroups }

// selectCounter returns the counter of the key in which keyPrefix precedes the spelling source.
func (m *Matcher) selectCounter(keyPrefix []byte, source *pattern) uint8 {
	var buffer [2 * MaxPatternBytes]byte
	keyPrefix = keyPrefix[max(len(keyPrefix)-MaxPatternBytes, 0):]
	if len(m.foldedOtherPartyKeys) > 0 {
		folded := appendFoldedKey(appendFoldedKey(buffer[:0], keyPrefix), []byte(source.text))
		for _, key := range m.foldedOtherPartyKeys {
			if bytes.HasSuffix(folded, key) {
				return link.OtherPartyCounter
			}
		}
	}
	qualifier := bytes.Trim(keyPrefix[bytes.LastIndexByte(keyPrefix, '.')+1:], "_-")
	if len(qualifier) == 0 || (wordSet{"x"}).containsLastWord(qualifier) {
		return 0
	}
	return 1 + uint8(xxh3.Hash(appendFoldedKey(buffer[:0], qualifier))%link.LongerKeyCounterCount)
}

// appendFoldedKey appends key in ASCII lower case and without ASCII punctuation, which is equal for its spellings.
func appendFoldedKey(dst, key []byte) []byte {
	for _, character := range key {
		if isAlphanumeric(character) || character >= utf8.RuneSelf {
			dst = append(dst, toLower(character))
		}
	}
	return dst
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
