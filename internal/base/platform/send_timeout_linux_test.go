package platform

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/testsupport/require"
)

func TestSendTimeoutEndsAWriteThatNobodyReads(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()

	require.NoError(t, SetSendTimeout(accepted.(*net.TCPConn), 300*time.Millisecond))
	require.NoError(t, accepted.SetWriteDeadline(time.Now().Add(20*time.Second)))
	for chunk := make([]byte, 1<<20); err == nil; {
		_, err = accepted.Write(chunk)
	}
	if !errors.Is(err, syscall.ETIMEDOUT) {
		t.Fatalf("Write() = %v, expected ETIMEDOUT before the deadline", err)
	}
}
