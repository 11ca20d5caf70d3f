package simdisk

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// findLocked returns the inode at name, or nil. The caller holds the mutex.
func (d *Disk) findLocked(name string) *inode {
	current := d.root
	for element := range strings.SplitSeq(path.Clean(name), "/") {
		if current != nil && element != "" && element != "." {
			current = current.entries[element]
		}
	}
	return current
}

func newPathError(name string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: "access", Path: name, Err: err}
}

func (d *Disk) intercept(kind OperationKind, name string) error {
	if d.faults == nil {
		return nil
	}
	return newPathError(name, d.faults.Intercept(kind, name))
}

// updateParent calls update, under the mutex, with the directory that holds name.
func (d *Disk) updateParent(kind OperationKind, name string, update func(parent *inode, base string) error) error {
	if err := d.intercept(kind, name); err != nil {
		return err
	}
	d.group.mutex.Lock()
	defer d.group.mutex.Unlock()
	parent := d.findLocked(path.Dir(path.Clean(name)))
	if parent == nil || parent.entries == nil {
		return newPathError(name, syscall.ENOENT)
	}
	return newPathError(name, update(parent, path.Base(name)))
}

// Create implements vfs.FS. It replaces an existing file with a new inode.
func (d *Disk) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	created := &inode{}
	if err := d.updateParent(Allocate, name, func(parent *inode, base string) error {
		parent.changeEntries(map[string]*inode{base: created})
		return nil
	}); err != nil {
		return nil, err
	}
	return &file{disk: d, path: name, inode: created, isWritable: true}, nil
}

// Link implements vfs.FS. A Disk has no hard links.
func (d *Disk) Link(_, newName string) error { return newPathError(newName, errors.ErrUnsupported) }

func (d *Disk) open(name string, isWritable bool) (vfs.File, error) {
	d.group.mutex.Lock()
	defer d.group.mutex.Unlock()
	found := d.findLocked(name)
	if found == nil {
		return nil, newPathError(name, syscall.ENOENT)
	}
	return &file{disk: d, path: name, inode: found, isWritable: isWritable}, nil
}

// Open implements vfs.FS.
func (d *Disk) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) { return d.open(name, false) }

// OpenDir implements vfs.FS.
func (d *Disk) OpenDir(name string) (vfs.File, error) { return d.open(name, false) }

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if opened, err := d.open(name, true); err == nil {
		return opened, nil
	}
	return d.Create(name, category)
}

// Remove implements vfs.FS.
func (d *Disk) Remove(name string) error {
	return d.updateParent(Modify, name, func(parent *inode, base string) error {
		switch child := parent.entries[base]; {
		case child == nil:
			return syscall.ENOENT
		case len(child.entries) > 0:
			return syscall.ENOTEMPTY
		}
		parent.changeEntries(map[string]*inode{base: nil})
		return nil
	})
}

// RemoveAll implements vfs.FS. It is not atomic, as os.RemoveAll is not.
func (d *Disk) RemoveAll(name string) error {
	children, _ := d.List(name) // A file or a missing directory has none.
	for _, child := range children {
		if err := d.RemoveAll(path.Join(name, child)); err != nil {
			return err
		}
	}
	if err := d.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Rename implements vfs.FS, within one directory.
func (d *Disk) Rename(oldName, newName string) error {
	return d.updateParent(Modify, oldName, func(parent *inode, base string) error {
		switch {
		case path.Dir(oldName) != path.Dir(newName):
			return syscall.EXDEV
		case parent.entries[base] == nil:
			return syscall.ENOENT
		}
		change := map[string]*inode{base: nil}
		change[path.Base(newName)] = parent.entries[base]
		parent.changeEntries(change)
		return nil
	})
}

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(oldName, newName string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return d.open(newName, true)
}

// MkdirAll implements vfs.FS.
func (d *Disk) MkdirAll(name string, mode fs.FileMode) error {
	if _, err := d.Stat(name); err == nil {
		return nil
	}
	if err := d.MkdirAll(path.Dir(name), mode); err != nil {
		return err
	}
	return d.updateParent(Allocate, name, func(parent *inode, base string) error {
		if parent.entries[base] == nil {
			parent.changeEntries(map[string]*inode{base: newDirectory()})
		}
		return nil
	})
}

type fileLock struct {
	disk *Disk
	path string
}

func (l fileLock) Close() error {
	l.disk.group.mutex.Lock()
	defer l.disk.group.mutex.Unlock()
	delete(l.disk.locks, l.path)
	return nil
}

// Lock implements vfs.FS.
func (d *Disk) Lock(name string) (io.Closer, error) {
	if _, err := d.OpenReadWrite(name, vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	d.group.mutex.Lock()
	defer d.group.mutex.Unlock()
	if d.locks[name] {
		return nil, newPathError(name, syscall.EAGAIN)
	}
	d.locks[name] = true
	return fileLock{disk: d, path: name}, nil
}

// List implements vfs.FS.
func (d *Disk) List(name string) ([]string, error) {
	d.group.mutex.Lock()
	defer d.group.mutex.Unlock()
	directory := d.findLocked(name)
	if directory == nil || directory.entries == nil {
		return nil, newPathError(name, syscall.ENOENT)
	}
	return slices.Sorted(maps.Keys(directory.entries)), nil
}

// Stat implements vfs.FS.
func (d *Disk) Stat(name string) (vfs.FileInfo, error) {
	opened, err := d.open(name, false)
	if err != nil {
		return nil, err
	}
	return opened.Stat()
}

// GetDiskUsage implements vfs.FS.
func (d *Disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{AvailBytes: TotalBytes, TotalBytes: TotalBytes}
	if d.faults != nil {
		usage.AvailBytes = d.faults.AvailableBytes()
	}
	usage.UsedBytes = usage.TotalBytes - usage.AvailBytes
	return usage, nil
}

// PathBase implements vfs.FS.
func (*Disk) PathBase(name string) string { return path.Base(name) }

// PathJoin implements vfs.FS.
func (*Disk) PathJoin(elements ...string) string { return path.Join(elements...) }

// PathDir implements vfs.FS.
func (*Disk) PathDir(name string) string { return path.Dir(name) }

// Unwrap implements vfs.FS.
func (*Disk) Unwrap() vfs.FS { return nil }
