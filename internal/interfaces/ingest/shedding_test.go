package ingest

import (
	"sync/atomic"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/peer"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestSheddingClosesConnectionsAtABoundedRateAndRefusesNothing(t *testing.T) {
	var mustShed atomic.Bool
	runSimulated(t, Config{MustShedConnections: mustShed.Load}, func(t *testing.T, f *fixture) {
		f.service.shedder.coreCount = 1
		client, request := ptraceotlp.NewGRPCClient(f.dialGRPC(f.grpcAddress, insecure.NewCredentials())), newTraceRequest(t, 1)
		var lastAddress string
		for _, step := range []struct {
			mustShed           bool
			duration           time.Duration
			minCount, maxCount int
		}{{false, time.Second, 1, 1}, {true, 2 * time.Second, 9, 10}, {true, 8 * time.Second, 19, 21}, {true, 5 * time.Second, 4, 6}, {false, 5 * time.Second, 0, 1}} {
			mustShed.Store(step.mustShed)
			dialCount := 0
			for start := time.Now(); time.Since(start) < step.duration; time.Sleep(50 * time.Millisecond) {
				var connection peer.Peer
				_, err := client.Export(f.newGRPCContext(), request, grpc.Peer(&connection))
				require.NoError(t, err)
				if address := connection.LocalAddr.String(); address != lastAddress {
					dialCount, lastAddress = dialCount+1, address
				}
			}
			if dialCount < step.minCount || dialCount > step.maxCount {
				t.Errorf("%+v: the sender has opened %d connections", step, dialCount)
			}
		}
		mustShed.Store(true)
		sentAt := time.Now()
		if f.requireStatus(200, "/v1/traces", nil); f.service.shedder.closedAt.Before(sentAt) {
			t.Error("the response to an HTTP request has not shed its connection")
		}
	})
}
