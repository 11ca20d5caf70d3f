package discovery

import (
	"context"
	"maps"
	"slices"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// A mention links its trace only if no identity precedes it. The reads of this file prove that absence.

// readLaterOwners returns the owner list of each of the sorted traces in the link rows after start,
// with every batch that was acknowledged before the call. It waits for no cut.
func (p *pass) readLaterOwners(ctx context.Context, traces []record.TraceDigest, start Cursor) (map[record.TraceDigest][]record.Owner, error) {
	// p.Map can precede a mention that p has read, and so lack the partition of its identity. A round has every partition that precedes its rows.
	minCount := max(p.minPartitionCount, len(p.GetLayout().Frontier))
	current := p.GetMap()
	if len(traces) > 0 && len(current.Partitions) < minCount {
		return nil, status.Errorf(status.Unavailable, "the map of this node has %d partitions, expected at least %d", len(current.Partitions), minCount)
	}
	later := &pass{Finder: p.Finder, Request: Request{Map: current, ReportDelay: p.ReportDelay}, isOnLeader: p.isOnLeader, maxArrival: p.maxArrival}
	ownersByTrace := make(map[record.TraceDigest][]record.Owner, len(traces))
	for chunk := range slices.Chunk(traces, maxRequestTraceCount) {
		request := readRequest{Traces: encodeHashes(chunk)}
		if err := later.readUnstoredLinks(ctx, request.Traces, collectOwners(ownersByTrace)); err != nil {
			return nil, err
		}
		if _, err := later.readRows(ctx, request, start, collectOwners(ownersByTrace)); err != nil {
			return nil, err
		}
	}
	return ownersByTrace, nil
}

// confirmMentions reads the link rows after start again for each owner list of ownersByTrace in which a mention is linked.
func (p *pass) confirmMentions(ctx context.Context, start Cursor, ownersByTrace map[record.TraceDigest][]record.Owner) error {
	traces := slices.DeleteFunc(slices.Collect(maps.Keys(ownersByTrace)), func(trace record.TraceDigest) bool {
		owners := ownersByTrace[trace]
		return !slices.ContainsFunc(owners, func(owner record.Owner) bool {
			return link.GetKind(owner) == link.Subject && p.KeyGroups.IsLinkedByMention(owners, owner.Key)
		})
	})
	slices.SortFunc(traces, compareTraces)
	later, err := p.readLaterOwners(ctx, traces, start)
	for _, trace := range traces {
		ownersByTrace[trace] = p.KeyGroups.MergeLaterRead(ownersByTrace[trace], later[trace])
	}
	return err
}

// confirmErasedMentions is confirmMentions for the erased owners of the sorted traces. The partitions log an erasure at
// different times, so one can have a mention before its entry, and another an earlier identity after its own.
func (p *pass) confirmErasedMentions(ctx context.Context, traces []record.TraceDigest, summariesByTrace map[record.TraceDigest]*evidence) error {
	var unconfirmed []record.TraceDigest
	for _, trace := range traces {
		summary := summariesByTrace[trace]
		if slices.ContainsFunc(summary.erased, func(erased erasedOwner) bool {
			return link.GetKind(erased.Owner) == link.Subject && p.KeyGroups.IsLinkedByMention(summary.owners, erased.Key)
		}) {
			unconfirmed = append(unconfirmed, trace)
		}
	}
	later, err := p.readLaterOwners(ctx, unconfirmed, Cursor{})
	for _, trace := range unconfirmed {
		summariesByTrace[trace].owners = p.KeyGroups.MergeLaterRead(summariesByTrace[trace].owners, later[trace])
	}
	return err
}

// hasUnvetoedMention reports whether r is the link row of a round, and has an erased mention without its veto.
func (r *row) hasUnvetoedMention(groups link.KeyGroups) bool {
	return r.rounds.last != 0 && slices.ContainsFunc(r.owners, func(mention owner) bool {
		return mention.erasure != 0 && groups.IsMention(mention.Owner) &&
			!slices.ContainsFunc(r.owners, func(other owner) bool { return groups.IsVetoed([]record.Owner{other.Owner}, mention.Key) })
	})
}

// markLastingVeto sets found.WasAlwaysVetoed. A pending marker is no owner: a stored mention has its own tombstone.
func (p *pass) markLastingVeto(found *tombstone.Link, summary *evidence) {
	found.WasAlwaysVetoed = found.IsVetoed && !found.InvalidatesOwner && !summary.hasUnvetoedMention && len(summary.withdrawn) == 0 &&
		recordReviewGate.IsOpen(p.Map.ClusterVersion)
}
