package keystore

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
)

// markerSyncingFS syncs the directory before a marker file is created or removed.
// Pebble creates a manifest, creates the marker that names it and removes the old
// marker, and syncs the directory only then. A power loss that keeps only a later
// change leaves a marker without its manifest, or no marker at all.
// Its receivers are pointers because Pebble compares filesystems with ==.
type markerSyncingFS struct {
	vfs.FS
	logger logger
}

// syncBeforeMarkerChange treats a failed sync as fatal, because Pebble ignores the
// error of a removal and would trust its own next sync of the directory.
func (f *markerSyncingFS) syncBeforeMarkerChange(path string) {
	if !strings.HasPrefix(f.PathBase(path), "marker.") {
		return
	}
	if err := platform.SyncDirectory(f.FS, f.PathDir(path)); err != nil {
		f.logger.Fatalf("%v", err)
	}
}

func (f *markerSyncingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.syncBeforeMarkerChange(path)
	return f.FS.Create(path, category)
}

func (f *markerSyncingFS) Remove(path string) error {
	f.syncBeforeMarkerChange(path)
	return f.FS.Remove(path)
}

func (f *markerSyncingFS) Unwrap() vfs.FS { return f.FS }
