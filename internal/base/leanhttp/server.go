// Package leanhttp serves plain HTTP/1.1 uploads in front of a net/http server, at
// a fraction of its cost; journal/decisions/phone-requests.md has the measurements.
//
// It takes only a POST to one of its paths with a declared length and a well-formed
// head. At the first other request it passes the connection to net/http, with every
// byte of that request unread. So all errors and rare features of HTTP stay with net/http,
// but the large heads that it holds share a budget.
//
// A handler must not keep the request or its headers, and its response is buffered.
// The context of a request ends with the server, not when the client disconnects.
package leanhttp

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
)

// Server serves one listener.
type Server struct {
	fallback         *http.Server
	paths            []string
	maxConnectionAge time.Duration
	// ctx is the parent of the contexts of all requests.
	ctx    context.Context
	cancel context.CancelFunc
	// changed is notified when a connection ends.
	changed platform.Notifier
	// headBytes is the sum of each headCharge.
	headBytes atomic.Int64

	mutex          sync.Mutex
	connections    map[*connection]struct{}
	isShuttingDown bool
}

// NewServer returns a Server for uploads to paths. It uses the Handler, ConnState, ErrorLog,
// ReadHeaderTimeout, ReadTimeout and IdleTimeout of fallback, all of which must be set.
// The response to an upload closes a connection that is near maxConnectionAge, unless that is 0.
func NewServer(fallback *http.Server, paths []string, maxConnectionAge time.Duration) *Server {
	closeExpiredConnections(fallback, paths)
	trackHeads(fallback)
	s := &Server{fallback: fallback, paths: paths, maxConnectionAge: maxConnectionAge, connections: map[*connection]struct{}{}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

type expiryKey struct{}

// closeExpiredConnections applies the expiry of a passedSocket to the uploads that fallback serves.
func closeExpiredConnections(fallback *http.Server, paths []string) {
	handler, deriveContext := fallback.Handler, fallback.ConnContext
	fallback.ConnContext = func(ctx context.Context, socket net.Conn) context.Context {
		if deriveContext != nil {
			ctx = deriveContext(ctx, socket)
		}
		if passed, isPassed := socket.(*passedSocket); isPassed {
			ctx = context.WithValue(ctx, expiryKey{}, passed.expiry)
		}
		return ctx
	}
	fallback.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if expiry, _ := r.Context().Value(expiryKey{}).(platform.ConnectionExpiry); expiry.HasPassed() && slices.Contains(paths, r.URL.Path) {
			w.Header().Set("Connection", "close")
		}
		handler.ServeHTTP(w, r)
	})
}

// Serve is http.Server.Serve.
func (s *Server) Serve(listener net.Listener) error {
	passed := &passedListener{Listener: listener, results: make(chan acceptResult), closed: make(chan struct{})}
	var acceptor sync.WaitGroup
	defer acceptor.Wait()
	acceptor.Go(func() {
		for {
			socket, err := listener.Accept()
			if err == nil {
				s.startConnection(socket, passed)
			} else if !passed.offer(acceptResult{err: err}) { // net/http delays or ends the loop.
				return
			}
		}
	})
	defer passed.Close()
	return s.fallback.Serve(passed)
}

func (s *Server) startConnection(socket net.Conn, passed *passedListener) {
	c := &connection{server: s, socket: socket, expiry: platform.NewConnectionExpiry(s.maxConnectionAge)}
	s.mutex.Lock()
	isRefused := s.isShuttingDown
	if !isRefused {
		s.connections[c] = struct{}{}
	}
	s.mutex.Unlock()
	if isRefused {
		_ = socket.Close()
		return
	}
	s.fallback.ConnState(socket, http.StateNew)
	go func() {
		successor := c.serve()
		s.fallback.ConnState(socket, http.StateClosed)
		if successor == nil || !passed.offer(acceptResult{socket: successor}) {
			_ = socket.Close()
		}
		s.mutex.Lock()
		delete(s.connections, c)
		s.mutex.Unlock()
		s.changed.Notify()
	}()
}

// beginShutdown returns the open connections. There will be no others.
func (s *Server) beginShutdown() []*connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isShuttingDown = true
	return slices.Collect(maps.Keys(s.connections))
}

// Shutdown is http.Server.Shutdown.
func (s *Server) Shutdown(ctx context.Context) error {
	for _, c := range s.beginShutdown() {
		if c.state.Swap(stateClosing) == stateIdle {
			closeTransport(c.socket)
		}
	}
	return errors.Join(s.fallback.Shutdown(ctx), s.changed.WaitUntil(ctx, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return len(s.connections) == 0
	}))
}

// Close is http.Server.Close.
func (s *Server) Close() error {
	s.cancel()
	for _, c := range s.beginShutdown() {
		closeTransport(c.socket)
	}
	return s.fallback.Close()
}

// getTransport returns the connection beneath TLS, or socket itself.
func getTransport(socket net.Conn) net.Conn {
	if encrypted, isTLS := socket.(*tls.Conn); isTLS {
		return encrypted.NetConn()
	}
	return socket
}

// closeTransport does not block, as the closing alert of TLS could.
func closeTransport(socket net.Conn) { _ = getTransport(socket).Close() }

type acceptResult struct {
	socket net.Conn
	err    error
}

// passedListener gives net/http the connections that it must serve, and the errors of Listener.
type passedListener struct {
	net.Listener
	results   chan acceptResult
	closed    chan struct{}
	closeOnce sync.Once
}

// offer reports whether Accept has taken result.
func (l *passedListener) offer(result acceptResult) bool {
	select {
	case l.results <- result:
		return true
	case <-l.closed:
		return false
	}
}

func (l *passedListener) Accept() (net.Conn, error) {
	select {
	case result := <-l.results:
		return result.socket, result.err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *passedListener) Close() (err error) {
	l.closeOnce.Do(func() {
		close(l.closed)
		err = l.Listener.Close()
	})
	return err
}

// passedSocket is a connection whose next bytes are in reader.
type passedSocket struct {
	net.Conn
	reader *bufio.Reader
	expiry platform.ConnectionExpiry
	head   headCharge
}

// NetConn is tls.Conn.NetConn, by which a ConnContext finds the connection of its listener.
func (s *passedSocket) NetConn() net.Conn { return getTransport(s.Conn) }

// CloseWrite lets net/http deliver a response before a reset.
func (s *passedSocket) CloseWrite() error { return closeWrite(s.Conn) }

func closeWrite(socket net.Conn) error {
	if halfClosable, ok := socket.(interface{ CloseWrite() error }); ok {
		return halfClosable.CloseWrite()
	}
	return nil
}
