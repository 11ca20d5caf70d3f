// Package transport carries calls, byte streams and one-way messages between
// nodes, over TLS 1.3 with keys derived from the cluster secret. The wire
// format is in docs/internals/format/transport.md.
//
// Invariants:
//   - A request reaches its handler at most once, and only on a node with the
//     ID that the caller named. The transport never retries.
//   - A request of a node that belongs to a cluster reaches a handler only in that cluster.
//   - No request or response needs a higher cluster version than its sender knows, and
//     one with an unknown JSON field fails instead of losing that field.
//   - Calls, streams and each message channel use separate connections, so bulk
//     traffic does not delay Raft.
//   - A connection is probed only while an answer is expected, and closed when idle. A link is checked only after it has failed.
//   - No mutex is held while waiting for the network.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/version"
)

const (
	// maxHandshakeCount bounds the connections that have not authenticated yet.
	maxHandshakeCount = 2048
	// handshakeDescriptorDivisor bounds their share of the descriptors of the process.
	handshakeDescriptorDivisor = 8
	acceptRetryDelay           = 100 * time.Millisecond
)

// Config configures a Transport.
type Config struct {
	LocalID       cluster.NodeID
	ListenAddress string
	// AdvertiseAddress is the address that peers dial. The default is the address
	// of the listener.
	AdvertiseAddress string
	Secret           security.Secret
	// ResolveAddress returns the peer address of a node. It may be nil.
	ResolveAddress func(cluster.NodeID) (string, bool)
	// GetClusterID returns the ID of the cluster of this node, or 0 before it has joined one. It may be nil.
	GetClusterID func() uint64
	// Release is that of this binary by default. Tests of mixed versions set another.
	Release version.Release
}

// Target names a callee by ID, by address or by both. A callee refuses a
// connection that names another ID.
type Target struct {
	ID      cluster.NodeID
	Address string
}

// To returns the Target with id.
func To(id cluster.NodeID) Target { return Target{ID: id} }

func (target Target) String() string {
	if target.ID == 0 {
		return target.Address
	}
	return target.ID.String()
}

// route identifies an outgoing connection.
type route struct {
	target Target
	class  trafficClass
	// channel is set for classMessages, and is checkChannel for the check of a link.
	channel string
}

// announcedAddress is the address that a peer gave in its last handshake.
type announcedAddress struct {
	address string
	// isPreferred selects it over the result of Config.ResolveAddress. Either may
	// be stale, so each failed dial inverts it.
	isPreferred bool
	// release is that of the same handshake.
	release version.Release
}

// Transport is the endpoint of one node.
type Transport struct {
	env       platform.Env
	config    Config
	tlsConfig *tls.Config
	listener  net.Listener
	// releaseWarning limits the log lines about peers of another release.
	releaseWarning rate.Sometimes
	slowProbes     *rate.Limiter

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	handlers        sync.Map // Method name to *handler.
	messageHandlers sync.Map // Channel name to func(cluster.NodeID, []byte).
	requestSizes    sync.Map // Method name to *sizeHint.
	dialedInputs    sync.Map // Node ID to *inputTime.

	// workers runs the handlers of remote calls.
	workers        platform.WorkerPool
	handshakeCount atomic.Int32
	clusterVersion atomic.Uint32
	// requestBytes is the cost of the requests that handlers are serving.
	requestBytes atomic.Int64

	sentBytes, receivedBytes, writeCount, droppedMessages prometheus.Counter
	callCounts                                            *prometheus.CounterVec

	mutex       sync.RWMutex
	isClosed    bool
	outgoing    map[route]*connection
	connections map[*connection]struct{}
	announced   map[cluster.NodeID]announcedAddress
	stalls      map[cluster.NodeID]*stall
	// incoming holds the connection on which the last message of each peer and channel has arrived.
	incoming map[route]*connection
}

// New listens on config.ListenAddress and serves until Close.
func New(env platform.Env, config Config) (*Transport, error) {
	config.Release = cmp.Or(config.Release, version.GetRelease())
	tlsConfig, err := config.Secret.NewPeerTLSConfig()
	if err != nil {
		return nil, err
	}
	listener, err := env.Network.Listen(context.Background(), config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen for peers on %s: %w", config.ListenAddress, err)
	}
	if config.AdvertiseAddress == "" {
		config.AdvertiseAddress = listener.Addr().String()
	}
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(env.Metrics).NewCounter(prometheus.CounterOpts{Name: "tombline_transport_" + name, Help: help})
	}
	t := &Transport{
		env:             env,
		config:          config,
		tlsConfig:       tlsConfig,
		listener:        listener,
		releaseWarning:  rate.Sometimes{Interval: time.Minute},
		slowProbes:      rate.NewLimiter(slowProbesPerSecond, slowProbesPerSecond),
		sentBytes:       newCounter("sent_bytes_total", "Bytes written to peer connections."),
		receivedBytes:   newCounter("received_bytes_total", "Bytes read from peer connections."),
		writeCount:      newCounter("writes_total", "Writes to peer connections."),
		droppedMessages: newCounter("dropped_messages_total", "One-way messages refused because of a full queue or a failed connection."),
		callCounts: promauto.With(env.Metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "tombline_transport_calls_total", Help: "Calls and streams that this node has started on other nodes.",
		}, []string{"method"}),
		outgoing:    make(map[route]*connection),
		incoming:    make(map[route]*connection),
		connections: make(map[*connection]struct{}),
		announced:   make(map[cluster.NodeID]announcedAddress),
		stalls:      make(map[cluster.NodeID]*stall),
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	checkMethod.Handle(t, func(_ context.Context, _ cluster.NodeID, request *checkPayload) (*checkPayload, error) {
		return request, nil
	})
	t.goroutines.Go(t.acceptConnections)
	return t, nil
}

// LocalID returns the ID of this node.
func (t *Transport) LocalID() cluster.NodeID { return t.config.LocalID }

// Address returns the address that peers dial.
func (t *Transport) Address() string { return t.config.AdvertiseAddress }

// Close fails every pending call, cancels the handlers and waits for them.
func (t *Transport) Close() error {
	t.mutex.Lock()
	wasClosed := t.isClosed
	t.isClosed = true
	connections := t.connections
	t.connections = nil
	t.mutex.Unlock()

	var err error
	if !wasClosed {
		t.cancel()
		err = t.listener.Close()
	}
	for connection := range connections {
		connection.close(errClosed)
	}
	t.goroutines.Wait()
	t.workers.Close()
	return err
}

// Send queues payload for the handler of channel on another node. Messages of
// one channel share a connection and arrive in order, but any may be lost. Send
// never blocks, and returns false if it dropped payload. tail continues payload
// without a copy. The caller must modify neither afterwards.
func (t *Transport) Send(to Target, channel string, payload []byte, tail ...[]byte) bool {
	message := frame{kind: frameMessage, payload: payload, tail: tail}
	connection, err := t.getConnection(route{target: to, class: classMessages, channel: channel})
	if err != nil || message.countPayloadBytes() > MaxPayloadBytes || !connection.sendMessage(message) {
		t.droppedMessages.Inc()
		return false
	}
	return true
}

// HandleMessages sets the handler of channel. The handler owns payload and must
// not block. Messages of a channel without a handler are dropped.
func (t *Transport) HandleMessages(channel string, handle func(from cluster.NodeID, payload []byte)) {
	t.messageHandlers.Store(channel, handle)
}

func (t *Transport) getClusterID() uint64 {
	if t.config.GetClusterID == nil {
		return 0
	}
	return t.config.GetClusterID()
}

func (t *Transport) isLocal(target Target) bool {
	if target.ID != 0 {
		return target.ID == t.config.LocalID
	}
	return target.Address == t.config.AdvertiseAddress
}

// getConnection returns the connection of key, which may still be dialing.
func (t *Transport) getConnection(key route) (*connection, error) {
	t.mutex.RLock()
	existing := t.outgoing[key]
	t.mutex.RUnlock()
	if existing != nil && !existing.isReplaceable.Load() {
		return existing, nil
	}

	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		return nil, newUnreachableError(key.target, errClosed)
	}
	if existing := t.outgoing[key]; existing != nil && !existing.isReplaceable.Load() {
		return existing, nil
	}
	created := newConnection(t, key, true)
	t.outgoing[key] = created
	t.connections[created] = struct{}{}
	t.goroutines.Go(created.runOutgoing)
	return created, nil
}

// findCallConnection returns the connection that a small call of target would use, or nil if it needs a new one.
func (t *Transport) findCallConnection(target Target) *connection {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if c := t.outgoing[route{target: target, class: classCalls}]; c != nil && !c.isReplaceable.Load() {
		return c
	}
	return nil
}

// NeedsDial reports whether a small call of target would open a connection.
func (t *Transport) NeedsDial(target Target) bool {
	return target != To(t.LocalID()) && t.findCallConnection(target) == nil
}

func (t *Transport) removeConnection(c *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.connections, c)
	if t.outgoing[c.route] == c {
		delete(t.outgoing, c.route)
	} else if key := c.getMessageRoute(); t.incoming[key] == c {
		delete(t.incoming, key)
	}
}

func (t *Transport) acceptConnections() {
	for {
		socket, err := t.listener.Accept()
		if err != nil {
			if errors.Is(err, net.ErrClosed) || platform.Sleep(t.ctx, acceptRetryDelay) != nil {
				return
			}
			t.env.Logger.Warn("accepting a peer connection failed", "error", err)
			continue
		}
		if !t.startIncoming(socket) {
			_ = socket.Close()
		}
	}
}

func (t *Transport) startIncoming(socket net.Conn) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed || t.handshakeCount.Load() >= maxHandshakeCount || int(t.handshakeCount.Load()) >= platform.GetDescriptorLimit()/handshakeDescriptorDivisor {
		return false
	}
	t.handshakeCount.Add(1)
	created := newConnection(t, route{}, false)
	t.connections[created] = struct{}{}
	t.goroutines.Go(func() { created.runIncoming(socket) })
	return true
}

// ResolveAddress returns the address at which target would be dialed.
func (t *Transport) ResolveAddress(target Target) (string, error) {
	if target.Address != "" {
		return target.Address, nil
	}
	if t.isLocal(target) {
		return t.config.AdvertiseAddress, nil
	}
	t.mutex.RLock()
	announced := t.announced[target.ID]
	t.mutex.RUnlock()
	if !announced.isPreferred && t.config.ResolveAddress != nil {
		if address, ok := t.config.ResolveAddress(target.ID); ok {
			return address, nil
		}
	}
	if announced.address == "" {
		return "", errors.New("no address is known")
	}
	return announced.address, nil
}

func (t *Transport) recordAnnouncement(peer hello) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.announced[peer.id] = announcedAddress{address: peer.address, isPreferred: true, release: peer.release}
}

func (t *Transport) recordDialFailure(id cluster.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if announced, ok := t.announced[id]; ok {
		announced.isPreferred = !announced.isPreferred
		t.announced[id] = announced
	}
}

// startGoroutine runs task unless t is closed. Close waits for it.
func (t *Transport) startGoroutine(task func()) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if !t.isClosed {
		t.goroutines.Go(task)
	}
	return !t.isClosed
}
