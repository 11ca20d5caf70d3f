package discovery

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// An owner that a round or an export stored before a rule change erases its record as soon as the ledger has
// the tombstone. If the trace is shared under the current rules, or vetoes it, that owner must be released in an earlier entry.

const digestBytes = len(record.SubjectDigest{})

// InvalidateOwners commits a link tombstone with InvalidatesOwner for each trace from before the rule change request.Through
// that has an unlinked or unverified owner among subjects, a concatenation of digests that are not erased yet. Findings.Deferred has
// those that no identity vetoes, for the discovery of their erasure to decide or count. It ignores request.After and request.Cursor.
func (f *Finder) InvalidateOwners(ctx context.Context, request Request, subjects []byte) error {
	if MayStoreVetoedOwners(request.Map) {
		if err := f.invalidateVetoedMentions(ctx, request, subjects); err != nil {
			return err
		}
	}
	pinned := f.GetLayout()
	if request.History.OutdatedThrough == 0 || !f.mayStoreOutdatedRecords(pinned, request.History.OutdatedThrough) {
		return nil
	}
	// An owner is released only for values that are counted, not for those that the first release may have erased.
	request.History.UnlinkedBefore = 0
	p := f.newReleasePass(request, func(found *tombstone.Link) bool { return found.IsShared || found.Protection != 0 })
	// Once the rows before the change are regrouped, no partition is read.
	if pinned.Rules < request.Through {
		// No trace has to be cut: the export or the round that stored an owner has had the earlier records cut.
		if err := p.flushLogs(ctx, []uint64{0}); err != nil {
			return err
		}
	}
	for p.subjects = range slices.Chunk(subjects, maxRequestTraceCount*digestBytes) {
		if err := p.findOutdatedTraces(ctx); err != nil {
			return err
		}
		if err := p.resolveBufferedTraces(ctx); err != nil {
			return err
		}
	}
	return nil
}

// MayStoreVetoedOwners reports whether the cluster may have a mention as the owner of a trace with an earlier identity, and no rule
// change that follows it. Release 0.4.0 stores those. The finalization of its upgrade is such a change.
func MayStoreVetoedOwners(clusterMap *cluster.Map) bool {
	return !recordReviewGate.IsOpen(clusterMap.ClusterVersion)
}

// invalidateVetoedMentions releases those owners. The identity was late for them, so their link rows have not expired.
func (f *Finder) invalidateVetoedMentions(ctx context.Context, request Request, subjects []byte) error {
	request.Through, request.History = max(request.Through, 1), History{}
	p := f.newReleasePass(request, func(found *tombstone.Link) bool { return found.IsVetoed })
	for p.subjects = range slices.Chunk(subjects, maxRequestTraceCount*digestBytes) {
		if _, err := p.readRows(ctx, readRequest{}, Cursor{}, func(found *row) error {
			p.traces = append(p.traces, found.trace)
			return nil
		}); err != nil {
			return err
		}
		if err := p.resolveBufferedTraces(ctx); err != nil {
			return err
		}
	}
	return nil
}

// newReleasePass returns a pass that reads no partition yet, and commits a release for each link tombstone that isReleased accepts.
func (f *Finder) newReleasePass(request Request, isReleased func(*tombstone.Link) bool) *pass {
	p := &pass{Finder: f, Request: request, isOnLeader: true, defersLinks: true, offsets: make([]logpos.Offset, len(request.Map.Partitions))}
	p.Commit = func(ctx context.Context, found Findings) (logpos.Sequence, error) {
		links := slices.DeleteFunc(found.Links, func(erased tombstone.Link) bool { return !isReleased(&erased) })
		for index := range links {
			if released := &links[index]; released.IsShared && !released.IsVetoed {
				found.Deferred = append(found.Deferred, DeferredLink{Trace: released.Trace, Owner: released.Owner})
			}
			links[index].ConvertToRelease()
		}
		_, err := request.Commit(ctx, Findings{Links: links, Deferred: found.Deferred})
		return request.Head, err
	}
	return p
}

// findOutdatedTraces sets p.traces and p.storedOwners for p.subjects. An export has its owners from link rows or from a round.
func (p *pass) findOutdatedTraces(ctx context.Context) error {
	p.storedOwners = map[record.TraceDigest][]owner{}
	addTrace := func(found *row) error {
		owners, isKnown := p.storedOwners[found.trace]
		if !isKnown {
			p.traces = append(p.traces, found.trace)
		}
		p.storedOwners[found.trace] = appendMissingOwners(owners, found.owners)
		return nil
	}
	if _, err := p.readRows(ctx, readRequest{MaxArrival: p.History.OutdatedThrough}, Cursor{}, addTrace); err != nil {
		return err
	}
	p.recordArrivals = p.newOutdatedRange(-AnyArrival)
	defer func() { p.recordArrivals = nil }()
	// The values that contradict an owner may be in records that are gone, or that have joined its trace without it.
	settled := map[record.TraceDigest][]owner{}
	addSettledTraces := func() error {
		defer clear(settled)
		// The read of p is still running.
		nested := &pass{Finder: p.Finder, Request: p.Request, isOnLeader: true, offsets: p.offsets}
		sorted := slices.SortedFunc(maps.Keys(settled), compareTraces)
		shared, err := nested.selectTracesSharedByMovedRecords(ctx, sorted)
		if err != nil {
			return err
		}
		traces, err := nested.selectTracesWithRemovedValues(ctx, sorted)
		for _, trace := range append(traces, shared...) {
			err = cmp.Or(err, addTrace(&row{trace: trace, owners: settled[trace]}))
		}
		return err
	}
	_, err := p.readRows(ctx, readRequest{ReadsRecords: true, ReviewsRecords: true}, Cursor{offsets: p.offsets}, func(found *row) error {
		if !found.isSettled {
			return addTrace(found)
		}
		if settled[found.trace] = appendMissingOwners(settled[found.trace], found.owners); len(settled) < maxRequestTraceCount {
			return nil
		}
		return addSettledTraces()
	})
	if err != nil {
		return err
	}
	return addSettledTraces()
}

func appendMissingOwners(dst, added []owner) []owner {
	for _, current := range added {
		if !slices.Contains(dst, current) {
			dst = append(dst, current)
		}
	}
	return dst
}

// selectTracesSharedByMovedRecords returns those of the sorted traces whose records name too many values, or are not all scanned,
// if History.HasMovedRecords. A record that has moved into a trace has no owner of it, and no link row.
func (p *pass) selectTracesSharedByMovedRecords(ctx context.Context, traces []record.TraceDigest) ([]record.TraceDigest, error) {
	if len(traces) == 0 || !p.History.HasMovedRecords {
		return nil, nil
	}
	summariesByTrace := make(map[record.TraceDigest]*evidence, len(traces))
	for _, trace := range traces {
		summariesByTrace[trace] = new(evidence)
	}
	err := p.readRecords(ctx, traces, encodeHashes(traces), p.newOutdatedRange(-AnyArrival), summariesByTrace)
	return slices.DeleteFunc(slices.Clone(traces), func(trace record.TraceDigest) bool {
		return !p.hasUnresolvedRecords && !p.KeyGroups.MayBecomeShared(summariesByTrace[trace].owners)
	}), err
}

// selectTracesWithRemovedValues returns those of the sorted traces that have a derived link, a retained link or a stored Shared marker.
func (p *pass) selectTracesWithRemovedValues(ctx context.Context, traces []record.TraceDigest) ([]record.TraceDigest, error) {
	if len(traces) == 0 {
		return nil, nil
	}
	summariesByTrace := make(map[record.TraceDigest]*evidence, len(traces))
	for _, trace := range traces {
		summariesByTrace[trace] = new(evidence)
	}
	if err := p.readDerivedLinks(ctx, encodeHashes(traces), summariesByTrace); err != nil {
		return nil, err
	}
	if err := p.addRetainedLinks(traces, summariesByTrace); err != nil {
		return nil, err
	}
	var sharedKeys map[record.TraceDigest][]record.KeyID
	var err error
	if p.History.SharedTraces != nil {
		sharedKeys, err = p.History.SharedTraces.ReadSharedKeys(traces)
	}
	return slices.DeleteFunc(traces, func(trace record.TraceDigest) bool {
		return len(summariesByTrace[trace].owners)+len(sharedKeys[trace]) == 0
	}), err
}

// addStoredOwners sends the owners among readRequest.Subjects of records. A record is settled
// unless it names a subject which its owners lack, or has a mention as an owner.
func (w *worker) addStoredOwners(records []record.Row, _ roundRange) error {
	var named []record.Owner
	var previous *record.Row
	for index := range records {
		stored := &records[index]
		named = w.view.Matcher().AppendNamedSubjects(named[:0], stored)
		isSettled := !slices.ContainsFunc(named, func(subject record.Owner) bool { return !slices.Contains(stored.Owners, subject) }) &&
			!slices.ContainsFunc(stored.Owners, w.view.Matcher().KeyGroups().IsMention)
		if isSettled && (!w.request.ReviewsRecords || previous != nil && previous.TraceID == stored.TraceID && slices.Equal(previous.Owners, stored.Owners)) {
			continue
		}
		previous = stored
		for _, current := range stored.Owners {
			erasure, err := w.findErasure(current)
			if err != nil {
				return err
			}
			if erasure != 0 {
				w.frame = appendRow(w.frame, &row{trace: w.view.Digester().DigestTrace(&stored.TraceID), owners: []owner{{current, erasure}}, isSettled: isSettled})
			}
		}
	}
	return w.flushIfDue()
}
