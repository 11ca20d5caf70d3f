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

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func (f *fixture) delayRedoBatches(delay time.Duration) {
	f.interceptWrites(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, redoFileName) {
			time.Sleep(delay)
		}
		return nil
	})
}

func TestBurstOfErasuresCompletesInOrderAndBlocksNoCopy(t *testing.T) {
	runWithStore(t, Config{}, Options{DefersMerges: true}, func(t *testing.T, f *fixture) {
		f.append(8, 4)
		f.delayRedoBatches(targetSweepTime / 2)
		const erasureCount = 6 * minSweepWeight
		require.NoError(t, f.scrubSlot.Acquire(t.Context(), 1))
		for index := range erasureCount {
			if index%32 == 0 {
				f.eraseStoredRider()
			} else {
				f.ledger.erase(f.ledger.digestSubject("user.id", fmt.Sprint("absent-", index)))
			}
		}
		f.scrubSlot.Release(1)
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
		f.delayRedoBatches(10 * time.Second)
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
		if actual, expected := limitSweep(f.ledger.set.View(), 0, minSweepWeight).Stamp().Sequence, uint64(1<<50+minSweepWeight); actual != expected {
			t.Fatalf("the first sweep ends at sequence %d, expected %d", actual, expected)
		}
		settle()
		f.requireScrubbed()
	})
}

func TestSweepSkipsRetiredFilesThatNoReaderPins(t *testing.T) {
	for isPinned, expectedCount := range map[bool]float64{false: 2, true: 8} {
		runWithStore(t, Config{MaxRedoFileCount: 1}, Options{DefersMerges: true}, func(t *testing.T, f *fixture) {
			for offset := range uint64(8) {
				spans, _ := f.ledger.listTraceRows(offset + 1)
				require.NoError(t, buildRows(f.Store, spans, offset+1, f.ledger.set.View().Stamp()))
				f.rows = append(f.rows, spans...)
			}
			f.delayRedoBatches(time.Second)
			if isPinned {
				defer f.Snapshot().Release()
			}
			f.eraseStoredRider()
			time.Sleep(time.Millisecond)
			require.NoError(t, f.DropThrough(6))
			settle()
			f.requireScrubbed()
			if count := readCounter(t, f.Store, "scrubbed_segments_total", ""); count != expectedCount {
				t.Fatalf("%v segments were scrubbed with isPinned=%v, expected %v", count, isPinned, expectedCount)
			}
		})
	}
}

func TestErasuresShareFewerSweepsBesideIngest(t *testing.T) {
	// Each sweep takes 6 s, and then pauses for maxSweepPause or the rest of maxSweepPeriod.
	for isIngesting, expectedCount := range map[bool]float64{false: 7, true: 3} {
		runWithStore(t, Config{}, Options{DefersMerges: true}, func(t *testing.T, f *fixture) {
			f.append(1, 40)
			settle()
			f.delayRedoBatches(3 * time.Second)
			for range 50 {
				if isIngesting {
					f.manager.lastBuildTime.Store(new(time.Now()))
				}
				f.eraseStoredRider()
				time.Sleep(time.Second)
			}
			if count := readCounter(t, f.Store, "scrubbed_segments_total", ""); count != expectedCount {
				t.Fatalf("%v sweeps ran with isIngesting=%v, expected %v", count, isIngesting, expectedCount)
			}
			time.Sleep(maxSweepPeriod)
			f.requireScrubbed()
		})
	}
}

func TestShareOfASweepGrowsWithItsAgeDespiteSlowCommits(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		initial := f.manager.computeSweepCoreCount(sweepRampStart)
		f.manager.NoteSlowCommit(time.Millisecond)
		for age, expected := range map[time.Duration]float64{0: initial / 2, maxPacedSweepTime: 8 * initial} {
			if actual := f.manager.computeSweepCoreCount(age); actual != expected {
				t.Errorf("computeSweepCoreCount(%v) = %v after a slow commit, expected %v", age, actual, expected)
			}
		}
	})
}

func TestSweepsOfABacklogArePacedOnce(t *testing.T) {
	runWithStore(t, Config{}, Options{DefersMerges: true}, func(t *testing.T, f *fixture) {
		f.append(1, 40)
		settle()
		f.delayRedoBatches(maxPacedSweepTime)
		// During the first sweep, a backlog for two more arrives.
		f.eraseStoredRider()
		time.Sleep(time.Second)
		f.eraseStoredRider()
		for index := range minSweepWeight {
			f.ledger.erase(f.ledger.digestSubject("user.id", fmt.Sprint("absent-", index)))
		}
		f.eraseStoredRider()
		require.WaitUntil(t, time.Hour, time.Second, "the first sweep has ended", func() bool { return f.Status().Scrubbed.Sequence > 0 })
		time.Sleep(maxSweepPause + time.Second)

		// From now on, a paced sweep cannot plan a patch.
		f.manager.lastBuildTime.Store(new(time.Now().Add(time.Hour)))
		var slotCount int64
		for f.manager.pacedPlanSlots.TryAcquire(1) {
			slotCount++
		}
		defer f.manager.pacedPlanSlots.Release(slotCount)
		time.Sleep(10 * maxPacedSweepTime)
		expected := f.ledger.set.View().Stamp().Sequence
		f.eraseStoredRider()
		time.Sleep(10 * maxPacedSweepTime)
		if actual := f.Status().Scrubbed.Sequence; actual != expected {
			t.Fatalf("scrubbed sequence = %d, expected %d: only the sweep after the backlog is paced", actual, expected)
		}
	})
}
