package test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

func TestManySlowReadersLeaveMemoryForOtherQueries(t *testing.T) {
	t.Parallel()
	const recordCount, maxReaderCount = 60, 200
	node := harness.StartCluster(t, harness.Options{PartitionCount: 3}).Nodes[0]
	// JSON needs 6 bytes for each of these characters, so a page of 1.8 MB exceeds the buffers of a socket.
	logs := newLogs(recordCount, nil)
	for _, logRecord := range logs.ResourceLogs().At(0).ScopeLogs().At(0).LogRecords().All() {
		logRecord.Body().SetStr(strings.Repeat("\x01", 30_000))
	}
	body, err := new(plog.ProtoMarshaler).MarshalLogs(logs)
	require.NoError(t, err)
	_, err = node.Send(client.Batch{Signal: client.SignalLogs, Body: body})
	require.NoError(t, err)
	readPage := func() error {
		page, err := node.Client.Query(context.Background(), client.QueryRequest{Selection: client.Selection{Signal: "logs"}})
		if err == nil && len(page.Records) != recordCount {
			err = fmt.Errorf("%d records, expected %d", len(page.Records), recordCount)
		}
		return err
	}
	harness.WaitUntil(t, "the records are queryable", readPage)
	var unread []io.Reader
	for isRefused := false; !isRefused; {
		if len(unread) == maxReaderCount {
			t.Fatalf("%d unread pages have not used up the query memory", maxReaderCount)
		}
		response, err := http.Post(node.HTTPURL+"/api/v1/query", "application/json", strings.NewReader(`{"signal":"logs"}`))
		require.NoError(t, err)
		defer response.Body.Close()
		if response.StatusCode == http.StatusOK {
			unread = append(unread, response.Body)
			continue
		}
		message, err := io.ReadAll(response.Body)
		if isRefused = strings.Contains(string(message), "memory"); err != nil || response.StatusCode != http.StatusServiceUnavailable {
			t.Fatalf("the query got %d, %s and %v, expected 200 or 503", response.StatusCode, message, err)
		}
	}
	harness.WaitUntil(t, "a query succeeds beside the slow readers", readPage)
	if _, err := io.Copy(io.Discard, unread[0]); err != nil {
		t.Errorf("the oldest slow reader got %v, expected its whole page", err)
	}
}
