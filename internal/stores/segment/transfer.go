package segment

import (
	"fmt"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/torvik/tombline/internal/base/watermark"
)

// A transfer stream is a frame with the Metadata, then chunks: an 8-byte file
// offset, a 4-byte length and that many bytes. The header, at offset 0, is last.
// A chunk with the length sequenceMarker has no bytes, and in place of its offset
// the erasure sequence that the content so far and all later chunks are scrubbed to.
const (
	sequenceMarker     = math.MaxUint32
	transferFrameBytes = frameHeaderBytes + 44
	chunkHeaderBytes   = 12
	maxChunkBytes      = 256 << 10
)

var chunkPool = sync.Pool{New: func() any { return new([chunkHeaderBytes + maxChunkBytes]byte) }}

// StreamWriter is the output of a Writer that goes to a transfer stream.
type StreamWriter struct{ stream io.Writer }

// NewStreamWriter starts a transfer stream for a segment with metadata.
func NewStreamWriter(stream io.Writer, metadata Metadata) (*StreamWriter, error) {
	_, err := stream.Write(encodeFixedFrame(frameTransfer, &metadata))
	return &StreamWriter{stream: stream}, err
}

// WriteAt implements io.WriterAt.
func (s *StreamWriter) WriteAt(data []byte, offset int64) (int, error) {
	err := s.writeChunks(offset, int64(len(data)), func(chunk []byte, chunkOffset int64) error {
		copy(chunk, data[chunkOffset-offset:])
		return nil
	})
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

// writeChunks sends length bytes at offset, which fill supplies.
func (s *StreamWriter) writeChunks(offset, length int64, fill func(chunk []byte, offset int64) error) error {
	buffer := chunkPool.Get().(*[chunkHeaderBytes + maxChunkBytes]byte)
	defer chunkPool.Put(buffer)
	// Aligned chunks become aligned writes at the receiver.
	for end := offset + length; offset < end; offset += maxChunkBytes - offset%maxChunkBytes {
		chunk := buffer[:chunkHeaderBytes+min(end-offset, maxChunkBytes-offset%maxChunkBytes)]
		littleEndian.PutUint64(chunk, uint64(offset))
		littleEndian.PutUint32(chunk[8:], uint32(len(chunk)-chunkHeaderBytes))
		if err := fill(chunk[chunkHeaderBytes:], offset); err != nil {
			return err
		}
		if _, err := s.stream.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

// transfer is a Send in progress.
type transfer struct {
	// changed holds the extents that patches have written since Send last looked.
	changed []extent
}

// recordPatch tells each transfer to send the bytes of patch again.
func (f *File) recordPatch(patch *Patch) {
	f.transferMutex.Lock()
	defer f.transferMutex.Unlock()
	for t := range f.transfers {
		for _, w := range slices.Concat(patch.appends, patch.overwrites) {
			if w.offset > 0 {
				t.changed = append(t.changed, extent{offset: w.offset, length: uint32(w.getLength())})
			}
		}
	}
}

// Send writes f to stream with stamp, which f satisfies now. It holds no lock
// while it waits for stream: what a scrub changes meanwhile is sent again.
// getSequence, unless nil, returns the sequence that f is scrubbed to at that time.
func (f *File) Send(stream io.Writer, stamp watermark.Stamp, getSequence func() uint64) error {
	t := &transfer{}
	f.transferMutex.Lock()
	if f.transfers == nil {
		f.transfers = map[*transfer]struct{}{}
	}
	f.transfers[t] = struct{}{}
	f.transferMutex.Unlock()
	defer func() {
		f.transferMutex.Lock()
		delete(f.transfers, t)
		f.transferMutex.Unlock()
	}()

	header := *f.Header()
	header.Stamp = stamp
	output, err := NewStreamWriter(stream, header.Metadata)
	if err != nil {
		return err
	}
	read := func(chunk []byte, offset int64) error {
		return f.withSharedLock(func() error { return f.readAt(chunk, offset) })
	}
	sentBytes, sentSequence := header.getFrameBytes(), stamp.Sequence
	for {
		// The sequence is read first, so changed holds every patch that it covers.
		sequence := sentSequence
		if getSequence != nil {
			sequence = getSequence()
		}
		var changed []extent
		// recordPatch runs under the exclusive lock, so header and changed agree.
		if err := f.withSharedLock(func() error {
			header, changed, t.changed = *f.Header(), t.changed, nil
			return nil
		}); err != nil {
			return err
		}
		if len(changed) == 0 && sentBytes == header.SizeBytes {
			header.Stamp = stamp
			_, err := output.WriteAt(header.encodeFrame(), 0)
			return err
		}
		for _, location := range changed {
			if err := output.writeChunks(location.offset, min(int64(location.length), sentBytes-location.offset), read); err != nil {
				return err
			}
		}
		if sequence > sentSequence {
			if _, err := stream.Write(littleEndian.AppendUint32(littleEndian.AppendUint64(nil, sequence), sequenceMarker)); err != nil {
				return err
			}
			sentSequence = sequence
		}
		length := min(header.SizeBytes-sentBytes, maxChunkBytes-sentBytes%maxChunkBytes)
		if err := output.writeChunks(sentBytes, length, read); err != nil {
			return err
		}
		sentBytes += length
	}
}

// ReadTransferMetadata reads the start of a transfer stream.
func ReadTransferMetadata(stream io.Reader) (Metadata, error) {
	var metadata Metadata
	frame := make([]byte, transferFrameBytes)
	if _, err := io.ReadFull(stream, frame); err != nil {
		return metadata, fmt.Errorf("read segment metadata: %w", err)
	}
	err := decodeFixedFrame(frame, frameTransfer, &metadata)
	return metadata, err
}

// ReceiveContent writes the rest of a transfer stream to file. The caller must
// then open the file, compare its Metadata and call Verify. advance, unless nil,
// receives each newer sequence that the written and the remaining bytes are scrubbed to.
func ReceiveContent(stream io.Reader, file io.WriterAt, advance func(sequence uint64) error) error {
	buffer := chunkPool.Get().(*[chunkHeaderBytes + maxChunkBytes]byte)
	defer chunkPool.Put(buffer)
	for end := uint64(headerBytes); ; {
		if _, err := io.ReadFull(stream, buffer[:chunkHeaderBytes]); err != nil {
			return fmt.Errorf("read segment chunk header: %w", err)
		}
		offset, length := littleEndian.Uint64(buffer[:]), littleEndian.Uint32(buffer[8:])
		if length == sequenceMarker && advance != nil {
			if err := advance(offset); err != nil {
				return err
			}
			continue
		}
		if offset > end || length > maxChunkBytes {
			return newCorruptionError("chunk of %d bytes at byte %d follows %d bytes", length, offset, end)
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
