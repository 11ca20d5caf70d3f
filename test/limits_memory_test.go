package test

import (
	"bytes"
	"compress/gzip"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/plog"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/testsupport/require"
	"github.com/torvik/tombline/test/harness"
)

var (
	floodDuration    = flag.Duration("flood.duration", time.Second, "time for which each flood starts requests")
	floodClientCount = flag.Int("flood.clients", 12, "requests that each flood keeps in flight")
	floodFilter      = flag.String("flood.only", "", "run only the floods whose name contains this text")
)

// floodRequest is one kind of request of a flood.
type floodRequest struct {
	name, path string
	body       []byte
	headers    []string
	// statusCode is the answer of a quiet node. Under load, 503 is allowed too.
	statusCode int
}

// newLogs returns recordCount log records of the service "flood", whose bodies come from getBody.
func newLogs(recordCount int, getBody func() []byte) plog.Logs {
	logs := plog.NewLogs()
	resource := logs.ResourceLogs().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", "flood")
	records := resource.ScopeLogs().AppendEmpty().LogRecords()
	for range recordCount {
		if logRecord := records.AppendEmpty(); getBody != nil {
			logRecord.Body().SetEmptyBytes().FromRaw(getBody())
		}
	}
	return logs
}

func newLogsRequest(t *testing.T, name string, logs plog.Logs, isJSON, isCompressed bool, statusCode int) floodRequest {
	t.Helper()
	var marshaler plog.Marshaler = &plog.ProtoMarshaler{}
	request := floodRequest{name: name, path: "/v1/logs", headers: []string{"Content-Type", "application/x-protobuf"}, statusCode: statusCode}
	if isJSON {
		marshaler, request.headers[1] = &plog.JSONMarshaler{}, "application/json"
	}
	var err error
	if request.body, err = marshaler.MarshalLogs(logs); err != nil {
		t.Fatal(err)
	}
	if isCompressed {
		var compressed bytes.Buffer
		writer, _ := gzip.NewWriterLevel(&compressed, gzip.BestSpeed)
		_, _ = writer.Write(request.body) // A bytes.Buffer does not fail.
		_ = writer.Close()
		request.body, request.headers = compressed.Bytes(), append(request.headers, "Content-Encoding", "gzip")
	}
	return request
}

func newRandomBodies(byteCount int) func() []byte {
	random, body := rand.NewChaCha8([32]byte{}), make([]byte, byteCount)
	return func() []byte {
		_, _ = random.Read(body) // It does not fail.
		return body
	}
}

func TestIngestFloodsStayWithinTheMemoryCap(t *testing.T) {
	harness.SkipUnlessSlow(t)
	harness.MarkCPUBound(t)
	getZeros := func() []byte { return make([]byte, 100_000) }
	// The storage nodes lead no partition, so they forward everything.
	cluster, collectors, _ := startClusterWithStorageNodes(t, "", memoryLimitVariable)
	storedCount := 0
	for _, flood := range []struct {
		request     floodRequest
		recordCount int
	}{
		{newLogsRequest(t, "too large", newLogs(700, getZeros), false, false, http.StatusRequestEntityTooLarge), 0},
		{newLogsRequest(t, "too large decompressed", newLogs(700, getZeros), false, true, http.StatusRequestEntityTooLarge), 0},
		{newLogsRequest(t, "too many records", newLogs(1_000_000, nil), false, true, http.StatusRequestEntityTooLarge), 0},
		{newLogsRequest(t, "many records", newLogs(250_000, nil), false, true, http.StatusOK), 250_000},
		{newLogsRequest(t, "highly compressed", newLogs(660, getZeros), false, true, http.StatusOK), 660},
		{newLogsRequest(t, "highly compressed 8 MB", newLogs(80, getZeros), false, true, http.StatusOK), 80},
		{newLogsRequest(t, "highly compressed JSON", newLogs(490, getZeros), true, true, http.StatusOK), 490},
		{newLogsRequest(t, "incompressible 4 MB", newLogs(40, newRandomBodies(100_000)), false, false, http.StatusOK), 40},
		{newLogsRequest(t, "incompressible 66 MB", newLogs(660, newRandomBodies(100_000)), false, false, http.StatusOK), 660},
	} {
		if strings.Contains(flood.request.name, *floodFilter) {
			storedCount += flood.recordCount * runFlood(t, cluster, flood.request)
		}
	}
	// A batch that was answered with 503 may be stored too.
	harness.WaitUntil(t, "the acknowledged records are queryable", func() error {
		if count := countRecords(t, collectors[0], client.SignalLogs, "service.name", "flood"); count < storedCount {
			return fmt.Errorf("count = %d, expected at least %d", count, storedCount)
		}
		return nil
	})
	waitUntilErased(t, collectors[0], fileErasure(t, collectors[0], "rider-after-flood"))
	expectMemoryWithinCap(t, cluster)
}

func TestQueryFloodsStayWithinTheMemoryCap(t *testing.T) {
	harness.SkipUnlessSlow(t)
	harness.MarkCPUBound(t)
	cluster := harness.StartCluster(t, harness.Options{Environment: []string{memoryLimitVariable}})
	sent := newSentRecords(workload.Config{Seed: 8, Profile: workload.Rich, Mix: workload.Mix{Spans: 1}})
	sent.startTraffic(t, cluster.Nodes, 500, 0).waitUntilSent()
	for index := range 4 {
		request := newLogsRequest(t, "", newLogs(100, newRandomBodies(100_000+index)), false, false, 0)
		sendBatch(t, cluster.Nodes[0], client.Batch{Signal: client.SignalLogs, Body: request.body})
	}
	waitForCount(t, cluster.Nodes[0], client.SignalTraces, workload.RunKey, sent.load.RunID(), 500*workload.DefaultBatchSize)
	waitForCount(t, cluster.Nodes[0], client.SignalLogs, "service.name", "flood", 400)
	for _, request := range []floodRequest{
		{name: "too many groups", path: "/api/v1/count", body: []byte(`{"signal": "traces", "group_by": ["span_id", "request.id", "user_agent.original"]}`), statusCode: http.StatusUnprocessableEntity},
		{name: "too large groups", path: "/api/v1/count", body: []byte(`{"signal": "logs", "group_by": ["body"]}`), statusCode: http.StatusUnprocessableEntity},
		{name: "many groups", path: "/api/v1/count", body: []byte(`{"signal": "traces", "group_by": ["trace_id", "request.id"]}`), statusCode: http.StatusOK},
		{name: "long pages", path: "/api/v1/query", body: []byte(`{"signal": "traces", "limit": 10000}`), statusCode: http.StatusOK},
		{name: "large records", path: "/api/v1/query", body: []byte(`{"signal": "logs", "limit": 10000}`), statusCode: http.StatusOK},
	} {
		if strings.Contains(request.name, *floodFilter) {
			runFlood(t, cluster, request)
		}
	}
	expectMemoryWithinCap(t, cluster)
}

// runFlood sends request to every node from many clients. It checks each answer,
// and that the request gets its own answer once the flood is over. It returns the number of 200s.
func runFlood(t *testing.T, cluster *harness.Cluster, request floodRequest) (successCount int) {
	t.Helper()
	var mutex sync.Mutex
	durations := map[int][]time.Duration{}
	send := func(node *harness.Node, ingestID string) httpAnswer {
		startedAt := time.Now()
		answer := postOnce(t.Context(), node, request.path, request.body, append([]string{"Idempotency-Key", strings.ReplaceAll(request.name, " ", "-") + ingestID}, request.headers...)...)
		mutex.Lock()
		defer mutex.Unlock()
		durations[answer.statusCode] = append(durations[answer.statusCode], time.Since(startedAt))
		if isOverload := answer.statusCode == http.StatusServiceUnavailable && answer.hasRetryAfter; !isOverload && answer.statusCode != request.statusCode && len(durations[answer.statusCode]) == 1 {
			t.Errorf("%s: %s answers %+v, expected %d or 503 with Retry-After", request.name, node.Name, answer, request.statusCode)
		}
		return answer
	}
	var clients sync.WaitGroup
	deadline := time.Now().Add(*floodDuration)
	for clientIndex := range *floodClientCount {
		clients.Go(func() {
			for index := 0; index == 0 || time.Now().Before(deadline); index++ {
				if send(cluster.Nodes[(clientIndex+index)%len(cluster.Nodes)], fmt.Sprint(clientIndex, "-", index)).statusCode != http.StatusOK {
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
	clients.Wait()
	harness.WaitUntil(t, "a quiet node answers: "+request.name, func() error {
		if answer := send(cluster.Nodes[0], "quiet"); answer.statusCode != request.statusCode {
			return fmt.Errorf("answer = %+v", answer)
		}
		return nil
	})
	summary := request.name + ":"
	for statusCode, values := range durations {
		slices.Sort(values)
		summary += fmt.Sprintf(" %d x %d (median %v, max %v);", len(values), statusCode, values[len(values)/2].Round(time.Millisecond), values[len(values)-1].Round(time.Millisecond))
	}
	var peakBytes int64
	for _, node := range cluster.Nodes {
		peakBytes = max(peakBytes, node.ReadPeakResidentBytes())
	}
	t.Logf("%s largest resident size so far %d MiB", summary, peakBytes>>20)
	return len(durations[http.StatusOK])
}

// Each request has under 100 KB, and 60 MB once each metric has a copy of the scope.
func TestFloodOfLargeMetricScopesStaysWithinTheMemoryCap(t *testing.T) {
	harness.SkipUnlessSlow(t)
	harness.MarkCPUBound(t)
	const metricCount = 1000
	metrics := pmetric.NewMetrics()
	resource := metrics.ResourceMetrics().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", "flood")
	scope := resource.ScopeMetrics().AppendEmpty()
	scope.Scope().Attributes().PutStr("configuration", strings.Repeat("some words ", 5500))
	for index := range metricCount {
		metric := scope.Metrics().AppendEmpty()
		metric.SetName(fmt.Sprint("metric_", index))
		metric.SetEmptyGauge().DataPoints().AppendEmpty().SetIntValue(1)
	}
	body, err := (&pmetric.ProtoMarshaler{}).MarshalMetrics(metrics)
	require.NoError(t, err)
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(body) // A bytes.Buffer does not fail.
	require.NoError(t, writer.Close())

	cluster := harness.StartCluster(t, harness.Options{Environment: []string{memoryLimitVariable}})
	headers := []string{"Content-Type", "application/x-protobuf"}
	storedCount := metricCount * (runFlood(t, cluster, floodRequest{"plain", "/v1/metrics", body, headers, http.StatusOK}) +
		runFlood(t, cluster, floodRequest{"gzip", "/v1/metrics", compressed.Bytes(), append(headers, "Content-Encoding", "gzip"), http.StatusOK}))
	harness.WaitUntil(t, "the acknowledged points are queryable", func() error {
		if count := countRecords(t, cluster.Nodes[0], client.SignalMetrics, "service.name", "flood"); count < storedCount {
			return fmt.Errorf("count = %d, expected at least %d", count, storedCount)
		}
		return nil
	})
	expectMemoryWithinCap(t, cluster)
}

func TestManySlowReadersLeaveMemoryForOtherQueries(t *testing.T) {
	harness.SkipUnlessSlow(t)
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
