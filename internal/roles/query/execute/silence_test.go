package execute

import (
	"context"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query"
)

func TestReadWaitsForStalledReplicas(t *testing.T) {
	runCluster(t, 4, func(c *testCluster) {
		c.addSegments(1, 2)
		// The second stall shows that the first has not used up the wait.
		for range 2 {
			for _, id := range c.clusterMap.Partitions[1].ListStorageNodes() {
				c.nodes[id].host.Pause()
				time.AfterFunc(13*time.Second, c.nodes[id].host.Resume)
			}
			result, err := c.engine.Count(context.Background(), c.getView(), query.CountRequest{Query: query.Query{Signal: record.Traces}})
			if expectedCount := len(c.selectRows(record.Traces, func(*storedRow) bool { return true })); err != nil || result.Count != uint64(expectedCount) {
				t.Errorf("Count() = %+v, %v, expected %d", result, err, expectedCount)
			}
			time.Sleep(13 * time.Second)
		}
	})
}
