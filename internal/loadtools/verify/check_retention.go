package verify

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

const (
	// expirySlack is the default time from the end of a window's retention to its removal:
	// a window can stay open for the minute of its last round.
	expirySlack = time.Minute
	// maxUptimeGap is the longest time between two successful reads that counts as cluster uptime.
	maxUptimeGap = 2 * time.Second
)

// uptimeReading is a lower bound of the cluster uptime between the start of a history and instant.
type uptimeReading struct {
	instant Instant
	uptime  time.Duration
}

// measureUptime returns a reading for each successful read, which needs the quorum of controllers that uptime needs.
func (c *checker) measureUptime() []uptimeReading {
	readings := []uptimeReading{{instant: -maxUptimeGap}}
	for _, read := range c.ordered {
		if read.Selector == nil || !read.isSuccess() {
			continue
		}
		reading := readings[len(readings)-1]
		if gap := read.End - reading.instant; gap <= maxUptimeGap {
			reading.uptime += gap
		}
		readings = append(readings, uptimeReading{read.End, reading.uptime})
	}
	return readings
}

// lifetime is the time in which a read can return the records of one attempt.
type lifetime struct{ sentAt, expiredAt Instant }

// isExpiredFor reports whether retention has removed the batch before read, and no later attempt can have stored it again.
func (b *batchFacts) isExpiredFor(read *Operation) bool {
	return b.expiredAt < read.Start &&
		!slices.ContainsFunc(b.laterLifetimes, func(later lifetime) bool { return later.sentAt <= read.End && read.Start <= later.expiredAt })
}

// collectExpiry fills batchFacts.mayExpireAt, expiredAt and laterLifetimes. Uptime is never faster than the
// clock of the recorder, so the first needs only that clock.
func (c *checker) collectExpiry() {
	retention, readings := c.history.Retention, c.measureUptime()
	maxAge := retention + cmp.Or(c.history.ExpiryDelay, retention/10+expirySlack)
	findExpiry := func(arrivedBy Instant) Instant {
		later := readings[sort.Search(len(readings), func(index int) bool { return readings[index].instant >= arrivedBy }):]
		if last := sort.Search(len(later), func(index int) bool { return later[index].uptime-later[0].uptime >= maxAge }); last < len(later) {
			return later[last].instant
		}
		return never
	}
	for index := range c.batches {
		batch := &c.batches[index]
		if batch.mayExpireAt, batch.expiredAt = never, never; retention == 0 || batch.sentAt == never {
			continue
		}
		batch.mayExpireAt, batch.expiredAt = batch.sentAt+retention, findExpiry(batch.getAcknowledgedAt())
		for _, attempt := range batch.attempts {
			if attempt.MayStoreAgain {
				batch.laterLifetimes = append(batch.laterLifetimes, lifetime{attempt.Start, findExpiry(attempt.End)})
			}
		}
	}
}
