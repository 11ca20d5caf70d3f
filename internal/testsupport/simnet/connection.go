package simnet

import (
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
)

// BufferBytes is how much one direction of a connection holds before Write blocks.
const BufferBytes = 256 << 10

// packet is data, a reset, or, with neither, the end of the stream.
type packet struct {
	data    []byte
	isReset bool
	// arrival is zero while a partition stalls the packet.
	arrival time.Time
}

// connection is one endpoint of a connection.
type connection struct {
	host     *Host
	address  address
	peer     *connection
	isDialer bool
	// inbox holds what the peer has sent and this endpoint has not read.
	inbox      []packet
	inboxBytes int

	readDeadline, writeDeadline      time.Time
	isClosed, isReset, isWriteClosed bool
	isWriting, resetsOnClose         bool
	changed, writeFinished           platform.Notifier
}

func (c *connection) enqueue(sent packet) {
	n := c.host.network
	if !c.isBlocked(&sent) {
		sent.arrival = n.reserveBandwidth(link{c.peer.host.name, c.host.name}, len(sent.data)).Add(n.drawLatency())
	}
	if sent.isReset {
		// A reset discards the data that has not arrived.
		for len(c.inbox) > 0 && !hasPassed(c.inbox[len(c.inbox)-1].arrival) {
			c.inboxBytes -= len(c.inbox[len(c.inbox)-1].data)
			c.inbox = c.inbox[:len(c.inbox)-1]
		}
	}
	c.inbox = append(c.inbox, sent)
	c.inboxBytes += len(sent.data)
	c.changed.Notify()
}

func (c *connection) reset() {
	c.isReset = true
	c.changed.Notify()
}

func hasPassed(instant time.Time) bool { return !instant.IsZero() && !instant.After(time.Now()) }

// getResetArrival returns when a reset in the inbox arrives, or the zero time.
func (c *connection) getResetArrival() time.Time {
	if len(c.inbox) > 0 && c.inbox[len(c.inbox)-1].isReset {
		return c.inbox[len(c.inbox)-1].arrival
	}
	return time.Time{}
}

func (c *connection) checkUsable(deadline time.Time) error {
	switch {
	case c.isClosed:
		return net.ErrClosed
	case c.isReset:
		return syscall.ECONNRESET
	case hasPassed(deadline):
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (c *connection) Read(buffer []byte) (int, error) {
	n := c.host.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for {
		if err := c.checkUsable(c.readDeadline); err != nil {
			return 0, newOpError("read", c.peer.address, err)
		}
		if len(c.inbox) == 0 || c.host.state == hostPaused {
			n.wait(&c.changed, nil, c.readDeadline)
			continue
		}
		switch first := c.inbox[0]; {
		case !hasPassed(first.arrival):
			n.wait(&c.changed, nil, c.readDeadline, first.arrival)
		case first.isReset:
			c.reset()
		case first.data == nil:
			return 0, io.EOF
		default:
			return c.copyArrivedData(buffer), nil
		}
	}
}

func (c *connection) copyArrivedData(buffer []byte) int {
	byteCount := 0
	for byteCount < len(buffer) && len(c.inbox) > 0 && c.inbox[0].data != nil && hasPassed(c.inbox[0].arrival) {
		copied := copy(buffer[byteCount:], c.inbox[0].data)
		byteCount += copied
		if c.inbox[0].data = c.inbox[0].data[copied:]; len(c.inbox[0].data) == 0 {
			c.inbox[0] = packet{}
			c.inbox = c.inbox[1:]
		}
	}
	if c.inboxBytes >= BufferBytes {
		c.peer.changed.Notify()
	}
	c.inboxBytes -= byteCount
	return byteCount
}

func (c *connection) Write(data []byte) (int, error) {
	n := c.host.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	// Concurrent writes do not interleave, as on a socket.
	for c.isWriting {
		n.wait(&c.writeFinished, nil)
	}
	c.isWriting = true
	defer func() {
		c.isWriting = false
		c.writeFinished.Notify()
	}()
	written := 0
	for written < len(data) {
		err := c.checkUsable(c.writeDeadline)
		if err == nil && (c.isWriteClosed || hasPassed(c.getResetArrival())) {
			err = syscall.EPIPE
		}
		if err != nil {
			return written, newOpError("write", c.peer.address, err)
		}
		if c.peer.isClosed && !c.peer.host.isStopped() && (len(c.inbox) == 0 || !c.inbox[len(c.inbox)-1].isReset) {
			c.inbox = append(c.inbox, packet{isReset: true, arrival: c.getRoundTripEnd()})
		}
		byteCount := min(len(data)-written, BufferBytes-c.peer.inboxBytes)
		if byteCount == 0 || c.host.state == hostPaused {
			n.wait(&c.changed, nil, c.writeDeadline, c.getResetArrival())
			continue
		}
		c.peer.enqueue(packet{data: slices.Clone(data[written : written+byteCount])})
		written += byteCount
	}
	return written, nil
}

// getRoundTripEnd returns when an answer to a packet sent now arrives, or the
// zero time if a partition stalls it.
func (c *connection) getRoundTripEnd() time.Time {
	n := c.host.network
	if n.blockedLinks[link{c.peer.host.name, c.host.name}] {
		return time.Time{}
	}
	return time.Now().Add(2 * n.drawLatency())
}

// CloseWrite ends the outgoing stream, as net.TCPConn.CloseWrite does.
func (c *connection) CloseWrite() error {
	return c.update(c.closeWrite)
}

func (c *connection) closeWrite() {
	if !c.isWriteClosed && !c.isReset {
		c.peer.enqueue(packet{})
	}
	c.isWriteClosed = true
}

// SetLinger with 0 seconds makes Close reset the peer, as net.TCPConn.SetLinger does.
func (c *connection) SetLinger(seconds int) error {
	return c.update(func() { c.resetsOnClose = seconds == 0 })
}

func (c *connection) Close() error {
	return c.update(func() { c.close(c.resetsOnClose) })
}

func (c *connection) close(resetsPeer bool) {
	if resetsPeer && !c.isReset {
		c.peer.enqueue(packet{isReset: true})
	} else {
		c.closeWrite()
	}
	c.isClosed = true
	c.peer.changed.Notify()
	n := c.host.network
	n.connections = slices.DeleteFunc(n.connections, func(other *connection) bool { return other == c })
}

func (c *connection) update(change func()) error {
	c.host.network.mutex.Lock()
	defer c.host.network.mutex.Unlock()
	if c.isClosed {
		return newOpError("update", c.peer.address, net.ErrClosed)
	}
	change()
	c.changed.Notify()
	return nil
}

func (c *connection) SetDeadline(deadline time.Time) error {
	return c.update(func() { c.readDeadline, c.writeDeadline = deadline, deadline })
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	return c.update(func() { c.readDeadline = deadline })
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	return c.update(func() { c.writeDeadline = deadline })
}

func (c *connection) LocalAddr() net.Addr  { return c.address }
func (c *connection) RemoteAddr() net.Addr { return c.peer.address }

// SendQueueBytes returns how many written bytes have not arrived at the peer,
// as the SIOCOUTQ request does. It is 0 after a reset.
func (c *connection) SendQueueBytes() int {
	c.host.network.mutex.Lock()
	defer c.host.network.mutex.Unlock()
	if c.isReset || hasPassed(c.getResetArrival()) {
		return 0
	}
	byteCount := 0
	for _, sent := range c.peer.inbox {
		if !hasPassed(sent.arrival) || c.peer.host.isStopped() {
			byteCount += len(sent.data)
		}
	}
	return byteCount
}
