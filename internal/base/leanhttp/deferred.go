package leanhttp

import (
	"net/http"
	"time"
)

// DeferredHandler is offered each request whose whole body has arrived with its head. If it returns
// true, Respond must be called once, before or after the return. Otherwise the http.Handler gets the request.
// request and body are valid until the return.
//
// One goroutine can so answer many requests, and none is woken for a response.
type DeferredHandler func(request *http.Request, body []byte, responder Responder) bool

// Responder answers the request of a DeferredHandler.
type Responder struct {
	connection *connection
	mayBlock   bool
}

// MayBlock reports whether the DeferredHandler may block or call Respond before it returns.
func (r Responder) MayBlock() bool { return r.mayBlock }

// RunBlocking runs task, on a new goroutine unless MayBlock. Only the DeferredHandler itself may call it.
func (r Responder) RunBlocking(task func()) {
	if r.mayBlock {
		task()
		return
	}
	r.connection.hasStartedTask = true
	go task()
}

// Respond sends the response that write produces. It blocks while the socket takes no more bytes.
func (r Responder) Respond(write func(http.ResponseWriter)) {
	c := r.connection
	writer := acquireResponseWriter(&c.body)
	write(writer)
	if staysOpen, _ := c.sendResponse(writer); !staysOpen {
		c.state.Store(stateClosing)
		_ = c.socket.Close() // That ends the wait for the next request.
	}
	c.endDeferral()
}

func (c *connection) endDeferral() {
	c.isDeferred.Store(false)
	c.deferred.Done()
}

// tryDeferredHandler reports whether the DeferredHandler has taken request. If so, it consumes the body.
func (c *connection) tryDeferredHandler(request *http.Request) bool {
	if request.ContentLength > int64(c.reader.Buffered()) {
		return false
	}
	body, _ := c.reader.Peek(int(request.ContentLength))
	if !c.callDeferredHandler(request, body, true) {
		return false
	}
	_, _ = c.reader.Discard(len(body))
	c.extendIdleDeadline()
	return true
}

func (c *connection) callDeferredHandler(request *http.Request, body []byte, mayBlock bool) bool {
	c.deferred.Add(1)
	c.isDeferred.Store(true)
	isTaken := c.server.deferredHandler(request, body, Responder{c, mayBlock})
	if !isTaken {
		c.endDeferral()
	}
	return isTaken
}

// waitForResponder keeps the responses in order, and lets a client that has closed its half receive the last.
func (c *connection) waitForResponder() {
	if c.isDeferred.Load() {
		// A client that reads no response must not block the caller of Respond forever.
		_ = c.socket.SetWriteDeadline(time.Now().Add(c.server.fallback.IdleTimeout))
		c.deferred.Wait()
		_ = c.socket.SetWriteDeadline(time.Time{})
	}
}
