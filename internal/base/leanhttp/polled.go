package leanhttp

import (
	"bytes"
	"errors"
	"net/http"
	"time"

	"github.com/torvik/tombline/internal/base/socketpoll"
)

// Moving to the poller and back takes about 20 system calls. So a connection moves only after
// minPolledStreak deferred responses in a row within maxStreakDuration. It returns after as many requests that blocked.
const (
	minPolledStreak   = 4
	maxStreakDuration = 3 * time.Second
)

// countDeferral updates the streak after a request.
func (c *connection) countDeferral() {
	if !c.isDeferred.Load() {
		c.streakCount = 0
	} else if c.streakCount++; c.streakCount == 1 || time.Since(c.streakStart) > maxStreakDuration {
		c.streakCount, c.streakStart = 1, time.Now()
	}
}

// serveInPoller leaves a busy connection to the poller of the server, until it needs its own goroutine again.
func (c *connection) serveInPoller() {
	if c.countDeferral(); c.streakCount < minPolledStreak || c.reader.Buffered() > 0 {
		return
	}
	c.streakCount = 0
	if socket := socketpoll.FindSocket(c.socket); socket != nil {
		c.waitForResponder()
		c.server.poller.Serve(socket, c.servePolledRequest)
		c.streakCount = 0
		c.setReadDeadline(time.Now().Add(c.server.fallback.IdleTimeout))
	}
}

// servePolledRequest reports whether c stays in the poller. Unless the input is one whole
// request that the DeferredHandler takes, it stays in c.reader.
func (c *connection) servePolledRequest() bool {
	if c.isDeferred.Load() {
		return false
	}
	input, err := c.reader.Peek(bufferBytes)
	if !errors.Is(err, socketpoll.ErrWouldBlock) {
		return false
	}
	head, body, hasHead := bytes.Cut(input, []byte(lineEnd+lineEnd))
	if !hasHead {
		return len(input) == 0
	}
	parser := c.server.parsers.Get().(*requestParser)
	defer c.server.parsers.Put(parser)
	request := parser.parse(string(head), c.server.paths)
	if request == nil || request.Close || request.ContentLength != int64(len(body)) || !c.state.CompareAndSwap(stateIdle, stateActive) {
		return false
	}
	defer func() {
		if cause := recover(); cause != nil {
			c.logPanic(cause)
			_ = c.socket.Close()
			c.endDeferral()
		}
	}()
	c.server.fallback.ConnState(c.socket, http.StateActive)
	if !c.callDeferredHandler(request, body, false) {
		c.state.CompareAndSwap(stateActive, stateIdle)
		return false
	}
	_, _ = c.reader.Discard(len(input))
	if c.streakCount++; !c.hasStartedTask {
		c.streakCount = 0
	}
	c.hasStartedTask = false
	return c.streakCount < minPolledStreak
}
