package store

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/internal/testsupport/simdisk"
)

// patchRecorder sends the state of disk before each sync of a committed segment.
type patchRecorder struct {
	disk   *simdisk.Disk
	states chan *simdisk.Disk
}

func (r patchRecorder) Intercept(kind simdisk.OperationKind, path string) error {
	if kind == simdisk.Sync && strings.HasSuffix(path, segment.FileSuffix) {
		r.states <- r.disk.Clone()
	}
	return nil
}

func (patchRecorder) AvailableBytes() uint64 { return simdisk.TotalBytes }

func TestLostRedoLogBlocksTheErasure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, disk := newLedger(t), new(simdisk.Group).NewDisk()
		recorder := patchRecorder{disk: disk, states: make(chan *simdisk.Disk, 16)}
		disk.SetFaults(recorder)
		original := openStore(t, disk, l, Config{}, Options{})
		rows := appendSegments(t, original, newSource(t, workload.Config{Seed: 1, BatchSize: 5}), 1, 5)
		// The handle of a new segment keeps its temporary path until the store is reopened.
		require.NoError(t, original.Close())
		openStore(t, disk, l, Config{}, Options{})
		l.erase(filterRows(rows, func(row *record.Row) bool { return len(row.NamedSubjects()) > 0 })[0].NamedSubjects()[0])
		if waitForBackgroundWork(); len(recorder.states) != 1 {
			t.Fatalf("the scrub synced %d segments, expected 1", len(recorder.states))
		}
		interrupted := <-recorder.states
		for seed := range uint64(50) {
			crashed := interrupted.CrashClone(30, seed)
			require.NoError(t, crashed.Remove(crashed.PathJoin(storeDirectory, redoFileName)))
			// The second start must not forget the loss.
			require.NoError(t, openStore(t, crashed, l, Config{}, Options{}).Close())
			reopened := openStore(t, crashed, l, Config{}, Options{})
			waitForBackgroundWork()
			if current := reopened.Status(); current.Scrubbed.Sequence != 0 || len(current.Corrupt) != 1 {
				t.Errorf("seed %d: Status() = %+v, expected a corrupt range that holds sequence 0", seed, current)
				l.auditDirectory(crashed, l.set.View(), rows)
			}
			require.NoError(t, reopened.Close())
		}
	})
}
