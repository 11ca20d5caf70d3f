package discovery

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
)

// MarkerRequest asks for the link tombstones of the pending markers that are in the partition logs.
type MarkerRequest struct {
	// Map has every partition.
	Map *cluster.Map
	// Rows holds link rows whose owners are pending markers.
	Rows []record.Row
	// IsDerived is set for markers that a store has derived from erased records, whose subjects Rows then
	// has too. The link rows of their traces may be lost or expired, so all records of those are read.
	IsDerived bool
	// SkipsDownNodes is set with IsDerived if reads can wait for the call.
	SkipsDownNodes bool
	// KeyGroups, History and Commit are as in Request.
	KeyGroups link.KeyGroups
	History   History
	Commit    func(ctx context.Context, found Findings) (head uint64, err error)
}

// ResolveMarkers commits a link tombstone for each trace and key of request. Every value that was
// acknowledged before the call counts towards a shared trace. A failure to read is a *SourceError.
func (f *Finder) ResolveMarkers(ctx context.Context, request MarkerRequest) error {
	// With a Head of 0, no node waits for the link entries of the previous call.
	p := &pass{Finder: f, Request: Request{Map: request.Map, KeyGroups: request.KeyGroups, History: request.History, Commit: request.Commit}, isOnLeader: true, isDerived: request.IsDerived}
	p.needsAllNodes = request.IsDerived && !request.SkipsDownNodes
	markersByTrace := map[record.TraceDigest]*row{}
	for _, written := range request.Rows {
		markers := cmp.Or(markersByTrace[written.TraceID], &row{trace: written.TraceID})
		markersByTrace[written.TraceID], markers.arrival = markers, max(markers.arrival, time.Duration(written.Time))
		for _, marker := range written.Owners {
			if !slices.ContainsFunc(markers.owners, func(known owner) bool { return known.Owner == marker }) {
				added := owner{Owner: marker}
				if link.GetKind(marker) == link.Pending {
					added.erasure = link.GetMarkerNumber(marker)
				}
				markers.owners = append(markers.owners, added)
			}
		}
	}
	p.traces, p.writtenMarkers = slices.Collect(maps.Keys(markersByTrace)), markersByTrace
	return p.resolveBufferedTraces(ctx)
}

// takePendingMarkers removes the pending markers from e.erased, and appends their link row to dst.
func (e *evidence) takePendingMarkers(dst []record.Row, trace record.TraceDigest) []record.Row {
	taken := record.Row{Signal: record.Links, TraceID: trace, Time: uint64(e.oldestPending)}
	e.erased = slices.DeleteFunc(e.erased, func(erased erasedOwner) bool {
		isPending := link.GetKind(erased.Owner) == link.Pending
		if isPending {
			taken.Owners = append(taken.Owners, erased.Owner)
		}
		return isPending
	})
	if len(taken.Owners) == 0 {
		return dst
	}
	return append(dst, taken)
}

// settleFoundMarkers commits the link tombstones of the pending markers that p has found. The offsets of p
// are no consistent cut: they can have a marker, and lack values that were acknowledged before it.
func (p *pass) settleFoundMarkers(ctx context.Context) error {
	rows := p.foundMarkers
	if p.foundMarkers = nil; len(rows) == 0 {
		return nil
	}
	return p.ResolveMarkers(ctx, MarkerRequest{Map: p.Map, Rows: rows, KeyGroups: p.KeyGroups, History: p.History, Commit: func(ctx context.Context, found Findings) (_ uint64, err error) {
		p.Head, err = p.Commit(ctx, found)
		return 0, err
	}})
}

// keepWrittenMarkers drops the erased owners that written lacks. The rows of e are not masked, so those may be settled.
func (e *evidence) keepWrittenMarkers(written *row) {
	e.erased = slices.DeleteFunc(e.erased, func(erased erasedOwner) bool { return !slices.Contains(written.owners, erased.owner) })
	e.oldestPending, e.written = written.arrival, written.owners
}

// listMergedOwners returns the subjects of derived links under a key that is merged with that of a pending marker, and has no marker
// of its erasure. That erasure precedes the merge, so it has no tombstone for this digest of its subject. Any other subject
// among them needs no link either: the tombstone of the marker removes the same records, or the trace links neither.
func (e *evidence) listMergedOwners(groups link.KeyGroups) (merged []owner) {
	for _, named := range e.written {
		if link.GetKind(named.Owner) != link.Subject {
			continue
		}
		index := slices.IndexFunc(e.erased, func(marker erasedOwner) bool {
			return groups.AreMerged(marker.Key, named.Key) && !slices.Contains(e.written, owner{link.NewPendingMarker(named.Key, marker.erasure), marker.erasure})
		})
		if index < 0 {
			continue
		}
		merged = append(merged, owner{named.Owner, e.erased[index].erasure})
		// An older matcher may have stored the digest under another key ID.
		for _, stored := range e.owners {
			if stored.Digest == named.Digest && stored.Key != named.Key {
				merged = append(merged, owner{stored, e.erased[index].erasure})
			}
		}
	}
	return merged
}
