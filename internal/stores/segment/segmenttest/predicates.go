package segmenttest

import (
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// NewLinkPredicate erases riders and traces. It removes the rows that name, or are linked to, one of
// them, and edits the owners of the link rows and of the rows with otherPartyScope.
func NewLinkPredicate(riders []int, traces [][16]byte) *match.Predicate {
	predicate := NewRiderPredicate(riders...)
	for _, traceID := range traces {
		predicate.TraceHashes = append(predicate.TraceHashes, record.HashTrace(&traceID, IndexKey))
	}
	slices.Sort(predicate.TraceHashes)
	isErased := func(owner record.Owner) bool {
		return slices.Contains(predicate.Fingerprints, page.FingerprintSubject(owner.Digest))
	}
	predicate.Confirm = func(r *record.Row) (bool, error) {
		hasErasedOwner := slices.ContainsFunc(r.Owners, isErased)
		if r.Owners = slices.DeleteFunc(r.Owners, isErased); r.Signal == record.Links {
			if hasErasedOwner && r.Time%4 == 0 {
				r.Owners = append(r.Owners, SharedMarker)
			}
			return slices.ContainsFunc(traces, func(traceID [16]byte) bool { return DigestTrace(traceID) == r.TraceID }), nil
		}
		return slices.Contains(riders, int(r.Kind)) || (hasErasedOwner || slices.Contains(traces, r.TraceID)) && string(r.Scope) != otherPartyScope, nil
	}
	return predicate
}

// ApplyPredicate returns what erased leaves of rows.
func ApplyPredicate(rows []record.Row, erased *match.Predicate) (retained []record.Row) {
	for _, r := range rows {
		r.Owners = slices.Clone(r.Owners)
		if isMatch, _ := erased.Confirm(&r); !isMatch {
			retained = append(retained, r)
		}
	}
	return retained
}

// NewRiderPredicate returns a predicate for the rows whose Kind is one of riders.
func NewRiderPredicate(riders ...int) *match.Predicate {
	predicate := &match.Predicate{Confirm: func(r *record.Row) (bool, error) { return slices.Contains(riders, int(r.Kind)), nil }}
	for _, rider := range riders {
		predicate.Fingerprints = append(predicate.Fingerprints, page.FingerprintSubject(DigestRider(rider)))
	}
	slices.Sort(predicate.Fingerprints)
	return predicate
}
