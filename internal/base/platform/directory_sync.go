package platform

import (
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// GuardDirectorySyncs returns filesystem, except that a failed fsync of a directory calls fail, and
// fails every later one. A kernel may report the error once, so a retry could succeed without the changes.
func GuardDirectorySyncs(filesystem vfs.FS, fail func(error)) vfs.FS {
	return &syncGuardingFS{FS: filesystem, fail: fail}
}

type syncGuardingFS struct {
	vfs.FS
	fail    func(error)
	failure atomic.Pointer[error]
}

// OpenDir implements vfs.FS.
func (f *syncGuardingFS) OpenDir(path string) (vfs.File, error) {
	file, err := f.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return guardedDirectory{File: file, owner: f, path: path}, nil
}

type guardedDirectory struct {
	vfs.File
	owner *syncGuardingFS
	path  string
}

// Sync implements vfs.File.
func (d guardedDirectory) Sync() error {
	err := d.File.Sync()
	if err != nil && !isForeignDirectoryError(err) {
		if failure := fmt.Errorf("fsync of directory %s: %w", d.path, err); d.owner.failure.CompareAndSwap(nil, &failure) {
			d.owner.fail(failure)
		}
	}
	if failure := d.owner.failure.Load(); failure != nil {
		return *failure
	}
	return err
}
