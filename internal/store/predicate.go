package store

import (
	"slices"
	"sync"

	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/segment"
	"github.com/torvik/tombline/internal/tombstone"
	"github.com/torvik/tombline/internal/watermark"
)

const (
	// maxListedTombstoneCount bounds a fingerprint list at 8 MiB. Beyond it, each
	// row with a subject is checked against the tombstone set.
	maxListedTombstoneCount    = 1 << 20
	cachedFingerprintListCount = 4
)

// fingerprintList holds the sorted fingerprints of the tombstones in (after, through].
type fingerprintList struct {
	after, through uint64
	fingerprints   []uint64
}

// fingerprintCache shares the newest lists between the stores and readers of a node.
type fingerprintCache struct {
	// maxCount is maxListedTombstoneCount, or less in a test.
	maxCount int

	mutex sync.Mutex
	lists []fingerprintList
}

func (c *fingerprintCache) getFingerprints(view *tombstone.View, after uint64) ([]uint64, error) {
	through := view.Stamp().Sequence
	c.mutex.Lock()
	for _, list := range c.lists {
		if list.after == after && list.through == through {
			c.mutex.Unlock()
			return list.fingerprints, nil
		}
	}
	c.mutex.Unlock()
	var fingerprints []uint64
	if err := view.ForEachAfter(after, func(digest record.SubjectDigest) {
		fingerprints = append(fingerprints, segment.FingerprintSubject(digest))
	}); err != nil {
		return nil, err
	}
	slices.Sort(fingerprints)
	fingerprints = slices.Compact(fingerprints)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lists = slices.Insert(c.lists[:min(len(c.lists), cachedFingerprintListCount-1)], 0, fingerprintList{after, through, fingerprints})
	return fingerprints, nil
}

// checkErased sets row.Subjects and reports whether a tombstone of view matches it.
func checkErased(view *tombstone.View, row *record.Row) (bool, error) {
	row.Subjects = view.Matcher().AppendSubjects(row.Subjects[:0], row)
	sequence, err := view.FindErasure(row.Subjects)
	return sequence != 0, err
}

// newErasurePredicate returns a predicate for the rows that view erases from a
// copy with stamp, or nil if there can be none.
func (m *Manager) newErasurePredicate(view *tombstone.View, stamp watermark.Stamp) (*segment.Predicate, error) {
	predicate := &segment.Predicate{Confirm: func(row *record.Row) (bool, error) { return checkErased(view, row) }}
	var err error
	switch {
	case stamp.Covers(view.Stamp()):
		return nil, nil
	case stamp.Rules < view.Stamp().Rules:
		predicate.Candidates = segment.AllRows
	case view.CountAfter(stamp.Sequence) > m.fingerprints.maxCount:
		predicate.Candidates = segment.AnySubject
	default:
		predicate.Fingerprints, err = m.fingerprints.getFingerprints(view, stamp.Sequence)
	}
	return predicate, err
}

// newSubjectPredicate returns a predicate for the rows that name the subject with
// digest under the rules of view, in a segment that is indexed under indexRules.
func newSubjectPredicate(view *tombstone.View, digest record.SubjectDigest, indexRules uint64) *segment.Predicate {
	predicate := &segment.Predicate{
		Fingerprints: []uint64{segment.FingerprintSubject(digest)},
		Confirm: func(row *record.Row) (bool, error) {
			row.Subjects = view.Matcher().AppendSubjects(row.Subjects[:0], row)
			return slices.Contains(row.Subjects, digest), nil
		},
	}
	if indexRules < view.Stamp().Rules {
		predicate.Candidates = segment.AllRows
	}
	return predicate
}
