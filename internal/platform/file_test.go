package platform_test

import (
	"testing"

	"github.com/torvik/tombline/internal/platform"
	"github.com/torvik/tombline/internal/simdisk"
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
