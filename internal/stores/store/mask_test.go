package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// countBySecond counts the spans of f in [startTime, endTime) from the count indexes. It calls interrupt after it has planned that.
func (f *fixture) countBySecond(startTime, endTime uint64, interrupt func()) map[uint64]uint64 {
	snapshot := f.Snapshot()
	defer snapshot.Release()
	selection := Selection{Signal: record.Traces, StartTime: startTime, EndTime: endTime, UsesGroupCounts: true, OmitPosition: true, StepSeconds: 1}
	plan, err := snapshot.Plan(selection, f.ledger.set.View())
	require.NoError(f.t, err)
	interrupt()
	var buffer PageBuffer
	var groupCounts GroupCounts
	counts := map[uint64]uint64{}
	for _, page := range plan.Pages {
		rows, err := plan.CountPage(page, &buffer, &groupCounts, nil)
		require.NoError(f.t, err)
		for _, row := range rows {
			counts[row.Time/uint64(time.Second)]++
		}
	}
	groupCounts.Flush()
	require.NoError(f.t, plan.ForEachTallied(&buffer, &groupCounts, func(row *record.Row, count uint64) error {
		counts[row.Time/uint64(time.Second)] += count
		return nil
	}))
	return counts
}

func TestSharedMasksFollowTombstonesAndScrubs(t *testing.T) {
	for seed, maxCount := range []int{maxListedTombstoneCount, maxListedTombstoneCount, 12, 0} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runWithStore(t, Config{PageBytes: 1024}, Options{}, func(t *testing.T, f *fixture) {
				f.manager.fingerprints.maxCount = maxCount
				f.append(2, 4)
				random := rand.New(rand.NewPCG(uint64(seed), 1))
				require.NoError(t, f.scrubber.lock.Acquire(t.Context(), 1))
				defer f.scrubber.lock.Release(1)
				for step := range 24 {
					for range 3 {
						if row := &f.rows[random.IntN(len(f.rows))]; len(row.NamedSubjects()) > 0 {
							f.ledger.erase(row.NamedSubjects()[0])
						} else if row.CanLink() {
							f.ledger.eraseTraces(tombstone.Link{Owner: record.Owner{Digest: record.SubjectDigest{1}}}, row.TraceID)
						}
					}
					survivors := f.listSurvivors()
					times := []uint64{f.rows[random.IntN(len(f.rows))].Time, f.rows[random.IntN(len(f.rows))].Time + 1}
					if slices.Sort(times); step%3 == 0 {
						times = []uint64{0, 1 << 63}
					}
					selected := filterRows(survivors, func(row *record.Row) bool { return row.Time >= times[0] && row.Time < times[1] })
					if step%2 == 0 {
						recordtest.RequireSameRows(t, scanStore(t, f.Store, Selection{StartTime: times[0], EndTime: times[1]}), selected)
					}
					expected := map[uint64]uint64{}
					for _, row := range filterRows(selected, func(row *record.Row) bool { return row.Signal == record.Traces }) {
						expected[row.Time/uint64(time.Second)]++
					}
					scrubSometimes := func() {
						if step%7 == 6 {
							f.scrubber.lock.Release(1)
							waitForBackgroundWork()
							require.NoError(t, f.scrubber.lock.Acquire(t.Context(), 1))
						}
					}
					// The second count finds the results of the first.
					for _, interrupt := range []func(){func() {}, scrubSometimes} {
						if actual := f.countBySecond(times[0], times[1], interrupt); !maps.Equal(actual, expected) {
							t.Fatalf("the counts of step %d are %v, expected %v", step, actual, expected)
						}
					}
				}
			})
		})
	}
}

func TestSearchOfAnEditedPageHidesNoErasureFromALaterCount(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		const second = uint64(time.Second)
		owner, view := f.ledger.digestSubject("user.id", "owner"), f.ledger.set.View()
		var rows []record.Row
		for index, rider := range []string{"companion", "erased-later", "searched"} {
			row := record.Row{
				Signal: record.Traces, TraceID: [16]byte{byte(index + 1)}, Time: uint64(index+1) * second,
				Attributes: encodeAttributes("user.id", rider), Position: record.Position{Offset: 1, Ordinal: uint32(index)},
			}
			view.Matcher().SetSubjects(&row)
			rows = append(rows, row)
		}
		// This row names someone else, so it loses its erased owner and stays.
		rows[0].Owners = []record.Owner{{Digest: owner}}
		require.NoError(t, buildRows(f.Store, rows, 1, view.Stamp()))
		require.NoError(t, f.scrubber.lock.Acquire(t.Context(), 1))
		defer f.scrubber.lock.Release(1)
		requireCounts := func(expected map[uint64]uint64) {
			t.Helper()
			if actual := f.countBySecond(0, 1<<63, func() {}); !maps.Equal(actual, expected) {
				t.Fatalf("counts = %v, expected %v", actual, expected)
			}
		}
		f.ledger.erase(owner)
		requireCounts(map[uint64]uint64{1: 1, 2: 1, 3: 1})
		f.ledger.erase(f.ledger.digestSubject("user.id", "erased-later"))
		recordtest.RequireSameRows(t, scanStore(t, f.Store, Selection{StartTime: 3 * second, EndTime: 4 * second}), rows[2:])
		requireCounts(map[uint64]uint64{1: 1, 3: 1})
	})
}

func TestReadKeepsARowWhoseSubjectHasTheFingerprintOfItsErasedOwner(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		owner, view := f.ledger.digestSubject("user.id", "companion"), f.ledger.set.View()
		owner[15]++
		rows := []record.Row{{
			Signal: record.Traces, TraceID: [16]byte{1}, Time: uint64(time.Second), Attributes: encodeAttributes("user.id", "companion"),
			Position: record.Position{Offset: 1}, Owners: []record.Owner{{Digest: owner}},
		}}
		view.Matcher().SetSubjects(&rows[0])
		require.NoError(t, buildRows(f.Store, rows, 1, view.Stamp()))
		require.NoError(t, f.scrubber.lock.Acquire(t.Context(), 1))
		defer f.scrubber.lock.Release(1)
		f.ledger.erase(owner)
		if counts, found := f.countBySecond(0, 1<<63, func() {}), scanStore(t, f.Store, Selection{}); counts[1] != 1 || len(found) != 1 {
			t.Errorf("the count is %d and the scan has %d rows before the sweep, expected 1 and 1", counts[1], len(found))
		}
	})
}

func TestRepeatedReadExaminesNoRowAgain(t *testing.T) {
	runWithStore(t, Config{PageBytes: 1024}, Options{}, func(t *testing.T, f *fixture) {
		f.append(1, 4)
		require.NoError(t, f.scrubber.lock.Acquire(t.Context(), 1))
		defer f.scrubber.lock.Release(1)
		f.eraseStoredRider()
		scanStore(t, f.Store, Selection{})
		if f.manager.lastMaskTime.Swap(0) == 0 {
			t.Fatal("the first read has examined no row")
		}
		f.ledger.erase(f.ledger.digestSubject("user.id", "absent"))
		recordtest.RequireSameRows(t, scanStore(t, f.Store, Selection{}), f.listSurvivors())
		if f.manager.lastMaskTime.Load() != 0 {
			t.Fatal("the second read has examined rows again")
		}
	})
}

func TestTombstoneListsAreSharedAndExtended(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		var fingerprints []uint64
		for index := range 200 {
			digest := f.ledger.digestSubject("user.id", fmt.Sprint("rider-", index))
			f.ledger.erase(digest)
			fingerprints = append(fingerprints, segment.FingerprintSubject(digest))
		}
		cache, view := &tombstoneListCache{maxCount: 1000, buildLock: f.manager.fingerprints.buildLock}, f.ledger.set.View()
		for through := logpos.Sequence(100); through <= 200; through += 10 {
			for after := range logpos.Sequence(100) {
				list, err := cache.getList(view.Truncate(through), after)
				require.NoError(t, err)
				expected := slices.Sorted(slices.Values(fingerprints[list.after:list.through]))
				if list.after > after || list.through < through || !slices.Equal(list.subjects.hashes, expected) || 4*len(expected) > 5*int(through-after) {
					t.Fatalf("the list for (%d, %d] has %d subjects of (%d, %d]", after, through, len(list.subjects.hashes), list.after, list.through)
				}
			}
		}
		if len(cache.lists) >= maxCachedListCount {
			t.Fatalf("100 stamps have %d lists, expected fewer than %d", len(cache.lists), maxCachedListCount)
		}
	})
}

func TestQueuedCountsShareOnePassOverTheirPage(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		const queuedCount = 8
		view, rows := f.ledger.set.View(), make([]record.Row, queuedCount+1)
		for index := range rows {
			rows[index] = record.Row{
				Signal: record.Traces, TraceID: [16]byte{byte(index + 1)}, Time: uint64(time.Second),
				Attributes: encodeAttributes("user.id", fmt.Sprint("rider-", index)), Position: record.Position{Offset: 1, Ordinal: uint32(index)},
			}
			view.Matcher().SetSubjects(&rows[index])
		}
		require.NoError(t, buildRows(f.Store, rows, 1, view.Stamp()))
		require.NoError(t, f.scrubber.lock.Acquire(t.Context(), 1))
		defer f.scrubber.lock.Release(1)
		// Each count is planned after a further erasure, and the oldest reads the page first.
		var starts [queuedCount]chan struct{}
		planned, results := make(chan struct{}), make(chan map[uint64]uint64)
		for index := range starts {
			starts[index] = make(chan struct{})
			f.ledger.erase(f.ledger.digestSubject("user.id", fmt.Sprint("rider-", index)))
			go func() {
				results <- f.countBySecond(0, 1<<63, func() {
					planned <- struct{}{}
					<-starts[index]
				})
			}()
			<-planned
		}
		passCount := 0
		for index, start := range starts {
			close(start)
			if actual, maxCount := (<-results)[1], uint64(queuedCount-index); actual < 1 || actual > maxCount {
				t.Errorf("count %d is %d, expected 1 to %d", index, actual, maxCount)
			}
			if f.manager.lastMaskTime.Swap(0) != 0 {
				passCount++
			}
		}
		if passCount != 1 {
			t.Errorf("%d of %d counts have examined the page, expected 1", passCount, queuedCount)
		}
	})
}

func TestOneBacklogOfErasuresIsPacedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var progress sweepProgress
		for index, step := range []struct {
			delay        time.Duration
			erasureCount int
			expected     time.Duration
		}{
			{0, minBurstErasureCount - 1, maxPacedSweepTime},
			{0, minBurstErasureCount, pacedBurstTime},
			{15 * time.Second, 0, pacedBurstTime - 15*time.Second},
			{pacedBurstTime, minBurstErasureCount, maxPacedSweepTime},
			{0, 0, maxPacedSweepTime},
			{0, minBurstErasureCount, pacedBurstTime},
		} {
			time.Sleep(step.delay)
			progress.recordBacklog(step.erasureCount)
			if actual := time.Until(progress.computePacingEnd()); actual != step.expected {
				t.Errorf("the sweep of step %d is paced for %s, expected %s", index, actual, step.expected)
			}
		}
	})
}
