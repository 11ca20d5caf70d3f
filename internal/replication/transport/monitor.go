package transport

import (
	"context"
	"errors"
	"io"
	"time"
)

const (
	// A connection that expects traffic and received none for one interval sends
	// a ping. Nothing waits for a message, so those connections probe less often.
	callProbeInterval    = 250 * time.Millisecond
	messageProbeInterval = time.Second
	// calleePingSilence delays the ping of the accepting side, which normally gets those of the caller.
	calleePingSilence = 2 * time.Second
	// deadPeerTimeout closes a silent connection. A new connection recovers from
	// a network partition sooner than TCP's exponential retransmission does.
	deadPeerTimeout = 5 * time.Second
	// failoverTimeout is the silence that fails a call made under WithFailover.
	failoverTimeout = 1250 * time.Millisecond
	// idleTimeout closes an unused outgoing connection. The accepting side waits
	// longer, so that it does not close a connection with a request in transit.
	// Among 250 partitions, a pair exchanges a batch every 10 s, and a shorter timeout would cost some a handshake.
	idleTimeout = 2 * time.Minute
	// A late response keeps the outgoing side open for a second idleTimeout.
	incomingIdleTimeout = 2*idleTimeout + time.Minute
	// A peer that has answered a ping is only slow. A node probes all such peers together slowProbesPerSecond
	// times, but delays none beyond maxProbeDelay. In a round, every storage node waits for every other.
	slowProbesPerSecond = 50
	maxProbeDelay       = 4 * time.Second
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
	// isDelayed is set while timer has more than the probe interval.
	isDelayed bool
	// hasNewSend is set from a send until the next tick.
	hasNewSend bool
	// idleSince is when stopProbingIfIdleLocked last took effect.
	idleSince time.Time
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

// expectTrafficLocked starts probing, if the connection was idle or its next probe was delayed.
func (c *connection) expectTrafficLocked() {
	c.monitor.isExpecting, c.monitor.hasNewSend = true, true
	if !c.monitor.isProbing || c.monitor.isDelayed {
		c.monitor.isProbing, c.monitor.isDelayed = true, false
		c.hasReceived.Store(false)
		c.monitor.timer.Reset(c.getProbeInterval())
	}
}

// stopProbingIfIdleLocked spares a connection without calls its next tick. In a large
// cluster, where each is used rarely, that would be a wake-up for each call on both sides.
func (c *connection) stopProbingIfIdleLocked() {
	if m := &c.monitor; c.closeErr == nil && !c.isReplaceable.Load() && m.isProbing && !c.needsProbingLocked() {
		m.isProbing, m.silence, m.idleSince = false, 0, time.Now()
		c.hasReceived.Store(false)
		c.scheduleTickLocked(0)
	}
}

func (c *connection) needsProbingLocked() bool {
	return !c.monitor.isEstablished || c.monitor.isExpecting || len(c.pending)+len(c.serving) > 0
}

func (c *connection) scheduleTickLocked(probeDelay time.Duration) {
	m := &c.monitor
	m.isDelayed = probeDelay > 0
	switch {
	case m.isProbing:
		m.timer.Reset(c.getProbeInterval() + probeDelay)
	case c.isOutgoing:
		m.timer.Reset(idleTimeout)
	default:
		m.timer.Reset(incomingIdleTimeout)
	}
}

func (c *connection) checkPeer() {
	c.mutex.Lock()
	err := c.advanceMonitorLocked()
	if err != nil {
		c.isReplaceable.Store(true)
	}
	c.mutex.Unlock()
	if errors.Is(err, errUnresponsive) {
		c.transport.recordStall(c.route)
	}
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
	isPeerSlow := (c.hasReceivedPing.Swap(false) || m.silence > 0) && hasReceived && m.isEstablished && !m.hasNewSend
	m.hasNewSend = false
	switch {
	case !m.isEstablished && !c.isOutgoing:
		// An unauthenticated peer cannot extend its time by sending.
		m.silence += c.getProbeInterval()
	case hasReceived:
		m.silence, m.isExpecting = 0, false
	case !m.isProbing && time.Since(m.idleSince) < idleTimeout:
		// This tick had fired before stopProbingIfIdleLocked reset the timer.
	case !m.isProbing:
		return errIdle
	case c.needsProbingLocked():
		// TCP delivers the first ping. More would only add to the load of a slow peer.
		if c.isOutgoing && m.silence == 0 || !c.isOutgoing && m.silence == calleePingSilence {
			c.enqueueLocked(frame{kind: framePing})
		}
		m.silence += c.getProbeInterval()
		m.isExpecting = true
	}
	if m.silence >= deadPeerTimeout {
		return errUnresponsive
	}
	if m.silence >= failoverTimeout {
		c.failOverLocked()
	}

	var probeDelay time.Duration
	if m.isProbing = c.needsProbingLocked(); m.isProbing && isPeerSlow {
		probeDelay = c.transport.reserveSlowProbe()
	}
	c.scheduleTickLocked(probeDelay)
	return nil
}

func (c *connection) failOverLocked() {
	for id, call := range c.pending {
		if call.canFailOver {
			c.cancelCallLocked(id)
			call.finish(nil, c.newAbandonedErrorLocked(errUnresponsive))
		}
	}
}

// FailOverIfSilent fails the calls of target that were made under WithFailover, if it has left a ping
// without a response. It is for a caller which has learned otherwise that target has failed.
func (t *Transport) FailOverIfSilent(target Target) {
	if c := t.findCallConnection(target); c != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.monitor.silence > 0 && !c.hasReceived.Load() {
			c.failOverLocked()
		}
	}
}

// IsClosingSoon reports whether the connection for small calls of target has been unused for half of its idle timeout.
func (t *Transport) IsClosingSoon(target Target) bool {
	c := t.findCallConnection(target)
	if c == nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.monitor.isProbing && time.Since(c.monitor.idleSince) >= idleTimeout/2
}

// reserveSlowProbe returns the delay of the next probe of a slow peer.
func (t *Transport) reserveSlowProbe() time.Duration {
	if t.slowProbes.Tokens() <= 1-slowProbesPerSecond*maxProbeDelay.Seconds() {
		return maxProbeDelay
	}
	return min(t.slowProbes.Reserve().Delay(), maxProbeDelay)
}

// progressReader sends pongs while input keeps arriving and nothing is written,
// because on a slow link the ping of the peer waits behind its data.
type progressReader struct {
	source     io.Reader
	connection *connection
	// byteCount is the input since the last write, which began at firstReadAt.
	byteCount   int
	firstReadAt time.Time
}

func (r *progressReader) Read(destination []byte) (int, error) {
	count, err := r.source.Read(destination)
	c := r.connection
	if c.hasWritten.Swap(false) || r.byteCount == 0 {
		r.byteCount, r.firstReadAt = 0, time.Now()
	}
	if r.byteCount += count; r.byteCount >= progressBytes && time.Since(r.firstReadAt) >= c.getPongInterval() {
		r.byteCount = 0
		c.enqueue(frame{kind: framePong})
	}
	return count, err
}

// getPongInterval returns the least time between two pongs that the peer has not asked for.
func (c *connection) getPongInterval() time.Duration {
	if c.peer.class == classMessages {
		return messageProbeInterval * 3 / 4
	}
	return callProbeInterval
}
