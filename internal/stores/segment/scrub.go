package segment

import (
	"slices"
	"sync"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
)

// Scrub plans the removal of the rows and exemplars that a Predicate matches from one File, and
// indexes the other rows under the subjects that its Change adds.
// At most one Scrub of a File may be in progress.
type Scrub struct {
	file   *File
	erased *filePredicate
	// pages holds the candidate pages that are not examined yet.
	pages []candidatePage
	// stamp, unless nil, is not in a patch yet.
	stamp *watermark.Stamp
}

// candidatePage has the extent of a page as of NewScrub.
type candidatePage struct {
	extent
	number uint32
	signal record.Signal
}

// NewScrub finds the pages that can hold a row that erased matches.
func (f *File) NewScrub(erased *Predicate) (*Scrub, error) {
	s := &Scrub{file: f, erased: bindPredicate(erased)}
	return s, f.withSharedLock(func() error {
		return f.forEachCandidatePage(s.erased, func(number uint32, entry *pageEntry) {
			s.pages = append(s.pages, candidatePage{entry.extent, number, entry.signal})
		})
	})
}

// CountPages returns the number of candidate pages that are not examined yet.
func (s *Scrub) CountPages() int { return len(s.pages) }

// RecordStamp makes the last patch of s store stamp in the header.
func (s *Scrub) RecordStamp(stamp watermark.Stamp) { s.stamp = &stamp }

// IsDone reports whether no patch is left to plan.
func (s *Scrub) IsDone() bool { return len(s.pages) == 0 && s.stamp == nil }

// PlanPatch examines at most maxPageCount further pages and returns the patch
// that scrubs them, or nil if nothing changes. The patch must be
// applied before the next call.
func (s *Scrub) PlanPatch(maxPageCount int) (*Patch, error) {
	planner := acquirePlanner(s.file)
	defer planner.release()
	count := min(maxPageCount, len(s.pages))
	recordsStamp := s.stamp != nil && count == len(s.pages)
	if recordsStamp {
		header := &planner.patch.header
		header.HasOutdatedNamings, header.Stamp = header.HasOutdatedNamings || s.stamp.Rules != header.Stamp.Rules, *s.stamp
	}
	err := s.file.withSharedLock(func() error {
		s.file.prefetchPages(s.pages[:count])
		for _, page := range s.pages[:count] {
			if err := planner.scrubPage(page.number, s.erased); err != nil {
				return err
			}
		}
		if len(planner.replaced) == 0 && !recordsStamp {
			return nil
		}
		return planner.updateDerivedData()
	})
	if err != nil {
		return nil, err
	}
	if s.pages = s.pages[count:]; recordsStamp {
		s.stamp = nil
	} else if len(planner.replaced) == 0 {
		return nil, nil
	}
	return planner.patch, nil
}

// replacedPage is the state of a page after the patch.
type replacedPage struct {
	entry pageEntry
	// symbolIDs holds the dictionary ID of each row.
	symbolIDs [symbolColumnCount][]uint64
}

// plan is the state of one patch in the making.
type plan struct {
	file     *File
	patch    *Patch
	replaced map[uint32]*replacedPage
	// obsoleteEntries holds the subject index entries that lose their last row, and
	// addedEntries those that get their first.
	obsoleteEntries, addedEntries []uint64
	// orphans holds the dictionary IDs that their pages of first use no longer use.
	orphans [symbolColumnCount][]uint32
	// isTimeBoundRemoved is true if a time bound in the header came from a removed row.
	isTimeBoundRemoved bool

	counts      *countReader
	removedRuns [len(record.Signals)][]countedRun
	// futureFingerprints has an element for each use that a subject of the time summary loses.
	futureFingerprints []uint64
	blankedResources   []uint32
	// countWrites holds the changed count blocks and time blocks.
	countWrites []write
}

// patchPlanner computes one Patch under the read lock.
type patchPlanner struct {
	plan
	page      page
	encoder   pageEncoder
	evaluator predicateEvaluator
	selected  []uint16
}

var plannerPool = sync.Pool{New: func() any { return new(patchPlanner) }}

func acquirePlanner(f *File) *patchPlanner {
	planner := plannerPool.Get().(*patchPlanner)
	planner.plan = plan{file: f, patch: &Patch{header: *f.Header()}, replaced: map[uint32]*replacedPage{}, counts: f.acquireCountReader()}
	return planner
}

func (n *patchPlanner) release() {
	n.counts.release()
	n.plan = plan{}
	plannerPool.Put(n)
}

func sortDistinct(values []uint64) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(values)))
}

// subtractSorted returns the elements of values that the sorted excluded lacks.
func subtractSorted(values, excluded []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(values), func(value uint64) bool {
		_, isExcluded := slices.BinarySearch(excluded, value)
		return isExcluded
	})
}

func (n *patchPlanner) scrubPage(number uint32, erased *filePredicate) error {
	p, e := &n.page, &n.encoder
	if err := n.file.loadPage(p, number, 0); err != nil {
		return err
	}
	n.selected = selectAll(n.selected, p)
	// filterRows edits the subjects and owners of the rows.
	futureSubjects, err := n.listFutureSubjects(n.selected)
	if err != nil {
		return err
	}
	retained, err := n.file.filterRows(&n.evaluator, p, n.selected, erased, false)
	isIntact := len(retained) == len(p.rows) && !n.evaluator.hasEditedRow
	if err != nil || isIntact && len(n.evaluator.added.rows) == 0 {
		return err
	}
	columns := everyColumn
	if len(retained) == 0 {
		columns = symbolColumns | columnSubjects | ColumnOwners
	}
	if err := n.file.decodePage(p, columns); err != nil {
		return err
	}
	storedSubjects := sortDistinct(appendOwnerFingerprints(slices.Clip(p.subjects), p.owners[:p.storedOwnerCount]))
	if !n.addSubjects(retained) && isIntact {
		return nil
	}
	e.reset(p.signal)
	e.entry.isVersion1 = p.entry.isVersion1
	for _, index := range retained {
		r := &p.rows[index]
		if p.signal == record.Links {
			e.addLink(&r.linkValues, p.getOwners(r))
			continue
		}
		for column, symbol := range r.symbols {
			encoder := &e.symbols[column]
			if symbol&inlineSymbol != 0 {
				e.addString(&encoder.inline, p.getSymbol(column, symbol))
				symbol = 0
			}
			encoder.ids = append(encoder.ids, uint64(symbol))
		}
		e.addRow(&p.table, r, p.getSubjectList(r))
	}
	replacement := &replacedPage{}
	n.replaced[number] = replacement
	for column := range e.symbols {
		replacement.symbolIDs[column] = slices.Clone(e.symbols[column].ids)
	}
	if err := n.findOrphans(number, retained); err != nil {
		return err
	}
	if p.signal != record.Links {
		if err := n.uncountRows(retained); err != nil {
			return err
		}
	}
	retainedSubjects := sortDistinct(e.appendFingerprints(nil))
	for _, fingerprint := range subtractSorted(storedSubjects, retainedSubjects) {
		n.obsoleteEntries = append(n.obsoleteEntries, fingerprint<<pageNumberBits|uint64(number))
	}
	for _, fingerprint := range subtractSorted(retainedSubjects, storedSubjects) {
		n.addedEntries = append(n.addedEntries, fingerprint<<pageNumberBits|uint64(number))
		n.patch.AddedFingerprints = append(n.patch.AddedFingerprints, fingerprint)
	}
	var frames []byte
	if e.getRowCount() > 0 {
		frames = e.finish()
		replacement.entry = e.entry
		replacement.entry.flags |= p.entry.flags & (flagNoFirstUse | flagUnclustered)
		// Version 1 sets this flag for fewer keys, and the header counts the pages that have it.
		replacement.entry.flags &^= flagServiceAttribute &^ p.entry.flags
	}
	patch, entry := n.patch, &replacement.entry
	if err := n.uncountFutureSubjects(futureSubjects, retained); err != nil {
		return err
	}
	entry.extent = patch.replaceExtent(p.entry.extent, frames)
	patch.replacePageEntry(number, entry)
	if p.entry.flags&^entry.flags&flagServiceAttribute != 0 {
		patch.header.Counts.ServiceAttributePageCounts[p.signal-1]--
	}

	removedCount, summary := len(p.rows)-e.getRowCount(), &patch.header.Signals[p.signal-1]
	patch.RemovedRowCount += removedCount
	summary.RowCount -= uint64(removedCount)
	// Thousands of link rows share each arrival time, so their bounds are not worth a pass over the page table.
	hasLostBound := p.entry.minTime == summary.MinTime && entry.minTime != summary.MinTime || p.entry.maxTime == summary.MaxTime && entry.maxTime != summary.MaxTime
	if hasLostBound && p.signal != record.Links || summary.RowCount == 0 {
		n.isTimeBoundRemoved = true
	}
	return nil
}

// findOrphans adds to n.orphans the dictionary IDs that have the loaded page as
// their first use and that none of its retained rows uses.
func (n *patchPlanner) findOrphans(number uint32, retained []uint16) error {
	p := &n.page
	if p.entry.flags&flagNoFirstUse != 0 {
		return nil
	}
	removed := n.listRemovedRows(retained)
	if err := n.file.decodeRows(p, symbolColumns, removed); err != nil {
		return err
	}
	for _, index := range removed {
		for column, id := range p.rows[index].symbols {
			if id&inlineSymbol != 0 || slices.Contains(n.replaced[number].symbolIDs[column], uint64(id)) {
				continue
			}
			block, err := n.file.loadDictionaryBlock(p.dictionaries[column], column, id/dictionaryBlockSize)
			if err != nil {
				return err
			}
			if block.firstUses[id%dictionaryBlockSize] == number {
				n.orphans[column] = append(n.orphans[column], id)
			}
		}
	}
	return nil
}

// markFirstUse clears flagNoFirstUse of a page that is replaced or loaded.
func (n *patchPlanner) markFirstUse(number uint32) {
	entry := &n.page.entry
	if replacement := n.replaced[number]; replacement != nil {
		entry = &replacement.entry
	}
	if entry.flags&flagNoFirstUse != 0 {
		entry.flags &^= flagNoFirstUse
		n.patch.replacePageEntry(number, entry)
	}
}

// updateDerivedData removes what derives only from removed rows from the subject
// index, the count index, the dictionaries and the header.
func (n *patchPlanner) updateDerivedData() error {
	reader := acquireBlockReader()
	defer releaseBlockReader(reader)
	for column := range symbolColumnCount {
		if err := n.updateDictionary(reader, column); err != nil {
			return err
		}
	}
	if err := n.updateCountIndex(); err != nil {
		return err
	}
	if err := n.updateSubjectIndex(reader); err != nil {
		return err
	}
	header := &n.patch.header
	if n.isTimeBoundRemoved {
		clear(header.Signals[:])
		err := n.file.forEachPageEntry(0, header.Pages.Count, func(number uint32, entry *pageEntry) {
			if replacement := n.replaced[number]; replacement != nil {
				entry = &replacement.entry
			}
			if entry.rowCount > 0 {
				header.Signals[entry.signal-1].addPage(number, entry)
			}
		})
		if err != nil {
			return err
		}
	}
	n.patch.overwrites = append(n.patch.overwrites, write{data: header.encodeFrame()})
	return nil
}

func (n *patchPlanner) updateSubjectIndex(reader *blockReader) error {
	index, obsolete, changed := n.patch.header.SubjectIndex, sortDistinct(n.obsoleteEntries), sortDistinct(slices.Concat(n.obsoleteEntries, n.addedEntries))
	if index.Count == 0 && len(changed) > 0 {
		return newCorruptionError("a page has subjects, but the subject index is empty")
	}
	var blocks []uint32
	for _, entry := range changed {
		blocks = append(blocks, findIndexBlock(entry>>pageNumberBits, index.Count))
	}
	blocks = slices.Compact(blocks)
	locations, err := n.file.prefetchBlocks(reader, index, blocks)
	if err != nil {
		return err
	}
	var updated []uint64
	for position, block := range blocks {
		payload, err := n.file.readBlockAt(reader, frameSubjectIndex, locations[position])
		if err != nil {
			return err
		}
		entries, err := reader.index.decodeBlock(payload)
		if err != nil {
			return err
		}
		firstObsolete := obsolete
		for updated = updated[:0]; len(changed) > 0 && findIndexBlock(changed[0]>>pageNumberBits, index.Count) == block; changed = changed[1:] {
			position, isStored := slices.BinarySearch(entries, changed[0])
			if updated, entries = append(updated, entries[:position]...), entries[position:]; isStored {
				entries = entries[1:]
			}
			if len(obsolete) > 0 && obsolete[0] == changed[0] {
				obsolete = obsolete[1:]
			} else {
				updated = append(updated, changed[0])
			}
		}
		updated = append(updated, entries...)
		n.addRemovedFingerprints(firstObsolete[:len(firstObsolete)-len(obsolete)], updated)
		n.encoder.frame = reader.index.appendBlock(n.encoder.frame[:0], frameSubjectIndex, updated, 0)
		n.patch.replaceBlock(index, block, locations[position], n.encoder.frame)
	}
	return nil
}

// addRemovedFingerprints reports each fingerprint of the sorted obsolete entries that their updated block lacks.
func (n *patchPlanner) addRemovedFingerprints(obsolete, updated []uint64) {
	for index, entry := range obsolete {
		fingerprint := entry >> pageNumberBits
		position, _ := slices.BinarySearch(updated, fingerprint<<pageNumberBits)
		isListed := position < len(updated) && updated[position]>>pageNumberBits == fingerprint
		if !isListed && (index == 0 || obsolete[index-1]>>pageNumberBits != fingerprint) {
			n.patch.RemovedFingerprints = append(n.patch.RemovedFingerprints, fingerprint)
		}
	}
}

// updateDictionary gives each orphan a new first use, or blanks it if no page uses it.
func (n *patchPlanner) updateDictionary(reader *blockReader, column int) error {
	if len(n.orphans[column]) == 0 {
		return nil
	}
	current, blocks := n.file.getDictionary(column), n.patch.header.Dictionaries[column]
	// changed holds a copy of each block with an orphan.
	changed := make([]*dictionaryBlock, len(current.blocks))
	isOrphan := make([]bool, current.getIDLimit())
	orphanCount, ranges := 0, []span(nil)
	for _, id := range n.orphans[column] {
		block := id / dictionaryBlockSize
		if changed[block] == nil {
			loaded, err := n.file.loadDictionaryBlock(current, column, block)
			if err != nil {
				return err
			}
			changed[block] = new(*loaded)
			changed[block].gaps = slices.Clone(loaded.gaps)
		}
		if !isOrphan[id] {
			isOrphan[id], orphanCount, ranges = true, orphanCount+1, changed[block].appendUseRanges(ranges, id%dictionaryBlockSize)
		}
	}
	for number := range n.file.Header().listDataPages(ranges) {
		if orphanCount == 0 {
			break
		}
		ids, err := n.readSymbolIDs(number, column)
		if err != nil {
			return err
		}
		for _, id := range ids {
			if id < uint64(len(isOrphan)) && isOrphan[id] {
				changed[id/dictionaryBlockSize].firstUses[id%dictionaryBlockSize], isOrphan[id] = number, false
				orphanCount--
				n.markFirstUse(number)
			}
		}
	}
	for block, entries := range changed {
		if entries == nil {
			continue
		}
		n.removeBlockEntries(column, uint32(block), entries, isOrphan[block*dictionaryBlockSize:])
		var values stringList
		for index := range entries.count {
			value := entries.get(uint32(index))
			if id := uint32(block*dictionaryBlockSize + index); isOrphan[id] {
				switch column {
				case symbolResource:
					n.blankedResources = append(n.blankedResources, id)
				case symbolScope:
					n.uncountFutureTokens(column, value)
				}
				if value, entries.firstUses[index] = nil, 0; len(entries.gaps) > 0 {
					entries.gaps[index] = useGaps{}
				}
			}
			values.add(value)
		}
		location, err := n.file.readBlockEntry(reader, blocks, uint32(block))
		if err != nil {
			return err
		}
		frame := reader.columns.appendDictionaryBlock(nil, column, block, values.text, values.spans, entries.firstUses[:entries.count], entries.gaps)
		n.patch.replaceBlock(blocks, uint32(block), location, frame)
	}
	return nil
}

// readSymbolIDs returns the dictionary ID of each row of a page as of after the patch.
func (n *patchPlanner) readSymbolIDs(number uint32, column int) ([]uint64, error) {
	if replacement := n.replaced[number]; replacement != nil {
		return replacement.symbolIDs[column], nil
	}
	if err := n.file.loadPage(&n.page, number, 0); err != nil || n.page.signal == record.Links {
		return nil, err
	}
	d := codec.Decoder{Data: n.page.columns[column]}
	ids := n.page.readByRow(&d)
	if d.Failed {
		return nil, newCorruptionError("invalid column %d in page %d", column, number)
	}
	return ids, nil
}
