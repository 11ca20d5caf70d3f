package node

import (
	"net"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestClientSocketsHaveASendTimeout(t *testing.T) {
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := newConnectionLimiter(prometheus.NewRegistry()).wrapListener(plain, httpConnectionBytes)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	raw, err := accepted.(*limitedSocket).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		if milliseconds, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT); err != nil || int64(milliseconds) != sendTimeout.Milliseconds() {
			t.Errorf("TCP_USER_TIMEOUT = %d ms, %v, expected %v", milliseconds, err, sendTimeout)
		}
	}))
}
