package test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// A resumed node reads an attempt that has timed out together with its retry.
func TestRetryOfALogLineAtAPausedNodeIsStoredOnce(t *testing.T) {
	t.Parallel()
	const lineCount = 10
	// A storage node leads no partition, so its pause causes no election.
	node := harness.StartCluster(t, harness.Options{StorageNodeCount: 2, PartitionCount: 1}).Nodes[3]
	// A line of a whole millisecond would be stored at every arrival.
	eventTime := time.Now().Truncate(time.Millisecond).Add(time.Microsecond).UnixNano()
	sendLine := func(index int) net.Conn {
		body := fmt.Sprintf(`{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"timeUnixNano":"%d","severityNumber":%d}]}]}]}`, eventTime, 1+index)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, node.HTTPURL+"/v1/logs", strings.NewReader(body))
		require.NoError(t, err)
		// Chunked bodies take another server.
		if request.Header.Set("Content-Type", "application/json"); index%2 == 0 {
			request.ContentLength = -1
		}
		connection, err := net.Dial("tcp", request.Host)
		require.NoError(t, err)
		require.NoError(t, request.Write(connection))
		return connection
	}
	node.Pause()
	var retries [lineCount]net.Conn
	for index := range retries {
		require.NoError(t, sendLine(index).Close())
		retries[index] = sendLine(index)
	}
	node.Resume()
	for index, retry := range retries {
		harness.WaitUntil(t, "the line is acknowledged", func() error {
			response, err := http.ReadResponse(bufio.NewReader(retry), nil)
			require.NoError(t, err)
			require.NoError(t, errors.Join(response.Body.Close(), retry.Close()))
			if response.StatusCode == http.StatusOK {
				return nil
			}
			time.Sleep(time.Second) // An exporter waits that long.
			retry = sendLine(index)
			return fmt.Errorf("the status is %d", response.StatusCode)
		})
	}
	count := func(signal string) int {
		return int(harness.Retry(t, func(ctx context.Context) (*client.CountResponse, error) {
			return node.Client.Count(ctx, client.CountRequest{QueryRequest: client.QueryRequest{Selection: client.Selection{Signal: signal}}})
		}).Count)
	}
	sendBatch(t, node, newBatch(t, "last", client.SignalTraces, "r-1"))
	harness.WaitUntil(t, "the last batch is queryable", func() error {
		if count("traces") == 0 {
			return errors.New("the count is 0")
		}
		return nil
	})
	if actual := count("logs"); actual != lineCount {
		t.Errorf("%d lines are stored, expected %d", actual, lineCount)
	}
}
