package derivedlink

import (
	"slices"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

// A derived link can outlive the link rows of its store, as when both storage replicas of a partition are lost, and no
// search reads those of a diverged replica. Without them, a vetoed mention or a rider of a job would erase its trace.
// So it carries what those rows have against that: their Shared markers, and a Late marker for each identity that vetoes a mention.
// That names nobody, and is withdrawn with its identity.

// MayProtectTrace reports whether a link row with owners can add a marker to a derived link of its own batch.
func MayProtectTrace(groups link.KeyGroups, owners []record.Owner) bool {
	return slices.ContainsFunc(owners, func(owner record.Owner) bool {
		return link.GetKind(owner) == link.Shared || len(owners) > 1 && groups.IsMention(owner)
	})
}

// addProtectingMarkers returns named, the owner list of a record, with the markers for stored, that of a link row of its trace. It modifies neither.
func addProtectingMarkers(groups link.KeyGroups, named, stored []record.Owner) []record.Owner {
	for index, owner := range stored {
		if link.GetKind(owner) == link.Shared {
			named = link.InsertSharedMarker(slices.Clone(named), owner.Key)
		} else if slices.ContainsFunc(named, func(mention record.Owner) bool {
			return groups.IsMention(mention) && groups.IsVetoed(stored[index:index+1], mention.Key)
		}) {
			named = link.AddOwner(slices.Clone(named), link.NewLateMarker(owner.Key, 0))
		}
	}
	return named
}

// addStoredProtection returns links with the markers for the link rows that QueueConfig.ScanLinkRows can read. It does not modify links.
func (q *Queue) addStoredProtection(links []derivedLink) []derivedLink {
	var traces []record.TraceDigest
	indexesByTrace := map[record.TraceDigest][]int{}
	for index, derived := range links {
		if derived.throughRound != 0 {
			continue
		}
		if indexesByTrace[derived.trace] = append(indexesByTrace[derived.trace], index); len(indexesByTrace[derived.trace]) == 1 {
			traces = append(traces, derived.trace)
		}
	}
	if len(traces) == 0 {
		return links
	}
	slices.SortFunc(traces, compareHashes)
	links, groups := slices.Clone(links), q.config.Committer.Tombstones.View().Matcher().KeyGroups()
	// A derived link is the substitute of an unreadable link row, so it must not wait for one.
	_ = q.config.ScanLinkRows(traces, func(row *record.Row) {
		for _, index := range indexesByTrace[row.TraceID] {
			links[index].named = addProtectingMarkers(groups, links[index].named, row.Owners)
		}
	})
	return links
}
