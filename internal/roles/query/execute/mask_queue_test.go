package execute

import (
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// runWithUnsweptBurst runs test on one partition, of which many pages have erased rows. requireCount may run on any goroutine.
func runWithUnsweptBurst(t *testing.T, test func(c *testCluster, requireCount func() error)) {
	runCluster(t, 1, func(c *testCluster) {
		c.addSegment(0, 200)
		time.Sleep(time.Minute)
		c.stallsScrubs.Store(true)
		defer c.stallsScrubs.Store(false)
		for range 200 {
			c.erase(c.findRiderID(), coordinatorID, firstStorageID, firstStorageID+1)
		}
		expected := uint64(len(c.selectRows(record.Traces, nil)))
		test(c, func() error {
			counted, err := c.engine.Count(c.t.Context(), c.getView(), query.CountRequest{Query: query.Query{Signal: record.Traces}})
			if err == nil && counted.Count != expected {
				t.Errorf("Count() = %d, expected %d", counted.Count, expected)
			}
			return err
		})
	})
}

func TestCountsOfABurstWaitForTheMaskPassOfTheirCopy(t *testing.T) {
	runWithUnsweptBurst(t, func(c *testCluster, requireCount func() error) {
		workers := c.nodes[firstStorageID].server.workers
		slot := workers.getMaskSlot(partitionCopy{})
		<-slot
		var counts errgroup.Group
		for range 4 {
			counts.Go(requireCount)
		}
		time.Sleep(time.Second)
		if pageCount := int(readCounter(c.t, c.nodes[firstStorageID].server.pageCount)); pageCount != 0 || len(workers.shortScans) != maxShortScanCount {
			t.Errorf("the counts have read %d pages and hold %d admissions during another pass, expected none", pageCount, maxShortScanCount-len(workers.shortScans))
		}
		slot <- struct{}{}
		require.NoError(t, counts.Wait())
	})
}
