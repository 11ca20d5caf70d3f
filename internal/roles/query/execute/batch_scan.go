package execute

import (
	"context"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/plan"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// ScanBatch streams to visit, exactly once, the rows of query that are from the log entries in (after, through] of
// partition, or fails. They must be flushed. visit owns the rows and is called concurrently.
func (e *Engine) ScanBatch(ctx context.Context, view *tombstone.View, selected query.Query, partition cluster.PartitionID, after, through logpos.Offset, visit func([]record.Row) error) error {
	task, err := plan.NewTask(plan.OperationStream, view, selected)
	if err != nil {
		return err
	}
	_, err = e.coordinate(ctx, task, 0, func(ctx context.Context, pinned *layout.Layout, _ []fanout.Target) (fanout.Report, error) {
		stream := e.newStream(task, func(rows []record.Row, _ layout.Round) error { return visit(rows) })
		return e.coordinator.RunStream(ctx, stream, pinned, []fanout.Target{fanout.NewOffsetTarget(partition, after, through)})
	})
	return err
}
