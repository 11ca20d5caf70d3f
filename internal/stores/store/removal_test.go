package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// makeResourceLogs returns three log records with body, under a resource with one attribute.
func (f *fixture) makeResourceLogs(body, key, value string) []record.Row {
	attribute := wire.AppendBytes(wire.AppendBytes(nil, 1, key), 2, wire.AppendBytes(nil, 1, value))
	batch := record.Batch{Rows: make([]record.Row, 3)}
	for index := range batch.Rows {
		batch.Rows[index] = record.Row{
			Signal: record.Logs, TraceID: [16]byte{1}, Body: wire.AppendBytes(nil, 1, body), Resource: wire.AppendBytes(nil, 1, wire.AppendBytes(nil, 1, attribute)),
			Position: record.Position{Offset: 1, Ordinal: uint32(index)},
		}
	}
	f.ledger.set.View().Matcher().FillSubjects(&batch)
	return batch.Rows
}

// expectRemovals compares the numbers of confirmed and unconfirmed rows of each erasure that covers a row.
func (f *fixture) expectRemovals(expected map[uint64][2]int) {
	f.t.Helper()
	waitForBackgroundWork()
	collected, _ := f.ledger.set.Removals().Collect(0, 10, 100)
	actual := map[logpos.Sequence][2]int{}
	for sequence, rows := range collected {
		actual[sequence] = [2]int{len(rows.IDs), len(rows.UnconfirmedIDs)}
	}
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		f.t.Fatalf("the removals are %v, expected %v", actual, expected)
	}
}

func TestDictionaryEntryIsNoRemovedRow(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		require.NoError(t, buildRows(f.Store, f.makeResourceLogs("view", "rider", "r-1000050"), 1, watermark.Stamp{}))
		f.ledger.erase(f.ledger.digestSubject("user.id", "r-1000050"))
		f.expectRemovals(map[uint64][2]int{1: {3, 0}})
	})
}

func TestRemovalNotesEachErasureOfARow(t *testing.T) {
	for _, keys := range [][]string{{"user.id", "device.id"}, {"device.id", "user.id"}} {
		runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
			require.NoError(t, buildRows(f.Store, f.makeResourceLogs("user.id=7", "device.id", "7"), 1, watermark.Stamp{}))
			delta := tombstone.Delta{Through: 3}
			for index, key := range append(keys, "session.id") {
				delta.Tombstones = append(delta.Tombstones, tombstone.Tombstone{Sequence: logpos.Sequence(index + 1), Digest: f.ledger.digestSubject(key, "7")})
			}
			require.NoError(t, f.ledger.set.Apply(delta))
			f.expectRemovals(map[uint64][2]int{1: {3, 0}, 2: {0, 0}})
		})
	}
}

func TestRemovalFromARunCountsOnceItsRoundHasCommitted(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		set, err := f.manager.OpenSet("/shards", SetOptions{})
		require.NoError(t, err)
		owner, rows := f.ledger.digestSubject("user.id", "7"), f.makeResourceLogs("address", "service.name", "trips")
		for index := range rows {
			rows[index].Owners = []record.Owner{{Digest: owner}}
		}
		builder := build.NewBuilder()
		builder.Add(rows)
		_, err = set.GetShard("1.rows.0").BuildRun(t.Context(), builder, Range{Through: 5}, watermark.Stamp{}, time.Now())
		require.NoError(t, err)
		f.ledger.erase(owner)
		f.ledger.set.Removals().ConfirmRound(4)
		f.expectRemovals(map[uint64][2]int{1: {0, 3}})
		f.ledger.set.Removals().ConfirmRound(5)
		f.expectRemovals(map[uint64][2]int{1: {3, 0}})
	})
}
