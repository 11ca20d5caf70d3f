package segment

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
)

const (
	// DefaultPageBytes keeps the pages of a light subject, written once to the redo
	// log and once in place, within 128 KB. See journal/segment-layout.md.
	DefaultPageBytes = 16 << 10
	writeBufferBytes = 256 << 10
)

// WriterOptions are the parameters of a new segment.
type WriterOptions struct {
	// PageBytes is the approximate stored size of a page; 0 is DefaultPageBytes.
	PageBytes int
	// IndexKey keys the trace fingerprints. Readers need the same one.
	IndexKey uint64
}

// Writer writes one segment: its content in ascending offsets, then its header.
type Writer struct {
	ctx     context.Context
	output  io.WriterAt
	options WriterOptions
	// err is the first error. It ends the writing, and Finish returns it.
	err error
	// buffer holds the bytes from offset flushedBytes on.
	buffer       []byte
	flushedBytes int64

	header       Header
	encoder      pageEncoder
	lastKey      uint64
	pages        []pageEntry
	dictionaries [symbolColumnCount]dictionaryBuilder
	index        indexCodec

	subjectEntries, traceEntries, scratch []uint64
	remap                                 symbolRemap
	// prefetchSum keeps the loads of prefetchRows from being optimized away.
	prefetchSum uint64
}

// symbolRemap maps the symbols of an input to the dictionary IDs of the output.
type symbolRemap struct {
	// ids is indexed by symbol ^ kind; 0 is unknown. kind is 0 for the dictionary
	// IDs of a file, and inlineSymbol for the symbols of a Builder.
	ids  [symbolColumnCount][]uint32
	kind uint32
	// isOnlyInput is true if the symbols are distinct and the output has no others.
	isOnlyInput bool
}

var writerPool = sync.Pool{New: func() any { return new(Writer) }}

// NewWriter returns a Writer to output. The end of ctx fails it. Call Release
// when it is no longer needed.
func NewWriter(ctx context.Context, output io.WriterAt, options WriterOptions) *Writer {
	if options.PageBytes <= 0 {
		options.PageBytes = DefaultPageBytes
	}
	w := writerPool.Get().(*Writer)
	w.ctx, w.output, w.options, w.err = ctx, output, options, nil
	w.buffer, w.flushedBytes, w.header = w.buffer[:0], headerBytes, Header{IndexKeyCheck: computeIndexKeyCheck(options.IndexKey)}
	w.pages, w.subjectEntries, w.traceEntries = w.pages[:0], w.subjectEntries[:0], w.traceEntries[:0]
	w.encoder.reset(0)
	for column := range w.dictionaries {
		w.dictionaries[column].reset()
	}
	return w
}

// Release returns the buffers of w to a pool.
func (w *Writer) Release() {
	w.ctx, w.output = nil, nil
	// The index buffers of a large merge would stay alive for every small build.
	if cap(w.traceEntries)+cap(w.subjectEntries)+cap(w.scratch) > 1<<21 {
		w.traceEntries, w.subjectEntries, w.scratch = nil, nil, nil
	}
	writerPool.Put(w)
}

// AddBuilder writes the rows of b, except those that erased matches. erased may be nil.
func (w *Writer) AddBuilder(b *Builder, erased *Predicate) error {
	if err := b.checkLimits(); err != nil {
		return err
	}
	// A later Builder may give a value a second ID, which only costs space.
	w.remap.kind, w.remap.isOnlyInput = inlineSymbol, len(w.pages) == 0
	for column := range w.remap.ids {
		w.remap.ids[column] = resize(w.remap.ids[column], len(b.symbols[column].spans))
		clear(w.remap.ids[column])
	}
	var evaluator predicateEvaluator
	for tableIndex := range b.tables {
		t := &b.tables[tableIndex]
		anonymous, clustered := b.sortRows(t)
		for _, items := range [...][]uint64{anonymous, clustered} {
			for chunk := range slices.Chunk(items, 64) {
				w.prefetchRows(t, chunk)
				for _, item := range chunk {
					r := &t.rows[item%maxBuilderRowCount]
					if erased != nil && erased.isCandidate(t, r) {
						if isErased, err := evaluator.confirm(erased, t, r); err != nil {
							return err
						} else if isErased {
							continue
						}
					}
					w.addRow(t, r, item>>pageNumberBits, &w.remap)
				}
				if w.err != nil {
					return w.err
				}
			}
			w.flushPage()
		}
	}
	return w.err
}

// prefetchRows loads the rows of items in tight loops, so that their cache
// misses overlap instead of stalling the encoder one at a time.
func (w *Writer) prefetchRows(t *table, items []uint64) {
	var sum uint64
	for _, item := range items {
		r := &t.rows[item%maxBuilderRowCount]
		sum += r.time + uint64(r.ordinal+r.subjects.end)
	}
	for _, item := range items {
		r := &t.rows[item%maxBuilderRowCount]
		if index := int(r.subjects.start); index < len(t.subjects) {
			sum += t.subjects[index]
		}
		if index := int(r.attributes.start); index < len(t.attributes) {
			sum += uint64(t.attributes[index].start)
		}
	}
	for _, item := range items {
		if attributes := t.getAttributes(&t.rows[item%maxBuilderRowCount]); len(attributes) > 0 {
			sum += uint64(t.text[attributes[0].start] + t.text[attributes[len(attributes)-1].end-1])
		}
	}
	w.prefetchSum += sum
}

// addRow appends r. key is its clustering fingerprint, or 0 if it has none. A
// full page ends between two subjects or traces unless it grows far too large.
func (w *Writer) addRow(t *table, r *row, key uint64, remap *symbolRemap) {
	e := &w.encoder
	if size := e.estimateBytes(); size >= w.options.PageBytes*7/8 || e.entry.signal != t.signal || e.isAtLimit() {
		isBoundary := key != w.lastKey || key == 0 && (r.traceID != e.runTraceID || r.traceID == [2]uint64{})
		if isBoundary || size >= w.options.PageBytes*5/4 || e.entry.signal != t.signal || e.isAtLimit() {
			w.flushPage()
			e.entry.signal = t.signal
		}
	}
	w.lastKey = key
	w.addSymbols(t, r, remap)
	e.addRow(t, r)
}

func (w *Writer) addSymbols(t *table, r *row, remap *symbolRemap) {
	for column, symbol := range r.symbols {
		var unmapped uint32
		id, encoder := &unmapped, &w.encoder.symbols[column]
		if index := symbol ^ remap.kind; index < inlineSymbol {
			id = &remap.ids[column][index]
		}
		if *id == 0 {
			value := t.getSymbol(column, symbol)
			var subjects []uint64
			if r.subjects.length() > 0 {
				subjects = t.getSubjects(r)
			}
			if *id = w.dictionaries[column].admit(value, remap.isOnlyInput, subjects, len(w.pages)); *id == 0 {
				w.encoder.addString(&encoder.inline, value)
			}
		}
		encoder.ids = append(encoder.ids, uint64(*id))
	}
}

func (w *Writer) flushPage() {
	e := &w.encoder
	if e.getRowCount() == 0 {
		return
	}
	for _, fingerprint := range e.subjects {
		w.subjectEntries = append(w.subjectEntries, fingerprint<<pageNumberBits|uint64(len(w.pages)))
	}
	w.writePage(e.finish(), e.traceIDs)
}

// writePage writes the frames that w.encoder assembled and resets it.
func (w *Writer) writePage(frames, traceIDs []byte) {
	number, entry := len(w.pages), w.encoder.entry
	if number == maxPageCount && w.err == nil {
		w.err = fmt.Errorf("segment has more than %d pages", maxPageCount)
	}
	for ; len(traceIDs) >= 16; traceIDs = traceIDs[16:] {
		w.traceEntries = append(w.traceEntries, fingerprintTrace(traceIDs[:16], w.options.IndexKey)<<pageNumberBits|uint64(number))
	}
	entry.extent = w.writeFrames(frames)
	w.pages = append(w.pages, entry)
	w.header.Signals[entry.signal-1].addPage(uint32(number), &entry)
	w.encoder.reset(entry.signal)
}

func (w *Writer) getOffset() int64 { return w.flushedBytes + int64(len(w.buffer)) }

func (w *Writer) writeFrames(frames []byte) extent {
	location := newExtent(w.getOffset(), frames)
	if w.buffer = append(w.buffer, frames...); len(w.buffer) >= writeBufferBytes {
		w.flushBuffer()
	}
	return location
}

func (w *Writer) flushBuffer() {
	if w.err == nil {
		w.err = context.Cause(w.ctx)
	}
	if w.err == nil && len(w.buffer) > 0 {
		_, w.err = w.output.WriteAt(w.buffer, w.flushedBytes)
	}
	w.buffer, w.flushedBytes = w.buffer[:0], w.getOffset()
}

// Finish writes the dictionaries, the indexes, the page table and the header.
func (w *Writer) Finish(metadata Metadata) error {
	w.flushPage()
	h := &w.header
	h.Metadata = metadata
	for column := range w.dictionaries {
		h.Dictionaries[column] = w.writeDictionary(column)
		h.DictionaryBytes[column] = uint32(len(w.dictionaries[column].values.text)+16*len(w.dictionaries[column].witnesses)+1023) &^ 1023
	}
	h.TraceShift = chooseTraceShift(len(w.traceEntries))
	h.TraceIndex = w.writeIndex(frameTraceIndex, &w.traceEntries, h.TraceShift)
	h.SubjectIndex = w.writeIndex(frameSubjectIndex, &w.subjectEntries, 0)
	h.Pages = blockTable{w.getOffset(), uint32(len(w.pages))}
	for number := range w.pages {
		w.buffer = appendPageEntry(w.buffer, &w.pages[number], w.getOffset())
	}
	h.SizeBytes = w.getOffset()
	if w.flushBuffer(); w.err == nil {
		_, w.err = w.output.WriteAt(encodeFixedFrame(frameHeader, h), 0)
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
		e.frame = e.codec.appendDictionaryBlock(e.frame[:0], column, len(extents), builder.values.text, spans[first:end], builder.witnesses[first:end])
		extents = append(extents, w.writeFrames(e.frame))
	}
	return w.writeBlockTable(extents)
}

// writeIndex writes the entries of buffer, which are in page order, without the
// low shift bits of their fingerprints.
func (w *Writer) writeIndex(kind frameKind, buffer *[]uint64, shift uint32) blockTable {
	if shift > 0 {
		for index := range *buffer {
			(*buffer)[index] &^= (1<<shift - 1) << pageNumberBits
		}
	}
	*buffer, w.scratch = sortByHighBits(*buffer, w.scratch, pageNumberBits+uint(shift))
	entries := slices.Compact(*buffer)
	extents := make([]extent, (len(entries)+indexBlockEntryCount-1)/indexBlockEntryCount)
	for block := range extents {
		count := 0
		for count < len(entries) && findIndexBlock(entries[count]>>pageNumberBits, uint32(len(extents))) == uint32(block) {
			count++
		}
		w.encoder.frame = w.index.appendBlock(w.encoder.frame[:0], kind, entries[:count], shift)
		extents[block], entries = w.writeFrames(w.encoder.frame), entries[count:]
	}
	return w.writeBlockTable(extents)
}
