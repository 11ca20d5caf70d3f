// Package test holds the multi-process tests. They use only the binaries and the public API.
// A test that mostly waits runs in parallel with others; one that loads the CPU calls harness.MarkCPUBound.
package test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

var allSignals = []client.Signal{client.SignalTraces, client.SignalLogs, client.SignalMetrics}

// newBatch returns a batch with one record for each of userIDs. Its bytes depend on its arguments only.
func newBatch(t *testing.T, ingestID string, signal client.Signal, userIDs ...string) client.Batch {
	t.Helper()
	traces, logs, metrics := ptrace.NewTraces(), plog.NewLogs(), pmetric.NewMetrics()
	spans := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	logRecords := logs.ResourceLogs().AppendEmpty().ScopeLogs().AppendEmpty().LogRecords()
	metric := metrics.ResourceMetrics().AppendEmpty().ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
	metric.SetName("trip.distance")
	points := metric.SetEmptyGauge().DataPoints()
	for index, userID := range userIDs {
		timestamp := pcommon.NewTimestampFromTime(time.Date(2027, 1, 7, 10, 0, index, 0, time.UTC))
		span, logRecord, point := spans.AppendEmpty(), logRecords.AppendEmpty(), points.AppendEmpty()
		span.SetTraceID(pcommon.TraceID{1})
		span.SetSpanID(pcommon.SpanID{1, byte(index)})
		span.SetStartTimestamp(timestamp)
		span.SetEndTimestamp(timestamp + 1000)
		logRecord.SetTimestamp(timestamp)
		point.SetTimestamp(timestamp)
		point.SetIntValue(int64(index))
		for _, attributes := range []pcommon.Map{span.Attributes(), logRecord.Attributes(), point.Attributes()} {
			attributes.PutStr("user.id", userID)
			attributes.PutStr("batch", ingestID)
		}
	}
	batch := client.Batch{ID: ingestID, Signal: signal}
	var err error
	switch signal {
	case client.SignalTraces:
		batch.Body, err = (&ptrace.ProtoMarshaler{}).MarshalTraces(traces)
	case client.SignalLogs:
		batch.Body, err = (&plog.ProtoMarshaler{}).MarshalLogs(logs)
	default:
		batch.Body, err = (&pmetric.ProtoMarshaler{}).MarshalMetrics(metrics)
	}
	if err != nil {
		t.Fatal(err)
	}
	return batch
}

func sendBatch(t *testing.T, node *harness.Node, batch client.Batch) client.Ack {
	t.Helper()
	ack, err := node.Send(batch)
	if err != nil {
		t.Fatalf("send batch %q through %s: %v", batch.ID, node.Name, err)
	}
	return ack
}

func countRecords(t *testing.T, node *harness.Node, signal client.Signal, key, value string) int {
	t.Helper()
	return countSelection(t, node, client.Selection{Signal: string(signal), Filters: []client.Filter{{Key: key, Op: "eq", Value: value}}})
}

func countSelection(t *testing.T, node *harness.Node, selection client.Selection) int {
	t.Helper()
	return int(harness.Retry(t, func(ctx context.Context) (*client.CountResponse, error) {
		return node.Client.Count(ctx, client.CountRequest{QueryRequest: client.QueryRequest{Selection: selection}})
	}).Count)
}

// waitForCount waits until at least expectedCount records have key=value, and fails if there are more.
func waitForCount(t *testing.T, node *harness.Node, signal client.Signal, key, value string, expectedCount int) {
	t.Helper()
	harness.WaitUntil(t, "the records are queryable", func() error {
		count := countRecords(t, node, signal, key, value)
		if count == expectedCount {
			return nil
		}
		err := fmt.Errorf("%s counts %d records of %s with %s=%s, expected %d", node.Name, count, signal, key, value, expectedCount)
		if count > expectedCount {
			t.Fatal(err)
		}
		return err
	})
}

func fileErasure(t *testing.T, node *harness.Node, userID string) string {
	t.Helper()
	request := client.ErasureRequest{Subjects: []client.Subject{{Key: "user.id", Value: userID}}, IdempotencyKey: "erase-" + userID}
	return harness.Retry(t, func(ctx context.Context) (*client.Erasure, error) { return node.Client.FileErasure(ctx, request) }).ID
}

func getErasure(t *testing.T, node *harness.Node, erasureID string) *client.Erasure {
	t.Helper()
	return harness.Retry(t, func(ctx context.Context) (*client.Erasure, error) { return node.Client.GetErasure(ctx, erasureID) })
}

func waitUntilErased(t *testing.T, node *harness.Node, erasureID string) {
	t.Helper()
	harness.WaitUntil(t, "the erasure is completed", func() error {
		if erasure := getErasure(t, node, erasureID); erasure.State != client.ErasureCompleted {
			return fmt.Errorf("erasure is %s: %s", erasure.State, erasure.Reason)
		}
		return nil
	})
}
