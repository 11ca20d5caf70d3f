package frame

import (
	"github.com/torvik/tombline/internal/stores/segment/encoding"
)

// maxReadaheadGapBytes between two ranges take less CPU time to read than another request to the disk.
const maxReadaheadGapBytes = 16 << 10

// Readahead starts the disk reads of many ranges of a file before any is needed. A read that
// has to wait takes over three times the CPU time (journal/measurements/day-30-benchmark.md). It requires the read lock.
type Readahead struct {
	File       *File
	start, end int64
}

// Add joins a range to the previous one if it follows closely.
func (r *Readahead) Add(offset, length int64) {
	if offset < r.start || offset > r.end+maxReadaheadGapBytes || r.start == r.end {
		r.Flush()
		r.start, r.end = offset, offset
	}
	r.end = max(r.end, offset+length)
}

// Flush starts to read the range that Add has joined so far.
func (r *Readahead) Flush() {
	if r.end > r.start {
		r.File.Prefetch(r.start, r.end-r.start)
	}
	r.start = r.end
}

// ReadPayload is read for a frame of kind.
func (w *ReadWindow) ReadPayload(kind Kind, extents []Extent) ([]byte, error) {
	frame, err := w.Read(extents)
	if err != nil {
		return nil, err
	}
	return ParseLinked(frame, kind, extents[0].Checksum)
}

// ReadWindow reads extents that are mostly adjacent with few large reads.
type ReadWindow struct {
	File   *File
	offset int64
	Data   []byte
	// overflow holds the last relocated extent, so that data stays for the one after it.
	overflow []byte
}

// Read returns the bytes of the first of extents, valid until the next call. It
// reads the adjacent ones with it.
func (w *ReadWindow) Read(extents []Extent) ([]byte, error) {
	start, end := extents[0].Offset, extents[0].Offset+int64(extents[0].Length)
	if start < w.offset || end > w.offset+int64(len(w.Data)) {
		if len(extents) > 1 && extents[1].Offset >= w.offset && extents[1].Offset < w.offset+int64(len(w.Data)) {
			w.overflow = encoding.Resize(w.overflow, int(end-start))
			return w.overflow, w.File.ReadAt(w.overflow, start)
		}
		windowEnd := end
		for _, next := range extents[1:] {
			// A scrub leaves short gaps.
			if nextEnd := next.Offset + int64(next.Length); nextEnd-start <= MaxChunkBytes {
				windowEnd = max(windowEnd, nextEnd)
			}
		}
		w.offset, w.Data = start, encoding.Resize(w.Data, int(windowEnd-start))
		if err := w.File.ReadAt(w.Data, start); err != nil {
			return nil, err
		}
	}
	return w.Data[start-w.offset : end-w.offset], nil
}
