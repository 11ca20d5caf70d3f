package platform

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// TemporarySuffix ends the name of a file that is not published yet.
const TemporarySuffix = ".tmp"

// WriteFileAtomically replaces the file at path with data. The new content is
// durable on return; after a crash the file has the old or the new content.
func WriteFileAtomically(fs vfs.FS, path string, data []byte) error {
	temporaryPath := path + TemporarySuffix
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("create %s: %w", temporaryPath, err)
	}
	// vfs.File.Write may modify its argument; WriteAt may not.
	if _, err = file.WriteAt(data, 0); err == nil {
		err = file.SyncData()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", temporaryPath, err)
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return fmt.Errorf("publish %s: %w", path, err)
	}
	return SyncDirectory(fs, fs.PathDir(path))
}

// ReadFile returns the content of the file at path.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	var content bytes.Buffer
	// The size only saves reallocations: the file may change meanwhile.
	if information, err := file.Stat(); err == nil {
		content.Grow(int(information.Size()) + bytes.MinRead)
	}
	_, err = content.ReadFrom(file)
	return content.Bytes(), errors.Join(err, file.Close())
}

// SyncDirectory makes the creations, renames and removals in directory durable.
func SyncDirectory(fs vfs.FS, directory string) error {
	file, err := fs.OpenDir(directory)
	if err != nil {
		return fmt.Errorf("open directory %s: %w", directory, err)
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("sync directory %s: %w", directory, err)
	}
	return nil
}

// CreateDirectory durably creates directory and its missing parents.
func CreateDirectory(fs vfs.FS, directory string) error {
	parent := fs.PathDir(directory)
	if parent == directory {
		return nil
	}
	if _, err := fs.Stat(parent); err != nil {
		if err := CreateDirectory(fs, parent); err != nil {
			return err
		}
	} else if err := SyncDirectory(fs, fs.PathDir(parent)); err != nil && !isForeignDirectoryError(err) {
		// An earlier call may have created parent and then failed, or been killed, before its sync.
		return err
	}
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return fmt.Errorf("create directory %s: %w", directory, err)
	}
	if err := SyncDirectory(fs, parent); !isForeignDirectoryError(err) {
		return err
	}
	// Usually an operator has made directory. If not, a journaling filesystem commits its entry with it.
	return SyncDirectory(fs, directory)
}

// isForeignDirectoryError reports whether err shows that a directory cannot be
// synced at all: it is unreadable, as with mode 0711, or read-only.
func isForeignDirectoryError(err error) bool {
	return errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL)
}

// RemoveDirectory durably removes directory and its content, if it exists.
func RemoveDirectory(fs vfs.FS, directory string) error {
	if err := fs.RemoveAll(directory); err != nil {
		return fmt.Errorf("remove directory %s: %w", directory, err)
	}
	return SyncDirectory(fs, fs.PathDir(directory))
}

// EmptyDirectory durably removes the entries of directory, except the lost+found of a mount point. It needs no free space.
func EmptyDirectory(fs vfs.FS, directory string) error {
	names, err := fs.List(directory)
	for _, name := range names {
		if name != "lost+found" {
			err = errors.Join(err, fs.RemoveAll(fs.PathJoin(directory, name)))
		}
	}
	if err != nil {
		return fmt.Errorf("remove the files of %s: %w", directory, err)
	}
	return SyncDirectory(fs, directory)
}
