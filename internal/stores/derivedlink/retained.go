package derivedlink

import (
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// A removed record can also be the only evidence of the links of subjects that are not erased. The ledger retains those (I13).

// retainedMarker is the marker of a derivedLink that stands for those of its named subjects that were not erased at the removal.
var retainedMarker = link.NewPendingMarker(link.PersonKey, 0)

// addRetainedLinks queues derived for the subjects among named that are not erased, unless a round has stored their links.
func (q *Queue) addRetainedLinks(view *tombstone.View, row *record.Row, derived derivedLink, named []record.Owner, listEvidence func() ([]record.Owner, error), isDeferrable bool) error {
	if view.Stamp().Rules == 0 {
		return nil
	}
	groups := view.Matcher().KeyGroups()
	for _, owner := range row.Owners {
		if removesTrace, err := checkOwnerRemovesTrace(view, row, derived.trace, owner); removesTrace || err != nil {
			return err
		}
	}
	for _, owner := range named {
		if _, isErased, err := view.Lookup(owner.Digest); err != nil {
			return err
		} else if !isErased && !groups.IsResolved(row.Owners, owner) {
			derived.marker, derived.isInLinkShard = retainedMarker, false
			if derived.named, err = listEvidence(); err != nil {
				return err
			}
			return q.enqueueUnlessCommitted(derived, erasureScope{}, isDeferrable)
		}
	}
	return nil
}

// checkOwnerRemovesTrace reports whether every linked record of trace goes with owner, one of row.Owners.
// The row still has an invalidated owner if one sweep applies both the invalidation and the erasure.
func checkOwnerRemovesTrace(view *tombstone.View, row *record.Row, trace record.TraceDigest, owner record.Owner) (bool, error) {
	groups := view.Matcher().KeyGroups()
	if _, isErased, err := view.Lookup(owner.Digest); err != nil || !isErased || !groups.IsPersonKey(owner.Key) || groups.IsVetoed(row.Owners, owner.Key) {
		return false, err
	}
	links, err := view.FindOwnerLinks(trace, []record.Owner{owner})
	return !slices.ContainsFunc(links, func(found tombstone.Link) bool { return found.InvalidatesOwner && found.Owner == owner }), err
}

// isObsolete reports whether a link tombstone of view leaves no record that a subject of d links:
// it removes them all, or the trace is shared under every key.
func (d *derivedLink) isObsolete(view *tombstone.View) (bool, error) {
	links, err := view.FindLinks(d.trace)
	return slices.ContainsFunc(links, func(found tombstone.Link) bool {
		if found.IsShared {
			return found.SharesKey(view.Matcher().KeyGroups(), link.PersonKey)
		}
		return view.Matcher().KeyGroups().IsPersonKey(found.Owner.Key) && d.isInRoundsOf(&found)
	}), err
}

// retainLinks has the ledger retain the links with retainedMarker. It returns a derived link for each of
// their subjects that is erased by then, whose discovery may have preceded the call.
func (c *Committer) retainLinks(ctx context.Context, links []derivedLink) (erased []derivedLink, _ error) {
	if !slices.ContainsFunc(links, func(derived derivedLink) bool { return derived.marker == retainedMarker }) {
		return nil, nil
	}
	view, err := c.waitForDiscovery(ctx, 0)
	if err != nil {
		return nil, err
	}
	rows, erased, err := splitRetainedLinks(view, links)
	if err != nil || len(rows) == 0 {
		return erased, err
	}
	if err := c.Ledger.RetainLinks(ctx, rows, view.Stamp().Sequence); err != nil {
		return nil, err
	}
	if view, err = c.waitForDiscovery(ctx, 0); err != nil {
		return nil, err
	}
	_, erased, err = splitRetainedLinks(view, links)
	return erased, err
}

// splitRetainedLinks returns, for the links with retainedMarker that are not obsolete, link rows
// with the subjects that view does not erase, and derived links for the others.
func splitRetainedLinks(view *tombstone.View, links []derivedLink) (rows []record.Row, erased []derivedLink, _ error) {
	for _, derived := range links {
		if derived.marker != retainedMarker {
			continue
		}
		if isObsolete, err := derived.isObsolete(view); err != nil {
			return nil, nil, err
		} else if isObsolete {
			continue
		}
		row, firstErased := record.Row{Signal: record.Links, TraceID: derived.trace, Time: uint64(derived.expiredArrival)}, len(erased)
		for _, owner := range derived.named {
			switch sequence, isErased, err := view.Lookup(owner.Digest); {
			case err != nil:
				return nil, nil, err
			case isErased:
				derived.marker = link.NewPendingMarker(owner.Key, sequence)
				erased = append(erased, derived)
			default:
				row.Owners = append(row.Owners, owner)
			}
		}
		// An owner under a merged key may be another digest of the erased subject, whose link tombstone decides for both keys.
		row.Owners = slices.DeleteFunc(row.Owners, func(owner record.Owner) bool {
			return slices.ContainsFunc(erased[firstErased:], func(other derivedLink) bool { return view.Matcher().KeyGroups().AreMerged(owner.Key, other.marker.Key) })
		})
		if len(row.Owners) > 0 {
			rows = append(rows, row)
		}
	}
	return rows, erased, nil
}

// AddExpiringTrace queues the links of trace to named, the subjects of its records that are about to expire.
// None of those is later than arrival. The ledger gets the links only if QueueConfig.SelectLinkedTraces returns trace.
func (q *Queue) AddExpiringTrace(trace record.TraceDigest, named []record.Owner, arrival time.Duration) error {
	return q.enqueueUnlessCommitted(derivedLink{trace: trace, marker: retainedMarker, named: named, expiredArrival: max(arrival, 1)}, erasureScope{}, false)
}

// removeNeedlessLinks returns links without those of expired records whose traces have no linked record. After an error it returns links.
func (q *Queue) removeNeedlessLinks(ctx context.Context, links []derivedLink) ([]derivedLink, error) {
	arrivalsByTrace := map[record.TraceDigest]time.Duration{}
	for _, derived := range links {
		if derived.expiredArrival != 0 {
			arrivalsByTrace[derived.trace] = max(arrivalsByTrace[derived.trace], derived.expiredArrival)
		}
	}
	if len(arrivalsByTrace) == 0 {
		return links, nil
	}
	linked, err := q.config.SelectLinkedTraces(ctx, arrivalsByTrace)
	if err != nil {
		return links, err
	}
	isLinked := make(map[record.TraceDigest]bool, len(linked))
	for _, trace := range linked {
		isLinked[trace] = true
	}
	return slices.DeleteFunc(links, func(derived derivedLink) bool { return derived.expiredArrival != 0 && !isLinked[derived.trace] }), nil
}
