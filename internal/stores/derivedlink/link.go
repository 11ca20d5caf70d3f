// Package derivedlink keeps the links whose only evidence is a record that a store removes.
//
// An erased record is that evidence if it names its subject under a later rule, or if its link row is lost,
// damaged or only in a copy that discovery does not read. The Queue of a store.Set derives the link, stores it before
// the record is gone, and limits the watermark of the set until a Committer has passed the link to the Ledger (I13).
//
// This is the only package of its layer that calls the ledger.
package derivedlink

import (
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// derivedLink states that a removed record of trace has named an erased subject.
type derivedLink struct {
	trace record.TraceDigest
	// marker is the pending marker of that subject, and named the owner list of the record.
	marker record.Owner
	named  []record.Owner
	// The record was in the rounds (afterRound, throughRound], or not regrouped if throughRound is 0.
	afterRound, throughRound layout.Round
	// isInLinkShard is set if a round has stored the link. Only a loss, an outdated veto or a record that gets its trace later needs more.
	isInLinkShard bool
	// expiredArrival is 0 unless retention has deleted the record, and is then at least its arrival. Such a link has retainedMarker and no rounds.
	expiredArrival time.Duration
}

func (d *derivedLink) equals(other derivedLink) bool {
	return d.trace == other.trace && d.marker == other.marker && d.throughRound == other.throughRound &&
		d.isInLinkShard == other.isInLinkShard && d.expiredArrival == other.expiredArrival && slices.Equal(d.named, other.named)
}

// isCommitted reports whether view has a link tombstone for d, from a discovery or from another copy of the record.
func (d *derivedLink) isCommitted(view *tombstone.View) (bool, error) {
	if d.marker == retainedMarker {
		return d.isObsolete(view)
	}
	links, err := view.FindOwnerLinks(d.trace, append(slices.Clip(d.named), d.marker))
	if err != nil {
		return false, err
	}
	groups := view.Matcher().KeyGroups()
	if !slices.ContainsFunc(links, func(found tombstone.Link) bool { return d.isCoveredBy(groups, &found) }) {
		return false, nil
	}
	return d.areMergedOwnersRemoved(view, links)
}

// isCoveredBy reports whether found, a link tombstone of the trace of d, makes that of d redundant.
// A shared trace needs one for each erasure, because receipts count those.
func (d *derivedLink) isCoveredBy(groups link.KeyGroups, found *tombstone.Link) bool {
	switch {
	case found.Erasure != logpos.Sequence(link.GetMarkerNumber(d.marker)) || found.InvalidatesOwner:
		return false
	case found.IsShared:
		return found.Owner.Key == d.marker.Key
	}
	return (found.Owner.Key == d.marker.Key || groups.IsPersonKey(found.Owner.Key)) && d.isInRoundsOf(found)
}

// isInRoundsOf reports whether the rounds of found include those of the records that d links.
func (d *derivedLink) isInRoundsOf(found *tombstone.Link) bool {
	return !found.OmitsEarlierRounds && (d.throughRound == 0 || found.MayMatchRounds(d.afterRound, d.throughRound))
}

// areMergedOwnersRemoved reports whether the digests of the subject of d under the keys that are merged
// with its own have tombstones, or are released by links. An erasure from before the merge lacks them.
func (d *derivedLink) areMergedOwnersRemoved(view *tombstone.View, links []tombstone.Link) (bool, error) {
	areReleased := true
	for _, owner := range d.named {
		if link.GetKind(owner) != link.Subject || !view.Matcher().KeyGroups().AreMerged(owner.Key, d.marker.Key) {
			continue
		}
		sequence, isErased, err := view.Lookup(owner.Digest)
		if err != nil || sequence == logpos.Sequence(link.GetMarkerNumber(d.marker)) {
			return err == nil, err
		}
		areReleased = areReleased && (isErased || slices.ContainsFunc(links, func(found tombstone.Link) bool { return found.Owner == owner }))
	}
	return areReleased, nil
}

// AddErasedRecord queues the links of row, which view erases, to the erased subjects for which it may have no link row.
// findUnstoredOwners, unless nil, returns the owners of a trace in the link rows that no segment has yet.
// With isDeferrable it returns ErrBacklogFull instead of adding to a full Backlog, and row must then stay.
func (q *Queue) AddErasedRecord(view *tombstone.View, row *record.Row, findUnstoredOwners func(record.TraceDigest) []record.Owner, isDeferrable bool) error {
	if !row.CanLink() || len(row.NamedSubjects()) == 0 || q.config.Committer.Ledger == nil {
		return nil
	}
	derived, named := derivedLink{trace: view.Digester().DigestTrace(&row.TraceID)}, view.Matcher().AppendNamedSubjects(nil, row)
	derived.afterRound, derived.throughRound = view.GetRounds()
	firstErasure, err := findFirstErasure(view, named)
	if err != nil {
		return err
	}
	listEvidence := func() ([]record.Owner, error) {
		evidence, err := ListEvidence(view, row, named)
		if findUnstoredOwners != nil {
			evidence = addProtectingMarkers(view.Matcher().KeyGroups(), evidence, findUnstoredOwners(derived.trace))
		}
		return evidence, err
	}
	for _, owner := range named {
		sequence, isErased, err := view.Lookup(owner.Digest)
		if err != nil {
			return err
		}
		if !isErased {
			continue
		}
		if derived.marker = link.NewPendingMarker(owner.Key, sequence); derived.named == nil {
			if derived.named, err = listEvidence(); err != nil {
				return err
			}
		}
		if derived.isInLinkShard, err = isResolvedByRound(view, row, derived.trace, owner); err != nil {
			return err
		}
		if err := q.enqueueUnlessCommitted(derived, erasureScope{firstErasure, view.Stamp().Rules}, isDeferrable); err != nil {
			return err
		}
	}
	return q.addRetainedLinks(view, row, derived, named, listEvidence, isDeferrable)
}

// findFirstErasure returns the earliest erasure of one of named, or 0.
func findFirstErasure(view *tombstone.View, named []record.Owner) (first logpos.Sequence, _ error) {
	for _, owner := range named {
		if sequence, isErased, err := view.Lookup(owner.Digest); err != nil {
			return 0, err
		} else if isErased && (first == 0 || sequence < first) {
			first = sequence
		}
	}
	return first, nil
}

// ListEvidence returns the owner list of row, which names named, with its link.Withdrawn markers. A record
// that has nothing but identities leaves none: its removal takes the trace along, or that is shared.
func ListEvidence(view *tombstone.View, row *record.Row, named []record.Owner) ([]record.Owner, error) {
	owners, groups := link.MergeOwners(nil, named), view.Matcher().KeyGroups()
	if !slices.ContainsFunc(named, func(owner record.Owner) bool { return !groups.IsCountedIdentity(owner) }) {
		return owners, nil
	}
	return view.AddWithdrawnMarkers(owners, row)
}

// isResolvedByRound reports whether the Owners of row, a record of trace that names named, decide that link.
// They do not in a shared trace, also if it has become shared after its round.
func isResolvedByRound(view *tombstone.View, row *record.Row, trace record.TraceDigest, named record.Owner) (bool, error) {
	if isResolved := view.Matcher().KeyGroups().IsResolved(row.Owners, named); !isResolved || view.Stamp().Rules == 0 {
		return isResolved, nil
	}
	links, err := view.FindOwnerLinks(trace, []record.Owner{named})
	return !slices.ContainsFunc(links, func(found tombstone.Link) bool { return found.InvalidatesOwner && !found.IsVetoed }), err
}

// AddEditedLinkRow queues the pending markers that view has added to the link row, which had storedOwners.
// Each replaces an erased subject that discovery has not found in the copy that it has read. isDeferrable is that of AddErasedRecord.
func (q *Queue) AddEditedLinkRow(view *tombstone.View, row *record.Row, storedOwners []record.Owner, isDeferrable bool) error {
	for _, owner := range row.Owners {
		if link.GetKind(owner) != link.Pending || slices.Contains(storedOwners, owner) || q.config.Committer.Ledger == nil {
			continue
		}
		derived := derivedLink{trace: row.TraceID, marker: owner}
		derived.named = slices.DeleteFunc(slices.Clone(storedOwners), func(stored record.Owner) bool {
			return link.GetKind(stored) != link.Subject && link.GetKind(stored) != link.Shared
		})
		derived.afterRound, derived.throughRound = view.GetRounds()
		if err := q.enqueueUnlessCommitted(derived, erasureScope{}, isDeferrable); err != nil {
			return err
		}
	}
	return nil
}

func (q *Queue) enqueueUnlessCommitted(derived derivedLink, scope erasureScope, isDeferrable bool) error {
	if isCommitted, err := derived.isCommitted(q.config.Committer.Tombstones.View()); isCommitted || err != nil {
		return err
	}
	if isDeferrable {
		if err := q.config.Backlog.CheckSpace(); err != nil {
			return err
		}
	}
	q.enqueueLink(derived, scope)
	return nil
}
