package test

import (
	"context"
	"fmt"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// sendTraceBodies sends one batch of service with a log record of trace for each of bodies.
func sendTraceBodies(t *testing.T, entry *harness.Node, service string, trace byte, bodies ...string) {
	logs := plog.NewLogs()
	resourceLogs := logs.ResourceLogs().AppendEmpty()
	resourceLogs.Resource().Attributes().PutStr("service.name", service)
	records := resourceLogs.ScopeLogs().AppendEmpty().LogRecords()
	for _, body := range bodies {
		logRecord := records.AppendEmpty()
		logRecord.SetTraceID(pcommon.TraceID{trace, 1})
		logRecord.Body().SetStr(body)
	}
	encoded, err := new(plog.ProtoMarshaler).MarshalLogs(logs)
	require.NoError(t, err)
	sendBatch(t, entry, client.Batch{ID: fmt.Sprint(trace, "-", len(bodies)), Signal: client.SignalLogs, Body: encoded})
}

func TestDryRunCountsTheRecordsOfARoundThatPrecedesAVetoOrANinthRider(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Parallel()
	entry := harness.StartCluster(t, harness.Options{Config: "cut_interval: 100ms\nregroup_interval: 30s\n"}).Nodes[0]
	sendTraceBodies(t, entry, "trips", 1, "charged user_48213007", "route", "route")
	sendTraceBodies(t, entry, "trips", 2, "user.id=48213008", "route", "route", "user.id=59990020")
	regroupRecords(t, entry)
	sendTraceBodies(t, entry, "trips", 1, "user.id=59990020", "later route")
	riders := []string{"later route"}
	for index := range link.MaxValueCount {
		riders = append(riders, fmt.Sprint("user.id=", 59990030+index))
	}
	sendTraceBodies(t, entry, "trips", 2, riders...)

	sendFile := func(isDryRun bool) []client.ErasureFileRow {
		return harness.Retry(t, func(ctx context.Context) (*client.ErasureFileResponse, error) {
			return entry.Client.EraseFile(ctx, client.ErasureFileRequest{Content: []byte("user.id\n48213007\n48213008"), DryRun: isDryRun, CountMatches: isDryRun})
		}).Rows
	}
	dryRun := sendFile(true)
	for index, row := range sendFile(false) {
		if predicted := dryRun[index]; *predicted.LinkedCount != 2 || predicted.LinkedCountIsLowerBound {
			t.Errorf("linked_count of row %d = %d, a lower bound: %t, expected exactly 2", index, *predicted.LinkedCount, predicted.LinkedCountIsLowerBound)
		}
		waitUntilErased(t, entry, row.ID)
	}
	remaining := harness.Retry(t, func(ctx context.Context) (*client.CountResponse, error) {
		var request client.CountRequest
		request.Signal = "logs"
		return entry.Client.Count(ctx, request)
	})
	if expected := 3 + len(riders); int(remaining.Count) != expected {
		t.Errorf("count = %d after the erasures, expected %d", remaining.Count, expected)
	}
}
