package platform_test

import (
	"errors"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

func TestCreateDirectorySyncsTheParentThatAKilledCallLeft(t *testing.T) {
	disk := new(simdisk.Group).NewDisk()
	if err := disk.MkdirAll("/replica", 0o700); err != nil {
		t.Fatal(err)
	}
	if err := platform.CreateDirectory(disk, "/replica/wal"); err != nil {
		t.Fatal(err)
	}
	if _, err := disk.CrashClone(0, 0).Stat("/replica/wal"); err != nil {
		t.Errorf("after a power loss: %v", err)
	}
}

// unreadableParentFS is a filesystem on which /parent has mode 0711 and another owner.
type unreadableParentFS struct{ vfs.FS }

func (f unreadableParentFS) OpenDir(path string) (vfs.File, error) {
	if path == "/parent" {
		return nil, os.ErrPermission
	}
	return f.FS.OpenDir(path)
}

func TestCreateDirectoryAcceptsAnUnreadableParent(t *testing.T) {
	fs := unreadableParentFS{vfs.NewMem()}
	if err := errors.Join(fs.MkdirAll("/parent/data", 0o700), platform.CreateDirectory(fs, "/parent/data"), platform.CreateDirectory(fs, "/parent/data/log")); err != nil {
		t.Fatal(err)
	}
}
