package segment

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"
	"unsafe"

	"github.com/torvik/tombline/internal/records/record"
)

const (
	// DefaultPageBytes keeps the pages of a light subject, written once to the redo
	// log and once in place, within 128 KB. See journal/segment-layout.md.
	DefaultPageBytes = 16 << 10
	// Writes end at multiples of writeBufferBytes, which lets the page cache use large folios.
	writeBufferBytes = 256 << 10
	paceRowCount     = 512
	// The rows of a Builder are loaded rowPrefetchDistance ahead, so that a whole batch is in the cache at its start.
	rowBatchLength      = 64
	rowPrefetchDistance = rowBatchLength + prefetchDistance
	// A symbolTable is emptied beyond maxRetainedSymbolBytes, and after maxSymbolLoadCount inputs.
	maxRetainedSymbolBytes = maxDictionaryBytes * 3 / 2
	maxSymbolLoadCount     = 32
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
	FindTokens TokenFinder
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

	ctx     context.Context
	output  io.WriterAt
	options WriterOptions
	// err is the first error. It ends the writing, and Finish returns it.
	err error
	// buffer holds the bytes from offset flushedBytes on.
	buffer       []byte
	flushedBytes int64

	// firstKey and lastKey are those of the rows in encoder.
	firstKey, lastKey uint64

	header       Header
	encoder      pageEncoder
	pages        []pageEntry
	dictionaries [symbolColumnCount]dictionaryBuilder
	index        indexCodec
	counts       countBuilder

	subjectEntries, traceEntries, linkEntries indexBuilder
	scratch, indexSlice                       []uint64
	// entriesByPage holds the index entries of each page, until Finish sorts them.
	entriesByPage []pageIndexEntries
	prefilter     candidatePrefilter
	symbols       [symbolColumnCount]symbolTable
	// builderSymbols maps the symbols of a Builder to those of symbols.
	builderSymbols [symbolColumnCount][]uint32
	sorter         rowSorter

	tokens           [symbolColumnCount]columnTokens
	symbolRow        record.Row
	extendedSubjects []uint64
	pageContent      PageContent

	// The Pool drops w at expiresAt.
	expiresAt      time.Time
	hasExpiryTimer bool
}

// symbolTable holds the distinct values of one symbol column of the input. It keeps those of the last
// inputs, also of other segments, because most recur and finding their tokens is expensive.
type symbolTable struct {
	values    interner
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
	w.ctx, w.output, w.options, w.err = ctx, output, options, nil
	w.buffer, w.flushedBytes, w.header = w.buffer[:0], headerBytes, Header{IndexKeyCheck: computeIndexKeyCheck(options.IndexKey)}
	w.pages = w.pages[:0]
	w.encoder.reset(0)
	w.encoder.codec.omitsHuffman = false
	w.counts.reset()
	for column := range w.dictionaries {
		w.dictionaries[column].reset()
		w.tokens[column].reset()
	}
	return w
}

// Release returns the buffers of w to a pool.
func (w *Writer) Release() {
	w.ctx, w.output, w.OnPage = nil, nil, nil
	w.entriesByPage, w.prefilter = nil, candidatePrefilter{}
	for _, entries := range [...]*indexBuilder{&w.subjectEntries, &w.traceEntries, &w.linkEntries} {
		entries.reset()
	}
	if cap(w.scratch) > maxRetainedEntryCount {
		w.scratch, w.indexSlice, w.pages = nil, nil, nil
	}
	for column := range w.symbols {
		if w.symbols[column].values.getDictionaryBytes() > maxRetainedSymbolBytes {
			w.symbols[column], w.tokens[column] = symbolTable{}, columnTokens{}
		}
		if w.dictionaries[column].largeBytes > minDictionaryBytes {
			w.dictionaries[column].values = interner{}
		}
	}
	w.counts.reset()
	w.options.Pool.releaseWriter(w)
}

// loadSymbols fills w.symbols with the values that load interns. A value that earlier
// rows of w use keeps its dictionary ID.
func (w *Writer) loadSymbols(load func(column int, values *interner) error) error {
	for column := range w.symbols {
		table := &w.symbols[column]
		tokens := &w.tokens[column].bySymbol
		if table.loadCount%maxSymbolLoadCount == 0 || table.values.getDictionaryBytes() > maxRetainedSymbolBytes {
			table.values.reset()
			tokens.reset(0)
		}
		table.loadCount++
		if err := load(column, &table.values); err != nil {
			return err
		}
		table.ids = resize(table.ids, len(table.values.spans))
		clear(table.ids)
		tokens.spans = append(tokens.spans, make([]span, len(table.ids)-len(tokens.spans))...)
		admitted := &w.dictionaries[column].values
		for id := uint32(1); id < uint32(len(admitted.spans)); id++ {
			if symbol, _ := table.values.find(admitted.get(id)); symbol != 0 {
				table.ids[symbol] = id
			}
		}
	}
	return nil
}

// AddBuilder writes the rows of b, except those that erased matches. erased may be nil.
func (w *Writer) AddBuilder(b *Builder, erased *Predicate) error {
	w.expectRows(int64(b.RowCount() - len(b.links.rows)))
	err := b.checkLimits()
	if err == nil && b.RowCount() == len(b.links.rows) {
		return w.addBuilderLinks(b, erased)
	}
	if err == nil {
		w.expectLargeValues(b)
		err = w.loadSymbols(func(column int, values *interner) error {
			list := &b.symbols[column]
			w.builderSymbols[column] = values.internAll(w.builderSymbols[column][:0], list.text, list.spans)
			return nil
		})
	}
	hasCandidateToken := err == nil && w.hasCandidateToken(erased)
	for index := 0; err == nil && index < len(b.tables); index++ {
		t, signal := &b.tables[index], record.Signals[index]
		anonymous, clustered := w.sorter.sortRows(t)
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
	symbols [rowBatchLength][symbolColumnCount]uint32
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
			count += compareWords(uint64(ids[index]), 0)
		}
		var values, tokenLists [rowBatchLength]span
		for index, symbol := range unknown[:count] {
			values[index], tokenLists[index] = table.values.spans[symbol], tokens.spans[symbol]
		}
		for index, s := range values[:count] {
			prefetchValue(table.values.text[s.start:s.end])
			prefetchElements(tokens.fingerprints[tokenLists[index].start:tokenLists[index].end])
		}
	}
}

func (w *Writer) addSortedRows(b *Builder, signal record.Signal, rows []sortedRow, erased *Predicate, hasCandidateToken bool) error {
	var evaluator predicateEvaluator
	var batch rowBatch
	candidate := &evaluator.row
	t, e := &b.tables[signal-1], &w.encoder
	for index := 0; index < len(rows) && w.err == nil; index++ {
		if index+rowPrefetchDistance < len(rows) {
			ahead := rows[index+rowPrefetchDistance]
			prefetch(unsafe.Slice((*byte)(unsafe.Pointer(t.getPackedRow(ahead.getStart()))), ahead.getPrefetchBytes()))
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
		if erased != nil && (erased.isCandidate(subjects.fingerprints) || erased.hasCandidateOwner(owners) ||
			erased.isCandidateTrace(signal, packed.traceID, w.options.IndexKey) || hasCandidateToken && w.hasCandidateSymbol(erased, symbols)) {
			candidate.Signal = signal
			for column, value := range [...]*[]byte{&candidate.Resource, &candidate.Scope, &candidate.Name} {
				*value = w.symbols[column].values.get(symbols[column])
			}
			b.fillRow(candidate, packed)
			if isErased, err := evaluator.confirmCompleteRow(erased); err != nil {
				return err
			} else if isErased {
				continue
			}
			if len(candidate.Rest) < len(rest) {
				// The encoder reads it after the next candidate has reused its buffer.
				rest, subjects = slices.Clone(candidate.Rest), subjects.retain(candidate.Subjects)
			}
			isKeyChanged, owners = subjects.namedCount < packed.namedCount || !slices.Equal(owners, candidate.Owners), candidate.Owners
		}
		w.beginRow(signal, &packed.rowValues, rows[index].getKey())
		if isKeyChanged {
			e.entry.flags |= flagUnclustered
		}
		e.addValues(&packed.rowValues, b.getOffset(&packed.rowValues), w.addSymbols(symbols, nil, subjects), owners)
		e.endRow(e.addAttributeList(attributes), body, rest)
	}
	w.flushPage()
	return w.err
}

// beginRow ends the page before r if it is full. key tells the clustering fingerprint
// of r from its neighbors, and is 0 if it has none. A page ends between two subjects or traces unless it
// grows far too large.
func (w *Writer) beginRow(signal record.Signal, r *rowValues, key uint64) {
	e := &w.encoder
	if e.decodedBytes-e.flushedBytes >= w.options.PageBytes/4 {
		e.flushStrings()
	}
	if size := e.estimateBytes(); size >= w.options.PageBytes*7/8 || e.entry.signal != signal || e.isAtLimit() {
		isBoundary := key != w.lastKey || key == 0 && (r.traceID != e.runTraceID || r.traceID == [2]uint64{})
		if isBoundary || size >= w.options.PageBytes*5/4 || e.entry.signal != signal || e.isAtLimit() {
			w.flushPage()
			e.entry.signal = signal
		}
	}
	if w.lastKey = key; e.rowCount == 0 {
		w.firstKey = key
	}
}

// addSymbols appends the symbols of a row with subjects. Each indexes w.symbols, or is an
// admittedSymbol, or with the bit inlineSymbol a value of inline that w.symbols lacks. It returns
// subjects with the inherited tokens that the row has to list itself.
func (w *Writer) addSymbols(symbols *[symbolColumnCount]uint32, inline *[symbolColumnCount]stringList, subjects subjectList) subjectList {
	for column, symbol := range symbols {
		encoder := &w.encoder.symbols[column]
		var id uint32
		if symbol < admittedSymbol {
			id = w.symbols[column].ids[symbol]
		} else if symbol < inlineSymbol {
			id = symbol - admittedSymbol
		}
		if id == 0 {
			id, subjects = w.admitSymbol(column, symbol, inline, subjects)
		} else if tokens := &w.tokens[column]; tokens.listedIDs[id/64]>>(id%64)&1 != 0 {
			subjects = w.addMentions(subjects, tokens.listedByID[id])
		}
		if dictionary := &w.dictionaries[column]; dictionary.largeBytes > 0 && isLargeValue(dictionary.values.get(id)) {
			w.encoder.largeBytes += len(dictionary.values.get(id))
		}
		encoder.ids = append(encoder.ids, uint64(id))
	}
	return subjects
}

// admitSymbol adds a symbol without an ID to the dictionary, or else to the page with the ID 0.
func (w *Writer) admitSymbol(column int, symbol uint32, inline *[symbolColumnCount]stringList, subjects subjectList) (uint32, subjectList) {
	var value []byte
	var tokens []uint64
	if symbol < inlineSymbol {
		value, tokens = w.symbols[column].values.get(symbol), w.getSymbolTokens(column, symbol)
	} else {
		value = inline[column].get(symbol - inlineSymbol)
		tokens = w.getInlineTokens(column, value)
	}
	id := w.dictionaries[column].admit(value, symbol < inlineSymbol, subjects.getNamed(), len(w.pages))
	if id == 0 {
		w.encoder.addString(&w.encoder.symbols[column].inline, value)
		return 0, w.addMentions(subjects, tokens)
	}
	listed := subjects
	if isLargeValue(value) {
		// After a log line with the class path, every row would list all its tokens.
		listed = subjectList{}
	}
	if w.tokens[column].addEntryTokens(id, tokens, listed); symbol < inlineSymbol {
		w.symbols[column].ids[symbol] = id
	}
	return id, subjects
}

func (w *Writer) flushPage() {
	e := &w.encoder
	if e.getRowCount() == 0 {
		return
	}
	if e.entry.signal != record.Links {
		e.flushStrings()
		w.countPage(e.entry.signal)
	}
	e.codec.omitsHuffman = w.options.Lifetime == UntilRound || w.options.Lifetime == UntilMerge && w.firstKey != w.lastKey
	w.writePage(e.finish(), e.traceIDs)
}

// writePage writes the frames that w.encoder assembled and resets it.
func (w *Writer) writePage(frames, traceIDs []byte) {
	number, entry := len(w.pages), w.encoder.entry
	if number == firstBlockNumber && w.err == nil {
		w.err = fmt.Errorf("segment has more than %d pages", firstBlockNumber)
	}
	w.indexPage(traceIDs)
	entry.flags |= flagNoFirstUse
	for column := range w.dictionaries {
		w.dictionaries[column].addUses(w.encoder.symbols[column].ids, uint32(number), len(w.dictionaries[column].firstUses))
		if firstUses := w.dictionaries[column].firstUses; len(firstUses) > 1 && firstUses[len(firstUses)-1] == uint32(number) {
			entry.flags &^= flagNoFirstUse
		}
	}
	if w.OnPage != nil && w.err == nil {
		w.err = w.OnPage(w.getOffset(), len(frames), w.listPageContent())
	}
	entry.extent = w.writeFrames(frames)
	w.pages = append(w.pages, entry)
	w.header.Signals[entry.signal-1].addPage(uint32(number), &entry)
	w.encoder.reset(entry.signal)
}

func (w *Writer) getOffset() int64 { return w.flushedBytes + int64(len(w.buffer)) }

func (w *Writer) writeFrames(frames []byte) extent {
	location := newExtent(w.getOffset(), frames)
	w.buffer = append(w.buffer, frames...)
	w.flushFullBuffer()
	return location
}

func (w *Writer) flushFullBuffer() {
	if w.getOffset()/writeBufferBytes > w.flushedBytes/writeBufferBytes {
		w.flushBuffer(w.getOffset() &^ (writeBufferBytes - 1))
	}
}

// flushBuffer writes the buffered bytes before offset end.
func (w *Writer) flushBuffer(end int64) {
	if w.err == nil {
		w.err = context.Cause(w.ctx)
	}
	count := end - w.flushedBytes
	if w.err == nil && count > 0 {
		_, w.err = w.output.WriteAt(w.buffer[:count], w.flushedBytes)
	}
	w.buffer, w.flushedBytes = append(w.buffer[:0], w.buffer[count:]...), end
}

// Finish writes the dictionaries, the indexes, the page table and the header.
func (w *Writer) Finish(metadata Metadata) error {
	w.flushPage()
	h := &w.header
	h.Metadata, w.encoder.codec.omitsHuffman = metadata, w.options.Lifetime != Permanent
	for column := range w.dictionaries {
		h.Dictionaries[column] = w.writeDictionary(column)
		h.DictionaryBytes[column] = uint32(w.dictionaries[column].values.getDictionaryBytes()+1023) &^ 1023
	}
	w.writeCountIndex()
	h.TraceShift, h.LinkShift = chooseTraceShift(w.traceEntries.countEntries()), chooseLinkShift(w.linkEntries.countEntries())
	h.LinkIndex = w.writeIndex(frameLinkIndex, &w.linkEntries, h.LinkShift)
	h.TraceIndex = w.writeIndex(frameTraceIndex, &w.traceEntries, h.TraceShift)
	w.addBlockEntries()
	h.SubjectIndex = w.writeIndex(frameSubjectIndex, &w.subjectEntries, 0)
	h.Pages = blockTable{w.getOffset(), uint32(len(w.pages))}
	for number := range w.pages {
		w.buffer = appendPageEntry(w.buffer, &w.pages[number], w.getOffset())
		w.flushFullBuffer()
	}
	h.SizeBytes = w.getOffset()
	if w.flushBuffer(h.SizeBytes); w.err == nil {
		_, w.err = w.output.WriteAt(h.encodeFrame(), 0)
	}
	return w.err
}

func (w *Writer) writeBlockTable(extents []extent) blockTable {
	table := blockTable{w.getOffset(), uint32(len(extents))}
	for _, location := range extents {
		w.buffer = appendBlockEntry(w.buffer, location, w.getOffset())
	}
	return table
}

func (w *Writer) writeDictionary(column int) blockTable {
	builder := &w.dictionaries[column]
	spans := builder.values.spans
	var extents []extent
	for first := 0; first < len(spans) && len(spans) > 1; first += dictionaryBlockSize {
		e, end := &w.encoder, min(first+dictionaryBlockSize, len(spans))
		e.frame = e.codec.appendDictionaryBlock(e.frame[:0], column, len(extents), builder.values.text, spans[first:end], builder.firstUses[first:end], builder.getGaps(first, end))
		extents = append(extents, w.writeFrames(e.frame))
	}
	return w.writeBlockTable(extents)
}
