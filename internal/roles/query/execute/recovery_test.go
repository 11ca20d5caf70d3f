package execute

import (
	"context"
	"testing"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/roles/query"
)

func TestSpillDoesNotReplaceStorageBeforeALogRecovery(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		c.addSegments(1, 2)
		c.addSegments(1, 1)
		// Only one storage replica has this segment: the log is recovered from a replica that lacks it.
		spill := c.nodes[leaderID].spills[0]
		c.nodes[leaderID].spills[0] = c.openStore(leaderID, 1)
		c.addSegments(1, 1)
		c.nodes[leaderID].spills[0] = spill
		c.offsets[0] = partitionrpc.ComputeOffset(1, logpos.Index(c.offsets[0]))
		c.setLagging(true)

		c.storeRows(0, nil, 0)
		if _, err := c.engine.Count(context.Background(), c.getView(), query.CountRequest{Query: query.Query{Signal: record.Traces}}); !status.Is(err, status.Unavailable) {
			t.Fatalf("Count = %v before a storage replica has passed the recovery, expected status.Unavailable", err)
		}

		c.addSegments(1, 1)
		c.addSegments(1, 0)
		c.checkAllSpans()
	})
}
