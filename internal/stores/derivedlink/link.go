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

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// derivedLink states that a removed record of trace has named an erased subject.
type derivedLink struct {
	trace record.TraceDigest
	// marker is the pending marker of that subject, and named the owner list of the record, with its variants.
	marker record.Owner
	named  []record.Owner
	// The record was in the rounds (afterRound, throughRound], or not regrouped if throughRound is 0.
	afterRound, throughRound layout.Round
	// isInLinkShard is set if a round has stored the link, so that only a loss keeps it from discovery.
	isInLinkShard bool
}

func (d *derivedLink) equals(other derivedLink) bool {
	return d.trace == other.trace && d.marker == other.marker && d.throughRound == other.throughRound &&
		d.isInLinkShard == other.isInLinkShard && slices.Equal(d.named, other.named)
}

// isCommitted reports whether view has a link tombstone for d, from a discovery or from another copy of the record.
func (d *derivedLink) isCommitted(view *tombstone.View) (bool, error) {
	if d.marker == retainedMarker {
		return d.isObsolete(view)
	}
	links, err := view.FindLinks(d.trace)
	return slices.ContainsFunc(links, func(found tombstone.Link) bool {
		coversRecord := found.Erasure == link.GetMarkerNumber(d.marker) && (d.throughRound == 0 || found.MayMatchRounds(d.afterRound, d.throughRound))
		return found.Owner.Key == d.marker.Key && (found.IsShared || coversRecord)
	}), err
}

// AddErasedRecord queues the links of row, which view erases, to the erased subjects for which it may have no link row.
func (q *Queue) AddErasedRecord(view *tombstone.View, row *record.Row) error {
	if !row.CanLink() || len(row.NamedSubjects()) == 0 || q.config.Committer.Ledger == nil {
		return nil
	}
	derived, named := derivedLink{trace: view.Digester().DigestTrace(&row.TraceID)}, view.Matcher().AppendNamedSubjects(nil, row)
	derived.afterRound, derived.throughRound = view.GetRounds()
	for _, owner := range named {
		sequence, isErased, err := view.Lookup(owner.Digest)
		if err != nil {
			return err
		}
		if !isErased {
			continue
		}
		if derived.marker = link.NewPendingMarker(owner.Key, sequence); derived.named == nil {
			derived.named = view.Matcher().AddVariantOwners(link.MergeOwners(nil, named), row)
		}
		// An owner is a copy of a link row.
		derived.isInLinkShard = slices.Contains(row.Owners, owner) || derived.throughRound != 0 && view.Stamp().Rules == 0
		if err := q.enqueueUnlessCommitted(derived); err != nil {
			return err
		}
	}
	return q.addRetainedLinks(view, row, derived, named)
}

// AddEditedLinkRow queues the pending markers that view has added to the link row, which had storedOwners.
// Each replaces an erased subject that discovery has not found in the copy that it has read.
func (q *Queue) AddEditedLinkRow(view *tombstone.View, row *record.Row, storedOwners []record.Owner) error {
	for _, owner := range row.Owners {
		if link.GetKind(owner) != link.Pending || slices.Contains(storedOwners, owner) || q.config.Committer.Ledger == nil {
			continue
		}
		derived := derivedLink{trace: row.TraceID, marker: owner}
		derived.named = slices.DeleteFunc(slices.Clone(storedOwners), func(stored record.Owner) bool {
			return link.GetKind(stored) != link.Subject && link.GetKind(stored) != link.Shared
		})
		derived.afterRound, derived.throughRound = view.GetRounds()
		if err := q.enqueueUnlessCommitted(derived); err != nil {
			return err
		}
	}
	return nil
}

func (q *Queue) enqueueUnlessCommitted(derived derivedLink) error {
	isCommitted, err := derived.isCommitted(q.config.Committer.Tombstones.View())
	if err == nil && !isCommitted {
		q.enqueueLink(derived)
	}
	return err
}
