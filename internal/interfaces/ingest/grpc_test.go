package ingest

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/plog/plogotlp"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	_ "google.golang.org/grpc/encoding/gzip" // The client's compressor.
	"google.golang.org/grpc/metadata"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// dialGRPC returns a connection of the reference gRPC client.
func (f *fixture) dialGRPC(address string, transportCredentials credentials.TransportCredentials) *grpc.ClientConn {
	dial := func(ctx context.Context, address string) (net.Conn, error) { return f.env.Network.Dial(ctx, address) }
	connection, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(transportCredentials), grpc.WithContextDialer(dial))
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func (f *fixture) newGRPCContext(pairs ...string) context.Context {
	return metadata.AppendToOutgoingContext(f.t.Context(), append(pairs, "authorization", "Bearer "+testToken)...)
}

func newTraceRequest(t testing.TB, recordCount int) ptraceotlp.ExportRequest {
	request := ptraceotlp.NewExportRequest()
	require.NoError(t, request.UnmarshalProto(generateBody(record.Traces, recordCount)))
	return request
}

func TestGRPCExport(t *testing.T) {
	runSimulated(t, Config{}, func(t *testing.T, f *fixture) {
		connection := f.dialGRPC(f.grpcAddress, insecure.NewCredentials())
		request := newTraceRequest(t, 40_000) // Beyond the flow-control window and the usual limit of 4 MiB.
		body, err := request.MarshalProto()
		require.NoError(t, err)
		f.requireStatus(200, "/v1/traces", body, ingestIDHeader, "key")
		expected := f.getLastRequest()

		f.setReply(&protocol.AppendResponse{Partition: 1, Offset: 9, Replayed: true, ErasedCount: 2}, nil)
		for _, compressor := range []string{"identity", "gzip"} {
			var header metadata.MD
			response, err := ptraceotlp.NewGRPCClient(connection).Export(f.newGRPCContext("idempotency-key", "key"), request, grpc.Header(&header), grpc.UseCompressor(compressor))
			require.NoError(t, err)
			if response.PartialSuccess().RejectedSpans() != 2 || strings.Join(append(header["tombline-position"], header["idempotent-replayed"]...), " ") != "1:9 true" {
				t.Errorf("answer rejected %d spans with metadata %v, expected 2, a position and a replay", response.PartialSuccess().RejectedSpans(), header)
			}
			if actual := f.getLastRequest(); actual.ID != expected.ID || actual.PayloadDigest != expected.PayloadDigest || !bytes.Equal(actual.Body, body) {
				t.Errorf("gRPC with %s and HTTP forwarded different requests", compressor)
			}
		}

		_, err = plogotlp.NewGRPCClient(connection).Export(f.newGRPCContext("idempotency-key", "empty"), plogotlp.NewExportRequest())
		if err != nil || f.getLastRequest().Signal != record.Logs {
			t.Errorf("empty logs export has signal %s and error %v", f.getLastRequest().Signal, err)
		}
		_, err = pmetricotlp.NewGRPCClient(connection).Export(f.newGRPCContext("idempotency-key", "empty"), pmetricotlp.NewExportRequest())
		if err != nil || f.getLastRequest().Signal != record.Metrics {
			t.Errorf("empty metrics export has signal %s and error %v", f.getLastRequest().Signal, err)
		}
	})
}

func TestGRPCFailures(t *testing.T) {
	runSimulated(t, Config{MaxBodyBytes: 100_000}, func(t *testing.T, f *fixture) {
		client := ptraceotlp.NewGRPCClient(f.dialGRPC(f.grpcAddress, insecure.NewCredentials()))
		small, large := newTraceRequest(t, 1), newTraceRequest(t, 20_000)
		requireCode := func(ctx context.Context, request ptraceotlp.ExportRequest, expectedCode codes.Code, expectedMessage string) {
			t.Helper()
			_, err := client.Export(ctx, request)
			failure := grpcstatus.Convert(err)
			var retryDelay time.Duration
			for _, detail := range failure.Details() {
				retryDelay = detail.(*errdetails.RetryInfo).GetRetryDelay().AsDuration()
			}
			if failure.Code() != expectedCode || !strings.Contains(failure.Message(), expectedMessage) || (retryDelay == time.Second) != (expectedCode == codes.Unavailable) {
				t.Errorf("error = %v with retry delay %s, expected %s and %q", err, retryDelay, expectedCode, expectedMessage)
			}
		}
		requireCode(t.Context(), large, codes.Unauthenticated, "Bearer")
		requireCode(metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer other"), small, codes.PermissionDenied, "")
		requireCode(f.newGRPCContext(), large, codes.ResourceExhausted, "100000 bytes")
		for _, test := range leaderFailures {
			f.setReply(nil, test.err)
			requireCode(f.newGRPCContext("idempotency-key", "key"), small, test.expectedCode, test.expectedMessage)
		}
	})
}

func TestGRPCOverTLS(t *testing.T) {
	runSimulated(t, Config{}, func(t *testing.T, f *fixture) {
		secret, roots := security.GenerateSecret(), x509.NewCertPool()
		serverTLS, err := secret.NewServerTLSConfig([]string{"n1"})
		require.NoError(t, err)
		authority, err := secret.EncodeAuthority()
		require.NoError(t, err)
		roots.AppendCertsFromPEM(authority)
		address, request := f.startGRPCServer(serverTLS), newTraceRequest(t, 10)

		_, err = ptraceotlp.NewGRPCClient(f.dialGRPC(address, credentials.NewTLS(&tls.Config{RootCAs: roots}))).Export(f.newGRPCContext(), request)
		require.NoError(t, err)
		if _, err := ptraceotlp.NewGRPCClient(f.dialGRPC(address, insecure.NewCredentials())).Export(f.newGRPCContext(), request); err == nil {
			t.Error("the TLS port served a plaintext client")
		}
	})
}

func TestGRPCCompressionRules(t *testing.T) {
	runSimulated(t, Config{}, func(t *testing.T, f *fixture) {
		protocols := new(http.Protocols)
		protocols.SetUnencryptedHTTP2(true)
		f.client.Transport.(*http.Transport).Protocols, f.baseURL = protocols, "http://"+f.grpcAddress
		// A success has its status in the trailer.
		for encoding, expectedStatus := range map[string]string{"gzip": "", "br": "12", "identity": "13"} {
			header := f.requireStatus(200, "/opentelemetry.proto.collector.logs.v1.LogsService/Export", []byte{1, 0, 0, 0, 0},
				"Content-Type", grpcContentType, "Grpc-Encoding", encoding).header
			if header.Get("Grpc-Status") != expectedStatus || !strings.Contains(header.Get("Grpc-Accept-Encoding"), "gzip") {
				t.Errorf("header for %s = %v, expected status %q and the accepted encodings", encoding, header, expectedStatus)
			}
		}
	})
}

func TestGRPCShutdownAnswersRequestInFlight(t *testing.T) {
	runSimulated(t, Config{}, func(t *testing.T, f *fixture) {
		listener, server := f.listen(), f.service.NewGRPCServer(f.mux, nil)
		go func() { _ = server.Serve(listener) }()
		connection, stopped := f.dialGRPC(listener.Addr().String(), insecure.NewCredentials()), make(chan error, 1)
		f.reply = func(context.Context, *protocol.AppendRequest) (*protocol.AppendResponse, error) {
			go func() { stopped <- server.Shutdown(t.Context()) }()
			time.Sleep(time.Second)
			if connection.GetState() == connectivity.Ready {
				t.Error("the client has received no GOAWAY")
			}
			return &protocol.AppendResponse{}, nil
		}
		_, err := ptraceotlp.NewGRPCClient(connection).Export(f.newGRPCContext(), newTraceRequest(t, 1))
		require.NoError(t, err)
		require.NoError(t, <-stopped)
	})
}

func TestGRPCCallBeyondTheBudgetGetsARetryDelay(t *testing.T) {
	runSimulated(t, Config{}, func(t *testing.T, f *fixture) {
		listener, server := f.listen(), f.service.NewGRPCServer(f.mux, nil)
		server.BudgetBytes = 1
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		exporter := ptraceotlp.NewGRPCClient(f.dialGRPC(listener.Addr().String(), insecure.NewCredentials()))
		f.reply = func(context.Context, *protocol.AppendRequest) (*protocol.AppendResponse, error) {
			_, err := exporter.Export(f.newGRPCContext(), newTraceRequest(t, 1))
			if refusal := grpcstatus.Convert(err); refusal.Code() != codes.Unavailable || len(refusal.Details()) != 1 {
				t.Errorf("the second call has the error %v, expected UNAVAILABLE with a retry delay", err)
			}
			return &protocol.AppendResponse{}, nil
		}
		_, err := exporter.Export(f.newGRPCContext(), newTraceRequest(t, 1))
		require.NoError(t, err)
	})
}
