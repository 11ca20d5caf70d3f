package node

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/socketpoll"
)

const (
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

	// Times are durations since start.
	start time.Time

	mutex sync.Mutex
	// idleTimes has the time since which each open connection is idle, or notIdle. A request touches
	// only this map: the neighbors in an ordered list would be further cache misses.
	idleTimes map[net.Conn]time.Duration

	// evictionMutex is acquired before mutex, and guards the fields below.
	evictionMutex sync.Mutex
	// candidates holds the connections that were idle at listedAt, oldest first.
	candidates []idleConnection
	listedAt   time.Duration
}

const notIdle time.Duration = -1

type idleConnection struct {
	connection net.Conn
	since      time.Duration
}

// newConnectionLimiter exports its metrics to registry.
func newConnectionLimiter(registry prometheus.Registerer) *connectionLimiter {
	maxCount := platform.GetDescriptorLimit() / clientDescriptorDivisor
	l := &connectionLimiter{slots: make(chan struct{}, maxCount), start: time.Now(), idleTimes: map[net.Conn]time.Duration{}}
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
	switch state {
	case http.StateNew, http.StateIdle:
		l.idleTimes[connection] = time.Since(l.start)
	case http.StateActive:
		l.idleTimes[connection] = notIdle
	case http.StateHijacked, http.StateClosed:
		delete(l.idleTimes, connection)
	}
}

// takeEvictable returns the connection that has been idle longest, or nil if none has reached minEvictionAge.
func (l *connectionLimiter) takeEvictable() net.Conn {
	l.evictionMutex.Lock()
	defer l.evictionMutex.Unlock()
	for now := time.Since(l.start); ; {
		// A connection that is no candidate has been idle since listedAt at the earliest.
		if len(l.candidates) == 0 && now-l.listedAt >= minEvictionAge {
			l.candidates, l.listedAt = l.listIdleConnections(), now
			slices.SortFunc(l.candidates, func(a, b idleConnection) int { return cmp.Compare(a.since, b.since) })
		}
		if len(l.candidates) == 0 || now-l.candidates[0].since < minEvictionAge {
			return nil
		}
		oldest := l.candidates[0]
		if l.candidates[0], l.candidates = (idleConnection{}), l.candidates[1:]; l.tryRemoveIdle(oldest) {
			return oldest.connection
		}
	}
}

func (l *connectionLimiter) listIdleConnections() []idleConnection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	idle := make([]idleConnection, 0, len(l.idleTimes))
	for connection, since := range l.idleTimes {
		if since != notIdle {
			idle = append(idle, idleConnection{connection, since})
		}
	}
	return idle
}

// tryRemoveIdle reports whether candidate has stayed idle, and then forgets it.
func (l *connectionLimiter) tryRemoveIdle(candidate idleConnection) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if since, isOpen := l.idleTimes[candidate.connection]; !isOpen || since != candidate.since {
		return false
	}
	delete(l.idleTimes, candidate.connection)
	return true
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
	return &limitedSocket{Socket: socketpoll.NewSocket(socket), releaseSlot: sync.OnceFunc(func() { <-l.limiter.slots })}, nil
}

func (l *limitedListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

// limitedSocket keeps the methods of its Socket, by which package reader resets a connection.
type limitedSocket struct {
	*socketpoll.Socket
	releaseSlot func()
}

func (s *limitedSocket) Close() error {
	defer s.releaseSlot()
	return s.Socket.Close()
}
