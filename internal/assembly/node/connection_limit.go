package node

import (
	"container/list"
	"context"
	"net"
	"net/http"
	"runtime/debug"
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
	// Client connections take at most the Go memory limit divided by connectionMemoryDivisor.
	connectionMemoryDivisor = 3
	// The gRPC calls in progress, and their unread data, may each take that share divided by grpcBudgetDivisor.
	grpcBudgetDivisor = 6
	// These are the buffers, the TLS state and the stack that a connection keeps after a large request.
	httpConnectionBytes, grpcConnectionBytes = 64 << 10, 112 << 10
	// minEvictionAge gives a new connection time for its TLS handshake and its request.
	minEvictionAge        = time.Second
	evictionCheckInterval = 50 * time.Millisecond
)

// connectionLimiter bounds the count and the memory of the open sockets of the client ports. At either limit a new
// connection replaces the one that has been idle longest, or else uses the reserve, or else waits.
type connectionLimiter struct {
	maxCount, maxBytes int64
	isMemoryLow        func() bool
	// released wakes one waiting acceptor after a socket has closed.
	released chan struct{}

	mutex                sync.Mutex
	openCount, openBytes int64
	// The connections of the reserve count in openCount, but not in openBytes. reserveAddresses has their remote addresses as keys.
	reserveBytes     int64
	reserveAddresses sync.Map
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
	l := &connectionLimiter{
		maxCount: int64(platform.GetDescriptorLimit() / clientDescriptorDivisor), maxBytes: debug.SetMemoryLimit(-1) / connectionMemoryDivisor,
		isMemoryLow: platform.IsMemoryLow, released: make(chan struct{}, 1), idleElements: map[net.Conn]*list.Element{},
	}
	factory := promauto.With(registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tombline_client_connections", Help: "Open connections on the HTTP and gRPC ports."}, func() float64 {
		openCount, _ := l.getUsage()
		return float64(openCount)
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tombline_client_connections_limit", Help: "Client connections at which idle ones are closed and new ones wait."}, func() float64 {
		openCount, openBytes := l.getUsage()
		return float64(min(l.maxCount, openCount+max(l.maxBytes-openBytes, 0)/grpcConnectionBytes))
	})
	return l
}

func (l *connectionLimiter) getUsage() (openCount, openBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.openCount, l.openBytes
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

// evictIdle closes the result of takeEvictable, and reports whether there was one.
func (l *connectionLimiter) evictIdle() bool {
	connection := l.takeEvictable()
	if connection != nil {
		_ = connection.Close()
	}
	return connection != nil
}

// tryAcquireSlot ignores sizeBytes in its test, so that the port with the smaller connections cannot starve the other.
func (l *connectionLimiter) tryAcquireSlot(sizeBytes int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.openCount >= l.maxCount || l.openBytes >= l.maxBytes {
		return false
	}
	l.openCount, l.openBytes = l.openCount+1, l.openBytes+sizeBytes
	return true
}

func (l *connectionLimiter) releaseSlot(sizeBytes int64) {
	l.mutex.Lock()
	l.openCount, l.openBytes = l.openCount-1, l.openBytes-sizeBytes
	l.mutex.Unlock()
	select {
	case l.released <- struct{}{}:
	default:
	}
}

// acquireSlot charges socket with sizeBytes, and returns nil if ctx ends first.
// While the memory of the node is low, it closes the idle connections above a quarter of l.maxBytes.
func (l *connectionLimiter) acquireSlot(ctx context.Context, socket net.Conn, sizeBytes int64) (release func()) {
	for {
		if _, openBytes := l.getUsage(); openBytes <= l.maxBytes/4 || !l.isMemoryLow() || !l.evictIdle() {
			break
		}
	}
	for !l.tryAcquireSlot(sizeBytes) {
		if !l.evictIdle() && sizeBytes == httpConnectionBytes {
			if release = l.tryAcquireReserve(socket.RemoteAddr().String()); release != nil {
				return release
			}
		}
		select {
		case <-l.released:
		case <-ctx.Done():
			return nil
		case <-time.After(evictionCheckInterval):
		}
	}
	return func() { l.releaseSlot(sizeBytes) }
}

// wrapListener charges connectionBytes for each socket of inner.
func (l *connectionLimiter) wrapListener(inner net.Listener, connectionBytes int64) net.Listener {
	ctx, cancel := context.WithCancel(context.Background())
	return &limitedListener{Listener: inner, limiter: l, connectionBytes: connectionBytes, ctx: ctx, cancel: cancel}
}

type limitedListener struct {
	net.Listener
	limiter         *connectionLimiter
	connectionBytes int64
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
	release := l.limiter.acquireSlot(l.ctx, socket, l.connectionBytes)
	if release == nil {
		_ = socket.Close()
		return nil, net.ErrClosed
	}
	_ = platform.SetSendTimeout(socket, sendTimeout) // It fails only for a closed socket, which the server then finds.
	return &limitedSocket{TCPConn: socket, releaseSlot: sync.OnceFunc(release)}, nil
}

func (l *limitedListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

// limitedSocket keeps the methods of net.TCPConn, by which package reader resets a connection.
type limitedSocket struct {
	*net.TCPConn
	releaseSlot func()
}

func (s *limitedSocket) Close() error {
	defer s.releaseSlot()
	return s.TCPConn.Close()
}
