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

func TestGatewayKeepsItsQueueAcrossARestartWithAFullDisk(t *testing.T) {
	require.NoError(t, checkRestartWithFullDisk(t, func(configURIs ...string) func() {
		require.NoError(t, reserveQueueSpace(t))
		return runCollector(t, configURIs...)
	}))
}

// This is why the queue needs a volume of its own. journal/bugs/gateway-restart-with-full-disk.md has the cause, which is in the Collector.
func TestCollectorLosesBatchesIfOtherFilesFillItsDisk(t *testing.T) {
	require.ExpectFailure(t, "other files fill the disk of a gateway",
		checkRestartWithFullDisk(t, func(configURIs ...string) func() { return runCollector(t, configURIs...) }))
}

func TestGatewayDoesNotStartOnTheRootVolume(t *testing.T) {
	queueDirectory := t.TempDir()
	var root, queue syscall.Stat_t
	require.NoError(t, errors.Join(syscall.Stat("/", &root), syscall.Stat(queueDirectory, &queue)))
	if root.Dev != queue.Dev {
		t.Skip("the temporary directory is not on the root volume")
	}
	t.Setenv("GATEWAY_QUEUE_DIRECTORY", queueDirectory)
	t.Setenv("GATEWAY_START_BYTES", "1024")
	if err := reserveQueueSpace(t); err == nil || !strings.Contains(err.Error(), "expected a volume of its own") {
		t.Errorf("the script returned %v, expected a refusal", err)
	}
}

// The device of such a volume differs from that of /, also in a container that gets a directory of the root volume of its host.
func TestGatewayDoesNotStartOnAVolumeWithOtherWriters(t *testing.T) {
	t.Setenv("GATEWAY_START_BYTES", "1024")
	volume, boundDirectory := mountQueueDisk(t, 1<<20), t.TempDir()
	paths, err := filepath.Glob(filepath.Join(volume, "*"))
	require.NoError(t, errors.Join(err, os.Chmod(volume, 0o755)))
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	queueDirectory, otherPath := filepath.Join(volume, "the queue"), filepath.Join(volume, "other.log")
	requireRefusal := func(description string) {
		if err := reserveQueueSpace(t); err == nil || !strings.Contains(err.Error(), "expected a volume of its own") {
			t.Errorf("with %s the script returned %v, expected a refusal", description, err)
		}
	}
	t.Setenv("GATEWAY_QUEUE_DIRECTORY", queueDirectory)
	require.NoError(t, errors.Join(reserveQueueSpace(t), os.WriteFile(otherPath, nil, 0o600)))
	requireRefusal("another file")
	require.NoError(t, errors.Join(os.Remove(otherPath), os.Chmod(volume, 0o777)))
	requireRefusal("a directory that any user can write")
	require.NoError(t, syscall.Mount(queueDirectory, boundDirectory, "", syscall.MS_BIND, ""))
	defer func() { require.NoError(t, syscall.Unmount(boundDirectory, 0)) }()
	t.Setenv("GATEWAY_QUEUE_DIRECTORY", boundDirectory)
	requireRefusal("a bind mount of a subdirectory of that volume")
	require.NoError(t, errors.Join(os.Chmod(volume, 0o755), os.WriteFile(otherPath, nil, 0o600)))
	requireRefusal("a bind mount beside another file")
	require.NoError(t, os.Remove(otherPath))
	if err := reserveQueueSpace(t); err != nil {
		t.Errorf("with a bind mount of a subdirectory of a dedicated volume the script returned %v, expected success", err)
	}
	// A container sees nothing else of the volume.
	require.NoError(t, syscall.Mount("tmpfs", volume, "tmpfs", 0, "size=64k,mode=755"))
	defer func() { require.NoError(t, syscall.Unmount(volume, 0)) }()
	requireRefusal("a bind mount of a subdirectory of a hidden volume")
}

// sudo -u keeps the working directory, such as the home of root.
func TestGatewayStartsInAnUnreadableWorkingDirectory(t *testing.T) {
	t.Setenv("GATEWAY_START_BYTES", "1024")
	mountQueueDisk(t, 1<<20)
	script, err := filepath.Abs("../../deploy/collector/reserve-queue-space")
	// Without its capabilities, root is subject to the mode of the directory.
	command := exec.CommandContext(t.Context(), "setpriv", "--bounding-set=-all", "--inh-caps=-all", script)
	command.Dir = t.TempDir()
	require.NoError(t, errors.Join(err, os.Chmod(command.Dir, 0)))
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("the script returned %v, expected success: %s", err, output)
	}
}

func TestGatewayDoesNotStartWithoutFreeSpace(t *testing.T) {
	t.Setenv("GATEWAY_QUEUE_DIRECTORY", t.TempDir())
	t.Setenv("GATEWAY_START_BYTES", fmt.Sprint(int64(1)<<60))
	t.Setenv("GATEWAY_ALLOW_SHARED_VOLUME", "true")
	if err := reserveQueueSpace(t); err == nil || !strings.Contains(err.Error(), "a start could lose batches") {
		t.Errorf("the script returned %v, expected a refusal", err)
	}
}

func TestGatewayQueuesLeaveSpaceOnTheirDisk(t *testing.T) {
	const startBytes = 1 << 20
	t.Setenv("GATEWAY_START_BYTES", fmt.Sprint(startBytes))
	queueDirectory := mountQueueDisk(t, 16<<20)
	address, configURIs := configureOfflineGateway(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })
	defer runCollector(t, configURIs...)()
	for path, format := range map[string]string{
		"logs":    logRequestFormat,
		"traces":  `{"resourceSpans": [{"scopeSpans": [{"spans": [{"name": %q}]}]}]}`,
		"metrics": `{"resourceMetrics": [{"scopeMetrics": [{"metrics": [{"name": %q, "gauge": {"dataPoints": [{}]}}]}]}]}`,
	} {
		batchCount := 0
		for postJSON(t, "http://"+address+"/v1/"+path, fmt.Sprintf(format, strings.Repeat("x", 1+batchCount*7919%20_000))) {
			batchCount++
		}
		var disk syscall.Statfs_t
		require.NoError(t, syscall.Statfs(queueDirectory, &disk))
		if freeBytes := int64(disk.Bavail) * disk.Bsize; batchCount < 100 || freeBytes < startBytes {
			t.Errorf("the gateway refuses %s after %d batches with %d free bytes, expected at least 100 and %d", path, batchCount, freeBytes, startBytes)
		}
	}
}

const logRequestFormat = `{"resourceLogs": [{"scopeLogs": [{"logRecords": [{"body": {"stringValue": %q}}]}]}]}`

func postJSON(t *testing.T, url, body string) (isAcknowledged bool) {
	response, err := http.Post(url, "application/json", strings.NewReader(body))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode == http.StatusOK
}

// mountQueueDisk returns the queue directory of the gateway, on a new disk for which reserve-queue-space has run.
func mountQueueDisk(t *testing.T, sizeBytes int) string {
	queueDirectory := t.TempDir()
	if err := syscall.Mount("tmpfs", queueDirectory, "tmpfs", 0, fmt.Sprint("size=", sizeBytes)); errors.Is(err, os.ErrPermission) {
		t.Skipf("mount a tmpfs: %v", err)
	} else {
		require.NoError(t, err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(queueDirectory, 0)) })
	t.Setenv("GATEWAY_QUEUE_DIRECTORY", queueDirectory)
	require.NoError(t, reserveQueueSpace(t))
	return queueDirectory
}

// configureOfflineGateway is configureGateway for a server with handler in place of a node.
func configureOfflineGateway(t *testing.T, handler http.HandlerFunc) (address string, configURIs []string) {
	upstream := httptest.NewServer(handler)
	t.Cleanup(upstream.Close)
	port := harness.ReservePorts(t, 2)
	address = fmt.Sprint("127.0.0.1:", port)
	for name, value := range map[string]string{
		"TOMBLINE_URL": upstream.URL, "TOMBLINE_TOKEN": "token", "GATEWAY_HTTP_ADDRESS": address, "GATEWAY_GRPC_ADDRESS": fmt.Sprint("127.0.0.1:", port+1),
	} {
		t.Setenv(name, value)
	}
	return address, []string{gatewayConfigURI, gatewayOverridesURI, `yaml:{exporters: {otlp_http: {compression: none, tls: {ca_file: ""}}}}`}
}

// checkRestartWithFullDisk fills the disk of an offline gateway and restarts it. It fails if an acknowledged batch is lost.
func checkRestartWithFullDisk(t *testing.T, startGateway func(configURIs ...string) (stop func())) error {
	t.Setenv("GATEWAY_START_BYTES", fmt.Sprint(400<<10))
	// The file takes the space that the queue was sized for, and is deleted after the restart.
	reservePath := filepath.Join(mountQueueDisk(t, 32<<20), "reserve")
	require.NoError(t, os.WriteFile(reservePath, make([]byte, 30<<20), 0o600))

	backlogBody := strings.Repeat("x", 16<<10)
	var isOnline, hasFinalBatch atomic.Bool
	var deliveredCount atomic.Int64
	address, configURIs := configureOfflineGateway(t, func(w http.ResponseWriter, r *http.Request) {
		switch body, err := io.ReadAll(r.Body); {
		case err != nil || !isOnline.Load():
			w.WriteHeader(http.StatusServiceUnavailable)
		case strings.Contains(string(body), "final batch"):
			hasFinalBatch.Store(true)
		case strings.Contains(string(body), backlogBody): // The Collector sends an empty request for each lost batch.
			deliveredCount.Add(1)
		}
	})
	sendLog := func(body string) bool {
		return postJSON(t, "http://"+address+"/v1/logs", fmt.Sprintf(logRequestFormat, body))
	}

	stop := runCollector(t, configURIs...)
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

// systemd sets no locale, and findmnt then escapes each byte above ASCII.
func TestGatewayStartsOnAVolumeWithANonASCIIPath(t *testing.T) {
	volume := filepath.Join(t.TempDir(), "kø")
	require.NoError(t, os.Mkdir(volume, 0o700))
	if err := syscall.Mount("tmpfs", volume, "tmpfs", 0, "size=1m,mode=755"); err != nil {
		t.Skipf("cannot mount a tmpfs: %v", err)
	}
	defer func() { require.NoError(t, syscall.Unmount(volume, 0)) }()
	t.Setenv("LC_ALL", "C")
	t.Setenv("GATEWAY_START_BYTES", "1024")
	t.Setenv("GATEWAY_QUEUE_DIRECTORY", filepath.Join(volume, "queue"))
	if err := reserveQueueSpace(t); err != nil {
		t.Errorf("the script returned %v, expected success", err)
	}
}
