package tombstone

import (
	"slices"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
)

// ConvertToRelease sets l.ReleasesOwner. If the trace is shared only under l.SharedAccountKeys,
// l gets an Owner that no row has, so that it states nothing but those keys.
func (l *Link) ConvertToRelease() {
	if !l.IsShared {
		l.Owner = record.Owner{Key: subject.FirstVariantKey, Digest: record.SubjectDigest(l.Trace)}
	}
	l.IsShared, l.ReleasesOwner = true, true
}

// findReleasedAccountKeys returns those that links, the tombstones of one trace, state before the erasure with sequence.
func findReleasedAccountKeys(links []Link, sequence uint64) (keys link.AccountKeySet) {
	for index := range links {
		if found := &links[index]; found.ReleasesOwner && found.Sequence < sequence {
			keys |= found.SharedAccountKeys
		}
	}
	return keys
}

// removeReleasedOwners returns owners, those of a record of the trace of links, without the
// ones that a link tombstone has released before their erasure. A shorter result is in new memory.
func (v *View) removeReleasedOwners(owners []record.Owner, links []Link) ([]record.Owner, error) {
	if len(owners) == 0 || !slices.ContainsFunc(links, func(found Link) bool { return found.IsShared }) {
		return owners, nil
	}
	links, err := v.findOwnerLinks(links[0].Trace, owners)
	if err != nil {
		return nil, err
	}
	for _, found := range links {
		index := slices.Index(owners, found.Owner)
		if !found.ReleasesOwner || index < 0 {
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
