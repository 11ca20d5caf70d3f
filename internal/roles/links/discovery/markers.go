package discovery

import (
	"cmp"
	"context"
	"math/bits"
	"slices"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
)

// MarkerRequest asks for the link tombstones of the pending markers that are in the partition logs.
type MarkerRequest struct {
	Markers []link.Marker
	// IsDerived is set for markers that a store has derived from erased records, whose subjects Markers then
	// has too. The link rows of their traces may be lost or expired, so all records of those are read.
	IsDerived bool
	// SkipsDownNodes is set with IsDerived if reads can wait for the call.
	SkipsDownNodes bool
	// KeyGroups, History and Commit are as in Request.
	KeyGroups link.KeyGroups
	History   History
	Commit    func(ctx context.Context, found Findings) (head logpos.Sequence, err error)
}

// ResolveMarkers commits a link tombstone for each trace and key of request. Every value that was
// acknowledged before the call counts towards a shared trace. A failure to read is a *SourceError.
func (f *Finder) ResolveMarkers(ctx context.Context, request MarkerRequest) error {
	// With a Head of 0, no node waits for the link entries of the previous call.
	p := &pass{Finder: f, Request: Request{Map: f.GetMap(), KeyGroups: request.KeyGroups, History: request.History, Commit: request.Commit}, isOnLeader: true, isDerived: request.IsDerived}
	if p.needsAllNodes = request.IsDerived && !request.SkipsDownNodes; p.needsAllNodes {
		p.Head = request.History.Rules // A node reports its unresolved segments only once it has the upgrade.
	}
	defer p.startPhase("total")()
	p.writtenMarkers = mergeMarkers(request.Markers)
	p.traces = make([]record.TraceDigest, len(p.writtenMarkers))
	for index := range p.traces {
		p.traces[index] = p.writtenMarkers[index].trace
	}
	return p.resolveBufferedTraces(ctx)
}

// mergeMarkers returns one row for each trace of written, sorted by trace.
func mergeMarkers(written []link.Marker) []row {
	// A radix sort of the high bits of the hashes, with the indexes in the low ones, leaves hardly any work to the exact sort.
	keys, indexMask := make([]uint64, len(written)), uint64(1)<<bits.Len(uint(len(written)))-1
	for index := range written {
		keys[index] = written[index].Trace.Hash()&^indexMask | uint64(index)
	}
	keys = encoding.SortHashes(keys)
	slices.SortFunc(keys, func(first, second uint64) int {
		if first^second > indexMask {
			return cmp.Compare(first, second)
		}
		return cmp.Or(compareTraces(written[first&indexMask].Trace, written[second&indexMask].Trace), cmp.Compare(first, second))
	})
	merged, unusedOwners := make([]row, 0, len(written)), make([]owner, 0, len(written))
	for _, key := range keys {
		current := &written[key&indexMask]
		if len(merged) == 0 || merged[len(merged)-1].trace != current.Trace {
			merged = append(merged, row{trace: current.Trace, owners: unusedOwners})
		}
		markers, added := &merged[len(merged)-1], owner{Owner: current.Owner}
		if markers.arrival = max(markers.arrival, current.Arrival); link.GetKind(added.Owner) == link.Pending {
			added.erasure = logpos.Sequence(link.GetMarkerNumber(added.Owner))
		}
		if !slices.Contains(markers.owners, added) {
			markers.owners = append(markers.owners, added)
		}
		unusedOwners = markers.owners[len(markers.owners):]
	}
	return merged
}

// sliceWrittenMarkers returns the element of p.writtenMarkers for each of traces, a part of p.traces, or nil.
func (p *pass) sliceWrittenMarkers(traces []record.TraceDigest) []row {
	if p.writtenMarkers == nil {
		return nil
	}
	start, _ := slices.BinarySearchFunc(p.writtenMarkers, traces[0], func(written row, trace record.TraceDigest) int { return compareTraces(written.trace, trace) })
	return p.writtenMarkers[start:][:len(traces)]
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

// commitFoundMarkers commits the link tombstones of the pending markers that p has found. The offsets of p
// are no consistent cut: they can have a marker, and lack values that were acknowledged before it.
func (p *pass) commitFoundMarkers(ctx context.Context) error {
	rows := p.foundMarkers
	if p.foundMarkers = nil; len(rows) == 0 {
		return nil
	}
	if err := p.updateRules(); err != nil {
		return err
	}
	return p.ResolveMarkers(ctx, MarkerRequest{Markers: link.ListMarkers(rows), KeyGroups: p.KeyGroups, History: p.History, Commit: func(ctx context.Context, found Findings) (_ logpos.Sequence, err error) {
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
