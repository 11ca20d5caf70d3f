package test

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/test/harness"
)

type rawResponse struct {
	statusCode int
	header     http.Header
	body       string
}

// sendRaw sends one request with headers, given as name and value in turn. It retries only a 503.
func sendRaw(t *testing.T, node *harness.Node, method, path, body string, headers ...string) rawResponse {
	t.Helper()
	return harness.Retry(t, func(ctx context.Context) (rawResponse, error) {
		request, err := node.Client.NewRequest(ctx, method, path, strings.NewReader(body))
		if err != nil {
			t.Fatal(err)
		}
		for index := 0; index < len(headers); index += 2 {
			request.Header.Set(headers[index], headers[index+1])
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		if response.StatusCode == http.StatusServiceUnavailable {
			err = &client.APIError{StatusCode: response.StatusCode, Message: string(content)}
		}
		return rawResponse{response.StatusCode, response.Header, string(content)}, err
	})
}

func compressZeros(t *testing.T, byteCount int) string {
	var compressed bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&compressed, gzip.BestSpeed)
	if _, err := writer.Write(make([]byte, byteCount)); err != nil || writer.Close() != nil {
		t.Fatal("compression failed")
	}
	return compressed.String()
}

func TestInputHandling(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	node := cluster.Nodes[0]
	t.Run("bad requests get their status and cause", func(t *testing.T) { testBadRequests(t, node) })
	t.Run("a malformed record costs only itself", func(t *testing.T) { testMalformedRecord(t, node) })
	t.Run("the payload identifies a batch without an ID", func(t *testing.T) { testBatchWithoutID(t, cluster) })
	for _, node := range cluster.Nodes {
		node.WaitUntilReady()
	}
}

func testBadRequests(t *testing.T, node *harness.Node) {
	const protobuf, json = "application/x-protobuf", "application/json"
	validBody := string(newBatch(t, "valid", client.SignalTraces, "secret-rider").Body)
	for _, testCase := range []struct {
		name, method, path, contentType, encoding, body string
		expectedStatus                                  int
	}{
		{"empty request", "POST", "/v1/traces", protobuf, "", "", 200},
		{"empty JSON request", "POST", "/v1/logs", json, "", "{}", 200},
		{"truncated protobuf", "POST", "/v1/traces", protobuf, "", validBody[:len(validBody)-3], 400},
		{"truncated JSON", "POST", "/v1/metrics", json, "", `{"resourceMetrics": [`, 400},
		{"body that is no gzip", "POST", "/v1/traces", protobuf, "gzip", validBody, 400},
		{"65 MiB after decompression", "POST", "/v1/logs", protobuf, "gzip", compressZeros(t, 65<<20), 413},
		{"unknown content type", "POST", "/v1/traces", "text/plain", "", validBody, 415},
		{"wrong method", "GET", "/v1/traces", "", "", "", 405},
		{"unknown path", "GET", "/api/v1/unknown", "", "", "", 404},
		{"unknown signal", "POST", "/api/v1/query", json, "", `{"signal": "profiles"}`, 400},
		{"limit above 10,000", "POST", "/api/v1/query", json, "", `{"signal": "logs", "limit": 10001}`, 400},
		{"unknown operator", "POST", "/api/v1/count", json, "", `{"signal": "logs", "filters": [{"key": "user.id", "op": "like", "value": "secret-rider"}]}`, 400},
		{"invalid regex", "POST", "/api/v1/query", json, "", `{"signal": "logs", "filters": [{"key": "body", "op": "regex", "value": "(secret-rider"}]}`, 400},
		{"invalid cursor", "POST", "/api/v1/query", json, "", `{"signal": "logs", "cursor": "x"}`, 400},
		{"invalid trace ID", "GET", "/api/v1/traces/xyz", "", "", "", 400},
		{"unknown trace", "GET", "/api/v1/traces/" + strings.Repeat("ab", 16), "", "", "", 404},
		{"erasure without subjects", "POST", "/api/v1/erasures", json, "", `{"subjects": []}`, 400},
		{"erasure of an empty value", "POST", "/api/v1/erasures", json, "", `{"subjects": [{"key": "user.id", "value": " "}]}`, 400},
		{"erasure on no subject key", "POST", "/api/v1/erasures", json, "", `{"subjects": [{"key": "service.name", "value": "secret-rider"}]}`, 400},
		{"unknown erasure", "GET", "/api/v1/erasures/unknown", "", "", "", 404},
	} {
		response := sendRaw(t, node, testCase.method, testCase.path, testCase.body, "Content-Type", testCase.contentType, "Content-Encoding", testCase.encoding)
		isNativeError := strings.HasPrefix(testCase.path, "/api/")
		if response.statusCode != testCase.expectedStatus || (response.statusCode != http.StatusOK && response.body == "") ||
			strings.Contains(response.body, "secret-rider") || (isNativeError && !strings.Contains(response.body, `"code"`)) {
			t.Errorf("%s: HTTP %d %q, expected %d with a cause that names nobody", testCase.name, response.statusCode, response.body, testCase.expectedStatus)
		}
	}
	if _, err := node.SendGRPC(client.Batch{Signal: client.SignalTraces, Body: []byte(validBody[:len(validBody)-3])}); !client.HasStatus(err, http.StatusBadRequest) {
		t.Errorf("truncated protobuf over gRPC = %v, expected INVALID_ARGUMENT", err)
	}
}

func testMalformedRecord(t *testing.T, node *harness.Node) {
	const span = `{"traceId": %q, "spanId": "0102030405060708", "name": "partly-malformed", "startTimeUnixNano": "1"}`
	validID := strings.Repeat("0a", 16)
	body := fmt.Sprintf(`{"resourceSpans": [{"scopeSpans": [{"spans": [`+span+`,`+span+`,`+span+`]}]}]}`, validID, "0a0b0c", validID)
	response := sendRaw(t, node, http.MethodPost, "/v1/traces", body, "Content-Type", "application/json")
	if compact := strings.NewReplacer(" ", "", `"`, "").Replace(response.body); response.statusCode != http.StatusOK || !strings.Contains(compact, "rejectedSpans:1") {
		t.Fatalf("HTTP %d %s, expected 200 with one rejected span", response.statusCode, response.body)
	}
	waitForCount(t, node, client.SignalTraces, "name", "partly-malformed", 2)
}

func testBatchWithoutID(t *testing.T, cluster *harness.Cluster) {
	const logs = `{"resourceLogs": [{"scopeLogs": [{"logRecords": [{"timeUnixNano": "%d", "body": {"stringValue": %q}}]}]}]}`
	for _, node := range cluster.Nodes {
		for body, timestamp := range map[string]int{"with time": 1, "without time": 0} {
			response := sendRaw(t, node, http.MethodPost, "/v1/logs", fmt.Sprintf(logs, timestamp, body), "Content-Type", "application/json")
			isReplayExpected := timestamp != 0 && node != cluster.Nodes[0]
			if response.statusCode != http.StatusOK || (isReplayExpected && response.header.Get("Idempotent-Replayed") != "true") {
				t.Fatalf("record %s through %s: %+v, expected 200 and replayed = %t", body, node.Name, response, isReplayExpected)
			}
		}
	}
	waitForCount(t, cluster.Nodes[0], client.SignalLogs, "body", "without time", len(cluster.Nodes))
	waitForCount(t, cluster.Nodes[0], client.SignalLogs, "body", "with time", 1)
}
