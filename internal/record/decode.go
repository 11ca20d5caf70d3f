package record

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/minio/minlz"
)

// DecodeBatch replaces dst.Rows with the rows that AppendBatch encoded in
// data. The rows alias dst.Buffer, not data. On error dst is empty.
func DecodeBatch(dst *Batch, data []byte) error { return decodeBatch(dst, data, false) }

// DecodePositionedBatch is DecodeBatch for AppendPositionedBatch.
func DecodePositionedBatch(dst *Batch, data []byte) error { return decodeBatch(dst, data, true) }

func decodeBatch(dst *Batch, data []byte, positioned bool) error {
	dst.Reset()
	end := len(data) - checksumBytes
	if end < 2 || crc32.Checksum(data[:end], checksumTable) != binary.LittleEndian.Uint32(data[end:]) {
		return fmt.Errorf("%w: checksum mismatch in %d bytes", ErrCorruptBatch, len(data))
	}
	if data[0] != batchVersion || data[1] != encodeBool(positioned) {
		return fmt.Errorf("%w: version %d and position flag %d, expected %d and %d",
			ErrCorruptBatch, data[0], data[1], batchVersion, encodeBool(positioned))
	}
	sections := cursor{data: data[2:end]}
	rowCount := sections.readUvarint()
	d := decoder{numbers: cursor{data: sections.readSized()}}
	// Each row has at least two bytes of times.
	if sections.failed || rowCount > uint64(len(d.numbers.data)/2) {
		return fmt.Errorf("%w: row count %d does not fit %d bytes", ErrCorruptBatch, rowCount, len(data))
	}
	content, err := decompressBlocks(dst.Buffer, &sections)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCorruptBatch, err)
	}
	dst.Buffer, d.content.data = content, content

	dst.Rows = slices.Grow(dst.Rows, int(rowCount))[:rowCount]
	previous := &Row{}
	for index := range dst.Rows {
		d.readRow(&dst.Rows[index], previous, positioned)
		previous = &dst.Rows[index]
	}
	if d.content.failed || d.numbers.failed || len(d.content.data)+len(d.numbers.data) > 0 {
		dst.Reset()
		return fmt.Errorf("%w: the sections do not hold exactly %d rows", ErrCorruptBatch, rowCount)
	}
	return nil
}

// MeasureBatch returns the decompressed size that the output of AppendBatch declares. It validates nothing.
func MeasureBatch(data []byte) int {
	if len(data) < 2+checksumBytes {
		return 0
	}
	sections := cursor{data: data[2 : len(data)-checksumBytes]}
	sections.readUvarint()
	sections.readSized()
	return measureBlocks(sections)
}

// measureBlocks returns the size that the valid headers at the start of blocks declare, at most maxContentBytes.
func measureBlocks(blocks cursor) (contentBytes int) {
	for len(blocks.data) > 0 {
		_, size, err := minlz.IsMinLZ(blocks.readSized())
		if blocks.failed || err != nil || size > blockBytes || contentBytes+size > maxContentBytes {
			break
		}
		contentBytes += size
	}
	return contentBytes
}

func decompressBlocks(content []byte, blocks *cursor) ([]byte, error) {
	content = slices.Grow(content, measureBlocks(*blocks))
	for len(blocks.data) > 0 {
		block := blocks.readSized()
		isMinLZ, size, err := minlz.IsMinLZ(block)
		if blocks.failed || err != nil || !isMinLZ || size > blockBytes || len(content)+size > maxContentBytes {
			return nil, fmt.Errorf("invalid header of the block at content offset %d", len(content))
		}
		content = slices.Grow(content, size)
		decoded, err := minlz.Decode(content[len(content):len(content)+size:len(content)+size], block)
		if err != nil {
			return nil, fmt.Errorf("decompress the block at content offset %d: %w", len(content), err)
		}
		content = append(content, decoded...)
	}
	return content, nil
}

type decoder struct {
	content, numbers cursor
	shared           [][]byte
	ids              idCache
}

func (d *decoder) readRow(row, previous *Row, positioned bool) {
	*row = Row{Signal: previous.Signal, Resource: previous.Resource, Scope: previous.Scope, Name: previous.Name}
	flags := uint16(d.content.readByte()) | uint16(d.content.readByte())<<8
	d.readNumbers(row, previous, flags, positioned)
	row.Kind = int32(d.content.readUvarint())
	if flags&hasStatus != 0 {
		row.Status = int32(d.content.readUvarint())
	}
	if flags&hasNewSignal != 0 {
		row.Signal = Signal(d.content.readByte())
	}
	if flags&hasNewResource != 0 {
		row.Resource = d.readShared()
	}
	if flags&hasNewScope != 0 {
		row.Scope = d.readShared()
	}
	if flags&hasNewName != 0 {
		row.Name = d.content.readSized()
	}
	if flags&hasAttributes != 0 {
		row.Attributes = d.content.readSized()
	}
	if flags&hasBody != 0 {
		row.Body = d.content.readSized()
	}
	if flags&hasRest != 0 {
		row.Rest = d.content.readSized()
	}
}

func (d *decoder) readNumbers(row, previous *Row, flags uint16, positioned bool) {
	if positioned {
		row.Position.Offset = previous.Position.Offset + d.numbers.readZigzag()
		row.Position.Ordinal = uint32(d.numbers.readUvarint())
	}
	row.Time = previous.Time + d.numbers.readZigzag()
	row.Duration = d.numbers.readZigzag()
	if flags&isTraceIDCached != 0 {
		row.TraceID = d.ids.traceIDs[d.numbers.readByte()]
	} else if flags&hasTraceID != 0 {
		copy(row.TraceID[:], d.numbers.readBytes(16))
		d.ids.traceIDs[row.TraceID[15]] = row.TraceID
	}
	for index, id := range [...]*[8]byte{&row.SpanID, &row.ParentSpanID} {
		if flags&(isSpanIDCached<<index) != 0 {
			*id = d.ids.spanIDs[d.numbers.readByte()]
		} else if flags&(hasSpanID<<index) != 0 {
			copy(id[:], d.numbers.readBytes(8))
			d.ids.spanIDs[id[7]] = *id
		}
	}
}

func (d *decoder) readShared() []byte {
	reference := d.content.readUvarint()
	if reference == 0 {
		d.shared = append(d.shared, d.content.readSized())
		reference = uint64(len(d.shared))
	}
	if reference > uint64(len(d.shared)) {
		d.content.failed = true
		return nil
	}
	return d.shared[reference-1]
}

// cursor reads from data. A read past its end sets failed and returns zero.
type cursor struct {
	data   []byte
	failed bool
}

func (c *cursor) readBytes(size uint64) []byte {
	if size > uint64(len(c.data)) {
		c.failed = true
		return nil
	}
	value := c.data[:size]
	c.data = c.data[size:]
	return SliceFrom(value, 0)
}

func (c *cursor) readByte() byte {
	if value := c.readBytes(1); value != nil {
		return value[0]
	}
	return 0
}

func (c *cursor) readUvarint() uint64 {
	value, size := binary.Uvarint(c.data)
	if size <= 0 {
		c.failed = true
		return 0
	}
	c.data = c.data[size:]
	return value
}

func (c *cursor) readZigzag() uint64 {
	value := c.readUvarint()
	return value>>1 ^ -(value & 1)
}

func (c *cursor) readSized() []byte { return c.readBytes(c.readUvarint()) }
