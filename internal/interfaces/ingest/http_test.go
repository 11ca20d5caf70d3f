package ingest

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.opentelemetry.io/collector/pdata/plog/plogotlp"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/testsupport/require"
)

const jsonLogs = `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"timeUnixNano":"1","body":{"stringValue":"text"}}]}]}]}`

func TestRequestIsRoutedByItsID(t *testing.T) {
	runSimulated(t, Config{}, func(t *testing.T, f *fixture) {
		body := generateBody(record.Logs, 10)
		for _, key := range []string{"a", "b", "c", "d"} {
			reply, request := f.requireStatus(200, "/v1/logs", body, ingestIDHeader, key), f.getLastRequest()
			slot := cluster.HashIngestID(key)
			if binary.BigEndian.Uint16(request.ID[:]) != uint16(slot) || request.IDIsDerived || request.Signal != record.Logs || !bytes.Equal(request.Body, body) {
				t.Errorf("the leader received %+v, expected slot %d and the body", request, slot)
			}
			if expected := fmt.Sprintf("%d:7", slot>>15); reply.header.Get("Tombline-Position") != expected || reply.header["Idempotent-Replayed"] != nil || len(reply.body) != 0 {
				t.Errorf("answer = %+v, expected position %s and nothing else", reply, expected)
			}
		}
		keyedDigest := f.getLastRequest().PayloadDigest
		f.requireStatus(200, "/v1/logs", body)
		if request := f.getLastRequest(); !request.IDIsDerived || request.ID != keyedDigest || request.PayloadDigest != keyedDigest {
			t.Errorf("without a key the leader received %+v, expected the payload digest %x as the ID", request, keyedDigest)
		}
	})
}

func TestJSONIsDigestedBeforeConversion(t *testing.T) {
	runSimulated(t, Config{}, func(t *testing.T, f *fixture) {
		reply := f.requireStatus(200, "/v1/logs", []byte(jsonLogs), "Content-Type", "Application/JSON; charset=utf-8")
		if string(reply.body) != "{}" || reply.header.Get("Content-Type") != jsonContentType {
			t.Errorf("answer = %+v, expected an empty JSON object", reply)
		}
		request := f.getLastRequest()
		if request.PayloadDigest != f.service.digester.digestPayload(record.Logs, []byte(jsonLogs)) || otlp.CountRecords(record.Logs, request.Body) != 1 {
			t.Errorf("the leader received %+v, expected the digest of the JSON and one record in protobuf", request)
		}
	})
}

func TestEmptyRequestsSucceed(t *testing.T) {
	runSimulated(t, Config{}, func(_ *testing.T, f *fixture) {
		f.requireStatus(200, "/v1/traces", nil)
		f.requireStatus(200, "/v1/traces", nil, "Content-Encoding", "gzip")
		f.requireStatus(200, "/v1/traces", nil, "Content-Type", jsonContentType)
		f.requireStatus(200, "/v1/traces", []byte("{}"), "Content-Type", jsonContentType)
		f.setReply(nil, status.Errorf(status.Conflict, "conflict"))
		f.requireStatus(409, "/v1/traces", nil, ingestIDHeader, "used")
	})
}

func TestPartialSuccessIsIdenticalOnReplay(t *testing.T) {
	runSimulated(t, Config{}, func(t *testing.T, f *fixture) {
		traces, logs, metrics := ptraceotlp.NewExportResponse(), plogotlp.NewExportResponse(), pmetricotlp.NewExportResponse()
		type decoder interface {
			UnmarshalProto([]byte) error
			UnmarshalJSON([]byte) error
		}
		for path, response := range map[string]decoder{"/v1/traces": traces, "/v1/logs": logs, "/v1/metrics": metrics} {
			for contentType, decode := range map[string]func([]byte) error{protobufContentType: response.UnmarshalProto, jsonContentType: response.UnmarshalJSON} {
				var responses [2]httpReply
				for index := range responses {
					f.setReply(&protocol.AppendResponse{Offset: 9, Replayed: index == 1, ErasedCount: 2, MalformedCount: 1, MalformedCause: `bad "ID"`}, nil)
					responses[index] = f.requireStatus(200, path, nil, "Content-Type", contentType, ingestIDHeader, "key")
				}
				if !bytes.Equal(responses[0].body, responses[1].body) || responses[1].header.Get("Idempotent-Replayed") != "true" || responses[1].header.Get("Tombline-Position") != "0:9" {
					t.Errorf("answers = %+v, expected the same body and a replay", responses)
				}
				require.NoError(t, decode(responses[0].body))
				rejectedCount := traces.PartialSuccess().RejectedSpans() + logs.PartialSuccess().RejectedLogRecords() + metrics.PartialSuccess().RejectedDataPoints()
				if rejectedCount != 3 || !bytes.Contains(responses[0].body, []byte("2 dropped because they match an erased subject")) {
					t.Errorf("%s as %s rejected %d in %q, expected 3 and the cause", path, contentType, rejectedCount, responses[0].body)
				}
				traces.PartialSuccess().SetRejectedSpans(0)
				logs.PartialSuccess().SetRejectedLogRecords(0)
				metrics.PartialSuccess().SetRejectedDataPoints(0)
			}
		}
	})
}

// leaderFailures maps each error of a leader to what a sender must see.
var leaderFailures = []struct {
	err             error
	expectedStatus  int
	expectedCode    codes.Code
	expectedMessage string
}{
	{status.Errorf(status.Conflict, "conflict"), 409, codes.AlreadyExists, "static header configuration"},
	{status.Errorf(status.InvalidArgument, "100%% ü"), 400, codes.InvalidArgument, "100% ü"},
	{status.Errorf(status.TooLarge, "rows"), 413, codes.ResourceExhausted, "rows"},
	{status.Errorf(status.Unavailable, "quota"), 503, codes.Unavailable, "quota"},
	{status.Errorf(status.NotFound, "replica"), 503, codes.Unavailable, "replica"},
	{io.ErrShortWrite, 503, codes.Unavailable, "short write"},
	{status.Errorf(status.NotLeader, "follower"), 503, codes.Unavailable, "no reachable leader"},
	{status.Errorf(status.OutOfRange, "slot"), 503, codes.Unavailable, ""},
}

func TestLeaderFailuresOverHTTP(t *testing.T) {
	runSimulated(t, Config{}, func(t *testing.T, f *fixture) {
		for _, test := range leaderFailures {
			f.setReply(nil, test.err)
			for contentType, decode := range map[string]func([]byte, proto.Message) error{protobufContentType: proto.Unmarshal, jsonContentType: protojson.Unmarshal} {
				reply := f.requireStatus(test.expectedStatus, "/v1/logs", nil, ingestIDHeader, "key", "Content-Type", contentType)
				decoded := grpcstatus.New(codes.OK, "").Proto()
				require.NoError(t, decode(reply.body, decoded))
				if codes.Code(decoded.GetCode()) != test.expectedCode || !strings.Contains(decoded.GetMessage(), test.expectedMessage) ||
					reply.header.Get("Content-Type") != contentType || (reply.header.Get("Retry-After") == "1") != (reply.status == 503) {
					t.Errorf("answer to %v = %v with %v, expected %s and %q", test.err, decoded, reply.header, test.expectedCode, test.expectedMessage)
				}
			}
		}
	})
}

func TestMovingSlotIsRetried(t *testing.T) {
	runSimulated(t, Config{}, func(_ *testing.T, f *fixture) {
		f.setReply(nil, status.Errorf(status.OutOfRange, "slot is sealed"))
		time.AfterFunc(time.Second, func() { f.setReply(&protocol.AppendResponse{}, nil) })
		f.requireStatus(200, "/v1/logs", generateBody(record.Logs, 1))
	})
}

// The first leader, node 2, takes the request and dies. The second is the mock on node 1.
func TestRequestWithUnknownOutcomeIsNotRepeated(t *testing.T) {
	runSimulated(t, Config{}, func(t *testing.T, f *fixture) {
		env := f.env
		env.Metrics = prometheus.NewRegistry()
		leader, err := transport.New(env, transport.Config{LocalID: 2, ListenAddress: "n1:2", Secret: f.secret})
		require.NoError(t, err)
		// The call announces the address of node 2.
		_, _ = partitionrpc.FlushMethod.Call(t.Context(), leader, transport.Target{Address: f.service.config.Transport.Address()}, nil)
		protocol.AppendMethod.Handle(leader, func(ctx context.Context, _ cluster.NodeID, _ *protocol.AppendRequest) (*protocol.AppendResponse, error) {
			return nil, platform.Sleep(ctx, time.Hour)
		})
		protocol.ReserveMethod.Handle(leader, func(context.Context, cluster.NodeID, *protocol.ReserveRequest) (*protocol.ReserveResponse, error) {
			return &protocol.ReserveResponse{}, nil
		})
		f.setReply(nil, &status.Error{Code: status.NotLeader, Leader: 2})
		time.AfterFunc(time.Second, func() {
			f.setReply(&protocol.AppendResponse{}, nil)
			_ = leader.Close()
		})
		body := generateBody(record.Logs, 1)
		f.requireStatus(503, "/v1/logs", body)
		f.requireStatus(200, "/v1/logs", body)
	})
}

func TestBodiesOfInvalidRequestsReachNoLeader(t *testing.T) {
	runSimulated(t, Config{MaxBodyBytes: 1 << 20}, func(t *testing.T, f *fixture) {
		body := generateBody(record.Logs, 1)
		f.requireStatus(401, "/v1/logs", body, "Authorization", "")
		f.requireStatus(403, "/v1/logs", body, "Authorization", "Bearer other")
		f.requireStatus(415, "/v1/logs", body, "Content-Type", "text/plain")
		f.requireStatus(415, "/v1/logs", body, "Content-Encoding", "br")
		f.requireStatus(400, "/v1/logs", body, "Content-Encoding", "gzip")
		f.requireStatus(400, "/v1/logs", []byte("{"), "Content-Type", jsonContentType)
		f.requireStatus(413, "/v1/logs", make([]byte, 5<<20))
		if reply := f.send(http.MethodPost, "/v1/logs", io.MultiReader(bytes.NewReader(make([]byte, 1<<20+1)))); reply.status != 413 {
			t.Errorf("status of a large chunked body = %d, expected 413", reply.status)
		}
		if reply := f.send(http.MethodGet, "/v1/logs", nil); reply.status != 405 {
			t.Errorf("status of GET = %d, expected 405", reply.status)
		}
		if len(f.requests) != 0 {
			t.Errorf("the leader received %d requests, expected 0", len(f.requests))
		}
	})
}

func TestOverloadIsRefusedBeforeDecompression(t *testing.T) {
	const budgetBytes, senderCount, commitTime = 8 << 20, 40, 3 * time.Second
	runSimulated(t, Config{MaxBodyBytes: 4 << 20, BudgetBytes: budgetBytes}, func(t *testing.T, f *fixture) {
		f.reply = func(ctx context.Context, _ *protocol.AppendRequest) (*protocol.AppendResponse, error) {
			return nil, platform.Sleep(ctx, commitTime)
		}
		body := generateBody(record.Traces, 2000)
		compressed := encoders["gzip"](body)
		var senders sync.WaitGroup
		for range senderCount {
			senders.Go(func() {
				start := time.Now()
				reply := f.send(http.MethodPost, "/v1/traces", bytes.NewReader(compressed), "Content-Encoding", "gzip")
				if elapsed := time.Since(start); reply.status != 200 && (reply.status != 503 || elapsed > queueTimeout+100*time.Millisecond) {
					t.Errorf("status = %d after %s, expected 200 or a 503 within %s", reply.status, elapsed, queueTimeout)
				}
			})
		}
		// While the queue is stalled, the refusal is immediate, and the invalid body is not examined.
		time.Sleep(maxQueueDelay + 100*time.Millisecond)
		start := time.Now()
		reply := f.requireStatus(503, "/v1/traces", []byte("not gzip"), "Content-Encoding", "gzip")
		if elapsed := time.Since(start); elapsed > 100*time.Millisecond || reply.header.Get("Retry-After") == "" {
			t.Errorf("the refusal took %s and has the header %v, expected at most 100 ms and Retry-After", elapsed, reply.header)
		}
		senders.Wait()
		if maxCount := budgetBytes / (3 * len(body)); len(f.requests) == 0 || len(f.requests) > maxCount {
			t.Errorf("%d requests were admitted, expected 1 to %d", len(f.requests), maxCount)
		}
		f.requireStatus(200, "/v1/traces", make([]byte, 4<<20)) // Its cost exceeds the whole budget.
	})
}

func TestSlowSender(t *testing.T) {
	const bodyBytes = 4 << 20
	for name, test := range map[string]struct {
		chunkBytes     int
		pause          time.Duration
		expectedStatus int
	}{
		"steady":    {2 * minBytesPerSecond, time.Second, 200},
		"trickling": {1, time.Second, 503},
		"stalled":   {bodyBytes / 2, time.Minute, 503},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, Config{}, func(t *testing.T, f *fixture) {
				socket, err := f.env.Network.Dial(t.Context(), strings.TrimPrefix(f.baseURL, "http://"))
				require.NoError(t, err)
				defer socket.Close()
				go func() {
					_, err := fmt.Fprintf(socket, "POST /v1/logs HTTP/1.1\r\nHost: n1\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n", testToken, protobufContentType, bodyBytes)
					for sentBytes := 0; err == nil && sentBytes < bodyBytes; sentBytes += test.chunkBytes {
						if _, err = socket.Write(make([]byte, test.chunkBytes)); err == nil {
							err = platform.Sleep(t.Context(), test.pause)
						}
					}
				}()
				start := time.Now()
				response, err := http.ReadResponse(bufio.NewReader(socket), nil)
				require.NoError(t, err)
				defer response.Body.Close()
				if elapsed := time.Since(start); response.StatusCode != test.expectedStatus || (test.expectedStatus == 503 && elapsed > readTimeout+time.Second) {
					t.Errorf("status = %d after %s, expected %d", response.StatusCode, elapsed, test.expectedStatus)
				}
			})
		})
	}
}

func TestRoutingTable(t *testing.T) {
	runSimulated(t, Config{}, func(t *testing.T, f *fixture) {
		expected := `{"version":5,"ranges":[{"first_slot":0,"last_slot":32767,"partition":0,"http_url":"http://n1:4318","grpc_address":"n1:4317"},` +
			`{"first_slot":32768,"last_slot":65535,"partition":1,"http_url":"http://n1:4318","grpc_address":"n1:4317"}]}` + "\n"
		if reply := f.send(http.MethodGet, "/api/v1/routing", nil); string(reply.body) != expected {
			t.Errorf("routing table = %s, expected %s", reply.body, expected)
		}
	})
}

func TestAlternativeHeaderSpellingsAreAccepted(t *testing.T) {
	runSimulated(t, Config{}, func(_ *testing.T, f *fixture) {
		f.requireStatus(200, "/v1/logs", generateBody(record.Logs, 1), "Content-Type", "application/protobuf")
		f.requireStatus(200, "/v1/logs", generateBody(record.Logs, 1), "Content-Encoding", "none")
	})
}

func TestRecordsUnderTheRetiredFieldAreCounted(t *testing.T) {
	runSimulated(t, Config{}, func(t *testing.T, f *fixture) {
		f.requireStatus(200, "/v1/logs", []byte(strings.Replace(jsonLogs, "scopeLogs", "instrumentationLibraryLogs", 1)), "Content-Type", jsonContentType)
		if recordCount := f.getLastRequest().RecordCount; recordCount != 1 {
			t.Errorf("RecordCount = %d, expected 1", recordCount)
		}
	})
}

func TestFastRefusalKeepsItsConnectionAndOutlastsTheBackoffOfAnSDK(t *testing.T) {
	runSimulated(t, Config{}, func(t *testing.T, f *fixture) {
		dialCount, transport := 0, f.client.Transport.(*http.Transport)
		dial := transport.DialContext
		transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			dialCount++
			return dial(ctx, network, address)
		}
		for _, failureDelay := range []time.Duration{0, 4 * time.Second} {
			f.reply = func(context.Context, *protocol.AppendRequest) (*protocol.AppendResponse, error) {
				time.Sleep(failureDelay)
				return nil, status.Errorf(status.Unavailable, "no quorum")
			}
			for ingestID, expectedSeconds := range map[string]string{"": "2", "key": "1"} {
				if failureDelay > 0 {
					expectedSeconds = "1" // The attempt itself has used the time.
				}
				if actual := f.requireStatus(503, "/v1/traces", generateBody(record.Traces, 1), ingestIDHeader, ingestID).header.Get("Retry-After"); actual != expectedSeconds {
					t.Errorf("Retry-After is %q for the ingest ID %q, expected %s", actual, ingestID, expectedSeconds)
				}
			}
			if hasRedialed := dialCount > 1; hasRedialed != (failureDelay > 0) {
				t.Errorf("%d connections after failures that took %v, expected a second one only after a slow failure", dialCount, failureDelay)
			}
		}
	})
}
