package unaryhttp

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/torvik/tombline/internal/base/platform"
)

const (
	// windowBytes is the receive window of a connection and of each stream.
	windowBytes    = 2 << 20
	maxStreamCount = 256
	maxHeaderBytes = 32 << 10
	// readBufferBytes holds a compressed batch of 500 records.
	readBufferBytes = 32 << 10
	// With more than maxOutputBytes waiting for a slow peer, no frame is read.
	maxOutputBytes = 64 << 10
	// pingInterval spaces the answers to pings. A gRPC client sends the next one with
	// the first response after an answer, which would double the system calls of both sides.
	pingInterval = 200 * time.Millisecond
	// bandwidthPingInterval replaces it for bandwidthPing. Behind a balancer, a connection has few requests a second.
	bandwidthPingInterval = 30 * time.Second
	// drainPingTimeout bounds the round trip of drainPing, which can queue behind an upload.
	drainPingTimeout = 5 * time.Second
	// lingerTimeout lets the peer read the last frames: closing a socket with unread input resets it.
	lingerTimeout = time.Second

	// The initial values of RFC 9113.
	frameBytes         = 16 << 10
	defaultWindowBytes = 65535
	headerTableBytes   = 4096
)

// drainPing follows the first GOAWAY of a connection.
var drainPing = [8]byte{'d', 'r', 'a', 'i', 'n'}

// bandwidthPing is the payload with which grpc-go sizes its receive window. It has no
// timeout, unlike a keepalive, and the responses of this server fit the initial window.
var bandwidthPing = [8]byte{2, 4, 16, 16, 9, 14, 7, 7}

type connection struct {
	server *Server
	socket net.Conn
	expiry platform.ConnectionExpiry
	// link is socket with its read buffer and TLS.
	link io.ReadWriter
	// ctx ends when the connection closes.
	ctx    context.Context
	cancel context.CancelFunc
	// unstarted holds the streams without a handler. Only the reader uses it.
	unstarted []*stream

	mutex sync.Mutex
	// writable is signaled when a write ends, a send window grows, a stream fails or a paused reader may continue.
	writable sync.Cond
	// framer reads from link without mutex, and writes to output.
	framer         *http2.Framer
	output, spare  bytes.Buffer
	headerEncoder  *hpack.Encoder
	headerBlock    bytes.Buffer
	isEstablished  bool
	isWriting      bool
	isDraining     bool
	streams        map[uint32]*stream
	lastStreamID   uint32
	resets         resetStreams
	idleSince      time.Time
	idleTimer      *time.Timer
	receiveWindow  receiveWindow
	sendWindow     int64
	peerWindowSize int64
	// unreadBytes is the capacity of the chunks of streams.
	unreadBytes  int
	isReadPaused bool
	// drainTimer, unless nil, ends the wait for the acknowledgement of drainPing.
	drainTimer *time.Timer
	// heldPingTimer, unless nil, answers a ping. The last one was answered at lastPingTime.
	heldPingTimer *time.Timer
	lastPingTime  time.Time
}

func newConnection(s *Server, socket net.Conn) *connection {
	c := &connection{
		server: s, socket: socket, expiry: platform.NewConnectionExpiry(s.MaxConnectionAge), streams: map[uint32]*stream{}, idleSince: time.Now(),
		receiveWindow: receiveWindow{availableBytes: windowBytes}, sendWindow: defaultWindowBytes, peerWindowSize: defaultWindowBytes,
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.writable.L, c.headerEncoder = &c.mutex, hpack.NewEncoder(&c.headerBlock)
	socketIO := platform.NewSocketIO(socket)
	buffered := bufferedSocket{socket, bufio.NewReaderSize(socketReader{c, socketIO}, readBufferBytes), socketIO}
	if c.link = buffered; s.TLSConfig != nil {
		c.link = tls.Server(buffered, s.TLSConfig)
	}
	c.framer = http2.NewFramer(&c.output, c.link)
	c.framer.ReadMetaHeaders, c.framer.MaxHeaderListSize = hpack.NewDecoder(headerTableBytes, nil), maxHeaderBytes
	c.framer.SetMaxReadFrameSize(frameBytes)
	c.framer.SetReuseFrames()
	return c
}

type bufferedSocket struct {
	net.Conn
	reader *bufio.Reader
	writer io.Writer
}

func (s bufferedSocket) Read(destination []byte) (int, error) { return s.reader.Read(destination) }

func (s bufferedSocket) Write(data []byte) (int, error) { return s.writer.Write(data) }

// socketReader finishes the work of the frames so far before each read, which may block.
type socketReader struct {
	*connection
	source io.Reader
}

func (r socketReader) Read(destination []byte) (int, error) {
	r.startHandlers()
	r.mutex.Lock()
	for r.flushOutput(); r.mustPauseRead() && r.ctx.Err() == nil; {
		r.isReadPaused = true
		r.writable.Wait()
	}
	r.isReadPaused = false
	r.mutex.Unlock()
	return r.source.Read(destination)
}

func (c *connection) startHandlers() {
	for _, unstarted := range c.unstarted {
		c.server.workers.Start(unstarted.runHandler)
	}
	clear(c.unstarted)
	c.unstarted = c.unstarted[:0]
}

func (c *connection) setState(state http.ConnState) {
	if c.server.ConnState != nil {
		c.server.ConnState(c.socket, state)
	}
}

func (c *connection) serve() {
	c.setState(http.StateNew)
	defer c.setState(http.StateClosed)
	// A TLS alert can end the connection without another read of the socket.
	defer c.startHandlers()
	defer c.close()
	err := c.performHandshake()
	for err == nil {
		err = c.receiveFrame()
	}
	c.server.Logger.Debug("HTTP/2 connection ended", "remote_address", c.socket.RemoteAddr(), "error", err)
	code, isProtocolError := errors.AsType[http2.ConnectionError](err)
	if errors.Is(err, http2.ErrFrameTooLarge) {
		code, isProtocolError = http2.ConnectionError(http2.ErrCodeFrameSize), true
	}
	if isProtocolError {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		_ = c.framer.WriteGoAway(c.lastStreamID, http2.ErrCode(code), nil)
		c.flushOutput()
	}
}

func (c *connection) performHandshake() error {
	_ = c.socket.SetDeadline(time.Now().Add(c.server.IOTimeout)) // The read fails on a closed socket.
	var preface [len(http2.ClientPreface)]byte
	if _, err := io.ReadFull(c.link, preface[:]); err != nil {
		return err
	}
	if string(preface[:]) != http2.ClientPreface {
		return errors.New("the client does not speak HTTP/2")
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isDraining || c.ctx.Err() != nil {
		return net.ErrClosed
	}
	// Writes of the framer fail only for invalid arguments.
	_ = c.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxStreamCount},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: windowBytes},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeaderBytes})
	_ = c.framer.WriteWindowUpdate(0, windowBytes-defaultWindowBytes)
	c.isEstablished, c.idleTimer = true, time.AfterFunc(c.server.IdleTimeout, c.checkIdleTime)
	return c.socket.SetReadDeadline(time.Time{})
}

func (c *connection) checkIdleTime() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch remaining := c.server.IdleTimeout - time.Since(c.idleSince); {
	case c.ctx.Err() != nil:
	case len(c.streams) > 0:
		c.idleTimer.Reset(c.server.IdleTimeout)
	case remaining > 0:
		c.idleTimer.Reset(remaining)
	default:
		c.drainLocked()
	}
}

// announceDrainLocked tells the client to open no further stream, and drains c one round trip later. So a stream
// that is already on its way is not refused (RFC 9113, section 6.8), which some clients report as an error.
func (c *connection) announceDrainLocked() {
	if c.isDraining || c.drainTimer != nil {
		return
	}
	c.drainTimer = time.AfterFunc(drainPingTimeout, c.drain)
	_ = c.framer.WriteGoAway(math.MaxInt32, http2.ErrCodeNo, nil)
	_ = c.framer.WritePing(false, drainPing)
	c.flushOutput()
}

// drain refuses new streams, and closes c after the others.
func (c *connection) drain() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.drainLocked()
}

func (c *connection) drainLocked() {
	if c.isDraining {
		return
	}
	if c.isDraining = true; !c.isEstablished {
		_ = c.socket.Close()
		return
	}
	_ = c.framer.WriteGoAway(c.lastStreamID, http2.ErrCodeNo, nil)
	c.flushOutput()
	c.lingerIfDrained()
}

func (c *connection) lingerIfDrained() {
	if c.isDraining && len(c.streams) == 0 {
		_ = c.socket.SetReadDeadline(time.Now().Add(lingerTimeout))
	}
}

func (c *connection) close() {
	c.cancel()
	_ = c.socket.Close() // The peer detects truncation from the framing, so no TLS alert is sent.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, open := range c.streams {
		open.fail(net.ErrClosed)
	}
	if c.writable.Broadcast(); c.idleTimer != nil {
		c.idleTimer.Stop()
	}
	if c.heldPingTimer != nil {
		c.heldPingTimer.Stop()
	}
	if c.drainTimer != nil {
		c.drainTimer.Stop()
	}
}

// flushOutput writes c.output, unless another goroutine is doing so. It releases c.mutex meanwhile.
func (c *connection) flushOutput() {
	for !c.isWriting && c.output.Len() > 0 {
		c.output, c.spare, c.isWriting = c.spare, c.output, true
		c.mutex.Unlock()
		_ = c.socket.SetWriteDeadline(time.Now().Add(c.server.IOTimeout))
		if _, err := c.spare.WriteTo(c.link); err != nil {
			c.spare.Reset()
			c.close()
		}
		c.mutex.Lock()
		c.isWriting = false
		c.writable.Broadcast()
	}
}

// openStreamFrameTypes cannot precede the headers of their stream.
var openStreamFrameTypes = []http2.FrameType{http2.FrameData, http2.FrameRSTStream, http2.FrameWindowUpdate}

func (c *connection) receiveFrame() error {
	frame, err := c.framer.ReadFrame()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if failure, isStreamError := errors.AsType[http2.StreamError](err); isStreamError {
		c.lastStreamID = max(c.lastStreamID, failure.StreamID)
		c.resetStream(failure.StreamID, failure.Code)
		return nil
	} else if err != nil {
		return err
	}
	if header := frame.Header(); header.StreamID > c.lastStreamID && slices.Contains(openStreamFrameTypes, header.Type) {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return c.receiveHeaders(frame)
	case *http2.DataFrame:
		return c.receiveData(frame)
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			return errors.Join(frame.ForeachSetting(c.applySetting), c.framer.WriteSettingsAck())
		}
	case *http2.WindowUpdateFrame:
		return c.receiveWindowUpdate(frame)
	case *http2.RSTStreamFrame:
		if reset := c.streams[frame.StreamID]; reset != nil {
			reset.fail(http2.StreamError{StreamID: frame.StreamID, Code: frame.ErrCode})
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			c.receivePing(frame.Data)
		} else if c.drainTimer != nil && frame.Data == drainPing {
			c.drainLocked()
		}
	case *http2.PriorityFrame:
		if frame.StreamDep == frame.StreamID {
			return http2.ConnectionError(http2.ErrCodeProtocol)
		}
	case *http2.PushPromiseFrame:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil
}

func (c *connection) applySetting(setting http2.Setting) error {
	if err := setting.Valid(); err != nil {
		return err
	}
	switch setting.ID {
	case http2.SettingInitialWindowSize:
		c.peerWindowSize = int64(setting.Val)
		c.writable.Broadcast()
	case http2.SettingHeaderTableSize:
		c.headerEncoder.SetMaxDynamicTableSize(setting.Val)
	}
	return nil
}

func (c *connection) receiveWindowUpdate(frame *http2.WindowUpdateFrame) error {
	if frame.StreamID == 0 {
		if c.sendWindow += int64(frame.Increment); c.sendWindow > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
	} else if open := c.streams[frame.StreamID]; open != nil {
		if open.sendCredit += int64(frame.Increment); c.peerWindowSize+open.sendCredit > math.MaxInt32 {
			c.resetStream(open.id, http2.ErrCodeFlowControl)
		}
	}
	c.writable.Broadcast()
	return nil
}

func (c *connection) receivePing(data [8]byte) {
	interval := pingInterval
	if data == bandwidthPing {
		interval = bandwidthPingInterval
	}
	if delay := interval - time.Since(c.lastPingTime); delay > 0 && c.heldPingTimer == nil {
		c.heldPingTimer = time.AfterFunc(delay, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.acknowledgePing(data)
			c.heldPingTimer = nil
			c.flushOutput()
		})
		return
	}
	c.acknowledgePing(data)
}

func (c *connection) acknowledgePing(data [8]byte) {
	_ = c.framer.WritePing(true, data)
	c.lastPingTime = time.Now()
}

func (c *connection) resetStream(id uint32, code http2.ErrCode) {
	_ = c.framer.WriteRSTStream(id, code)
	c.resets.addID(id)
	if reset := c.streams[id]; reset != nil {
		reset.fail(http2.StreamError{StreamID: id, Code: code})
	}
}

func (c *connection) receiveHeaders(frame *http2.MetaHeadersFrame) error {
	id, sizeBytes := frame.StreamID, estimateStreamBytes(frame)
	switch open := c.streams[id]; {
	case id%2 == 0:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	case open != nil && frame.StreamEnded() && open.readErr == nil:
		open.completeBody() // Trailers are ignored.
	case open != nil && open.readErr != nil:
		c.resetStream(id, http2.ErrCodeStreamClosed)
	case open != nil:
		c.resetStream(id, http2.ErrCodeProtocol)
	case id <= c.lastStreamID && c.resets.mayContain(id): // The trailers of a request that is answered.
	case id <= c.lastStreamID:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	case c.isDraining || len(c.streams) == maxStreamCount || c.ctx.Err() != nil:
		c.lastStreamID = id
		c.resetStream(id, http2.ErrCodeRefusedStream)
	case !c.admitsStream(sizeBytes):
		c.lastStreamID = id
		c.sendOverloadResponse(frame)
	default:
		c.lastStreamID = id
		opened := newStream(c, frame)
		if opened == nil {
			c.resetStream(id, http2.ErrCodeProtocol)
			break
		}
		opened.sizeBytes = sizeBytes
		c.server.usage.streamBytes.Add(sizeBytes)
		if c.streams[id], c.unstarted = opened, append(c.unstarted, opened); len(c.streams) == 1 {
			c.setState(http.StateActive)
		}
	}
	return nil
}

func (c *connection) receiveData(frame *http2.DataFrame) error {
	length, open := int(frame.Length), c.streams[frame.StreamID]
	if c.receiveWindow.availableBytes -= length; c.receiveWindow.availableBytes < 0 {
		return http2.ConnectionError(http2.ErrCodeFlowControl)
	}
	if open == nil || open.readErr != nil {
		if open != nil && !open.hasFailed() || !c.resets.mayContain(frame.StreamID) {
			c.resetStream(frame.StreamID, http2.ErrCodeStreamClosed)
		}
		c.receiveWindow.refund(c.framer, 0, length)
		return nil
	}
	// The window of the connection is as large, so it bounds the data of a stream that exceeds its own.
	open.receiveWindow.availableBytes -= length
	if open.appendBody(frame.Data()); frame.StreamEnded() {
		open.completeBody()
	}
	open.refund(length - len(frame.Data()))
	return nil
}

// receiveWindow is what the peer may still send, and what it has not yet been told.
type receiveWindow struct{ availableBytes, refundedBytes int }

// refund adds byteCount to the window. It tells the peer in large steps, or when that is about to stall.
func (w *receiveWindow) refund(framer *http2.Framer, streamID uint32, byteCount int) {
	if w.refundedBytes += byteCount; w.refundedBytes > 0 && w.refundedBytes >= min(windowBytes/4, w.availableBytes) {
		_ = framer.WriteWindowUpdate(streamID, uint32(w.refundedBytes))
		w.availableBytes, w.refundedBytes = w.availableBytes+w.refundedBytes, 0
	}
}
