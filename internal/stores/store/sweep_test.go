package store

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestBurstOfErasuresCompletesInOrderAndBlocksNoCopy(t *testing.T) {
	runWithStore(t, Config{}, Options{DefersMerges: true}, func(t *testing.T, f *fixture) {
		f.append(8, 4)
		f.interceptWrites(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, redoFileName) {
				time.Sleep(targetSweepTime / 2)
			}
			return nil
		})
		const erasureCount = 6 * minSweepWeight
		require.NoError(t, f.scrubber.lock.Acquire(t.Context(), 1))
		for index := range erasureCount {
			if index%32 == 0 {
				f.eraseStoredRider()
			} else {
				f.ledger.erase(f.ledger.digestSubject("user.id", fmt.Sprint("absent-", index)))
			}
		}
		f.scrubber.lock.Release(1)
		time.Sleep(2*targetSweepTime + maxSweepPause + time.Second)
		stream, err := openStream(f.Store, Range{Through: math.MaxUint64}, f.ledger.set.View().Stamp())
		require.NoError(t, errors.Join(err, stream.Close()))
		sequence := f.Status().Scrubbed.Sequence
		if sequence < minSweepWeight || sequence == erasureCount {
			t.Fatalf("scrubbed sequence = %d after the copy, expected a part of the %d erasures", sequence, erasureCount)
		}
		f.ledger.auditDirectory(f.fs.CrashClone(vfs.CrashCloneCfg{}), f.ledger.set.View().Truncate(sequence), f.rows)
		recordtest.RequireSameRows(t, scanStore(t, f.Store, Selection{}), f.listSurvivors())
		time.Sleep(30 * targetSweepTime)
		f.requireScrubbed()
	})
}

func TestSweepReportsStepsBeforeItRaisesTheWatermark(t *testing.T) {
	runWithStore(t, Config{MaxRedoFileCount: 1}, Options{DefersMerges: true}, func(t *testing.T, f *fixture) {
		f.append(8, 4)
		f.interceptWrites(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, redoFileName) {
				time.Sleep(10 * time.Second)
			}
			return nil
		})
		var riders []record.SubjectDigest
		for index := range f.rows {
			riders = append(riders, f.rows[index].NamedSubjects()...)
		}
		f.ledger.erase(riders[0], riders[len(riders)/4], riders[len(riders)/2], riders[len(riders)-1])
		for range 2 {
			previous := f.CountSweepSteps()
			time.Sleep(21 * time.Second)
			if count, sequence := f.CountSweepSteps(), f.Status().Scrubbed.Sequence; count <= previous || sequence != 0 {
				t.Fatalf("CountSweepSteps() = %d at scrubbed sequence %d, expected more than %d at 0", count, sequence, previous)
			}
		}
		time.Sleep(10 * time.Minute)
		f.requireScrubbed()
	})
}

// A recovery of the controllers continues at a far higher sequence.
func TestSweepCrossesAGapOfSequences(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		f.append(1, 4)
		require.NoError(t, f.ledger.set.Apply(tombstone.Delta{Through: 1 << 50}))
		for index := range 2 * minSweepWeight {
			f.ledger.erase(record.SubjectDigest{byte(index)})
		}
		if actual, expected := limitSweep(f.ledger.set.View(), 0, minSweepWeight).Stamp().Sequence, logpos.Sequence(1<<50+minSweepWeight); actual != expected {
			t.Fatalf("the first sweep ends at sequence %d, expected %d", actual, expected)
		}
		waitForBackgroundWork()
		f.requireScrubbed()
	})
}

func TestBusyNodeSweepsOnceAnIntervalAndIdleNodeAtOnce(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		f.append(1, 4)
		sleepWhileBusy := func(duration time.Duration) {
			for range duration / time.Second {
				f.manager.addedRows.addRows(8 * busyRowsPerSecond)
				time.Sleep(time.Second)
			}
		}
		f.eraseStoredRider()
		sleepWhileBusy(time.Second)
		f.requireScrubbed()
		swept := f.Status().Scrubbed
		f.eraseStoredRider()
		if sleepWhileBusy(busySweepInterval - 2*time.Second); f.Status().Scrubbed != swept {
			t.Fatalf("the stamp is %v within the interval, expected %v", f.Status().Scrubbed, swept)
		}
		sleepWhileBusy(2 * time.Second)
		f.requireScrubbed()
		f.eraseStoredRider()
		time.Sleep(3 * rowRateDecayTime)
		f.requireScrubbed()
	})
}

func TestBusyNodeSweepsAtMultiplesOfTheInterval(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		f.append(1, 4)
		const remainingTime = busySweepInterval / 3
		now := f.env.Now()
		time.Sleep(now.Truncate(busySweepInterval).Add(2*busySweepInterval - remainingTime).Sub(now))
		f.manager.addedRows.addRows(1000 * busyRowsPerSecond)
		f.eraseStoredRider()
		time.Sleep(time.Second)
		swept := f.Status().Scrubbed
		f.eraseStoredRider()
		if time.Sleep(remainingTime - 2*time.Second); f.Status().Scrubbed != swept {
			t.Fatalf("the stamp is %v before the multiple, expected %v", f.Status().Scrubbed, swept)
		}
		if time.Sleep(2 * time.Second); f.Status().Scrubbed != f.ledger.set.View().Stamp() {
			t.Errorf("the stamp is %v after the multiple, expected %v", f.Status().Scrubbed, f.ledger.set.View().Stamp())
		}
	})
}

func TestBusyNodeSweepsASmallSetOnceForABurst(t *testing.T) {
	runWithStore(t, Config{}, Options{DefersMerges: true}, func(t *testing.T, f *fixture) {
		f.append(1, 4)
		f.manager.addedRows.addRows(100 * busyRowsPerSecond)
		// The first erasure starts the interval, so the burst is complete when the next sweep starts.
		f.eraseStoredRider()
		time.Sleep(time.Second)
		for index := range 4 * minSweepWeight {
			if index%32 == 0 {
				f.eraseStoredRider()
			} else {
				f.ledger.erase(f.ledger.digestSubject("user.id", fmt.Sprint("absent-", index)))
			}
		}
		snapshot := f.Snapshot()
		defer snapshot.Release()
		file := snapshot.entries[0].file
		generation := file.Generation()
		f.manager.addedRows.addRows(1000 * busyRowsPerSecond)
		waitForBackgroundWork()
		f.requireScrubbed()
		if patchCount := file.Generation() - generation; patchCount != 1 {
			t.Fatalf("the burst took %d patches, expected 1", patchCount)
		}
	})
}
