package tombstone

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/logpos"
)

const (
	linkFileSuffix     = ".links"
	linkFileNameFormat = "%016x" + linkFileSuffix
	// linkFileInterval bounds how much later than its first entry the last entry of a file expires.
	linkFileInterval = 30 * time.Minute
)

// linkFile holds the journal, a linkRun, or consecutive link entries, each as one frame of the journal's format.
type linkFile struct {
	path string
	file vfs.File
	// firstSettledThrough is that of the first link tombstone.
	firstSettledThrough time.Duration
	referenceCount      atomic.Int32
}

func newLinkFile(path string, file vfs.File) *linkFile {
	created := &linkFile{path: path, file: file}
	created.referenceCount.Store(1)
	return created
}

// tryAcquire fails once the file is closed.
func (f *linkFile) tryAcquire() bool {
	for count := f.referenceCount.Load(); count > 0; count = f.referenceCount.Load() {
		if f.referenceCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

func (f *linkFile) release() {
	if f.referenceCount.Add(-1) == 0 {
		_ = f.file.Close() // Every entry that a view shows was synchronized before.
	}
}

// linkEntry locates the link tombstones of one sequence.
type linkEntry struct {
	sequence   logpos.Sequence
	file       *linkFile
	offset     int64
	frameBytes int32
	linkCount  int32
	// precedingCount is the number of link tombstones in the earlier entries since the set was opened.
	precedingCount int
	// precedingBytes is the sum of their frameBytes.
	precedingBytes int64
}

// countLinks returns the number of link tombstones in consecutive entries.
func countLinks(entries []linkEntry) int {
	if len(entries) == 0 {
		return 0
	}
	last := &entries[len(entries)-1]
	return last.precedingCount + int(last.linkCount) - entries[0].precedingCount
}

// entryReader holds the buffers that reading a linkEntry needs.
type entryReader struct {
	frame []byte
	delta Delta
}

var entryReaderPool = sync.Pool{New: func() any { return new(entryReader) }}

// readLinks returns the tombstones of entry, valid until the next call. The error is errClosed if the file is closed.
func (r *entryReader) readLinks(entry *linkEntry) ([]Link, error) {
	r.frame = slices.Grow(r.frame[:0], int(entry.frameBytes))[:entry.frameBytes]
	if err := entry.readPayload(r.frame, r.delta.decode); err != nil {
		return nil, err
	}
	return r.delta.Links, nil
}

// readPayload reads the frame of e into frame, which has its size, and calls decode. The error is errClosed if the file is closed.
func (e *linkEntry) readPayload(frame []byte, decode func(payload []byte) error) error {
	return e.readBytes(frame, 0, func() error {
		if codec.ComputeChecksum(frame[frameHeaderBytes:]) != binary.LittleEndian.Uint32(frame[4:]) {
			return errCorrupt
		}
		return decode(frame[frameHeaderBytes:])
	})
}

// readBytes fills data from offset in the frame of e, and calls verify. The error is errClosed if the file is closed.
func (e *linkEntry) readBytes(data []byte, offset int64, verify func() error) error {
	if !e.file.tryAcquire() {
		return errClosed
	}
	defer e.file.release()
	length, err := e.file.file.ReadAt(data, e.offset+offset)
	if length == len(data) {
		err = verify()
	}
	if err != nil {
		return fmt.Errorf("read link entry %d in %s: %w", e.sequence, e.file.path, err)
	}
	return nil
}
