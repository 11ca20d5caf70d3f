package leanhttp

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// bufferBytes holds the head and the body of a phone's request. A longer head goes to net/http.
	bufferBytes = 4 << 10
	// As in net/http, a body that the handler has left is read if it has at most maxDrainBytes.
	// Otherwise the connection closes resetDelay after the response, which a reset would destroy.
	maxDrainBytes = 256 << 10
	resetDelay    = 500 * time.Millisecond
	// An idle connection stays open for up to idleSlack longer than IdleTimeout.
	idleSlack = 500 * time.Millisecond
)

// The values of connection.state.
const (
	stateIdle = iota
	stateActive
	stateClosing
)

type connection struct {
	server *Server
	socket net.Conn
	state  atomic.Int32
	// isLastRequest is set if the client has asked to close the connection.
	isLastRequest bool
	// isDeferred is set, and deferred counts 1, until the Responder of the current request has finished.
	isDeferred atomic.Bool
	deferred   sync.WaitGroup
	// idleDeadline is the read deadline of socket if extendIdleDeadline has set that, else zero.
	idleDeadline time.Time
	reader       bufio.Reader
	body         requestBody
	// The last streakCount requests, since streakStart, had deferred responses.
	// In the poller they needed a goroutine instead, which hasStartedTask states for the current one.
	streakCount    int
	streakStart    time.Time
	hasStartedTask bool
}

// serve returns the connection that net/http must continue with, or nil if c has ended.
func (c *connection) serve() net.Conn {
	config := c.server.fallback
	defer func() {
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // The sentinel is the value of the panic.
			c.logPanic(cause)
		}
	}()
	if encrypted, isTLS := c.socket.(*tls.Conn); isTLS {
		_ = c.socket.SetDeadline(time.Now().Add(config.ReadHeaderTimeout))
		if encrypted.Handshake() != nil {
			return c.socket // It repeats the error, which net/http logs or explains to the client.
		}
		_ = c.socket.SetWriteDeadline(time.Time{})
	}
	c.reader = *bufio.NewReaderSize(c.socket, bufferBytes)
	c.setReadDeadline(time.Now().Add(config.ReadHeaderTimeout))
	for {
		_, err := c.reader.Peek(1)
		if c.waitForResponder(); err != nil {
			return nil
		}
		head, err := c.peekHead()
		if err != nil || !c.state.CompareAndSwap(stateIdle, stateActive) {
			return nil
		}
		if isServed, staysOpen := c.serveRequest(head); !isServed {
			return &passedSocket{Conn: c.socket, reader: &c.reader}
		} else if !staysOpen {
			return nil
		}
		c.serveInPoller()
	}
}

func (c *connection) logPanic(cause any) {
	c.server.fallback.ErrorLog.Printf("panic serving an upload: %v\n%s", cause, debug.Stack())
}

func (c *connection) setReadDeadline(deadline time.Time) {
	c.idleDeadline = time.Time{}
	_ = c.socket.SetReadDeadline(deadline) // A closed socket fails the read too.
}

// extendIdleDeadline leaves at least IdleTimeout for the next read. Most calls modify no timer.
func (c *connection) extendIdleDeadline() {
	if timeout := c.server.fallback.IdleTimeout; c.idleDeadline.IsZero() || time.Until(c.idleDeadline) < timeout {
		deadline := time.Now().Add(timeout + idleSlack)
		c.setReadDeadline(deadline)
		c.idleDeadline = deadline
	}
}

// serveRequest serves the request that starts with head. It consumes nothing of one that net/http must serve.
func (c *connection) serveRequest(head []byte) (isServed, staysOpen bool) {
	// A parser for each connection would have left the CPU cache since its last request.
	parser := c.server.parsers.Get().(*requestParser)
	defer c.server.parsers.Put(parser)
	request := parser.parse(string(head), c.server.paths)
	if request == nil {
		return false, false
	}
	_, _ = c.reader.Discard(len(head) + 2*len(lineEnd))
	c.isLastRequest = request.Close
	c.server.fallback.ConnState(c.socket, http.StateActive)
	return true, c.tryDeferredHandler(request) || c.runHandler(request)
}

// peekHead returns the head of the next request up to its empty line, or nil for a request of net/http.
func (c *connection) peekHead() ([]byte, error) {
	for readCount := 0; ; readCount++ {
		buffered, _ := c.reader.Peek(c.reader.Buffered())
		if head, _, isComplete := bytes.Cut(buffered, []byte(lineEnd+lineEnd)); isComplete {
			return head, nil
		}
		// A head with bare line feeds would never end here.
		if len(buffered) == bufferBytes || bytes.Count(buffered, []byte("\n")) != bytes.Count(buffered, []byte(lineEnd)) ||
			!bytes.HasPrefix([]byte(methodPrefix), buffered[:min(len(buffered), len(methodPrefix))]) {
			return nil, nil
		}
		if readCount == 0 {
			c.setReadDeadline(time.Now().Add(c.server.fallback.ReadHeaderTimeout))
		}
		if _, err := c.reader.Peek(len(buffered) + 1); err != nil {
			return nil, err
		}
	}
}

// runHandler runs the handler and sends its response. It reports whether the connection stays open.
func (c *connection) runHandler(request *http.Request) bool {
	c.body = requestBody{connection: c, remainingBytes: request.ContentLength, deadline: time.Now().Add(c.server.fallback.ReadTimeout)}
	if request.Body = &c.body; request.ContentLength == 0 {
		request.Body = http.NoBody
	}
	writer := acquireResponseWriter(&c.body)
	c.server.fallback.Handler.ServeHTTP(writer, request)

	if c.body.remainingBytes > 0 && c.body.remainingBytes <= maxDrainBytes {
		_, _ = io.Copy(io.Discard, &c.body) // After a failure, bytes remain.
	}
	c.isLastRequest = c.isLastRequest || c.body.remainingBytes > 0
	staysOpen, err := c.sendResponse(writer)
	if err == nil && c.body.remainingBytes > 0 {
		_ = closeWrite(c.socket)
		time.Sleep(resetDelay)
	}
	c.extendIdleDeadline()
	return staysOpen
}

// sendResponse ends the current request and releases writer.
func (c *connection) sendResponse(writer *responseWriter) (staysOpen bool, err error) {
	staysOpen = !c.isLastRequest && c.state.Load() != stateClosing
	_, err = c.socket.Write(writer.encodeFrame(staysOpen))
	writer.release()
	if staysOpen = staysOpen && err == nil && c.state.CompareAndSwap(stateActive, stateIdle); staysOpen {
		c.server.fallback.ConnState(c.socket, http.StateIdle)
	}
	return staysOpen, err
}

// requestBody sets its deadline only before a read that reaches the socket.
type requestBody struct {
	connection     *connection
	remainingBytes int64
	deadline       time.Time
}

func (b *requestBody) Read(destination []byte) (int, error) {
	c := b.connection
	if b.remainingBytes == 0 {
		return 0, io.EOF
	}
	if c.reader.Buffered() == 0 {
		c.setReadDeadline(b.deadline)
	}
	count, err := c.reader.Read(destination[:min(int64(len(destination)), b.remainingBytes)])
	switch b.remainingBytes -= int64(count); {
	case b.remainingBytes == 0:
		return count, io.EOF
	case errors.Is(err, io.EOF):
		return count, io.ErrUnexpectedEOF
	}
	return count, err
}

func (*requestBody) Close() error { return nil }
