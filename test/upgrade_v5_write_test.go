package test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// sendTextTraceLog sends a log record that names nobody, and has the ID of trace only in its body.
func sendTextTraceLog(t *testing.T, node *harness.Node, trace string) {
	t.Helper()
	var traceID pcommon.TraceID
	copy(traceID[:], trace)
	logs := plog.NewLogs()
	logRecord := logs.ResourceLogs().AppendEmpty().ScopeLogs().AppendEmpty().LogRecords().AppendEmpty()
	logRecord.Body().SetStr(fmt.Sprintf(`{"trace_id":%q,"address":"Storgata 1"}`, traceID))
	logRecord.Attributes().PutStr("label", trace)
	encoded, err := new(plog.ProtoMarshaler).MarshalLogs(logs)
	require.NoError(t, err)
	sendBatch(t, node, client.Batch{ID: trace, Signal: client.SignalLogs, Body: encoded})
}

// sendSplitRequest sends splitRecordCount log records as a gateway does, and returns the headers of the response.
func sendSplitRequest(t *testing.T, node *harness.Node) http.Header {
	t.Helper()
	logs := plog.NewLogs()
	resource := logs.ResourceLogs().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", splitService)
	records := resource.ScopeLogs().AppendEmpty().LogRecords()
	for range splitRecordCount {
		records.AppendEmpty()
	}
	encoded, err := new(plog.ProtoMarshaler).MarshalLogs(logs)
	require.NoError(t, err)
	return harness.Retry(t, func(ctx context.Context) (http.Header, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, node.HTTPURL+"/v1/logs", bytes.NewReader(encoded))
		require.NoError(t, err)
		request.Header = http.Header{"Content-Type": {"application/x-protobuf"}, "Tombline-Split-Oversized": {"true"}}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return nil, fmt.Errorf("status = %d, expected 200", response.StatusCode)
		}
		return response.Header, nil
	})
}
