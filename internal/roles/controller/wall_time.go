package controller

import "time"

// maxOriginDrift is the change of the origin of the uptime that counts as an outage or another clock.
const maxOriginDrift = time.Second

// originChange is an origin of the uptime that a leader has observed since the uptime observedAt.
type originChange struct {
	origin     time.Time
	observedAt time.Duration
}

// getUptimeOrigin returns the wall time at which the arrival 0 would have been without an outage of the controllers since.
func (s *Service) getUptimeOrigin() time.Time {
	return s.env.Now().Add(-time.Duration(s.config.Clock.Now().UnixNano())).UTC()
}

// advanceUptimeOrigin sets header.UptimeOrigin to the current origin once every record that arrived under an earlier one is regrouped.
func (l *leadership) advanceUptimeOrigin(d *mapBuilder) {
	origin := l.getUptimeOrigin()
	if origin.Sub(l.lastOrigin.origin).Abs() > maxOriginDrift {
		l.lastOrigin = originChange{origin: origin, observedAt: l.config.Clock.GetUptime()}
	}
	isRegrouped := d.Header.UptimeOrigin.IsZero() || len(d.base.clusterMap.Partitions) == 0 || time.Duration(l.regroupedThrough.Load()) > l.lastOrigin.observedAt
	if isRegrouped && origin.Sub(d.Header.UptimeOrigin).Abs() > maxOriginDrift {
		d.Header.UptimeOrigin = origin
	}
}
