package erasure_test

import (
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/records/record"
)

func TestRowCountsOnceAcrossAnElection(t *testing.T) {
	var totalCount uint64
	runCluster(t, controllerCount+1, func(_ *testing.T, c *testCluster) {
		other := c.nodes[controllerCount]
		other.holdBack(cluster.ConsumerReader, watermark.Stamp{})
		var erasures []*client.Erasure
		for _, value := range []string{"r-1", "r-2"} {
			erasures = append(erasures, other.erase("user.id", value))
			other.tombstones.Removals().Add(other.findTombstone("user.id", value), 0, record.Position{Offset: 1})
		}
		other.holdBack(cluster.ConsumerReader, watermark.Stamp{Sequence: logpos.Sequence(erasures[0].Sequence)})
		other.waitForCompletion(erasures[0])
		leaderIndex := c.findLeaderIndex()
		c.startNode(leaderIndex, c.crashNode(leaderIndex), "/data")
		other.setAdjustment(nil)
		for _, erasure := range erasures {
			if count := other.waitForCompletion(erasure).RemovedRecordCount; count != nil {
				totalCount += *count
			}
		}
	})
	if totalCount != 1 {
		t.Errorf("the erasures count %d records, expected 1", totalCount)
	}
}
