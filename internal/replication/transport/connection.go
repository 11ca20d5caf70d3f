package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/bufferpool"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
)

const (
	// A connection accepts one more frame while its queue is below these sizes.
	maxQueuedMessageBytes = 32 << 20
	maxQueuedRequestBytes = 128 << 20
	// frameOverheadBytes is charged for each frame in a queue or a stream window,
	// so that the limits also bound the number of small frames.
	frameOverheadBytes = 256
	// recordBytes is the largest plaintext of a TLS record.
	recordBytes = 16 << 10
	// redialDelay spaces the dials that Send causes while a peer is down.
	redialDelay = 100 * time.Millisecond
	// otherNodeRedialDelay spaces the dials for a node whose address another has
	// taken or whose release is incompatible, each of which costs a whole TLS handshake.
	otherNodeRedialDelay = time.Second
)

// connection is one TLS connection. The dialing side sends requests or
// messages, and the accepting side serves them.
type connection struct {
	transport  *Transport
	route      route
	isOutgoing bool
	// ctx ends when the connection closes.
	ctx    context.Context
	cancel context.CancelFunc
	// isReplaceable tells Transport.getConnection to dial again.
	isReplaceable   atomic.Bool
	hasReceived     atomic.Bool
	hasReceivedPing atomic.Bool
	hasWritten      atomic.Bool
	queuedBytes     atomic.Int64
	wakeWriter      chan struct{}

	// peer is the hello of the other side. It is set before any frame is served.
	peer hello
	// After the handshake, all connections with peer share dialedInput.
	dialedInput *inputTime

	mutex    sync.Mutex
	socket   net.Conn
	closeErr error
	queue    []frame
	lastID   uint64
	// pending holds the calls and streams of an outgoing connection.
	pending map[uint64]*pendingCall
	// serving holds the running handlers of an incoming connection.
	serving map[uint64]*servedCall
	monitor monitor
}

func newConnection(t *Transport, key route, isOutgoing bool) *connection {
	c := &connection{
		transport:  t,
		route:      key,
		isOutgoing: isOutgoing,
		wakeWriter: make(chan struct{}, 1),
		pending:    make(map[uint64]*pendingCall),
		serving:    make(map[uint64]*servedCall),

		dialedInput: new(inputTime),
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.startMonitorLocked()
	return c
}

func (c *connection) runOutgoing() {
	defer c.transport.removeConnection(c)
	link, err := c.dial()
	if err == nil {
		c.serve(link)
		return
	}
	c.transport.recordDialFailure(c.route.target.ID)
	c.transport.recordStall(c.route)
	if errors.Is(err, errOtherNode) || errors.Is(err, errOtherRelease) {
		c.fail(err)
		_ = platform.Sleep(c.transport.ctx, otherNodeRedialDelay)
	} else if c.route.class == classMessages {
		c.fail(err)
		_ = platform.Sleep(c.transport.ctx, redialDelay)
	}
	c.close(err)
}

func (c *connection) dial() (*link, error) {
	address, err := c.transport.ResolveAddress(c.route.target)
	if err != nil {
		return nil, err
	}
	socket, err := c.transport.env.Network.Dial(c.ctx, address)
	if err != nil {
		return nil, err
	}
	link, err := c.performHandshake(socket)
	if err != nil {
		return nil, fmt.Errorf("handshake with %s: %w", address, err)
	}
	if expectedID := c.route.target.ID; expectedID != 0 && c.peer.id != expectedID {
		return nil, fmt.Errorf("%w: the node at %s has ID %s", errOtherNode, address, c.peer.id)
	}
	return link, nil
}

func (c *connection) runIncoming(socket net.Conn) {
	defer c.transport.removeConnection(c)
	link, err := c.performHandshake(socket)
	c.transport.handshakeCount.Add(-1)
	if err != nil {
		c.transport.env.Logger.Debug("peer handshake failed", "remote_address", socket.RemoteAddr(), "error", err)
		if errors.Is(err, errOtherRelease) {
			c.transport.releaseWarning.Do(func() {
				c.transport.env.Logger.Error("peer refused", "remote_address", socket.RemoteAddr(), "error", err)
			})
		}
		c.close(err)
		return
	}
	c.serve(link)
}

// link is an authenticated byte stream.
type link struct {
	socket *bufferedSocket
	tls    *tls.Conn
}

// performHandshake authenticates the peer and exchanges hello frames, the dialer's first.
func (c *connection) performHandshake(socket net.Conn) (*link, error) {
	c.mutex.Lock()
	c.socket = socket
	err := c.closeErr
	c.mutex.Unlock()
	if err != nil {
		_ = socket.Close()
		return nil, err
	}

	// The monitor closes a dead or idle connection. Keepalives would add traffic for each pair of nodes.
	if tcp, ok := socket.(*net.TCPConn); ok {
		_ = tcp.SetKeepAlive(false)
	}

	t := c.transport
	l := &link{socket: &bufferedSocket{Conn: socket, socketIO: platform.NewSocketIO(socket), transport: t, hasReceived: &c.hasReceived}}
	local := hello{
		class: c.route.class, id: t.config.LocalID, address: t.config.AdvertiseAddress, channel: c.route.channel,
		release: t.config.Release, clusterVersion: t.ClusterVersion(),
	}
	localHello := frame{kind: frameHello, payload: encodeHello(local)}
	writeHello := func() error {
		_, err := l.tls.Write(append(appendHeader(nil, &localHello), localHello.payload...))
		return err
	}
	if c.isOutgoing {
		l.tls = tls.Client(l.socket, t.tlsConfig)
		if err = writeHello(); err == nil {
			c.peer, err = readHello(l.tls)
			// A peer of protocol version 1 closes the connection without its hello frame.
			if errors.Is(err, io.EOF) {
				err = fmt.Errorf("the peer stopped, or runs a release with a protocol version below %d: %w", protocolVersion, err)
			}
		}
	} else {
		l.tls = tls.Server(l.socket, t.tlsConfig)
		if c.peer, err = readHello(l.tls); err == nil {
			err = writeHello()
		} else if errors.Is(err, errOtherRelease) {
			_ = writeHello() // The dialer then reports the version, not a closed connection.
		}
	}
	if err == nil {
		err = checkCompatibility(local, c.peer)
	}
	if err != nil {
		return nil, err
	}
	t.recordAnnouncement(c.peer)
	c.dialedInput = t.getDialedInput(c.peer.id)
	if c.route.channel != checkChannel && c.peer.channel != checkChannel {
		t.requestCheck(c.peer.id)
	}
	c.mutex.Lock()
	c.monitor.isEstablished = true
	c.mutex.Unlock()
	return l, nil
}

func readHello(reader io.Reader) (hello, error) {
	header, err := readHeader(reader, new([headerBytes]byte))
	if err != nil {
		return hello{}, err
	}
	if header.kind != frameHello {
		return hello{}, fmt.Errorf("%w: the first frame has kind %d", errProtocol, header.kind)
	}
	payload := make([]byte, header.length)
	if _, err := io.ReadFull(reader, payload); err != nil {
		return hello{}, err
	}
	return decodeHello(payload)
}

func (c *connection) serve(l *link) {
	c.transport.goroutines.Go(func() { c.close(c.writeFrames(l)) })
	c.close(c.readFrames(l.tls))
}

// close fails c and lets the next call dial again. The first cause wins.
func (c *connection) close(cause error) {
	c.isReplaceable.Store(true)
	c.fail(cause)
}

// fail ends the calls, streams and handlers of c.
func (c *connection) fail(cause error) {
	c.mutex.Lock()
	if c.closeErr != nil {
		c.mutex.Unlock()
		return
	}
	c.closeErr = newUnreachableError(c.route.target, cause)
	err := c.newAbandonedErrorLocked(cause)
	c.monitor.timer.Stop()
	socket, pending, serving := c.socket, c.pending, c.serving
	c.pending, c.serving, c.queue = nil, nil, nil
	c.mutex.Unlock()

	c.cancel()
	for id, call := range pending {
		c.recordCall(id, call, true)
		call.finish(nil, err)
	}
	for _, call := range serving {
		call.cancel()
	}
	if socket != nil {
		// The peer detects truncation from the framing, so no TLS alert is sent,
		// and the kernel need not retransmit to a peer that is gone.
		if tcp, ok := socket.(interface{ SetLinger(seconds int) error }); ok && errors.Is(cause, errUnresponsive) {
			_ = tcp.SetLinger(0)
		}
		_ = socket.Close()
	}
}

func (c *connection) sendMessage(message frame) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closeErr != nil || c.queuedBytes.Load() >= maxQueuedMessageBytes {
		return false
	}
	c.enqueueLocked(message)
	c.expectTrafficLocked()
	return true
}

func (c *connection) enqueue(f frame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.enqueueLocked(f)
}

func (c *connection) enqueueLocked(f frame) {
	if c.closeErr != nil {
		return
	}
	c.queue = append(c.queue, f)
	c.queuedBytes.Add(int64(f.countPayloadBytes() + frameOverheadBytes))
	if len(c.queue) == 1 {
		select {
		case c.wakeWriter <- struct{}{}:
		default:
		}
	}
}

// hasConcurrentCallsLocked reports whether a call besides the one that has just
// queued a frame is in progress.
func (c *connection) hasConcurrentCallsLocked() bool { return len(c.pending) > 1 || len(c.serving) > 0 }

func (c *connection) writeFrames(l *link) error {
	var batch []frame
	for {
		select {
		case <-c.wakeWriter:
		case <-c.ctx.Done():
			return errClosed
		}
		c.mutex.Lock()
		if c.hasConcurrentCallsLocked() {
			// Runnable goroutines add their frames to this write: see journal/decisions/peer-transport.md.
			c.mutex.Unlock()
			runtime.Gosched()
			c.mutex.Lock()
		}
		batch, c.queue = c.queue, batch[:0]
		c.mutex.Unlock()
		if len(batch) == 0 {
			continue
		}
		c.hasWritten.Store(true)
		l.socket.beginBatch()
		if err := c.writeBatch(l.tls, batch); err != nil {
			return err
		}
		if err := l.socket.endBatch(); err != nil {
			return err
		}
		clear(batch)
	}
}

// writeBatch packs frames into full TLS records. Only the bytes of a payload
// that share a record with another frame are copied.
func (c *connection) writeBatch(writer io.Writer, frames []frame) error {
	scratch := bufferpool.GetEmpty(recordBytes + headerBytes)
	defer scratch.Release()
	record := scratch.Bytes
	for index := range frames {
		f := &frames[index]
		var err error
		record, err = writeRecords(writer, appendHeader(record, f), f.payload)
		for partIndex := 0; partIndex < len(f.tail) && err == nil; partIndex++ {
			record, err = writeRecords(writer, record, f.tail[partIndex])
		}
		if err != nil {
			return err
		}
		c.queuedBytes.Add(-int64(f.countPayloadBytes() + frameOverheadBytes))
		f.buffer.Release()
	}
	_, err := writer.Write(record)
	return err
}

// writeRecords writes the full TLS records of record followed by data, and returns the rest in record.
func writeRecords(writer io.Writer, record, data []byte) ([]byte, error) {
	if len(record)+len(data) >= recordBytes {
		headLength := max(recordBytes-len(record), 0)
		if _, err := writer.Write(append(record, data[:headLength]...)); err != nil {
			return nil, err
		}
		record, data = record[:0], data[headLength:]
		if directLength := len(data) / recordBytes * recordBytes; directLength > 0 {
			if _, err := writer.Write(data[:directLength]); err != nil {
				return nil, err
			}
			data = data[directLength:]
		}
	}
	return append(record, data...), nil
}

func (c *connection) readFrames(source io.Reader) error {
	reader := &progressReader{source: source, connection: c}
	var scratch [headerBytes]byte
	for {
		header, err := readHeader(reader, &scratch)
		if err != nil {
			return err
		}
		if c.isOutgoing {
			c.dialedInput.recordInput()
		}
		switch {
		case header.kind == framePing:
			c.hasReceivedPing.Store(true)
			c.enqueue(frame{kind: framePong})
		case header.kind == framePong:
		case header.kind == frameMessage && (!c.isOutgoing || c.route.class == classMessages):
			err = c.receiveMessage(reader, header)
		case c.isOutgoing:
			err = c.receiveFromCallee(reader, header)
		default:
			err = c.receiveFromCaller(reader, header)
		}
		if err != nil {
			return err
		}
	}
}

func (c *connection) receiveMessage(reader io.Reader, header frameHeader) error {
	payload := make([]byte, header.length)
	if _, err := io.ReadFull(reader, payload); err != nil {
		return err
	}
	c.recordMessage()
	if handle, ok := c.transport.messageHandlers.Load(c.getMessageRoute().channel); ok {
		handle.(func(cluster.NodeID, []byte))(c.peer.id, payload)
	}
	return nil
}

func readPayload(reader io.Reader, header frameHeader) (*bufferpool.Buffer, error) {
	buffer := bufferpool.Get(header.length)
	_, err := io.ReadFull(reader, buffer.Bytes)
	return buffer, err
}
