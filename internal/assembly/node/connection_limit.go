package node

import (
	"container/list"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/torvik/tombline/internal/base/platform"
)

const (
	// sendTimeout frees the slot of a client that stops reading, which never becomes idle.
	sendTimeout = 90 * time.Second
	// clientDescriptorDivisor gives clients half of the descriptors. The rest is for files and peers.
	clientDescriptorDivisor = 2
	// minEvictionAge gives a new connection time for its TLS handshake and its request.
	minEvictionAge        = time.Second
	evictionCheckInterval = 50 * time.Millisecond
)

// connectionLimiter bounds the open sockets of the client ports. At the limit a new
// connection replaces the one that has been idle longest, or else waits.
type connectionLimiter struct {
	// slots has one element for each open socket.
	slots chan struct{}

	mutex sync.Mutex
	// idle holds idleConnection values, oldest first, and idleElements indexes them.
	idle         list.List
	idleElements map[net.Conn]*list.Element
}

type idleConnection struct {
	connection net.Conn
	since      time.Time
}

// newConnectionLimiter exports its metrics to registry.
func newConnectionLimiter(registry prometheus.Registerer) *connectionLimiter {
	maxCount := platform.GetDescriptorLimit() / clientDescriptorDivisor
	l := &connectionLimiter{slots: make(chan struct{}, maxCount), idleElements: map[net.Conn]*list.Element{}}
	factory := promauto.With(registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tombline_client_connections", Help: "Open connections on the HTTP and gRPC ports."},
		func() float64 { return float64(len(l.slots)) })
	factory.NewGauge(prometheus.GaugeOpts{Name: "tombline_client_connections_limit", Help: "Client connections at which idle ones are closed and new ones wait."}).Set(float64(maxCount))
	return l
}

// recordState is the http.Server.ConnState of each server on a wrapped listener.
func (l *connectionLimiter) recordState(connection net.Conn, state http.ConnState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if element := l.idleElements[connection]; element != nil {
		l.idle.Remove(element)
		delete(l.idleElements, connection)
	}
	if state == http.StateNew || state == http.StateIdle {
		l.idleElements[connection] = l.idle.PushBack(idleConnection{connection, time.Now()})
	}
}

// takeEvictable returns the connection that has been idle longest, or nil if none has reached minEvictionAge.
func (l *connectionLimiter) takeEvictable() net.Conn {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	oldest := l.idle.Front()
	if oldest == nil || time.Since(oldest.Value.(idleConnection).since) < minEvictionAge {
		return nil
	}
	connection := l.idle.Remove(oldest).(idleConnection).connection
	delete(l.idleElements, connection)
	return connection
}

// acquireSlot returns false if ctx ends first.
func (l *connectionLimiter) acquireSlot(ctx context.Context) bool {
	for {
		if len(l.slots) == cap(l.slots) {
			if connection := l.takeEvictable(); connection != nil {
				_ = connection.Close()
			}
		}
		select {
		case l.slots <- struct{}{}:
			return true
		case <-ctx.Done():
			return false
		case <-time.After(evictionCheckInterval):
		}
	}
}

func (l *connectionLimiter) wrapListener(inner net.Listener) net.Listener {
	ctx, cancel := context.WithCancel(context.Background())
	return &limitedListener{Listener: inner, limiter: l, ctx: ctx, cancel: cancel}
}

type limitedListener struct {
	net.Listener
	limiter *connectionLimiter
	// ctx ends when the listener is closed.
	ctx    context.Context
	cancel context.CancelFunc
}

func (l *limitedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	socket, hasDescriptor := connection.(*net.TCPConn)
	if !hasDescriptor {
		return connection, err
	}
	if !l.limiter.acquireSlot(l.ctx) {
		_ = socket.Close()
		return nil, net.ErrClosed
	}
	_ = platform.SetSendTimeout(socket, sendTimeout) // It fails only for a closed socket, which the server then finds.
	return &limitedSocket{TCPConn: socket, stream: platform.NewRawStream(socket), releaseSlot: sync.OnceFunc(func() { <-l.limiter.slots })}, nil
}

func (l *limitedListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

// limitedSocket keeps the methods of net.TCPConn, by which package reader resets a connection.
type limitedSocket struct {
	*net.TCPConn
	stream      io.ReadWriter
	releaseSlot func()
}

func (s *limitedSocket) Read(destination []byte) (int, error) { return s.stream.Read(destination) }

func (s *limitedSocket) Write(data []byte) (int, error) { return s.stream.Write(data) }

func (s *limitedSocket) Close() error {
	defer s.releaseSlot()
	return s.TCPConn.Close()
}
