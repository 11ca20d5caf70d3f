package discovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// A dry run cannot find a trace by its stored records if the one that named the subject was dropped or erased. It reads the
// evidence that the erasure will use: the link rows, and the owners of regrouped records, which outlive those.

var traceIDGate = version.NewGate("discovery.trace_ids", 3)

var errTooManyTraces = errors.New("the subjects have more traces than the preview may hold")

// PreviewRequest selects the traces of subjects that are not erased.
type PreviewRequest struct {
	// View is that of the caller, and Offsets the end of each partition.
	View    *tombstone.View
	Offsets []logpos.Offset
	// Subjects has the digests of the tombstones of the erasure.
	Subjects []record.SubjectDigest
	// TraceIDs lists the traces whose stored records name one of Subjects.
	TraceIDs [][16]byte
	// With more than MaxTraceCount traces the preview fails.
	MaxTraceCount int
}

// Preview is the evidence for the traces of a PreviewRequest.
type Preview struct {
	// OwnersByTrace has the owner list of each of TraceIDs, and of each other
	// trace that has a stored record and one of Subjects in a link row or as a stored owner.
	// A trace that has a marker of too many values and no stored record is listed under its digest.
	OwnersByTrace map[[16]byte][]record.Owner
	// DisplacedOwners has those of Subjects that such a marker has replaced in OwnersByTrace, and that a link row still has.
	DisplacedOwners map[[16]byte][]record.Owner
	// HasStoredOwner holds the traces with a record that has one of Subjects as a stored owner.
	HasStoredOwner map[[16]byte]bool
	// MayReleaseOwners is set if the filing can release such an owner, because records precede a rule change.
	MayReleaseOwners bool
	// HasUnresolvedTraces is set if the scan of the upgrade may still move records into those traces.
	HasUnresolvedTraces bool
}

// PreviewTraces reads the evidence for request. It fails before cluster version 3.
func (f *Finder) PreviewTraces(ctx context.Context, request PreviewRequest) (Preview, error) {
	if err := traceIDGate.Check(f.Transport.ClusterVersion()); err != nil {
		return Preview{}, err
	}
	resolver := f.newOwnerResolver(request.Offsets)
	if _, err := resolver.LoadHistory(ctx); err != nil {
		return Preview{}, err
	}
	digester := request.View.Digester()
	idsByTrace, ownersByTrace := map[record.TraceDigest][16]byte{}, map[record.TraceDigest][]record.Owner{}
	for _, id := range request.TraceIDs {
		idsByTrace[digester.DigestTrace(&id)] = id
	}
	preview := Preview{HasStoredOwner: map[[16]byte]bool{}, MayReleaseOwners: resolver.history.OutdatedThrough != 0}
	addRecord := func(found *row) error {
		if found.trace == unresolvedTrace {
			preview.HasUnresolvedTraces = true
			return nil
		}
		id := [16]byte(found.trace)
		trace := digester.DigestTrace(&id)
		if idsByTrace[trace] = id; len(idsByTrace) > request.MaxTraceCount {
			return errTooManyTraces
		}
		if slices.ContainsFunc(found.owners, func(stored owner) bool { return slices.Contains(request.Subjects, stored.Digest) }) {
			preview.HasStoredOwner[id] = true
		}
		return collectOwners(ownersByTrace)(&row{trace: trace, owners: found.owners})
	}

	p := f.newOwnerPass(request.Offsets, resolver.history, request.View)
	// Through marks the owners among p.subjects, so it must not be 0.
	p.Through = max(p.Head, 1)
	for _, digest := range request.Subjects {
		p.subjects = append(p.subjects, digest[:]...)
	}
	linkedTraces := map[record.TraceDigest]bool{}
	if _, err := p.readRows(ctx, readRequest{}, Cursor{}, func(found *row) error {
		if linkedTraces[found.trace] = true; len(linkedTraces) > request.MaxTraceCount {
			return errTooManyTraces
		}
		return nil
	}); err != nil {
		return Preview{}, err
	}
	p.recordArrivals = &arrivalRange{first: -AnyArrival, last: AnyArrival}
	if _, err := p.readRows(ctx, readRequest{ReadsRecords: true, ListsTraceIDs: true}, Cursor{}, addRecord); err != nil {
		return Preview{}, err
	}
	sortedTraces := slices.SortedFunc(maps.Keys(linkedTraces), func(first, second record.TraceDigest) int { return bytes.Compare(first[:], second[:]) })
	unidentified := slices.DeleteFunc(slices.Clone(sortedTraces), func(trace record.TraceDigest) bool { _, isKnown := idsByTrace[trace]; return isKnown })
	for traces := range slices.Chunk(unidentified, maxRequestTraceCount) {
		if _, err := p.readRows(ctx, readRequest{Traces: encodeHashes(traces), ReadsRecords: true, ListsTraceIDs: true}, Cursor{}, addRecord); err != nil {
			return Preview{}, err
		}
	}

	for _, trace := range slices.AppendSeq(unidentified, maps.Keys(idsByTrace)) {
		if _, isFound := ownersByTrace[trace]; !isFound {
			ownersByTrace[trace] = nil
		}
	}
	if err := f.newOwnerPass(request.Offsets, resolver.history, request.View).completeOwners(ctx, Cursor{}, ownersByTrace); err != nil {
		return Preview{}, err
	}
	markedTraces := slices.DeleteFunc(sortedTraces, func(trace record.TraceDigest) bool {
		return !slices.ContainsFunc(ownersByTrace[trace], func(current record.Owner) bool { return link.GetKind(current) == link.Shared })
	})
	p.recordArrivals, preview.DisplacedOwners = nil, map[[16]byte][]record.Owner{}
	for traces := range slices.Chunk(markedTraces, maxRequestTraceCount) {
		if _, err := p.readRows(ctx, readRequest{Traces: encodeHashes(traces)}, Cursor{}, func(found *row) error {
			for _, named := range found.owners {
				if named.erasure != 0 {
					id := cmp.Or(idsByTrace[found.trace], found.trace)
					idsByTrace[found.trace], preview.DisplacedOwners[id] = id, append(preview.DisplacedOwners[id], named.Owner)
				}
			}
			return nil
		}); err != nil {
			return Preview{}, err
		}
	}
	preview.OwnersByTrace = make(map[[16]byte][]record.Owner, len(idsByTrace))
	for trace, id := range idsByTrace {
		preview.OwnersByTrace[id] = ownersByTrace[trace]
	}
	return preview, nil
}

// addTraceIDs sends the trace ID, in place of its digest, and the owners of each record of the
// selected traces, or without those of each record that one of request.Subjects owns.
func (w *worker) addTraceIDs(records []record.Row, _ roundRange) error {
	isSelected := func(stored record.Owner) bool { return w.subjects[stored.Digest] }
	for index := range records {
		stored := &records[index]
		isRepeated := index > 0 && stored.TraceID == records[index-1].TraceID && slices.Equal(stored.Owners, records[index-1].Owners)
		if !isRepeated && stored.CanLink() && (w.selection.Traces != nil || slices.ContainsFunc(stored.Owners, isSelected)) {
			w.appendOwners(stored.TraceID, stored.Owners)
		}
	}
	return w.flushIfDue()
}
