package build

import (
	"encoding/binary"
	"fmt"
	"unsafe"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
	"github.com/torvik/tombline/internal/stores/segment/page"
)

const (
	// maxBuilderRowCount lets an index share 64 bits with a fingerprint.
	maxBuilderRowCount = 1 << page.NumberBits
	maxBuilderBytes    = 3 << 30
	// The arena grows by chunks, which are never copied. A larger row has a chunk of its own.
	chunkBytes = 64 << 10
	// Beyond minBucketedBytes, a table with buckets keeps the rows with the same bucketBits high bits of their
	// clustering key in the same chunks. Reading them in order then stays within the reach of the TLB.
	bucketBits       = 5
	minBucketedBytes = 2 << 20
	// rowAlignment is the unit of the addresses and sizes of packed rows.
	rowAlignment = 8
	// arenaPrefetchBytes is how far ahead of the last row the arena is loaded.
	arenaPrefetchBytes = 1024
)

// Builder collects the rows of one segment in arenas without pointers. Add only
// appends: it runs on any core, where a hash table would be cold, so every lookup is
// left to the Writer. The zero value is empty.
type Builder struct {
	// Pace, unless nil, is called about every thousand rows that a split.SliceReader adds or a Writer takes.
	Pace func()
	// Refill, unless nil, replaces the rows with the next part of a segment that is too large for
	// the memory, and reports whether there was one. Whoever writes the rows calls it afterwards.
	Refill func() (bool, error)

	Tables [len(record.Signals)]builderTable
	links  linkTable
	// Symbols holds a value for each change of Resource, Scope or Name, with duplicates.
	Symbols [page.SymbolColumnCount]encoding.StringList
	// LargeSymbols holds the indexes of the large values of symbols that a dictionary may admit.
	LargeSymbols [page.SymbolColumnCount][]uint32
	// offsets holds a value for each change of Position.Offset. A packed row has its index, or
	// the offset itself if the rows come from a split.SliceReader, which leaves this empty.
	offsets []logpos.Offset
	// Pool, unless nil, supplies the chunks.
	Pool         *Pool
	fingerprints []uint64
}

// builderTable holds the rows of one signal.
type builderTable struct {
	rows []builderRow
	// chunks holds a packedRow and its variable-length fields for each row, so that
	// reading a row in another order is one contiguous access.
	chunks [][]byte
	// packedBytes is the length of all chunks.
	packedBytes int
	// HasBuckets is set if every row of a trace has its clustering key.
	HasBuckets bool
	// openChunks holds the index plus 1 of the last chunk of the rows without a bucket, and then of each bucket.
	openChunks [1 + 1<<bucketBits]uint32
}

// builderRow is what sorting needs to know about a row.
type builderRow struct {
	// keyAndSize is the clustering key plus 1, or 0, above the prefetchSizeBits of a sortedRow.
	keyAndSize uint64
	// traceHash is 0 for a row without a trace ID.
	traceHash uint32
	// start is the index of the chunk times chunkBytes plus the offset in it, divided by rowAlignment.
	start uint32
}

// packedRow is followed by the subject fingerprints, owners, attributes, body and rest.
type packedRow struct {
	page.RowValues
	// symbols index Builder.symbols.
	symbols                                                                    [page.SymbolColumnCount]uint32
	subjectCount, namedCount, ownerCount, attributeBytes, bodyBytes, restBytes uint32
}

const packedRowBytes = int(unsafe.Sizeof(packedRow{}))

// NewBuilder returns an empty Builder.
func NewBuilder() *Builder { return new(Builder) }

// Reset empties b and keeps its buffers.
func (b *Builder) Reset() {
	for index := range b.Tables {
		t := &b.Tables[index]
		b.Pool.releaseChunks(t.chunks)
		clear(t.chunks)
		*t = builderTable{rows: t.rows[:0], chunks: t.chunks[:0]}
	}
	b.offsets = b.offsets[:0]
	b.links.reset()
	for column := range b.Symbols {
		list := &b.Symbols[column]
		list.Text, list.Spans, b.LargeSymbols[column] = list.Text[:0], list.Spans[:0], nil
	}
}

// RowCount returns the number of rows in b, link rows included.
func (b *Builder) RowCount() int {
	rowCount := len(b.links.rows)
	for index := range b.Tables {
		rowCount += len(b.Tables[index].rows)
	}
	return rowCount
}

// SizeBytes returns the memory that the rows of b occupy.
func (b *Builder) SizeBytes() int {
	size := len(b.links.rows)*linkRowBytes + len(b.links.owners)*page.OwnerBytes
	for index := range b.Tables {
		size += len(b.Tables[index].rows)*int(unsafe.Sizeof(builderRow{})) + b.Tables[index].packedBytes
	}
	for column := range b.Symbols {
		size += len(b.Symbols[column].Text) + 8*len(b.Symbols[column].Spans)
	}
	return size
}

func (b *Builder) getCapacityBytes() int {
	size := cap(b.links.rows)*linkRowBytes + cap(b.links.owners)*page.OwnerBytes
	for index := range b.Tables {
		size += cap(b.Tables[index].rows) * int(unsafe.Sizeof(builderRow{}))
	}
	for column := range b.Symbols {
		size += cap(b.Symbols[column].Text) + 8*cap(b.Symbols[column].Spans)
	}
	return size
}

// Add copies rows, which have Position, Subjects, Owners and a valid Signal.
func (b *Builder) Add(rows []record.Row) {
	var values [page.SymbolColumnCount][]byte
	var symbols [page.SymbolColumnCount]uint32
	hasSymbols := false
	for index := range rows {
		source := &rows[index]
		offsetIndex := b.addOffset(source.Position.Offset)
		if source.Signal == record.Links {
			link := b.links.add(source.Owners)
			link.TraceID[0], link.TraceID[1] = binary.LittleEndian.Uint64(source.TraceID[:]), binary.LittleEndian.Uint64(source.TraceID[8:])
			link.Time, link.Offset, link.Ordinal, link.Partition = source.Time, offsetIndex, source.Position.Ordinal, source.Position.Partition
			continue
		}
		for column, value := range [...]*[]byte{&source.Resource, &source.Scope, &source.Name} {
			// Rows of one resource or scope share its bytes.
			if !hasSymbols || !encoding.IsSameSlice(*value, values[column]) {
				values[column], symbols[column] = *value, b.AddSharedSymbol(column, *value)
			}
		}
		hasSymbols = true
		b.fingerprints = page.AppendFingerprints(b.fingerprints[:0], source.Subjects[:len(source.Subjects)-int(source.InheritedTokenCount)])
		subjects := page.SubjectList{Fingerprints: b.fingerprints, NamedCount: uint32(len(b.fingerprints)) - source.MentionCount}
		packed, text := b.Tables[source.Signal-1].AddRow(binary.LittleEndian.Uint64(source.TraceID[:]), binary.LittleEndian.Uint64(source.TraceID[8:]),
			&symbols, subjects, source.Owners, len(source.Attributes), len(source.Body), len(source.Rest), b.Pool)
		packed.Time, packed.Duration, packed.Offset, packed.Ordinal = source.Time, source.Duration, offsetIndex, source.Position.Ordinal
		packed.SpanID, packed.ParentID = binary.LittleEndian.Uint64(source.SpanID[:]), binary.LittleEndian.Uint64(source.ParentSpanID[:])
		packed.Kind, packed.Status, packed.Partition = source.Kind, source.Status, source.Position.Partition
		if text = text[copy(text, source.Attributes):]; len(source.Body)+len(source.Rest) > 0 {
			copy(text[copy(text, source.Body):], source.Rest)
		}
	}
}

// addOffset returns the index in b.offsets for the next row, which has offset.
func (b *Builder) addOffset(offset logpos.Offset) logpos.Offset {
	if len(b.offsets) == 0 || b.offsets[len(b.offsets)-1] != offset {
		b.offsets = append(b.offsets, offset)
	}
	return logpos.Offset(len(b.offsets) - 1)
}

func (b *Builder) getOffset(packed *page.RowValues) logpos.Offset {
	if len(b.offsets) == 0 {
		return packed.Offset
	}
	return b.offsets[packed.Offset]
}

// TranslateOffsets replaces the Position.Offset of each row, an index of offsets, with that element.
func (b *Builder) TranslateOffsets(offsets []logpos.Offset) {
	for index, provisional := range b.offsets {
		b.offsets[index] = offsets[provisional]
	}
}

// AddRow appends a row with symbols, subjects, owners and strings of the given sizes. The caller
// sets its page.RowValues except traceID, and fills text with its attributes, body and rest.
func (t *builderTable) AddRow(traceLow, traceHigh uint64, symbols *[page.SymbolColumnCount]uint32, subjects page.SubjectList, owners []record.Owner, attributeBytes, bodyBytes, restBytes int, pool *Pool) (packed *packedRow, text []byte) {
	size := (packedRowBytes + 8*len(subjects.Fingerprints) + page.OwnerBytes*len(owners) + attributeBytes + bodyBytes + restBytes + rowAlignment - 1) &^ (rowAlignment - 1)
	var key, bucket uint64
	if len(owners) > 0 {
		key = page.FingerprintSubject(owners[0].Digest) + 1
	} else if subjects.NamedCount > 0 {
		key = subjects.Fingerprints[0] + 1
	}
	if key != 0 && t.HasBuckets && t.packedBytes >= minBucketedBytes {
		bucket = 1 + (key-1)>>(8*page.FingerprintBytes-bucketBits)
	}
	chunkIndex := int(t.openChunks[bucket]) - 1
	if chunkIndex < 0 || len(t.chunks[chunkIndex])+size > chunkBytes {
		chunkIndex, t.chunks = len(t.chunks), append(t.chunks, pool.acquireChunk(size))
		t.openChunks[bucket] = uint32(len(t.chunks))
	}
	chunk := &t.chunks[chunkIndex]
	start := len(*chunk)
	*chunk = (*chunk)[:start+size]
	t.packedBytes += size
	if ahead := start + arenaPrefetchBytes; ahead+size <= cap(*chunk) {
		encoding.PrefetchValue((*chunk)[ahead : ahead+size])
	}
	packed, text = (*packedRow)(unsafe.Pointer(&(*chunk)[start])), (*chunk)[start+packedRowBytes:]
	packed.TraceID[0], packed.TraceID[1] = traceLow, traceHigh
	packed.symbols[0], packed.symbols[1], packed.symbols[2] = symbols[0], symbols[1], symbols[2]
	packed.subjectCount, packed.namedCount, packed.ownerCount = uint32(len(subjects.Fingerprints)), subjects.NamedCount, uint32(len(owners))
	packed.attributeBytes, packed.bodyBytes, packed.restBytes = uint32(attributeBytes), uint32(bodyBytes), uint32(restBytes)

	for index, fingerprint := range subjects.Fingerprints {
		*(*uint64)(unsafe.Pointer(&text[8*index])) = fingerprint
	}
	text = text[8*len(subjects.Fingerprints):]
	for index := range owners {
		owner := (*record.Owner)(unsafe.Pointer(&text[0]))
		owner.Digest, owner.Key, text = owners[index].Digest, owners[index].Key, text[page.OwnerBytes:]
	}
	if len(t.rows) == cap(t.rows) {
		t.rows = growArena(t.rows, 1)
	}
	t.rows = t.rows[:len(t.rows)+1]
	r := &t.rows[len(t.rows)-1]
	r.keyAndSize = key<<prefetchSizeBits | uint64(min(size, encoding.MaxPrefetchBytes)/rowAlignment)
	r.traceHash, r.start = uint32((traceLow^traceHigh*0xD6E8FEB86659FD93)*0x9E3779B97F4A7C15>>32), uint32((chunkIndex*chunkBytes+start)/rowAlignment)
	return packed, text
}

// growArena returns a copy of arena with room for count more elements.
func growArena[T any](arena []T, count int) []T {
	grown := make([]T, len(arena), len(arena)+len(arena)/2+count)
	copy(grown, arena)
	return grown
}

func (t *builderTable) getPackedRow(start uint32) *packedRow {
	address := uint64(start) * rowAlignment
	return (*packedRow)(unsafe.Pointer(&t.chunks[address/chunkBytes][address%chunkBytes]))
}

// getTail returns count elements that start offset bytes after r. Without elements that address may be beyond the chunk.
func getTail[T any](r *packedRow, offset, count uint32) []T {
	distance := (uintptr(packedRowBytes) + uintptr(offset)) & uintptr(encoding.CompareWords(uint64(count), 0)-1)
	return unsafe.Slice((*T)(unsafe.Add(unsafe.Pointer(r), distance)), count)
}

func (r *packedRow) getSubjects() page.SubjectList {
	return page.SubjectList{Fingerprints: getTail[uint64](r, 0, r.subjectCount), NamedCount: r.namedCount}
}

func (r *packedRow) getOwners() []record.Owner {
	return getTail[record.Owner](r, 8*r.subjectCount, r.ownerCount)
}

func (r *packedRow) getText() (attributes, body, rest []byte) {
	bodyEnd := r.attributeBytes + r.bodyBytes
	text := getTail[byte](r, 8*r.subjectCount+uint32(page.OwnerBytes)*r.ownerCount, bodyEnd+r.restBytes)
	return text[:r.attributeBytes:r.attributeBytes], text[r.attributeBytes:bodyEnd:bodyEnd], text[bodyEnd:]
}

// fillRow sets dst, except for Signal, the symbols and Subjects.
func (b *Builder) fillRow(dst *record.Row, r *packedRow) {
	dst.Position, dst.Owners = record.Position{Offset: b.getOffset(&r.RowValues), Ordinal: r.Ordinal, Partition: r.Partition}, record.SliceFrom(r.getOwners(), 0)
	dst.Time, dst.Duration, dst.Kind, dst.Status = r.Time, r.Duration, r.Kind, r.Status
	page.StoreTraceID(&dst.TraceID, r.TraceID)
	binary.LittleEndian.PutUint64(dst.SpanID[:], r.SpanID)
	binary.LittleEndian.PutUint64(dst.ParentSpanID[:], r.ParentID)
	dst.Attributes, dst.Body, dst.Rest = r.getText()
}

// ForEachRow calls visit for each row, without Subjects, until it returns an
// error. The row is valid during the call.
func (b *Builder) ForEachRow(visit func(row *record.Row) error) error {
	var decoded record.Row
	for tableIndex, signal := range record.Signals {
		t := &b.Tables[tableIndex]
		for index := range t.rows {
			r := t.getPackedRow(t.rows[index].start)
			decoded.Signal = signal
			decoded.Resource, decoded.Scope, decoded.Name = b.Symbols[0].Get(r.symbols[0]), b.Symbols[1].Get(r.symbols[1]), b.Symbols[2].Get(r.symbols[2])
			b.fillRow(&decoded, r)
			if err := visit(&decoded); err != nil {
				return err
			}
		}
	}
	for _, link := range b.links.rows {
		link.Offset = b.offsets[link.Offset]
		link.fillRow(&decoded, b.links.getOwners(&link))
		if err := visit(&decoded); err != nil {
			return err
		}
	}
	return nil
}

func (b *Builder) checkLimits() error {
	if b.RowCount() > maxBuilderRowCount || b.SizeBytes() > maxBuilderBytes {
		return fmt.Errorf("builder has %d rows in %d bytes, the limits are %d and %d", b.RowCount(), b.SizeBytes(), maxBuilderRowCount, maxBuilderBytes)
	}
	return nil
}
