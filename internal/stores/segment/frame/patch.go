package frame

import (
	"encoding/binary"
	"io"
	"math"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/stores/segment/encoding"
)

// Write is data followed by ZeroCount zero bytes.
type Write struct {
	Offset    int64
	Data      []byte
	ZeroCount int
}

// GetLength returns the number of bytes that w replaces or appends.
func (w Write) GetLength() int { return len(w.Data) + w.ZeroCount }

func applyWrites(file io.WriterAt, writes []Write) error {
	for _, w := range writes {
		for start := 0; start < w.GetLength(); start += MaxChunkBytes {
			padded, length := w.Data[min(start, len(w.Data)):], min(w.GetLength()-start, MaxChunkBytes)
			if len(padded) < length {
				padded = append(make([]byte, 0, length), padded...)
			}
			if _, err := file.WriteAt(padded[:length], w.Offset+int64(start)); err != nil {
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

// ApplyJoinedWrites is ApplySeparateWrites with one system call for ascending writes that are close together. It
// writes the current bytes of their gaps again, so those are not in the redo log. fileBytes is the size of the file.
func (f *File) ApplyJoinedWrites(writes []Write, fileBytes int64) error {
	chunk := chunkPool.Get().(*[chunkHeaderBytes + MaxChunkBytes]byte)
	defer chunkPool.Put(chunk)
	gapBytes := min(maxWriteGapBytes-1, fileBytes/writeGapDivisor)
	for len(writes) > 0 {
		start, end, count, hasGap := writes[0].Offset, writes[0].Offset, 0, false
		for _, w := range writes {
			if w.Offset < end || w.Offset > end+gapBytes || w.Offset+int64(w.GetLength())-start > MaxChunkBytes {
				break
			}
			end, count, hasGap = w.Offset+int64(w.GetLength()), count+1, hasGap || w.Offset > end
		}
		joined, buffer := writes[:max(count, 1)], chunk[:end-start]
		writes = writes[len(joined):]
		// Separate writes need no read.
		if count > 0 && (!hasGap || f.ReadAt(buffer, start) == nil) {
			for _, w := range joined {
				target := buffer[w.Offset-start:][:w.GetLength()]
				clear(target[copy(target, w.Data):])
			}
			joined = []Write{{Offset: start, Data: buffer}}
		}
		if err := applyWrites(f.file, joined); err != nil {
			return err
		}
	}
	return nil
}

// ApplySeparateWrites applies writes in order. It does not sync.
func (f *File) ApplySeparateWrites(writes []Write) error { return applyWrites(f.file, writes) }

// AppendWrites appends the encoding of writes that ReplayWrites takes.
func AppendWrites(dst []byte, writes []Write) []byte {
	for _, w := range writes {
		dst = codec.AppendSized(encoding.AppendCount(binary.AppendUvarint(dst, uint64(w.Offset)), w.ZeroCount), w.Data)
	}
	return dst
}

// ReplayWrites applies the output of AppendWrites to file. It does not sync.
func ReplayWrites(file io.WriterAt, encoded []byte) error {
	d := codec.Decoder{Data: encoded}
	var writes []Write
	for len(d.Data) > 0 {
		writes = append(writes, Write{Offset: int64(d.ReadCount(math.MaxInt)), ZeroCount: d.ReadCount(4 * encoding.MaxTextBytes), Data: d.ReadSized()})
	}
	if d.Failed {
		return NewCorruptionError("invalid patch")
	}
	return applyWrites(file, writes)
}
