package store

import (
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const maskBlockBytes = 16 << 10

// maskedFile is a file of which some blocks are in memory, and zero on disk.
// Only ReadAt and WriteAt see the masked content.
type maskedFile struct {
	vfs.File
	// blocks holds the masked blocks by their index.
	blocks    map[int64]*[maskBlockBytes]byte
	sizeBytes int64
	// masksWrites makes WriteAt mask each block that it changes.
	masksWrites bool
	// needsSync is set when bytes on disk are overwritten with zeros.
	needsSync bool
}

// maskRange masks the blocks that overlap the length bytes at offset, which need not exist yet.
func (f *maskedFile) maskRange(offset int64, length int) error {
	for index := offset / maskBlockBytes; index*maskBlockBytes < offset+int64(length); index++ {
		if f.blocks[index] != nil {
			continue
		}
		block, start := new([maskBlockBytes]byte), index*maskBlockBytes
		if stored := block[:min(max(f.sizeBytes-start, 0), maskBlockBytes)]; len(stored) > 0 {
			if count, err := f.File.ReadAt(stored, start); count < len(stored) {
				return errors.Join(err, io.ErrUnexpectedEOF)
			}
			if _, err := f.File.WriteAt(make([]byte, len(stored)), start); err != nil {
				return err
			}
			f.needsSync = true
		}
		f.blocks[index] = block
	}
	return nil
}

// forEachMasked visits the masked parts of the length bytes at offset. start is relative to offset.
func (f *maskedFile) forEachMasked(offset int64, length int, visit func(start int64, masked []byte)) {
	end := offset + int64(length)
	for index := offset / maskBlockBytes; index*maskBlockBytes < end; index++ {
		if block, base := f.blocks[index], index*maskBlockBytes; block != nil {
			visit(max(base-offset, 0), block[max(offset-base, 0):min(end-base, maskBlockBytes)])
		}
	}
}

// WriteAt implements io.WriterAt.
func (f *maskedFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.masksWrites {
		if err := f.maskRange(offset, len(data)); err != nil {
			return 0, err
		}
	}
	isCloned := false
	f.forEachMasked(offset, len(data), func(start int64, masked []byte) {
		if !isCloned {
			data, isCloned = slices.Clone(data), true
		}
		clear(data[start:][:copy(masked, data[start:])])
	})
	f.sizeBytes = max(f.sizeBytes, offset+int64(len(data)))
	return f.File.WriteAt(data, offset)
}

// ReadAt implements io.ReaderAt.
func (f *maskedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	f.forEachMasked(offset, count, func(start int64, masked []byte) { copy(buffer[start:], masked) })
	return count, err
}

// Close leaves the underlying file open.
func (f *maskedFile) Close() error { return nil }

// unmask writes the masked blocks to the disk.
func (f *maskedFile) unmask() error {
	for _, index := range slices.Sorted(maps.Keys(f.blocks)) {
		start := index * maskBlockBytes
		if _, err := f.File.WriteAt(f.blocks[index][:min(f.sizeBytes-start, maskBlockBytes)], start); err != nil {
			return err
		}
	}
	clear(f.blocks)
	return nil
}
