package client

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/unaryhttp"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// startCountingServer returns the address of a gRPC server that acknowledges every batch.
func startCountingServer(t *testing.T, closesConnections bool, requestCount *atomic.Int64) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := &unaryhttp.Server{IOTimeout: time.Minute, IdleTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler)}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if requestCount.Add(1); closesConnections {
			w.Header().Set("Connection", "close")
		}
		w.Header().Set("Content-Type", "application/grpc")
		w.Header()[http.TrailerPrefix+"Grpc-Status"] = []string{"0"}
		_, _ = w.Write(make([]byte, 5))
	})
	go func() { _ = server.Serve(listener) }() // It returns at Close.
	t.Cleanup(func() { _ = server.Close() })
	return listener.Addr().String()
}

func TestOnlyReconnectAnywhereLeavesANodeThatClosesConnections(t *testing.T) {
	const batchCount = 200
	for _, reconnectsAnywhere := range []bool{false, true} {
		var closingCount, keepingCount atomic.Int64
		sender := newTestSender(t, SenderConfig{
			GRPCAddresses: []string{startCountingServer(t, true, &closingCount), startCountingServer(t, false, &keepingCount)}, ReconnectAnywhere: reconnectsAnywhere,
		})
		for range batchCount {
			ack, err := sender.Send(t.Context(), Batch{Signal: SignalLogs})
			if err != nil || ack.AttemptCount != 1 {
				t.Fatalf("Send() = %+v, %v, expected one attempt", ack, err)
			}
		}
		if hasLeft := closingCount.Load() < batchCount/2; hasLeft != reconnectsAnywhere || closingCount.Load()+keepingCount.Load() != batchCount {
			t.Errorf("with ReconnectAnywhere %t the closing node has %d batches and the other %d", reconnectsAnywhere, closingCount.Load(), keepingCount.Load())
		}
	}
}
