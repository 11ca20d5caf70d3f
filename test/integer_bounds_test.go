package test

import (
	"context"
	"fmt"
	"testing"

	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

func TestCountReturnsExactBoundsOfLargeIntegers(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	entry := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\n"}).Nodes[0]
	values := []int64{1799565225135000001, 1799565225135000050, 1799565225135000099}
	for _, value := range values {
		logs := plog.NewLogs()
		logs.ResourceLogs().AppendEmpty().ScopeLogs().AppendEmpty().LogRecords().AppendEmpty().Attributes().PutInt("enqueued_at_ns", value)
		encoded, err := new(plog.ProtoMarshaler).MarshalLogs(logs)
		require.NoError(t, err)
		sendBatch(t, entry, client.Batch{ID: fmt.Sprint(value), Signal: client.SignalLogs, Body: encoded})
	}
	checkCount := func() error {
		if count := countSelection(t, entry, client.Selection{Signal: "logs"}); count != len(values) {
			return fmt.Errorf("count = %d, expected %d", count, len(values))
		}
		return nil
	}
	harness.WaitUntil(t, "all records are queryable", checkCount)
	statistics := harness.Retry(t, func(ctx context.Context) (*client.CountResponse, error) {
		return entry.Client.Count(ctx, client.CountRequest{QueryRequest: client.QueryRequest{Selection: client.Selection{Signal: "logs"}}, Measure: "enqueued_at_ns"})
	}).Groups[0].Statistics
	if statistics.MinInteger != values[0] || statistics.MaxInteger != values[2] || statistics.Min != float64(values[0]) || statistics.Count != 3 {
		t.Errorf("the statistics are %+v, expected those of %v", statistics, values)
	}
}
