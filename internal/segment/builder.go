package segment

import (
	"fmt"
	"unsafe"

	"github.com/torvik/tombline/internal/record"
)

const (
	// maxBuilderRowCount lets an index share 64 bits with a fingerprint.
	maxBuilderRowCount = 1 << pageNumberBits
	maxBuilderBytes    = 3 << 30
	// The arena grows by chunks, which are never copied. A larger row has a chunk of its own.
	chunkBytes = 256 << 10
	// rowAlignment is the unit of the addresses and sizes of packed rows.
	rowAlignment = 8
	// prefetchDistance is the number of rows that are loaded ahead of their use.
	prefetchDistance = 12
	// arenaPrefetchBytes is how far ahead of the last row the arena is loaded.
	arenaPrefetchBytes = 2048
	// maxPrefetchBytes leaves the rest of a long value to the hardware prefetcher.
	maxPrefetchBytes = 1024
)

// Builder collects the rows of one segment in arenas without pointers. Add only
// appends: it runs on any core, where a hash table would be cold, so every lookup is
// left to the Writer. The zero value is empty.
type Builder struct {
	tables [len(record.Signals)]builderTable
	links  linkTable
	// symbols holds a value for each change of Resource, Scope or Name, with duplicates.
	symbols [symbolColumnCount]stringList
	// offsets holds a value for each change of Position.Offset. A packed row has its index.
	offsets []uint64
	// pool, unless nil, supplies the chunks.
	pool *Pool
}

// builderTable holds the rows of one signal.
type builderTable struct {
	rows []builderRow
	// chunks holds a packedRow and its variable-length fields for each row, so that
	// reading a row in another order is one contiguous access.
	chunks [][]byte
	// packedBytes is the length of all chunks.
	packedBytes int
}

// builderRow is what sorting needs to know about a row.
type builderRow struct {
	// key is the clustering key plus 1, or 0.
	key uint64
	// traceHash is 0 for a row without a trace ID.
	traceHash uint64
	// start is the index of the chunk times chunkBytes plus the offset in it, divided by rowAlignment.
	start   uint32
	symbols [symbolColumnCount]uint32
}

// packedRow is followed by the subject fingerprints, owners, attributes, body and rest.
type packedRow struct {
	rowValues
	subjectCount, namedCount, ownerCount, attributeBytes, bodyBytes, restBytes uint32
}

const packedRowBytes = int(unsafe.Sizeof(packedRow{}))

// NewBuilder returns an empty Builder.
func NewBuilder() *Builder { return new(Builder) }

// Reset empties b and keeps its buffers.
func (b *Builder) Reset() {
	for index := range b.tables {
		t := &b.tables[index]
		b.pool.releaseChunks(t.chunks)
		clear(t.chunks)
		t.rows, t.chunks, t.packedBytes = t.rows[:0], t.chunks[:0], 0
	}
	b.offsets = b.offsets[:0]
	b.links.reset()
	for column := range b.symbols {
		list := &b.symbols[column]
		list.text, list.spans = list.text[:0], list.spans[:0]
	}
}

// RowCount returns the number of rows in b, link rows included.
func (b *Builder) RowCount() int {
	rowCount := len(b.links.rows)
	for index := range b.tables {
		rowCount += len(b.tables[index].rows)
	}
	return rowCount
}

// SizeBytes returns the memory that the rows of b occupy.
func (b *Builder) SizeBytes() int {
	size := len(b.links.rows)*linkRowBytes + len(b.links.owners)*ownerBytes
	for index := range b.tables {
		size += len(b.tables[index].rows)*int(unsafe.Sizeof(builderRow{})) + b.tables[index].packedBytes
	}
	for column := range b.symbols {
		size += len(b.symbols[column].text) + 8*len(b.symbols[column].spans)
	}
	return size
}

func (b *Builder) getCapacityBytes() int {
	size := cap(b.links.rows)*linkRowBytes + cap(b.links.owners)*ownerBytes
	for index := range b.tables {
		size += cap(b.tables[index].rows) * int(unsafe.Sizeof(builderRow{}))
	}
	for column := range b.symbols {
		size += cap(b.symbols[column].text) + 8*cap(b.symbols[column].spans)
	}
	return size
}

// Add copies rows, which have Position, Subjects, Owners and a valid Signal.
func (b *Builder) Add(rows []record.Row) {
	var values [symbolColumnCount][]byte
	var symbols [symbolColumnCount]uint32
	hasSymbols := false
	for index := range rows {
		source := &rows[index]
		if len(b.offsets) == 0 || b.offsets[len(b.offsets)-1] != source.Position.Offset {
			b.offsets = append(b.offsets, source.Position.Offset)
		}
		if source.Signal == record.Links {
			b.links.add(linkRow{digest: splitTraceID(&source.TraceID), time: source.Time, offset: uint64(len(b.offsets) - 1), ordinal: source.Position.Ordinal, partition: source.Position.Partition}, source.Owners)
			continue
		}
		for column, value := range [...]*[]byte{&source.Resource, &source.Scope, &source.Name} {
			// Rows of one resource or scope share its bytes.
			if !hasSymbols || len(*value) != len(values[column]) || unsafe.SliceData(*value) != unsafe.SliceData(values[column]) {
				values[column], symbols[column] = *value, b.symbols[column].add(*value)
			}
		}
		hasSymbols = true
		b.tables[source.Signal-1].add(source, &symbols, len(b.offsets)-1, b.pool)
	}
}

// TranslateOffsets replaces the Position.Offset of each row, an index of offsets, with that element.
func (b *Builder) TranslateOffsets(offsets []uint64) {
	for index, provisional := range b.offsets {
		b.offsets[index] = offsets[provisional]
	}
}

func prefetchValue(value []byte) { prefetch(value[:min(len(value), maxPrefetchBytes)]) }

func (t *builderTable) add(source *record.Row, symbols *[symbolColumnCount]uint32, offsetIndex int, pool *Pool) {
	subjects := source.Subjects[:len(source.Subjects)-int(source.InheritedTokenCount)]
	size := (packedRowBytes + 8*len(subjects) + ownerBytes*len(source.Owners) + len(source.Attributes) + len(source.Body) + len(source.Rest) + rowAlignment - 1) &^ (rowAlignment - 1)
	if len(t.chunks) == 0 || len(t.chunks[len(t.chunks)-1])+size > chunkBytes {
		t.chunks = append(t.chunks, pool.acquireChunk(size))
	}
	chunk := &t.chunks[len(t.chunks)-1]
	start := len(*chunk)
	*chunk = (*chunk)[:start+size]
	t.packedBytes += size
	if ahead := start + arenaPrefetchBytes; ahead+size <= cap(*chunk) {
		prefetchValue((*chunk)[ahead : ahead+size])
	}
	packed, tail := (*packedRow)(unsafe.Pointer(&(*chunk)[start])), (*chunk)[start+packedRowBytes:]
	packed.time, packed.duration, packed.offset, packed.ordinal = source.Time, source.Duration, uint64(offsetIndex), source.Position.Ordinal
	traceLow, traceHigh := littleEndian.Uint64(source.TraceID[:]), littleEndian.Uint64(source.TraceID[8:])
	packed.traceID[0], packed.traceID[1] = traceLow, traceHigh
	packed.spanID, packed.parentID = littleEndian.Uint64(source.SpanID[:]), littleEndian.Uint64(source.ParentSpanID[:])
	packed.kind, packed.status, packed.partition, packed.ownerCount = source.Kind, source.Status, source.Position.Partition, uint32(len(source.Owners))
	packed.subjectCount, packed.namedCount, packed.attributeBytes = uint32(len(subjects)), uint32(len(subjects))-source.MentionCount, uint32(len(source.Attributes))
	packed.bodyBytes, packed.restBytes = uint32(len(source.Body)), uint32(len(source.Rest))

	key, hasKey := FindClusteringKey(source)
	if hasKey {
		key++
	}
	for index := range subjects {
		*(*uint64)(unsafe.Pointer(&tail[8*index])) = FingerprintSubject(subjects[index])
	}
	tail = tail[8*len(subjects):]
	for _, owner := range source.Owners {
		*(*record.Owner)(unsafe.Pointer(&tail[0])), tail = owner, tail[ownerBytes:]
	}
	tail = tail[copy(tail, source.Attributes):]
	if len(source.Body)+len(source.Rest) > 0 {
		copy(tail[copy(tail, source.Body):], source.Rest)
	}
	if len(t.rows) == cap(t.rows) {
		t.rows = growArena(t.rows, 1)
	}
	t.rows = t.rows[:len(t.rows)+1]
	r := &t.rows[len(t.rows)-1]
	r.key, r.traceHash, r.start = key, (traceLow^traceHigh*0xD6E8FEB86659FD93)*0x9E3779B97F4A7C15, uint32(((len(t.chunks)-1)*chunkBytes+start)/rowAlignment)
	r.symbols[0], r.symbols[1], r.symbols[2] = symbols[0], symbols[1], symbols[2]
}

// growArena returns a copy of arena with room for count more elements.
func growArena[T any](arena []T, count int) []T {
	grown := make([]T, len(arena), len(arena)+len(arena)/2+count)
	copy(grown, arena)
	return grown
}

// getBytesFrom returns the rest of the chunk from the row at start on.
func (t *builderTable) getBytesFrom(start uint32) []byte {
	address := uint64(start) * rowAlignment
	return t.chunks[address/chunkBytes][address%chunkBytes:]
}

// unpack returns the row at start. text begins with its attributes, body and rest.
func (t *builderTable) unpack(start uint32) (packed *packedRow, subjects []uint64, owners []record.Owner, text []byte) {
	data := t.getBytesFrom(start)
	packed, text = (*packedRow)(unsafe.Pointer(&data[0])), data[packedRowBytes:]
	if packed.subjectCount > 0 {
		subjects = unsafe.Slice((*uint64)(unsafe.Pointer(&text[0])), packed.subjectCount)
	}
	if text = text[8*len(subjects):]; packed.ownerCount > 0 {
		owners = unsafe.Slice((*record.Owner)(unsafe.Pointer(&text[0])), packed.ownerCount)
	}
	return packed, subjects, owners, text[ownerBytes*len(owners):]
}

func (r *packedRow) splitText(text []byte) (attributes, body, rest []byte) {
	bodyEnd := r.attributeBytes + r.bodyBytes
	restEnd := bodyEnd + r.restBytes
	return text[:r.attributeBytes:r.attributeBytes], text[r.attributeBytes:bodyEnd:bodyEnd], text[bodyEnd:restEnd:restEnd]
}

// fillRow sets dst, except for Signal, the symbols and Subjects, from the row of t at start.
func (b *Builder) fillRow(dst *record.Row, t *builderTable, start uint32) {
	r, _, owners, text := t.unpack(start)
	dst.Position, dst.Owners = record.Position{Offset: b.offsets[r.offset], Ordinal: r.ordinal, Partition: r.partition}, owners
	dst.Time, dst.Duration, dst.Kind, dst.Status = r.time, r.duration, r.kind, r.status
	storeTraceID(&dst.TraceID, r.traceID)
	littleEndian.PutUint64(dst.SpanID[:], r.spanID)
	littleEndian.PutUint64(dst.ParentSpanID[:], r.parentID)
	dst.Attributes, dst.Body, dst.Rest = r.splitText(text)
}

// ForEachRow calls visit for each row, without Subjects, until it returns an
// error. The row is valid during the call.
func (b *Builder) ForEachRow(visit func(row *record.Row) error) error {
	var decoded record.Row
	for tableIndex, signal := range record.Signals {
		t := &b.tables[tableIndex]
		for _, r := range t.rows {
			decoded.Signal = signal
			decoded.Resource, decoded.Scope, decoded.Name = b.symbols[0].get(r.symbols[0]), b.symbols[1].get(r.symbols[1]), b.symbols[2].get(r.symbols[2])
			b.fillRow(&decoded, t, r.start)
			if err := visit(&decoded); err != nil {
				return err
			}
		}
	}
	for _, link := range b.links.rows {
		link.offset = b.offsets[link.offset]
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
