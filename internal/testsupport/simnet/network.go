// Package simnet is an in-memory TCP network for tests, usable inside a
// testing/synctest bubble. It starts no goroutine and blocks only on channels.
//
// Connections are reliable, ordered and buffered. A partition stalls bytes,
// as TCP does, and healing it delivers them. An address is "host:port", where
// host is the name given to AddHost.
package simnet

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
)

// Network connects hosts. Its methods are safe for concurrent use.
type Network struct {
	// mutex guards the network and all of its hosts, listeners and connections.
	mutex                  sync.Mutex
	random                 *rand.Rand
	minLatency, maxLatency time.Duration
	hosts                  map[string]*Host
	blockedLinks           map[link]bool
	linkFaults             map[link]*linkState
	// connections lists the open endpoints in the order of their creation.
	connections []*connection
	// topology is notified when hosts, listeners or links change.
	topology platform.Notifier
}

type link struct{ from, to string }

// New returns a network with a one-way latency between 0.1 and 0.5 ms, drawn from seed.
func New(seed uint64) *Network {
	return &Network{
		random:       rand.New(rand.NewPCG(seed, 0)),
		minLatency:   100 * time.Microsecond,
		maxLatency:   500 * time.Microsecond,
		hosts:        map[string]*Host{},
		blockedLinks: map[link]bool{},
		linkFaults:   map[link]*linkState{},
	}
}

// SetLatency sets the range of the one-way latency of later writes.
func (n *Network) SetLatency(minLatency, maxLatency time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.minLatency, n.maxLatency = minLatency, maxLatency
}

// AddHost boots the host called name. If a host had that name, it is stopped
// and the peers of its connections are reset. Partitions stay in force.
func (n *Network) AddHost(name string) *Host {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if previous := n.hosts[name]; previous != nil {
		previous.stop(hostKilled)
	}
	host := &Host{network: n, name: name, listeners: map[int]*listener{}, nextPort: firstEphemeralPort}
	n.hosts[name] = host
	n.topology.Notify()
	return host
}

// Block stalls the bytes that host from sends to host to. The opposite
// direction still flows, but no new connection between them is established.
func (n *Network) Block(from, to string) {
	n.changeLinks(func() { n.blockedLinks[link{from, to}] = true })
}

// Unblock ends Block.
func (n *Network) Unblock(from, to string) {
	n.changeLinks(func() { delete(n.blockedLinks, link{from, to}) })
}

// Partition blocks both directions between hosts of different sides, in
// addition to the links that are blocked already.
func (n *Network) Partition(sides ...[]string) {
	n.changeLinks(func() {
		for index, side := range sides {
			for _, otherSide := range sides[:index] {
				for _, name := range side {
					n.blockBothDirections(name, otherSide...)
				}
			}
		}
	})
}

// Isolate blocks both directions between the host called name and every other existing host.
func (n *Network) Isolate(name string) {
	n.changeLinks(func() {
		for otherName := range n.hosts {
			n.blockBothDirections(name, otherName)
		}
	})
}

// Heal unblocks every link, and ends each LinkFault.
func (n *Network) Heal() {
	n.changeLinks(func() { clear(n.blockedLinks); clear(n.linkFaults) })
}

// ResetConnections resets both ends of every connection of the host called name.
func (n *Network) ResetConnections(name string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, endpoint := range n.connections {
		if endpoint.host.name == name || endpoint.peer.host.name == name {
			endpoint.reset()
		}
	}
}

func (n *Network) blockBothDirections(name string, otherNames ...string) {
	for _, otherName := range otherNames {
		if name != otherName {
			n.blockedLinks[link{name, otherName}] = true
			n.blockedLinks[link{otherName, name}] = true
		}
	}
}

// changeLinks calls change, then stalls or releases the packets in flight.
func (n *Network) changeLinks(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	now := time.Now()
	change()
	for _, endpoint := range n.connections {
		arrival := now.Add(n.drawLatency())
		for index := range endpoint.inbox {
			packet := &endpoint.inbox[index]
			if isBlocked := endpoint.isBlocked(packet); isBlocked && packet.arrival.After(now) {
				packet.arrival = time.Time{}
			} else if !isBlocked && packet.arrival.IsZero() {
				packet.arrival = arrival
			}
		}
		endpoint.changed.Notify()
	}
	n.topology.Notify()
}

func (n *Network) drawLatency() time.Duration {
	return n.minLatency + time.Duration(n.random.Int64N(int64(n.maxLatency-n.minLatency)+1))
}

// wait releases the mutex until notifier is notified, done is closed, or the
// earliest of the non-zero wakeTimes is reached.
func (n *Network) wait(notifier *platform.Notifier, done <-chan struct{}, wakeTimes ...time.Time) {
	var earliest time.Time
	for _, wakeTime := range wakeTimes {
		if !wakeTime.IsZero() && (earliest.IsZero() || wakeTime.Before(earliest)) {
			earliest = wakeTime
		}
	}
	var timeout <-chan time.Time
	if !earliest.IsZero() {
		timer := time.NewTimer(time.Until(earliest))
		defer timer.Stop()
		timeout = timer.C
	}
	changed := notifier.Changed()
	n.mutex.Unlock()
	defer n.mutex.Lock()
	select {
	case <-changed:
	case <-done:
	case <-timeout:
	}
}
