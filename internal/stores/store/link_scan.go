package store

import (
	"context"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/scan"
)

// linkPrefetchPageCount disk reads of one ScanLinks call can be in flight.
const linkPrefetchPageCount = 32

// LinkSelection selects link rows by trace or by owner.
type LinkSelection struct {
	// After is the offset, or in a Shard the round, after which the scan starts.
	After logpos.Offset
	// Traces, unless nil, is sorted.
	Traces []record.TraceDigest
	// Owners, unless nil, must confirm a row.
	Owners *match.Predicate
}

// ScanLinks calls visit with the selected link rows of each page and the offsets of its segment. The
// rows are valid during the call and are not masked: the caller applies tombstone.View.CheckRows.
func (s *Snapshot) ScanLinks(ctx context.Context, links LinkSelection, buffer *PageBuffer, visit func(rows []record.Row, offsets Range) error) error {
	selection := Selection{
		Signal: record.Links, Offsets: Range{After: links.After}, TraceDigests: links.Traces,
		Columns: segment.ColumnTraceID | segment.ColumnOwners,
	}
	return s.scanPages(ctx, selection, links.Owners, buffer, visit)
}

// ScanTraceRecords is ScanLinks for the complete spans and log records of links.Traces, with their owners. It compares only the hashes of the traces.
func (s *Snapshot) ScanTraceRecords(ctx context.Context, links LinkSelection, buffer *PageBuffer, visit func(rows []record.Row, offsets Range) error) error {
	traces := &match.Predicate{Confirm: func(*record.Row) (bool, error) { return true, nil }}
	for _, trace := range links.Traces {
		traces.TraceHashes = append(traces.TraceHashes, trace.Hash())
	}
	return s.ScanOwnerRecords(ctx, LinkSelection{After: links.After, Owners: traces}, buffer, visit)
}

// ScanOwnerRecords is ScanLinks for the complete spans and log records that links.Owners confirms, with their owners.
func (s *Snapshot) ScanOwnerRecords(ctx context.Context, links LinkSelection, buffer *PageBuffer, visit func(rows []record.Row, offsets Range) error) error {
	for _, signal := range [...]record.Signal{record.Traces, record.Logs} {
		if err := s.scanPages(ctx, Selection{Signal: signal, Offsets: Range{After: links.After}, Columns: segment.AllColumns | segment.ColumnOwners}, links.Owners, buffer, visit); err != nil {
			return err
		}
	}
	return nil
}

// scanPages calls visit with the rows of selection that owners, unless nil, confirms.
func (s *Snapshot) scanPages(ctx context.Context, selection Selection, owners *match.Predicate, buffer *PageBuffer, visit func(rows []record.Row, offsets Range) error) error {
	entries, err := s.findEntries(&selection)
	if err != nil {
		return err
	}
	if owners != nil && owners.Candidates == match.ListedSubjects && len(owners.Fingerprints)+len(owners.TraceHashes) == 0 {
		return nil
	}
	selection.Offsets = s.chain.getRowOffsets(selection.Offsets)
	var pages []scan.PageSummary
	for _, e := range entries {
		fileScan := scan.New(e.file, &selection, owners, nil)
		pages = pages[:0]
		if err := fileScan.ForEachPage(func(page scan.PageSummary) { pages = append(pages, page) }); err != nil {
			return s.chain.set.checkReadError(e, err)
		}
		for index, prefetchedCount := 0, 1; index < len(pages) && ctx.Err() == nil; index++ {
			for ; prefetchedCount < min(index+linkPrefetchPageCount, len(pages)); prefetchedCount++ {
				fileScan.PrefetchPage(pages[prefetchedCount])
			}
			rows, err := fileScan.ReadPage(pages[index].Number, buffer)
			if err != nil {
				return s.chain.set.checkReadError(e, err)
			}
			if err := visit(rows, e.offsets); err != nil {
				return err
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}
