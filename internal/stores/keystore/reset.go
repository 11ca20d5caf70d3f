package keystore

import (
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
)

const (
	resetMarkerName = "RESET"
	// damagedPrefix starts the names of the files from before a reset. Pebble ignores them.
	damagedPrefix = "damaged."
)

// RequestReset durably makes the next Open start with an empty database.
func (d *Database) RequestReset() error { return RequestReset(d.env.FS, d.directory) }

// RemoveDamagedFiles deletes the files from before a reset, if there are any.
func (d *Database) RemoveDamagedFiles() error {
	return removeFiles(d.env.FS, d.directory, damagedPrefix)
}

// RequestReset is Database.RequestReset for a database that is not open.
func RequestReset(fs vfs.FS, directory string) error {
	return platform.WriteFileAtomically(fs, fs.PathJoin(directory, resetMarkerName), nil)
}

func removeFiles(fs vfs.FS, directory, namePrefix string) error {
	names, err := fs.List(directory)
	for _, name := range names {
		if strings.HasPrefix(name, namePrefix) {
			err = errors.Join(err, fs.Remove(fs.PathJoin(directory, name)))
		}
	}
	return err
}

// prepareDirectory carries out a requested reset. It renames the files, because directory
// itself may be a mount point. The marker goes last, so a crash repeats the reset.
func prepareDirectory(fs vfs.FS, directory string) error {
	// Pebble's record of its options has no checksum, and Pebble writes it again.
	if err := removeFiles(fs, directory, "OPTIONS-"); err != nil {
		return err
	}
	names, err := fs.List(directory)
	if err != nil || !slices.Contains(names, resetMarkerName) {
		return err
	}
	for _, name := range names {
		if name != resetMarkerName && name != "lost+found" && !strings.HasPrefix(name, damagedPrefix) {
			if err := fs.Rename(fs.PathJoin(directory, name), fs.PathJoin(directory, damagedPrefix+name)); err != nil {
				return err
			}
		}
	}
	if err := platform.SyncDirectory(fs, directory); err != nil {
		return err
	}
	if err := fs.Remove(fs.PathJoin(directory, resetMarkerName)); err != nil {
		return err
	}
	return platform.SyncDirectory(fs, directory)
}
