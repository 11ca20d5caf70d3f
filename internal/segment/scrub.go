package segment

import (
	"maps"
	"slices"

	"github.com/torvik/tombline/internal/record"
)

// Scrub plans the removal of the rows that a Predicate matches from one File.
// At most one Scrub of a File may be in progress.
type Scrub struct {
	file   *File
	erased *Predicate
	// pages holds the candidate pages that are not examined yet.
	pages []uint32
}

// NewScrub finds the pages that can hold a row that erased matches.
func (f *File) NewScrub(erased *Predicate) (*Scrub, error) {
	s := &Scrub{file: f, erased: erased}
	return s, f.withSharedLock(func() error {
		return f.forEachCandidatePage(erased, func(number uint32, _ *pageEntry) { s.pages = append(s.pages, number) })
	})
}

// IsDone reports whether every candidate page is examined.
func (s *Scrub) IsDone() bool { return len(s.pages) == 0 }

// PlanPatch examines at most maxPageCount further pages and returns the patch
// that removes their matching rows, or nil if there are none. The patch must be
// applied before the next call.
func (s *Scrub) PlanPatch(maxPageCount int) (*Patch, error) {
	planner := &patchPlanner{file: s.file, patch: &Patch{header: *s.file.Header()}, replaced: map[uint32]*replacedPage{}}
	count := min(maxPageCount, len(s.pages))
	err := s.file.withSharedLock(func() error {
		for _, number := range s.pages[:count] {
			if err := planner.scrubPage(number, s.erased); err != nil {
				return err
			}
		}
		if len(planner.replaced) == 0 {
			return nil
		}
		return planner.updateDerivedData()
	})
	if err != nil {
		return nil, err
	}
	if s.pages = s.pages[count:]; len(planner.replaced) == 0 {
		return nil, nil
	}
	return planner.patch, nil
}

// replacedPage is the state of a page after the patch.
type replacedPage struct {
	entry pageEntry
	// symbolIDs holds the sorted dictionary IDs that the page uses.
	symbolIDs [symbolColumnCount][]uint64
}

// patchPlanner computes one Patch under the read lock.
type patchPlanner struct {
	file     *File
	patch    *Patch
	replaced map[uint32]*replacedPage
	// obsoleteEntries holds the subject index entries that lose their last row.
	obsoleteEntries []uint64
	// isTimeBoundRemoved is true if a time bound in the header came from a removed row.
	isTimeBoundRemoved bool

	page      page
	encoder   pageEncoder
	evaluator predicateEvaluator
	selected  []uint16
}

func sortDistinct(values []uint64) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(values)))
}

func (n *patchPlanner) scrubPage(number uint32, erased *Predicate) error {
	p, e := &n.page, &n.encoder
	if err := n.file.loadPage(p, number, 0); err != nil {
		return err
	}
	n.selected = selectAll(n.selected, p)
	retained, err := n.file.filterRows(&n.evaluator, p, n.selected, erased, false)
	if err != nil || len(retained) == len(p.rows) {
		return err
	}
	e.reset(p.signal)
	for _, index := range retained {
		r := &p.rows[index]
		for column, symbol := range r.symbols {
			if symbol&inlineSymbol != 0 {
				e.addSymbol(column, 0, &p.table, symbol)
			} else {
				e.addSymbol(column, symbol, &p.table, symbol)
			}
		}
		e.addRow(&p.table, r)
	}
	replacement := &replacedPage{}
	n.replaced[number] = replacement
	for column := range e.symbols {
		replacement.symbolIDs[column] = sortDistinct(e.symbols[column].ids)
	}
	retainedSubjects := sortDistinct(e.subjects)
	for _, fingerprint := range sortDistinct(p.subjects) {
		if _, isRetained := slices.BinarySearch(retainedSubjects, fingerprint); !isRetained {
			n.obsoleteEntries = append(n.obsoleteEntries, fingerprint<<pageNumberBits|uint64(number))
		}
	}
	var frames []byte
	if len(retained) > 0 {
		frames = e.finish()
		replacement.entry = e.entry
	}
	patch, entry := n.patch, &replacement.entry
	entry.extent = patch.replaceExtent(p.entry.extent, frames)
	offset := patch.header.Pages.getEntryOffset(number, pageEntryBytes)
	patch.overwrites = append(patch.overwrites, write{offset: offset, data: appendPageEntry(nil, entry, offset)})

	removedCount, summary := len(p.rows)-len(retained), &patch.header.Signals[p.signal-1]
	patch.RemovedRowCount += removedCount
	summary.RowCount -= uint64(removedCount)
	if p.entry.minTime == summary.MinTime && entry.minTime != summary.MinTime || p.entry.maxTime == summary.MaxTime && entry.maxTime != summary.MaxTime || summary.RowCount == 0 {
		n.isTimeBoundRemoved = true
	}
	return nil
}

// updateDerivedData removes what derives only from removed rows from the subject
// index, the dictionaries and the header.
func (n *patchPlanner) updateDerivedData() error {
	reader := acquireBlockReader()
	defer releaseBlockReader(reader)
	if err := n.updateSubjectIndex(reader); err != nil {
		return err
	}
	for column := range symbolColumnCount {
		if err := n.updateDictionary(reader, column); err != nil {
			return err
		}
	}
	header := &n.patch.header
	if n.isTimeBoundRemoved {
		header.Signals = [len(record.Signals)]SignalSummary{}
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
	n.patch.overwrites = append(n.patch.overwrites, write{data: encodeFixedFrame(frameHeader, header)})
	return nil
}

func (n *patchPlanner) updateSubjectIndex(reader *blockReader) error {
	index, obsolete := n.patch.header.SubjectIndex, sortDistinct(n.obsoleteEntries)
	if index.Count == 0 && len(obsolete) > 0 {
		return newCorruptionError("a page has subjects, but the subject index is empty")
	}
	for remaining := obsolete; len(remaining) > 0; {
		block := findIndexBlock(remaining[0]>>pageNumberBits, index.Count)
		for len(remaining) > 0 && findIndexBlock(remaining[0]>>pageNumberBits, index.Count) == block {
			remaining = remaining[1:]
		}
		entries, location, err := n.file.readIndexBlock(reader, index, frameSubjectIndex, block)
		if err != nil {
			return err
		}
		entries = slices.DeleteFunc(entries, func(entry uint64) bool {
			_, isObsolete := slices.BinarySearch(obsolete, entry)
			return isObsolete
		})
		n.patch.replaceBlock(index, block, location, reader.index.appendBlock(nil, frameSubjectIndex, entries, 0))
	}
	return nil
}

// updateDictionary gives each entry that its witness page no longer uses a new
// witness, and blanks it if no page uses it.
func (n *patchPlanner) updateDictionary(reader *blockReader, column int) error {
	current, err := n.file.getDictionary(column)
	if err != nil {
		return err
	}
	orphans := map[uint64]bool{}
	firstPage := n.patch.header.Pages.Count
	for id, witness := range current.witnesses {
		if replacement := n.replaced[uint32(witness)]; replacement != nil && current.spans[id].length() > 0 {
			if _, isUsed := slices.BinarySearch(replacement.symbolIDs[column], uint64(id)); !isUsed {
				orphans[uint64(id)], firstPage = true, min(firstPage, uint32(witness))
			}
		}
	}
	if len(orphans) == 0 {
		return nil
	}
	changedIDs, witnesses := slices.Sorted(maps.Keys(orphans)), slices.Clone(current.witnesses)
	if err := n.findWitnesses(column, firstPage, orphans, witnesses); err != nil {
		return err
	}
	blocks := n.patch.header.Dictionaries[column]
	for block := range blocks.Count {
		first, end := current.blockStarts[block], current.blockStarts[block+1]
		if index, _ := slices.BinarySearch(changedIDs, uint64(first)); index == len(changedIDs) || changedIDs[index] >= uint64(end) {
			continue
		}
		var values stringList
		for id := first; id < end; id++ {
			start := uint32(len(values.text))
			if orphans[uint64(id)] {
				witnesses[id] = 0
			} else {
				values.text = append(values.text, current.get(id)...)
			}
			values.spans = append(values.spans, span{start, uint32(len(values.text))})
		}
		location, err := n.file.readBlockEntry(reader, blocks, block)
		if err != nil {
			return err
		}
		n.patch.replaceBlock(blocks, block, location, reader.columns.appendDictionaryBlock(nil, column, int(first), values.text, values.spans, witnesses[first:end]))
	}
	return nil
}

// findWitnesses searches the pages from firstPage on for the IDs in orphans. It
// moves each ID that it finds from orphans to witnesses.
func (n *patchPlanner) findWitnesses(column int, firstPage uint32, orphans map[uint64]bool, witnesses []uint64) error {
	p := &n.page
	isOrphan := make([]bool, len(witnesses))
	for id := range orphans {
		isOrphan[id] = true
	}
	for number := firstPage; number < n.patch.header.Pages.Count && len(orphans) > 0; number++ {
		var ids []uint64
		if replacement := n.replaced[number]; replacement != nil {
			ids = replacement.symbolIDs[column]
		} else {
			if err := n.file.loadPage(p, number, 0); err != nil {
				return err
			}
			d := decoder{data: p.columns[column]}
			if ids = p.readByRow(&d); d.failed {
				return newCorruptionError("invalid column %d in page %d", column, number)
			}
		}
		for _, id := range ids {
			if id < uint64(len(isOrphan)) && isOrphan[id] {
				witnesses[id], isOrphan[id] = uint64(number), false
				delete(orphans, id)
			}
		}
	}
	return nil
}
