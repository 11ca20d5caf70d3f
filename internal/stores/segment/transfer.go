package segment

import (
	"fmt"
	"io"
	"slices"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/stores/segment/frame"
)

const (
	transferFrameBytes = frame.HeaderBytes + 52
)

// NewStreamWriter starts a transfer stream for a segment with metadata.
func NewStreamWriter(stream io.Writer, metadata Metadata) (*frame.StreamWriter, error) {
	_, err := stream.Write(frame.EncodeFixed(frame.KindTransfer, &metadata))
	return frame.NewStreamWriter(stream), err
}

// transfer is a Send in progress.
type transfer struct {
	// changed holds the extents that patches have written since Send last looked.
	changed []frame.Extent
}

// recordPatch tells each transfer to send the bytes of patch again.
func (f *File) recordPatch(patch *Patch) {
	f.transferMutex.Lock()
	defer f.transferMutex.Unlock()
	for t := range f.transfers {
		for _, w := range slices.Concat(patch.appends, patch.Overwrites) {
			if w.Offset > 0 {
				t.changed = append(t.changed, frame.Extent{Offset: w.Offset, Length: uint32(w.GetLength())})
			}
		}
	}
}

// Send writes f to stream with stamp, which f satisfies now. It holds no lock
// while it waits for stream: what a scrub changes meanwhile is sent again.
// getSequence, unless nil, returns the sequence that f is scrubbed to at that time.
func (f *File) Send(stream io.Writer, stamp watermark.Stamp, getSequence func() logpos.Sequence) error {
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
		return f.WithSharedLock(func() error { return f.Frames.ReadAt(chunk, offset) })
	}
	sentBytes, sentSequence := header.GetFrameBytes(), stamp.Sequence
	for {
		// The sequence is read first, so changed holds every patch that it covers.
		sequence := sentSequence
		if getSequence != nil {
			sequence = getSequence()
		}
		var changed []frame.Extent
		// recordPatch runs under the exclusive lock, so header and changed agree.
		if err := f.WithSharedLock(func() error {
			header, changed, t.changed = *f.Header(), t.changed, nil
			return nil
		}); err != nil {
			return err
		}
		if len(changed) == 0 && sentBytes == header.SizeBytes {
			header.Stamp = stamp
			_, err := output.WriteAt(header.EncodeFrame(), 0)
			return err
		}
		for _, location := range changed {
			if err := output.WriteChunks(location.Offset, min(int64(location.Length), sentBytes-location.Offset), read); err != nil {
				return err
			}
		}
		if sequence > sentSequence {
			if err := output.WriteSequence(sequence); err != nil {
				return err
			}
			sentSequence = sequence
		}
		length := min(header.SizeBytes-sentBytes, frame.MaxChunkBytes-sentBytes%frame.MaxChunkBytes)
		if err := output.WriteChunks(sentBytes, length, read); err != nil {
			return err
		}
		sentBytes += length
	}
}

// ReadTransferMetadata reads the start of a transfer stream.
func ReadTransferMetadata(stream io.Reader) (Metadata, error) {
	var metadata Metadata
	encoded := make([]byte, transferFrameBytes)
	if _, err := io.ReadFull(stream, encoded); err != nil {
		return metadata, fmt.Errorf("read segment metadata: %w", err)
	}
	err := frame.DecodeFixed(encoded, frame.KindTransfer, &metadata)
	return metadata, err
}

// ReceiveContent writes the rest of a transfer stream to file. The caller must
// then open the file, compare its Metadata and call Verify. advance, unless nil,
// receives each newer sequence that the written and the remaining bytes are scrubbed to.
func ReceiveContent(stream io.Reader, file io.WriterAt, advance func(sequence logpos.Sequence) error) error {
	return frame.ReceiveChunks(stream, file, HeaderBytes, advance)
}
