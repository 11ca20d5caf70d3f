package ingest

import (
	"bufio"
	"bytes"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// BenchmarkHTTP sends one request at a time over loopback, from a client that
// parses nothing, to a mock leader. With -cpu 1 the time is the CPU cost.
func BenchmarkHTTP(b *testing.B) {
	for _, recordCount := range []int{10, 500} {
		for _, encoding := range []string{"identity", "gzip"} {
			b.Run(fmt.Sprintf("records=%d/%s", recordCount, encoding), func(b *testing.B) {
				f := startFixture(b, platform.NewSystemEnv(), Config{})
				socket, err := f.env.Network.Dial(b.Context(), strings.TrimPrefix(f.baseURL, "http://"))
				require.NoError(b, err)
				defer socket.Close()
				body := encoders[encoding](generateBody(record.Traces, recordCount))
				request := fmt.Appendf(nil, "POST /v1/traces HTTP/1.1\r\nHost: n1\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\n"+
					"Content-Encoding: %s\r\nIdempotency-Key: key\r\nContent-Length: %d\r\n\r\n%s", testToken, protobufContentType, encoding, len(body), body)
				reader := bufio.NewReader(socket)
				b.ReportAllocs()
				for b.Loop() {
					_, err := socket.Write(request)
					require.NoError(b, err)
					line, err := reader.ReadSlice('\n')
					if !bytes.HasPrefix(line, []byte("HTTP/1.1 200")) {
						b.Fatalf("status line = %q, error %v", line, err)
					}
					for err == nil && len(line) > len("\r\n") {
						line, err = reader.ReadSlice('\n')
					}
				}
			})
		}
	}
}

// rawCodec passes encoded messages through.
type rawCodec struct{}

func (rawCodec) Marshal(message any) ([]byte, error) { return message.([]byte), nil }
func (rawCodec) Unmarshal([]byte, any) error         { return nil }
func (rawCodec) Name() string                        { return "proto" }

// BenchmarkGRPC includes the cost of the reference client.
func BenchmarkGRPC(b *testing.B) {
	for _, recordCount := range []int{10, 500} {
		b.Run(fmt.Sprintf("records=%d", recordCount), func(b *testing.B) {
			f := startFixture(b, platform.NewSystemEnv(), Config{})
			connection := f.dialGRPC(f.grpcAddress, insecure.NewCredentials())
			ctx, body := f.newGRPCContext(), generateBody(record.Traces, recordCount)
			b.ReportAllocs()
			for b.Loop() {
				require.NoError(b, connection.Invoke(ctx, "/opentelemetry.proto.collector.trace.v1.TraceService/Export", body, nil, grpc.ForceCodec(rawCodec{})))
			}
		})
	}
}
