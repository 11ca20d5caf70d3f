package simnet

import "time"

// LinkFault is a partial failure of the link from one host to another. Its zero value is none.
type LinkFault struct {
	// DropsConnections stalls both directions of the connections that the first host opens, as a firewall rule does.
	DropsConnections bool
	// MaxPacketBytes, unless 0, stalls a connection at its first longer write, as a path MTU black hole does.
	MaxPacketBytes int
	// BytesPerSecond, unless 0, is the bandwidth that the connections share.
	BytesPerSecond int
}

type linkState struct {
	LinkFault
	// busyUntil is when the link has sent its queue.
	busyUntil time.Time
}

// SetLinkFault replaces the fault of the link from the host from to the host to.
func (n *Network) SetLinkFault(from, to string, fault LinkFault) {
	n.changeLinks(func() { n.linkFaults[link{from, to}] = &linkState{LinkFault: fault} })
}

func (n *Network) getFault(key link) LinkFault {
	if state := n.linkFaults[key]; state != nil {
		return state.LinkFault
	}
	return LinkFault{}
}

// reserveBandwidth returns when byteCount more bytes have left over key.
func (n *Network) reserveBandwidth(key link, byteCount int) time.Time {
	state, now := n.linkFaults[key], time.Now()
	if state == nil || state.BytesPerSecond == 0 {
		return now
	}
	if state.busyUntil.Before(now) {
		state.busyUntil = now
	}
	state.busyUntil = state.busyUntil.Add(time.Duration(byteCount) * time.Second / time.Duration(state.BytesPerSecond))
	return state.busyUntil
}

// isBlocked reports whether sent cannot reach c.
func (c *connection) isBlocked(sent *packet) bool {
	n, inbound := c.host.network, link{c.peer.host.name, c.host.name}
	dialed := inbound
	if c.isDialer {
		dialed = link{inbound.to, inbound.from}
	}
	maxBytes := n.getFault(inbound).MaxPacketBytes
	return n.blockedLinks[inbound] || n.getFault(dialed).DropsConnections || maxBytes > 0 && len(sent.data) > maxBytes
}
