package tombstone

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/records/record"
)

const (
	// A lookup reads and decodes a chunk of chunkLinkCount tombstones.
	chunkLinkCount = 32
	// An entryIndexCache has half of the memory of the link filters, at most maxEntryIndexCacheBytes.
	maxEntryIndexCacheBytes = 256 << 20
	// The indexes in the first 1/framedShareDivisor of it keep the frames of their entries, which spares each lookup a system call.
	framedShareDivisor = 4
	// It is emptied entryIndexLifetime after its first index, so it takes no memory between sweeps.
	entryIndexLifetime = 15 * time.Second
	// These are the memory of an entryIndex without its elements, of an entryChunk and of a Link.
	entryIndexBytes, entryChunkBytes, linkBytes = 192, 24, 96
)

// entryIndex finds the tombstones of a trace in one link entry. Sweeps look up the traces of all entries in the order of
// their rows, so the indexes of a whole erasure must fit in memory. Without the frame, they take 3 to 6 bytes for each tombstone.
type entryIndex struct {
	// lowBytes and highBytes hold two bytes of the hash of the trace of each tombstone.
	lowBytes, highBytes []byte
	chunks              []entryChunk
	// frame is nil, or the verified frame of the entry.
	frame       []byte
	memoryBytes int64
}

// entryChunk locates chunkLinkCount tombstones in the frame of their entry, or the last ones.
type entryChunk struct {
	start, end, checksum uint32
	// header has the header of the first one.
	header *Link
}

// readIndex returns the index of entry. The error is errClosed if its file is closed.
func (r *entryReader) readIndex(entry *linkEntry) (*entryIndex, error) {
	x := new(entryIndex)
	r.frame = slices.Grow(r.frame[:0], int(entry.frameBytes))[:entry.frameBytes]
	return x, entry.readPayload(r.frame, func(payload []byte) error {
		input, err := new(Delta).decodeUpToLinks(payload)
		if err != nil {
			return err
		}
		linkCount := input.ReadCount(MaxEntryLinkCount)
		hashes := make([]byte, 2*linkCount)
		x.lowBytes, x.highBytes, x.chunks = hashes[:linkCount], hashes[linkCount:], make([]entryChunk, (linkCount+chunkLinkCount-1)/chunkLinkCount)
		x.memoryBytes = int64(entryIndexBytes + len(hashes) + entryChunkBytes*len(x.chunks))
		var current Link
		var header *Link
		for chunkIndex := range x.chunks {
			first, start := chunkIndex*chunkLinkCount, len(r.frame)-len(input.Data)
			for index := first; index < min(first+chunkLinkCount, linkCount); index++ {
				if current.decode(&input); index == first && (header == nil || !header.hasSameHeader(&current)) {
					header, x.memoryBytes = new(current), x.memoryBytes+linkBytes
				}
				hash := current.Trace.Hash()
				x.lowBytes[index], x.highBytes[index] = byte(hash), byte(hash>>8)
			}
			if input.Failed {
				return errMalformedDelta
			}
			end := len(r.frame) - len(input.Data)
			x.chunks[chunkIndex] = entryChunk{start: uint32(start), end: uint32(end), checksum: codec.ComputeChecksum(r.frame[start:end]), header: header}
		}
		return nil
	})
}

// appendTraceLinks appends the tombstones of trace in entry, which has the index x, in ledger order.
func (r *entryReader) appendTraceLinks(dst []Link, entry *linkEntry, x *entryIndex, trace record.TraceDigest) (_ []Link, err error) {
	// input continues the chunk of current at the tombstone nextIndex.
	var input codec.Decoder
	var current Link
	hash, nextIndex := trace.Hash(), 0
	for index := 0; ; index++ {
		distance := bytes.IndexByte(x.lowBytes[index:], byte(hash))
		if distance < 0 {
			return dst, nil
		}
		if index += distance; x.highBytes[index] != byte(hash>>8) {
			continue
		}
		if first := index - index%chunkLinkCount; nextIndex <= first {
			chunk := &x.chunks[index/chunkLinkCount]
			if input.Data, err = r.readChunk(entry, x, chunk); err != nil {
				return nil, err
			}
			current, nextIndex = *chunk.header, first
		}
		for ; nextIndex <= index; nextIndex++ {
			current.decode(&input)
		}
		if current.Trace == trace {
			dst = append(dst, current)
		}
	}
}

// readChunk returns the bytes of chunk, an element of x.chunks, valid until the next use of r.
func (r *entryReader) readChunk(entry *linkEntry, x *entryIndex, chunk *entryChunk) ([]byte, error) {
	if x.frame != nil {
		return x.frame[chunk.start:chunk.end], nil
	}
	r.frame = slices.Grow(r.frame[:0], int(chunk.end-chunk.start))[:chunk.end-chunk.start]
	return r.frame, entry.readBytes(r.frame, int64(chunk.start), func() error {
		if codec.ComputeChecksum(r.frame) != chunk.checksum {
			return errCorrupt
		}
		return nil
	})
}

// entryIndexCache keeps the first indexes that fit maxBytes. It evicts none: a sweep uses all of them evenly.
type entryIndexCache struct {
	maxBytes int64
	// indexes maps a logpos.Sequence to its *entryIndex.
	indexes   sync.Map
	usedBytes atomic.Int64
}

// appendTraceLinks appends the tombstones of trace in entry, in ledger order. The error is errClosed if its file is closed.
func (c *entryIndexCache) appendTraceLinks(dst []Link, entry *linkEntry, trace record.TraceDigest) ([]Link, error) {
	reader := entryReaderPool.Get().(*entryReader)
	defer entryReaderPool.Put(reader)
	if cached, isFound := c.indexes.Load(entry.sequence); isFound {
		return reader.appendTraceLinks(dst, entry, cached.(*entryIndex), trace)
	}
	index, err := reader.readIndex(entry)
	if err != nil {
		return nil, err
	}
	if framedBytes := index.memoryBytes + int64(entry.frameBytes); c.usedBytes.Load()+framedBytes <= c.maxBytes/framedShareDivisor {
		index.frame, index.memoryBytes = bytes.Clone(reader.frame), framedBytes
	}
	if c.usedBytes.Load()+index.memoryBytes <= c.maxBytes {
		c.indexes.Store(entry.sequence, index)
		if c.usedBytes.Add(index.memoryBytes) == index.memoryBytes {
			time.AfterFunc(entryIndexLifetime, c.clear)
		}
	}
	return reader.appendTraceLinks(dst, entry, index, trace)
}

// clear may leave an index that is added meanwhile, until the next call.
func (c *entryIndexCache) clear() {
	c.indexes.Clear()
	c.usedBytes.Store(0)
}
