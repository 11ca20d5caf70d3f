package store

import (
	"slices"
	"sync"

	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/segment"
	"github.com/torvik/tombline/internal/tombstone"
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

// checkErased removes the erased exemplars of row, sets row.Subjects and reports
// whether a tombstone of view matches the remainder.
func checkErased(view *tombstone.View, row *record.Row) (bool, error) {
	view.Matcher().SetSubjects(row)
	sequence, err := view.RemoveErasedExemplars(row)
	return sequence != 0, err
}

func hasErasedSubject(view *tombstone.View, subjects []record.SubjectDigest) (bool, error) {
	sequence, err := view.FindErasure(subjects)
	return sequence != 0, err
}

// newErasurePredicate returns a predicate for the rows that are indexed under a
// tombstone of view after sequence, or nil if there is no such tombstone.
func (m *Manager) newErasurePredicate(view *tombstone.View, sequence uint64) (*segment.Predicate, error) {
	predicate := &segment.Predicate{Confirm: func(row *record.Row) (bool, error) { return checkErased(view, row) }}
	var err error
	switch {
	case sequence >= view.Stamp().Sequence:
		return nil, nil
	case view.CountAfter(sequence) > m.fingerprints.maxCount:
		predicate.Candidates = segment.AnySubject
	default:
		predicate.Fingerprints, err = m.fingerprints.getFingerprints(view, sequence)
	}
	return predicate, err
}

// extendPredicate returns a predicate for the rows of indexed, which may be nil, and
// those to which change adds subjects that match accepts.
func extendPredicate(indexed *segment.Predicate, change ruleChange, match func([]record.SubjectDigest) (bool, error)) *segment.Predicate {
	var extended segment.Predicate
	if indexed != nil {
		extended = *indexed
	}
	extended.Change, extended.MatchSubjects = change.RuleChange, match
	return &extended
}

// extendErasurePredicate is extendPredicate for a result of newErasurePredicate. An added
// subject has met no tombstone yet.
func extendErasurePredicate(view *tombstone.View, indexed *segment.Predicate, change ruleChange) *segment.Predicate {
	extended := extendPredicate(indexed, change, func(added []record.SubjectDigest) (bool, error) { return hasErasedSubject(view, added) })
	extended.Confirm = func(row *record.Row) (bool, error) { return checkErased(view, row) }
	return extended
}

// newSubjectPredicate returns a predicate for the rows that name the subject with
// digest outside their exemplars, under the rules of view, and are indexed under it.
func newSubjectPredicate(view *tombstone.View, digest record.SubjectDigest) *segment.Predicate {
	return &segment.Predicate{
		Fingerprints: []uint64{segment.FingerprintSubject(digest)},
		Confirm: func(row *record.Row) (bool, error) {
			row.Subjects = view.Matcher().AppendSubjects(row.Subjects[:0], row.WithoutExemplars())
			return slices.Contains(row.Subjects, digest), nil
		},
		MatchSubjects: func(added []record.SubjectDigest) (bool, error) { return slices.Contains(added, digest), nil },
	}
}
