package scrub

import (
	"slices"
	"sync"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/index/countindex"
	"github.com/torvik/tombline/internal/stores/segment/index/hashindex"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

// replacedPage is the state of a page after the patch.
type replacedPage struct {
	entry page.Entry
	// symbolIDs holds the dictionary ID of each row.
	symbolIDs [page.SymbolColumnCount][]uint64
}

// plan is the state of one patch in the making.
type plan struct {
	file     *segment.File
	patch    *segment.Patch
	replaced map[uint32]*replacedPage
	// obsoleteEntries holds the subject index entries that lose their last row, and
	// addedEntries those that get their first.
	obsoleteEntries, addedEntries []uint64
	// orphans holds the dictionary IDs that their pages of first use no longer use.
	orphans [page.SymbolColumnCount][]uint32
	// isTimeBoundRemoved is true if a time bound in the header came from a removed row.
	isTimeBoundRemoved bool

	counts countindex.Updater
}

// patchPlanner computes one Patch under the read lock.
type patchPlanner struct {
	plan
	page      page.Page
	encoder   page.Encoder
	evaluator match.Evaluator
	selected  []uint16
}

var plannerPool = sync.Pool{New: func() any { return new(patchPlanner) }}

func acquirePlanner(f *segment.File) *patchPlanner {
	planner := plannerPool.Get().(*patchPlanner)
	planner.plan = plan{file: f, patch: &segment.Patch{Header: *f.Header()}, replaced: map[uint32]*replacedPage{}}
	planner.counts = countindex.NewCountUpdater(f, planner.patch, &planner.page)
	return planner
}

func (n *patchPlanner) release() {
	n.counts.Release()
	n.plan = plan{}
	plannerPool.Put(n)
}

func (n *patchPlanner) scrubPage(number uint32, erased *match.FilePredicate) error {
	p, e := &n.page, &n.encoder
	p.Codec.HasReadHuffman = false
	if err := n.file.LoadPage(p, number, 0); err != nil {
		return err
	}
	n.selected = page.SelectAll(n.selected, p)
	// segmenttest.FilterRows edits the subjects and owners of the rows.
	futureSubjects, err := n.counts.ListFutureSubjects(n.selected)
	if err != nil {
		return err
	}
	retained, err := match.FilterRows(n.file, &n.evaluator, p, n.selected, erased, false)
	isIntact := len(retained) == len(p.Rows) && !n.evaluator.HasEditedRow
	if err != nil || isIntact && len(n.evaluator.Added.Rows) == 0 {
		return err
	}
	filterExtent, err := n.file.Header().LocateFilters(p)
	if err != nil {
		return err
	} else if filterExtent.Length > 0 {
		// The write of a part of a disk page would otherwise wait for its read.
		n.file.Frames.Prefetch(filterExtent.Offset, int64(filterExtent.Length))
	}
	columns := page.EveryColumn
	if len(retained) == 0 {
		columns = page.SymbolColumns | page.ColumnSubjects | page.ColumnOwners
	}
	if err := n.file.DecodePage(p, columns); err != nil {
		return err
	}
	storedSubjects := encoding.SortDistinct(page.AppendOwnerFingerprints(slices.Clip(p.Subjects), p.Owners[:p.StoredOwnerCount]))
	if !n.updateSubjects(retained) && isIntact {
		return nil
	}
	e.Reset(p.Signal)
	// A page without Huffman coding does not gain from it, or is soon encoded again.
	e.Entry.IsVersion1, e.Codec.OmitsHuffman = p.Entry.IsVersion1, !p.Codec.HasReadHuffman
	for _, index := range retained {
		r := &p.Rows[index]
		if p.Signal == record.Links {
			e.AddLink(&r.LinkValues, p.GetOwners(r))
			continue
		}
		for column, symbol := range r.Symbols {
			encoder := &e.Symbols[column]
			if symbol&page.InlineSymbol != 0 {
				e.AddString(&encoder.Inline, p.GetSymbol(column, symbol))
				symbol = 0
			}
			encoder.IDs = append(encoder.IDs, uint64(symbol))
		}
		e.AddRow(&p.Table, r, p.GetSubjectList(r))
	}
	replacement := &replacedPage{}
	n.replaced[number] = replacement
	for column := range e.Symbols {
		replacement.symbolIDs[column] = slices.Clone(e.Symbols[column].IDs)
	}
	if err := n.findOrphans(number, retained); err != nil {
		return err
	}
	if p.Signal != record.Links {
		if err := n.counts.UncountRows(retained); err != nil {
			return err
		}
	}
	retainedSubjects := encoding.SortDistinct(e.AppendFingerprints(nil))
	for _, fingerprint := range encoding.SubtractSorted(storedSubjects, retainedSubjects) {
		n.obsoleteEntries = append(n.obsoleteEntries, fingerprint<<page.NumberBits|uint64(number))
	}
	for _, fingerprint := range encoding.SubtractSorted(retainedSubjects, storedSubjects) {
		n.addedEntries = append(n.addedEntries, fingerprint<<page.NumberBits|uint64(number))
		n.patch.AddedFingerprints = append(n.patch.AddedFingerprints, fingerprint)
	}
	var frames []byte
	if e.AddsValueFilters, e.FilterSlot = filterExtent.Length > 0, p.GetFilterReference(); e.GetRowCount() > 0 {
		frames = e.Finish()
		replacement.entry = e.Entry
		replacement.entry.Flags |= p.Entry.Flags & (page.FlagNoFirstUse | page.FlagUnclustered)
		// Version 1 sets this flag for fewer keys, and the header counts the pages that have it.
		replacement.entry.Flags &^= page.FlagServiceAttribute &^ p.Entry.Flags
	}
	patch, entry := n.patch, &replacement.entry
	if err := n.counts.UncountFutureSubjects(futureSubjects, retained); err != nil {
		return err
	}
	entry.Extent = patch.ReplaceExtent(p.Entry.Extent, frames)
	if patch.ReplacePageEntry(number, entry); e.AddsValueFilters {
		patch.ReplaceExtent(filterExtent, e.AppendFilterFrame(nil, number, entry.Offset))
	}
	if p.Entry.Flags&^entry.Flags&page.FlagServiceAttribute != 0 {
		patch.Header.Counts.ServiceAttributePageCounts[p.Signal-1]--
	}

	removedCount, summary := len(p.Rows)-e.GetRowCount(), &patch.Header.Signals[p.Signal-1]
	patch.RemovedRowCount += removedCount
	summary.RowCount -= uint64(removedCount)
	// Thousands of link rows share each arrival time, so their bounds are not worth a pass over the page table.
	hasLostBound := p.Entry.MinTime == summary.MinTime && entry.MinTime != summary.MinTime || p.Entry.MaxTime == summary.MaxTime && entry.MaxTime != summary.MaxTime
	if hasLostBound && p.Signal != record.Links || summary.RowCount == 0 {
		n.isTimeBoundRemoved = true
	}
	return nil
}

// updateDerivedData removes what derives only from removed rows from the subject
// index, the count index, the dictionaries and the header.
func (n *patchPlanner) updateDerivedData() error {
	reader := segment.AcquireBlockReader()
	defer segment.ReleaseBlockReader(reader)
	for column := range page.SymbolColumnCount {
		if err := n.updateDictionary(reader, column); err != nil {
			return err
		}
	}
	if err := n.counts.Finish(); err != nil {
		return err
	}
	if err := hashindex.UpdateSubjectIndex(n.file, n.patch, n.obsoleteEntries, n.addedEntries); err != nil {
		return err
	}
	header := &n.patch.Header
	if n.isTimeBoundRemoved {
		clear(header.Signals[:])
		err := n.file.ForEachPageEntry(0, header.Pages.Count, func(number uint32, entry *page.Entry) {
			if replacement := n.replaced[number]; replacement != nil {
				entry = &replacement.entry
			}
			if entry.RowCount > 0 {
				header.Signals[entry.Signal-1].AddPage(number, entry)
			}
		})
		if err != nil {
			return err
		}
	}
	n.patch.Overwrites = append(n.patch.Overwrites, frame.Write{Data: header.EncodeFrame()})
	return nil
}
