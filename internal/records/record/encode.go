package record

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/minio/minlz"
	"github.com/zeebo/xxh3"

	"github.com/torvik/tombline/internal/base/codec"
)

// AppendBatch appends the encoding of rows, without Position and Subjects, to
// dst. The encoding holds no bytes but those of rows.
func AppendBatch(dst []byte, rows []Row) []byte { return appendBatch(dst, rows, false) }

// AppendPositionedBatch is AppendBatch with the Position of each row.
func AppendPositionedBatch(dst []byte, rows []Row) []byte { return appendBatch(dst, rows, true) }

// maxPooledBytes keeps the buffers of an unusually large batch out of the pool.
const maxPooledBytes = 8 << 20

type encoder struct {
	// content is compressed. numbers holds IDs and times, which do not compress
	// and would break up the matches in content.
	content, numbers, block []byte
	// shared lists the resources and scopes written so far.
	shared            [][]byte
	sharedIndexByHash map[uint64]int
	ids               idCache
}

var encoderPool = sync.Pool{New: func() any { return &encoder{sharedIndexByHash: map[uint64]int{}} }}

func appendBatch(dst []byte, rows []Row, positioned bool) []byte {
	e := encoderPool.Get().(*encoder)
	previous, isSized := &Row{}, false
	for index := range rows {
		e.writeRow(&rows[index], previous, positioned)
		previous = &rows[index]
		if !isSized && len(e.content) > maxPooledBytes {
			// Growing by append would allocate five times the final size.
			e.content, isSized = slices.Grow(e.content, estimateContentBytes(rows[index+1:])), true
		}
	}

	start := len(dst)
	dst = slices.Grow(dst, 32+len(e.numbers)+len(e.content)/4)
	dst = append(dst, batchVersion, codec.EncodeBool(positioned))
	dst = binary.AppendUvarint(dst, uint64(len(rows)))
	dst = codec.AppendSized(dst, e.numbers)
	for chunk := range slices.Chunk(e.content, blockBytes) {
		block, err := minlz.Encode(e.block[:cap(e.block)], chunk, minlz.LevelFastest)
		if err != nil {
			panic(err) // Encode fails only for a chunk above minlz.MaxBlockSize.
		}
		e.block = block
		if cap(dst)-len(dst) < len(block)+binary.MaxVarintLen64 && isSized {
			dst = slices.Grow(dst, len(e.content)+len(e.content)/64-(len(dst)-start-len(e.numbers)))
		}
		dst = codec.AppendSized(dst, block)
	}
	dst = codec.AppendChecksum(dst, start)

	if cap(e.content)+cap(e.numbers) <= maxPooledBytes && len(e.shared) <= 1<<14 {
		clear(e.shared)
		clear(e.sharedIndexByHash)
		e.content, e.numbers, e.shared, e.ids = e.content[:0], e.numbers[:0], e.shared[:0], idCache{}
		encoderPool.Put(e)
	}
	return dst
}

// estimateContentBytes leaves out the resources and scopes, which rows share.
func estimateContentBytes(rows []Row) (byteCount int) {
	const rowOverheadBytes = 32
	for index := range rows {
		row := &rows[index]
		byteCount += rowOverheadBytes + len(row.Name) + len(row.Attributes) + len(row.Body) + len(row.Rest)
	}
	return byteCount
}

func (e *encoder) writeRow(row, previous *Row, positioned bool) {
	flags := e.writeNumbers(row, previous, positioned)
	flagsOffset := len(e.content)
	content := append(e.content, 0, 0)
	content = binary.AppendUvarint(content, uint64(uint32(row.Kind)))
	if row.Status != 0 {
		flags |= hasStatus
		content = binary.AppendUvarint(content, uint64(uint32(row.Status)))
	}
	if row.Signal != previous.Signal {
		flags |= hasNewSignal
		content = append(content, byte(row.Signal))
	}
	if !EqualBytes(row.Resource, previous.Resource) {
		flags |= hasNewResource
		content = e.appendShared(content, row.Resource)
	}
	if !EqualBytes(row.Scope, previous.Scope) {
		flags |= hasNewScope
		content = e.appendShared(content, row.Scope)
	}
	if !EqualBytes(row.Name, previous.Name) {
		flags |= hasNewName
		content = codec.AppendSized(content, row.Name)
	}
	if len(row.Attributes) > 0 {
		flags |= hasAttributes
		content = codec.AppendSized(content, row.Attributes)
	}
	if len(row.Body) > 0 {
		flags |= hasBody
		content = codec.AppendSized(content, row.Body)
	}
	if len(row.Rest) > 0 {
		flags |= hasRest
		content = codec.AppendSized(content, row.Rest)
	}
	if !slices.Equal(row.Owners, previous.Owners) {
		flags |= hasNewOwners
		content = binary.AppendUvarint(content, uint64(len(row.Owners)))
		for index := range row.Owners {
			content = binary.LittleEndian.AppendUint32(append(content, row.Owners[index].Digest[:]...), uint32(row.Owners[index].Key))
		}
	}
	binary.LittleEndian.PutUint16(content[flagsOffset:], flags)
	e.content = content
}

// writeNumbers writes the position, times and IDs of row, and returns the flags of the IDs.
func (e *encoder) writeNumbers(row, previous *Row, positioned bool) (flags uint16) {
	numbers := e.numbers
	if positioned {
		if row.Position.Partition != previous.Position.Partition {
			flags, numbers = hasNewPartition, binary.AppendUvarint(numbers, uint64(row.Position.Partition))
		}
		numbers = codec.AppendZigzag(numbers, uint64(row.Position.Offset-previous.Position.Offset))
		numbers = binary.AppendUvarint(numbers, uint64(row.Position.Ordinal))
	}
	numbers = codec.AppendZigzag(numbers, row.Time-previous.Time)
	numbers = codec.AppendZigzag(numbers, row.Duration)
	// Each ID is stored whole and then cut to its size, because branches on it are unpredictable.
	numbers = slices.Grow(numbers, maxIDBytes)
	output := (*[maxIDBytes]byte)(numbers[len(numbers):cap(numbers)])
	low, high, cached := loadWord(row.TraceID[:]), loadWord(row.TraceID[8:]), &e.ids.traceIDs[row.TraceID[15]]
	var size uint64
	if low|high != 0 {
		isCached := uint64(codec.EncodeBool((cached[0]^low)|(cached[1]^high) == 0))
		*cached, flags, size = [2]uint64{low, high}, flags|hasTraceID|uint16(isCached)*isTraceIDCached, 16-15*isCached
		binary.LittleEndian.PutUint64(output[:], selectWord(isCached, high>>56, low))
		binary.LittleEndian.PutUint64(output[8:], high)
	}
	for index, id := range [...]uint64{loadWord(row.SpanID[:]), loadWord(row.ParentSpanID[:])} {
		cached, isPresent := &e.ids.spanIDs[id>>56], uint64(codec.EncodeBool(id != 0))
		isCached := uint64(codec.EncodeBool(*cached == id)) & isPresent
		*cached = selectWord(isPresent, id, *cached)
		binary.LittleEndian.PutUint64(output[size:], selectWord(isCached, id>>56, id))
		flags |= uint16(isPresent*hasSpanID|isCached*isSpanIDCached) << index
		size += 8*isPresent - 7*isCached
	}
	numbers = numbers[:len(numbers)+int(size)]
	e.numbers = numbers
	return flags
}

// appendShared appends 1 plus the index of an earlier equal value, or 0 and value.
func (e *encoder) appendShared(content, value []byte) []byte {
	hash := xxh3.Hash(value)
	if index, found := e.sharedIndexByHash[hash]; found && EqualBytes(e.shared[index], value) {
		return binary.AppendUvarint(content, uint64(index)+1)
	}
	e.sharedIndexByHash[hash] = len(e.shared)
	e.shared = append(e.shared, value)
	return codec.AppendSized(append(content, 0), value)
}
