package simdisk

import (
	"io"
	"io/fs"
	"path"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file is an open handle. It implements vfs.File.
type file struct {
	disk                 *Disk
	path                 string
	inode                *inode
	position             int64
	isWritable, isClosed bool
}

// access calls use under the mutex, unless f is closed.
func (f *file) access(use func()) error {
	f.disk.group.mutex.Lock()
	defer f.disk.group.mutex.Unlock()
	if f.isClosed {
		return newPathError(f.path, fs.ErrClosed)
	}
	use()
	return nil
}

func (f *file) Close() error { return f.access(func() { f.isClosed = true }) }

func (f *file) Read(buffer []byte) (int, error) {
	byteCount, err := f.ReadAt(buffer, f.position)
	if f.position += int64(byteCount); byteCount > 0 {
		return byteCount, nil
	}
	return 0, err
}

func (f *file) ReadAt(buffer []byte, offset int64) (byteCount int, err error) {
	err = f.access(func() { byteCount = copy(buffer, f.inode.data[min(int(offset), len(f.inode.data)):]) })
	if err == nil && byteCount < len(buffer) {
		err = io.EOF
	}
	return byteCount, err
}

func (f *file) Write(data []byte) (int, error) {
	byteCount, err := f.WriteAt(data, f.position)
	f.position += int64(byteCount)
	return byteCount, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if !f.isWritable {
		return 0, newPathError(f.path, syscall.EBADF)
	}
	information, err := f.Stat()
	if err != nil || len(data) == 0 {
		return 0, err
	}
	kind := Modify
	if offset+int64(len(data)) > information.Size() {
		kind = Allocate
	}
	if err := f.disk.intercept(kind, f.path); err != nil {
		return 0, err
	}
	return len(data), f.access(func() { f.inode.writeAt(data, int(offset)) })
}

func (f *file) Sync() error {
	if err := f.disk.intercept(Sync, f.path); err != nil {
		return err
	}
	return f.access(f.inode.sync)
}

func (f *file) SyncData() error { return f.Sync() }

// SyncTo makes nothing durable, as sync_file_range does not.
func (*file) SyncTo(int64) (isFullSync bool, err error) { return false, nil }

func (*file) Preallocate(_, _ int64) error { return nil }
func (*file) Prefetch(_, _ int64) error    { return nil }
func (*file) Fd() uintptr                  { return vfs.InvalidFd }

func (f *file) Stat() (vfs.FileInfo, error) {
	information := fileInfo{name: path.Base(f.path)}
	err := f.access(func() { information.size, information.isDirectory = int64(len(f.inode.data)), f.inode.entries != nil })
	return information, err
}

type fileInfo struct {
	name        string
	size        int64
	isDirectory bool
}

func (i fileInfo) Name() string         { return i.name }
func (i fileInfo) Size() int64          { return i.size }
func (i fileInfo) IsDir() bool          { return i.isDirectory }
func (fileInfo) ModTime() time.Time     { return time.Time{} }
func (fileInfo) Sys() any               { return nil }
func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }

func (i fileInfo) Mode() fs.FileMode {
	if i.isDirectory {
		return fs.ModeDir | 0o700
	}
	return 0o600
}
