package otel

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/plog"

	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

// encodeEqualLogs returns a request with recordCount logs of one whole second, and a resource of resourceBytes.
func encodeEqualLogs(t *testing.T, recordCount, resourceBytes int) []byte {
	logs := plog.NewLogs()
	group := logs.ResourceLogs().AppendEmpty()
	group.Resource().Attributes().PutStr("padding", strings.Repeat("x", resourceBytes))
	records := group.ScopeLogs().AppendEmpty().LogRecords()
	for range recordCount {
		records.AppendEmpty().SetTimestamp(1e9)
	}
	body, err := (&plog.ProtoMarshaler{}).MarshalLogs(logs)
	require.NoError(t, err)
	return body
}

func postProtobuf(t *testing.T, url string, body []byte) {
	response, err := http.Post(url, "application/x-protobuf", bytes.NewReader(body))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	if response.StatusCode != http.StatusOK {
		t.Fatalf("the gateway returned %s", response.Status)
	}
}

// checkReplayedRequest gives a gateway body, and requires recordCount logs after the gateway has delivered its queue twice,
// as after a crash before it has deleted the request.
func checkReplayedRequest(t *testing.T, body []byte, recordCount int) {
	cluster := harness.StartCluster(t, harness.Options{})
	address, configURIs := configureGateway(t, cluster.Nodes[2])
	queuePath := filepath.Join(os.Getenv("GATEWAY_QUEUE_DIRECTORY"), "exporter_otlp_http__logs")
	stop := runCollector(t, append(configURIs, fmt.Sprintf(`yaml:{exporters: {otlp_http: {endpoint: "https://127.0.0.1:%d"}}}`, harness.ReservePorts(t, 1)))...)
	postProtobuf(t, "http://"+address+"/v1/logs", body)
	stop()
	queue, err := os.ReadFile(queuePath)
	require.NoError(t, err)
	for deliveryCount := 1; deliveryCount <= 2; deliveryCount++ {
		require.NoError(t, errors.Join(os.WriteFile(queuePath, queue, 0o600), reserveQueueSpace(t)))
		// With one consumer, the last request follows the response to body.
		stop = runCollector(t, append(configURIs, "yaml:{exporters: {otlp_http: {sending_queue: {num_consumers: 1}}}}")...)
		postLogs(t, address, deliveryCount)
		recordCount += deliveryCount
		waitForLogCount(t, cluster.Nodes[0], recordCount)
		stop()
	}
}

func TestGatewaySplitsARequestWithALargeResource(t *testing.T) {
	harness.SkipUnlessSlow(t)
	const recordCount, resourceBytes = 8192, 2 << 20
	checkReplayedRequest(t, encodeEqualLogs(t, recordCount, resourceBytes), recordCount)
}

// The two halves have equal bytes, which a sender could have produced twice.
func TestGatewaySendsDistinctPartsOfARequest(t *testing.T) {
	harness.SkipUnlessSlow(t)
	checkReplayedRequest(t, encodeEqualLogs(t, otlp.MaxRowCount+2, 1), otlp.MaxRowCount+2)
}

// The Collector adds empty fields to each record, which makes these 13 MiB five times as large. A node splits no body above its limit in bytes.
func TestGatewayKeepsAnExpandedRequestWithinTheBodyLimit(t *testing.T) {
	harness.SkipUnlessSlow(t)
	t.Setenv("GATEWAY_QUEUE_DIRECTORY", t.TempDir())
	t.Setenv("GATEWAY_START_BYTES", fmt.Sprint(1<<20))
	t.Setenv("GATEWAY_ALLOW_SHARED_VOLUME", "true")
	const maxBodyBytes = 64 << 20 // ingest.MaxBodyBytes, whose imports this module lacks
	const spanCount = maxBodyBytes/10 + 1000
	var deliveredCount atomic.Int64
	address, configURIs := configureOfflineGateway(t, func(_ http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err != nil || len(body) > maxBodyBytes {
			t.Errorf("a body has %d bytes, expected at most %d: %v", len(body), maxBodyBytes, err)
		}
		deliveredCount.Add(int64(otlp.CountRecords(record.Traces, body)))
	})
	require.NoError(t, reserveQueueSpace(t))
	runCollector(t, configURIs...)
	postProtobuf(t, "http://"+address+"/v1/traces", wire.AppendBytes(nil, 1, wire.AppendBytes(nil, 2, bytes.Repeat(wire.AppendBytes(nil, 2, ""), spanCount))))
	require.WaitUntil(t, time.Minute, 10*time.Millisecond, "the spans are delivered", func() bool { return deliveredCount.Load() == spanCount })
}
