package frame

import (
	"context"
	"io"
)

const (
	// Writes end at multiples of writeBufferBytes, which lets the page cache use large folios.
	writeBufferBytes = 256 << 10
)

// Writer writes the bytes of a new segment: its content in ascending offsets, then its header.
// Call reset before the first use.
type Writer struct {
	ctx    context.Context
	output io.WriterAt
	// Err is the first error, which the caller may also set. It ends the writing, and finish returns it.
	Err error
	// buffer holds the bytes from offset flushedBytes on.
	buffer       []byte
	flushedBytes int64
}

// Reset starts a segment in output whose content starts at offset start. The end of ctx fails it.
func (w *Writer) Reset(ctx context.Context, output io.WriterAt, start int64) {
	*w = Writer{ctx: ctx, output: output, buffer: w.buffer[:0], flushedBytes: start}
}

// Detach drops the references to the arguments of reset.
func (w *Writer) Detach() { w.ctx, w.output = nil, nil }

// WriteBytes appends data, which holds frames or sealed entries.
func (w *Writer) WriteBytes(data []byte) {
	w.buffer = append(w.buffer, data...)
	w.flushFullBuffer()
}

// WriteEntry appends a sealed entry of entryBytes: payload, zeros and the checksum.
func (w *Writer) WriteEntry(payload []byte, entryBytes int) {
	offset := w.GetOffset()
	w.buffer = SealEntry(append(append(w.buffer, payload...), make([]byte, entryBytes-4-len(payload))...), entryBytes, offset)
	w.flushFullBuffer()
}

// WritePadding appends zeros up to a multiple of alignment, which is a power of two.
func (w *Writer) WritePadding(alignment int64) {
	w.buffer = append(w.buffer, make([]byte, -w.GetOffset()&(alignment-1))...)
	w.flushFullBuffer()
}

// GetOffset returns the file offset of the next byte.
func (w *Writer) GetOffset() int64 { return w.flushedBytes + int64(len(w.buffer)) }

// WriteFrames appends one or more complete frames and returns their extent.
func (w *Writer) WriteFrames(frames []byte) Extent {
	location := NewExtent(w.GetOffset(), frames)
	w.WriteBytes(frames)
	return location
}

// WriteBlockTable appends a block entry for each of extents.
func (w *Writer) WriteBlockTable(extents []Extent) BlockTable {
	table := BlockTable{w.GetOffset(), uint32(len(extents))}
	for _, location := range extents {
		w.buffer = AppendBlockEntry(w.buffer, location, w.GetOffset())
	}
	return table
}

func (w *Writer) flushFullBuffer() {
	if w.GetOffset()/writeBufferBytes > w.flushedBytes/writeBufferBytes {
		w.flushBuffer(w.GetOffset() &^ (writeBufferBytes - 1))
	}
}

// flushBuffer writes the buffered bytes before offset end.
func (w *Writer) flushBuffer(end int64) {
	if w.Err == nil {
		w.Err = context.Cause(w.ctx)
	}
	count := end - w.flushedBytes
	if w.Err == nil && count > 0 {
		_, w.Err = w.output.WriteAt(w.buffer[:count], w.flushedBytes)
	}
	w.buffer, w.flushedBytes = append(w.buffer[:0], w.buffer[count:]...), end
}

// Finish writes the rest of the content, and then header at offset 0.
func (w *Writer) Finish(header []byte) error {
	if w.flushBuffer(w.GetOffset()); w.Err == nil {
		_, w.Err = w.output.WriteAt(header, 0)
	}
	return w.Err
}
