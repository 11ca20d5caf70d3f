package ingest

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// drainOneBatch drains a new client.Buffer that holds one valid batch with the ID "batch".
func drainOneBatch(t *testing.T, config client.SenderConfig) (result client.DrainResult, remainingCount int, err error) {
	sender, err := client.NewSender(config)
	require.NoError(t, err)
	defer sender.Close()
	buffer, err := client.OpenBuffer(t.TempDir(), client.BufferConfig{})
	require.NoError(t, err)
	defer buffer.Close()
	_, err = buffer.Append(client.Batch{ID: "batch", Signal: client.SignalLogs, Body: generateBody(record.Logs, 10)})
	require.NoError(t, err)
	result, err = buffer.Drain(t.Context(), sender.Deliver)
	return result, buffer.Len(), err
}

func TestBufferKeepsBatchAfterResponseOfProxy(t *testing.T) {
	configs := map[string]client.SenderConfig{}
	for name, response := range map[string]struct {
		httpStatus        int
		contentType, body string
	}{
		"nginx body limit":     {413, "text/html", "<html>413 Request Entity Too Large</html>"},
		"Collector body limit": {400, protobufContentType, string(encodeProtobufStatus(codes.InvalidArgument, "http: request body too large", 1))},
		"API gateway":          {400, jsonContentType, `{"message":"Bad Request"}`},
		"DNS conflict":         {409, "text/plain", "error code: 1001"},
		"firewall":             {415, "text/plain", "unsupported"},
		"default backend":      {200, "text/plain", "ok"},
		"captive portal":       {204, "", ""},
	} {
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			writeHTTPBody(w, response.httpStatus, response.contentType, []byte(response.body))
		}))
		t.Cleanup(proxy.Close)
		configs[name] = client.SenderConfig{URLs: []string{proxy.URL}}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	grpcProxy := grpc.NewServer(grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error {
		return grpcstatus.Error(codes.ResourceExhausted, "received message larger than max")
	}))
	go func() { _ = grpcProxy.Serve(listener) }()
	defer grpcProxy.Stop()
	configs["gRPC message limit"] = client.SenderConfig{GRPCAddresses: []string{listener.Addr().String()}}

	for name, config := range configs {
		if result, remainingCount, err := drainOneBatch(t, config); err == nil || remainingCount != 1 {
			t.Errorf("%s: Drain() = %+v, %v with %d batches left, expected an error and 1", name, result, err, remainingCount)
		}
	}
}

func TestBufferDeletesBatchAfterResponseOfNode(t *testing.T) {
	f := startFixture(t, platform.NewSystemEnv(), Config{})
	for _, code := range []status.Code{"", status.InvalidArgument, status.Conflict, status.TooLarge} {
		expected := client.DrainResult{DeliveredCount: 1}
		if code != "" {
			f.setReply(nil, status.Errorf(code, "refused"))
			expected = client.DrainResult{RejectedCount: 1}
		}
		for _, grpcAddresses := range [][]string{nil, {f.grpcAddress}} {
			config := client.SenderConfig{URLs: []string{f.baseURL}, GRPCAddresses: grpcAddresses, Token: testToken, Headers: map[string]string{ingestIDHeader: "static"}}
			if result, remainingCount, err := drainOneBatch(t, config); err != nil || result != expected || remainingCount != 0 {
				t.Errorf("code %q, gRPC %v: Drain() = %+v, %v with %d batches left, expected %+v and 0", code, grpcAddresses, result, err, remainingCount, expected)
			}
			if f.getLastRequest().ID != f.service.digester.digestIngestID("batch") {
				t.Errorf("gRPC %v: a static header replaced the ingest ID of the batch", grpcAddresses)
			}
		}
	}
}
