// Package clusterclock supplies the time by which records and idempotency records
// expire, so that a wrong wall clock deletes nothing.
//
// Invariants:
//   - The time is the median of several wall clocks, carried forward by the
//     monotonic clock. One wrong clock, local or remote, has no effect on it.
//   - The expiry time is zero until the first median, and then gains at most a
//     tenth on the monotonic clock, even if every wall clock jumps ahead.
package clusterclock

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/cluster"
	"github.com/torvik/tombline/internal/platform"
	"github.com/torvik/tombline/internal/transport"
)

const (
	maxPeerCount   = 4
	sampleTimeout  = time.Second
	sampleInterval = time.Minute
	retryInterval  = 2 * time.Second
	// maxDisagreement is the largest difference between two clocks that agree.
	maxDisagreement = time.Hour
	// The expiry time may gain 1/gainDivisor of the elapsed time.
	gainDivisor = 10
)

// readMethod returns the wall clock of the callee in Unix nanoseconds.
var readMethod = transport.NewMethod[struct{}, int64]("clock.read")

// reading is a wall time with the monotonic time at which it was taken.
type reading struct{ wall, takenAt time.Time }

func newReading(unixNanoseconds int64) reading {
	return reading{wall: time.Unix(0, unixNanoseconds), takenAt: time.Now()}
}

func (r reading) extrapolate() time.Time { return r.wall.Add(time.Since(r.takenAt)) }

// Clock is the time that this node and its peers agree on.
type Clock struct {
	env       platform.Env
	transport *transport.Transport
	view      cluster.View

	mutex sync.Mutex
	// first and latest are medians. Both are zero until there is one.
	first, latest reading
}

// New returns a Clock, and answers the requests of peers. Call Run to set it.
func New(env platform.Env, t *transport.Transport, view cluster.View) *Clock {
	readMethod.Handle(t, func(context.Context, cluster.NodeID, *struct{}) (*int64, error) {
		return new(env.Now().UnixNano()), nil
	})
	return &Clock{env: env, transport: t, view: view}
}

// Now returns the time to store as an arrival. Before the first median it is the local wall clock.
func (c *Clock) Now() time.Time {
	c.mutex.Lock()
	latest := c.latest
	c.mutex.Unlock()
	if latest.takenAt.IsZero() {
		return c.env.Now()
	}
	return latest.extrapolate()
}

// GetExpiryTime returns a time that has certainly passed, or the zero time if none is known.
func (c *Clock) GetExpiryTime() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.first.takenAt.IsZero() {
		return time.Time{}
	}
	limit := c.first.extrapolate().Add(time.Since(c.first.takenAt) / gainDivisor)
	if now := c.latest.extrapolate(); now.Before(limit) {
		return now
	}
	return limit
}

// Run samples the clocks until ctx ends.
func (c *Clock) Run(ctx context.Context) {
	for {
		delay := retryInterval
		if c.update(c.sampleClocks(ctx)) {
			delay = sampleInterval
			if offset := c.env.Now().Sub(c.GetExpiryTime()); offset.Abs() > maxDisagreement {
				c.env.Logger.Warn("the wall clock differs from the time that retention follows", "offset", offset)
			}
		}
		if platform.Sleep(ctx, platform.AddJitter(delay)) != nil {
			return
		}
	}
}

// sampleClocks reads the local clock and those of up to maxPeerCount peers.
func (c *Clock) sampleClocks(ctx context.Context) []reading {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	// Witnesses come first, because they are connected already.
	var witnesses, controllers []cluster.NodeID
	for _, peer := range c.view.Map().ListPeers(c.view.LocalID()) {
		switch {
		case c.view.IsDown(peer.ID):
		case peer.IsWitness:
			witnesses = append(witnesses, peer.ID)
		default:
			controllers = append(controllers, peer.ID)
		}
	}
	peers := slices.Concat(witnesses, controllers)
	readings := make([]reading, min(len(peers), maxPeerCount))
	var calls sync.WaitGroup
	for index := range readings {
		calls.Go(func() {
			if wall, err := readMethod.Call(ctx, c.transport, transport.To(peers[index]), &struct{}{}); err == nil {
				readings[index] = newReading(*wall)
			}
		})
	}
	calls.Wait()
	readings = slices.DeleteFunc(readings, func(r reading) bool { return r.takenAt.IsZero() })
	return append(readings, newReading(c.env.Now().UnixNano()))
}

// update adopts the median of readings, and reports whether there is one that a
// single wrong clock cannot have chosen.
func (c *Clock) update(readings []reading) bool {
	slices.SortFunc(readings, func(a, b reading) int { return a.wall.Compare(b.wall) })
	if len(readings) < 2 || len(readings) == 2 && readings[1].wall.Sub(readings[0].wall) > maxDisagreement {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.latest = readings[(len(readings)-1)/2]
	if c.first.takenAt.IsZero() {
		c.first = c.latest
	}
	return true
}
