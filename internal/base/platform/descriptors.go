package platform

import (
	"errors"
	"math"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	descriptorRetryDelay = 20 * time.Millisecond
	// descriptorTimeout ends the wait if the files of the process alone exceed its limit.
	descriptorTimeout = 30 * time.Second
)

// GetDescriptorLimit returns the number of files and sockets that the process may have open.
func GetDescriptorLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}

// descriptorWaitingFS makes an open wait for a free descriptor. Its callers treat a
// directory that cannot be opened for a sync, or a log that cannot be created, as fatal.
type descriptorWaitingFS struct{ vfs.FS }

func waitForDescriptor[Result any](open func() (Result, error)) (Result, error) {
	for waited := time.Duration(0); ; waited += descriptorRetryDelay {
		result, err := open()
		if !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) || waited >= descriptorTimeout {
			return result, err
		}
		time.Sleep(descriptorRetryDelay)
	}
}

func (f descriptorWaitingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return waitForDescriptor(func() (vfs.File, error) { return f.FS.Create(path, category) })
}

func (f descriptorWaitingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return waitForDescriptor(func() (vfs.File, error) { return f.FS.Open(path, options...) })
}

func (f descriptorWaitingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return waitForDescriptor(func() (vfs.File, error) { return f.FS.OpenReadWrite(path, category, options...) })
}

func (f descriptorWaitingFS) OpenDir(path string) (vfs.File, error) {
	return waitForDescriptor(func() (vfs.File, error) { return f.FS.OpenDir(path) })
}

func (f descriptorWaitingFS) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(oldPath, path); err != nil {
		return nil, err
	}
	return f.OpenReadWrite(path, category)
}

func (f descriptorWaitingFS) List(path string) ([]string, error) {
	return waitForDescriptor(func() ([]string, error) { return f.FS.List(path) })
}

func (f descriptorWaitingFS) Unwrap() vfs.FS { return f.FS }
