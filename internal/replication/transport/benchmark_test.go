package transport

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	dto "github.com/prometheus/client_model/go"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// startLoopbackPair returns two transports on real TCP, and the Target of the second.
func startLoopbackPair(t testing.TB) (caller, callee *Transport, target Target) {
	secret := security.GenerateSecret()
	start := func(id cluster.NodeID) *Transport {
		started, err := New(platform.NewSystemEnv(), Config{LocalID: id, ListenAddress: "127.0.0.1:0", Secret: secret})
		require.NoError(t, err)
		t.Cleanup(func() { _ = started.Close() })
		return started
	}
	caller, callee = start(1), start(2)
	return caller, callee, Target{ID: 2, Address: callee.Address()}
}

func TestCallOverTCP(t *testing.T) {
	caller, callee, target := startLoopbackPair(t)
	handleEcho(callee)
	node := &testNode{Transport: caller}
	require.NoError(t, node.callEcho(t.Context(), target, makeRandomBytes(1, 5<<20)))
	require.NoError(t, callee.Close())
	requireUnreachable(t, node.callEcho(t.Context(), target, nil))
}

func readCPUNanoseconds() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// BenchmarkCall reports the CPU time and the socket writes of both ends together.
func BenchmarkCall(b *testing.B) {
	method := NewMethod[blob, blob]("test.upload")
	for _, size := range []int{600, 20_000} {
		for _, concurrency := range []int{1, 64} {
			b.Run(fmt.Sprintf("bytes=%d/concurrency=%d", size, concurrency), func(b *testing.B) {
				caller, callee, target := startLoopbackPair(b)
				reply := &blob{make([]byte, 24)}
				method.Handle(callee, func(context.Context, cluster.NodeID, *blob) (*blob, error) { return reply, nil })
				request := &blob{make([]byte, size)}
				var started atomic.Int64
				var callers sync.WaitGroup
				b.ReportAllocs()
				b.ResetTimer()
				startCPU := readCPUNanoseconds()
				for range concurrency {
					callers.Go(func() {
						for started.Add(1) <= int64(b.N) {
							if _, err := method.Call(b.Context(), caller, target, request); err != nil {
								b.Error(err)
							}
						}
					})
				}
				callers.Wait()
				b.ReportMetric(float64(readCPUNanoseconds()-startCPU)/float64(b.N), "cpu-ns/op")
				b.ReportMetric((countWrites(caller)+countWrites(callee))/float64(b.N), "writes/op")
			})
		}
	}
}

func BenchmarkStream(b *testing.B) {
	caller, callee, target := startLoopbackPair(b)
	chunk := make([]byte, 1<<20)
	streamMethod.Handle(callee, func(_ context.Context, _ cluster.NodeID, _ *blob, w io.Writer) (err error) {
		for index := 0; index < b.N && err == nil; index++ {
			_, err = w.Write(chunk)
		}
		return err
	})
	b.SetBytes(int64(len(chunk)))
	startCPU := readCPUNanoseconds()
	stream, err := streamMethod.Open(b.Context(), caller, target, nil)
	require.NoError(b, err)
	defer stream.Close()
	_, err = io.Copy(io.Discard, stream)
	require.NoError(b, err)
	b.ReportMetric(float64(readCPUNanoseconds()-startCPU)/float64(b.N*len(chunk)), "cpu-ns/byte")
}

func countWrites(t *Transport) float64 {
	var metric dto.Metric
	_ = t.writeCount.Write(&metric)
	return metric.GetCounter().GetValue()
}
