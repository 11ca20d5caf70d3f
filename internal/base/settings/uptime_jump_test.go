package settings

import (
	"testing"
	"time"
)

func TestUptimeJumpsShortenNoLifetime(t *testing.T) {
	const retention, horizon, stamp = 100 * time.Hour, 12 * time.Hour, 1000 * time.Hour
	c := Committed{Values: Values{Retention: retention, LinkHorizon: horizon}, IsFinal: true}
	jumpLengths := map[time.Duration]time.Duration{time.Hour: 5 * time.Hour, 3 * time.Hour: 500 * time.Hour}
	for age, uptime := time.Duration(0), stamp; age < 2*retention; age, uptime = age+time.Hour, uptime+time.Hour {
		if length := jumpLengths[age]; length > 0 {
			c.UptimeJumps = c.AddUptimeJump(uptime, uptime+length, true, 1)
			uptime += length
		}
		check := func(name string, isExpired bool, lifetime time.Duration) {
			if isExpired && age < lifetime || !isExpired && age > lifetime {
				t.Errorf("%s is expired at the age %v: %t, expected a lifetime of %v", name, age, isExpired, lifetime)
			}
		}
		check("the record", uptime-stamp >= c.GetRetention(uptime), retention)
		check("the link row", uptime-stamp >= c.GetLinkRowHorizon(uptime), horizon)
		check("the link tombstone", c.GetLinkExpiryUptime(uptime) >= stamp+horizon, horizon)
	}
	if later := 2000 * time.Hour; c.GetRetention(later) != retention || c.GetLinkRowHorizon(later) != horizon || c.GetLinkExpiryUptime(later) != later {
		t.Errorf("the jumps %+v have an effect at the uptime %v, expected none", c.UptimeJumps, later)
	}
}

func TestUptimeJumpBeforeIngestKeepsTheRetention(t *testing.T) {
	c := Committed{Values: Values{Retention: time.Hour}, IsFinal: true}
	c.UptimeJumps = c.AddUptimeJump(time.Hour, 9*time.Hour, false, 1)
	if actual := c.GetRetention(9 * time.Hour); actual != time.Hour {
		t.Errorf("the retention is %v, expected 1h", actual)
	}
}
