package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/record/recordtest"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// listExemplarPoints returns the sums of one segment as they are after the erasure of
// erasedRiders. Each has up to three exemplars that name a rider under key.
func listExemplarPoints(offset logpos.Offset, key string, erasedRiders ...string) (rows []record.Row) {
	const exemplarsField, asIntField, filteredAttributesField = 5, 6, 7
	getRider := func(index uint32) string { return fmt.Sprint("r-", index%7) }
	for ordinal := range uint32(200) {
		row := record.Row{Signal: record.Metrics, Kind: record.MetricSum, Time: 1, Name: []byte("requests"), Position: record.Position{Offset: offset, Ordinal: ordinal}}
		for index := range ordinal % 4 {
			if rider := getRider(ordinal + index); !slices.Contains(erasedRiders, rider) {
				attribute := wire.FindPayload(encodeAttributes(key, rider), 1)
				row.Rest = wire.AppendBytes(row.Rest, exemplarsField, wire.AppendBytes(nil, filteredAttributesField, attribute))
			}
		}
		row.Rest = wire.AppendScalar(row.Rest, asIntField, wire.Fixed64, uint64(ordinal))
		if ordinal%5 == 0 {
			if slices.Contains(erasedRiders, getRider(ordinal)) {
				continue
			}
			row.Resource = encodeResource(key, getRider(ordinal))
		}
		rows = append(rows, row)
	}
	return rows
}

func TestErasureRemovesOnlyTheMatchingExemplars(t *testing.T) {
	const alias = "passenger_ref"
	for name, test := range map[string]struct {
		key                 string
		isErasedBeforeBuild bool
		config              Config
	}{
		"scrub":               {key: "user.id"},
		"build":               {key: "user.id", isErasedBeforeBuild: true},
		"build under a rule":  {key: alias, isErasedBeforeBuild: true},
		"backfill by rewrite": {key: alias},
		"backfill by patch":   {key: alias, config: Config{MaxBackfillGrowthPercent: unlimitedGrowthPercent}},
	} {
		t.Run(name, func(t *testing.T) {
			test.config.PageBytes = 512
			runWithStore(t, test.config, Options{}, func(t *testing.T, f *fixture) {
				ingestView := f.ledger.set.View()
				eraseFirstRider := func() {
					if f.ledger.erase(f.ledger.digestSubject("user.id", "r-1")); test.key == alias {
						f.ledger.extendRules(subject.KeyRule{Key: "user.id", Aliases: []string{alias}})
					}
				}
				// A backfill patches only a segment that has a subject index.
				listRows := func(offset logpos.Offset, erasedRiders ...string) []record.Row {
					indexed := record.Row{Signal: record.Logs, Attributes: encodeAttributes("user.id", "other"), Position: record.Position{Offset: offset, Ordinal: 200}}
					return append(listExemplarPoints(offset, test.key, erasedRiders...), indexed)
				}
				requireRows := func(s *Store, erasedRiders ...string) {
					t.Helper()
					recordtest.RequireSameRows(t, scanStore(t, s, Selection{}), slices.Concat(listRows(1, erasedRiders...), listRows(2, erasedRiders...)))
					requireFullScanResults(t, s, f.rows)
				}
				if test.isErasedBeforeBuild {
					eraseFirstRider()
				}
				for offset := logpos.Offset(1); offset <= 2; offset++ {
					batch := record.Batch{Rows: listRows(offset)}
					ingestView.Matcher().FillSubjects(&batch)
					require.NoError(t, buildRows(f.Store, batch.Rows, offset, ingestView.Stamp()))
					f.rows = append(f.rows, batch.Rows...)
				}
				func() {
					// While the slot is held, only the mask can hide an exemplar.
					require.NoError(t, f.scrubber.lock.Acquire(t.Context(), 1))
					defer f.scrubber.lock.Release(1)
					if !test.isErasedBeforeBuild {
						eraseFirstRider()
					}
					requireRows(f.Store, "r-1")
				}()
				waitForBackgroundWork()
				f.requireScrubbed()
				// The remaining exemplars must still be indexed.
				f.ledger.erase(f.ledger.digestSubject("user.id", "r-2"))
				waitForBackgroundWork()
				f.requireScrubbed()
				requireRows(openStore(t, f.fs.CrashClone(vfs.CrashCloneCfg{}), f.ledger, Config{}, Options{}), "r-1", "r-2")
			})
		})
	}
}
