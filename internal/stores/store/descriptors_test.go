package store

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// countingFS counts the descriptors that OpenReadWrite has returned and that are not closed.
type countingFS struct {
	vfs.FS
	openCount *atomic.Int64
}

type countedFile struct {
	vfs.File
	openCount *atomic.Int64
}

func (c countingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.OpenReadWrite(path, category)
	c.openCount.Add(1)
	return countedFile{file, c.openCount}, err
}

func (f countedFile) Close() error {
	f.openCount.Add(-1)
	return f.File.Close()
}

func TestSetHasMoreSegmentsThanDescriptors(t *testing.T) {
	config, options := Config{MaxOpenFileCount: 2}, Options{DefersMerges: true}
	runWithStore(t, config, options, func(t *testing.T, f *fixture) {
		f.append(3*sweepConcurrency, 1)
		f.eraseStoredRider()
		waitForBackgroundWork()
		f.requireScrubbed()
		require.NoError(t, f.Close())

		disk := countingFS{f.fs, new(atomic.Int64)}
		f.Store = openStore(t, disk, f.ledger, config, options)
		f.eraseStoredRider()
		waitForBackgroundWork()
		f.requireScrubbed()
		recordtest.RequireSameRows(t, scanStore(t, f.Store, Selection{}), f.listSurvivors())
		if actual := disk.openCount.Load(); actual > 2 {
			t.Fatalf("%d descriptors are open, expected at most 2", actual)
		}
	})
}
