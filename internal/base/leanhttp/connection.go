package leanhttp

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"runtime/debug"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/torvik/tombline/internal/base/platform"
)

const (
	// bufferBytes holds the head and the body of a phone's request. A longer head goes to net/http.
	bufferBytes = 4 << 10
	// As in net/http, a body that the handler has left is read if it has at most maxDrainBytes.
	// Otherwise the connection closes resetDelay after the response, which a reset would destroy.
	maxDrainBytes = 256 << 10
	resetDelay    = 500 * time.Millisecond
)

// The values of connection.state.
const (
	stateIdle = iota
	stateActive
	stateClosing
)

// connection is also the http.ResponseWriter of its current request.
type connection struct {
	server *Server
	socket net.Conn
	expiry platform.ConnectionExpiry
	state  atomic.Int32
	reader *bufio.Reader
	parser *requestParser
	body   requestBody

	header         http.Header
	statusCode     int
	content, frame []byte
}

// serve returns the connection that net/http must continue with, or nil if c has ended.
func (c *connection) serve() net.Conn {
	config := c.server.fallback
	defer func() {
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // The sentinel is the value of the panic.
			config.ErrorLog.Printf("panic serving an upload: %v\n%s", cause, debug.Stack())
		}
	}()
	if encrypted, isTLS := c.socket.(*tls.Conn); isTLS {
		_ = c.socket.SetDeadline(time.Now().Add(config.ReadHeaderTimeout))
		if encrypted.Handshake() != nil {
			return c.socket // It repeats the error, which net/http logs or explains to the client.
		}
		_ = c.socket.SetWriteDeadline(time.Time{})
	}
	ctx, cancel := context.WithCancel(c.server.ctx)
	defer cancel()
	c.reader, c.parser, c.header = bufio.NewReaderSize(c.socket, bufferBytes), newRequestParser(ctx), http.Header{}
	if address := c.socket.RemoteAddr(); address != nil {
		c.parser.blank.RemoteAddr = address.String()
	}
	for timeout := config.ReadHeaderTimeout; ; timeout = config.IdleTimeout {
		_ = c.socket.SetReadDeadline(time.Now().Add(timeout)) // A closed socket fails the read too.
		request, err := c.readRequest()
		switch {
		case err != nil || !c.state.CompareAndSwap(stateIdle, stateActive):
			return nil
		case request == nil:
			return &passedSocket{Conn: c.socket, reader: c.reader, expiry: c.expiry, head: headCharge{totalBytes: &c.server.headBytes}}
		}
		config.ConnState(c.socket, http.StateActive)
		if !c.respond(request) || !c.state.CompareAndSwap(stateActive, stateIdle) {
			return nil
		}
		config.ConnState(c.socket, http.StateIdle)
	}
}

// readRequest consumes the head of the next request. It consumes nothing and returns nil for one of net/http.
func (c *connection) readRequest() (*http.Request, error) {
	for readCount := 0; ; {
		buffered, _ := c.reader.Peek(c.reader.Buffered())
		if length := bytes.Index(buffered, []byte(lineEnd+lineEnd)); length >= 0 {
			request := c.parser.parse(string(buffered[:length]), c.server.paths)
			if request != nil {
				_, _ = c.reader.Discard(length + 2*len(lineEnd))
			}
			return request, nil
		}
		// A head with bare line feeds would never end here.
		if len(buffered) == bufferBytes || bytes.Count(buffered, []byte("\n")) != bytes.Count(buffered, []byte(lineEnd)) ||
			!bytes.HasPrefix([]byte(methodPrefix), buffered[:min(len(buffered), len(methodPrefix))]) {
			return nil, nil
		}
		if len(buffered) > 0 {
			if readCount++; readCount == 1 {
				_ = c.socket.SetReadDeadline(time.Now().Add(c.server.fallback.ReadHeaderTimeout))
			}
		}
		if _, err := c.reader.Peek(len(buffered) + 1); err != nil {
			return nil, err
		}
	}
}

// respond runs the handler and sends its response. It reports whether the connection stays open.
func (c *connection) respond(request *http.Request) bool {
	now := time.Now()
	c.body = requestBody{connection: c, remainingBytes: request.ContentLength, deadline: now.Add(c.server.fallback.ReadTimeout)}
	if request.Body = &c.body; request.ContentLength == 0 {
		request.Body = http.NoBody
	}
	clear(c.header)
	c.statusCode, c.content = 0, c.content[:0]
	c.server.fallback.Handler.ServeHTTP(c, request)

	if c.body.remainingBytes > 0 && c.body.remainingBytes <= maxDrainBytes {
		_, _ = io.Copy(io.Discard, &c.body) // After a failure, bytes remain.
	}
	staysOpen := c.body.remainingBytes == 0 && !request.Close && !httpguts.HeaderValuesContainsToken(c.header["Connection"], "close") &&
		c.state.Load() != stateClosing && !c.expiry.HasPassed()
	c.frame = c.appendResponse(c.frame[:0], now, staysOpen)
	_, err := c.socket.Write(c.frame)
	if err == nil && c.body.remainingBytes > 0 {
		_ = closeWrite(c.socket)
		time.Sleep(resetDelay)
	}
	return staysOpen && err == nil
}

func (c *connection) appendResponse(dst []byte, now time.Time, staysOpen bool) []byte {
	statusCode := cmp.Or(c.statusCode, http.StatusOK)
	dst = strconv.AppendInt(append(dst, "HTTP/1.1 "...), int64(statusCode), 10)
	dst = append(append(dst, ' '), http.StatusText(statusCode)...)
	dst = appendDate(append(dst, "\r\nDate: "...), now)
	dst = strconv.AppendInt(append(dst, "\r\nContent-Length: "...), int64(len(c.content)), 10)
	if !staysOpen {
		dst = append(dst, "\r\nConnection: close"...)
	}
	for name, values := range c.header {
		for _, value := range values {
			if name != "Content-Length" && name != "Connection" && httpguts.ValidHeaderFieldValue(value) {
				dst = append(append(append(append(dst, lineEnd...), name...), ": "...), value...)
			}
		}
	}
	return append(append(dst, lineEnd+lineEnd...), c.content...)
}

type formattedDate struct {
	unixSeconds int64
	text        string
}

var lastDate atomic.Pointer[formattedDate]

func appendDate(dst []byte, now time.Time) []byte {
	date := lastDate.Load()
	if date == nil || date.unixSeconds != now.Unix() {
		date = &formattedDate{now.Unix(), now.UTC().Format(http.TimeFormat)}
		lastDate.Store(date)
	}
	return append(dst, date.text...)
}

func (c *connection) Header() http.Header { return c.header }

func (c *connection) WriteHeader(statusCode int) { c.statusCode = cmp.Or(c.statusCode, statusCode) }

func (c *connection) Write(data []byte) (int, error) {
	c.WriteHeader(http.StatusOK)
	c.content = append(c.content, data...)
	return len(data), nil
}

// SetReadDeadline serves http.ResponseController.
func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.body.deadline = deadline
	return nil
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
		_ = c.socket.SetReadDeadline(b.deadline)
	}
	count, err := c.reader.Read(destination[:min(int64(len(destination)), b.remainingBytes)])
	switch b.remainingBytes -= int64(count); {
	case b.remainingBytes == 0:
		return count, io.EOF
	case err == io.EOF:
		return count, io.ErrUnexpectedEOF
	}
	return count, err
}

func (*requestBody) Close() error { return nil }
