package shard

import (
	"slices"
	"testing"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/catalog"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestSalvagedRoundHasOnlyLastCopiesOnEveryHolder(t *testing.T) {
	for name, isCorrupt := range map[string]bool{"a holder misses the request": false, "a holder has a corrupt run": true} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *testCluster) {
				c.runAttempt()
				salvage := layout.Salvage{Window: rowShard.Window, Round: c.layout.Attempt, Lost: map[cluster.PartitionID]layout.LostOffsets{1: {}}}
				request, second := &catalog.SalvageRequest{Salvage: salvage, Shards: []layout.ShardID{rowShard}}, c.nodes[2]
				response, err := c.nodes[1].salvageRuns(t.Context(), 0, request)
				require.NoError(t, err)
				if isCorrupt {
					second.damageFile(0, 30)
				} else {
					second.crash()
				}
				c.changeLayout(func(l *layout.Layout, _ *layout.Window) { l.Salvages = []layout.Salvage{salvage} })
				c.commitAttempt()
				second.start(c.layout)
				finishBackgroundWork()

				rowCount := len(c.committed[rowShard])
				c.committed[rowShard] = slices.DeleteFunc(c.committed[rowShard], func(row record.Row) bool { return row.Position.Partition != 1 })
				if expected := len(c.committed[rowShard]); expected == 0 || expected == rowCount || response.RowCounts[0] != int64(expected) {
					t.Fatalf("RowCounts = %v, expected %d of %d rows", response.RowCounts, expected, rowCount)
				}
				c.nodes[1].requireRows(rowShard, 1)
				second.requireRows(rowShard, 1)
			})
		})
	}
}
