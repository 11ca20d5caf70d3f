package simnet

import (
	"context"
	"net"
	"slices"
	"strconv"
	"syscall"
	"time"
)

const firstEphemeralPort = 32768

type hostState int

const (
	hostRunning hostState = iota
	hostPaused
	hostKilled
	hostCrashed
)

// Host is one boot of a machine. It implements platform.Network.
type Host struct {
	network   *Network
	name      string
	state     hostState
	listeners map[int]*listener
	nextPort  int
}

type address struct {
	host string
	port int
}

func (address) Network() string  { return "tcp" }
func (a address) String() string { return net.JoinHostPort(a.host, strconv.Itoa(a.port)) }

func parseAddress(text string) (address, error) {
	host, portText, err := net.SplitHostPort(text)
	if err != nil {
		return address{}, err
	}
	port, err := strconv.Atoi(portText)
	return address{host, port}, err
}

func newOpError(operation string, target net.Addr, err error) error {
	return &net.OpError{Op: operation, Net: "tcp", Addr: target, Err: err}
}

// Listen listens on the port of text, a free one if it is 0. The host part is ignored.
func (h *Host) Listen(_ context.Context, text string) (net.Listener, error) {
	local, err := parseAddress(text)
	if err != nil {
		return nil, newOpError("listen", nil, err)
	}
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	local.host = h.name
	if local.port == 0 {
		local.port = h.allocatePort()
	}
	if h.isStopped() {
		return nil, newOpError("listen", local, syscall.ENETDOWN)
	}
	if h.listeners[local.port] != nil {
		return nil, newOpError("listen", local, syscall.EADDRINUSE)
	}
	h.listeners[local.port] = &listener{host: h, address: local}
	return h.listeners[local.port], nil
}

// Dial connects to text after one round trip. It blocks until ctx ends while
// the target has crashed or either direction is blocked.
func (h *Host) Dial(ctx context.Context, text string) (net.Conn, error) {
	remote, err := parseAddress(text)
	if err != nil {
		return nil, newOpError("dial", nil, err)
	}
	n := h.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	established := time.Now().Add(2 * n.drawLatency())
	for {
		target := n.hosts[remote.host]
		switch {
		case ctx.Err() != nil:
			return nil, newOpError("dial", remote, ctx.Err())
		case h.isStopped():
			return nil, newOpError("dial", remote, syscall.ENETDOWN)
		case time.Now().Before(established):
			n.wait(&n.topology, ctx.Done(), established)
		case h.state == hostPaused, target != nil && target.state == hostCrashed,
			n.blockedLinks[link{h.name, remote.host}], n.blockedLinks[link{remote.host, h.name}], n.getFault(link{h.name, remote.host}).DropsConnections:
			n.wait(&n.topology, ctx.Done())
		case target == nil || target.listeners[remote.port] == nil:
			return nil, newOpError("dial", remote, syscall.ECONNREFUSED)
		default:
			client := &connection{host: h, address: address{h.name, h.allocatePort()}, isDialer: true}
			server := &connection{host: target, address: remote, peer: client}
			client.peer = server
			n.connections = append(n.connections, client, server)
			acceptor := target.listeners[remote.port]
			acceptor.backlog = append(acceptor.backlog, server)
			n.topology.Notify()
			return client, nil
		}
	}
}

// Kill models the death of the process: its listeners close, the peers of its
// connections are reset, and every later operation on h fails.
func (h *Host) Kill() {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	h.stop(hostKilled)
}

// Crash models a power loss. It is like Kill, but peers receive no reset and
// dials stall until AddHost boots the name again.
func (h *Host) Crash() {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	h.stop(hostCrashed)
}

// Pause blocks Accept, Dial, Read and Write on h until Resume. Peers can still
// connect and fill its buffers. The goroutines and timers of h keep running.
func (h *Host) Pause() { h.changeState(hostRunning, hostPaused) }

// Resume ends Pause.
func (h *Host) Resume() { h.changeState(hostPaused, hostRunning) }

func (h *Host) changeState(from, to hostState) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	if h.state != from {
		return
	}
	h.state = to
	for _, endpoint := range h.network.connections {
		if endpoint.host == h {
			endpoint.changed.Notify()
		}
	}
	h.network.topology.Notify()
}

func (h *Host) isStopped() bool { return h.state == hostKilled || h.state == hostCrashed }

func (h *Host) stop(state hostState) {
	h.state = state
	clear(h.listeners)
	for _, endpoint := range h.network.connections {
		if endpoint.host == h {
			endpoint.reset()
		} else if endpoint.peer.host == h && state == hostKilled {
			endpoint.enqueue(packet{isReset: true})
		}
	}
	h.network.topology.Notify()
}

func (h *Host) allocatePort() int {
	h.nextPort++
	return h.nextPort
}

type listener struct {
	host    *Host
	address address
	backlog []*connection
}

func (l *listener) isOpen() bool { return l.host.listeners[l.address.port] == l }

func (l *listener) Accept() (net.Conn, error) {
	n := l.host.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for l.isOpen() {
		if len(l.backlog) > 0 && l.host.state == hostRunning {
			accepted := l.backlog[0]
			l.backlog = slices.Delete(l.backlog, 0, 1)
			return accepted, nil
		}
		n.wait(&n.topology, nil)
	}
	return nil, newOpError("accept", l.address, net.ErrClosed)
}

func (l *listener) Close() error {
	n := l.host.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if l.isOpen() {
		delete(l.host.listeners, l.address.port)
	}
	for _, endpoint := range l.backlog {
		endpoint.close(true)
	}
	l.backlog = nil
	n.topology.Notify()
	return nil
}

func (l *listener) Addr() net.Addr { return l.address }
