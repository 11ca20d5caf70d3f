package record

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/minio/minlz"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
)

// DecodeBatch replaces dst.Rows with the rows that AppendBatch encoded in
// data. The rows alias dst.Buffer, not data. On error dst is empty.
func DecodeBatch(dst *Batch, data []byte) error { return decodeBatch(dst, data, false) }

// DecodePositionedBatch is DecodeBatch for AppendPositionedBatch.
func DecodePositionedBatch(dst *Batch, data []byte) error { return decodeBatch(dst, data, true) }

func decodeBatch(dst *Batch, data []byte, positioned bool) error {
	dst.Reset()
	end := len(data) - codec.ChecksumBytes
	if end < 2 || codec.ComputeChecksum(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return fmt.Errorf("%w: checksum mismatch in %d bytes", ErrCorruptBatch, len(data))
	}
	if data[0] == 0 || data[0] > batchVersion || data[1] != codec.EncodeBool(positioned) {
		return fmt.Errorf("%w: version %d and position flag %d, expected 1 to %d and %d",
			ErrCorruptBatch, data[0], data[1], batchVersion, codec.EncodeBool(positioned))
	}
	sections := codec.Decoder{Data: data[2:end]}
	rowCount := sections.ReadUvarint()
	d := decoder{numbers: codec.Decoder{Data: sections.ReadSized()}}
	// Each row has at least two bytes of times.
	if sections.Failed || rowCount > uint64(len(d.numbers.Data)/2) {
		return fmt.Errorf("%w: row count %d does not fit %d bytes", ErrCorruptBatch, rowCount, len(data))
	}
	content, err := decompressBlocks(dst.Buffer, &sections)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCorruptBatch, err)
	}
	dst.Buffer, d.content.Data, d.owners = content, content, dst.Owners

	dst.Rows = slices.Grow(dst.Rows, int(rowCount))[:rowCount]
	previous := &Row{}
	for index := range dst.Rows {
		d.readRow(&dst.Rows[index], previous, positioned)
		previous = &dst.Rows[index]
	}
	dst.Owners = d.owners
	if d.content.Failed || d.numbers.Failed || len(d.content.Data)+len(d.numbers.Data) > 0 {
		dst.Reset()
		return fmt.Errorf("%w: the sections do not hold exactly %d rows", ErrCorruptBatch, rowCount)
	}
	return nil
}

// MeasureBatch returns the decompressed size that the output of AppendBatch declares. It validates nothing.
func MeasureBatch(data []byte) int {
	if len(data) < 2+codec.ChecksumBytes {
		return 0
	}
	sections := codec.Decoder{Data: data[2 : len(data)-codec.ChecksumBytes]}
	sections.ReadUvarint()
	sections.ReadSized()
	return measureBlocks(sections)
}

// MeasureBatchContent returns the size of the buffer that decoding the batch data allocates. It does not validate data.
func MeasureBatchContent(data []byte) int {
	if len(data) < 2+codec.ChecksumBytes {
		return 0
	}
	sections := codec.Decoder{Data: data[2 : len(data)-codec.ChecksumBytes]}
	sections.ReadUvarint()
	sections.ReadSized()
	return measureBlocks(sections)
}

// measureBlocks returns the size that the valid headers at the start of blocks declare, at most maxContentBytes.
func measureBlocks(blocks codec.Decoder) (contentBytes int) {
	for len(blocks.Data) > 0 {
		_, size, err := minlz.IsMinLZ(blocks.ReadSized())
		if blocks.Failed || err != nil || size > blockBytes || contentBytes+size > maxContentBytes {
			break
		}
		contentBytes += size
	}
	return contentBytes
}

func decompressBlocks(content []byte, blocks *codec.Decoder) ([]byte, error) {
	content = slices.Grow(content, measureBlocks(*blocks))
	for len(blocks.Data) > 0 {
		block := blocks.ReadSized()
		isMinLZ, size, err := minlz.IsMinLZ(block)
		if blocks.Failed || err != nil || !isMinLZ || size > blockBytes || len(content)+size > maxContentBytes {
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
	content, numbers codec.Decoder
	shared           [][]byte
	owners           []Owner
	ids              idCache
}

func (d *decoder) readRow(row, previous *Row, positioned bool) {
	*row = Row{}
	row.Signal, row.Resource, row.Scope, row.Name = previous.Signal, previous.Resource, previous.Scope, previous.Name
	flags := uint16(d.content.ReadUint8()) | uint16(d.content.ReadUint8())<<8
	d.readNumbers(row, previous, flags, positioned)
	row.Kind = int32(d.content.ReadUvarint())
	if flags&hasStatus != 0 {
		row.Status = int32(d.content.ReadUvarint())
	}
	if flags&hasNewSignal != 0 {
		row.Signal = Signal(d.content.ReadUint8())
	}
	if flags&hasNewResource != 0 {
		row.Resource = d.readShared()
	}
	if flags&hasNewScope != 0 {
		row.Scope = d.readShared()
	}
	if flags&hasNewName != 0 {
		row.Name = d.content.ReadSized()
	}
	if flags&hasAttributes != 0 {
		row.Attributes = d.content.ReadSized()
	}
	if flags&hasBody != 0 {
		row.Body = d.content.ReadSized()
	}
	if flags&hasRest != 0 {
		row.Rest = d.content.ReadSized()
	}
	if flags&hasNewOwners != 0 {
		row.Owners = d.readOwners()
	} else if previous.Owners != nil {
		row.Owners = previous.Owners
	}
}

func (d *decoder) readOwners() []Owner {
	start := len(d.owners)
	for data := d.content.ReadBytes(uint64(d.content.ReadCount(len(d.content.Data))) * ownerBytes); len(data) >= ownerBytes; data = data[ownerBytes:] {
		d.owners = append(d.owners, Owner{SubjectDigest(data), KeyID(binary.LittleEndian.Uint32(data[len(SubjectDigest{}):]))})
	}
	return SliceFrom(d.owners, start)
}

func (d *decoder) readNumbers(row, previous *Row, flags uint16, positioned bool) {
	if positioned {
		if row.Position.Partition = previous.Position.Partition; flags&hasNewPartition != 0 {
			row.Position.Partition = uint32(d.numbers.ReadUvarint())
		}
		row.Position.Offset = previous.Position.Offset + logpos.Offset(d.numbers.ReadZigzag())
		row.Position.Ordinal = uint32(d.numbers.ReadUvarint())
	}
	row.Time = previous.Time + d.numbers.ReadZigzag()
	row.Duration = d.numbers.ReadZigzag()
	var padded [maxIDBytes]byte
	input := &padded
	if len(d.numbers.Data) >= maxIDBytes {
		input = (*[maxIDBytes]byte)(d.numbers.Data)
	} else {
		copy(padded[:], d.numbers.Data)
	}
	var size uint64
	if flags&hasTraceID != 0 {
		isCached, cached := uint64(flags/isTraceIDCached&1), &d.ids.traceIDs[input[0]]
		low, high := selectWord(isCached, cached[0], loadWord(input[:])), selectWord(isCached, cached[1], loadWord(input[8:]))
		d.ids.traceIDs[high>>56], size = [2]uint64{low, high}, 16-15*isCached
		binary.LittleEndian.PutUint64(row.TraceID[:], low)
		binary.LittleEndian.PutUint64(row.TraceID[8:], high)
	}
	for index, field := range [...]*[8]byte{&row.SpanID, &row.ParentSpanID} {
		isPresent := uint64(flags >> index / hasSpanID & 1)
		isCached, word := uint64(flags>>index/isSpanIDCached)&isPresent, loadWord(input[size:])
		id := selectWord(isCached, d.ids.spanIDs[byte(word)], word&-isPresent)
		d.ids.spanIDs[id>>56] = selectWord(isPresent, id, d.ids.spanIDs[id>>56])
		binary.LittleEndian.PutUint64(field[:], id)
		size += 8*isPresent - 7*isCached
	}
	d.numbers.ReadBytes(size)
}

func (d *decoder) readShared() []byte {
	reference := d.content.ReadUvarint()
	if reference == 0 {
		d.shared = append(d.shared, d.content.ReadSized())
		reference = uint64(len(d.shared))
	}
	if reference > uint64(len(d.shared)) {
		d.content.Failed = true
		return nil
	}
	return d.shared[reference-1]
}
