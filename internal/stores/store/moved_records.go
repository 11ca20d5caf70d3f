package store

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/scan"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// A moved record is one that the scan of the upgrade has yet to give its trace. No stored index has it under that trace,
// so the first search that needs those of a segment reads it, and keeps an index until the scan replaces the segment.

// movedIndex lists the pages of one segment with the moved records of one signal that name a subject or have owners.
type movedIndex struct {
	// matcher, that of the rule version rules, decides whether a record names a subject.
	rules    logpos.Sequence
	matcher  *subject.Matcher
	digester link.Digester
	// mutex guards the fields below. Concurrent searches read one page at a time, and continue the work of a canceled one.
	mutex platform.Semaphore
	// unreadPages is valid once isListed is set.
	unreadPages []uint32
	isListed    bool
	// keys has the high half of the hash of a trace above a page number. They move to runs, at the latest when no page is unread.
	keys []uint64
	runs []movedRun
}

// ScanMovedRecords is ScanTraceRecords for the moved records that can share or veto their traces, with the TraceID and the Owners
// that the scan will give them. It skips the segments whose records arrived before the uptime since. It also calls visit without rows, to show progress.
func (s *Snapshot) ScanMovedRecords(ctx context.Context, view *tombstone.View, since time.Duration, links LinkSelection, buffer *PageBuffer, visit func(rows []record.Row, offsets Range) error) error {
	for _, signal := range [...]record.Signal{record.Traces, record.Logs} {
		selection := Selection{Signal: signal, Offsets: Range{After: links.After}}
		entries, err := s.findEntries(&selection)
		if err != nil {
			return err
		}
		for _, e := range entries {
			if time.Duration(e.file.Header().Arrival) < since {
				continue
			}
			index := s.chain.set.getMovedIndex(e, signal, view)
			if index == nil {
				continue
			}
			if err := newMovedReader(e, signal, buffer).scanTraces(ctx, index, links.Traces, visit); err != nil {
				return err
			}
		}
	}
	return nil
}

// getMovedIndex returns an index of e under at least the rules of view, or nil if e has no moved record.
func (s *Set) getMovedIndex(e *entry, signal record.Signal, view *tombstone.View) *movedIndex {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if e.stamp.Rules >= view.Matcher().GetTraceUpgradeVersion() {
		return nil
	}
	index := &e.movedIndexes[signal-record.Traces]
	if *index == nil || (*index).rules < view.Stamp().Rules {
		*index = &movedIndex{rules: view.Stamp().Rules, matcher: view.Matcher(), digester: view.Digester(), mutex: platform.NewSemaphore(1)}
	}
	return *index
}

// movedReader reads the moved records of one signal from one segment.
type movedReader struct {
	entry *entry
	// idScan decodes only the columns that show whether a page can have a moved record.
	idScan, rowScan *scan.Scan
	buffer          *PageBuffer
	rows            []record.Row
}

func newMovedReader(e *entry, signal record.Signal, buffer *PageBuffer) *movedReader {
	return &movedReader{
		entry: e, buffer: buffer,
		idScan:  scan.New(e.file, &Selection{Signal: signal, Columns: segment.ColumnTraceID | segment.ColumnSpanIDs, OmitTime: true, OmitPosition: true}, nil, nil),
		rowScan: scan.New(e.file, &Selection{Signal: signal, Columns: segment.AllColumns | segment.ColumnOwners}, nil, nil),
	}
}

// scanTraces completes index, and visits the moved records in the pages that it has for traces.
func (r *movedReader) scanTraces(ctx context.Context, index *movedIndex, traces []record.TraceDigest, visit func([]record.Row, Range) error) error {
	set := r.entry.chain.set
	for isComplete := false; !isComplete; {
		if err := index.mutex.Acquire(ctx); err != nil {
			return err
		}
		err := r.indexNextPage(index)
		isComplete = len(index.unreadPages) == 0
		if index.mutex.Release(); err != nil {
			return set.checkReadError(r.entry, err)
		}
		if err := cmp.Or(ctx.Err(), visit(nil, r.entry.offsets)); err != nil {
			return err
		}
	}
	numbers, err := index.findPages(traces)
	if err != nil {
		// The next search builds the index again.
		set.mutex.Lock()
		defer set.mutex.Unlock()
		r.entry.movedIndexes = [2]*movedIndex{}
		return err
	}
	for _, number := range numbers {
		rows, err := r.readPage(number)
		if err != nil {
			return set.checkReadError(r.entry, err)
		}
		rows = slices.DeleteFunc(rows, func(row record.Row) bool {
			_, isSelected := slices.BinarySearchFunc(traces, index.digester.DigestTrace(&row.TraceID).Hash(), func(trace record.TraceDigest, hash uint64) int {
				return cmp.Compare(trace.Hash(), hash)
			})
			return !isSelected
		})
		if err := cmp.Or(ctx.Err(), visit(rows, r.entry.offsets)); err != nil {
			return err
		}
	}
	return nil
}

// indexNextPage adds the first unread page to index, if it has one. The caller holds index.mutex.
func (r *movedReader) indexNextPage(index *movedIndex) error {
	if !index.isListed {
		index.unreadPages = nil
		if err := r.idScan.ForEachPage(func(page scan.PageSummary) { index.unreadPages = append(index.unreadPages, page.Number) }); err != nil {
			return err
		}
		index.isListed = true
	}
	if len(index.unreadPages) == 0 {
		return nil
	}
	number := index.unreadPages[0]
	rows, err := r.readPage(number)
	if err != nil {
		return err
	}
	var keys []uint64
	var named []record.Owner
	for rowIndex := range rows {
		row := &rows[rowIndex]
		if named = index.matcher.AppendNamedSubjects(named[:0], row); len(named)+len(row.Owners) > 0 {
			keys = append(keys, index.digester.DigestTrace(&row.TraceID).Hash()&^math.MaxUint32|uint64(number))
		}
	}
	index.keys = append(index.keys, encoding.SortDistinct(keys)...)
	if index.unreadPages = index.unreadPages[1:]; len(index.unreadPages) == 0 {
		index.unreadPages = nil
	}
	if len(index.keys) >= maxMovedRunKeyCount || index.unreadPages == nil && len(index.keys) > 0 {
		index.runs, index.keys = append(index.runs, r.entry.chain.set.newMovedRun(r.entry, encoding.SortDistinct(index.keys))), nil
	}
	return nil
}

// readPage returns the moved records of the page with number, which are valid until the next call.
func (r *movedReader) readPage(number uint32) ([]record.Row, error) {
	rows, err := r.idScan.ReadPage(number, r.buffer)
	if err != nil || !slices.ContainsFunc(rows, func(row record.Row) bool {
		return row.TraceID == [16]byte{} || otlp.HasPlaceholderTraceID(&row) || otlp.HasTraceIDInHex(&row)
	}) {
		return nil, err
	}
	rows, err = r.rowScan.ReadPage(number, r.buffer)
	r.rows = r.rows[:0]
	for _, row := range rows {
		if traceID := otlp.ResolveTraceID(&row); traceID != row.TraceID && traceID != [16]byte{} {
			moveRecord(&row, traceID)
			r.rows = append(r.rows, row)
		}
	}
	return r.rows, err
}

// findPages returns the sorted numbers of the pages that may have a record of traces. x must be complete.
func (x *movedIndex) findPages(traces []record.TraceDigest) (numbers []uint32, err error) {
	for index := range x.runs {
		if numbers, err = x.runs[index].appendPages(numbers, traces); err != nil {
			return nil, err
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers), nil
}
