// Package clusterclock supplies the time by which records and idempotency records
// expire. It is the uptime of the cluster, counted from the Unix epoch, and no
// wall clock has any effect on it.
//
// Invariants:
//   - Only the controller leader advances the uptime, by its monotonic clock.
//     Heartbeats carry it in both directions, and every node stores it.
//   - Expiry uses the last confirmed uptime and an arrival its extrapolation, so an
//     outage or a network partition can only make a record look younger.
//   - A leader with an outdated uptime commits the jump to a later one first, which
//     extends the lifetimes that it would shorten. See settings.UptimeJumps.
package clusterclock

import (
	"sync"
	"time"
)

const (
	// maxStep bounds the effect of a jump of the monotonic clock of the leader.
	maxStep = 10 * time.Second
	// arrivalMargin makes up for the truncation of a stored arrival to seconds.
	arrivalMargin = time.Second
)

// Clock is what one node knows of the uptime of the cluster. It is safe for concurrent use.
type Clock struct {
	mutex  sync.Mutex
	uptime time.Duration
	// confirmedAt is a monotonic time at which the cluster had reached uptime.
	confirmedAt time.Time
	// responseDelay is the estimated age of uptime at confirmedAt. Only arrivals include it.
	responseDelay time.Duration
}

// New returns a Clock that continues from a stored uptime.
func New(uptime time.Duration) *Clock { return &Clock{uptime: uptime, confirmedAt: time.Now()} }

// GetUptime returns the last confirmed uptime.
func (c *Clock) GetUptime() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.uptime
}

// ConfirmUptime raises the uptime to that of the controller leader, which has read it between sentAt and
// receivedAt. Arrivals move only as far as that interval requires, so a late response makes no record look older.
func (c *Clock) ConfirmUptime(uptime time.Duration, sentAt, receivedAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if uptime > c.uptime {
		c.responseDelay = min(max(c.extrapolateLocked(receivedAt)-uptime, 0), receivedAt.Sub(sentAt))
		c.uptime, c.confirmedAt = uptime, receivedAt
	}
}

// AdvanceUptime runs on the controller leader for each heartbeat. It adds the
// elapsed time, raises the result to at least reported and returns it.
func (c *Clock) AdvanceUptime(reported time.Duration) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.uptime, c.confirmedAt = max(c.uptime+min(now.Sub(c.confirmedAt), maxStep), reported), now
	c.responseDelay = 0
	return c.uptime
}

// Now returns the time to store as an arrival.
func (c *Clock) Now() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Unix(0, 0).Add(c.extrapolateLocked(time.Now()) + arrivalMargin)
}

// extrapolateLocked returns the estimated uptime at the monotonic time instant.
func (c *Clock) extrapolateLocked(instant time.Time) time.Duration {
	return c.uptime + c.responseDelay + instant.Sub(c.confirmedAt)
}

// GetExpiryTime returns a time that has certainly passed.
func (c *Clock) GetExpiryTime() time.Time { return time.Unix(0, 0).Add(c.GetUptime()) }
