package store

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/segment"
	"github.com/torvik/tombline/internal/stores/segment/audit"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/segment/match"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func (l *ledger) eraseTraces(template tombstone.Link, traceIDs ...[16]byte) {
	view := l.set.View()
	delta := tombstone.Delta{After: view.Stamp().Sequence, Through: view.Stamp().Sequence + 1}
	for _, traceID := range traceIDs {
		template.Sequence, template.Erasure, template.Trace = delta.Through, 1, view.Digester().DigestTrace(&traceID)
		delta.Links = append(delta.Links, template)
	}
	require.NoError(l.t, l.set.Apply(delta))
}

// listTraceRows returns three spans of each of 20 traces: one that names the rider of the trace, one
// that names nobody and one that names another rider in its resource. Each trace also has two link rows.
func (l *ledger) listTraceRows(offset logpos.Offset) (spans, linkRows []record.Row) {
	for trace := range uint32(20) {
		traceID, rider := [16]byte{byte(trace), 1}, fmt.Sprint("rider-", trace/2)
		for ordinal, row := range []record.Row{{Attributes: encodeAttributes("user.id", rider)}, {}, {Resource: encodeResource("user.id", "companion")}} {
			row.Signal, row.TraceID, row.Time, row.Position = record.Traces, traceID, 1, record.Position{Offset: offset, Ordinal: 3*trace + uint32(ordinal)}
			l.set.View().Matcher().SetSubjects(&row)
			spans = append(spans, row)
		}
		for ordinal, owner := range []record.Owner{{Digest: l.digestSubject("user.id", rider)}, link.NewPendingMarker(0, 1)} {
			linkRows = append(linkRows, record.Row{
				Signal: record.Links, TraceID: l.set.View().Digester().DigestTrace(&traceID), Owners: []record.Owner{owner},
				Position: record.Position{Offset: offset, Ordinal: uint32(ordinal)},
			})
		}
	}
	return spans, linkRows
}

// countStoredRows returns the number of spans and of owners in the raw bytes of the files in directory.
func (f *fixture) countStoredRows(directory string) (spanCount, ownerCount int) {
	names, err := f.fs.List(directory)
	require.NoError(f.t, err)
	for _, name := range names {
		require.NoError(f.t, audit.VisitFile(f.fs, f.fs.PathJoin(directory, name), audit.Visitor{Row: func(row *record.Row) {
			if ownerCount += len(row.Owners); row.Signal == record.Traces {
				spanCount++
			}
		}}))
	}
	return spanCount, ownerCount
}

func TestLinkTombstoneMasksAndScrubsItsTrace(t *testing.T) {
	for _, variant := range []string{"scrub", "build", "unlisted"} {
		t.Run(variant, func(t *testing.T) {
			runWithStore(t, Config{PageBytes: 512}, Options{}, func(t *testing.T, f *fixture) {
				spans, linkRows := f.ledger.listTraceRows(1)
				ingestStamp, owner := f.ledger.set.View().Stamp(), linkRows[0].Owners[0]
				if variant == "unlisted" {
					f.manager.fingerprints.maxCount = 1
				}
				if variant != "build" {
					require.NoError(t, buildRows(f.Store, slices.Concat(spans, linkRows), 1, ingestStamp))
				}
				f.ledger.erase(owner.Digest)
				waitForBackgroundWork()
				if spanCount, ownerCount := f.countStoredRows(storeDirectory); variant != "build" && (spanCount != 58 || ownerCount != 40) {
					t.Fatalf("%d spans and %d owners remain before discovery, expected 58 and all 40", spanCount, ownerCount)
				}
				f.ledger.eraseTraces(tombstone.Link{Owner: owner}, spans[0].TraceID, spans[3].TraceID)
				if variant == "build" {
					require.NoError(t, buildRows(f.Store, slices.Concat(spans, linkRows), 1, ingestStamp))
				}
				recordtest.RequireSameRows(t, scanStore(t, f.Store, Selection{}), slices.Concat(spans[2:3], spans[5:]))
				waitForBackgroundWork()
				if spanCount, ownerCount := f.countStoredRows(storeDirectory); spanCount != 56 || ownerCount != 36 {
					t.Fatalf("%d spans and %d owners remain on disk, expected 56 and 36", spanCount, ownerCount)
				}
			})
		})
	}
}

// The files have two stamps and share one list, which is too long for a search of their indexes.
func TestLongListOfLinkTombstonesMasksAndScrubsExactly(t *testing.T) {
	runWithStore(t, Config{PageBytes: 512}, Options{}, func(t *testing.T, f *fixture) {
		first, firstLinkRows := f.ledger.listTraceRows(1)
		second, secondLinkRows := f.ledger.listTraceRows(2)
		settled := tombstone.Link{Owner: link.NewPendingMarker(0, 1)}
		require.NoError(t, buildRows(f.Store, slices.Concat(first, firstLinkRows), 1, f.ledger.set.View().Stamp()))
		require.NoError(t, f.set.scrubber.lock.Acquire(t.Context(), 1))
		f.ledger.eraseTraces(settled, [16]byte{15: 1})
		synctest.Wait()
		f.ledger.eraseTraces(settled, first[0].TraceID)
		second, secondLinkRows = second[3:], secondLinkRows[2:]
		require.NoError(t, buildRows(f.Store, slices.Concat(second, secondLinkRows), 2, f.ledger.set.View().Stamp()))
		for entry := range minSharedLinkCount / tombstone.MaxEntryLinkCount {
			absent := make([][16]byte, tombstone.MaxEntryLinkCount)
			for index := range absent {
				absent[index] = [16]byte{byte(index), 2, byte(index >> 8), byte(entry)}
			}
			f.ledger.eraseTraces(settled, absent...)
		}
		f.ledger.eraseTraces(settled, first[57].TraceID)
		// Only the span that names nobody is linked.
		expected := slices.Concat(first[:1], first[2:58], first[59:], second[:55], second[56:])
		recordtest.RequireSameRows(t, scanStore(t, f.Store, Selection{}), expected)
		f.set.scrubber.lock.Release(1)
		waitForBackgroundWork()
		if spanCount, ownerCount := f.countStoredRows(storeDirectory); spanCount != len(expected) || ownerCount != 40+38-3 {
			t.Fatalf("%d spans and %d owners remain on disk, expected %d and %d", spanCount, ownerCount, len(expected), 40+38-3)
		}
	})
}

func TestSubjectLinkLeavesAnIndexedMarkerInALaterRow(t *testing.T) {
	runWithStore(t, locatorConfig, Options{}, func(t *testing.T, f *fixture) {
		owner := record.Owner{Digest: f.ledger.digestSubject("user.id", "rider")}
		row := record.Row{Signal: record.Links, TraceID: [16]byte{1}, Time: uint64(time.Hour), Owners: []record.Owner{owner}, Position: record.Position{Offset: 1}}
		require.NoError(t, buildRows(f.Store, []record.Row{row}, 1, f.ledger.set.View().Stamp()))
		f.ledger.erase(owner.Digest)
		if waitForBackgroundWork(); len(listRunPaths(t, f.fs)) == 0 {
			t.Fatal("no locator run covers the segment")
		}
		sequence := f.ledger.set.View().Stamp().Sequence
		subjectLink := tombstone.NewSubjectLink(tombstone.Tombstone{Sequence: sequence, Digest: owner.Digest}, time.Minute)
		subjectLink.Sequence = sequence + 1
		require.NoError(t, f.ledger.set.Apply(tombstone.Delta{After: sequence, Through: sequence + 1, Links: []tombstone.Link{subjectLink}}))
		waitForBackgroundWork()

		marker, snapshot := link.NewPendingMarker(0, sequence), f.Snapshot()
		defer snapshot.Release()
		selection := LinkSelection{Owners: &match.Predicate{
			Fingerprints: []uint64{segment.FingerprintSubject(marker.Digest)}, Confirm: func(*record.Row) (bool, error) { return true, nil },
		}}
		selection.Owners = new(LinkNarrower).NarrowOwners(snapshot, selection.Owners)
		var stored []record.Owner
		require.NoError(t, snapshot.ScanLinks(t.Context(), selection, new(PageBuffer), func(rows []record.Row, _ Range) error {
			stored = append(stored, rows[0].Owners...)
			return nil
		}))
		if !slices.Equal(stored, []record.Owner{marker}) {
			t.Fatalf("the index leads to the stored owners %v, expected only the pending marker", stored)
		}
	})
}

func TestLinkTombstoneProbesOnlyTheRunsOfItsRounds(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		const directory = "/shards"
		set, err := f.manager.OpenSet(directory, SetOptions{})
		require.NoError(t, err)
		shard := set.GetShard("1.rows.0")
		spans, _ := f.ledger.listTraceRows(1)
		for round := range logpos.Offset(6) {
			builder := build.NewBuilder()
			builder.Add(spans[1:2])
			_, err := shard.BuildRun(context.Background(), builder, Range{After: round, Through: round + 1}, f.ledger.set.View().Stamp(), time.Now())
			require.NoError(t, err)
			shard.SetCommitted(Range{Through: round + 1}, false)
		}
		f.ledger.eraseTraces(tombstone.Link{FirstRound: 2, LastRound: 3, CommittedRound: 5}, spans[1].TraceID)
		waitForBackgroundWork()
		segments, _ := shard.ListSegments()
		var rowCounts []int
		for _, info := range segments {
			rowCounts = append(rowCounts, int(info.RowCount))
		}
		if expected := []int{1, 0, 0, 1, 1, 0}; !slices.Equal(rowCounts, expected) {
			t.Fatalf("the runs have %v rows, expected %v", rowCounts, expected)
		}
	})
}

func TestRowThatNamesAnotherRiderUnderANewAliasSurvivesItsOwner(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		owner := record.Owner{Digest: f.ledger.digestSubject("user.id", "rider")}
		row := record.Row{
			Signal: record.Traces, TraceID: [16]byte{1}, Time: 1, Position: record.Position{Offset: 1},
			Attributes: encodeAttributes("passenger", "companion"), Owners: []record.Owner{owner},
		}
		require.NoError(t, buildRows(f.Store, []record.Row{row}, 1, f.ledger.set.View().Stamp()))
		// The sweep overtakes the backfill.
		require.NoError(t, f.manager.backfillSlots.Acquire(t.Context(), int64(f.manager.config.MergeConcurrency)))
		f.ledger.extendRules(subject.KeyRule{Key: "user.id", Aliases: []string{"passenger"}})
		f.ledger.erase(owner.Digest)
		waitForBackgroundWork()
		if spanCount, ownerCount := f.countStoredRows(storeDirectory); spanCount != 1 || ownerCount != 0 {
			t.Fatalf("%d spans and %d owners remain, expected 1 and 0", spanCount, ownerCount)
		}
	})
}
