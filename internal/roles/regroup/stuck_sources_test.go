package regroup

import (
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestRoundsLeaveASourceThatCannotReadItsJoins(t *testing.T) {
	for seed := range uint64(nodeCount) {
		runWithCluster(t, seed, func(t *testing.T, c *testCluster) {
			c.prepareRound()
			stuck, blamed := c.nodes[seed], c.nodes[(seed+1)%nodeCount].id
			stuck.interceptTasks(func(name string, _ *task, _ bool) error {
				if name == "split" {
					return &failure{Message: "the owners cannot be read", Suspect: blamed, IsSilent: true}
				}
				return nil
			})
			flushed, err := c.term.flushPartitions(t.Context(), partitionCount, 0, flushTimeout)
			require.NoError(t, err)
			// The other partitions must have new rows, or a round without the stuck source would fail as a whole.
			for range 3 {
				c.logRandomBatches(30)
				_, err = c.term.flushPartitions(t.Context(), partitionCount, 0, flushTimeout)
				require.NoError(t, err)
				c.advanceTime(31 * time.Second)
				_, _ = c.term.runStep(t.Context())
			}
			for id := range cluster.PartitionID(partitionCount) {
				if frontier := c.Layout().GetFrontier(id); frontier < flushed[id] {
					t.Errorf("partition %d is regrouped through %d, expected at least %d", id, frontier, flushed[id])
				}
			}
		})
	}
}
