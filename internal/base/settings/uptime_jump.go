package settings

import (
	"time"

	"github.com/torvik/tombline/internal/base/version"
)

// UptimeJumpGate covers Committed.UptimeJumps.
var UptimeJumpGate = version.NewGate("a jump of the uptime", 3)

// minJumpMargin covers the settling margin of a link tombstone, and the nodes that hear of a jump late.
const minJumpMargin = time.Minute

// UptimeJump is a raise of an outdated uptime, by Length, to Uptime. Length includes earlier jumps that still had an effect.
type UptimeJump struct {
	Uptime time.Duration `json:"uptime"`
	Length time.Duration `json:"length"`
}

// getExtension returns how much longer than lifetime something lasts at uptime. Whatever has a stamp
// from before j looks older than it is by up to j.Length, until lifetime has passed since j.
func (j UptimeJump) getExtension(uptime, lifetime time.Duration) time.Duration {
	if uptime >= j.Uptime+lifetime+max(lifetime/10, minJumpMargin) {
		return 0
	}
	return j.Length
}

// UptimeJumps keeps a jump of the uptime from shortening any lifetime. The controller leader commits each before it raises its clock.
type UptimeJumps struct {
	// MapVersion is that of the last jump. Committed.Version ignores jumps, so that the settings of lost controllers are still adopted.
	MapVersion uint64 `json:"map_version"`
	// Last extends link tombstones.
	Last UptimeJump `json:"last"`
	// LastAfterIngest is the last one before which records may have arrived under the outdated uptime. It extends records and link rows.
	LastAfterIngest UptimeJump `json:"last_after_ingest,omitzero"`
}

// getLinkedLifetime returns the time from the arrival of a link row to the expiry of the last record that it links.
// Link rows expire by the retention, so its extension must last that long.
func (c Committed) getLinkedLifetime() time.Duration {
	retention := min(c.Retention, Unlimited)
	return min(retention+min(c.GetLinkHorizon(), retention), Unlimited)
}

// AddUptimeJump returns UptimeJumps after a jump from the uptime previous to next, which the map with mapVersion commits.
func (c Committed) AddUptimeJump(previous, next time.Duration, followsIngest bool, mapVersion uint64) UptimeJumps {
	jumps := c.UptimeJumps
	jumps.MapVersion, jumps.Last = mapVersion, UptimeJump{Uptime: next, Length: next - previous + jumps.Last.getExtension(previous, c.GetLinkHorizon())}
	if followsIngest {
		lifetime := max(c.getLinkedLifetime(), c.GetLinkHorizon())
		jumps.LastAfterIngest = UptimeJump{Uptime: next, Length: next - previous + jumps.LastAfterIngest.getExtension(previous, lifetime)}
	}
	return jumps
}

// Adopt returns j with the extension of records that lost controllers have committed in lost. Their link tombstones get new stamps.
func (j UptimeJumps) Adopt(lost UptimeJumps) UptimeJumps {
	own, adopted := j.LastAfterIngest, lost.LastAfterIngest
	j.LastAfterIngest = UptimeJump{Uptime: max(own.Uptime, adopted.Uptime), Length: max(own.Length, adopted.Length)}
	return j
}

// GetLinkExpiryUptime returns the uptime by which link tombstones expire when that of the cluster is uptime.
func (c Committed) GetLinkExpiryUptime(uptime time.Duration) time.Duration {
	return uptime - c.UptimeJumps.Last.getExtension(uptime, c.GetLinkHorizon())
}

// GetLinkRowHorizon returns the difference of arrivals within which a link row must still link a record at uptime.
func (c Committed) GetLinkRowHorizon(uptime time.Duration) time.Duration {
	horizon := c.GetLinkHorizon()
	return min(horizon+c.UptimeJumps.LastAfterIngest.getExtension(uptime, horizon), Unlimited)
}
