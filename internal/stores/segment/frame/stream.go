package frame

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"sync"

	"github.com/torvik/tombline/internal/base/logpos"
)

const (
	sequenceMarker   = math.MaxUint32
	chunkHeaderBytes = 12
	// MaxChunkBytes bounds one chunk of a stream, and one joined read or write.
	MaxChunkBytes = 256 << 10
)

var chunkPool = sync.Pool{New: func() any { return new([chunkHeaderBytes + MaxChunkBytes]byte) }}

// StreamWriter sends the bytes of a segment as the chunks of a transfer stream.
type StreamWriter struct{ stream io.Writer }

// WriteAt implements io.WriterAt.
func (s *StreamWriter) WriteAt(data []byte, offset int64) (int, error) {
	err := s.WriteChunks(offset, int64(len(data)), func(chunk []byte, chunkOffset int64) error {
		copy(chunk, data[chunkOffset-offset:])
		return nil
	})
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

// WriteChunks sends length bytes at offset, which fill supplies.
func (s *StreamWriter) WriteChunks(offset, length int64, fill func(chunk []byte, offset int64) error) error {
	buffer := chunkPool.Get().(*[chunkHeaderBytes + MaxChunkBytes]byte)
	defer chunkPool.Put(buffer)
	// Aligned chunks become aligned writes at the receiver.
	for end := offset + length; offset < end; offset += MaxChunkBytes - offset%MaxChunkBytes {
		chunk := buffer[:chunkHeaderBytes+min(end-offset, MaxChunkBytes-offset%MaxChunkBytes)]
		binary.LittleEndian.PutUint64(chunk, uint64(offset))
		binary.LittleEndian.PutUint32(chunk[8:], uint32(len(chunk)-chunkHeaderBytes))
		if err := fill(chunk[chunkHeaderBytes:], offset); err != nil {
			return err
		}
		if _, err := s.stream.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

// NewStreamWriter returns a StreamWriter to stream, whose first frame is written.
func NewStreamWriter(stream io.Writer) *StreamWriter { return &StreamWriter{stream: stream} }

// WriteSequence states that the content so far and all later chunks are scrubbed to sequence.
func (s *StreamWriter) WriteSequence(sequence logpos.Sequence) error {
	_, err := s.stream.Write(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, uint64(sequence)), sequenceMarker))
	return err
}

// ReceiveChunks writes the chunks of stream to file, through the one at offset 0. The first starts
// at or before maxStart, and none leaves a gap. advance, unless nil, receives each sequence of WriteSequence.
func ReceiveChunks(stream io.Reader, file io.WriterAt, maxStart uint64, advance func(sequence logpos.Sequence) error) error {
	buffer := chunkPool.Get().(*[chunkHeaderBytes + MaxChunkBytes]byte)
	defer chunkPool.Put(buffer)
	for end := maxStart; ; {
		if _, err := io.ReadFull(stream, buffer[:chunkHeaderBytes]); err != nil {
			return fmt.Errorf("read segment chunk header: %w", err)
		}
		offset, length := binary.LittleEndian.Uint64(buffer[:]), binary.LittleEndian.Uint32(buffer[8:])
		if length == sequenceMarker && advance != nil {
			if err := advance(logpos.Sequence(offset)); err != nil {
				return err
			}
			continue
		}
		if offset > end || length > MaxChunkBytes {
			return NewCorruptionError("chunk of %d bytes at byte %d follows %d bytes", length, offset, end)
		}
		if _, err := io.ReadFull(stream, buffer[:length]); err != nil {
			return fmt.Errorf("read segment chunk: %w", err)
		}
		if _, err := file.WriteAt(buffer[:length], int64(offset)); err != nil || offset == 0 {
			return err
		}
		end = max(end, offset+uint64(length))
	}
}
