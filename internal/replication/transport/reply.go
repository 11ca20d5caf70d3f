package transport

import (
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/version"
)

// A connection with messages in both directions needs no pings, and its messages carry the acknowledgements
// of TCP, each of which would be another packet. journal/decisions/packets-of-a-node.md has the measurements.

// replyGate allows a message frame from the accepting side.
var replyGate = version.NewGate("replies on message connections", 3)

// maxDialedSilence exceeds the time between two pongs of a message connection.
const maxDialedSilence = 2*messageProbeInterval + messageProbeInterval/2

// inputTime is when a frame last arrived on any connection that this node has dialed to one peer.
type inputTime struct {
	mutex      sync.Mutex
	receivedAt time.Time
}

func (i *inputTime) recordInput() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.receivedAt = time.Now()
}

func (i *inputTime) getAge() time.Duration {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return time.Since(i.receivedAt)
}

func (t *Transport) getDialedInput(peer cluster.NodeID) *inputTime {
	input, _ := t.dialedInputs.LoadOrStore(peer, new(inputTime))
	return input.(*inputTime)
}

// Reply is Send for the response to a message, and may reorder it with others. It uses the connection of that message
// while one that this node has dialed to the peer has input. So a Raft leader that nobody can dial loses its quorum.
func (t *Transport) Reply(to cluster.NodeID, channel string, payload []byte, tail ...[]byte) bool {
	t.mutex.RLock()
	c := t.incoming[route{target: To(to), class: classMessages, channel: channel}]
	t.mutex.RUnlock()
	if c != nil && replyGate.IsOpen(t.ClusterVersion()) && c.sendReply(frame{kind: frameMessage, payload: payload, tail: tail}) {
		return true
	}
	return t.Send(To(to), channel, payload, tail...)
}

// sendReply starts no probe: the dialer replaces a dead connection.
func (c *connection) sendReply(message frame) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closeErr != nil || c.dialedInput.getAge() > maxDialedSilence ||
		c.queuedBytes.Load() >= maxQueuedMessageBytes || message.countPayloadBytes() > MaxPayloadBytes {
		return false
	}
	c.enqueueLocked(message)
	return true
}

// getMessageRoute returns the peer and the channel of the messages of c, in either direction.
func (c *connection) getMessageRoute() route {
	if c.isOutgoing {
		return c.route
	}
	return route{target: To(c.peer.id), class: classMessages, channel: c.peer.channel}
}

// recordMessage ends the probes of an outgoing connection, and selects an incoming one for replies.
func (c *connection) recordMessage() {
	if c.isOutgoing {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.monitor.isExpecting = false
		c.stopProbingIfIdleLocked()
		return
	}
	t, key := c.transport, c.getMessageRoute()
	t.mutex.RLock()
	isSelected := t.incoming[key] == c
	t.mutex.RUnlock()
	if !isSelected {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.incoming[key] = c
	}
}
