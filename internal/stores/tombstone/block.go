package tombstone

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/codec"
	"github.com/torvik/tombline/internal/base/platform"
)

const (
	runVersion       = 1
	blockBytes       = 2048
	blockHeaderBytes = 8
	runBufferBytes   = 128 << 10
	lastBlockFlag    = 1
)

var blockPool = sync.Pool{New: func() any { return new(block) }}

// block is a page of a run or a link run: checksum, version, flags, entry count, entries of one size.
type block [blockBytes]byte

func (b *block) entryCount() int { return int(binary.LittleEndian.Uint16(b[6:])) }

// computeChecksum is seeded with blockIndex, which detects a misplaced block.
func (b *block) computeChecksum(blockIndex int) uint32 {
	return codec.ComputeSeededChecksum(uint32(blockIndex), b[4:])
}

func (b *block) verify(blockIndex, entryBytes int) error {
	if b.computeChecksum(blockIndex) != binary.LittleEndian.Uint32(b[:]) || b[4] != runVersion || blockHeaderBytes+b.entryCount()*entryBytes > blockBytes {
		return errCorrupt
	}
	return nil
}

// readFrom replaces b with the verified block of file, which has path.
func (b *block) readFrom(file vfs.File, path string, blockIndex, entryBytes int) error {
	length, err := file.ReadAt(b[:], int64(blockIndex)*blockBytes)
	if length == blockBytes {
		err = b.verify(blockIndex, entryBytes)
	}
	if err != nil {
		return fmt.Errorf("read block %d of %s: %w", blockIndex, path, err)
	}
	return nil
}

// blockWriter divides entries into blocks. output keeps the first error of a write.
type blockWriter struct {
	output                             *bufio.Writer
	current                            block
	entryBytes, blockIndex, entryCount int
}

// addEntry returns the bytes of the next entry, which the caller must fill.
func (w *blockWriter) addEntry() []byte {
	if blockHeaderBytes+(w.entryCount+1)*w.entryBytes > blockBytes {
		w.writeBlock(0)
	}
	w.entryCount++
	return w.current[blockHeaderBytes+(w.entryCount-1)*w.entryBytes:]
}

func (w *blockWriter) writeBlock(flags byte) {
	w.current[4], w.current[5] = runVersion, flags
	binary.LittleEndian.PutUint16(w.current[6:], uint16(w.entryCount))
	binary.LittleEndian.PutUint32(w.current[:], w.current.computeChecksum(w.blockIndex))
	_, _ = w.output.Write(w.current[:])
	w.current, w.blockIndex, w.entryCount = block{}, w.blockIndex+1, 0
}

// writeBlockFile durably creates the file at path with the entries of addEntries, and opens it for reading.
func writeBlockFile(fs vfs.FS, path string, entryBytes int, addEntries func(*blockWriter) error) (vfs.File, error) {
	temporaryPath := path + platform.TemporarySuffix
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, fmt.Errorf("create %s: %w", temporaryPath, err)
	}
	writer := &blockWriter{output: bufio.NewWriterSize(file, runBufferBytes), entryBytes: entryBytes}
	if err = addEntries(writer); err == nil {
		writer.writeBlock(lastBlockFlag)
		err = writer.output.Flush()
	}
	if err == nil {
		err = file.SyncData()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = fs.Rename(temporaryPath, path)
	}
	if err != nil {
		_ = fs.Remove(temporaryPath) // Open removes it otherwise.
		return nil, fmt.Errorf("write %s: %w", path, err)
	}
	if err := platform.SyncDirectory(fs, fs.PathDir(path)); err != nil {
		return nil, err
	}
	return fs.Open(path)
}

// blockReader reads the entries of a file in order.
type blockReader struct {
	path                               string
	input                              io.Reader
	current                            block
	entryBytes, blockIndex, entryIndex int
	err                                error
}

func newBlockReader(file vfs.File, path string, entryBytes int) *blockReader {
	return &blockReader{path: path, input: bufio.NewReaderSize(io.NewSectionReader(file, 0, 1<<62), runBufferBytes), entryBytes: entryBytes}
}

// readEntry returns bytes that start with the next entry, or nil. r.err then tells whether the file was complete.
func (r *blockReader) readEntry() []byte {
	for r.entryIndex == r.current.entryCount() {
		if r.current[5] == lastBlockFlag {
			return nil
		}
		_, err := io.ReadFull(r.input, r.current[:])
		if err == nil {
			err = r.current.verify(r.blockIndex, r.entryBytes)
		}
		if err != nil {
			r.err = fmt.Errorf("read block %d of %s: %w", r.blockIndex, r.path, err)
			return nil
		}
		r.blockIndex, r.entryIndex = r.blockIndex+1, 0
	}
	r.entryIndex++
	return r.current[blockHeaderBytes+(r.entryIndex-1)*r.entryBytes:]
}
