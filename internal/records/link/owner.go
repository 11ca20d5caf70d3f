package link

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
)

// Kind is the meaning of the digest of an owner in a link row.
type Kind uint8

// The kinds. Subject and Bound are values, and the others are markers.
const (
	// Subject is a value that the trace names.
	Subject Kind = iota
	// Bound is the operand of a comparison. It counts as a value, and is the subject of no erasure.
	Bound
	// Shared means that the trace names more than MaxValueCount values of the key.
	Shared
	// Pending stands for an erased subject that a dropped record named.
	Pending
	// Late means that rows of the trace were regrouped without one of the subjects of the key.
	Late
	// Withdrawn means that a record of the trace no longer names an identity. No link row has it.
	Withdrawn
)

// IsMarker reports whether k does not count towards MaxValueCount.
func (k Kind) IsMarker() bool { return k > Bound }

// A bound or a marker is one of these 8-byte prefixes, which decides its fingerprint, and a big-endian number.
const (
	boundPrefix     = "compared"
	sharedPrefix    = "shared\x00\x00"
	pendingPrefix   = "pending\x00"
	latePrefix      = "latelink"
	withdrawnPrefix = "withdraw"
)

func newMarker(prefix string, key record.KeyID, number uint64) record.Owner {
	marker := record.Owner{Key: key}
	copy(marker.Digest[:], prefix)
	binary.BigEndian.PutUint64(marker.Digest[8:], number)
	return marker
}

// NewBound returns the Bound of key for the value with digest. Its 16 bits tell it from the others of a trace, and identify nobody.
func NewBound(key record.KeyID, digest record.SubjectDigest) record.Owner {
	return newMarker(boundPrefix, key, uint64(binary.BigEndian.Uint16(digest[:])))
}

// NewSharedMarker returns the Shared marker of key.
func NewSharedMarker(key record.KeyID) record.Owner { return newMarker(sharedPrefix, key, 0) }

// NewPendingMarker returns the Pending marker for a subject of key that the erasure with sequence erased.
func NewPendingMarker(key record.KeyID, sequence logpos.Sequence) record.Owner {
	return newMarker(pendingPrefix, key, uint64(sequence))
}

// NewLateMarker returns the Late marker of key for a trace whose rows start in firstRound.
func NewLateMarker(key record.KeyID, firstRound uint64) record.Owner {
	return newMarker(latePrefix, key, firstRound)
}

// GetKind returns the kind of owner.
func GetKind(owner record.Owner) Kind {
	switch string(owner.Digest[:8]) {
	case boundPrefix:
		return Bound
	case sharedPrefix:
		return Shared
	case pendingPrefix:
		return Pending
	case latePrefix:
		return Late
	case withdrawnPrefix:
		return Withdrawn
	}
	return Subject
}

// GetMarkerNumber returns the sequence of a Pending marker, or the round of a Late marker.
// It ignores the highest bit, which release 0.3.0 set in some Pending markers.
func GetMarkerNumber(marker record.Owner) uint64 {
	return binary.BigEndian.Uint64(marker.Digest[8:]) & math.MaxInt64
}

// IsRetained reports whether a link row with owners is kept as long as its window, and not only for the horizon.
func IsRetained(owners []record.Owner) bool {
	return slices.ContainsFunc(owners, func(owner record.Owner) bool { return GetKind(owner).IsMarker() })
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

// AddOwner adds added to the owner list owners, whose memory it reuses. Of the markers of one
// kind and key it keeps those with the lowest numbers: one Late, and MaxValueCount Pending.
func AddOwner(owners []record.Owner, added record.Owner) []record.Owner {
	if len(owners) == 0 || owners[len(owners)-1].Key < added.Key {
		return append(owners, added)
	}
	start, end := findKey(owners, added.Key)
	addedKind, valueCount, markerCount, highestIndex := GetKind(added), 0, 0, 0
	for index := start; index < end; index++ {
		switch kind := GetKind(owners[index]); {
		case owners[index] == added || kind == Shared:
			return owners
		case !kind.IsMarker():
			valueCount++
		case kind == addedKind:
			if markerCount++; markerCount == 1 || GetMarkerNumber(owners[index]) > GetMarkerNumber(owners[highestIndex]) {
				highestIndex = index
			}
		}
	}
	switch {
	case addedKind == Shared || !addedKind.IsMarker() && valueCount == MaxValueCount:
		return slices.Replace(owners, start, end, NewSharedMarker(added.Key))
	case addedKind == Late && markerCount == 1 || markerCount == MaxValueCount:
		if GetMarkerNumber(added) < GetMarkerNumber(owners[highestIndex]) {
			owners[highestIndex] = added
		}
		return owners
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
