package transport

import (
	"context"
	"errors"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
)

// A link is stalled from the failure of a connection that real traffic has needed, until a check of it succeeds.
// The controller moves that traffic away, so without the checks nothing would show that the link works again.
// A slow or overloaded peer answers pings, and causes no stall. journal/decisions/stalled-links.md has the alternatives.

const (
	// checkBytes exceeds a jumbo frame, so a check fails on a path that loses only large packets.
	checkBytes = 16 << 10
	// checkChannel gives each check a new connection, because a firewall or a stale address can spare the existing ones.
	checkChannel = "check"
	// The starts of two checks are minCheckDelay to maxCheckDelay apart.
	minCheckDelay, maxCheckDelay = 100 * time.Millisecond, 4 * time.Second
	// A check that has lasted slowCheckDuration counts as failed until it ends.
	slowCheckDuration = 2 * time.Second
)

var errCheckEnded = errors.New("the check of the link has ended")

// checkMethod returns its request.
var checkMethod = NewMethod[checkPayload, checkPayload]("transport.check_link").WithGate(cluster.StalledLinkGate)

// checkPayload is checkBytes zeros on the wire.
type checkPayload struct{}

func (*checkPayload) AppendBinary(dst []byte) ([]byte, error) {
	return append(dst, make([]byte, checkBytes)...), nil
}

func (*checkPayload) UnmarshalBinary([]byte) error { return nil }

// stall is the state of a stalled link. Transport.mutex guards its times.
type stall struct {
	since time.Time
	// runningCheckStart and failedCheckStart are zero without such a check.
	runningCheckStart, failedCheckStart time.Time
	// checkNow skips the delay before the next check.
	checkNow chan struct{}
	cancel   context.CancelFunc
}

func (s *stall) describe(peer cluster.NodeID) cluster.StalledLink {
	link, failedStart := cluster.StalledLink{Peer: peer, Age: time.Since(s.since)}, s.failedCheckStart
	if !s.runningCheckStart.IsZero() && time.Since(s.runningCheckStart) >= slowCheckDuration {
		failedStart = s.runningCheckStart
	}
	if !failedStart.IsZero() {
		link.FailedCheckAge = max(time.Since(failedStart), 1)
	}
	return link
}

// ListStalledLinks returns the stalled links from this node. There are none before cluster.StalledLinkGate is open.
func (t *Transport) ListStalledLinks() (links []cluster.StalledLink) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for peer, s := range t.stalls {
		links = append(links, s.describe(peer))
	}
	return links
}

// IsStalled reports whether the link to peer is stalled, and a check of it has failed.
func (t *Transport) IsStalled(peer cluster.NodeID) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	s := t.stalls[peer]
	return s != nil && s.describe(peer).FailedCheckAge > 0
}

// RemoveStall ends the checks of the link to peer. It is for a node that will not return.
func (t *Transport) RemoveStall(peer cluster.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if s := t.stalls[peer]; s != nil {
		s.cancel()
		delete(t.stalls, peer)
	}
}

// recordStall records that the connection of key could not be opened, or has become unresponsive.
func (t *Transport) recordStall(key route) {
	peer := key.target.ID
	if peer == 0 || key.channel == checkChannel || !cluster.StalledLinkGate.IsOpen(t.ClusterVersion()) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed || t.stalls[peer] != nil {
		return
	}
	ctx, cancel := context.WithCancel(t.ctx)
	s := &stall{since: time.Now(), checkNow: make(chan struct{}, 1), cancel: cancel}
	t.stalls[peer] = s
	t.goroutines.Go(func() { t.runChecks(ctx, peer, s) })
}

// requestCheck makes a stalled link to peer be checked without delay.
func (t *Transport) requestCheck(peer cluster.NodeID) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if s := t.stalls[peer]; s != nil {
		select {
		case s.checkNow <- struct{}{}:
		default:
		}
	}
}

// runChecks checks the link to peer until that succeeds or ctx ends.
func (t *Transport) runChecks(ctx context.Context, peer cluster.NodeID, s *stall) {
	for backoff := (platform.Backoff{Min: minCheckDelay, Max: maxCheckDelay}); ; {
		start := time.Now()
		t.mutex.Lock()
		s.runningCheckStart = start
		t.mutex.Unlock()
		// Only this goroutine writes failedCheckStart.
		err, isFirstCheck := t.checkLink(ctx, peer), s.failedCheckStart.IsZero()
		if err == nil {
			if t.RemoveStall(peer); !isFirstCheck {
				t.env.Logger.Info("connections to a peer succeed again", "peer", peer)
			}
			return
		} else if isFirstCheck && ctx.Err() == nil {
			t.env.Logger.Warn("connections to a peer fail", "peer", peer, "error", err)
		}
		t.mutex.Lock()
		s.runningCheckStart, s.failedCheckStart = time.Time{}, start
		t.mutex.Unlock()
		if platform.Sleep(ctx, minCheckDelay-time.Since(start)) != nil {
			return
		}
		select {
		case <-time.After(backoff.Next() - time.Since(start)):
		case <-s.checkNow:
		case <-ctx.Done():
			return
		}
	}
}

// checkLink fails unless peer responds to checkMethod. The refusal of an overloaded peer is a response.
func (t *Transport) checkLink(ctx context.Context, peer cluster.NodeID) error {
	request, err := encodeRequest(ctx, t, checkMethod.name, &checkPayload{})
	if err != nil {
		return err
	}
	call := &pendingCall{name: checkMethod.name, done: make(chan struct{})}
	c, _, err := t.startCall(ctx, route{target: To(peer), class: classCalls, channel: checkChannel}, call, request)
	if err != nil {
		return err
	}
	defer c.close(errCheckEnded)
	select {
	case <-call.done:
		if call.response.Release(); IsUnreachable(call.err) {
			return call.err
		}
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
