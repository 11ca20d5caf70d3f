package discovery

import (
	"context"
	"slices"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// An owner that a round or an export stored before a rule change erases its record as soon as the ledger has
// the tombstone. If the trace is shared under the current rules, that owner must be released in an earlier entry.

const digestBytes = len(record.SubjectDigest{})

// InvalidateOwners commits a link tombstone with InvalidatesOwner for each shared trace from before the rule change request.Through
// that has an owner among subjects, a concatenation of digests that are not erased yet. It ignores request.After and request.Cursor.
func (f *Finder) InvalidateOwners(ctx context.Context, request Request, subjects []byte) error {
	pinned, commit := f.GetLayout(), request.Commit
	if !f.mayStoreOutdatedRecords(pinned, request.History.OutdatedThrough) {
		return nil
	}
	// An owner is released only for values that are counted, not for those that the first release may have erased.
	request.History.UnlinkedBefore = 0
	request.Commit = func(ctx context.Context, found Findings) (logpos.Sequence, error) {
		links := slices.DeleteFunc(found.Links, func(erased tombstone.Link) bool { return !erased.IsShared && erased.Protection == 0 })
		for index := range links {
			links[index].ConvertToRelease()
		}
		_, err := commit(ctx, Findings{Links: links})
		return request.Head, err
	}
	p := &pass{Finder: f, Request: request, isOnLeader: true, offsets: make([]logpos.Offset, len(request.Map.Partitions))}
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

// findOutdatedTraces sets p.traces and p.storedOwners for p.subjects. An export has its owners from link rows or from a round.
func (p *pass) findOutdatedTraces(ctx context.Context) error {
	p.storedOwners = map[record.TraceDigest][]owner{}
	addTrace := func(found *row) error {
		owners, isKnown := p.storedOwners[found.trace]
		if !isKnown {
			p.traces = append(p.traces, found.trace)
		}
		for _, stored := range found.owners {
			if !slices.Contains(owners, stored) {
				owners = append(owners, stored)
			}
		}
		p.storedOwners[found.trace] = owners
		return nil
	}
	if _, err := p.readRows(ctx, readRequest{MaxArrival: p.History.OutdatedThrough}, Cursor{}, addTrace); err != nil {
		return err
	}
	p.recordArrivals = p.newOutdatedRange(-AnyArrival)
	defer func() { p.recordArrivals = nil }()
	_, err := p.readRows(ctx, readRequest{ReadsRecords: true}, Cursor{offsets: p.offsets}, addTrace)
	return err
}

// addStoredOwners sends the owners among readRequest.Subjects of those of records that name a subject which their owners lack.
func (w *worker) addStoredOwners(records []record.Row, _ roundRange) error {
	var named []record.Owner
	for index := range records {
		stored := &records[index]
		named = w.view.Matcher().AppendNamedSubjects(named[:0], stored)
		if !slices.ContainsFunc(named, func(subject record.Owner) bool { return !slices.Contains(stored.Owners, subject) }) {
			continue
		}
		for _, current := range stored.Owners {
			erasure, err := w.findErasure(current)
			if err != nil {
				return err
			}
			if erasure != 0 {
				w.frame = appendRow(w.frame, &row{trace: w.view.Digester().DigestTrace(&stored.TraceID), owners: []owner{{current, erasure}}})
			}
		}
	}
	return w.flushIfDue()
}
