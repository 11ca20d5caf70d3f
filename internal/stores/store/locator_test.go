package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/locator"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/testsupport/require"
)

var locatorConfig = Config{MinLocatorSegmentCount: 1}

// runWithLocator runs test on a store whose 16 segments were covered in four steps.
func runWithLocator(t *testing.T, test func(t *testing.T, f *fixture)) {
	runWithStore(t, locatorConfig, Options{DefersMerges: true}, func(t *testing.T, f *fixture) {
		f.source = newSource(t, workload.Config{Seed: 1, BatchSize: 50, Profile: workload.Rich})
		for range 4 {
			f.append(4, 2)
			waitForBackgroundWork()
		}
		test(t, f)
	})
}

func listRunPaths(t *testing.T, disk vfs.FS) (paths []string) {
	names, err := disk.List(storeDirectory)
	require.NoError(t, err)
	for _, name := range names {
		if strings.Contains(name, locator.FileSuffix) {
			paths = append(paths, disk.PathJoin(storeDirectory, name))
		}
	}
	return paths
}

// requireLookups looks up the trace and the subjects of every 40th row.
func (f *fixture) requireLookups() {
	f.t.Helper()
	rows := f.listSurvivors()
	for index := 0; index < len(rows); index += 40 {
		if id := rows[index].TraceID; id != [16]byte{} {
			recordtest.RequireSameRows(f.t, scanStore(f.t, f.Store, Selection{TraceID: &id}), filterRows(rows, func(row *record.Row) bool { return row.TraceID == id }))
		}
		for _, digest := range rows[index].NamedSubjects() {
			recordtest.RequireSameRows(f.t, scanStore(f.t, f.Store, Selection{Subject: &digest}), filterRows(rows, func(row *record.Row) bool {
				return slices.Contains(row.Subjects, digest) && slices.Contains(f.ledger.set.View().Matcher().AppendSubjects(nil, row.WithoutExemplars()), digest)
			}))
		}
	}
}

func TestLocatorSparesTheReadsOfSegmentsAfterARestart(t *testing.T) {
	runWithLocator(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.Close())
		f.fs = f.fs.CrashClone(vfs.CrashCloneCfg{})
		var segmentReadCount, runReadCount atomic.Int64
		f.Store = openStore(t, errorfs.Wrap(f.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, locator.FileSuffix) {
				runReadCount.Add(1)
			} else if operation.Kind == errorfs.OpFileReadAt {
				segmentReadCount.Add(1)
			}
			return nil
		})), f.ledger, locatorConfig, f.options)
		waitForBackgroundWork()
		segmentReadCount.Store(0)
		runReadCount.Store(0)
		f.ledger.erase(record.SubjectDigest{1})
		waitForBackgroundWork()
		snapshot := f.Snapshot()
		_, err := snapshot.Plan(Selection{Signal: record.Traces, TraceID: &[16]byte{1}}, f.ledger.set.View())
		snapshot.Release()
		require.NoError(t, err)
		if segmentReadCount.Load() != 0 || runReadCount.Load() != 2 || readCounter(t, f.Store, "written_bytes_total", operationIndex) != 0 {
			t.Fatalf("an absent subject and trace took %d reads of segments and %d of runs, expected 0 and 2 without a rebuild", segmentReadCount.Load(), runReadCount.Load())
		}
		f.eraseStoredRider()
		waitForBackgroundWork()
		f.requireScrubbed()
		f.requireLookups()
	})
}

func TestLocatorIsPendingUntilItsLastWrite(t *testing.T) {
	runWithLocator(t, func(t *testing.T, f *fixture) {
		// The second segment waits for locatorBuildInterval.
		for range 2 {
			f.append(1, 2)
			synctest.Wait()
		}
		if f.CountPendingLocatorBytes() == 0 {
			t.Fatal("CountPendingLocatorBytes() = 0 while no run covers a segment")
		}
		require.WaitUntil(t, time.Minute, time.Millisecond, "no locator work is pending", func() bool { return f.CountPendingLocatorBytes() == 0 })
		expected := listRunPaths(t, f.env.FS)
		waitForBackgroundWork()
		if actual := listRunPaths(t, f.env.FS); !slices.Equal(slices.Sorted(slices.Values(actual)), slices.Sorted(slices.Values(expected))) {
			t.Fatalf("the runs have changed from %q to %q without pending bytes", expected, actual)
		}
	})
}

func TestDamagedLocatorIsRebuiltAndCausesNoMiss(t *testing.T) {
	for name, offset := range map[string]int64{"header": 30, "bucket": 4096 + 100} {
		t.Run(name, func(t *testing.T) {
			runWithLocator(t, func(t *testing.T, f *fixture) {
				require.NoError(t, f.Close())
				damaged := listRunPaths(t, f.fs)
				for _, path := range damaged {
					damageFile(t, f.fs, path, offset)
				}
				f.Store = openStore(t, f.fs, f.ledger, locatorConfig, f.options)
				f.requireLookups()
				f.eraseStoredRider()
				waitForBackgroundWork()
				f.requireScrubbed()
				if paths := listRunPaths(t, f.fs); len(paths) != 2 || slices.Contains(damaged, paths[0]) || slices.Contains(damaged, paths[1]) {
					t.Fatalf("the runs are %q, expected two others than %q", paths, damaged)
				}
			})
		})
	}
}

func TestLargeRunLosesTheErasedSubjectsOfRemovedSegments(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		runWithLocator(t, func(t *testing.T, f *fixture) {
			require.NoError(t, f.DropThrough(4))
			if restarts {
				require.NoError(t, f.Close())
				f.Store = openStore(t, f.fs, f.ledger, locatorConfig, f.options)
			}
			f.update(func() { f.locator.maxRewrittenBytes = 0 })
			// No remaining segment has this subject, so no patch removes its fingerprint.
			digest := filterRows(f.rows, func(row *record.Row) bool {
				return len(row.NamedSubjects()) > 0 && !slices.ContainsFunc(f.rows, func(other record.Row) bool {
					return other.Position.Offset > 4 && slices.Contains(other.Subjects, row.Subjects[0])
				})
			})[0].Subjects[0]
			countEntries := func() (count int) {
				crashed := f.fs.CrashClone(vfs.CrashCloneCfg{})
				for _, path := range listRunPaths(t, crashed) {
					require.NoError(t, locator.AuditFile(crashed, path, func(fingerprint uint64) {
						if fingerprint == segment.FingerprintSubject(digest) {
							count++
						}
					}))
				}
				return count
			}
			require.NoError(t, f.scrubber.lock.Acquire(t.Context(), 1))
			f.ledger.erase(digest)
			before := countEntries()
			f.scrubber.lock.Release(1)
			waitForBackgroundWork()
			if after := countEntries(); before == 0 || after != 0 || f.Status().Scrubbed.Sequence != 1 {
				t.Fatalf("%d entries before and %d after with %+v, expected some, 0 and sequence 1", before, after, f.Status())
			}
		})
	}
}

func TestLargeRunLosesTheOtherSubjectsOfRemovedSegments(t *testing.T) {
	runWithLocator(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.DropThrough(4))
		f.update(func() { f.locator.maxRewrittenBytes = 0 })
		isStored := map[uint64]bool{}
		for _, row := range filterRows(f.rows, func(row *record.Row) bool { return row.Position.Offset > 4 }) {
			for _, digest := range row.Subjects {
				isStored[segment.FingerprintSubject(digest)] = true
			}
		}
		f.ledger.erase(filterRows(f.rows, func(row *record.Row) bool { return len(row.NamedSubjects()) > 0 })[0].Subjects[0])
		require.WaitUntil(t, time.Minute, time.Millisecond, "the erasure is scrubbed", func() bool { return f.Status().Scrubbed.Sequence == 1 })
		crashed, obsoleteCount := f.fs.CrashClone(vfs.CrashCloneCfg{}), 0
		for _, path := range listRunPaths(t, crashed) {
			require.NoError(t, locator.AuditFile(crashed, path, func(fingerprint uint64) {
				if !isStored[fingerprint] {
					obsoleteCount++
				}
			}))
		}
		if obsoleteCount != 0 {
			t.Errorf("the runs have %d fingerprints that only removed segments had, expected 0", obsoleteCount)
		}
	})
}

func TestLocatorIsScrubbedAfterACrashAtEveryWrite(t *testing.T) { crashAtEveryWrite(t, 0, 1) }

func TestOverlappingRedoBatchesSurviveACrashAtEveryWrite(t *testing.T) { crashAtEveryWrite(t, 1, 2) }

func crashAtEveryWrite(t *testing.T, maxRedoFileCount, riderCount int) {
	runWithLocator(t, func(t *testing.T, f *fixture) {
		config := locatorConfig
		config.MaxRedoFileCount = maxRedoFileCount
		require.NoError(t, f.Close())
		f.Store = openStore(t, f.fs, f.ledger, config, f.options)
		waitForBackgroundWork()
		images := make(chan *vfs.MemFS, 1000)
		f.interceptWrites(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpFileWriteAt {
				images <- f.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 30, RNG: rand.New(rand.NewPCG(uint64(len(images)), 1))})
			}
			return nil
		})
		for range riderCount {
			f.eraseStoredRider()
		}
		waitForBackgroundWork()
		require.NoError(t, f.Close())
		close(images)
		for f.fs = range images {
			f.Store = openStore(t, f.fs, f.ledger, locatorConfig, f.options)
			waitForBackgroundWork()
			f.requireScrubbed()
			require.NoError(t, f.Close())
		}
	})
}

func TestLocatorListsTheSubjectsOfANewKey(t *testing.T) {
	config := Config{MinLocatorSegmentCount: 1, MaxBackfillGrowthPercent: unlimitedGrowthPercent}
	runWithStore(t, config, Options{DefersMerges: true}, func(t *testing.T, f *fixture) {
		f.rows = f.source.nextRows(f.ledger.set.View(), 4)
		f.rows[0].Attributes = slices.Concat(f.rows[0].Attributes, encodeAttributes("voucher.id", "v-1"))
		require.NoError(t, buildRows(f.Store, f.rows, 4, watermark.Stamp{}))
		waitForBackgroundWork()
		require.NoError(t, f.scrubber.lock.Acquire(t.Context(), 1))
		f.ledger.extendRules(subject.KeyRule{Key: "voucher.id"})
		digest := f.ledger.digestSubject("voucher.id", "v-1")
		beforeBackfill := scanStore(t, f.Store, Selection{Subject: &digest})
		f.scrubber.lock.Release(1)
		recordtest.RequireSameRows(t, beforeBackfill, f.rows[:1])
		waitForBackgroundWork()
		recordtest.RequireSameRows(t, scanStore(t, f.Store, Selection{Subject: &digest}), f.rows[:1])
		f.ledger.erase(digest)
		waitForBackgroundWork()
		f.requireScrubbed()
	})
}

func TestSegmentDoesNotInheritTheEntriesOfARemovedOne(t *testing.T) {
	runWithLocator(t, func(t *testing.T, f *fixture) {
		require.NoError(t, errors.Join(f.Close(), f.fs.Remove(listSegmentPaths(t, f.fs)[15])))
		f.rows = filterRows(f.rows, func(row *record.Row) bool { return row.Position.Offset <= 30 })
		// The locator builds nothing below its minimum of segments.
		f.Store = openStore(t, f.fs, f.ledger, Config{}, f.options)
		f.append(1, 4)
		require.NoError(t, f.Close())
		f.Store = openStore(t, f.fs, f.ledger, Config{}, f.options)
		f.requireLookups()
	})
}

func TestLocatorKeepsFewRunsForAMonthOfBlocks(t *testing.T) {
	const blockCount, blockEntryCount = 10_000, 6_000_000
	var runs []*locatorRun
	var writtenCount int64
	maxRunCount := 0
	for range blockCount {
		next := &locatorRun{Run: new(locator.Run), liveCount: 1, liveEntryCount: blockEntryCount}
		for next.liveCount > 0 {
			runs, writtenCount, next = append(runs, next), writtenCount+next.liveEntryCount, &locatorRun{Run: next.Run}
			for _, input := range chooseRunsToMergeLocked(runs) {
				next.liveCount, next.liveEntryCount = next.liveCount+input.liveCount, next.liveEntryCount+input.liveEntryCount
				runs = slices.DeleteFunc(runs, func(r *locatorRun) bool { return r == input })
			}
		}
		maxRunCount = max(maxRunCount, len(runs))
	}
	if writeCount := float64(writtenCount) / blockCount / blockEntryCount; maxRunCount > 10 || writeCount > 9 {
		t.Fatalf("at most %d runs and %.1f writes of each entry, expected at most 10 and 9", maxRunCount, writeCount)
	}
}

func TestRunLosesTheOtherSubjectsOfErasedRowsInRemovedSegments(t *testing.T) {
	for _, isDiskFull := range []bool{false, true} {
		runWithLocator(t, func(t *testing.T, f *fixture) {
			require.NoError(t, f.DropThrough(4))
			f.interceptWrites(func(operation errorfs.Op) error {
				if isDiskFull && operation.Kind == errorfs.OpRename && strings.Contains(operation.Path, locator.FileSuffix) {
					return syscall.ENOSPC
				}
				return nil
			})
			f.eraseStoredRider()
			waitForBackgroundWork()
			if actual := f.Status().Scrubbed.Sequence; actual != 1 {
				t.Fatalf("scrubbed sequence = %d, expected 1", actual)
			}
			f.ledger.auditDirectory(f.fs.CrashClone(vfs.CrashCloneCfg{}), f.ledger.set.View(), f.rows)
		})
	}
}

func TestShardSelectorOpensOnlyTheShardsOfATrace(t *testing.T) {
	runWithStore(t, locatorConfig, Options{}, func(t *testing.T, f *fixture) {
		set, err := f.manager.OpenSet("/shards", SetOptions{})
		require.NoError(t, err)
		shards := make([]Shard, 4)
		for index := range shards {
			builder := build.NewBuilder()
			builder.Add([]record.Row{{Signal: record.Logs, TraceID: [16]byte{1, byte(index)}}})
			shards[index] = set.GetShard(fmt.Sprint(index))
			_, err := shards[index].BuildRun(t.Context(), builder, Range{Through: 1}, watermark.Stamp{}, time.Now())
			require.NoError(t, err)
			shards[index].SetCommitted(Range{Through: 1}, false)
		}
		waitForBackgroundWork()
		selector := set.NewShardSelector(&ShardSelection{Selection: Selection{Signal: record.Logs}, TraceIDs: [][16]byte{{1, 3}, {1, 1}}, View: f.ledger.set.View()})
		for index, shard := range shards {
			snapshot, err := selector.OpenSnapshot(shard, 1)
			if expected := index%2 == 1; err != nil || (snapshot != nil) != expected {
				t.Fatalf("shard %d: OpenSnapshot() = %v, %v, expected a snapshot: %t", index, snapshot, err, expected)
			}
		}
	})
}

func TestTracesAreNarrowedForFilteredLinkShards(t *testing.T) {
	runWithStore(t, locatorConfig, Options{}, func(t *testing.T, f *fixture) {
		set, err := f.manager.OpenSet("/shards", SetOptions{})
		require.NoError(t, err)
		// The first two traces have one hash. The last shard is not filtered.
		traces := []record.TraceDigest{{1}, {1, 15: 1}, {2}, {3}, {4}}
		expected := [][]record.TraceDigest{traces[:2], traces[:2], traces[2:3], {}, traces}
		for index, trace := range traces {
			builder, shard := build.NewBuilder(), set.GetShard(fmt.Sprint(index))
			builder.Add([]record.Row{{Signal: record.Links, TraceID: trace, Position: record.Position{Offset: 1}}})
			_, err := shard.BuildRun(t.Context(), builder, Range{Through: 1}, watermark.Stamp{}, time.Now())
			require.NoError(t, err)
			shard.SetCommitted(Range{Through: 1}, false)
			if index < 4 {
				require.NoError(t, shard.Filter(t.Context(), Range{Through: 1}, func(*record.Row) bool { return index < 3 }))
			}
		}
		waitForBackgroundWork()
		var narrower LinkNarrower
		for index := range traces {
			if actual := narrower.NarrowTraces(set.GetShard(fmt.Sprint(index)).Snapshot(), traces); actual == nil || !slices.Equal(actual, expected[index]) {
				t.Errorf("shard %d: NarrowTraces() = %v, expected %v", index, actual, expected[index])
			}
		}
	})
}
