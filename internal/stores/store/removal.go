package store

import (
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// Every write that leaves out an erased row goes through this file, because
// receipts count the rows in tombstone.Removals. A query that masks a row does not.

func (s *Set) recordRemoval(sequence uint64, position record.Position) {
	if sequence == 0 {
		return
	}
	if s.partition != nil {
		position.Partition = *s.partition
	}
	s.manager.tombstones.Removals().Add(sequence, position)
}

// checkRemoval is checkErased for a caller that removes row if it is erased.
func (s *Set) checkRemoval(view *tombstone.View, row *record.Row) (bool, error) {
	sequence, err := findErasure(view, row)
	s.recordRemoval(sequence, row.Position)
	return sequence != 0, err
}

// trackRemovals returns erased, an erasure predicate of view or nil, for a caller that removes its matches.
func (s *Set) trackRemovals(view *tombstone.View, erased *segment.Predicate) *segment.Predicate {
	if erased == nil {
		return nil
	}
	tracked := *erased
	tracked.Confirm = func(row *record.Row) (bool, error) { return s.checkRemoval(view, row) }
	tracked.OnUnconfirmedMatch = func(position record.Position, subjects []record.SubjectDigest) error {
		sequence, err := view.FindErasure(subjects)
		s.recordRemoval(sequence, position)
		return err
	}
	return &tracked
}

// newRemovalPredicate is Manager.newErasurePredicate with trackRemovals.
func (s *Set) newRemovalPredicate(view *tombstone.View, sequence uint64) (*segment.Predicate, error) {
	erased, err := s.manager.newErasurePredicate(view, sequence)
	return s.trackRemovals(view, erased), err
}
