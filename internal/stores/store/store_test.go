package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/storedir"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestRowsSurviveTransferMergeErasureAndRestart(t *testing.T) {
	for name, config := range map[string]workload.Config{
		"lean":   {Seed: 1, BatchSize: 100},
		"rich":   {Seed: 2, BatchSize: 100, Profile: workload.Rich},
		"phones": {Seed: 3, BatchSize: 100, Phones: true, RiderCount: 40},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l, fs := newLedger(t), vfs.NewCrashableMem()
				spill, replica := openStore(t, vfs.NewMem(), l, Config{}, Options{Spill: true}), openStore(t, fs, l, Config{}, Options{})
				rows := appendSegments(t, spill, newSource(t, config), 5, 15)
				recordtest.RequireSameRows(t, scanStore(t, spill, Selection{}), rows)
				copySegments(t, spill, replica)
				waitForBackgroundWork()
				if current := replica.Status(); current.SegmentCount != 1 || current.PendingCompactionBytes != 0 {
					t.Fatalf("Status() = %+v, expected one segment and no pending compaction", current)
				}
				recordtest.RequireSameRows(t, scanStore(t, replica, Selection{}), rows)

				var digests []record.SubjectDigest
				for index := 0; len(digests) < 10; index += 97 {
					digests = append(digests, rows[index].NamedSubjects()...)
				}
				l.erase(digests...)
				survivors := listSurvivors(t, l.set.View(), rows)
				recordtest.RequireSameRows(t, scanStore(t, replica, Selection{}), survivors)
				waitForBackgroundWork()
				if actual, expected := replica.Status().Scrubbed, l.set.View().Stamp(); actual != expected {
					t.Fatalf("Scrubbed = %v, expected %v", actual, expected)
				}
				crashed := fs.CrashClone(vfs.CrashCloneCfg{})
				l.auditDirectory(crashed, l.set.View(), rows)
				recordtest.RequireSameRows(t, scanStore(t, openStore(t, crashed, l, Config{}, Options{}), Selection{}), survivors)
			})
		})
	}
}

func filterRows(rows []record.Row, isSelected func(row *record.Row) bool) []record.Row {
	return slices.DeleteFunc(slices.Clone(rows), func(row record.Row) bool { return !isSelected(&row) })
}

// fixture is a store on a filesystem whose writes a test can intercept.
type fixture struct {
	*Store
	t       *testing.T
	ledger  *ledger
	source  *source
	fs      *vfs.MemFS
	rows    []record.Row
	onWrite atomic.Pointer[func(errorfs.Op) error]
}

func runWithStore(t *testing.T, config Config, options Options, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, ledger: newLedger(t), source: newSource(t, workload.Config{Seed: 1, BatchSize: 50}), fs: vfs.NewCrashableMem()}
		f.Store = openStore(t, errorfs.Wrap(f.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if onWrite := f.onWrite.Load(); onWrite != nil && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				return (*onWrite)(operation)
			}
			return nil
		})), f.ledger, config, options)
		test(t, f)
	})
}

func (f *fixture) append(segmentCount, batchCount int) {
	f.rows = append(f.rows, appendSegments(f.t, f.Store, f.source, segmentCount, batchCount)...)
}

func (f *fixture) interceptWrites(onWrite func(errorfs.Op) error) { f.onWrite.Store(&onWrite) }

// eraseStoredRider erases the first rider that still has a row.
func (f *fixture) eraseStoredRider() {
	rows := filterRows(f.listSurvivors(), func(row *record.Row) bool { return len(row.NamedSubjects()) > 0 })
	f.ledger.erase(rows[0].NamedSubjects()[0])
}

func (f *fixture) listSurvivors() []record.Row {
	return listSurvivors(f.t, f.ledger.set.View(), f.rows)
}

func (f *fixture) requireScrubbed() {
	f.t.Helper()
	view := f.ledger.set.View()
	if current := f.Status(); !current.Scrubbed.Covers(view.Stamp()) || current.Err != nil {
		f.t.Fatalf("Status() = %+v, expected no error and stamp %v", current, view.Stamp())
	}
	f.ledger.auditDirectory(f.fs.CrashClone(vfs.CrashCloneCfg{}), view, f.rows)
}

func listSegmentPaths(t *testing.T, fs vfs.FS) (paths []string) {
	names, err := fs.List(storeDirectory)
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.Contains(name, segment.FileSuffix) {
			paths = append(paths, fs.PathJoin(storeDirectory, name))
		}
	}
	return paths
}

func damageFile(t *testing.T, fs vfs.FS, path string, offset int64) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damage"), offset)
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
}

func requireCode(t *testing.T, err error, code status.Code) {
	t.Helper()
	if !status.Is(err, code) {
		t.Fatalf("error = %v, expected code %s", err, code)
	}
}

func TestScrubWritesAtMost128KBForALightRiderAndNothingOtherwise(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		f.source = newSource(t, workload.Config{Seed: 1})
		f.append(4, 20)
		waitForBackgroundWork()
		var writeCount atomic.Int64
		f.interceptWrites(func(errorfs.Op) error { writeCount.Add(1); return nil })
		f.ledger.erase(f.ledger.digestSubject("user.id", "absent"))
		waitForBackgroundWork()
		if writeCount.Load() != 0 || f.Status().Scrubbed.Sequence != 1 {
			t.Fatalf("%d writes and stamp %v, expected no write and sequence 1", writeCount.Load(), f.Status().Scrubbed)
		}
		rowCounts := map[record.SubjectDigest]int{}
		var riders []record.SubjectDigest
		for _, row := range filterRows(f.rows, func(row *record.Row) bool { return len(row.NamedSubjects()) > 0 }) {
			if rowCounts[row.NamedSubjects()[0]]++; rowCounts[row.NamedSubjects()[0]] == 10 {
				riders = append(riders, row.NamedSubjects()[0])
			}
		}
		for _, rider := range slices.DeleteFunc(riders, func(rider record.SubjectDigest) bool { return rowCounts[rider] > 50 })[:30] {
			before := readCounter(t, f.Store, "written_bytes_total", operationScrub)
			f.ledger.erase(rider)
			waitForBackgroundWork()
			if written := readCounter(t, f.Store, "written_bytes_total", operationScrub) - before; written == 0 || written > 128_000 {
				t.Fatalf("scrub of %d rows wrote %.0f bytes, expected 1 to 128000", rowCounts[rider], written)
			}
		}
		f.requireScrubbed()
	})
}

func TestReceiveRefusesAStampBelowTheMinWatermarkBeforeWriting(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		sender := openStore(t, vfs.NewMem(), f.ledger, Config{}, Options{})
		f.rows = appendSegments(t, sender, f.source, 1, 5)
		stale, err := openStream(sender, Range{Through: math.MaxUint64}, f.MinWatermark())
		require.NoError(t, err)
		f.eraseStoredRider()
		if acknowledged := f.Acknowledge(watermark.Unbounded); acknowledged.Sequence != 1 {
			t.Fatalf("Acknowledge() = %v, expected sequence 1", acknowledged)
		}
		f.interceptWrites(func(operation errorfs.Op) error { t.Errorf("unexpected write %v", operation); return nil })
		requireCode(t, f.Receive(context.Background(), stale), status.Unavailable)
		f.onWrite.Store(nil)
		copySegments(t, sender, f.Store)
		f.requireScrubbed()
		recordtest.RequireSameRows(t, scanStore(t, f.Store, Selection{}), f.listSurvivors())
	})
}

func TestTransferInFlightHoldsTheWatermarkUntilItIsRemoved(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		sender := openStore(t, vfs.NewMem(), f.ledger, Config{}, Options{})
		f.rows = appendSegments(t, sender, f.source, 1, 5)
		var stream bytes.Buffer
		require.NoError(t, sender.Send(context.Background(), &stream, Range{Through: math.MaxUint64}, watermark.Stamp{}))
		reader, writer := io.Pipe()
		result := make(chan error)
		go func() { result <- f.Receive(context.Background(), reader) }()
		_, err := writer.Write(stream.Bytes()[:stream.Len()-10])
		require.NoError(t, err)
		f.eraseStoredRider()
		waitForBackgroundWork()
		if acknowledged := f.Acknowledge(watermark.Unbounded); acknowledged.Sequence != 0 {
			t.Fatalf("Acknowledge() = %v during the transfer, expected sequence 0", acknowledged)
		}
		require.NoError(t, writer.Close())
		if err := <-result; err == nil || f.Status().Through != 0 {
			t.Fatalf("Receive() = %v with Through %d, expected an error and 0", err, f.Status().Through)
		}
		f.requireScrubbed()

		stream.Bytes()[stream.Len()/2] ^= 1
		if err := openStore(t, vfs.NewMem(), newLedger(t), Config{}, Options{}).Receive(context.Background(), &stream); !errors.Is(err, segment.ErrCorrupt) {
			t.Fatalf("Receive() of a damaged stream = %v, expected ErrCorrupt", err)
		}
	})
}

func TestOffsetsOutsideTheChainAreRefused(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		f.append(2, 3)
		require.NoError(t, f.DropThrough(2))
		for _, offsets := range []Range{{After: 1, Through: 6}, {After: 6, Through: 9}, {After: 4, Through: 4}} {
			requireCode(t, f.Send(context.Background(), io.Discard, offsets, watermark.Stamp{}), status.OutOfRange)
		}
		for _, offsets := range []Range{{After: 5, Through: 9}, {After: 7, Through: 9}, {After: 6, Through: 6}} {
			requireCode(t, f.Build(context.Background(), nil, offsets, watermark.Stamp{}, time.Now(), 0), status.OutOfRange)
		}
		require.NoError(t, f.DropThrough(20))
		current := openStore(t, f.fs.CrashClone(vfs.CrashCloneCfg{}), f.ledger, Config{}, Options{}).Status()
		if current.Start != 20 || current.Through != 20 || current.Scrubbed != watermark.Unbounded || len(listSegmentPaths(t, f.fs)) != 0 {
			t.Fatalf("Status() = %+v, expected an empty store at offset 20", current)
		}
	})
}

func TestPinnedFilesAreScrubbedAndThenRemoved(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		f.append(4, 5)
		snapshot, oldView := f.Snapshot(), f.ledger.set.View()
		waitForBackgroundWork()
		f.eraseStoredRider()
		waitForBackgroundWork()
		f.requireScrubbed()
		actual, err := scanAllSignals(snapshot, Selection{}, oldView)
		require.NoError(t, err)
		recordtest.RequireSameRows(t, actual, f.listSurvivors())
		pinnedCount := len(listSegmentPaths(t, f.fs))
		snapshot.Release()
		waitForBackgroundWork()
		if count := len(listSegmentPaths(t, f.fs)); pinnedCount != 5 || count != 1 {
			t.Fatalf("file counts = %d and %d, expected 5 with the snapshot and 1 after it", pinnedCount, count)
		}
	})
}

func TestSlowMergeHoldsBackOnlyErasuresOfItsRowsAndNotForLong(t *testing.T) {
	t.Run("slow", func(t *testing.T) { testSlowMerge(t, 5*time.Second, 0) })
	t.Run("stalled", func(t *testing.T) { testSlowMerge(t, 13*time.Second, 1) })
}

func testSlowMerge(t *testing.T, writeDelay time.Duration, expectedRestartCount float64) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		f.source = newSource(t, workload.Config{Seed: 1})
		f.append(4, 25)
		var isMergeOutput sync.Map
		f.interceptWrites(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, segment.FileSuffix) {
				isMergeOutput.Store(operation.Path, true)
			} else if _, isSlow := isMergeOutput.Load(operation.Path); isSlow && operation.Kind == errorfs.OpFileWriteAt {
				time.Sleep(writeDelay)
			}
			return nil
		})
		time.Sleep(11 * time.Second)
		f.ledger.erase(f.ledger.digestSubject("user.id", "absent"))
		time.Sleep(time.Second)
		if current := f.Status(); current.Scrubbed.Sequence != 1 || len(listSegmentPaths(t, f.fs)) != 5 {
			t.Fatalf("Status() = %+v, expected sequence 1 during the merge", current)
		}
		f.eraseStoredRider()
		time.Sleep(time.Second)
		if current := f.Status(); current.Scrubbed.Sequence != 1 {
			t.Fatalf("Status() = %+v, expected the merge output to hold sequence 1", current)
		}
		time.Sleep(15 * time.Second)
		f.requireScrubbed()
		time.Sleep(5 * time.Minute)
		if current := f.Status(); current.SegmentCount != 1 || readCounter(t, f.Store, "restarted_merges_total", "") != expectedRestartCount {
			t.Fatalf("Status() = %+v, expected one segment after %v restarts", current, expectedRestartCount)
		}
	})
}

func TestFullDiskAdvancesNothingAndHeals(t *testing.T) {
	for _, name := range []string{redoFileName, segment.FileSuffix} {
		runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
			f.append(1, 5)
			f.interceptWrites(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileWriteAt && strings.Contains(operation.Path, name) {
					return syscall.ENOSPC
				}
				return nil
			})
			f.eraseStoredRider()
			waitForBackgroundWork()
			if current := f.Status(); current.Scrubbed.Sequence != 0 || !errors.Is(current.Err, syscall.ENOSPC) {
				t.Fatalf("Status() = %+v, expected sequence 0 and ENOSPC", current)
			}
			f.onWrite.Store(nil)
			waitForBackgroundWork()
			f.requireScrubbed()
			recordtest.RequireSameRows(t, scanStore(t, f.Store, Selection{}), f.listSurvivors())
		})
	}
}

func TestDamageIsReportedBlocksErasureAndIsRepaired(t *testing.T) {
	for name, damage := range map[string]func(t *testing.T, fs vfs.FS, path string){
		"header": func(t *testing.T, fs vfs.FS, path string) { damageFile(t, fs, path, 30) },
		"page": func(t *testing.T, fs vfs.FS, path string) {
			flipBit(t, fs, path, findFrame(t, fs, path, kindPageDetail, 1)+15)
		},
		"missing": func(t *testing.T, fs vfs.FS, path string) { require.NoError(t, fs.Remove(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
				// The source has other segment boundaries: (0, 6] and (6, 12].
				f.append(2, 6)
				fs := vfs.NewCrashableMem()
				damaged := openStore(t, fs, f.ledger, Config{}, Options{})
				for _, offsets := range []Range{{Through: 4}, {After: 4, Through: 8}, {After: 8, Through: 12}} {
					rows := filterRows(f.rows, func(row *record.Row) bool { return offsets.Contains(row.Position.Offset) })
					require.NoError(t, buildRows(damaged, rows, offsets.Through, watermark.Stamp{}))
				}
				require.NoError(t, damaged.Close())
				corrupt, path := Range{After: 4, Through: 8}, listSegmentPaths(t, fs)[1]
				damage(t, fs, path)
				unreadable := filterRows(f.rows, func(row *record.Row) bool { return corrupt.Contains(row.Position.Offset) })
				if name == "page" {
					unreadable = listUnreadableRows(t, fs, path, unreadable)
				}
				damaged = openStore(t, fs, f.ledger, Config{}, Options{})
				waitForBackgroundWork()
				f.ledger.erase(findSubject(unreadable))
				waitForBackgroundWork()
				if current := damaged.Status(); !slices.Equal(current.Corrupt, []Range{corrupt}) || name != "missing" && current.Scrubbed.Sequence != 0 {
					t.Fatalf("Status() = %+v, expected the corrupt range %v to hold sequence 0", current, corrupt)
				}
				snapshot := damaged.Snapshot()
				defer snapshot.Release()
				_, err := scanAllSignals(snapshot, Selection{}, f.ledger.set.View())
				requireCode(t, err, status.Unavailable)
				_, err = scanAllSignals(snapshot, Selection{Offsets: Range{After: 8}}, f.ledger.set.View())
				require.NoError(t, err)
				requireCode(t, damaged.Send(context.Background(), io.Discard, corrupt, watermark.Stamp{}), status.Unavailable)

				require.NoError(t, damaged.Repair(context.Background(), corrupt, func(_ context.Context, remaining Range, minimum watermark.Stamp) (io.ReadCloser, error) {
					return openStream(f.Store, remaining, minimum)
				}))
				recordtest.RequireSameRows(t, scanStore(t, damaged, Selection{}), f.listSurvivors())
				waitForBackgroundWork()
				if current := damaged.Status(); len(current.Corrupt) > 0 || current.Scrubbed.Sequence != 1 {
					t.Fatalf("Status() = %+v after the repair, expected no corruption and sequence 1", current)
				}
				f.ledger.auditDirectory(fs, f.ledger.set.View(), f.rows)
			})
		})
	}
}

func TestLostStateFileDoesNotHideALostSegment(t *testing.T) {
	for _, isMissing := range []bool{false, true} {
		runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
			f.append(3, 2)
			f.ledger.addLinkEntry()
			waitForBackgroundWork()
			require.NoError(t, f.DropThrough(2))
			require.NoError(t, f.Close())
			f.ledger.expireLinks()
			require.NoError(t, f.fs.Remove(listSegmentPaths(t, f.fs)[0]))
			if damageFile(t, f.fs, f.directory.JoinPath(stateFileName), 8); isMissing {
				require.NoError(t, f.fs.Remove(f.directory.JoinPath(stateFileName)))
			}
			reopened := openStore(t, f.fs, f.ledger, Config{}, Options{})
			waitForBackgroundWork()
			for _, start := range []logpos.Offset{0, 2} {
				require.NoError(t, reopened.DropThrough(start))
				if current := reopened.Status(); current.Through != 6 || !slices.Equal(current.Corrupt, []Range{{After: start, Through: 4}}) {
					t.Fatalf("Status() = %+v, expected the corrupt offsets (%d, 4] and the intact ones (4, 6]", current, start)
				}
			}
		})
	}
}

func TestChooseChainResolvesInterruptedReplacements(t *testing.T) {
	newEntry := func(after, through logpos.Offset, number uint64) *entry {
		return &entry{offsets: Range{After: after, Through: through}, id: SegmentID(number)}
	}
	for name, test := range map[string]struct {
		entries  []*entry
		start    logpos.Offset
		expected []uint64
	}{
		"merge":                    {[]*entry{newEntry(0, 2, 1), newEntry(0, 4, 4), newEntry(2, 4, 2), newEntry(4, 5, 3)}, 0, []uint64{4, 3}},
		"complete repair":          {[]*entry{newEntry(0, 4, 1), newEntry(1, 2, 2), newEntry(2, 4, 3)}, 1, []uint64{2, 3}},
		"incomplete repair":        {[]*entry{newEntry(0, 4, 1), newEntry(2, 4, 3)}, 0, []uint64{1}},
		"dropped":                  {[]*entry{newEntry(0, 4, 1), newEntry(4, 6, 2)}, 5, []uint64{2}},
		"incomplete repair of two": {[]*entry{newEntry(0, 10, 1), newEntry(0, 15, 3), newEntry(10, 20, 2)}, 0, []uint64{1, 2}},
	} {
		chain, obsolete := chooseChain(test.entries, test.start)
		var actual []uint64
		for _, e := range chain {
			actual = append(actual, uint64(e.id))
		}
		if !slices.Equal(actual, test.expected) || len(chain)+len(obsolete) != len(test.entries) {
			t.Errorf("%s: chain = %v with %d obsolete files, expected %v", name, actual, len(obsolete), test.expected)
		}
	}
}

func TestRetentionDropsSegmentsByArrival(t *testing.T) {
	runWithStore(t, Config{}, Options{Retention: settings.Fixed(time.Hour), GetExpiryTime: time.Now}, func(t *testing.T, f *fixture) {
		f.append(2, 2)
		time.Sleep(30 * time.Minute)
		recent := appendSegments(t, f.Store, f.source, 2, 2)
		time.Sleep(29 * time.Minute)
		recordtest.RequireSameRows(t, scanStore(t, f.Store, Selection{}), slices.Concat(f.rows, recent))
		time.Sleep(2 * time.Minute)
		recordtest.RequireSameRows(t, scanStore(t, f.Store, Selection{}), recent)
		time.Sleep(30 * time.Minute)
		if current := f.Status(); current.Start != 8 || current.StoredBytes != 0 {
			t.Fatalf("Status() = %+v, expected an empty store at offset 8", current)
		}
	})
}

func TestRetentionIgnoresUnknownTimes(t *testing.T) {
	var isTimeKnown atomic.Bool
	getExpiryTime := func() time.Time {
		if isTimeKnown.Load() {
			return time.Now()
		}
		return time.Time{}
	}
	runWithStore(t, Config{}, Options{Retention: settings.Fixed(time.Hour), GetExpiryTime: getExpiryTime}, func(t *testing.T, f *fixture) {
		for index, arrival := range []time.Time{time.Now().AddDate(1, 0, 0), time.Now()} {
			if err := f.Build(t.Context(), nil, Range{After: logpos.Offset(index), Through: logpos.Offset(index + 1)}, f.MinWatermark(), arrival, 0); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(2 * time.Hour)
		if start := f.Status().Start; start != 0 {
			t.Fatalf("Start = %d without an expiry time, expected 0", start)
		}
		isTimeKnown.Store(true)
		time.Sleep(time.Minute)
		if start := f.Status().Start; start != 2 {
			t.Fatalf("Start = %d, expected 2: an arrival in the future must not stop retention", start)
		}
	})
}

func TestBackfillRewritesOnlySegmentsWhoseSubjectsChange(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		f.append(2, 5)
		f.ledger.extendRules(subject.KeyRule{Key: "unused.id"})
		waitForBackgroundWork()
		f.requireScrubbed()
		if written := readCounter(t, f.Store, "written_bytes_total", operationBackfill); written != 0 {
			t.Fatalf("backfill wrote %.0f bytes, expected 0", written)
		}
		release := make(chan struct{})
		f.interceptWrites(func(errorfs.Op) error { <-release; return nil })
		f.ledger.extendRules(subject.KeyRule{Key: "thread.id"})
		f.ledger.erase(f.ledger.digestSubject("thread.id", "7"))
		waitForBackgroundWork()
		if len(f.listSurvivors()) == len(f.rows) || f.Status().Scrubbed.Rules != 1 {
			t.Fatalf("Status() = %+v, expected matching rows and rules version 1", f.Status())
		}
		recordtest.RequireSameRows(t, scanStore(t, f.Store, Selection{}), f.listSurvivors())
		digest := f.ledger.digestSubject("thread.id", "8")
		recordtest.RequireSameRows(t, scanStore(t, f.Store, Selection{Subject: &digest}), filterRows(f.rows, func(row *record.Row) bool {
			return slices.Contains(f.ledger.set.View().Matcher().AppendSubjects(nil, row), digest)
		}))
		close(release)
		waitForBackgroundWork()
		f.requireScrubbed()
	})
}

func TestSweepHandlesMoreTombstonesThanItLists(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		f.append(2, 10)
		f.manager.fingerprints.maxCount = 10
		var digests []record.SubjectDigest
		for _, row := range f.rows[:300] {
			digests = append(digests, row.NamedSubjects()...)
		}
		f.ledger.erase(digests...)
		recordtest.RequireSameRows(t, scanStore(t, f.Store, Selection{}), f.listSurvivors())
		waitForBackgroundWork()
		f.requireScrubbed()
		if slices.ContainsFunc(f.manager.fingerprints.lists, func(list *tombstoneList) bool { return len(list.subjects.hashes) > 0 }) {
			t.Fatalf("%d tombstones were listed, expected a scan of the rows with subjects", len(digests))
		}
	})
}

func TestTrickleEndsInFewSegmentsWithLittleRewriting(t *testing.T) {
	for _, interval := range []time.Duration{2 * time.Second, 15 * time.Second} {
		runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
			for range 200 {
				f.append(1, 1)
				time.Sleep(interval)
			}
			waitForBackgroundWork()
			built, merged := readCounter(t, f.Store, "written_bytes_total", operationBuild), readCounter(t, f.Store, "written_bytes_total", operationMerge)
			if count := f.Status().SegmentCount; count > 10 || merged > 6*built {
				t.Fatalf("%d segments and %.1f rewrites, expected at most 10 and 6", count, merged/built)
			}
			recordtest.RequireSameRows(t, scanStore(t, f.Store, Selection{}), f.rows)
		})
	}
}

func FuzzDirectoryFiles(f *testing.F) {
	f.Add(make([]byte, 40))
	f.Add([]byte{1, 0, 0, 0, 0, 0, 0, 0, 4, 0, 0, 0, 9, 2, 1, 7})
	f.Fuzz(func(t *testing.T, payload []byte) {
		if _, err := decodeState(storedir.SealPayload(stateMagic, payload)); err != nil && len(payload) >= 40 {
			t.Fatalf("decodeState() error = %v for %d bytes", err, len(payload))
		}
		patches, _ := decodeRedoLog(storedir.SealPayload(redoMagic, payload))
		for _, patch := range patches {
			_ = segment.ReplayPatch(failingWriter{}, patch)
		}
	})
}

type failingWriter struct{}

func (failingWriter) WriteAt([]byte, int64) (int, error) { return 0, io.ErrShortWrite }

func TestMergeWithMoreDistinctSymbolsThanFitItsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const segmentCount, rowCount = 18, 1000
		s := openStore(t, vfs.NewMem(), newLedger(t), Config{FanIn: segmentCount, IdleMergeDelay: never}, Options{})
		rows := make([]record.Row, rowCount)
		for offset := logpos.Offset(1); offset <= segmentCount; offset++ {
			for index := range rows {
				name := binary.LittleEndian.AppendUint64(make([]byte, 3990), uint64(offset<<32|logpos.Offset(index)))
				rows[index] = record.Row{Position: record.Position{Offset: offset, Ordinal: uint32(index)}, Signal: record.Logs, Name: name}
			}
			require.NoError(t, buildRows(s, rows, offset, watermark.Stamp{}))
		}
		waitForBackgroundWork()
		if current := s.Status(); current.SegmentCount != 1 || current.Err != nil {
			t.Fatalf("Status() = %+v, expected all %d segments to be merged", current, segmentCount)
		}
	})
}
