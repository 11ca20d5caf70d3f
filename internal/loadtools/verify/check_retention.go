package verify

import (
	"cmp"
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

// collectExpiry fills batchFacts.mayExpireAt and expiredAt. Uptime is never faster than the
// clock of the recorder, so the first needs only that clock.
func (c *checker) collectExpiry() {
	retention, readings := c.history.Retention, c.measureUptime()
	lifetime := retention + cmp.Or(c.history.ExpiryDelay, retention/10+expirySlack)
	for index := range c.batches {
		batch := &c.batches[index]
		if batch.mayExpireAt, batch.expiredAt = never, never; retention == 0 || batch.sentAt == never {
			continue
		}
		batch.mayExpireAt = batch.sentAt + retention
		first := sort.Search(len(readings), func(index int) bool { return readings[index].instant >= batch.getAcknowledgedAt() })
		later := readings[first:]
		if last := sort.Search(len(later), func(index int) bool { return later[index].uptime-later[0].uptime >= lifetime }); last < len(later) {
			batch.expiredAt = later[last].instant
		}
	}
}
