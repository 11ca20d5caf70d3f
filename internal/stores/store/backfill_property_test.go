package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/subject/subjecttest"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// listCaseRows returns a row for each location and spelling of a subject, and a copy
// with renamed keys that only the rules of listCaseRules find.
func listCaseRows(t *testing.T) (rows []record.Row) {
	for _, testCase := range subjecttest.ListCases(1, testEpoch) {
		for _, request := range []string{string(testCase.Request), caseKeyReplacer.Replace(string(testCase.Request))} {
			var batch record.Batch
			_, err := otlp.Parse(&batch, testCase.Signal, []byte(request))
			require.NoError(t, err)
			rows = append(rows, batch.Rows[0].Clone())
		}
	}
	return rows
}

// varyRow sometimes makes the resource of row too large for a dictionary, and gives
// a metric another kind, under which the same bytes are other fields.
func varyRow(random *rand.Rand, row record.Row) record.Row {
	if random.IntN(4) == 0 {
		const schemaURLField = 3
		row.Resource = wire.AppendBytes(slices.Clone(row.Resource), schemaURLField, strings.Repeat("x", 5000))
	}
	if row.Signal == record.Metrics && random.IntN(2) == 0 {
		row.Kind = record.MetricGauge
	}
	return row
}

// caseKeyReplacer keeps the lengths, which the encoded requests hold.
var caseKeyReplacer = strings.NewReplacer("user", "taxi")

func listCaseRules() []subject.Rules {
	return []subject.Rules{
		subjecttest.OperatorRules(),
		{Keys: []subject.KeyRule{{Key: "user.id", Aliases: []string{"taxi.id", "taxiId"}}}},
		{Keys: []subject.KeyRule{{Key: "user.id", Aliases: []string{"taxi_id", "endtaxi.id"}}, {Key: "taxi.email"}}},
		{Keys: []subject.KeyRule{{Key: "session.id", Aliases: []string{"device.id"}}}},
	}
}

// requireFullScanResults compares the reads of s with the matcher run on each of rows.
func requireFullScanResults(t *testing.T, s *Store, rows []record.Row) {
	t.Helper()
	view := s.manager.tombstones.View()
	survivors := listSurvivors(t, view, rows)
	rowsBySubject := map[record.SubjectDigest][]record.Row{}
	for _, row := range survivors {
		for _, digest := range view.Matcher().AppendSubjects(nil, row.WithoutExemplars()) {
			rowsBySubject[digest] = append(rowsBySubject[digest], row)
		}
	}
	for digest, expected := range rowsBySubject {
		recordtest.RequireSameRows(t, scanStore(t, s, Selection{Subject: &digest}), expected)
	}
	recordtest.RequireSameRows(t, scanStore(t, s, Selection{}), survivors)
	if actual := countStore(t, s); actual != len(survivors) {
		t.Fatalf("count = %d, expected %d", actual, len(survivors))
	}
}

// countStore counts the rows of s with the count index where it can.
func countStore(t *testing.T, s *Store) (rowCount int) {
	snapshot := s.Snapshot()
	defer snapshot.Release()
	addRows := func(_ *record.Row, count uint64) error {
		rowCount += int(count)
		return nil
	}
	for _, signal := range record.Signals {
		plan, err := snapshot.Plan(Selection{Signal: signal, UsesGroupCounts: true, OmitTime: true, OmitPosition: true}, s.manager.tombstones.View())
		require.NoError(t, err)
		buffer, groupCounts := new(PageBuffer), new(GroupCounts)
		for _, page := range plan.Pages {
			rows, err := plan.CountPage(page, buffer, groupCounts, nil)
			require.NoError(t, err)
			rowCount += len(rows)
		}
		groupCounts.Flush()
		require.NoError(t, plan.ForEachTallied(buffer, groupCounts, addRows))
		require.NoError(t, groupCounts.ForEachService(addRows))
	}
	return rowCount
}

func TestBackfillEqualsAFullScan(t *testing.T) {
	caseRows := listCaseRows(t)
	for seed := uint64(*modelFirstSeed); seed < uint64(*modelFirstSeed+*modelSeedCount); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 3))
			config := Config{PageBytes: 256 << random.IntN(3), MaxSegmentRowCount: 1, MinLocatorSegmentCount: 1}
			if seed%3 != 0 {
				config.MaxBackfillGrowthPercent = unlimitedGrowthPercent
			}
			runWithStore(t, config, Options{}, func(t *testing.T, f *fixture) {
				for offset := logpos.Offset(1); offset <= 3; offset++ {
					view, first := f.ledger.set.View(), len(f.rows)
					for ordinal := range uint32(1 + random.IntN(500)) {
						row := varyRow(random, caseRows[random.IntN(len(caseRows))])
						row.Position = record.Position{Offset: offset, Ordinal: ordinal}
						view.Matcher().SetSubjects(&row)
						f.rows = append(f.rows, row)
					}
					require.NoError(t, buildRows(f.Store, f.rows[first:], offset, view.Stamp()))
				}
				f.changeRulesRandomly(random)
			})
		})
	}
}

// changeRulesRandomly adds listCaseRules between erasures, and checks the store before and after each backfill.
func (f *fixture) changeRulesRandomly(random *rand.Rand) {
	t, additions, final := f.t, listCaseRules(), newLedger(f.t)
	random.Shuffle(len(additions), func(i, j int) { additions[i], additions[j] = additions[j], additions[i] })
	for _, addition := range additions {
		final.addRules(addition)
	}
	// Some of these tombstones match only under later rules.
	eraseSubjects := func() {
		var digests []record.SubjectDigest
		for range 8 {
			digests = final.set.View().Matcher().AppendSubjects(digests, &f.rows[random.IntN(len(f.rows))])
		}
		f.ledger.erase(digests...)
	}
	for step := range slices.Chunk(additions, 1+random.IntN(2)) {
		eraseSubjects()
		resume := f.pauseBackfill()
		for _, addition := range step {
			f.ledger.addRules(addition)
			eraseSubjects()
			if waitForBackgroundWork(); random.IntN(3) > 0 {
				requireFullScanResults(t, f.Store, f.rows)
			}
		}
		resume()
		synctest.Wait()
		f.requireScrubbed()
		eraseSubjects()
		waitForBackgroundWork()
		f.requireScrubbed()
		restarted := openStore(t, f.fs.CrashClone(vfs.CrashCloneCfg{}), f.ledger, Config{}, Options{})
		requireFullScanResults(t, restarted, f.rows)
		require.NoError(t, restarted.Close())
	}
}
