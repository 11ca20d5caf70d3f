package segment

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment/frame"
)

const (
	exclusiveWeight = 1 << 30
)

var errPartlyPatched = errors.New("segment is unreadable until its interrupted scrub is retried")

// File is an open segment. It is safe for concurrent use.
type File struct {
	// The first four fields do not change. A read of Frames requires the read lock.
	Frames     *frame.File
	Cache      *Cache
	IndexKey   uint64
	FindTokens TokenFinder
	header     atomic.Pointer[Header]
	// generation counts the patches that were applied since Open.
	generation atomic.Uint64

	// lock is a read-write lock on the bytes of the file and the fields below. It
	// is a semaphore because it is held during I/O, which a test may delay.
	lock *semaphore.Weighted
	// err, unless nil, is why the file cannot be read.
	err error

	transferMutex sync.Mutex
	transfers     map[*transfer]struct{}
}

// Open reads the header of file, and takes ownership of file if it succeeds.
// indexKey and findTokens are those of its build.WriterOptions.
func Open(file vfs.File, cache *Cache, indexKey uint64, findTokens TokenFinder) (*File, error) {
	f, err := openWithAnyKey(file, cache, indexKey, findTokens)
	if err == nil && f.Header().IndexKeyCheck != ComputeIndexKeyCheck(indexKey) {
		return nil, errors.New("segment was written with another index key")
	}
	return f, err
}

// VerifyFile is File.Verify for a reader without the index key.
func VerifyFile(file vfs.File) error {
	f, err := openWithAnyKey(file, NewCache(0), 0, nil)
	if err != nil {
		return err
	}
	return f.Verify(nil)
}

func openWithAnyKey(file vfs.File, cache *Cache, indexKey uint64, findTokens TokenFinder) (*File, error) {
	f := &File{Frames: frame.NewFile(file), Cache: cache, IndexKey: indexKey, FindTokens: findTokens, lock: semaphore.NewWeighted(exclusiveWeight)}
	sizeBytes, err := f.Frames.ReadSize()
	if err != nil {
		return nil, err
	}
	frame := make([]byte, min(HeaderBytes, sizeBytes))
	if err := f.Frames.ReadAt(frame, 0); err != nil {
		return nil, err
	}
	header, err := decodeHeader(frame)
	if err != nil {
		return nil, err
	}
	if err := header.validate(sizeBytes); err != nil {
		return nil, err
	}
	header.Summary = f.readTimeSummary(header.Times.Summary)
	f.header.Store(header)
	return f, nil
}

// Close waits for the reads in progress and closes the file. Later reads fail.
func (f *File) Close() error {
	f.lockExclusive()
	defer f.unlockExclusive()
	if errors.Is(f.err, os.ErrClosed) {
		return nil
	}
	f.err = fmt.Errorf("segment was removed: %w", os.ErrClosed)
	f.Cache.RemoveFile(f)
	f.Cache.LinkFilters.removeFile(f)
	f.Cache.Masks.removeFile(f)
	return f.Frames.Close()
}

// Header returns the current header, which must not be modified.
func (f *File) Header() *Header { return f.header.Load() }

// Generation returns a number that rises before a patch changes the content.
func (f *File) Generation() uint64 { return f.generation.Load() }

func (f *File) lockExclusive() { _ = f.lock.Acquire(context.Background(), exclusiveWeight) }

func (f *File) unlockExclusive() { f.lock.Release(exclusiveWeight) }

// LockShared takes the read lock unless it returns an error.
func (f *File) LockShared() error {
	_ = f.lock.Acquire(context.Background(), 1) // Acquire fails only if its context ends.
	if err := f.err; err != nil {
		f.UnlockShared()
		return err
	}
	return nil
}

// UnlockShared releases the read lock.
func (f *File) UnlockShared() { f.lock.Release(1) }

// WithSharedLock calls read under the read lock.
func (f *File) WithSharedLock(read func() error) error {
	if err := f.LockShared(); err != nil {
		return err
	}
	defer f.UnlockShared()
	return read()
}

// FileSuffix ends the name of a segment file.
const FileSuffix = ".seg"

// ComputeIndexKeyCheck returns the Header.IndexKeyCheck of indexKey.
func ComputeIndexKeyCheck(indexKey uint64) uint32 {
	return uint32(record.HashTrace(new([16]byte), indexKey) >> 32)
}

// OpenWithoutHeader takes ownership of file, whose header is damaged or cannot be
// trusted. The result supports only Salvage and Close.
func OpenWithoutHeader(file vfs.File) (*File, error) {
	f := &File{Frames: frame.NewFile(file), Cache: NewCache(0), lock: semaphore.NewWeighted(exclusiveWeight)}
	sizeBytes, err := f.Frames.ReadSize()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	f.header.Store(&Header{SizeBytes: sizeBytes})
	return f, nil
}
