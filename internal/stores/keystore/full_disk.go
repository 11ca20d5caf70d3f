package keystore

import (
	"errors"
	"log/slog"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const fullDiskRetryDelay = 250 * time.Millisecond

// retryingFS makes a write wait while the disk is full, because Pebble treats any
// failed write to its log or manifest as fatal. A failed fsync stays fatal.
type retryingFS struct {
	vfs.FS
	logger *slog.Logger
}

// retry repeats attempt until its error is not ENOSPC.
func (f retryingFS) retry(path string, attempt func() error) error {
	for isFirst := true; ; isFirst = false {
		// Pebble retries a failed table itself, and deletes the partial file meanwhile.
		if err := attempt(); !errors.Is(err, syscall.ENOSPC) || strings.HasSuffix(path, ".sst") {
			return err
		}
		if isFirst {
			f.logger.Error("the disk is full; the database waits for space", "path", path)
		}
		time.Sleep(fullDiskRetryDelay)
	}
}

func (f retryingFS) openFile(path string, open func() (vfs.File, error)) (vfs.File, error) {
	file := retryingFile{fs: f, path: path}
	if err := f.retry(path, func() (err error) {
		file.File, err = open()
		return err
	}); err != nil {
		return nil, err
	}
	return file, nil
}

func (f retryingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(path, func() (vfs.File, error) { return f.FS.Create(path, category) })
}

func (f retryingFS) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(path, func() (vfs.File, error) { return f.FS.ReuseForWrite(oldPath, path, category) })
}

func (f retryingFS) Unwrap() vfs.FS { return f.FS }

type retryingFile struct {
	vfs.File
	fs   retryingFS
	path string
}

func (f retryingFile) Write(data []byte) (writtenBytes int, err error) {
	err = f.fs.retry(f.path, func() error {
		byteCount, err := f.File.Write(data[writtenBytes:])
		writtenBytes += byteCount
		return err
	})
	return writtenBytes, err
}
