package unaryhttp

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/torvik/tombline/internal/base/bufferpool"
)

// stream is the body of one request and the writer of its response.
type stream struct {
	connection *connection
	id         uint32
	request    *http.Request
	cancel     context.CancelFunc
	// sizeBytes counts in memoryUsage.streamBytes until the handler has ended.
	sizeBytes int64

	// Only the handler uses these.
	readDeadline time.Time
	statusCode   int
	header       http.Header
	response     []byte

	// connection.mutex guards the rest.
	readable sync.Cond
	// chunks holds the unread body, from chunkOffset on.
	chunks      []*bufferpool.Buffer
	chunkOffset int
	// readErr follows chunks. It is io.EOF unless the stream has failed.
	readErr error
	// declaredBytes is the content-length, or -1.
	declaredBytes, receivedBytes int64
	receiveWindow                receiveWindow
	// sendCredit is the send window less connection.peerWindowSize.
	sendCredit int64
}

// newStream returns nil if frame is no valid request.
func newStream(c *connection, frame *http2.MetaHeadersFrame) *stream {
	target, err := url.ParseRequestURI(frame.PseudoValue("path"))
	if err != nil || frame.Truncated || frame.PseudoValue("method") == "" || frame.PseudoValue("scheme") == "" ||
		frame.Priority.StreamDep == frame.StreamID || slices.ContainsFunc(frame.RegularFields(), isConnectionSpecific) {
		return nil
	}
	s := &stream{connection: c, id: frame.StreamID, header: http.Header{}, receiveWindow: receiveWindow{availableBytes: windowBytes}}
	s.readable.L = &c.mutex
	if frame.StreamEnded() {
		s.readErr = io.EOF
	}
	request := http.Request{
		Method: frame.PseudoValue("method"), URL: target, Host: frame.PseudoValue("authority"), Proto: "HTTP/2.0", ProtoMajor: 2,
		Header: make(http.Header, len(frame.Fields)), Body: s, ContentLength: -1,
	}
	for _, field := range frame.RegularFields() {
		request.Header.Add(field.Name, field.Value)
	}
	if s.declaredBytes = -1; request.Header["Content-Length"] != nil {
		s.declaredBytes, err = strconv.ParseInt(request.Header.Get("Content-Length"), 10, 64)
		if err != nil || s.declaredBytes < 0 || frame.StreamEnded() && s.declaredBytes > 0 {
			return nil
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.request, s.cancel = request.WithContext(ctx), cancel
	return s
}

// isConnectionSpecific reports whether RFC 9113, section 8.2.2, forbids field.
func isConnectionSpecific(field hpack.HeaderField) bool {
	switch field.Name {
	case "connection", "proxy-connection", "keep-alive", "transfer-encoding", "upgrade":
		return true
	}
	return field.Name == "te" && !strings.EqualFold(field.Value, "trailers")
}

// completeBody handles the END_STREAM flag.
func (s *stream) completeBody() {
	if s.declaredBytes >= 0 && s.receivedBytes != s.declaredBytes {
		s.connection.resetStream(s.id, http2.ErrCodeProtocol)
		return
	}
	s.endBody(io.EOF)
}

func (s *stream) hasFailed() bool { return s.readErr != nil && !errors.Is(s.readErr, io.EOF) }

func (s *stream) appendBody(data []byte) {
	s.receivedBytes += int64(len(data))
	if len(s.chunks) > 0 {
		last := s.chunks[len(s.chunks)-1]
		count := min(len(data), cap(last.Bytes)-len(last.Bytes))
		last.Bytes, data = append(last.Bytes, data[:count]...), data[count:]
	}
	if len(data) > 0 {
		chunk := bufferpool.Get(len(data))
		copy(chunk.Bytes, data)
		s.chunks = append(s.chunks, chunk)
		s.connection.addUnreadBytes(cap(chunk.Bytes))
	}
	s.readable.Signal()
}

func (s *stream) releaseChunk(chunk *bufferpool.Buffer) {
	s.connection.addUnreadBytes(-cap(chunk.Bytes))
	chunk.Release()
}

func (s *stream) endBody(err error) {
	s.readErr = err
	s.readable.Signal()
}

// refund returns byteCount to the windows of s.
func (s *stream) refund(byteCount int) {
	c := s.connection
	if c.receiveWindow.refund(c.framer, 0, byteCount); s.readErr == nil {
		s.receiveWindow.refund(c.framer, s.id, byteCount)
	}
}

// fail cancels the request and discards its body. No frame of s is sent afterwards.
func (s *stream) fail(err error) {
	s.endBody(err)
	unreadBytes := -s.chunkOffset
	for _, chunk := range s.chunks {
		unreadBytes += len(chunk.Bytes)
		s.releaseChunk(chunk)
	}
	s.chunks, s.chunkOffset = nil, 0
	s.refund(unreadBytes)
	s.cancel()
	s.connection.writable.Broadcast()
}

// waitUntil waits for condition while isBlocked, and reports false if deadline came first. A zero deadline is none.
func waitUntil(condition *sync.Cond, deadline time.Time, isBlocked func() bool) bool {
	if isBlocked() && !deadline.IsZero() {
		defer time.AfterFunc(time.Until(deadline), func() {
			condition.L.Lock()
			defer condition.L.Unlock()
			condition.Broadcast()
		}).Stop()
	}
	for ; isBlocked(); condition.Wait() {
		if !deadline.IsZero() && time.Until(deadline) <= 0 {
			return false
		}
	}
	return true
}

func (s *stream) Read(destination []byte) (count int, err error) {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !waitUntil(&s.readable, s.readDeadline, func() bool { return len(s.chunks) == 0 && s.readErr == nil }) {
		return 0, os.ErrDeadlineExceeded
	}
	if len(s.chunks) == 0 {
		return 0, s.readErr
	}
	for len(s.chunks) > 0 && count < len(destination) {
		copiedBytes := copy(destination[count:], s.chunks[0].Bytes[s.chunkOffset:])
		if count, s.chunkOffset = count+copiedBytes, s.chunkOffset+copiedBytes; s.chunkOffset == len(s.chunks[0].Bytes) {
			s.releaseChunk(s.chunks[0])
			s.chunks, s.chunkOffset = s.chunks[1:], 0
		}
	}
	s.refund(count)
	c.flushOutput()
	return count, nil
}

func (s *stream) Close() error { return nil }

func (s *stream) SetReadDeadline(deadline time.Time) error {
	s.readDeadline = deadline
	return nil
}

func (s *stream) Header() http.Header { return s.header }

func (s *stream) WriteHeader(statusCode int) { s.statusCode = cmp.Or(s.statusCode, statusCode) }

func (s *stream) Write(data []byte) (int, error) {
	s.response = append(s.response, data...)
	return len(data), nil
}

func (s *stream) runHandler() {
	c := s.connection
	defer func() {
		cause := recover()
		if cause != nil {
			c.server.Logger.Error("HTTP/2 handler panicked", "cause", cause, "stack", string(debug.Stack()))
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if httpguts.HeaderValuesContainsToken(s.header["Connection"], "close") || c.expiry.HasPassed() {
			delete(s.header, "Connection")
			c.announceDrainLocked() // GOAWAY precedes the response, so that the retry takes a new connection.
		}
		switch isSent := cause == nil && s.sendResponse(); {
		case !isSent && !s.hasFailed():
			c.resetStream(s.id, http2.ErrCodeCancel)
		case s.readErr == nil:
			c.resetStream(s.id, http2.ErrCodeNo) // The rest of the body is not needed.
		}
		s.fail(http.ErrBodyReadAfterClose)
		c.server.usage.streamBytes.Add(-s.sizeBytes)
		if delete(c.streams, s.id); len(c.streams) == 0 && c.ctx.Err() == nil {
			c.idleSince = time.Now()
			c.setState(http.StateIdle)
		}
		c.flushOutput()
		c.lingerIfDrained()
	}()
	c.server.Handler.ServeHTTP(s, s.request)
}

// sendResponse adds the frames of the response to the output, and reports whether all fit the windows in time.
func (s *stream) sendResponse() bool {
	c := s.connection
	if s.hasFailed() {
		return false
	}
	s.sendHeaders(false, len(s.response) == 0 && !s.hasTrailers())
	getWindow := func() int64 { return min(c.sendWindow, c.peerWindowSize+s.sendCredit, frameBytes) }
	for remaining := s.response; len(remaining) > 0; {
		if getWindow() <= 0 {
			c.flushOutput()
			if !waitUntil(&c.writable, time.Now().Add(c.server.IOTimeout), func() bool { return getWindow() <= 0 && !s.hasFailed() }) || s.hasFailed() {
				return false
			}
		}
		count := min(getWindow(), int64(len(remaining)))
		_ = c.framer.WriteData(s.id, count == int64(len(remaining)) && !s.hasTrailers(), remaining[:count])
		remaining, c.sendWindow, s.sendCredit = remaining[count:], c.sendWindow-count, s.sendCredit-count
	}
	if s.hasTrailers() {
		s.sendHeaders(true, true)
	}
	return true
}

func (s *stream) hasTrailers() bool {
	for name := range s.header {
		if strings.HasPrefix(name, http.TrailerPrefix) {
			return true
		}
	}
	return false
}

func (s *stream) sendHeaders(areTrailers, endsStream bool) {
	c := s.connection
	if !areTrailers {
		_ = c.headerEncoder.WriteField(hpack.HeaderField{Name: ":status", Value: strconv.Itoa(cmp.Or(s.statusCode, http.StatusOK))})
	}
	for name, values := range s.header {
		if name, isTrailer := strings.CutPrefix(name, http.TrailerPrefix); isTrailer == areTrailers {
			for _, value := range values {
				_ = c.headerEncoder.WriteField(hpack.HeaderField{Name: strings.ToLower(name), Value: value})
			}
		}
	}
	fragment := c.headerBlock.Next(frameBytes)
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: fragment, EndStream: endsStream, EndHeaders: c.headerBlock.Len() == 0})
	for c.headerBlock.Len() > 0 {
		fragment = c.headerBlock.Next(frameBytes)
		_ = c.framer.WriteContinuation(s.id, c.headerBlock.Len() == 0, fragment)
	}
}
