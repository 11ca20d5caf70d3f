package node

import (
	"net"
	"net/http"
	"runtime/debug"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestIdleConnectionsStayWithinTheirShareOfTheMemoryLimit(t *testing.T) {
	const budgetBytes = 8 * grpcConnectionBytes
	for _, test := range []struct {
		connectionBytes, expectedCount int64
		isMemoryLow                    bool
	}{{grpcConnectionBytes, 8, false}, {httpConnectionBytes, 14, false}, {grpcConnectionBytes, 3, true}} {
		previousLimit := debug.SetMemoryLimit(connectionMemoryDivisor * budgetBytes)
		limiter := newConnectionLimiter(prometheus.NewRegistry())
		debug.SetMemoryLimit(previousLimit)
		limiter.isMemoryLow = func() bool { return test.isMemoryLow }
		plain, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listener := limiter.wrapListener(plain, test.connectionBytes)
		t.Cleanup(func() { _ = listener.Close() })
		for range 40 {
			sender, err := new(net.Dialer).DialContext(t.Context(), "tcp", plain.Addr().String())
			require.NoError(t, err)
			accepted, err := listener.Accept()
			require.NoError(t, err)
			t.Cleanup(func() { _, _ = sender.Close(), accepted.Close() })
			limiter.recordState(accepted, http.StateIdle)
			limiter.idleElements[accepted].Value = idleConnection{accepted, time.Now().Add(-minEvictionAge)}
		}
		if openCount, _ := limiter.getUsage(); openCount != test.expectedCount {
			t.Errorf("%+v: %d connections are open", test, openCount)
		}
	}
}
