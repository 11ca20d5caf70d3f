package export

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"hash/maphash"
	"io"
	"slices"

	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/rle"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// The library supplies the metadata types and the encodings. Its writer takes no
// dictionary indexes, so it needs the text of every value (journal/decisions/export-speed.md).

const (
	parquetMagic = "PAR1"
	// A page ends at pageBytes of values or pageRowCount rows.
	pageBytes    = 128 << 10
	pageRowCount = 20_000
)

// stringTable numbers distinct strings. The zero value is empty.
type stringTable struct {
	// encoded holds each string after its 4-byte length: the PLAIN encoding.
	encoded []byte
	count   int32
	// slots is a hash table with linear probing, at most half full.
	slots []stringSlot
}

// stringSlot is empty if start, the offset of its string in stringTable.encoded, is 0.
type stringSlot struct {
	hash         uint32
	index, start int32
}

var hashSeed = maphash.MakeSeed()

// intern returns the index of value. The indexes are consecutive.
func (t *stringTable) intern(value []byte) int32 {
	if 2*int(t.count) >= len(t.slots) {
		t.grow()
	}
	hash, mask := uint32(maphash.Bytes(hashSeed, value)), uint32(len(t.slots)-1)
	for position := hash; ; position++ {
		slot := &t.slots[position&mask]
		if slot.start == 0 {
			*slot = stringSlot{hash, t.count, int32(len(t.encoded) + 4)}
			t.count++
			t.encoded = append(binary.LittleEndian.AppendUint32(reserve(t.encoded, 4+len(value)), uint32(len(value))), value...)
			return slot.index
		}
		if slot.hash == hash && bytes.Equal(t.encoded[slot.start:][:binary.LittleEndian.Uint32(t.encoded[slot.start-4:])], value) {
			return slot.index
		}
	}
}

func (t *stringTable) grow() {
	slots := make([]stringSlot, max(2*len(t.slots), 16))
	mask := uint32(len(slots) - 1)
	for _, slot := range t.slots {
		position := slot.hash
		for slots[position&mask].start != 0 {
			position++
		}
		slots[position&mask] = slot
	}
	t.slots = slots
}

func (t *stringTable) reset() {
	t.encoded, t.count = t.encoded[:0], 0
	clear(t.slots)
}

// reserve doubles buffer if it lacks room for byteCount more; append would add only a quarter.
func reserve(buffer []byte, byteCount int) []byte {
	if cap(buffer)-len(buffer) >= byteCount {
		return buffer
	}
	return slices.Grow(buffer, len(buffer)+byteCount)
}

// column is one top-level column of the open row group. Each row adds to levels if the
// column is optional, and unless it is null to the one of values, indexes and integers
// that encoding selects.
type column struct {
	name       string
	valueType  parquet.Type
	encoding   format.Encoding
	isOptional bool

	levels     []byte
	values     []byte
	indexes    []int32
	integers   []int64
	dictionary stringTable

	// pages holds the finished data pages, with pagedRowCount rows.
	pages                        []byte
	pagedRowCount                int
	nullCount, uncompressedBytes int64
	// bounds holds the minimum and the maximum of each page of integers.
	bounds []int64
}

// addLevel records whether the next row has a value, and returns isPresent.
func (c *column) addLevel(isPresent bool) bool {
	if isPresent {
		c.levels = append(c.levels, 1)
	} else {
		c.levels, c.nullCount = append(c.levels, 0), c.nullCount+1
	}
	return isPresent
}

// nullIndex is the dictionary index of a null.
const nullIndex = -1

// intern returns the dictionary index of text. An optional column has null for an empty text.
func (c *column) intern(text []byte) int32 {
	if c.isOptional && len(text) == 0 {
		return nullIndex
	}
	return c.dictionary.intern(text)
}

func (c *column) addIndex(index int32) {
	if !c.isOptional || c.addLevel(index != nullIndex) {
		c.indexes = append(c.indexes, index)
	}
}

// beginText returns the buffer to which the caller appends one text for endText.
func (c *column) beginText() []byte { return append(c.values, 0, 0, 0, 0) }

// endText adds the text that ends buffer. An optional column has null for an empty text.
func (c *column) endText(buffer []byte) {
	if length := len(buffer) - len(c.values) - 4; !c.isOptional || c.addLevel(length > 0) {
		binary.LittleEndian.PutUint32(buffer[len(c.values):], uint32(length))
		c.values = buffer
	}
}

// parquetWriter writes a Parquet file with zstd pages of version 1.
type parquetWriter struct {
	output   io.Writer
	offset   int64
	columns  []*column
	encoder  *zstd.Encoder
	metadata format.FileMetaData
	// rowCount is the number of rows in the open row group.
	rowCount                  int
	encoded, page, compressed []byte
	// err is the first error.
	err error
}

func newParquetWriter(output io.Writer) *parquetWriter {
	w := &parquetWriter{output: output, metadata: format.FileMetaData{Version: 2, CreatedBy: "tombline", Schema: []format.SchemaElement{{Name: "record"}}}}
	w.encoder, w.err = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithAllLitEntropyCompression(true),
		zstd.WithWindowSize(pageBytes), zstd.WithEncoderCRC(false), zstd.WithZeroFrames(true))
	w.write([]byte(parquetMagic))
	return w
}

// addColumn must be called before the first row.
func (w *parquetWriter) addColumn(name string, node parquet.Node, encoding format.Encoding) *column {
	c := &column{name: name, valueType: node.Type(), encoding: encoding, isOptional: node.Optional()}
	element := format.SchemaElement{Name: name, Type: thrift.New(*c.valueType.PhysicalType()), RepetitionType: thrift.New(format.Required)}
	if c.isOptional {
		element.RepetitionType = thrift.New(format.Optional)
	}
	if converted := c.valueType.ConvertedType(); converted != nil {
		element.ConvertedType = thrift.New(*converted)
	}
	if logical := c.valueType.LogicalType(); logical != nil {
		element.LogicalType = *logical
	}
	w.columns, w.metadata.Schema = append(w.columns, c), append(w.metadata.Schema, element)
	w.metadata.Schema[0].NumChildren = thrift.New(int32(len(w.columns)))
	w.metadata.ColumnOrders = append(w.metadata.ColumnOrders, format.ColumnOrder{Value: &format.TypeDefinedOrder{}})
	return c
}

func (w *parquetWriter) write(data []byte) {
	if w.offset += int64(len(data)); w.err == nil {
		_, w.err = w.output.Write(data)
	}
}

// check returns data and keeps err.
func (w *parquetWriter) check(data []byte, err error) []byte {
	if err != nil {
		w.err = errors.Join(w.err, err)
	}
	return data
}

// endRows records that every column has rowCount more rows, and returns the memory of the row group.
func (w *parquetWriter) endRows(rowCount int) (sizeBytes int) {
	w.rowCount += rowCount
	for _, c := range w.columns {
		if len(c.values) >= pageBytes || w.rowCount-c.pagedRowCount >= pageRowCount {
			w.endPage(c)
		}
		sizeBytes += len(c.pages) + len(c.dictionary.encoded)
	}
	return sizeBytes
}

func (w *parquetWriter) endPage(c *column) {
	if c.pagedRowCount == w.rowCount {
		return
	}
	if w.page = w.page[:0]; c.isOptional {
		w.encoded = w.check((&rle.Encoding{BitWidth: 1}).EncodeLevels(w.encoded, c.levels))
		w.page = append(binary.LittleEndian.AppendUint32(w.page, uint32(len(w.encoded))), w.encoded...)
	}
	switch w.encoded = w.encoded[:0]; c.encoding {
	case format.RLEDictionary:
		w.encoded = w.check(parquet.RLEDictionary.EncodeInt32(w.encoded, c.indexes))
	case format.DeltaBinaryPacked:
		w.encoded = w.check(parquet.DeltaBinaryPacked.EncodeInt64(w.encoded, c.integers))
		if len(c.integers) > 0 {
			c.bounds = append(c.bounds, slices.Min(c.integers), slices.Max(c.integers))
		}
	}
	w.page = append(append(w.page, w.encoded...), c.values...)
	c.pages = w.appendPage(c.pages, c, w.page, format.PageHeader{Type: format.DataPage, DataPageHeader: thrift.New(format.DataPageHeader{
		NumValues: int32(w.rowCount - c.pagedRowCount), Encoding: c.encoding, DefinitionLevelEncoding: format.RLE, RepetitionLevelEncoding: format.RLE,
	})})
	c.levels, c.values, c.indexes, c.integers, c.pagedRowCount = c.levels[:0], c.values[:0], c.indexes[:0], c.integers[:0], w.rowCount
}

// appendPage completes header, and appends it and the compressed content of a page of c.
func (w *parquetWriter) appendPage(dst []byte, c *column, content []byte, header format.PageHeader) []byte {
	w.compressed = w.encoder.EncodeAll(content, w.compressed[:0])
	header.UncompressedPageSize, header.CompressedPageSize, header.CRC = int32(len(content)), int32(len(w.compressed)), int32(crc32.ChecksumIEEE(w.compressed))
	encoded := w.check(thrift.Marshal(new(thrift.CompactProtocol), &header))
	c.uncompressedBytes += int64(len(encoded) + len(content))
	return append(append(reserve(dst, len(encoded)+len(w.compressed)), encoded...), w.compressed...)
}

// endRowGroup writes the open row group, if it has a row, and empties the dictionaries.
func (w *parquetWriter) endRowGroup() {
	if w.rowCount == 0 {
		return
	}
	group := format.RowGroup{NumRows: int64(w.rowCount), FileOffset: w.offset, Ordinal: int16(len(w.metadata.RowGroups))}
	for _, c := range w.columns {
		chunk := w.writeChunk(c)
		group.Columns, group.TotalByteSize = append(group.Columns, format.ColumnChunk{MetaData: chunk}), group.TotalByteSize+chunk.TotalUncompressedSize
	}
	group.TotalCompressedSize = w.offset - group.FileOffset
	w.metadata.RowGroups, w.metadata.NumRows, w.rowCount = append(w.metadata.RowGroups, group), w.metadata.NumRows+group.NumRows, 0
}

func (w *parquetWriter) writeChunk(c *column) format.ColumnMetaData {
	w.endPage(c)
	start := w.offset
	chunk := format.ColumnMetaData{
		Type: *c.valueType.PhysicalType(), Encoding: []format.Encoding{format.RLE, c.encoding}, PathInSchema: []string{c.name},
		Codec: format.Zstd, NumValues: int64(w.rowCount), Statistics: format.Statistics{NullCount: c.nullCount},
	}
	if c.encoding == format.RLEDictionary {
		chunk.Encoding, chunk.DictionaryPageOffset = append(chunk.Encoding, format.Plain), start
		w.page = w.appendPage(w.page[:0], c, c.dictionary.encoded, format.PageHeader{Type: format.DictionaryPage, DictionaryPageHeader: thrift.New(format.DictionaryPageHeader{
			NumValues: c.dictionary.count, Encoding: format.Plain,
		})})
		w.write(w.page)
	}
	if len(c.bounds) > 0 {
		chunk.Statistics.MinValue = binary.LittleEndian.AppendUint64(nil, uint64(slices.Min(c.bounds)))
		chunk.Statistics.MaxValue = binary.LittleEndian.AppendUint64(nil, uint64(slices.Max(c.bounds)))
	}
	chunk.DataPageOffset = w.offset
	w.write(c.pages)
	chunk.TotalCompressedSize, chunk.TotalUncompressedSize = w.offset-start, c.uncompressedBytes
	c.pages, c.bounds, c.pagedRowCount, c.nullCount, c.uncompressedBytes = c.pages[:0], c.bounds[:0], 0, 0, 0
	c.dictionary.reset()
	return chunk
}

func (w *parquetWriter) close() error {
	w.endRowGroup()
	footer := w.check(thrift.Marshal(new(thrift.CompactProtocol), &w.metadata))
	w.write(append(binary.LittleEndian.AppendUint32(footer, uint32(len(footer))), parquetMagic...))
	return w.err
}
