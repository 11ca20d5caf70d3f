package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestRepeatedRuleChangesDoNotStarveTheBackfill(t *testing.T) {
	runWithStore(t, Config{MergeConcurrency: 1}, Options{}, func(t *testing.T, f *fixture) {
		const segmentCount = 4
		f.append(segmentCount, 1)
		// The test holds the only slot and runs each backfill itself, one for each rule change.
		defer f.pauseBackfill()()
		for index := range segmentCount {
			f.ledger.extendRules(subject.KeyRule{Key: fmt.Sprintf("key%d.id", index)})
			synctest.Wait()
			require.NoError(t, f.backfiller.backfillBatch(t.Context()))
		}
		if scrubbed := f.Status().Scrubbed; scrubbed.Rules < 1 {
			t.Fatalf("Scrubbed = %v after %d backfills, expected the first rule change", scrubbed, segmentCount)
		}
	})
}

// pauseBackfill holds every backfill slot until resume.
func (f *fixture) pauseBackfill() (resume func()) {
	slotCount := int64(f.manager.config.MergeConcurrency)
	require.NoError(f.t, f.manager.backfillSlots.Acquire(f.t.Context(), slotCount))
	return func() { f.manager.backfillSlots.Release(slotCount) }
}

var rareAlias = subject.KeyRule{Key: "user.id", Aliases: []string{"rider_ref"}}

// appendRareAlias appends a segment in which one span of a trace without a subject names rider under rareAlias.
func (f *fixture) appendRareAlias(rider string) {
	view := f.ledger.set.View()
	rows := f.source.nextRows(view, 60)
	hasSubject := map[[16]byte]bool{}
	for _, row := range rows {
		hasSubject[row.TraceID] = hasSubject[row.TraceID] || len(row.NamedSubjects()) > 0
	}
	index := slices.IndexFunc(rows, func(row record.Row) bool { return row.Signal == record.Traces && !hasSubject[row.TraceID] })
	rows[index].Attributes = encodeAttributes(rareAlias.Aliases[0], rider)
	require.NoError(f.t, buildRows(f.Store, rows, f.source.offset, view.Stamp()))
	f.rows = append(f.rows, rows...)
}

func (f *fixture) countPlannedPages(selection Selection) int {
	snapshot := f.Snapshot()
	defer snapshot.Release()
	selection.Signal = record.Traces
	plan, err := snapshot.Plan(selection, f.ledger.set.View())
	require.NoError(f.t, err)
	return len(plan.Pages)
}

func TestBackfillProgressSurvivesAPowerLoss(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		f.append(1, 5)
		unaffectedBytes := f.Status().StoredBytes
		f.appendModelSegments(1, 500)
		// The second segment needs a rewrite, which fails.
		f.interceptWrites(failSegmentCreation)
		f.ledger.extendRules(subject.KeyRule{Key: "trip.id"})
		waitForBackgroundWork()
		expected := f.Status().StoredBytes - unaffectedBytes
		fs := errorfs.Wrap(f.fs.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && operation.Offset > 0 {
				return errors.New("only headers are readable")
			}
			return nil
		}))
		if actual := openStore(t, fs, f.ledger, Config{}, Options{}).Status().PendingCompactionBytes; actual != expected {
			t.Fatalf("PendingCompactionBytes = %d after the restart, expected the %d of the second segment", actual, expected)
		}
	})
}

func failSegmentCreation(operation errorfs.Op) error {
	if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, segment.FileSuffix) {
		return syscall.ENOSPC
	}
	return nil
}

func TestBackfillPatchesARareAliasUnlessTheDiskIsLow(t *testing.T) {
	for _, isDiskLow := range []bool{false, true} {
		runWithStore(t, Config{PageBytes: 2048}, Options{IsDiskLow: func() bool { return isDiskLow }}, func(t *testing.T, f *fixture) {
			f.appendRareAlias("r-1")
			f.ledger.extendRules(rareAlias)
			waitForBackgroundWork()
			if written := readCounter(t, f.Store, "written_bytes_total", operationBackfill); (written > 0) != isDiskLow {
				t.Fatalf("backfill rewrote %.0f bytes with isDiskLow = %t", written, isDiskLow)
			}
			f.ledger.erase(f.ledger.digestSubject("user.id", "r-1"))
			waitForBackgroundWork()
			f.requireScrubbed()
		})
	}
}

func TestBackfillWaitsForTheTombstonesOfASegment(t *testing.T) {
	runWithStore(t, Config{PageBytes: 2048}, Options{}, func(_ *testing.T, f *fixture) {
		f.appendRareAlias("r-1")
		// This is the stamp of a copy from a node that has swept sequence 2 and not yet backfilled.
		f.update(func() { f.reclassifyLocked(f.entries[0], func() { f.entries[0].stamp.Sequence = 2 }) })
		f.ledger.extendRules(rareAlias)
		waitForBackgroundWork()
		f.ledger.erase(f.ledger.digestSubject("user.id", "r-1"))
		waitForBackgroundWork()
		f.requireScrubbed()
	})
}

func TestMergeOfPatchedSegmentsStaysClustered(t *testing.T) {
	countSubjectPages := func(isPatched bool) (pageCount int) {
		runWithStore(t, Config{PageBytes: 2048}, Options{}, func(t *testing.T, f *fixture) {
			f.source = newSource(t, workload.Config{Seed: 1, BatchSize: 50, RiderCount: 300})
			for index := range 8 {
				f.appendRareAlias(fmt.Sprint("r-", index))
			}
			if isPatched {
				f.ledger.extendRules(rareAlias)
			}
			waitForBackgroundWork()
			isCounted := map[record.SubjectDigest]bool{}
			for _, row := range f.rows {
				if len(row.NamedSubjects()) > 0 && !isCounted[row.NamedSubjects()[0]] {
					isCounted[row.NamedSubjects()[0]] = true
					pageCount += f.countPlannedPages(Selection{Subject: &row.NamedSubjects()[0]})
				}
			}
		})
		return pageCount
	}
	if actual, expected := countSubjectPages(true), countSubjectPages(false); actual > expected*11/10 {
		t.Fatalf("the subjects are in %d pages, expected about %d", actual, expected)
	}
}

func TestReadsUseTheIndexesBeforeTheBackfill(t *testing.T) {
	runWithStore(t, Config{PageBytes: 2048}, Options{}, func(t *testing.T, f *fixture) {
		f.appendRareAlias("r-1")
		defer f.pauseBackfill()()
		f.ledger.extendRules(rareAlias)
		device, rider := f.ledger.digestSubject("device.id", "absent"), f.ledger.digestSubject("user.id", "r-1")
		if pageCount := f.countPlannedPages(Selection{Subject: &device, SubjectKey: "device.id"}); pageCount != 0 {
			t.Errorf("a lookup by an unchanged key plans %d pages, expected 0", pageCount)
		}
		lookup := Selection{Subject: &rider, SubjectKey: "user.id"}
		if rowCount, pageCount := len(scanStore(t, f.Store, lookup)), f.countPlannedPages(lookup); rowCount != 1 || pageCount != 1 {
			t.Errorf("the first lookup returns %d rows and the second plans %d pages, expected 1 and 1", rowCount, pageCount)
		}
	})
}

func TestRuleChangeEndsAMergeBeforeItsInputsArePatched(t *testing.T) {
	runWithStore(t, Config{FanIn: 4, MaxMergeDelay: never}, Options{}, func(t *testing.T, f *fixture) {
		resume := make(chan struct{})
		defer close(resume)
		f.interceptWrites(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt && strings.Contains(operation.Path, "/5"+segment.FileSuffix) {
				<-resume
			}
			return nil
		})
		f.appendModelSegments(4, 3000)
		synctest.Wait()
		f.ledger.extendRules(rareAlias)
		if waitForBackgroundWork(); f.entries[0].stamp.Rules != 0 {
			t.Fatalf("the stamp of a merge input is %v, expected the old rules", f.entries[0].stamp)
		}
		resume <- struct{}{}
		waitForBackgroundWork()
		f.requireScrubbed()
	})
}

func TestNewSegmentsAreMergedDuringABackfill(t *testing.T) {
	runWithStore(t, Config{FanIn: 4, MergeConcurrency: 1}, Options{}, func(t *testing.T, f *fixture) {
		f.append(3, 1)
		defer f.pauseBackfill()()
		f.ledger.extendRules(subject.KeyRule{Key: "trip.id"})
		time.Sleep(f.manager.config.MergeWindow)
		f.append(4, 1)
		if waitForBackgroundWork(); f.Status().SegmentCount != 4 {
			t.Fatalf("SegmentCount = %d, expected 3 under the old rules and 1 merged", f.Status().SegmentCount)
		}
	})
}

func TestErrorExpiresWhileItsRetryRuns(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		f.appendModelSegments(1, 500)
		f.interceptWrites(failSegmentCreation)
		f.ledger.extendRules(subject.KeyRule{Key: "trip.id"})
		if waitForBackgroundWork(); !errors.Is(f.Status().Err, syscall.ENOSPC) {
			t.Fatalf("Err = %v on a full disk, expected ENOSPC", f.Status().Err)
		}
		resume := make(chan struct{})
		defer close(resume)
		f.interceptWrites(func(errorfs.Op) error { <-resume; return nil })
		if time.Sleep(retryDelay + 2*errorExpiry); f.Status().Err != nil {
			t.Fatalf("Err = %v during a slow retry, expected nil", f.Status().Err)
		}
	})
}

func TestRemovalOfASegmentInUseIsNoError(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		f.append(1, 5)
		snapshot := f.Snapshot()
		defer snapshot.Release()
		// The backfill waits for the slot while the segment is removed.
		require.NoError(t, f.scrubber.lock.Acquire(t.Context(), 1))
		f.ledger.extendRules(rareAlias)
		synctest.Wait()
		require.NoError(t, f.DropThrough(snapshot.Through()))
		time.Sleep(2 * staleReaderTimeout)
		f.scrubber.lock.Release(1)
		synctest.Wait()
		require.NoError(t, f.Status().Err)
		require.NoError(t, f.scrubber.sweep(t.Context(), snapshot.entries, f.ledger.set.View(), &f.removals))
	})
}
