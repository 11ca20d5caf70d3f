package store

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// Whether a copy meets a row outside the rounds of a link tombstone depends on its other work. The row must stay in each.
func TestLinkTombstoneLeavesOtherRoundsHoweverTheirRowsAreMet(t *testing.T) {
	for name, meetRows := range map[string]func(*fixture){
		"the tombstone of another trace covers all rounds": func(f *fixture) { f.ledger.eraseTraces(tombstone.Link{}, [16]byte{2}) },
		"a rule change rewrites them": func(f *fixture) {
			f.ledger.extendRules(subject.KeyRule{Key: "device.id", Aliases: []string{"handset"}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithStore(t, Config{}, Options{}, func(t *testing.T, f *fixture) {
				set, err := f.manager.OpenSet("/shards", SetOptions{})
				require.NoError(t, err)
				shard := set.GetShard("1.rows.0")
				row := record.Row{Signal: record.Traces, TraceID: [16]byte{1}, Time: 1, Position: record.Position{Offset: 1}, Attributes: encodeAttributes("handset", "d-1")}
				for round := range logpos.Offset(2) {
					builder := build.NewBuilder()
					builder.Add([]record.Row{row})
					_, err := shard.BuildRun(context.Background(), builder, Range{After: round, Through: round + 1}, f.ledger.set.View().Stamp(), time.Now())
					require.NoError(t, err)
					shard.SetCommitted(Range{Through: round + 1}, false)
				}
				// One sweep applies all of these entries.
				require.NoError(t, set.scrubber.withLock(t.Context(), func() error {
					f.ledger.eraseTraces(tombstone.Link{FirstRound: 2, LastRound: 2, CommittedRound: 2}, row.TraceID)
					meetRows(f)
					return nil
				}))
				waitForBackgroundWork()
				segments, _ := shard.ListSegments()
				var rowCounts []int
				for _, info := range segments {
					rowCounts = append(rowCounts, int(info.RowCount))
				}
				if expected := []int{1, 0}; !slices.Equal(rowCounts, expected) {
					t.Errorf("the runs have %v rows, expected %v", rowCounts, expected)
				}
			})
		})
	}
}
