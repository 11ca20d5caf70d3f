package tombstone

import (
	"slices"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

// ConvertToRelease sets l.InvalidatesOwner. If its Owner is linked to the trace,
// l gets one that no row has, so that it states nothing but its Protection.
func (l *Link) ConvertToRelease() {
	if !l.IsShared {
		l.Owner = record.Owner{Key: link.UnusedKey, Digest: record.SubjectDigest(l.Trace)}
	}
	l.IsShared, l.InvalidatesOwner = true, true
}

// findReleasedProtection returns the one that links, the tombstones of one trace, state before the erasure with sequence.
func findReleasedProtection(links []Link, sequence logpos.Sequence) (protection link.Protection) {
	for index := range links {
		if found := &links[index]; found.InvalidatesOwner && found.Sequence < sequence {
			protection |= found.Protection
		}
	}
	return protection
}

// removeInvalidatedOwners returns owners, those of a record of the trace of links, without the
// ones that a link tombstone has released before their erasure. A shorter result is in new memory.
func (v *View) removeInvalidatedOwners(owners []record.Owner, links []Link) ([]record.Owner, error) {
	if len(owners) == 0 || !slices.ContainsFunc(links, func(found Link) bool { return found.IsShared }) {
		return owners, nil
	}
	links, err := v.FindOwnerLinks(links[0].Trace, owners)
	if err != nil {
		return nil, err
	}
	for _, found := range links {
		index := slices.Index(owners, found.Owner)
		if !found.InvalidatesOwner || index < 0 {
			continue
		}
		sequence, isErased, err := v.Lookup(found.Owner.Digest)
		if err != nil {
			return nil, err
		}
		// Another copy may have applied an earlier erasure by itself.
		if !isErased || sequence > found.Sequence {
			owners = slices.Concat(owners[:index], owners[index+1:])
		}
	}
	return owners, nil
}
