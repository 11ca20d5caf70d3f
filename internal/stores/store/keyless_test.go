package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func formatKeylessID(number int) string { return fmt.Sprint("phone-", 1000+number) }

// appendRows builds one segment of rows, at the next offset. Unless isIndexed is set they have no subjects.
func (f *fixture) appendRows(rows []record.Row, isIndexed bool) {
	view, offset := f.ledger.set.View(), f.Status().Through+1
	for index := range rows {
		rows[index].Signal, rows[index].Position = record.Logs, record.Position{Offset: offset, Ordinal: uint32(index)}
		if isIndexed {
			view.Matcher().SetSubjects(&rows[index])
		}
	}
	require.NoError(f.t, buildRows(f.Store, rows, offset, view.Stamp()))
	f.rows = append(f.rows, rows...)
}

// generateKeylessRows puts IDs without a subject key into records, resources and scopes.
func generateKeylessRows(random *rand.Rand, rowCount int) []record.Row {
	rows := make([]record.Row, rowCount)
	for index := range rows {
		row, attributes := &rows[index], encodeAttributes("owner", formatKeylessID(random.IntN(60)))
		if random.IntN(2) == 0 {
			row.Resource = wire.AppendBytes(nil, 1, append(encodeAttributes("shard", fmt.Sprint(random.IntN(5))), attributes...))
		}
		if random.IntN(4) == 0 {
			row.Attributes = attributes
		}
		if random.IntN(4) == 0 {
			row.Attributes = append(row.Attributes, encodeAttributes("user.id", fmt.Sprint("r-", random.IntN(9)))...)
		}
		if random.IntN(8) == 0 {
			const schemaURLField = 3
			row.Scope = wire.AppendBytes(nil, schemaURLField, "/"+formatKeylessID(random.IntN(60)))
			*row = varyRow(random, *row)
		}
	}
	return rows
}

func TestKeylessValuesAreIndexedThroughMergesAndScrubs(t *testing.T) {
	for _, listsTombstones := range []bool{true, false} {
		runWithStore(t, Config{PageBytes: 1024}, Options{}, func(t *testing.T, f *fixture) {
			if !listsTombstones {
				f.manager.fingerprints.maxCount = 0
			}
			random := rand.New(rand.NewPCG(1, 4))
			for range 4 {
				f.appendRows(generateKeylessRows(random, 400), true)
			}
			for round := range 2 {
				for number := range 10 {
					f.ledger.erase(f.ledger.digestSubject("user.id", formatKeylessID(10*round+number)))
				}
				requireFullScanResults(t, f.Store, f.rows)
				waitForBackgroundWork()
				f.requireScrubbed()
			}
			if survivorCount := len(f.listSurvivors()); f.Status().SegmentCount != 1 || survivorCount > 1400 {
				t.Fatalf("Status() = %+v with %d rows, expected one segment and at most 1400", f.Status(), survivorCount)
			}
		})
	}
}

func TestBuildDropsARowWhoseResourceWasErasedMeanwhile(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		view := f.ledger.set.View()
		f.rows = []record.Row{{Signal: record.Logs, Position: record.Position{Offset: 1}, Resource: wire.AppendBytes(nil, 1, encodeAttributes("owner", formatKeylessID(1)))}}
		view.Matcher().SetSubjects(&f.rows[0])
		f.ledger.erase(f.ledger.digestSubject("user.id", formatKeylessID(1)))
		require.NoError(t, buildRows(f.Store, f.rows, 1, view.Stamp()))
		f.ledger.auditDirectory(f.fs, f.ledger.set.View(), f.rows)
	})
}

func TestLookupOfAKeylessValueReadsOnlyItsPages(t *testing.T) {
	runWithStore(t, Config{PageBytes: 1024}, Options{}, func(t *testing.T, f *fixture) {
		view := f.ledger.set.View()
		rows := filterRows(f.source.nextRows(view, 40), func(row *record.Row) bool { return row.Signal == record.Traces })
		rows[100].Attributes, rows[900].Resource = encodeAttributes("owner", formatKeylessID(1)), wire.AppendBytes(nil, 1, encodeAttributes("owner", formatKeylessID(2)))
		view.Matcher().FillSubjects(&record.Batch{Rows: rows})
		require.NoError(t, buildRows(f.Store, rows, f.source.offset, view.Stamp()))
		for number, expected := range []int{0, 1, 1} {
			if actual := f.countPlannedPages(Selection{Subject: new(f.ledger.digestSubject("user.id", formatKeylessID(number)))}); actual != expected {
				t.Errorf("the lookup of ID %d plans %d pages, expected %d", number, actual, expected)
			}
		}
	})
}

func TestUpgradeAppliesKeyedTombstonesToKeylessValues(t *testing.T) {
	runWithStore(t, Config{PageBytes: 1024}, Options{}, func(t *testing.T, f *fixture) {
		rows := generateKeylessRows(rand.New(rand.NewPCG(2, 4)), 300)
		f.appendRows(rows, false)
		f.ledger.erase(f.ledger.digestSubject("device.id", formatKeylessID(1)))
		waitForBackgroundWork()
		resume := f.pauseBackfill()
		upgraded := subject.BaseRules().ApplyUpgrade(subject.Upgrade{Version: 2, ErasedKeys: []string{"device.id"}})
		require.NoError(t, f.ledger.set.Apply(tombstone.Delta{After: 1, Through: 2, RuleChanges: []tombstone.RuleChange{{Sequence: 2, Rules: upgraded}}}))
		if len(f.listSurvivors()) == len(rows) {
			t.Fatal("the tombstone of device.id matches no keyless value after the upgrade")
		}
		requireFullScanResults(t, f.Store, f.rows)
		resume()
		waitForBackgroundWork()
		f.requireScrubbed()
		requireFullScanResults(t, f.Store, f.rows)
	})
}

func TestExemptKeyAppliesToLaterErasuresOnly(t *testing.T) {
	runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
		var rows []record.Row
		for number := range 2 {
			id := formatKeylessID(number)
			rows = append(rows, record.Row{Attributes: encodeAttributes("trip.id", id)}, record.Row{Resource: wire.AppendBytes(nil, 1, encodeAttributes("trip.id", id))},
				record.Row{Attributes: encodeAttributes("owner", id)}, record.Row{Attributes: encodeAttributes("trip.id", "user_id="+id)})
		}
		f.appendRows(rows, true)
		// The store learns of the first erasure only together with the exemption, as a slow replica would.
		rules, _, err := subject.DefaultRules().Extend(subject.Rules{ExemptKeys: []string{"trip.id"}})
		require.NoError(t, err)
		require.NoError(t, f.ledger.set.Apply(tombstone.Delta{
			Through: 3, RuleChanges: []tombstone.RuleChange{{Sequence: 2, Rules: rules}},
			Tombstones: []tombstone.Tombstone{
				{Sequence: 1, Digest: f.ledger.digestSubject("user.id", formatKeylessID(0))}, {Sequence: 3, Digest: f.ledger.digestSubject("user.id", formatKeylessID(1))},
			},
		}))
		waitForBackgroundWork()
		recordtest.RequireSameRows(t, scanStore(t, f.Store, Selection{}), rows[4:6])
	})
}
