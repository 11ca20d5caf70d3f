package store

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/stores/segment/salvage"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// damagedCopy is a store with one segment.
type damagedCopy struct {
	*Store
	t      *testing.T
	fs     *vfs.MemFS
	ledger *ledger
}

// newCopies returns two stores with the same rows. Their files are identical if hasSameLayout.
func newCopies(t *testing.T, hasSameLayout bool) (first, second *damagedCopy, rows []record.Row) {
	l := newLedger(t)
	first, second = &damagedCopy{t: t, fs: vfs.NewMem(), ledger: l}, &damagedCopy{t: t, fs: vfs.NewMem(), ledger: l}
	first.Store, second.Store = openStore(t, first.fs, l, Config{PageBytes: 1500}, Options{}), openStore(t, second.fs, l, Config{PageBytes: 1000}, Options{})
	rows = appendSegments(t, first.Store, newSource(t, workload.Config{Seed: 1, BatchSize: 50}), 1, 10)
	if hasSameLayout {
		copySegments(t, first.Store, second.Store)
	} else {
		require.NoError(t, buildRows(second.Store, rows, first.Status().Through, watermark.Stamp{}))
	}
	return first, second, rows
}

func (c *damagedCopy) getSegmentPath() string { return listSegmentPaths(c.t, c.fs)[0] }

// damageFrame flips a bit of the frame with index among those of kind.
func (c *damagedCopy) damageFrame(kind byte, index int) {
	flipBit(c.t, c.fs, c.getSegmentPath(), findFrame(c.t, c.fs, c.getSegmentPath(), kind, index)+15)
}

// restart reopens the store and lets it verify its segment.
func (c *damagedCopy) restart() {
	require.NoError(c.t, c.Close())
	c.Store = openStore(c.t, c.fs, c.ledger, Config{}, Options{})
	waitForBackgroundWork()
}

// salvageFrom returns the loss that Salvage asks to accept, or 0.
func (c *damagedCopy) salvageFrom(isLossAccepted bool, peers ...*damagedCopy) (lostRowCount int64) {
	var sources []OpenStream
	for _, source := range peers {
		sources = append(sources, func(_ context.Context, offsets Range, minimum watermark.Stamp) (io.ReadCloser, error) {
			var stream bytes.Buffer
			return io.NopCloser(&stream), source.SendReadable(c.t.Context(), &stream, offsets, minimum)
		})
	}
	err := c.Salvage(c.t.Context(), c.Status().Corrupt[0], sources, func(result SalvageResult) bool {
		require.NoError(c.t, errors.Join(result.SourceErrors...))
		lostRowCount = result.LostRowCount
		return isLossAccepted
	})
	if isLossAccepted || !errors.Is(err, ErrLossRefused) {
		require.NoError(c.t, err)
	}
	return lostRowCount
}

func (c *damagedCopy) requireRepaired(rows []record.Row) {
	c.t.Helper()
	c.restart()
	view := c.ledger.set.View()
	if current := c.Status(); len(current.Corrupt) > 0 || !current.Scrubbed.Covers(view.Stamp()) {
		c.t.Fatalf("Status() = %+v, expected no corruption and stamp %v", current, view.Stamp())
	}
	recordtest.RequireSameRows(c.t, scanStore(c.t, c.Store, Selection{}), listSurvivors(c.t, view, rows))
	c.ledger.auditDirectory(c.fs, view, rows)
}

func TestCopiesWithDifferentDamageRepairEachOther(t *testing.T) {
	for name, test := range map[string]struct {
		hasSameLayout, hasErasures bool
		kind                       byte
		index                      int
	}{
		"pages of one file":        {hasSameLayout: true, kind: kindPageDetail, index: 6},
		"pages of different files": {kind: kindPageDetail, index: 6},
		// Each copy erases rows that the other holds in its damaged page, so no row count matches.
		"pages with erased rows": {hasSameLayout: true, hasErasures: true, kind: kindPageDetail, index: 6},
		"dictionary and page":    {hasSameLayout: true, kind: kindDictionary},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				first, second, rows := newCopies(t, test.hasSameLayout)
				first.damageFrame(test.kind, test.index)
				second.damageFrame(kindPageDetail, 10)
				if test.hasErasures {
					for _, c := range []*damagedCopy{first, second} {
						first.ledger.erase(findSubject(listUnreadableRows(t, c.fs, c.getSegmentPath(), listSurvivors(t, first.ledger.set.View(), rows))))
						waitForBackgroundWork()
					}
				}
				first.restart()
				second.restart()
				if lostRowCount := first.salvageFrom(false, second); lostRowCount != 0 {
					t.Fatalf("Salvage() loses %d rows, expected 0", lostRowCount)
				}
				first.requireRepaired(rows)
			})
		})
	}
}

// salvageSeparatelyMergedCopies damages a frame of kind in a page with an erased row of each copy. It returns the loss that needs consent.
func salvageSeparatelyMergedCopies(t *testing.T, kind byte) (lostRowCount int64) {
	synctest.Test(t, func(t *testing.T) {
		first, second, rows := newCopies(t, false)
		first.damageFrame(kind, 6)
		second.damageFrame(kind, 10)
		for _, c := range []*damagedCopy{first, second} {
			first.ledger.erase(findSubject(listUnreadableRows(t, c.fs, c.getSegmentPath(), listSurvivors(t, first.ledger.set.View(), rows))))
			waitForBackgroundWork()
		}
		first.restart()
		second.restart()
		if lostRowCount = first.salvageFrom(false, second); lostRowCount > 0 {
			if current := first.Status(); len(current.Corrupt) == 0 || current.Scrubbed.Covers(first.ledger.set.View().Stamp()) {
				t.Fatalf("Status() = %+v after a refused loss, expected a corrupt range that blocks the erasures", current)
			}
			first.salvageFrom(true, second)
		}
		first.requireRepaired(rows)
	})
	return lostRowCount
}

func TestSeparatelyMergedCopiesWithErasedRowsRepairEachOther(t *testing.T) {
	if lostRowCount := salvageSeparatelyMergedCopies(t, kindPageDetail); lostRowCount != 0 {
		t.Errorf("Salvage() loses %d rows, expected 0", lostRowCount)
	}
}

// Without its summary, nothing tells which rows a page had. A row that both copies have lost and one that the
// other copy has erased then give the same counts, so only the operator can accept the result, which lacks no row.
func TestSeparatelyMergedCopiesWithDamagedSummariesNeedAnAcceptedLoss(t *testing.T) {
	const kindPageSummary = 2
	if lostRowCount := salvageSeparatelyMergedCopies(t, kindPageSummary); lostRowCount <= 0 || lostRowCount == salvage.UnknownRowCount {
		t.Errorf("Salvage() reports a possible loss of %d rows, expected a known, positive bound", lostRowCount)
	}
}

func TestSeparatelyMergedCopiesReportTheRowsThatBothHaveLost(t *testing.T) {
	var totalCount int64
	for index := range 24 {
		synctest.Test(t, func(t *testing.T) {
			first, second, rows := newCopies(t, false)
			first.damageFrame(kindPageDetail, index/6)
			second.damageFrame(kindPageDetail, index%6)
			unreadable := listUnreadableRows(t, second.fs, second.getSegmentPath(), rows)
			expectedCount := int64(len(filterRows(listUnreadableRows(t, first.fs, first.getSegmentPath(), rows), func(row *record.Row) bool {
				return slices.ContainsFunc(unreadable, func(other record.Row) bool { return other.Position == row.Position })
			})))
			first.restart()
			second.restart()
			if lostRowCount := first.salvageFrom(false, second); lostRowCount != expectedCount {
				t.Errorf("Salvage() of pages %d and %d loses %d rows, expected %d", index/6, index%6, lostRowCount, expectedCount)
			}
			totalCount += expectedCount
		})
	}
	if totalCount == 0 {
		t.Error("no two damaged pages share a row, expected some")
	}
}

// A bit flip anywhere in the only copy loses at most the rows of one frame, and none without consent.
func TestSalvageOfTheOnlyCopyReportsItsExactLoss(t *testing.T) {
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			only, _, rows := newCopies(t, true)
			random, sizeBytes := rand.New(rand.NewPCG(seed, 0)), int(only.Status().StoredBytes)
			offset := [...]int{random.IntN(494), random.IntN(sizeBytes), random.IntN(sizeBytes), sizeBytes - 1 - random.IntN(3000)}[seed%4]
			flipBit(t, only.fs, only.getSegmentPath(), offset)
			unreadable := listUnreadableRows(t, only.fs, only.getSegmentPath(), rows)
			expectedCount := int64(len(unreadable))
			if offset < 494 {
				expectedCount = salvage.UnknownRowCount
			}
			only.restart()
			if lostRowCount := only.salvageFrom(false); lostRowCount != expectedCount || (lostRowCount > 0) != (len(only.Status().Corrupt) > 0) {
				t.Fatalf("seed %d: Salvage() loses %d rows and leaves %+v, expected %d rows and no change without consent", seed, lostRowCount, only.Status(), expectedCount)
			}
			if expectedCount > 0 {
				only.salvageFrom(true)
			}
			only.requireRepaired(filterRows(rows, func(row *record.Row) bool {
				return !slices.ContainsFunc(unreadable, func(lost record.Row) bool { return lost.Position == row.Position })
			}))
		})
	}
}

// Without its resource, the row of an erased phone would match no tombstone.
func TestSalvageDropsTheRowsOfABlankedDictionaryEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		only := &damagedCopy{t: t, fs: vfs.NewMem(), ledger: newLedger(t)}
		only.Store = openStore(t, only.fs, only.ledger, Config{}, Options{})
		rows := appendSegments(t, only.Store, newSource(t, workload.Config{Seed: 3, BatchSize: 20, Phones: true, RiderCount: 10}), 1, 10)
		path := only.getSegmentPath()
		original, err := platform.ReadFile(only.fs, path)
		require.NoError(t, err)
		pagesEnd := findFrame(t, only.fs, path, kindDictionary, 0)
		only.ledger.erase(findSubject(rows))
		waitForBackgroundWork()
		// The patch has reached the dictionaries and not the pages, and its redo log is lost.
		patched, err := platform.ReadFile(only.fs, path)
		require.NoError(t, err)
		copy(patched, original[:pagesEnd])
		require.NoError(t, errors.Join(platform.WriteFileAtomically(only.fs, path, patched), only.fs.Remove(only.directory.JoinPath(redoFileName))))
		only.restart()
		only.salvageFrom(true)
		only.requireRepaired(rows)
	})
}

func TestSkippedOffsetsAreCorruptUntilTheyAreFilled(t *testing.T) {
	runWithStore(t, Config{IdleMergeDelay: time.Hour}, Options{}, func(t *testing.T, f *fixture) {
		f.append(3, 2)
		fs := vfs.NewCrashableMem()
		require.NoError(t, openStore(t, fs, f.ledger, Config{}, Options{}).SkipThrough(t.Context(), 4))
		rebuilt := openStore(t, fs.CrashClone(vfs.CrashCloneCfg{}), f.ledger, Config{}, Options{})
		copySegments(t, f.Store, rebuilt)
		for _, gap := range []Range{{Through: 4}, {Through: 2}} {
			if corrupt := rebuilt.Status().Corrupt; !slices.Equal(corrupt, []Range{gap}) {
				t.Fatalf("Corrupt = %v, expected %v", corrupt, gap)
			}
			require.NoError(t, rebuilt.Repair(t.Context(), Range{After: gap.Through - 2, Through: 6}, func(_ context.Context, offsets Range, minimum watermark.Stamp) (io.ReadCloser, error) {
				return openStream(f.Store, offsets, minimum)
			}))
		}
		recordtest.RequireSameRows(t, scanStore(t, rebuilt, Selection{}), f.rows)
	})
}

func TestDamagedStateFileDoesNotHideSkippedOffsets(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		require.NoError(t, f.SkipThrough(t.Context(), 4))
		require.NoError(t, buildRows(f.Store, nil, 6, watermark.Stamp{}))
		for range 2 {
			expected := []Range{{Through: 4}}
			require.NoError(t, f.Close())
			damageFile(t, f.fs, f.directory.JoinPath(stateFileName), 8)
			f.Store = openStore(t, f.fs, f.ledger, Config{}, Options{})
			if corrupt := f.Status().Corrupt; !slices.Equal(corrupt, expected) {
				t.Fatalf("Corrupt = %v, expected %v", corrupt, expected)
			}
			require.NoError(t, f.DropThrough(4))
			waitForBackgroundWork()
		}
	})
}
