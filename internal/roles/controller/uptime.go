package controller

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/settings"
)

// maxUncommittedJump exceeds the lag of a controller that has had regular heartbeats.
const maxUncommittedJump = 5 * time.Second

// advanceUptime returns the uptime after a heartbeat with the uptime reported. If that shows the clock
// of this leader to be outdated, it first commits the jump; see settings.UptimeJumps.
func (l *leadership) advanceUptime(ctx context.Context, reported time.Duration) (time.Duration, error) {
	// An earlier leader may have committed a jump that no other node has heard of.
	advance := func(current *state) time.Duration {
		return l.config.Clock.AdvanceUptime(current.Settings.UptimeJumps.Last.Uptime)
	}
	if current := l.state.Load(); reported > advance(current)+maxUncommittedJump && settings.UptimeJumpGate.IsOpen(current.ClusterVersion) {
		err := l.update(ctx, func(d *mapBuilder) error {
			if uptime := advance(d.base); reported > uptime+maxUncommittedJump {
				d.Header.Settings.UptimeJumps = d.base.Settings.AddUptimeJump(uptime, reported, l.mayHaveIngested(d.base), d.base.MapVersion+1)
				l.env.Logger.Warn("a node has a later uptime than the controllers, so expiry is postponed", "uptime", uptime, "node_uptime", reported)
			}
			return nil
		})
		if err != nil {
			return 0, err
		}
	}
	return l.config.Clock.AdvanceUptime(reported), nil
}

// mayHaveIngested reports whether records may have arrived under the uptime of this leader. After most
// recoveries none has, because the first heartbeat of a collector corrects it. The retention then stays exact.
func (l *leadership) mayHaveIngested(current *state) bool {
	return current.Adoption.HasIngested || l.liveness.hasSeenPartitionLeader()
}

// recordIngest passes the result of mayHaveIngested to the later leaders of recovered controllers.
func (l *leadership) recordIngest(d *mapBuilder) {
	if d.Header.RecoveredMapVersion != 0 && settings.UptimeJumpGate.IsOpen(d.base.ClusterVersion) && l.liveness.hasSeenPartitionLeader() {
		d.Header.Adoption.HasIngested = true
	}
}
