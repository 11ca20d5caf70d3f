package client

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	collectorlogs "go.opentelemetry.io/proto/otlp/collector/logs/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	_ "google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/torvik/tombline/internal/base/cluster"
)

func startIngestServer(t *testing.T, handler http.HandlerFunc) *httptest.Server {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server
}

func newTestSender(t *testing.T, config SenderConfig) *Sender {
	t.Helper()
	config.Backoff = Backoff{Min: time.Millisecond, Max: 5 * time.Millisecond}
	sender, err := NewSender(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { sender.Close() })
	return sender
}

func newPartialSuccess() *collectorlogs.ExportLogsServiceResponse {
	return &collectorlogs.ExportLogsServiceResponse{PartialSuccess: &collectorlogs.ExportLogsPartialSuccess{RejectedLogRecords: 300, ErrorMessage: "erased"}}
}

func TestSendFailsOverWithOneIngestID(t *testing.T) {
	var mutex sync.Mutex
	var requests []string
	recordRequest := func(request *http.Request) {
		var body []byte
		if reader, err := gzip.NewReader(request.Body); err == nil {
			body, _ = io.ReadAll(reader)
		}
		mutex.Lock()
		defer mutex.Unlock()
		requests = append(requests, strings.Join([]string{request.URL.Path, request.Header.Get("Authorization"), request.Header.Get("Tenant"), string(body), request.Header.Get(idempotencyKeyHeader)}, " "))
	}
	aborting := startIngestServer(t, func(_ http.ResponseWriter, request *http.Request) {
		recordRequest(request)
		panic(http.ErrAbortHandler)
	})
	overloaded := startIngestServer(t, func(writer http.ResponseWriter, request *http.Request) {
		recordRequest(request)
		writer.WriteHeader(http.StatusServiceUnavailable)
	})
	healthy := startIngestServer(t, func(writer http.ResponseWriter, request *http.Request) {
		recordRequest(request)
		writer.Header().Set(positionHeader, "3:17")
		writer.Header().Set(replayedHeader, "true")
		body, _ := proto.Marshal(newPartialSuccess())
		_, _ = writer.Write(body)
	})
	sender := newTestSender(t, SenderConfig{
		URLs: []string{aborting.URL, overloaded.URL, healthy.URL}, Token: "secret", Gzip: true,
		Paths: map[Signal]string{SignalLogs: "/insert"}, Headers: map[string]string{"Tenant": "7"},
	})
	ack, err := sender.Send(t.Context(), Batch{Signal: SignalLogs, Body: []byte("body")})
	if expected := (Ack{"3:17", true, 300, "erased", 3}); err != nil || ack != expected {
		t.Fatalf("Send() = %+v, %v, expected %+v", ack, err, expected)
	}
	mutex.Lock()
	defer mutex.Unlock()
	ingestID, hasPrefix := strings.CutPrefix(requests[0], "/insert Bearer secret 7 body ")
	if !hasPrefix || ingestID == "" || len(slices.Compact(requests)) != 1 {
		t.Fatalf("requests = %q, expected three equal ones with an ingest ID", requests)
	}
}

func TestSendLeavesANodeThatDoesNotAnswer(t *testing.T) {
	paused := startIngestServer(t, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	healthy := startIngestServer(t, func(http.ResponseWriter, *http.Request) {})
	sender := newTestSender(t, SenderConfig{URLs: []string{paused.URL, healthy.URL}, AttemptTimeout: 200 * time.Millisecond})
	if ack, err := sender.Send(t.Context(), Batch{Signal: SignalTraces}); err != nil || ack.AttemptCount < 2 {
		t.Fatalf("Send() = %+v, %v, expected success after a timeout", ack, err)
	}
}

func TestSendReturnsARejectionAtOnce(t *testing.T) {
	server := startIngestServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		body, _ := proto.Marshal(status.New(codes.AlreadyExists, "other payload").Proto())
		writer.Header().Set("Content-Type", protobufContentType)
		writer.Header().Set(rejectedHeader, "conflict")
		writer.WriteHeader(http.StatusConflict)
		_, _ = writer.Write(body)
	})
	ack, err := newTestSender(t, SenderConfig{URLs: []string{server.URL}}).Send(t.Context(), Batch{Signal: SignalTraces})
	if !IsRejected(err) || err.Error() != "other payload (HTTP 409)" || ack.AttemptCount != 1 {
		t.Fatalf("Send() = %+v, %v, expected HTTP 409 after one attempt", ack, err)
	}
}

func TestBufferKeepsBatchesSentWithoutTLSToATLSPort(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	sender := newTestSender(t, SenderConfig{URLs: []string{"http://" + server.Listener.Addr().String()}})
	buffer := openTestBuffer(t, vfs.NewMem(), BufferConfig{})
	appendNumberedBatches(t, buffer, 0, 2)
	result, err := buffer.Drain(t.Context(), sender.Deliver)
	if !HasStatus(err, http.StatusBadRequest) || buffer.Len() != 3 {
		t.Fatalf("Drain() = %+v, %v with %d batches left, expected HTTP 400 and 3", result, err, buffer.Len())
	}
}

func TestRetryEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	err := Backoff{Min: time.Hour}.Retry(ctx, func() error {
		cancel()
		return &APIError{StatusCode: http.StatusServiceUnavailable, Message: "no quorum"}
	})
	if !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), "no quorum") {
		t.Fatalf("Retry() = %v, expected the cancellation and the last error", err)
	}
}

func TestBackoffGrowsToItsLimitAndHonorsRetryAfter(t *testing.T) {
	schedule := Backoff{Min: time.Second, Max: 10 * time.Second}.newSchedule()
	for failureCount := 1; failureCount <= 1000; failureCount++ {
		mean := min(time.Second<<min(failureCount-1, 4), 10*time.Second)
		if delay := getRetryDelay(&schedule, &APIError{RetryAfter: time.Minute}) - time.Minute; delay < mean/2 || delay > mean*3/2 {
			t.Errorf("delay after %d failures = Retry-After + %v, expected about %v", failureCount, delay, mean)
		}
	}
}

func TestDirectRoutingFollowsTheSlotAndSurvivesTheLeader(t *testing.T) {
	respondWith := func(position string) http.HandlerFunc {
		return func(writer http.ResponseWriter, _ *http.Request) { writer.Header().Set(positionHeader, position) }
	}
	var isLowLeaderDown atomic.Bool
	low := startIngestServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if isLowLeaderDown.Load() {
			panic(http.ErrAbortHandler)
		}
		respondWith("low")(writer, request)
	})
	high := startIngestServer(t, respondWith("high"))
	seed := startIngestServer(t, func(writer http.ResponseWriter, request *http.Request) {
		respondWith("seed")(writer, request)
		if request.URL.Path == "/api/v1/routing" {
			_ = json.NewEncoder(writer).Encode(Routing{Ranges: []RoutingRange{{LastSlot: 32767, HTTPURL: low.URL}, {FirstSlot: 32768, LastSlot: 65535, HTTPURL: high.URL}}})
		}
	})
	sender := newTestSender(t, SenderConfig{URLs: []string{seed.URL}, DirectRouting: true})
	if err := sender.RefreshRouting(t.Context()); err != nil {
		t.Fatal(err)
	}
	for _, expectedLow := range []string{"low", "seed"} {
		for index := range 20 {
			ingestID, expected := fmt.Sprint(index), "high"
			if cluster.HashIngestID(ingestID) < 32768 {
				expected = expectedLow
			}
			if ack, err := sender.Send(t.Context(), Batch{ID: ingestID, Signal: SignalTraces}); err != nil || ack.Position != expected {
				t.Fatalf("Send(%s) = %+v, %v, expected node %s", ingestID, ack, err, expected)
			}
		}
		isLowLeaderDown.Store(true)
	}
}

type logsService struct {
	collectorlogs.UnimplementedLogsServiceServer
	callCount atomic.Int32
}

func (s *logsService) Export(ctx context.Context, request *collectorlogs.ExportLogsServiceRequest) (*collectorlogs.ExportLogsServiceResponse, error) {
	if s.callCount.Add(1) == 1 {
		return nil, status.Error(codes.Unavailable, "no quorum")
	}
	if len(request.ResourceLogs) != 1 {
		return nil, status.Error(codes.AlreadyExists, "other payload")
	}
	incoming, _ := metadata.FromIncomingContext(ctx)
	return newPartialSuccess(), grpc.SetHeader(ctx, metadata.Pairs(positionHeader, incoming.Get(idempotencyKeyHeader)[0]+" "+incoming.Get("authorization")[0]))
}

func TestSendOverGRPC(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	collectorlogs.RegisterLogsServiceServer(server, &logsService{})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	sender := newTestSender(t, SenderConfig{GRPCAddresses: []string{listener.Addr().String()}, Token: "secret", Gzip: true})
	ack, err := sender.Send(t.Context(), Batch{ID: "id", Signal: SignalLogs, Body: []byte{0x0a, 0}})
	if expected := (Ack{"id Bearer secret", false, 300, "erased", 2}); err != nil || ack != expected {
		t.Fatalf("Send() = %+v, %v, expected %+v", ack, err, expected)
	}
	if _, err := sender.Send(t.Context(), Batch{ID: "id", Signal: SignalLogs}); !HasStatus(err, http.StatusConflict) {
		t.Fatalf("Send() = %v, expected HTTP 409", err)
	}
}

func TestLoginPageIsNoAcknowledgement(t *testing.T) {
	server := startIngestServer(t, func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.URL.Path == "/v1/logs":
			_, _ = writer.Write([]byte("<html>Sign in</html>"))
		case request.Method == http.MethodPost:
			http.Redirect(writer, request, "/login", http.StatusFound)
		default:
			_, _ = writer.Write([]byte("{}"))
		}
	})
	for _, httpClient := range []*http.Client{nil, server.Client()} {
		sender := newTestSender(t, SenderConfig{URLs: []string{server.URL}, HTTPClient: httpClient})
		for _, signal := range []Signal{SignalTraces, SignalLogs} {
			if err := sender.Deliver(t.Context(), Batch{Signal: signal, Body: []byte("body")}); err == nil || IsRejected(err) {
				t.Errorf("Deliver(%s) = %v, expected an error after which a Buffer keeps the batch", signal, err)
			}
		}
		if _, err := sender.client.FileErasure(t.Context(), ErasureRequest{}); !HasStatus(err, http.StatusFound) {
			t.Errorf("FileErasure() = %v, expected HTTP 302", err)
		}
	}
}

func TestRetryAfterAcceptsSecondsAndDate(t *testing.T) {
	for value, expected := range map[string]time.Duration{
		"7": 7 * time.Second, "Fri, 01 Jan 2100 00:00:30 GMT": 30 * time.Second, "Thu, 31 Dec 2099 00:00:00 GMT": 0, "-1": 0, "": 0,
	} {
		header := http.Header{"Retry-After": {value}, "Date": {"Fri, 01 Jan 2100 00:00:00 GMT"}}
		if actual := readAPIError(&http.Response{Header: header, Body: http.NoBody}).RetryAfter; actual != expected {
			t.Errorf("delay of Retry-After %q = %s, expected %s", value, actual, expected)
		}
	}
}
