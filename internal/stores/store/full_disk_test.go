package store

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestDropFreesAFullDisk(t *testing.T) {
	runWithStore(t, Config{}, Options{Spill: true}, func(t *testing.T, f *fixture) {
		f.append(2, 2)
		dropped := f.Status().Through
		kept := appendSegments(t, f.Store, f.source, 1, 2)
		f.interceptWrites(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate {
				return syscall.ENOSPC
			}
			return nil
		})
		require.NoError(t, f.DropThrough(dropped))
		if paths := listSegmentPaths(t, f.fs); len(paths) != 1 {
			t.Fatalf("segments are %q, expected only the one above offset %d", paths, dropped)
		}
		reopened := openStore(t, f.fs.CrashClone(vfs.CrashCloneCfg{}), f.ledger, Config{}, Options{Spill: true})
		if current := reopened.Status(); current.Start != dropped || current.CorruptRangeCount > 0 {
			t.Errorf("Status() after a crash = %+v, expected Start %d and no gap", current, dropped)
		}
		recordtest.RequireSameRows(t, scanStore(t, reopened, Selection{}), kept)
	})
}
