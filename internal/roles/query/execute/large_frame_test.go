package execute

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestScanOffsetsVisitsOneLargeRecordAtATime(t *testing.T) {
	const partitionCount = 3
	runCluster(t, partitionCount, func(c *testCluster) {
		for id := range cluster.PartitionID(partitionCount) {
			rows := c.generateRows(id, 1)[:1]
			rows[0].Signal, rows[0].Name = record.Traces, bytes.Repeat([]byte(" "), LargeFrameBytes+1)
			c.storeRows(id, rows, 2)
		}
		plan, err := c.engine.PlanScan(context.Background(), c.getView(), query.OffsetScanRequest{Query: query.Query{Signal: record.Traces}, Offsets: c.offsets})
		require.NoError(t, err)
		var visitCount, rowCount atomic.Int32
		require.NoError(t, c.engine.ScanOffsets(context.Background(), plan, func(string, error) {}, func(rows []record.Row, _ layout.Round) error {
			if count := visitCount.Add(1); count > 1 {
				t.Errorf("%d large records are in memory, expected 1", count)
			}
			// The other calls wait for longer than any timeout of a node.
			time.Sleep(query.Timeout)
			visitCount.Add(-1)
			rowCount.Add(int32(len(rows)))
			return nil
		}))
		if rowCount.Load() != partitionCount {
			t.Errorf("row count = %d, expected %d", rowCount.Load(), partitionCount)
		}
	})
}
