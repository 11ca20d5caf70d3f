package build

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"
	"unsafe"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/frame"
	"github.com/torvik/tombline/internal/stores/segment/index/countindex"
	"github.com/torvik/tombline/internal/stores/segment/index/hashindex"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

const (
	// DefaultPageBytes keeps the pages of a light subject, written once to the redo
	// log and once in place, within 128 KB. See journal/decisions/segment-layout.md.
	DefaultPageBytes = 16 << 10
	paceRowCount     = 512
	// The rows of a Builder are loaded rowPrefetchDistance ahead, so that a whole batch is in the cache at its start.
	rowBatchLength      = 64
	rowPrefetchDistance = rowBatchLength + encoding.PrefetchDistance
	// A symbolTable is emptied beyond maxRetainedSymbolBytes, and after maxSymbolLoadCount inputs.
	maxRetainedSymbolBytes = maxDictionaryBytes * 3 / 2
	maxSymbolLoadCount     = 32
	maxRetainedFilterBytes = 1 << 20
)

// Lifetime tells a Writer which pages are soon encoded again. Their text is not worth Huffman coding.
type Lifetime uint8

// The values of Lifetime.
const (
	// Permanent is a segment that may stay until its retention ends.
	Permanent Lifetime = iota
	// UntilMerge is a run, or another input of a merge. That copies the pages with at most one clustering key.
	UntilMerge
	// UntilRound is a segment that a round reads once.
	UntilRound
)

// WriterOptions are the parameters of a new segment.
type WriterOptions struct {
	// PageBytes is the approximate stored size of a page; 0 is DefaultPageBytes.
	PageBytes int
	// IndexKey keys the trace fingerprints. Readers need the same one.
	IndexKey uint64
	// FindTokens finds the inherited tokens. Readers need the same one.
	FindTokens segment.TokenFinder
	// Pool, unless nil, supplies the buffers. Its Writers need the same FindTokens.
	Pool     *Pool
	Lifetime Lifetime
	// unionBytes, unless 0, replaces maxUnionBytes in a test.
	unionBytes int
}

// Writer writes one segment: its content in ascending offsets, then its header.
type Writer struct {
	// OnPage, unless nil, receives the extent and the content of each page
	// before a byte of it reaches the output. AddBuilder and AddFiles report all their pages. An
	// error ends the writing.
	OnPage func(offset int64, length int, content PageContent) error

	output  frame.Writer
	options WriterOptions

	// firstKey and lastKey are those of the rows in encoder.
	firstKey, lastKey uint64

	header       segment.Header
	encoder      page.Encoder
	pages        []page.Entry
	filterTables [segment.FilteredSignalCount][]byte
	dictionaries [page.SymbolColumnCount]dictionaryBuilder
	indexes      hashindex.Writer
	counts       countindex.Builder

	subjectEntries, traceEntries, linkEntries hashindex.Builder
	// entriesByPage holds the index entries of each page, until Finish sorts them.
	entriesByPage []pageIndexEntries
	prefilter     candidatePrefilter
	symbols       [page.SymbolColumnCount]symbolTable
	// builderSymbols maps the symbols of a Builder to those of symbols.
	builderSymbols [page.SymbolColumnCount][]uint32
	sorter         rowSorter

	tokens           [page.SymbolColumnCount]columnTokens
	symbolRow        record.Row
	extendedSubjects []uint64
	pageContent      PageContent
	// block is the buffer for a dictionary block or a page entry.
	block []byte

	// The Pool drops w at expiresAt.
	expiresAt      time.Time
	hasExpiryTimer bool
}

// symbolTable holds the distinct values of one symbol column of the input. It keeps those of the last
// inputs, also of other segments, because most recur and finding their tokens is expensive.
type symbolTable struct {
	values    encoding.Interner
	loadCount int
	// ids holds the dictionary ID of each value, or 0 if it has none yet.
	ids []uint32
}

// NewWriter returns a Writer to output. The end of ctx fails it. Call Release
// when it is no longer needed.
func NewWriter(ctx context.Context, output io.WriterAt, options WriterOptions) *Writer {
	if options.PageBytes <= 0 {
		options.PageBytes = DefaultPageBytes
	}
	w := options.Pool.acquireWriter()
	w.output.Reset(ctx, output, segment.HeaderBytes)
	w.options, w.header = options, segment.Header{IndexKeyCheck: segment.ComputeIndexKeyCheck(options.IndexKey)}
	w.pages = w.pages[:0]
	for index := range w.filterTables {
		w.filterTables[index] = w.filterTables[index][:0]
	}
	w.encoder.Reset(0)
	w.encoder.Codec.OmitsHuffman = false
	w.counts.Reset()
	for column := range w.dictionaries {
		w.dictionaries[column].reset()
		w.tokens[column].reset()
	}
	return w
}

// Release returns the buffers of w to a pool.
func (w *Writer) Release() {
	w.output.Detach()
	w.OnPage, w.entriesByPage, w.prefilter = nil, nil, candidatePrefilter{}
	for _, entries := range [...]*hashindex.Builder{&w.subjectEntries, &w.traceEntries, &w.linkEntries} {
		entries.Reset()
	}
	if cap(w.filterTables[0])+cap(w.filterTables[1]) > maxRetainedFilterBytes {
		clear(w.filterTables[:])
	}
	if w.indexes.IsOversized() {
		w.indexes, w.pages = hashindex.Writer{}, nil
	}
	for column := range w.symbols {
		if getDictionaryBytes(&w.symbols[column].values.StringList) > maxRetainedSymbolBytes {
			w.symbols[column], w.tokens[column] = symbolTable{}, columnTokens{}
		}
		if w.dictionaries[column].largeBytes > minDictionaryBytes {
			w.dictionaries[column].values = encoding.Interner{}
		}
	}
	w.counts.Reset()
	w.options.Pool.releaseWriter(w)
}

// loadSymbols fills w.symbols with the values that load interns. A value that earlier
// rows of w use keeps its dictionary ID.
func (w *Writer) loadSymbols(load func(column int, values *encoding.Interner) error) error {
	for column := range w.symbols {
		table := &w.symbols[column]
		tokens := &w.tokens[column].bySymbol
		if table.loadCount%maxSymbolLoadCount == 0 || getDictionaryBytes(&table.values.StringList) > maxRetainedSymbolBytes {
			table.values.Reset()
			tokens.reset(0)
		}
		table.loadCount++
		if err := load(column, &table.values); err != nil {
			return err
		}
		table.ids = encoding.Resize(table.ids, len(table.values.Spans))
		clear(table.ids)
		tokens.spans = append(tokens.spans, make([]encoding.Span, len(table.ids)-len(tokens.spans))...)
		admitted := &w.dictionaries[column].values
		for id := uint32(1); id < uint32(len(admitted.Spans)); id++ {
			if symbol, _ := table.values.Find(admitted.Get(id)); symbol != 0 {
				table.ids[symbol] = id
			}
		}
	}
	return nil
}

// AddBuilder writes the rows of b, except those that erased matches. erased may be nil.
func (w *Writer) AddBuilder(b *Builder, erased *match.Predicate) error {
	w.expectRows(int64(b.RowCount() - len(b.links.rows)))
	err := b.checkLimits()
	if err == nil && b.RowCount() == len(b.links.rows) {
		return w.addBuilderLinks(b, erased)
	}
	if err == nil {
		w.expectLargeValues(b)
		err = w.loadSymbols(func(column int, values *encoding.Interner) error {
			list := &b.Symbols[column]
			w.builderSymbols[column] = values.InternAll(w.builderSymbols[column][:0], list.Text, list.Spans)
			return nil
		})
	}
	hasCandidateToken := err == nil && w.hasCandidateToken(erased)
	for index := 0; err == nil && index < len(b.Tables); index++ {
		t, signal := &b.Tables[index], record.Signals[index]
		anonymous, clustered := w.sorter.sortRows(t)
		if signal == record.Metrics && w.options.Lifetime != UntilRound {
			w.sortBySeries(t, anonymous)
		}
		if err = w.addSortedRows(b, signal, anonymous, erased, hasCandidateToken); err == nil {
			err = w.addSortedRows(b, signal, clustered, erased, hasCandidateToken)
		}
	}
	if err == nil {
		err = w.addBuilderLinks(b, erased)
	}
	return err
}

// rowBatch is adjacent rows of a Builder in storage order.
type rowBatch struct {
	rows [rowBatchLength]*packedRow
	// symbols index the values of the symbolTable.
	symbols [rowBatchLength][page.SymbolColumnCount]uint32
}

// loadBatch sets batch to rows, and starts loading what their symbols need. Each loop
// follows one pointer of all rows, so that their cache misses overlap.
func (w *Writer) loadBatch(batch *rowBatch, t *builderTable, rows []sortedRow) {
	for index, r := range rows {
		batch.rows[index] = t.getPackedRow(r.getStart())
	}
	for column := range w.symbols {
		table, tokens, translated := &w.symbols[column], &w.tokens[column].bySymbol, w.builderSymbols[column]
		var symbols, ids [rowBatchLength]uint32
		for index, packed := range batch.rows[:len(rows)] {
			symbols[index] = translated[packed.symbols[column]]
		}
		for index, symbol := range symbols[:len(rows)] {
			ids[index] = table.ids[symbol]
		}
		var unknown [rowBatchLength + 1]uint32
		count := uint64(0)
		for index, symbol := range symbols[:len(rows)] {
			batch.symbols[index][column], unknown[count] = symbol, symbol
			count += encoding.CompareWords(uint64(ids[index]), 0)
		}
		var values, tokenLists [rowBatchLength]encoding.Span
		for index, symbol := range unknown[:count] {
			values[index], tokenLists[index] = table.values.Spans[symbol], tokens.spans[symbol]
		}
		for index, s := range values[:count] {
			encoding.PrefetchValue(table.values.Text[s.Start:s.End])
			encoding.PrefetchElements(tokens.fingerprints[tokenLists[index].Start:tokenLists[index].End])
		}
	}
}

func (w *Writer) addSortedRows(b *Builder, signal record.Signal, rows []sortedRow, erased *match.Predicate, hasCandidateToken bool) error {
	var evaluator match.Evaluator
	var batch rowBatch
	var traceID [2]uint64
	var isCandidateTrace bool
	candidate := &evaluator.Row
	t, e := &b.Tables[signal-1], &w.encoder
	for index := 0; index < len(rows) && w.output.Err == nil; index++ {
		if index+rowPrefetchDistance < len(rows) {
			ahead := rows[index+rowPrefetchDistance]
			encoding.Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(t.getPackedRow(ahead.getStart()))), ahead.getPrefetchBytes()))
		}
		if index%rowBatchLength == 0 {
			if index%paceRowCount == 0 && b.Pace != nil {
				b.Pace()
			}
			w.loadBatch(&batch, t, rows[index:min(index+rowBatchLength, len(rows))])
		}
		packed, symbols := batch.rows[index%rowBatchLength], &batch.symbols[index%rowBatchLength]
		subjects, owners := packed.getSubjects(), packed.getOwners()
		attributes, body, rest := packed.getText()
		isKeyChanged := false
		if erased != nil && packed.TraceID != traceID {
			traceID, isCandidateTrace = packed.TraceID, erased.IsCandidateTrace(signal, packed.TraceID, w.options.IndexKey)
		}
		if erased != nil && (isCandidateTrace || erased.IsCandidate(subjects.Fingerprints) || erased.HasCandidateOwner(owners) ||
			hasCandidateToken && w.hasCandidateSymbol(erased, symbols)) {
			candidate.Signal = signal
			for column, value := range [...]*[]byte{&candidate.Resource, &candidate.Scope, &candidate.Name} {
				*value = w.symbols[column].values.Get(symbols[column])
			}
			b.fillRow(candidate, packed)
			if isErased, err := evaluator.ConfirmCompleteRow(erased); err != nil {
				return err
			} else if isErased {
				continue
			}
			if len(candidate.Rest) < len(rest) {
				// The encoder reads it after the next candidate has reused its buffer.
				rest, subjects = slices.Clone(candidate.Rest), subjects.Retain(candidate.Subjects)
			}
			isKeyChanged, owners = subjects.NamedCount < packed.namedCount || !slices.Equal(owners, candidate.Owners), candidate.Owners
		}
		w.beginRow(signal, &packed.RowValues, rows[index].getKey())
		if isKeyChanged {
			e.Entry.Flags |= page.FlagUnclustered
		}
		e.AddValues(&packed.RowValues, b.getOffset(&packed.RowValues), w.addSymbols(symbols, nil, subjects), owners)
		e.EndRow(e.AddAttributeList(attributes), body, rest)
	}
	w.flushPage()
	return w.output.Err
}

// beginRow ends the page before r if it is full. key tells the clustering fingerprint
// of r from its neighbors, and is 0 if it has none. A page ends between two subjects or traces unless it
// grows far too large.
func (w *Writer) beginRow(signal record.Signal, r *page.RowValues, key uint64) {
	e := &w.encoder
	if e.DecodedBytes-e.FlushedBytes >= w.options.PageBytes/4 {
		e.FlushStrings()
	}
	if size := e.EstimateBytes(); size >= w.options.PageBytes*7/8 || e.Entry.Signal != signal || e.IsAtLimit() {
		isBoundary := key != w.lastKey || key == 0 && (r.TraceID != e.RunTraceID || r.TraceID == [2]uint64{})
		if isBoundary || size >= w.options.PageBytes*5/4 || e.Entry.Signal != signal || e.IsAtLimit() {
			w.flushPage()
			e.Entry.Signal = signal
		}
	}
	if w.lastKey = key; e.RowCount == 0 {
		w.firstKey = key
	}
}

// addSymbols appends the symbols of a row with subjects. Each indexes w.symbols, or is an
// admittedSymbol, or with the bit page.InlineSymbol a value of inline that w.symbols lacks. It returns
// subjects with the inherited tokens that the row has to list itself.
func (w *Writer) addSymbols(symbols *[page.SymbolColumnCount]uint32, inline *[page.SymbolColumnCount]encoding.StringList, subjects page.SubjectList) page.SubjectList {
	for column, symbol := range symbols {
		encoder := &w.encoder.Symbols[column]
		var id uint32
		if symbol < admittedSymbol {
			id = w.symbols[column].ids[symbol]
		} else if symbol < page.InlineSymbol {
			id = symbol - admittedSymbol
		}
		if id == 0 {
			id, subjects = w.admitSymbol(column, symbol, inline, subjects)
		} else if tokens := &w.tokens[column]; tokens.listedIDs[id/64]>>(id%64)&1 != 0 {
			subjects = w.addMentions(subjects, tokens.listedByID[id])
		}
		if dictionary := &w.dictionaries[column]; dictionary.largeBytes > 0 && IsLargeValue(dictionary.values.Get(id)) {
			w.encoder.LargeBytes += len(dictionary.values.Get(id))
		}
		encoder.IDs = append(encoder.IDs, uint64(id))
	}
	return subjects
}

// admitSymbol adds a symbol without an ID to the dictionary, or else to the page with the ID 0.
func (w *Writer) admitSymbol(column int, symbol uint32, inline *[page.SymbolColumnCount]encoding.StringList, subjects page.SubjectList) (uint32, page.SubjectList) {
	var value []byte
	var tokens []uint64
	if symbol < page.InlineSymbol {
		value, tokens = w.symbols[column].values.Get(symbol), w.getSymbolTokens(column, symbol)
	} else {
		value = inline[column].Get(symbol - page.InlineSymbol)
		tokens = w.getInlineTokens(column, value)
	}
	id := w.dictionaries[column].admit(value, symbol < page.InlineSymbol, subjects.GetNamed(), len(w.pages))
	if id == 0 {
		w.encoder.AddString(&w.encoder.Symbols[column].Inline, value)
		return 0, w.addMentions(subjects, tokens)
	}
	listed := subjects
	if IsLargeValue(value) {
		// After a log line with the class path, every row would list all its tokens.
		listed = page.SubjectList{}
	}
	if w.tokens[column].addEntryTokens(id, tokens, listed); symbol < page.InlineSymbol {
		w.symbols[column].ids[symbol] = id
	}
	return id, subjects
}

func (w *Writer) flushPage() {
	e := &w.encoder
	if e.GetRowCount() == 0 {
		return
	}
	if e.Entry.Signal != record.Links {
		e.FlushStrings()
		w.counts.AddPage(len(w.pages), e.Entry.Signal, e)
	}
	e.Codec.OmitsHuffman = w.options.Lifetime == UntilRound || w.options.Lifetime == UntilMerge && w.firstKey != w.lastKey
	w.assignFilterSlot()
	w.writePage(e.Finish(), e.TraceIDs)
}

// assignFilterSlot precedes the assembly of the frames of a page.
func (w *Writer) assignFilterSlot() {
	e := &w.encoder
	if e.AddsValueFilters = w.options.Lifetime != UntilRound && e.Entry.Signal <= segment.FilteredSignalCount; e.AddsValueFilters {
		e.FilterSlot = page.FilterReference{Offset: uint32(len(w.filterTables[e.Entry.Signal-1]))}
	}
}

// writePage writes the frames that w.encoder assembled and resets it.
func (w *Writer) writePage(frames, traceIDs []byte) {
	number, entry := len(w.pages), w.encoder.Entry
	if number == page.FirstBlockNumber && w.output.Err == nil {
		w.output.Err = fmt.Errorf("segment has more than %d pages", page.FirstBlockNumber)
	}
	w.indexPage(traceIDs)
	entry.Flags |= page.FlagNoFirstUse
	for column := range w.dictionaries {
		w.dictionaries[column].addUses(w.encoder.Symbols[column].IDs, uint32(number), len(w.dictionaries[column].firstUses))
		if firstUses := w.dictionaries[column].firstUses; len(firstUses) > 1 && firstUses[len(firstUses)-1] == uint32(number) {
			entry.Flags &^= page.FlagNoFirstUse
		}
	}
	if w.OnPage != nil && w.output.Err == nil {
		w.output.Err = w.OnPage(w.output.GetOffset(), len(frames), w.listPageContent())
	}
	if entry.Extent = w.output.WriteFrames(frames); w.encoder.AddsValueFilters {
		table := &w.filterTables[entry.Signal-1]
		*table = w.encoder.AppendFilterFrame(*table, uint32(number), entry.Offset)
	}
	w.pages = append(w.pages, entry)
	w.header.Signals[entry.Signal-1].AddPage(uint32(number), &entry)
	w.encoder.Reset(entry.Signal)
}

// Finish writes the dictionaries, the indexes, the page table and the header.
func (w *Writer) Finish(metadata segment.Metadata) error {
	w.flushPage()
	h := &w.header
	h.Metadata, w.encoder.Codec.OmitsHuffman = metadata, w.options.Lifetime != Permanent
	for column := range w.dictionaries {
		h.Dictionaries[column] = w.writeDictionary(column)
		h.DictionaryBytes[column] = uint32(getDictionaryBytes(&w.dictionaries[column].values.StringList)+1023) &^ 1023
	}
	w.counts.WriteIndex(countindex.Input{
		Output: &w.output, Codec: &w.encoder.Codec, Header: h, Pages: w.pages, PageBytes: w.options.PageBytes,
		IndexKey: w.options.IndexKey, FindTokens: w.options.FindTokens,
		Dictionaries:      [...]*encoding.StringList{&w.dictionaries[page.SymbolResource].values.StringList, &w.dictionaries[page.SymbolScope].values.StringList},
		GetSubjectEntries: func(number int) []uint64 { return w.entriesByPage[number].subjects },
	})
	h.TraceShift, h.LinkShift = hashindex.ChooseTraceShift(w.traceEntries.CountEntries(), w.options.Lifetime != Permanent), hashindex.ChooseLinkShift(w.linkEntries.CountEntries())
	h.LinkIndex = w.indexes.WriteIndex(&w.output, frame.KindLinkIndex, &w.linkEntries, h.LinkShift)
	h.TraceIndex = w.indexes.WriteIndex(&w.output, frame.KindTraceIndex, &w.traceEntries, h.TraceShift)
	w.addBlockEntries()
	h.SubjectIndex, h.HasSubjectSlots = w.indexes.WriteSubjectIndex(&w.output, &w.subjectEntries, w.options.PageBytes)
	for index, table := range w.filterTables {
		h.Filters[index] = frame.BlockTable{Offset: w.output.GetOffset(), Count: uint32(len(table))}
		for chunk := range slices.Chunk(table, frame.MaxChunkBytes) {
			w.output.WriteBytes(chunk)
		}
	}
	h.Pages = frame.BlockTable{Offset: w.output.GetOffset(), Count: uint32(len(w.pages))}
	for number := range w.pages {
		w.block = page.AppendEntry(w.block[:0], &w.pages[number], w.output.GetOffset())
		w.output.WriteBytes(w.block)
	}
	h.SizeBytes = w.output.GetOffset()
	return w.output.Finish(h.EncodeFrame())
}

func (w *Writer) writeDictionary(column int) frame.BlockTable {
	builder := &w.dictionaries[column]
	spans := builder.values.Spans
	var extents []frame.Extent
	for first := 0; first < len(spans) && len(spans) > 1; first += page.DictionaryBlockSize {
		e, end := &w.encoder, min(first+page.DictionaryBlockSize, len(spans))
		w.block = page.AppendDictionaryBlock(&e.Codec, w.block[:0], column, len(extents), builder.values.Text, spans[first:end], builder.firstUses[first:end], builder.getGaps(first, end))
		extents = append(extents, w.output.WriteFrames(w.block))
	}
	return w.output.WriteBlockTable(extents)
}
