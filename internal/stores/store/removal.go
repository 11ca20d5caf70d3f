package store

import (
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// removalRecorder sees each erased row that a write of a Set leaves out, because
// receipts count the rows in tombstone.Removals. A query that masks a row does not.
//
// The parameter attempt is the uncommitted round whose output is written, or 0. A row can have
// an owner there that a later round would not give it, so it is removed only if that round commits.
type removalRecorder struct {
	set *Set
	// These are the parameters of derivedlink.Queue.AddErasedRecord.
	findUnstoredOwners func(record.TraceDigest) []record.Owner
	isDeferrable       bool
}

// findAttempt returns the round of offsets if that is an uncommitted one of a shard, or 0.
func (c *Chain) findAttempt(offsets Range) uint64 {
	c.set.mutex.Lock()
	defer c.set.mutex.Unlock()
	if c.set.partition != nil || offsets.Through <= c.through {
		return 0
	}
	return uint64(offsets.Through)
}

func (r *removalRecorder) recordRemoval(sequence logpos.Sequence, attempt uint64, position record.Position) {
	removals := r.set.manager.tombstones.Removals()
	switch {
	case sequence == 0:
	case position.Offset == 0:
		// A predicate also confirms dictionary entries, as rows without a position.
		removals.AddMatch(sequence)
	default:
		if r.set.partition != nil {
			position.Partition = *r.set.partition
		}
		removals.Add(sequence, attempt, position)
	}
}

// DiscardRemovals follows the last scrub of the segments of a lost history. The log can
// have their rows at other positions, under which they would count again.
func (s *Set) DiscardRemovals() {
	s.manager.tombstones.Removals().Discard(s.manager.tombstones.View().Stamp().Sequence)
}

// newMatchRecorder returns a visitor for the erasures that cover a row which counts for sequence.
func (r *removalRecorder) newMatchRecorder(sequence logpos.Sequence) func(logpos.Sequence) {
	return func(covering logpos.Sequence) {
		if covering != sequence {
			r.set.manager.tombstones.Removals().AddMatch(covering)
		}
	}
}

// checkRemoval is checkErased for a caller that removes row if it is erased.
func (r *removalRecorder) checkRemoval(view *tombstone.View, row *record.Row, attempt uint64) (bool, error) {
	storedOwners := row.Owners
	sequence, err := findErasure(view, row)
	if err == nil && row.Signal == record.Links {
		return false, r.set.derivedLinks.AddEditedLinkRow(view, row, storedOwners, r.isDeferrable)
	}
	if sequence == 0 || err != nil {
		return false, err
	}
	if err := r.addDerivedLinks(view, row); err != nil {
		return false, err
	}
	r.recordRemoval(sequence, attempt, row.Position)
	return true, view.ForEachErasure(row, r.newMatchRecorder(sequence))
}

// trackRemovals returns erased, an erasure predicate of view or nil, for a caller that removes its matches.
func (r *removalRecorder) trackRemovals(view *tombstone.View, erased *match.Predicate, attempt uint64) *match.Predicate {
	if erased == nil {
		return nil
	}
	tracked := *erased
	tracked.NeedsCompleteRows = r.set.manager.config.Links != nil
	tracked.Confirm = func(row *record.Row) (bool, error) { return r.checkRemoval(view, row, attempt) }
	tracked.OnUnconfirmedMatch = func(position record.Position, subjects []record.SubjectDigest) error {
		sequence, err := view.FindErasure(subjects)
		if r.recordRemoval(sequence, attempt, position); err != nil || len(subjects) == 1 {
			return err
		}
		return view.ForEachErasure(&record.Row{Subjects: subjects}, r.newMatchRecorder(sequence))
	}
	return &tracked
}

// newRemovalPredicate is Manager.newErasurePredicate with trackRemovals.
func (r *removalRecorder) newRemovalPredicate(view *tombstone.View, sequence logpos.Sequence, attempt uint64) (*match.Predicate, error) {
	erased, err := r.set.manager.newErasurePredicate(view, sequence)
	return r.trackRemovals(view, erased, attempt), err
}
