package build

import (
	"fmt"
	"math"
	"slices"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/index/hashindex"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

const (
	// mergePrefetchRowCount is a little above the usual number of rows of one subject in one input.
	mergePrefetchRowCount = 6
	// copyColumns and the symbols are what the indexes need of a copied page.
	copyColumns = page.ColumnTime | page.ColumnStatus | page.ColumnSubjects | page.ColumnOwners
)

// InputError is an error in reading one input of a merge.
type InputError struct {
	// Index is the index of the input.
	Index int
	Err   error
}

func (e *InputError) Error() string { return fmt.Sprintf("merge input %d: %v", e.Index, e.Err) }

func (e *InputError) Unwrap() error { return e.Err }

// mergeInput reads the pages of one input.
type mergeInput struct {
	file  *segment.File
	index int
	page  page.Page
	// filters are those of page, in filterBuffer.
	filters      page.ValueFilters
	filterBuffer []byte
	// tables is Writer.symbols.
	tables *[page.SymbolColumnCount]symbolTable
	// scratch is shared by the inputs, so that it stays in the CPU cache.
	scratch *page.DecodeScratch
	// symbols maps the dictionary IDs of file to the symbols of the Writer, or to UnloadedSymbol.
	symbols [page.SymbolColumnCount][]uint32
	// blocks, which the inputs share, caches the dictionary blocks with an UnloadedSymbol.
	blocks *segment.LRUCache
	// The pages without and with clustering keys that are not read yet, by signal.
	anonymousPages, subjectPages [len(record.StoredSignals)][]uint32

	// pendingPages holds those of one of these lists during mergePages.
	pendingPages []uint32

	// rowIndex is the next row of page, and key its clustering fingerprint.
	rowIndex int
	key      uint64
	keys     []uint64
	// attributeIndex is the first attribute of the next row.
	attributeIndex uint32
}

func (in *mergeInput) listPages() error {
	f := in.file
	err := f.WithSharedLock(func() error {
		return f.ForEachPageEntry(0, f.Header().Pages.Count, func(number uint32, entry *page.Entry) {
			pages := &in.anonymousPages[entry.Signal-1]
			if entry.Flags&page.FlagHasSubjects != 0 || entry.Signal == record.Links {
				pages = &in.subjectPages[entry.Signal-1]
			}
			*pages = append(*pages, number)
		})
	})
	return in.wrapError(err)
}

func (in *mergeInput) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return &InputError{Index: in.index, Err: err}
}

// readPage decodes the symbols and columns of a page, and translates the symbols
// to those of the Writer.
func (in *mergeInput) readPage(number uint32, columns page.Columns) error {
	p := &in.page
	// A scrub blanks the dictionary entries of the rows that it removes, so one lock covers the page and its entries.
	return in.wrapError(in.file.WithSharedLock(func() (err error) {
		if err := in.file.LoadPage(p, number, page.EveryColumn); err != nil || len(p.Rows) == 0 {
			return err
		}
		if err := in.decodeColumns(columns | page.SymbolColumns); err != nil || p.Signal == record.Links {
			return err
		}
		if in.filters, err = in.file.ReadFilters(p, &in.filterBuffer); err != nil {
			return err
		}
		return in.translateSymbols()
	}))
}

func (in *mergeInput) decodeColumns(columns page.Columns) error {
	p := &in.page
	p.DecodeScratch, *in.scratch = *in.scratch, p.DecodeScratch
	err := p.Decode(columns)
	p.DecodeScratch, *in.scratch = *in.scratch, p.DecodeScratch
	return err
}

// advance moves to the next of in.pendingPages if the current one is consumed, and
// reports whether a row is left. It decodes only what a copy of that page needs.
func (in *mergeInput) advance(computeKeys func(*mergeInput)) (bool, error) {
	for pages := &in.pendingPages; in.rowIndex == len(in.page.Rows); *pages = (*pages)[1:] {
		if len(*pages) == 0 {
			return false, nil
		}
		if err := in.readPage((*pages)[0], copyColumns|page.ColumnTraceID); err != nil {
			return false, err
		}
		in.rowIndex, in.attributeIndex = 0, 0
		computeKeys(in)
	}
	in.key = in.keys[in.rowIndex]
	return true, nil
}

// computeKeys sets the clustering key of each row of the page. A row without
// one takes the key of its trace, or else of the row before it. So does every row
// of an unclustered page, where one high key would hold back the rest of the input.
func (in *mergeInput) computeKeys() {
	p := &in.page
	in.keys = encoding.Resize(in.keys, len(p.Rows))
	key, unassigned := in.key, 0
	for index := range p.Rows {
		r := &p.Rows[index]
		if p.Signal == record.Links {
			in.keys[index] = page.FingerprintTrace(page.GetDigestHash(r.TraceID), 0)
			continue
		}
		if index > 0 && r.TraceID != p.Rows[index-1].TraceID {
			unassigned = index
		}
		if ownKey, hasKey := p.FindClusteringKey(r); hasKey && p.Entry.Flags&page.FlagUnclustered == 0 {
			key = ownKey
			for ; unassigned < index; unassigned++ {
				in.keys[unassigned] = key
			}
			unassigned = index + 1
		}
		in.keys[index] = key
	}
}

func (in *mergeInput) hasOneKey() bool {
	return in.page.Entry.Flags&page.FlagUnclustered == 0 && !slices.ContainsFunc(in.keys, func(key uint64) bool { return key != in.keys[0] })
}

// tournament is a binary tree of minima that orders the inputs by their next key, then
// by age. Unlike a heap, it takes no unpredictable branch. Its second half holds the leaves.
type tournament []uint64

// exhaustedLeaf is the leaf of an input without rows.
const exhaustedLeaf = math.MaxUint64

// setKey sets the next key of the input with index.
func (t tournament) setKey(index int, key uint64) {
	t.setLeaf(index, key<<page.NumberBits|uint64(index))
}

func (t tournament) setLeaf(index int, leaf uint64) {
	for position := len(t)/2 + index; position > 0; position /= 2 {
		t[position], leaf = leaf, min(leaf, t[position^1])
	}
}

// getWinner returns the index of the input with the lowest key, or -1 if all are exhausted.
func (t tournament) getWinner() int {
	if len(t) == 0 || t[1] == exhaustedLeaf {
		return -1
	}
	return int(t[1] % (1 << page.NumberBits))
}

// prefetchRows loads the next rows of the page and their attributes.
func (in *mergeInput) prefetchRows() {
	rows := in.page.Rows[in.rowIndex:min(in.rowIndex+mergePrefetchRowCount, len(in.page.Rows))]
	attributes := in.page.Attributes[in.attributeIndex:]
	encoding.PrefetchElements(rows)
	encoding.PrefetchElements(attributes[:min(len(attributes), 4*mergePrefetchRowCount)])
}

// EstimateMergeBytes returns the memory that the indexes of a merge take for the rows of this segment.
func EstimateMergeBytes(h *segment.Header) int64 {
	// A row other than a link row also has a share of a counted run and of a PageContent.
	const entryBytes, dataRowBytes = 8, 4
	entryCount := int64(h.SubjectIndex.Count+h.TraceIndex.Count+h.LinkIndex.Count) * hashindex.IndexBlockEntryCount
	return int64(h.Filters[0].Count) + int64(h.Filters[1].Count) + entryBytes*entryCount + dataRowBytes*(h.RowCount()-int64(h.Signals[record.Links-1].RowCount))
}

// AddFiles writes the rows of files, which are in offset order and indexed under
// the same rules. No patch may add subjects to them meanwhile. It holds one page of each
// file and the union of their dictionaries in memory.
// An error in reading a file is an *InputError.
func (w *Writer) AddFiles(files []*segment.File) error {
	inputs, scratch := make([]*mergeInput, len(files)), new(page.DecodeScratch)
	var rowCount int64
	for index, file := range files {
		rowCount += file.Header().RowCount()
		w.header.HasOutdatedNamings = w.header.HasOutdatedNamings || file.Header().HasOutdatedNamings
		inputs[index] = &mergeInput{file: file, index: index, tables: &w.symbols, scratch: scratch}
		if err := inputs[index].listPages(); err != nil {
			return err
		}
	}
	w.expectRows(rowCount)
	if err := w.internDictionaries(inputs); err != nil {
		return err
	}
	for _, signal := range record.Signals {
		if err := w.mergeAnonymousPages(inputs, signal); err != nil {
			return err
		}
		w.flushPage()
		if err := w.mergeSubjectPages(inputs, signal, w.addRow); err != nil {
			return err
		}
		w.flushPage()
	}
	return w.mergeLinks(inputs)
}

// mergeAnonymousPages writes the pages without named subjects.
func (w *Writer) mergeAnonymousPages(inputs []*mergeInput, signal record.Signal) error {
	for _, in := range inputs {
		if signal == record.Metrics {
			in.pendingPages = in.anonymousPages[signal-1]
		} else if err := w.addAnonymousPages(in, signal); err != nil {
			return err
		}
	}
	if signal != record.Metrics {
		return nil
	}
	return w.mergePages(inputs, signal, w.computeSeriesKeys, w.addRow)
}

// addAnonymousPages concatenates the pages without named subjects.
func (w *Writer) addAnonymousPages(in *mergeInput, signal record.Signal) error {
	p := &in.page
	for _, number := range in.anonymousPages[signal-1] {
		if err := in.readPage(number, copyColumns); err != nil || w.output.Err != nil {
			return err
		}
		if len(p.Rows) == 0 {
			continue
		}
		if w.canCopyPage(p) {
			w.copyPage(p, &in.filters)
			continue
		}
		if err := in.decodeColumns(page.EveryColumn); err != nil {
			return in.wrapError(err)
		}
		for index := range p.Rows {
			w.addRow(&p.Table, &p.Rows[index], 0)
		}
		w.encoder.FlushStrings()
	}
	return nil
}

// addRow appends r, whose clustering fingerprint is key.
func (w *Writer) addRow(t *page.Table, r *page.Row, key uint64) {
	w.beginRow(t.Signal, &r.RowValues, key)
	w.encoder.AddRow(t, r, w.addSymbols(&r.Symbols, &t.InlineSymbols, t.GetSubjectList(r)))
	if ownKey, hasKey := t.FindClusteringKey(r); hasKey && ownKey != key {
		w.encoder.Entry.Flags |= page.FlagUnclustered
	}
}

// canCopyPage reports whether p is at least half full, and has an entry that is valid in the output.
func (w *Writer) canCopyPage(p *page.Page) bool {
	// The page.FlagServiceAttribute of data points covers fewer keys in version 1.
	hasCurrentFlags := !p.Entry.IsVersion1 || p.Signal != record.Metrics
	return hasCurrentFlags && p.Signal != record.Links && max(int(p.Entry.Length), page.EstimatedRowBytes*len(p.Rows)) >= w.options.PageBytes/2
}

// copyPage writes p, whose copyColumns are decoded. Every column except the symbols and the mentions stays as stored.
func (w *Writer) copyPage(p *page.Page, filters *page.ValueFilters) {
	w.flushPage()
	e := &w.encoder
	for index := range p.Rows {
		r := &p.Rows[index]
		subjects := w.addSymbols(&r.Symbols, &p.InlineSymbols, p.GetSubjectList(r))
		e.Values[page.ValueTime][index], e.Values[page.ValueStatus][index] = r.Time, uint64(uint32(r.Status))
		e.Values[page.ValueSubjectCode][index] = e.AddSubjects(subjects.GetNamed())
		e.Mentions.AddRow(subjects.GetMentions())
		e.Owners.AddRow(p.GetOwners(r))
	}
	e.RowCount = len(p.Rows)
	e.FlushStrings()
	w.counts.AddPage(len(w.pages), p.Signal, e)
	columns := p.Columns
	if e.Entry = p.Entry; p.Entry.IsVersion1 {
		e.Entry.Filter, e.Entry.IsVersion1 = page.FullNestedKeyFilter, false
	}
	e.EncodeColumns(&columns, page.SymbolColumnCount)
	e.Literals = e.Mentions.AppendColumn(e.Literals[:0])
	columns[page.StoredMentions] = e.Literals
	w.assignFilterSlot()
	w.writePage(e.AssembleFrames(&columns, filters), p.GetStoredTraceIDs())
}

// mergeSubjectPages is mergePages for the pages with signal that have clustering keys.
func (w *Writer) mergeSubjectPages(inputs []*mergeInput, signal record.Signal, addRow func(t *page.Table, r *page.Row, key uint64)) error {
	for _, in := range inputs {
		in.pendingPages = in.subjectPages[signal-1]
	}
	return w.mergePages(inputs, signal, (*mergeInput).computeKeys, addRow)
}

// mergePages writes the rows of the pendingPages in the order of their keys. No row of another input
// belongs within a page with only one key, so it copies such a page, and calls addRow for all other rows.
func (w *Writer) mergePages(inputs []*mergeInput, signal record.Signal, computeKeys func(*mergeInput), addRow func(t *page.Table, r *page.Row, key uint64)) error {
	pending := make(tournament, 2*len(inputs))
	advance := func(in *mergeInput) error {
		hasRow, err := in.advance(computeKeys)
		if hasRow {
			pending.setKey(in.index, in.key)
		} else {
			pending.setLeaf(in.index, exhaustedLeaf)
		}
		return err
	}
	for _, in := range inputs {
		in.rowIndex, in.key = len(in.page.Rows), 0
		if err := advance(in); err != nil {
			return err
		}
	}
	for pending.getWinner() >= 0 && w.output.Err == nil {
		in := inputs[pending.getWinner()]
		first, key := in.rowIndex, in.key
		if first == 0 && in.hasOneKey() && w.canCopyPage(&in.page) {
			w.copyPage(&in.page, &in.filters)
			in.rowIndex = len(in.keys)
			if err := advance(in); err != nil {
				return err
			}
			continue
		}
		if first == 0 {
			if err := in.decodeColumns(page.EveryColumn); err != nil {
				return in.wrapError(err)
			}
		}
		for in.rowIndex < len(in.keys) && in.keys[in.rowIndex] == key {
			in.rowIndex++
		}
		// Within a page the next winner is known now, and is loaded while these rows are added.
		isPageEnd := in.rowIndex == len(in.keys)
		if !isPageEnd {
			in.key, in.attributeIndex = in.keys[in.rowIndex], in.page.Rows[in.rowIndex-1].Attributes.End
			pending.setKey(in.index, in.key)
			if signal != record.Links {
				inputs[pending.getWinner()].prefetchRows()
			}
		}
		for index := first; index < in.rowIndex; index++ {
			addRow(&in.page.Table, &in.page.Rows[index], key)
		}
		if isPageEnd {
			w.encoder.FlushStrings()
			if err := advance(in); err != nil {
				return err
			}
		}
	}
	return w.output.Err
}
