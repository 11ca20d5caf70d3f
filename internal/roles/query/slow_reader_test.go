package query

import (
	"bytes"
	"context"
	"testing"

	"github.com/torvik/tombline/internal/records/record"
)

func TestUnsentLargePageLeavesMemoryForOtherQueries(t *testing.T) {
	// The value is the number of rows of 1 MB that the other queries return.
	for isEncodedByRow, otherLimit := range map[bool]int{true: 30, false: 8} {
		runCluster(t, 1, func(c *testCluster) {
			rows := c.generateRows(0, 100)[:30]
			for index := range rows {
				rows[index].Signal, rows[index].Name = record.Traces, bytes.Repeat([]byte("x"), 1_000_000)
			}
			c.storeRows(0, rows, 2)
			search := func(ctx context.Context, query Query, limit int) {
				if result, err := c.engine.Search(WithMemoryOwner(ctx), c.getView(), SearchRequest{Query: query, Limit: limit}); err != nil || len(result.Rows) != limit {
					t.Fatalf("a search for %d rows returned the error %v, or fewer rows", limit, err)
				}
			}
			slowClient, disconnect := context.WithCancel(context.Background())
			defer disconnect()
			search(slowClient, Query{Signal: record.Traces, IsEncodedByRow: isEncodedByRow}, len(rows))
			search(context.Background(), Query{Signal: record.Traces}, otherLimit)
		})
	}
}
