package link

import (
	"encoding/binary"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
)

// Kind is the meaning of the digest of an owner in a link row.
type Kind uint8

// The kinds. All but Subject are markers.
const (
	// Subject is a value that the trace names.
	Subject Kind = iota
	// Shared means that the trace names more than MaxValueCount values of the key.
	Shared
	// Pending stands for an erased subject that a dropped record named.
	Pending
	// Late means that rows of the trace were regrouped without one of the subjects of the key.
	Late
)

// A marker is one of these 8-byte prefixes, which decides its fingerprint, and a big-endian number.
const (
	sharedPrefix  = "shared\x00\x00"
	pendingPrefix = "pending\x00"
	latePrefix    = "latelink"
)

func newMarker(prefix string, key record.KeyID, number uint64) record.Owner {
	marker := record.Owner{Key: key}
	copy(marker.Digest[:], prefix)
	binary.BigEndian.PutUint64(marker.Digest[8:], number)
	return marker
}

// NewSharedMarker returns the Shared marker of key.
func NewSharedMarker(key record.KeyID) record.Owner { return newMarker(sharedPrefix, key, 0) }

// NewPendingMarker returns the Pending marker for a subject of key that the erasure with sequence erased.
func NewPendingMarker(key record.KeyID, sequence uint64) record.Owner {
	return newMarker(pendingPrefix, key, sequence)
}

// NewLateMarker returns the Late marker of key for a trace whose rows start in firstRound.
func NewLateMarker(key record.KeyID, firstRound uint64) record.Owner {
	return newMarker(latePrefix, key, firstRound)
}

// GetKind returns the kind of owner.
func GetKind(owner record.Owner) Kind {
	switch string(owner.Digest[:8]) {
	case sharedPrefix:
		return Shared
	case pendingPrefix:
		return Pending
	case latePrefix:
		return Late
	}
	return Subject
}

// GetMarkerNumber returns the sequence of a Pending marker, or the round of a Late marker.
func GetMarkerNumber(marker record.Owner) uint64 {
	return binary.BigEndian.Uint64(marker.Digest[8:]) &^ laterErasuresFlag
}

// laterErasuresFlag is set in the number of a Pending marker that has replaced one of a later erasure.
const laterErasuresFlag = 1 << 63

// HasLaterErasures reports whether owner is a Pending marker that also stands for subjects of later erasures.
func HasLaterErasures(owner record.Owner) bool {
	return GetKind(owner) == Pending && binary.BigEndian.Uint64(owner.Digest[8:])&laterErasuresFlag != 0
}

// IsRetained reports whether a link row with owners is kept as long as its window, and not only for the horizon.
func IsRetained(owners []record.Owner) bool {
	return slices.ContainsFunc(owners, func(owner record.Owner) bool { return GetKind(owner) != Subject })
}

// findKey returns the bounds of the owners with key.
func findKey(owners []record.Owner, key record.KeyID) (start, end int) {
	for end = len(owners); start < end; {
		if middle := (start + end) / 2; owners[middle].Key < key {
			start = middle + 1
		} else {
			end = middle
		}
	}
	for end < len(owners) && owners[end].Key == key {
		end++
	}
	return start, end
}

// AddOwner adds added to the owner list owners, whose memory it reuses. Of two markers
// of one kind and key it keeps the lower number, with HasLaterErasures if they are Pending.
func AddOwner(owners []record.Owner, added record.Owner) []record.Owner {
	if len(owners) == 0 || owners[len(owners)-1].Key < added.Key {
		return append(owners, added)
	}
	start, end := findKey(owners, added.Key)
	addedKind, valueCount := GetKind(added), 0
	for index := start; index < end; index++ {
		switch kind := GetKind(owners[index]); {
		case owners[index] == added || kind == Shared:
			return owners
		case kind == Subject:
			valueCount++
		case kind == addedKind:
			if kind == Pending {
				owners[index] = NewPendingMarker(added.Key, min(GetMarkerNumber(added), GetMarkerNumber(owners[index]))|laterErasuresFlag)
			} else if GetMarkerNumber(added) < GetMarkerNumber(owners[index]) {
				owners[index] = added
			}
			return owners
		}
	}
	if addedKind == Shared || addedKind == Subject && valueCount == MaxValueCount {
		return slices.Replace(owners, start, end, NewSharedMarker(added.Key))
	}
	return slices.Insert(owners, end, added)
}

// InsertSharedMarker is AddOwner for the Shared marker of key, but keeps the subjects of key behind it.
func InsertSharedMarker(owners []record.Owner, key record.KeyID) []record.Owner {
	if IsShared(owners, key) {
		return owners
	}
	start, _ := findKey(owners, key)
	return slices.Insert(owners, start, NewSharedMarker(key))
}

// MergeOwners is AddOwner for each of added, which must not alias owners.
func MergeOwners(owners, added []record.Owner) []record.Owner {
	for _, owner := range added {
		owners = AddOwner(owners, owner)
	}
	return owners
}

// IsShared reports whether the owner list owners has the Shared marker of key itself. KeyGroups.IsShared decides about records.
func IsShared(owners []record.Owner, key record.KeyID) bool {
	start, end := findKey(owners, key)
	return start < end && GetKind(owners[start]) == Shared
}
