package otel

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// journal/gateway-restart-with-full-disk.md has the cause, which is in the Collector.
func TestGatewayKeepsItsQueueAcrossARestartWithAFullDisk(t *testing.T) {
	queueDirectory := t.TempDir()
	if err := syscall.Mount("tmpfs", queueDirectory, "tmpfs", 0, "size=8m"); errors.Is(err, os.ErrPermission) {
		t.Skipf("mount a tmpfs: %v", err)
	} else {
		require.NoError(t, err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(queueDirectory, 0)) })
	// The file reserves the space that becomes free after the restart.
	reservePath := filepath.Join(queueDirectory, "reserve")
	require.NoError(t, os.WriteFile(reservePath, make([]byte, 6<<20), 0o600))

	backlogBody := strings.Repeat("x", 16<<10)
	var isOnline, hasFinalBatch atomic.Bool
	var deliveredCount atomic.Int64
	upstream := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch body, err := io.ReadAll(r.Body); {
		case err != nil || !isOnline.Load():
			w.WriteHeader(http.StatusServiceUnavailable)
		case strings.Contains(string(body), "final batch"):
			hasFinalBatch.Store(true)
		case strings.Contains(string(body), backlogBody): // The Collector sends an empty request for each lost batch.
			deliveredCount.Add(1)
		}
	}))
	t.Cleanup(upstream.Close)
	port := harness.ReservePorts(t, 2)
	address := fmt.Sprint("127.0.0.1:", port)
	for name, value := range map[string]string{
		"TOMBLINE_URL": upstream.URL, "TOMBLINE_TOKEN": "token",
		"GATEWAY_HTTP_ADDRESS": address, "GATEWAY_GRPC_ADDRESS": fmt.Sprint("127.0.0.1:", port+1), "GATEWAY_QUEUE_DIRECTORY": queueDirectory,
	} {
		t.Setenv(name, value)
	}
	configURIs := []string{gatewayConfigURI, gatewayOverridesURI, `yaml:{exporters: {otlp_http: {compression: none, tls: {ca_file: ""}}}}`}
	sendLog := func(body string) (isAcknowledged bool) {
		request := fmt.Sprintf(`{"resourceLogs": [{"scopeLogs": [{"logRecords": [{"body": {"stringValue": %q}}]}]}]}`, body)
		response, err := http.Post("http://"+address+"/v1/logs", "application/json", strings.NewReader(request))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode == http.StatusOK
	}

	stop := runCollector(t, configURIs...)
	var acknowledgedCount int64
	for sendLog(backlogBody) {
		acknowledgedCount++
	}
	stop()
	runCollector(t, configURIs...)()

	require.NoError(t, os.Remove(reservePath))
	isOnline.Store(true)
	stop = runCollector(t, configURIs...)
	if !sendLog("final batch") {
		t.Fatal("the gateway refuses a batch although its disk has space")
	}
	harness.WaitUntil(t, "the queue is drained", func() error {
		if !hasFinalBatch.Load() {
			return errors.New("the final batch has not arrived")
		}
		return nil
	})
	stop() // It waits for the uploads in flight.
	var violation error
	if count := deliveredCount.Load(); count < acknowledgedCount {
		violation = fmt.Errorf("%d batches are delivered, expected the %d that the gateway acknowledged", count, acknowledgedCount)
	}
	require.ExpectFailure(t, "a gateway that restarts with a full disk loses acknowledged batches", violation)
}
