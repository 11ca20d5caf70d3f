// Package unaryhttp is an HTTP/2 server for calls with one small response, such as unary gRPC.
//
// The server of net/http passes each frame among three goroutines, and writes the header, body and
// trailer of a response separately. This one reads on one goroutine, starts a handler when the
// request has arrived or the socket is empty, and lets the handler's goroutine send the whole
// response in one write. journal/measurements/stock-traffic.md has the measurements.
//
// Invariants:
//   - The unread request data of a connection is at most windowBytes.
//   - A connection runs at most maxStreamCount handlers, those of reset streams included.
//   - A peer that does not read stops being read, and is disconnected after Server.IOTimeout.
//   - A valid request without a complete response is reset with REFUSED_STREAM or CANCEL, or loses
//     its connection. gRPC turns every other code into a status that OTLP exporters do not retry.
package unaryhttp

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
)

// acceptRetryDelay follows a temporary failure of Accept, such as a lack of descriptors.
const acceptRetryDelay = 50 * time.Millisecond

// Server serves HTTP/2 with prior knowledge, or over TLS. Its fields must not change after Serve is called.
type Server struct {
	// Handler has its response buffered. A header with http.TrailerPrefix is a trailer.
	// As in net/http, "Connection: close" sends GOAWAY, also if the client has canceled the request.
	// Of http.ResponseController it can use SetReadDeadline.
	Handler http.Handler
	// TLSConfig is nil for plaintext.
	TLSConfig *tls.Config
	// IOTimeout bounds the handshake and each write.
	IOTimeout time.Duration
	// IdleTimeout closes a connection without a stream.
	IdleTimeout time.Duration
	// MaxConnectionAge, unless 0, is the age by which a response sends GOAWAY.
	MaxConnectionAge time.Duration
	// BudgetBytes, unless 0, bounds both the streams and the unread data of all connections. Beyond the first, a connection
	// gets only one stream. Beyond the second, it is not read while it has unread data.
	BudgetBytes int64
	// OverloadHeader is the response, with status 200, to a stream beyond BudgetBytes.
	OverloadHeader http.Header
	// ConnState, unless nil, is as in http.Server.
	ConnState func(net.Conn, http.ConnState)
	Logger    *slog.Logger

	usage   memoryUsage
	workers platform.WorkerPool
	// readers counts the goroutines of connections.
	readers sync.WaitGroup

	mutex       sync.Mutex
	listener    net.Listener
	connections map[*connection]struct{}
	isStopped   bool
}

// Serve serves the connections of listener. After Shutdown or Close it waits for the handlers and returns nil.
func (s *Server) Serve(listener net.Listener) error {
	s.mutex.Lock()
	s.listener, s.connections = listener, map[*connection]struct{}{}
	isStopped := s.isStopped
	s.mutex.Unlock()
	if isStopped {
		return listener.Close()
	}
	for {
		socket, err := listener.Accept()
		var temporary interface{ Temporary() bool }
		switch {
		case !s.addConnection(socket):
			s.readers.Wait()
			s.workers.Close()
			return nil
		case errors.As(err, &temporary) && temporary.Temporary():
			time.Sleep(acceptRetryDelay)
		case err != nil:
			return err
		}
	}
}

// addConnection serves socket, unless that is nil, and reports whether s is running.
func (s *Server) addConnection(socket net.Conn) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case socket == nil:
	case s.isStopped:
		_ = socket.Close()
	default:
		c := newConnection(s, socket)
		s.connections[c] = struct{}{}
		s.readers.Go(func() {
			c.serve()
			s.mutex.Lock()
			defer s.mutex.Unlock()
			delete(s.connections, c)
		})
	}
	return !s.isStopped
}

func (s *Server) stopAccepting() []*connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStopped && s.listener != nil {
		_ = s.listener.Close() // Serve returns on any error now.
	}
	s.isStopped = true
	return slices.Collect(maps.Keys(s.connections))
}

// Shutdown closes the listener, sends GOAWAY, and waits until the requests in flight or ctx end.
func (s *Server) Shutdown(ctx context.Context) error {
	connections := s.stopAccepting()
	for _, c := range connections {
		go c.drain() // Its write can block until the connection closes.
	}
	for _, c := range connections {
		select {
		case <-c.ctx.Done():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Close closes the listener and the connections, which cancels their requests.
func (s *Server) Close() error {
	for _, c := range s.stopAccepting() {
		c.close()
	}
	return nil
}
