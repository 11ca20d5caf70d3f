package reader

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/stores/tombstone"
	"github.com/torvik/tombline/internal/testsupport/require"
)

// queueBeyondReceiver writes until the send queue holds bytes that the idle
// receiver has no room for, but does not block. It returns the size of the body.
func queueBeyondReceiver(w http.ResponseWriter, response *Response) (bodyBytes int64, err error) {
	const chunkBytes, minUnsentBytes = 16 << 10, 96 << 10
	socket := response.connection.Conn.(*net.TCPConn)
	err = socket.SetWriteBuffer(1 << 20)
	// SIOCOUTQ would also count bytes that have arrived but are not acknowledged yet.
	for unsentBytes := 0; err == nil && unsentBytes < minUnsentBytes; bodyBytes += chunkBytes {
		if _, err = w.Write(make([]byte, chunkBytes)); err == nil {
			time.Sleep(time.Millisecond)
			err = controlSocket(socket, func(descriptor int) (err error) {
				unsentBytes, err = unix.IoctlGetInt(descriptor, unix.SIOCOUTQNSD)
				return err
			})
		}
	}
	return bodyBytes, err
}

// TestSendQueueKeepsResponseAlive uses real sockets. In each case the handler
// has returned while part of the body is in the send queue of the kernel.
func TestSendQueueKeepsResponseAlive(t *testing.T) {
	const timeout = sendGracePeriod * 4 / 5
	endings := map[string]func(f *fixture, socket net.Conn, response *Response, bodyBytes int64){
		"client reads": func(f *fixture, socket net.Conn, _ *Response, bodyBytes int64) {
			f.requireBody(socket, bodyBytes)
			f.waitForWatermark(1, timeout)
		},
		"client resets": func(f *fixture, socket net.Conn, _ *Response, _ int64) {
			if encrypted, ok := socket.(*tls.Conn); ok {
				socket = encrypted.NetConn()
			}
			require.NoError(f.t, socket.Close())
			f.waitForWatermark(1, timeout)
		},
		"erasure touches it": func(f *fixture, socket net.Conn, response *Response, bodyBytes int64) {
			response.SetRecheck(func(context.Context, *tombstone.View) (bool, error) { return false, nil })
			f.waitForWatermark(1, timeout)
			if receivedBytes := f.requireReset(socket); receivedBytes >= bodyBytes {
				f.t.Errorf("the client received all %d bytes after the watermark rose", receivedBytes)
			}
		},
		"process exits": func(f *fixture, socket net.Conn, response *Response, _ int64) {
			require.NoError(f.t, response.connection.Conn.Close()) // The kernel does the same at exit.
			f.requireReset(socket)
		},
	}
	serverTLS, err := security.GenerateSecret().NewServerTLSConfig(nil)
	require.NoError(t, err)
	for name, end := range endings {
		for _, tlsConfig := range []*tls.Config{nil, serverTLS} {
			for _, connectionHeader := range []string{"keep-alive", "close"} {
				t.Run(fmt.Sprintf("%s, tls=%t, %s", name, tlsConfig != nil, connectionHeader), func(t *testing.T) {
					t.Parallel()
					f := startFixture(t, platform.NewSystemEnv(), tlsConfig)
					var bodyBytes int64
					responses := make(chan *Response, 1)
					f.respond = func(w http.ResponseWriter, response *Response) (err error) {
						bodyBytes, err = queueBeyondReceiver(w, response)
						responses <- response
						return err
					}
					socket := f.sendRequest(connectionHeader)
					response := <-responses
					for response.connection.getPhase(response) < phaseDraining {
						time.Sleep(time.Millisecond)
					}
					f.erase()
					time.Sleep(100 * time.Millisecond) // Several polls of the queue.
					f.requireWatermark(0)
					end(f, socket, response, bodyBytes)
				})
			}
		}
	}
}
