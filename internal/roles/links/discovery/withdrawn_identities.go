package discovery

import (
	"context"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// An identity in a link row or among stored owners can be a reading of earlier rules. It vetoes
// and links until a record, a derived link or a retained link has its link.Withdrawn marker.

var recordReviewGate = version.NewGate("discovery.record_review", 3)

// addCurrentOwners adds owners, which a record of the trace has named when it was last read.
func (e *evidence) addCurrentOwners(owners ...record.Owner) {
	e.owners, e.named = link.MergeOwners(e.owners, owners), link.MergeOwners(e.named, owners)
}

// collectCurrentOwners is collectEvidence for rows that have no stored owners and no erasures.
func collectCurrentOwners(summariesByTrace map[record.TraceDigest]*evidence) func(*row) error {
	return func(current *row) error {
		if summary := summariesByTrace[current.trace]; summary != nil {
			for _, named := range current.owners {
				summary.addCurrentOwners(named.Owner)
			}
		}
		return nil
	}
}

// isContested reports whether a Withdrawn marker can change a verdict for which p reads the owner list owners.
func (p *pass) isContested(owners []record.Owner) bool {
	return p.KeyGroups.HasContestedMention(owners) || p.vetoesLaterMentions && slices.ContainsFunc(owners, p.KeyGroups.IsCountedIdentity)
}

// reviewContestedTraces adds the Withdrawn markers in the records from oldestArrival on, for those of the sorted traces in which they can matter.
func (p *pass) reviewContestedTraces(ctx context.Context, traces []record.TraceDigest, oldestArrival time.Duration, summariesByTrace map[record.TraceDigest]*evidence) error {
	if p.History.OutdatedThrough == 0 {
		return nil
	}
	defer func() { p.recordArrivals, p.recordOffsets = nil, nil }()
	review := func(isSelected func(*evidence) bool) (err error) {
		if traces = slices.DeleteFunc(slices.Clone(traces), func(trace record.TraceDigest) bool { return !isSelected(summariesByTrace[trace]) }); len(traces) > 0 {
			_, err = p.readRows(ctx, readRequest{Traces: encodeHashes(traces), ReadsRecords: true, ReviewsRecords: true}, Cursor{}, collectCurrentOwners(summariesByTrace))
		}
		return err
	}
	if p.recordArrivals = p.newOutdatedRange(oldestArrival); p.isOnLeader && !p.isDerived {
		p.recordOffsets = p.findOutdatedOffsets()
	}
	if err := review(func(summary *evidence) bool { return p.isContested(summary.owners) }); err != nil {
		return err
	}
	// A later record may name the same identity in another form.
	p.recordArrivals, p.recordOffsets = &arrivalRange{first: oldestArrival, last: AnyArrival}, nil
	return review(func(summary *evidence) bool { return len(p.KeyGroups.ListWithdrawn(summary.owners, summary.named)) > 0 })
}

// removeWithdrawnIdentities follows the last read for summary.
func (p *pass) removeWithdrawnIdentities(summary *evidence) {
	if len(summary.named) > 0 && p.isContested(summary.owners) {
		summary.withdrawn = p.KeyGroups.ListWithdrawn(summary.owners, summary.named)
		summary.owners = link.RemoveWithdrawn(summary.owners, summary.withdrawn)
	}
}

// removeOverruledIdentities takes the result of a Config.ReadHead after a lookup. It removes from each owner list the identities that would veto
// a link tombstone of its trace. That tombstone may have removed the record that withdraws them before the lookup has read it.
func removeOverruledIdentities(view *tombstone.View, ownersByTrace map[record.TraceDigest][]record.Owner) error {
	groups := view.Matcher().KeyGroups()
	for trace, owners := range ownersByTrace {
		links, err := view.FindLinks(trace)
		if err != nil {
			return err
		}
		ownersByTrace[trace] = slices.DeleteFunc(owners, func(identity record.Owner) bool {
			return link.GetKind(identity) == link.Subject && slices.ContainsFunc(links, func(erased tombstone.Link) bool {
				return !erased.IsShared && groups.IsVetoed([]record.Owner{identity}, erased.Owner.Key)
			})
		})
	}
	return nil
}

// decideLink returns the verdict for erased, an owner in the trace of e.
func (e *evidence) decideLink(groups link.KeyGroups, erased record.Owner) link.Verdict {
	if slices.Contains(e.withdrawn, erased) {
		return groups.DecideWithdrawnLink(e.owners, erased)
	}
	return groups.DecideLink(e.owners, erased.Key)
}

// addReviewedRecords sends what records name under the current rules, and their Withdrawn markers.
func (w *worker) addReviewedRecords(records []record.Row, _ roundRange) (err error) {
	var owners []record.Owner
	for index := range records {
		current := &records[index]
		if owners, err = w.view.AddWithdrawnMarkers(link.MergeOwners(owners[:0], w.view.Matcher().AppendNamedSubjects(nil, current)), current); err != nil {
			return err
		}
		if len(owners) > 0 {
			w.appendOwners(w.view.Digester().DigestTrace(&current.TraceID), owners)
		}
	}
	return w.flushIfDue()
}
