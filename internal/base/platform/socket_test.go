package platform

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func TestSocketStreamBehavesLikeItsSocket(t *testing.T) {
	listener, err := tcpNetwork{}.Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, dialErr := tcpNetwork{}.Dial(t.Context(), listener.Addr().String())
	server, err := listener.Accept()
	if err := errors.Join(dialErr, err); err != nil {
		t.Fatal(err)
	}
	writer, reader := NewSocketStream(client), NewSocketStream(server)

	// sent exceeds the buffers of both sockets, so the first write stops at its deadline.
	sent := make([]byte, 64<<20)
	_, _ = rand.Read(sent)
	_ = client.SetDeadline(time.Now().Add(20 * time.Millisecond))
	writtenBytes, writeErr := writer.Write(sent)
	if _, readErr := writer.Read(make([]byte, 1)); !errors.Is(writeErr, os.ErrDeadlineExceeded) || !errors.Is(readErr, os.ErrDeadlineExceeded) {
		t.Fatalf("Write returned %v and Read %v, expected two timeouts", writeErr, readErr)
	}
	_ = client.SetDeadline(time.Time{})
	go func() {
		_, _ = writer.Write(sent[writtenBytes:])
		_ = client.Close()
	}()
	if received, err := io.ReadAll(reader); err != nil || !bytes.Equal(received, sent) {
		t.Fatalf("read %d bytes with error %v, expected the %d that were sent", len(received), err, len(sent))
	}
	if _, err := reader.Write(sent); err == nil {
		t.Fatal("Write to a closed peer succeeded")
	}
	_ = server.Close()
	if _, err := reader.Read(sent); !errors.Is(err, net.ErrClosed) {
		t.Fatalf("Read of a closed socket returned %v, expected %v", err, net.ErrClosed)
	}
}
