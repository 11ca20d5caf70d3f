package leanhttp

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// headBudgetBytes bounds the request lines and headers that net/http holds, beyond unchargedHeadBytes of each connection.
	headBudgetBytes    = 32 << 20
	unchargedHeadBytes = 16 << 10
	// A byte of a head is in a grown buffer and then in a string, and a line is an entry of a map.
	headExpansionFactor, headLineBytes = 3, 128

	overloadResponse = "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\nRetry-After: 1\r\nContent-Type: text/plain\r\nContent-Length: 52\r\n\r\n" +
		"the node is holding too many large request headers\r\n"
)

// errHeadRefused makes net/http close a connection without a response of its own.
var errHeadRefused = &net.OpError{Op: "read", Err: errors.New("the budget for request headers is used up")}

// headCharge is the share that the current request of a passedSocket has of the budget, until its response is sent.
type headCharge struct {
	totalBytes *atomic.Int64

	mutex     sync.Mutex
	sizeBytes int64
	// hasEnded is set from the end of the head to that of the request.
	hasEnded, isRefused bool
}

// trackHeads makes the states of the connections of fallback reach their headCharge.
func trackHeads(fallback *http.Server) {
	recordState := fallback.ConnState
	fallback.ConnState = func(socket net.Conn, state http.ConnState) {
		if passed, isPassed := socket.(*passedSocket); isPassed {
			passed.head.setState(state)
		}
		recordState(socket, state)
	}
}

func (c *headCharge) setState(state http.ConnState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasEnded = state != http.StateNew && state != http.StateIdle; state != http.StateActive {
		c.resizeLocked(0)
	}
}

// resizeLocked reports whether sizeBytes fits the budget.
func (c *headCharge) resizeLocked(sizeBytes int64) bool {
	addedBytes := max(sizeBytes, unchargedHeadBytes) - max(c.sizeBytes, unchargedHeadBytes)
	c.sizeBytes = sizeBytes
	return addedBytes == 0 || c.totalBytes.Add(addedBytes) <= headBudgetBytes
}

// admitInput charges input, if that is part of a head. It reports false once for each connection.
func (c *headCharge) admitInput(input []byte) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasEnded {
		return true
	}
	// A body can follow in the same read.
	head, _, _ := bytes.Cut(input, []byte(lineEnd+lineEnd))
	c.isRefused = !c.resizeLocked(c.sizeBytes + int64(headExpansionFactor*len(head)+headLineBytes*bytes.Count(head, []byte("\n"))))
	if c.isRefused {
		c.resizeLocked(0)
	}
	return !c.isRefused
}

func (s *passedSocket) Read(destination []byte) (count int, err error) {
	switch {
	// Only Read sets the field, and net/http makes one call at a time.
	case s.head.isRefused:
		return 0, errHeadRefused
	case s.reader.Buffered() > 0:
		count, err = s.reader.Read(destination)
	default:
		count, err = s.Conn.Read(destination)
	}
	if !s.head.admitInput(destination[:count]) {
		_ = s.SetWriteDeadline(time.Now().Add(resetDelay))
		_, _ = io.WriteString(s.Conn, overloadResponse)
		_ = s.CloseWrite()
		return 0, errHeadRefused
	}
	return count, err
}

// Close is delayed after a refusal, which the reset of a socket with unread input would destroy.
func (s *passedSocket) Close() error {
	s.head.mutex.Lock()
	isRefused := s.head.isRefused
	s.head.mutex.Unlock()
	if !isRefused {
		return s.Conn.Close()
	}
	time.AfterFunc(resetDelay, func() { closeTransport(s.Conn) })
	return nil
}
