package store

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/torvik/tombline/internal/platform"
	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/record/recordtest"
	"github.com/torvik/tombline/internal/require"
	"github.com/torvik/tombline/internal/segment"
	"github.com/torvik/tombline/internal/workload"
)

func listGroupIndexes(t *testing.T, fs vfs.FS) []string {
	names, err := fs.List(storeDirectory)
	require.NoError(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, segment.FileSuffix+platform.TemporarySuffix) })
}

func TestGroupIndexSparesReadsAndIsScrubbed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, fs := newLedger(t), vfs.NewCrashableMem()
		var segmentReadCount atomic.Int64
		s := openStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt {
				segmentReadCount.Add(1)
			}
			return nil
		})), l, Config{GroupSize: 4, MaxSegmentRowCount: 1}, Options{})
		// The rows of a phone name a rider and a device, so an erasure removes two fingerprints.
		rows := appendSegments(t, s, newSource(t, workload.Config{Seed: 1, Phones: true, BatchSize: 2, RiderCount: 2000}), 8, 400)
		check := func(expectedGroupCount int) {
			t.Helper()
			settle()
			view := l.set.View()
			if current, names := s.Status(), listGroupIndexes(t, fs); current.Scrubbed != view.Stamp() || len(names) != expectedGroupCount {
				t.Fatalf("Status() = %+v with the group indexes %v, expected %v and %d", current, names, view.Stamp(), expectedGroupCount)
			}
			l.auditDirectory(fs.CrashClone(vfs.CrashCloneCfg{}), view, rows)
		}
		check(2)

		segmentReadCount.Store(0)
		l.erase(l.digestSubject("user.id", "absent"))
		settle()
		if count := segmentReadCount.Load(); count != 4 {
			t.Fatalf("a sweep without a match made %d reads, expected 2 for each of 2 groups", count)
		}
		for index := 0; index < len(rows); index += 800 {
			l.erase(rows[index].NamedSubjects()[0])
			check(2)
		}

		// A damaged index is replaced, and hides no row from the sweep.
		file, err := fs.OpenReadWrite(s.joinPath(listGroupIndexes(t, fs)[0]), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		info, err := file.Stat()
		require.NoError(t, err)
		_, err = file.WriteAt(make([]byte, info.Size()), 0)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		l.erase(rows[10].NamedSubjects()[0], rows[len(rows)-1].NamedSubjects()[0])
		check(2)

		// An index goes with the first member that is dropped.
		require.NoError(t, s.DropThrough(400))
		rows = filterRows(rows, func(row *record.Row) bool { return row.Position.Offset > 400 })
		check(1)
		recordtest.RequireSameRows(t, scanStore(t, s, Selection{}), listSurvivors(t, l.set.View(), rows))
	})
}
