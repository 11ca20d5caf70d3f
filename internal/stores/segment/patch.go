package segment

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/codec"
)

// Patch is a set of in-place writes that takes a file from one consistent state
// to the next. It must be durable elsewhere before Apply, so that ReplayPatch can
// complete it after a crash. It holds no byte of a removed row.
type Patch struct {
	// RemovedRowCount is the number of rows that the patch removes.
	RemovedRowCount int
	// RemovedFingerprints holds, in order, each fingerprint that loses its last entry in the subject index.
	RemovedFingerprints []uint64
	// AddedFingerprints holds the fingerprint of each entry that it adds to the subject index.
	AddedFingerprints []uint64

	header Header
	// appends extend the file, in order. overwrites replace live bytes.
	appends, overwrites []write
}

// write is data followed by zeroCount zero bytes.
type write struct {
	offset    int64
	data      []byte
	zeroCount int
}

func (w write) getLength() int { return len(w.data) + w.zeroCount }

func applyWrites(file io.WriterAt, writes []write) error {
	for _, w := range writes {
		for start := 0; start < w.getLength(); start += maxChunkBytes {
			padded, length := w.data[min(start, len(w.data)):], min(w.getLength()-start, maxChunkBytes)
			if len(padded) < length {
				padded = append(make([]byte, 0, length), padded...)
			}
			if _, err := file.WriteAt(padded[:length], w.offset+int64(start)); err != nil {
				return err
			}
		}
	}
	return nil
}

// A gap below maxWriteGapBytes holds no whole disk page. In a small file it is below
// 1/writeGapDivisor of its size, which keeps the scrub of a light subject within 128 KB.
const (
	maxWriteGapBytes = 4 << 10
	writeGapDivisor  = 4096
)

// applyJoinedWrites is applyWrites with one system call for ascending writes that are close together. It
// writes the current bytes of their gaps again, so those are not in the redo log. It requires the write lock.
func (f *File) applyJoinedWrites(writes []write) error {
	reader := acquireBlockReader()
	defer releaseBlockReader(reader)
	gapBytes := min(maxWriteGapBytes-1, f.Header().SizeBytes/writeGapDivisor)
	for len(writes) > 0 {
		start, end, count, hasGap := writes[0].offset, writes[0].offset, 0, false
		for _, w := range writes {
			if w.offset < end || w.offset > end+gapBytes || w.offset+int64(w.getLength())-start > maxChunkBytes {
				break
			}
			end, count, hasGap = w.offset+int64(w.getLength()), count+1, hasGap || w.offset > end
		}
		joined := writes[:max(count, 1)]
		writes, reader.buffer = writes[len(joined):], resize(reader.buffer, int(end-start))
		// Separate writes need no read.
		if count > 0 && (!hasGap || f.readAt(reader.buffer, start) == nil) {
			for _, w := range joined {
				target := reader.buffer[w.offset-start:][:w.getLength()]
				clear(target[copy(target, w.data):])
			}
			joined = []write{{offset: start, data: reader.buffer}}
		}
		if err := applyWrites(f.file, joined); err != nil {
			return err
		}
	}
	return nil
}

// SizeBytes returns the number of bytes that Apply replaces or appends.
func (p *Patch) SizeBytes() int {
	size := 0
	for _, writes := range [...][]write{p.appends, p.overwrites} {
		for _, w := range writes {
			size += w.getLength()
		}
	}
	return size
}

// AppendTo appends the encoding of p that ReplayPatch takes. It has no checksum.
func (p *Patch) AppendTo(dst []byte) []byte {
	for _, writes := range [...][]write{p.appends, p.overwrites} {
		for _, w := range writes {
			dst = codec.AppendSized(appendCount(binary.AppendUvarint(dst, uint64(w.offset)), w.zeroCount), w.data)
		}
	}
	return dst
}

// ReplayPatch applies the output of Patch.AppendTo to a file that is not open as
// a File. It is idempotent and does not sync.
func ReplayPatch(file io.WriterAt, encoded []byte) error {
	d := codec.Decoder{Data: encoded}
	var writes []write
	for len(d.Data) > 0 {
		writes = append(writes, write{offset: int64(d.ReadCount(math.MaxInt)), zeroCount: d.ReadCount(4 * maxTextBytes), data: d.ReadSized()})
	}
	if d.Failed {
		return newCorruptionError("invalid patch")
	}
	return applyWrites(file, writes)
}

// Apply writes patch, which was planned on the current content of f, and calls
// sync. After an error the caller must retry with the same patch; reads may fail
// until then. Apply does nothing if f is closed.
func (f *File) Apply(patch *Patch, sync func(file vfs.File) error) error {
	if err := f.applyExclusively(patch); err != nil {
		return err
	}
	if err := f.withSharedLock(func() error { return sync(f.file) }); !errors.Is(err, os.ErrClosed) {
		return err
	}
	return nil
}

func (f *File) applyExclusively(patch *Patch) error {
	f.lockExclusive()
	defer f.unlockExclusive()
	if errors.Is(f.err, os.ErrClosed) {
		return nil
	}
	f.generation.Add(1)
	// Only an append needs free space, and its failure leaves the file readable.
	if err := applyWrites(f.file, patch.appends); err != nil {
		return err
	}
	f.err = errPartlyPatched
	if err := f.applyJoinedWrites(patch.overwrites); err != nil {
		return err
	}
	header := patch.header
	header.summary = f.readTimeSummary(header.Times.Summary)
	f.err = nil
	f.header.Store(&header)
	f.cache.removeFile(f)
	f.recordPatch(patch)
	return nil
}

// replaceExtent adds the writes that replace the content of previous with a copy
// of frames, and returns its new extent. Frames that have grown move to the end
// of the file. The rest of previous is zeroed.
func (p *Patch) replaceExtent(previous extent, frames []byte) extent {
	frames = append([]byte(nil), frames...)
	if len(frames) > int(previous.length) {
		location := newExtent(p.header.SizeBytes, frames)
		p.appends = append(p.appends, write{offset: location.offset, data: frames})
		p.header.SizeBytes += int64(len(frames))
		p.replaceExtent(previous, nil)
		return location
	}
	p.overwrites = append(p.overwrites, write{previous.offset, frames, int(previous.length) - len(frames)})
	if len(frames) == 0 {
		return extent{}
	}
	return newExtent(previous.offset, frames)
}

func (p *Patch) replaceBlock(table blockTable, block uint32, previous extent, frame []byte) {
	offset := p.header.getBlockEntryOffset(table, block)
	entry := appendBlockEntry(nil, p.replaceExtent(previous, frame), offset)
	// In a slot the entry precedes the block, and applyJoinedWrites joins only ascending writes.
	p.overwrites = slices.Insert(p.overwrites, len(p.overwrites)-1, write{offset: offset, data: entry})
}

func (p *Patch) replacePageEntry(number uint32, entry *pageEntry) {
	offset := p.header.Pages.getEntryOffset(number, pageEntryBytes)
	p.overwrites = append(p.overwrites, write{offset: offset, data: appendPageEntry(nil, entry, offset)})
}
