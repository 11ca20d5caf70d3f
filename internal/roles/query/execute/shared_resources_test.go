package execute

import (
	"bytes"
	"context"
	"testing"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/query/expression"
)

func TestTraceCountsEachLargeResourceOnce(t *testing.T) {
	const rowCount, resourceBytes, schemaURLField = 102, 400 << 10, 3
	for resourceCount, fits := range map[int]bool{3: true, expression.MaxResultBytes/resourceBytes + 2: false} {
		runCluster(t, 1, func(c *testCluster) {
			rows, traceID := c.generateRows(0, rowCount)[:rowCount], [16]byte{1}
			resources := map[record.Position][]byte{}
			for index := range rows {
				row := &rows[index]
				row.Signal, row.TraceID, row.Rest, row.Resource = record.Traces, traceID, nil, rows[index%resourceCount].Resource
				if index < resourceCount {
					row.Resource = wire.AppendBytes(nil, schemaURLField, append(bytes.Repeat([]byte("x"), resourceBytes), 'A'+byte(index)))
				}
				resources[row.Position] = row.Resource
			}
			c.storeRows(0, rows, 2)
			spans, err := c.engine.GetTraces(context.Background(), c.getView(), [][16]byte{traceID})
			if !fits {
				if !status.Is(err, status.LimitExceeded) {
					t.Errorf("GetTraces() with %d resources = %v, expected code limit_exceeded", resourceCount, err)
				}
				return
			}
			groupCount := 0
			for index, span := range spans {
				if !bytes.Equal(span.Resource, resources[span.Position]) {
					t.Errorf("span %v has another resource, or is a duplicate", span.Position)
				}
				if delete(resources, span.Position); index == 0 || !bytes.Equal(span.Resource, spans[index-1].Resource) {
					groupCount++
				}
			}
			if err != nil || len(spans) != len(rows) || groupCount != resourceCount {
				t.Errorf("GetTraces() = %d spans in %d groups and %v, expected %d in %d", len(spans), groupCount, err, len(rows), resourceCount)
			}
		})
	}
}
