package store

import (
	"slices"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// checkErased removes the erased exemplars and owners of row, sets row.Subjects and
// reports whether view erases the remainder.
func checkErased(view *tombstone.View, row *record.Row) (bool, error) {
	sequence, err := findErasure(view, row)
	return sequence != 0, err
}

// findErasure is checkErased that returns the sequence of the erasure, or 0.
func findErasure(view *tombstone.View, row *record.Row) (logpos.Sequence, error) {
	view.Matcher().SetSubjects(row)
	return view.CheckRow(row)
}

// limitView returns view for the rows of a file of s with offsets, which are rounds unless s is a Store.
func (s *Set) limitView(view *tombstone.View, offsets Range) *tombstone.View {
	if s.partition != nil {
		return view
	}
	return view.LimitToRounds(layout.Round(offsets.After), layout.Round(offsets.Through))
}

func hasErasedSubject(view *tombstone.View, subjects []record.SubjectDigest) (bool, error) {
	sequence, err := view.FindErasure(subjects)
	return sequence != 0, err
}

// erasureScope makes the predicates for the tombstones of a view after one sequence.
// A nil *erasureScope stands for no tombstones. It is not safe for concurrent use.
type erasureScope struct {
	view *tombstone.View
	list *tombstoneList
	// listedAfter is the sequence after which list has the candidates.
	listedAfter logpos.Sequence
	predicates  map[[2]*hashList]*match.Predicate
}

// noTraces is the selection for a file in which no row has to be found by its trace.
var noTraces hashList

func (m *Manager) newErasureScope(view *tombstone.View, sequence logpos.Sequence) (*erasureScope, error) {
	return m.newListedErasureScope(view, sequence, sequence)
}

// newListedErasureScope is newErasureScope with the further candidates of the tombstones in (listedAfter, sequence].
func (m *Manager) newListedErasureScope(view *tombstone.View, sequence, listedAfter logpos.Sequence) (*erasureScope, error) {
	if sequence >= view.Stamp().Sequence {
		return nil, nil
	}
	list, err := m.fingerprints.getList(view, listedAfter)
	if err != nil {
		return nil, err
	}
	return &erasureScope{view: view.LimitToStoredRecords(sequence), list: list, listedAfter: listedAfter, predicates: map[[2]*hashList]*match.Predicate{}}, nil
}

// getEntryPredicate returns the predicate for the file of e, or nil if s is nil. Link
// rows are found by their owners, and so is a regrouped row unless its link was late.
func (s *erasureScope) getEntryPredicate(e *entry) *match.Predicate {
	if s == nil {
		return nil
	} else if e.file.Header().Signals[record.Links-1].RowCount == 0 {
		return s.getRecordPredicate(e)
	}
	return s.selectPredicate(e, &s.list.subjects)
}

// getRecordPredicate is getEntryPredicate for all but the link rows. s must not be nil.
func (s *erasureScope) getRecordPredicate(e *entry) *match.Predicate {
	return s.selectPredicate(e, &s.list.recordSubjects)
}

func (s *erasureScope) selectPredicate(e *entry, subjects *hashList) *match.Predicate {
	switch {
	case e.chain.name == "":
		return s.getPredicate(subjects, &s.list.traces)
	case int64(e.file.Header().Signals[record.Links-1].RowCount) == e.file.Header().RowCount():
		return s.getPredicate(subjects, &noTraces)
	}
	limited, view := *s.getPredicate(subjects, s.list.selectTraces(e.offsets)), e.chain.set.limitView(s.view, e.offsets)
	limited.Confirm = func(row *record.Row) (bool, error) { return checkErased(view, row) }
	limited.ClassifyTrace = newTraceClassifier(view)
	return &limited
}

func (s *erasureScope) getPredicate(subjects, traces *hashList) *match.Predicate {
	if len(traces.hashes) == 0 && !traces.isOverflowed {
		traces = &noTraces
	}
	if predicate := s.predicates[[2]*hashList{subjects, traces}]; predicate != nil {
		return predicate
	}
	predicate := &match.Predicate{
		Fingerprints: subjects.hashes, TraceHashes: traces.hashes, FindsLinkRowsByOwners: true, Filter: s.list.filter, Rules: s.view.Stamp().Rules,
		Confirm:       func(row *record.Row) (bool, error) { return checkErased(s.view, row) },
		ClassifyTrace: newTraceClassifier(s.view),
		MatchOwner: func(owner record.Owner) (bool, error) {
			return hasErasedSubject(s.view, []record.SubjectDigest{owner.Digest})
		},
	}
	if s.list.hasInvalidatedOwner {
		predicate.MatchOwner = nil // The trace of a row decides about its owners.
	}
	if traces.isOverflowed {
		predicate.Candidates |= match.AnyTrace
	}
	if subjects.isOverflowed {
		predicate.Candidates |= match.AnySubject
	}
	s.predicates[[2]*hashList{subjects, traces}] = predicate
	return predicate
}

// getSharedMask is getRecordPredicate for a read that shares its results with others. stamp is that of e, and view that of s.
func (s *erasureScope) getSharedMask(e *entry, stamp watermark.Stamp, view *tombstone.View) *match.Predicate {
	erased := s.getRecordPredicate(e)
	shared := *erased
	shared.Mask = &match.Mask{FileStamp: stamp, ViewStamp: view.Stamp(), OnWork: e.chain.set.manager.recordMaskWork, GetLaterPredicate: func(sequence logpos.Sequence) (*match.Predicate, error) {
		if sequence = max(sequence, stamp.Sequence); sequence == s.listedAfter {
			return erased, nil
		}
		scope, err := e.chain.set.manager.newErasureScope(view, sequence)
		if err != nil {
			return nil, err
		}
		narrowed, later := *erased, scope.getRecordPredicate(e)
		narrowed.Candidates, narrowed.Fingerprints, narrowed.TraceHashes, narrowed.Filter = later.Candidates, later.Fingerprints, later.TraceHashes, later.Filter
		return &narrowed, nil
	}}
	shared.Mask.GetNewest = func() (*match.Predicate, error) {
		newest := e.chain.set.manager.tombstones.View()
		if newest.Stamp().Rules != view.Stamp().Rules || newest.Stamp().Sequence <= view.Stamp().Sequence {
			return nil, nil
		}
		scope, err := e.chain.set.manager.newListedErasureScope(newest, stamp.Sequence, s.listedAfter)
		if err != nil {
			return nil, err
		}
		return scope.getSharedMask(e, stamp, newest), nil
	}
	return &shared
}

// newTraceClassifier returns the Predicate.ClassifyTrace for view.
func newTraceClassifier(view *tombstone.View) func([16]byte) (isCandidate, matchesUnnamed bool, _ error) {
	return func(traceID [16]byte) (bool, bool, error) { return view.CheckTrace(&traceID) }
}

// newErasurePredicate returns a predicate for the rows of any file that are indexed under a
// tombstone or link tombstone of view after sequence, or nil if view has no later sequence.
func (m *Manager) newErasurePredicate(view *tombstone.View, sequence logpos.Sequence) (*match.Predicate, error) {
	scope, err := m.newErasureScope(view, sequence)
	if scope == nil {
		return nil, err
	}
	return scope.getPredicate(&scope.list.subjects, &scope.list.traces), nil
}

// extendPredicate returns a predicate for the rows of indexed, which may be nil, and
// those to which change adds subjects that matchSubjects accepts.
func extendPredicate(indexed *match.Predicate, change ruleChange, matchSubjects func([]record.SubjectDigest) (bool, error)) *match.Predicate {
	var extended match.Predicate
	if indexed != nil {
		extended = *indexed
	}
	extended.Change, extended.MatchSubjects = change.RuleChange, matchSubjects
	return &extended
}

// extendErasurePredicate is extendPredicate for a result of newErasurePredicate. An added
// subject has met no tombstone yet.
func extendErasurePredicate(view *tombstone.View, indexed *match.Predicate, change ruleChange) *match.Predicate {
	extended := extendPredicate(indexed, change, func(added []record.SubjectDigest) (bool, error) { return hasErasedSubject(view, added) })
	extended.Confirm = func(row *record.Row) (bool, error) { return checkErased(view, row) }
	return extended
}

// newSubjectPredicate returns a predicate for the rows that name the subject with
// digest outside their exemplars, under the rules of view, and are indexed under it.
func newSubjectPredicate(view *tombstone.View, digest record.SubjectDigest) *match.Predicate {
	return &match.Predicate{
		Fingerprints:  []uint64{segment.FingerprintSubject(digest)},
		IgnoresOwners: true,
		Confirm: func(row *record.Row) (bool, error) {
			row.Subjects = view.Matcher().AppendSubjects(row.Subjects[:0], row.WithoutExemplars())
			return slices.Contains(row.Subjects, digest), nil
		},
		MatchSubjects: func(added []record.SubjectDigest) (bool, error) { return slices.Contains(added, digest), nil },
	}
}
