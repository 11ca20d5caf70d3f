package otel

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

func reserveQueueSpace(t *testing.T) error {
	if output, err := exec.CommandContext(t.Context(), "../../deploy/collector/reserve-queue-space").CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

func TestGatewayKeepsItsQueueAcrossARestartWithAFullDisk(t *testing.T) {
	t.Setenv("GATEWAY_START_BYTES", fmt.Sprint(400<<10))
	require.NoError(t, checkRestartWithFullDisk(t, func(configURIs ...string) func() {
		require.NoError(t, reserveQueueSpace(t))
		return runCollector(t, configURIs...)
	}))
}

// journal/gateway-restart-with-full-disk.md has the cause, which is in the Collector.
func TestCollectorWithoutAReserveKeepsItsQueueOnAFullDisk(t *testing.T) {
	violation := checkRestartWithFullDisk(t, func(configURIs ...string) func() { return runCollector(t, configURIs...) })
	require.ExpectFailure(t, "a Collector that starts on a full disk without reserve-queue-space loses acknowledged batches", violation)
}

func TestGatewayDoesNotStartWithoutFreeSpace(t *testing.T) {
	t.Setenv("GATEWAY_QUEUE_DIRECTORY", t.TempDir())
	t.Setenv("GATEWAY_START_BYTES", fmt.Sprint(int64(1)<<60))
	if err := reserveQueueSpace(t); err == nil || !strings.Contains(err.Error(), "a start could lose batches") {
		t.Errorf("the script returned %v, expected a refusal", err)
	}
}

// checkRestartWithFullDisk fills the disk of an offline gateway and restarts it. It fails if an acknowledged batch is lost.
func checkRestartWithFullDisk(t *testing.T, startGateway func(configURIs ...string) (stop func())) error {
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

	stop := startGateway(configURIs...)
	var acknowledgedCount int64
	for sendLog(backlogBody) {
		acknowledgedCount++
	}
	stop()
	startGateway(configURIs...)()

	require.NoError(t, os.Remove(reservePath))
	isOnline.Store(true)
	stop = startGateway(configURIs...)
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
	if count := deliveredCount.Load(); count < acknowledgedCount {
		return fmt.Errorf("%d batches are delivered, expected the %d that the gateway acknowledged", count, acknowledgedCount)
	}
	return nil
}
