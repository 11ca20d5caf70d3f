package discovery

import (
	"slices"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

// This file decides whether the values of a trace of the first release belong to one person.

// digestCache calls History.ListDigests once for each erasure.
type digestCache struct {
	listDigests   func(erasure logpos.Sequence) ([]record.SubjectDigest, error)
	setsByErasure map[logpos.Sequence]map[record.SubjectDigest]bool
}

func newDigestCache(listDigests func(erasure logpos.Sequence) ([]record.SubjectDigest, error)) *digestCache {
	return &digestCache{listDigests, map[logpos.Sequence]map[record.SubjectDigest]bool{}}
}

func (c *digestCache) getDigestSet(erasure logpos.Sequence) (map[record.SubjectDigest]bool, error) {
	if c.setsByErasure[erasure] == nil {
		digests, err := c.listDigests(erasure)
		if err != nil {
			return nil, err
		}
		c.setsByErasure[erasure] = make(map[record.SubjectDigest]bool, len(digests))
		for _, digest := range digests {
			c.setsByErasure[erasure][digest] = true
		}
	}
	return c.setsByErasure[erasure], nil
}

// namesSeveralPeople reports whether e has several values of link.PersonKey, and no erasure of e.erased has all of them.
func (e *evidence) namesSeveralPeople(digests *digestCache) (bool, error) {
	values := e.listValues(link.PersonKey)
	if len(values) <= 1 {
		return false, nil
	}
	for _, erased := range e.erased {
		isErased, err := digests.getDigestSet(erased.erasure)
		if err != nil || !slices.ContainsFunc(values, func(value record.Owner) bool { return !isErased[value.Digest] }) {
			return false, err
		}
	}
	return true, nil
}
