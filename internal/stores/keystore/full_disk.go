package keystore

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/diskspace"
)

const (
	fullDiskRetryDelay = 250 * time.Millisecond
	// commitMarginBytes covers the framing of a batch, and a new log file with its manifest entry.
	commitMarginBytes = 64 << 10
)

// WriteErrors returns the tracker of the writes that wait for disk space.
func (d *Database) WriteErrors() *diskspace.ErrorTracker { return &d.writeErrors }

// CommitIfSpace is a synced Commit, except that it fails with ENOSPC and without an
// effect if the disk is full. Commit would wait for space, and cannot be interrupted.
func (d *Database) CommitIfSpace(batch *pebble.Batch) error {
	if d.waitsForSpace {
		requiredBytes := uint64(batch.Len() + commitMarginBytes)
		if usage, err := d.env.FS.GetDiskUsage(d.directory); err == nil && usage.AvailBytes < requiredBytes {
			return fmt.Errorf("write %d bytes to database %s: %w", batch.Len(), d.directory, syscall.ENOSPC)
		}
	}
	return d.Commit(batch, pebble.Sync)
}

// retryingFS makes a write wait while the disk is full, because Pebble treats any
// failed write to its log or manifest as fatal. A failed fsync stays fatal.
type retryingFS struct {
	vfs.FS
	logger      *slog.Logger
	writeErrors *diskspace.ErrorTracker
}

// retry repeats attempt until its error is not ENOSPC.
func (f retryingFS) retry(path string, attempt func() error) error {
	for isFirst := true; ; isFirst = false {
		// Pebble retries a failed table itself, and deletes the partial file meanwhile.
		err := attempt()
		if !errors.Is(err, syscall.ENOSPC) || strings.HasSuffix(path, ".sst") {
			if !isFirst {
				f.writeErrors.RecordResult(path, nil)
			}
			return err
		}
		f.writeErrors.RecordResult(path, err)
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

// Preallocate does nothing. Pebble would allocate more than a memtable for each of its five logs, however few bytes they hold.
func (retryingFile) Preallocate(_, _ int64) error { return nil }
