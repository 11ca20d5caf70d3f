package reader

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

type listener struct {
	net.Listener
}

func (l listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &connection{Conn: socket}, nil
}

// connection counts the bytes written to a socket. It hides io.ReaderFrom, so
// that sendfile cannot bypass the count. Nothing that runs under its mutex waits
// for the network.
type connection struct {
	net.Conn

	mutex        sync.Mutex
	responses    []*Response
	writtenBytes int64
	isInHandler  bool
	// resetsOnClose mirrors SO_LINGER 0.
	resetsOnClose bool
	// isClosing is set by Close, and isClosed once the socket is closed.
	isClosing, isClosed bool
}

func (c *connection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	for _, response := range c.responses {
		if response.phase == phaseComputing {
			response.phase, response.sendingSince = phaseSending, time.Now()
			response.wakeSupervisor()
		}
	}
	c.mutex.Unlock()
	count, err := c.Conn.Write(data)
	c.mutex.Lock()
	c.writtenBytes += int64(count)
	c.mutex.Unlock()
	return count, err
}

// CloseWrite ends the outgoing stream after the queued bytes.
func (c *connection) CloseWrite() error {
	if socket, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return socket.CloseWrite()
	}
	return nil
}

// Close does not block. It resets the connection if a handler is still producing
// a response; otherwise the socket stays open until its responses have drained.
func (c *connection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosing = true
	if c.hasOpenResponseLocked() {
		c.resetLocked()
		return nil
	}
	c.endDeliveredLocked()
	if c.isClosed {
		return nil
	}
	// The deadline ends blocked reads and writes, as closing the socket would.
	return errors.Join(c.CloseWrite(), c.SetDeadline(time.Unix(1, 0)))
}

// beginRequest ends the earlier responses, which a client has normally received
// by now, before the next one refills the send queue.
func (c *connection) beginRequest() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isInHandler = true
	c.endDeliveredLocked()
}

// endRequest follows the last write of record bytes for the current request.
func (c *connection) endRequest() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isInHandler = false
	for _, response := range c.responses {
		if response.phase < phaseDraining {
			response.phase, response.endOffset = phaseDraining, c.writtenBytes
			response.wakeSupervisor()
		}
	}
}

// attach adds response. It fails outside Registry.Middleware and on a closed socket.
func (c *connection) attach(response *Response) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isInHandler || c.isClosing || c.isClosed {
		return false
	}
	if !c.resetsOnClose {
		if c.setLinger(0) != nil {
			return false
		}
		c.resetsOnClose = true
		limitStallTime(c.Conn)
	}
	c.responses = append(c.responses, response)
	return true
}

// detach ends a response that sends no record.
func (c *connection) detach(response *Response) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.endResponsesLocked(func(other *Response) bool { return other == response })
}

func (c *connection) hasOpenResponse() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.hasOpenResponseLocked()
}

func (c *connection) hasOpenResponseLocked() bool {
	return slices.ContainsFunc(c.responses, func(response *Response) bool { return response.phase < phaseDraining })
}

// getPhase returns the phase of response after a look at the send queue.
func (c *connection) getPhase(response *Response) phase {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if response.phase == phaseDraining {
		c.endDeliveredLocked()
	}
	return response.phase
}

// endDeliveredLocked ends the responses whose bytes the peer has acknowledged,
// and completes a Close that was waiting for them.
func (c *connection) endDeliveredLocked() {
	if len(c.responses) > 0 {
		// A write in progress adds to the queue before writtenBytes, which only
		// lowers the result. An error ends nothing.
		if queuedBytes, err := c.getSendQueueBytes(); err == nil {
			deliveredBytes := c.writtenBytes - int64(queuedBytes)
			c.endResponsesLocked(func(response *Response) bool {
				return response.phase == phaseDraining && response.endOffset <= deliveredBytes
			})
		}
	}
	if c.isClosing && !c.isClosed && len(c.responses) == 0 {
		if c.resetsOnClose {
			_ = c.setLinger(-1) // What is still queued holds no record. A failure only resets.
		}
		c.isClosed = true
		_ = c.Conn.Close()
	}
}

func (c *connection) endResponsesLocked(hasEnded func(*Response) bool) {
	c.responses = slices.DeleteFunc(c.responses, func(response *Response) bool {
		if !hasEnded(response) {
			return false
		}
		response.phase = phaseEnded
		response.wakeSupervisor()
		return true
	})
}

// reset discards the send queue, sends a TCP reset and ends every response.
func (c *connection) reset() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.resetLocked()
}

// ResetIfSlow resets the connection of the request with ctx if its handler has been sending
// for sendGracePeriod, and reports whether it did.
func ResetIfSlow(ctx context.Context) bool {
	c, isTracked := ctx.Value(connectionKey{}).(*connection)
	if !isTracked {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isSlow := slices.ContainsFunc(c.responses, func(response *Response) bool {
		return response.phase == phaseSending && time.Since(response.sendingSince) >= sendGracePeriod
	})
	if isSlow {
		c.resetLocked()
	}
	return isSlow
}

func (c *connection) resetLocked() {
	if !c.isClosed {
		c.isClosed = true
		// Close interrupts a blocked write, and releases the descriptor even if it fails.
		_ = c.Conn.Close()
	}
	c.endResponsesLocked(func(*Response) bool { return true })
}

func (c *connection) setLinger(seconds int) error {
	if socket, ok := c.Conn.(interface{ SetLinger(seconds int) error }); ok {
		return socket.SetLinger(seconds)
	}
	return nil
}

// getSendQueueBytes returns the bytes that may still be transmitted. A simulated
// connection reports them with SendQueueBytes, or has no queue.
func (c *connection) getSendQueueBytes() (int, error) {
	switch socket := c.Conn.(type) {
	case interface{ SendQueueBytes() int }:
		return socket.SendQueueBytes(), nil
	case syscall.Conn:
		var queuedBytes int
		err := controlSocket(socket, func(descriptor int) (err error) {
			queuedBytes, err = readSendQueueBytes(descriptor)
			return err
		})
		return queuedBytes, err
	}
	return 0, nil
}

func controlSocket(socket syscall.Conn, control func(descriptor int) error) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var controlErr error
	err = raw.Control(func(descriptor uintptr) { controlErr = control(int(descriptor)) })
	return errors.Join(err, controlErr)
}
