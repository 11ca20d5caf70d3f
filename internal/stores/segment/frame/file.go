package frame

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/stores/segment/encoding"
)

// File is the stored bytes of one segment. Every read and every patch of an open segment passes through it.
// The caller keeps reads and writes of the same bytes apart.
type File struct{ file vfs.File }

// NewFile returns the File that is stored in file.
func NewFile(file vfs.File) *File { return &File{file} }

// ReadSize returns the size of the file in bytes.
func (f *File) ReadSize() (int64, error) {
	info, err := f.file.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// ReadAt fills buffer from offset. A short file or a media error is an ErrCorrupt.
func (f *File) ReadAt(buffer []byte, offset int64) error {
	count, err := f.file.ReadAt(buffer, offset)
	switch {
	case count == len(buffer):
		return nil
	case errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO):
		return NewCorruptionError("read %d bytes at byte %d: %v", len(buffer), offset, err)
	}
	return fmt.Errorf("read %d segment bytes at byte %d: %w", len(buffer), offset, err)
}

// Prefetch starts the disk read of length bytes at offset. The later read reports any error.
func (f *File) Prefetch(offset, length int64) { _ = f.file.Prefetch(offset, length) }

// SyncWith calls sync, which makes the earlier writes durable.
func (f *File) SyncWith(sync func(file vfs.File) error) error { return sync(f.file) }

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }

// ReadFrame reads into buffer the bytes that the frame header at offset claims.
func (f *File) ReadFrame(buffer []byte, offset, fileBytes int64) ([]byte, error) {
	buffer = encoding.Resize(buffer, HeaderBytes)
	if err := f.ReadAt(buffer, offset); err != nil {
		return buffer, err
	}
	length := GetSize(buffer)
	if !bytes.HasPrefix(buffer, []byte(Magic)) || length > fileBytes-offset {
		return buffer, NewCorruptionError("no frame at byte %d", offset)
	}
	buffer = encoding.Resize(buffer, int(length))
	return buffer, f.ReadAt(buffer, offset)
}
