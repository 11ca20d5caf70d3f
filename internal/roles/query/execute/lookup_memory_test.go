package execute

import (
	"bytes"
	"context"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestLookupsPassAnExhaustedMemoryBudget(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		// The trace with the first byte N has N times 200 KB.
		rows := c.generateRows(0, 40)[:11]
		for index := range rows {
			rows[index].Signal, rows[index].TraceID = record.Traces, [16]byte{10}
			rows[index].Name = bytes.Repeat([]byte("x"), 200_000)
		}
		rows[0].TraceID = [16]byte{1}
		c.storeRows(0, rows, 2)
		requireTrace := func(spanCount int) {
			spans, err := c.engine.GetTraces(context.Background(), c.getView(), [][16]byte{{byte(spanCount)}})
			if require.NoError(t, err); len(spans) != spanCount {
				t.Fatalf("span count = %d, expected %d", len(spans), spanCount)
			}
		}
		c.engine.memory.availableBytes, c.engine.memory.exceededBy = 0, new(reservation)
		requireTrace(10)
		c.engine.memory.availableBytes = -responseBudgetBytes
		requireTrace(1)
	})
}
