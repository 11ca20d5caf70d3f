package store

import (
	"container/list"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/stores/segment"
)

// descriptorCache bounds the open descriptors of the segments of a node, so that their number
// may exceed the limit of the process. It closes them in second-chance order.
type descriptorCache struct {
	filesystem vfs.FS
	maxCount   int

	// mutex is taken before cachedFile.mutex.
	mutex sync.Mutex
	// open holds the committed files that have a descriptor.
	open list.List
}

// errFileMissing is the error of a segment that was deleted while it had no descriptor.
var errFileMissing = fmt.Errorf("%w: its file is missing", segment.ErrCorrupt)

// cachedFile is a file that is opened again when it is used after the cache has closed it.
// It has no file position, so it supports neither Read nor Write.
type cachedFile struct {
	cache *descriptorCache
	// path is empty until the file is committed. cache.mutex guards element.
	path    string
	element *list.Element

	mutex sync.Mutex
	// file is nil while there is no descriptor.
	file      vfs.File
	userCount int
	// isDirty keeps the descriptor from a write until a sync, so that the sync sees the errors of the write.
	isDirty, wasUsed, isClosed bool
}

// commit lets the cache close f, whose final name is path.
func (f *cachedFile) commit(path string) {
	f.path = path
	f.cache.addOpenFile(f)
}

// addOpenFile counts the descriptor of f, and closes others that exceed maxCount.
func (c *descriptorCache) addOpenFile(f *cachedFile) {
	var evicted []vfs.File
	c.mutex.Lock()
	f.element = c.open.PushBack(f)
	for remaining := 2 * c.open.Len(); remaining > 0 && c.open.Len() > c.maxCount; remaining-- {
		candidate := c.open.Front().Value.(*cachedFile)
		candidate.mutex.Lock()
		if candidate.wasUsed || candidate.isDirty || candidate.userCount > 0 {
			candidate.wasUsed = false
			c.open.MoveToBack(candidate.element)
		} else {
			evicted, candidate.file = append(evicted, candidate.file), nil
			c.open.Remove(candidate.element)
		}
		candidate.mutex.Unlock()
	}
	c.mutex.Unlock()
	for _, file := range evicted {
		_ = file.Close() // It has no unsynced write.
	}
}

// acquire returns a descriptor that stays open until release.
func (f *cachedFile) acquire() (vfs.File, error) {
	f.mutex.Lock()
	f.userCount, f.wasUsed = f.userCount+1, true
	file, isClosed := f.file, f.isClosed
	f.mutex.Unlock()
	if isClosed {
		return nil, os.ErrClosed
	} else if file != nil {
		return file, nil
	}
	opened, err := f.cache.filesystem.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
	if errors.Is(err, os.ErrNotExist) {
		return nil, errFileMissing
	} else if err != nil {
		return nil, err
	}
	f.mutex.Lock()
	isFirst := f.file == nil
	if isFirst {
		f.file = opened
	}
	file = f.file
	f.mutex.Unlock()
	if !isFirst {
		return file, opened.Close()
	}
	f.cache.addOpenFile(f)
	return file, nil
}

// release follows each acquire, also one that has failed.
func (f *cachedFile) release() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.userCount--
}

func (f *cachedFile) withDescriptor(use func(vfs.File) error) error {
	file, err := f.acquire()
	defer f.release()
	if err != nil {
		return err
	}
	return use(file)
}

func (f *cachedFile) setDirty(isDirty bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isDirty = isDirty
}

// ReadAt implements vfs.File.
func (f *cachedFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.withDescriptor(func(file vfs.File) error {
		count, err = file.ReadAt(buffer, offset)
		return err
	})
	return count, err
}

// WriteAt implements vfs.File.
func (f *cachedFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.withDescriptor(func(file vfs.File) error {
		f.setDirty(true)
		count, err = file.WriteAt(data, offset)
		return err
	})
	return count, err
}

// SyncData implements vfs.File.
func (f *cachedFile) SyncData() error {
	return f.withDescriptor(func(file vfs.File) error {
		f.setDirty(false)
		return file.SyncData()
	})
}

// Stat implements vfs.File.
func (f *cachedFile) Stat() (info vfs.FileInfo, err error) {
	err = f.withDescriptor(func(file vfs.File) error {
		info, err = file.Stat()
		return err
	})
	return info, err
}

// Prefetch implements vfs.File.
func (f *cachedFile) Prefetch(offset, length int64) error {
	return f.withDescriptor(func(file vfs.File) error { return file.Prefetch(offset, length) })
}

// Close implements vfs.File. No other call may be in progress.
func (f *cachedFile) Close() error {
	f.cache.mutex.Lock()
	if f.element != nil {
		f.cache.open.Remove(f.element)
	}
	f.cache.mutex.Unlock()
	f.mutex.Lock()
	file := f.file
	f.file, f.isClosed = nil, true
	f.mutex.Unlock()
	if file == nil {
		return nil
	}
	return file.Close()
}

// A segment.File uses none of the remaining methods of vfs.File.

func (*cachedFile) Read([]byte) (int, error)       { return 0, errors.ErrUnsupported }
func (*cachedFile) Write([]byte) (int, error)      { return 0, errors.ErrUnsupported }
func (*cachedFile) Preallocate(int64, int64) error { return errors.ErrUnsupported }
func (*cachedFile) Sync() error                    { return errors.ErrUnsupported }
func (*cachedFile) SyncTo(int64) (bool, error)     { return false, errors.ErrUnsupported }
func (*cachedFile) Fd() uintptr                    { return vfs.InvalidFd }
