package execute

import (
	"testing"

	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// The first read under each layout finds no list in the caches, and the second one does.
func TestAbbreviatedShardListsFollowTheLayout(t *testing.T) {
	runCluster(t, 2, func(c *testCluster) {
		var expected uint64
		for step, shardCount := range []int{2100, 4} {
			c.addSingleCopyWindows(1, shardCount, func(window *layout.Window) [][]record.Row { return c.generateRiderRows(window, 3) })
			expected += uint64(shardCount) + 3
			if request := (fanout.Request{Targets: c.engine.coordinator.ListRowShards(new(c.layout))}); request.Abbreviate().OmittedShards == nil {
				c.t.Fatal("no list of shards is long enough to be abbreviated")
			}
			for _, maxDirectNodeCount := range []int{1, 1, 2} {
				c.engine.coordinator.MaxDirectNodeCount = maxDirectNodeCount
				counted, err := c.engine.Count(c.t.Context(), c.getView(), query.CountRequest{Query: query.Query{Signal: record.Traces}})
				require.NoError(c.t, err)
				if counted.Count != expected {
					c.t.Errorf("layout %d has a count of %d spans, expected %d", step, counted.Count, expected)
				}
			}
		}
	})
}
