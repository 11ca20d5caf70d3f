package transport

import (
	"context"
	"io"
	"time"
)

const (
	// A connection that expects traffic and received none for one interval sends
	// a ping. Nothing waits for a message, so those connections probe less often.
	callProbeInterval    = 250 * time.Millisecond
	messageProbeInterval = time.Second
	// deadPeerTimeout closes a silent connection. A new connection recovers from
	// a network partition sooner than TCP's exponential retransmission does.
	deadPeerTimeout = 5 * time.Second
	// failoverTimeout is the silence that fails a call made under WithFailover.
	failoverTimeout = 1250 * time.Millisecond
	// idleTimeout closes an unused outgoing connection. The accepting side waits
	// longer, so that it does not close a connection with a request in transit.
	idleTimeout         = time.Minute
	incomingIdleTimeout = 3 * idleTimeout
	// progressBytes is the input after which a receiver sends a pong unasked.
	progressBytes = 32 << 10
)

type failoverKey struct{}

// WithFailover marks the calls made with the returned context as having another
// callee to try. Such a call fails, as unreachable, once its connection has
// received nothing for about 1.5 s in spite of pings. A callee that is merely
// slow answers the pings, so its calls continue.
func WithFailover(ctx context.Context) context.Context {
	return context.WithValue(ctx, failoverKey{}, true)
}

// monitor is the state of the failure detector of a connection. It counts timer
// ticks instead of reading a clock, so a pause of this process is not mistaken
// for silence of the peer.
type monitor struct {
	timer         *time.Timer
	isEstablished bool
	// isProbing is set while timer has the probe interval, not the idle timeout.
	isProbing bool
	// isExpecting is set from a send until the next tick that has seen input.
	isExpecting bool
	silence     time.Duration
}

func (c *connection) getProbeInterval() time.Duration {
	if c.route.class == classMessages {
		return messageProbeInterval
	}
	return callProbeInterval
}

func (c *connection) startMonitorLocked() {
	c.monitor = monitor{timer: time.AfterFunc(c.getProbeInterval(), c.checkPeer), isProbing: true}
}

// expectTrafficLocked starts probing, if the connection was idle.
func (c *connection) expectTrafficLocked() {
	c.monitor.isExpecting = true
	if !c.monitor.isProbing {
		c.monitor.isProbing = true
		c.hasReceived.Store(false)
		c.monitor.timer.Reset(c.getProbeInterval())
	}
}

func (c *connection) checkPeer() {
	c.mutex.Lock()
	err := c.advanceMonitorLocked()
	if err != nil {
		c.isReplaceable.Store(true)
	}
	c.mutex.Unlock()
	if err != nil {
		c.close(err)
	}
}

// advanceMonitorLocked handles one tick. It returns an error if the connection must close.
func (c *connection) advanceMonitorLocked() error {
	if c.closeErr != nil {
		return nil
	}
	m := &c.monitor
	hasReceived := c.hasReceived.Swap(false)
	switch {
	case !m.isEstablished && !c.isOutgoing:
		// An unauthenticated peer cannot extend its time by sending.
		m.silence += c.getProbeInterval()
	case hasReceived:
		m.silence, m.isExpecting = 0, false
	case !m.isProbing:
		return errIdle
	case !m.isEstablished || m.isExpecting || len(c.pending)+len(c.serving) > 0:
		// TCP delivers the first ping. More would only add to the load of a slow peer.
		if m.silence == 0 {
			c.enqueueLocked(frame{kind: framePing})
		}
		m.silence += c.getProbeInterval()
		m.isExpecting = true
	}
	if m.silence >= deadPeerTimeout {
		return errUnresponsive
	}
	if m.silence >= failoverTimeout {
		for id, call := range c.pending {
			if call.canFailOver {
				c.cancelCallLocked(id)
				call.finish(nil, c.newAbandonedErrorLocked(errUnresponsive))
			}
		}
	}

	m.isProbing = !m.isEstablished || m.isExpecting || len(c.pending)+len(c.serving) > 0
	switch {
	case m.isProbing:
		m.timer.Reset(c.getProbeInterval())
	case c.isOutgoing:
		m.timer.Reset(idleTimeout)
	default:
		m.timer.Reset(incomingIdleTimeout)
	}
	return nil
}

// progressReader sends pongs while input keeps arriving, because on a slow link
// the ping of the peer waits behind its data.
type progressReader struct {
	source     io.Reader
	connection *connection
	byteCount  int
	lastPong   time.Time
}

func (r *progressReader) Read(destination []byte) (int, error) {
	count, err := r.source.Read(destination)
	if r.byteCount += count; r.byteCount >= progressBytes {
		r.byteCount = 0
		if time.Since(r.lastPong) >= callProbeInterval {
			r.lastPong = time.Now()
			r.connection.enqueue(frame{kind: framePong})
		}
	}
	return count, err
}
