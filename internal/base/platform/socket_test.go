package platform_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/testsupport/require"
)

func openSocketPair(t *testing.T) (dialed, accepted net.Conn) {
	network := platform.NewSystemEnv().Network
	listener, err := network.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err = network.Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return dialed, accepted
}

func TestSocketIOTransfersMoreThanTheBuffersOfTheKernel(t *testing.T) {
	dialed, accepted := openSocketPair(t)
	data, writtenBytes := make([]byte, 32<<20), make(chan int, 1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	go func() {
		count, err := platform.NewSocketIO(dialed).Write(data)
		if err = errors.Join(err, dialed.Close()); err != nil {
			t.Error(err)
		}
		writtenBytes <- count
	}()
	received, err := io.ReadAll(platform.NewSocketIO(accepted))
	require.NoError(t, err)
	require.Equal(t, len(data), <-writtenBytes)
	require.Equal(t, true, bytes.Equal(data, received))
}

func TestSocketIOReturnsTheErrorsOfItsSocket(t *testing.T) {
	dialed, accepted := openSocketPair(t)
	socketIO, data := platform.NewSocketIO(dialed), make([]byte, 64<<20)
	requireErrors := func(expectedReadErr, expectedWriteErr error) {
		t.Helper()
		_, readErr := socketIO.Read(data)
		count, writeErr := socketIO.Write(data)
		if !errors.Is(readErr, expectedReadErr) || !errors.Is(writeErr, expectedWriteErr) || count == len(data) {
			t.Fatalf("the errors are %v and %v after %d bytes, expected %v and %v", readErr, writeErr, count, expectedReadErr, expectedWriteErr)
		}
	}
	require.NoError(t, dialed.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
	require.NoError(t, dialed.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
	requireErrors(os.ErrDeadlineExceeded, os.ErrDeadlineExceeded)
	require.NoError(t, errors.Join(dialed.SetDeadline(time.Time{}), accepted.(*net.TCPConn).SetLinger(0), accepted.Close()))
	requireErrors(syscall.ECONNRESET, syscall.EPIPE)
	require.NoError(t, dialed.Close())
	requireErrors(net.ErrClosed, net.ErrClosed)
}
