package settings

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/torvik/tombline/internal/base/version"
)

// Unlimited stands for a period that never ends. The sum of two does not overflow.
const Unlimited = 100 * 365 * 24 * time.Hour

// The bounds of Values.StorageCopies.
const (
	MinStorageCopies = 2
	MaxStorageCopies = 3
)

// Values holds the settings that concern the whole cluster. docs/reference/configuration.md describes each.
type Values struct {
	// Only a command of an operator changes these three in a formed cluster: a lower value deletes data.
	Retention     time.Duration `json:"retention"`
	LinkHorizon   time.Duration `json:"link_horizon"`
	StorageCopies int           `json:"storage_copies"`

	// The others follow the files of a majority of the controllers.
	RegroupInterval time.Duration `json:"regroup_interval"`
	RegroupDelay    time.Duration `json:"regroup_delay"`
	Window          time.Duration `json:"window"`
	RepairDelay     time.Duration `json:"repair_delay"`
	// MatchingDigest identifies the matching rules of a file, and is empty without any.
	MatchingDigest string `json:"matching_digest,omitempty"`
}

// GetDefaults returns the values of a node without a configuration file.
func GetDefaults() Values {
	return Values{
		Retention: 30 * 24 * time.Hour, LinkHorizon: 12 * time.Hour, StorageCopies: 2,
		RegroupInterval: 30 * time.Second, RegroupDelay: 30 * time.Second, Window: time.Hour,
		// It outlasts a reboot, so that a reboot copies no data.
		RepairDelay: 5 * time.Minute,
	}
}

// Difference is a setting for which the file of a node has another value than the cluster.
type Difference struct{ Name, FileValue, ClusterValue string }

// ListDifferences compares file with v.
func (v Values) ListDifferences(file Values) []Difference {
	return slices.DeleteFunc([]Difference{
		{"retention", FormatDuration(file.Retention), FormatDuration(v.Retention)},
		{"link_horizon", FormatDuration(file.LinkHorizon), FormatDuration(v.LinkHorizon)},
		{"storage_copies", strconv.Itoa(file.StorageCopies), strconv.Itoa(v.StorageCopies)},
		{"regroup_interval", FormatDuration(file.RegroupInterval), FormatDuration(v.RegroupInterval)},
		{"regroup_delay", FormatDuration(file.RegroupDelay), FormatDuration(v.RegroupDelay)},
		{"window", FormatDuration(file.Window), FormatDuration(v.Window)},
		{"repair_delay", FormatDuration(file.RepairDelay), FormatDuration(v.RepairDelay)},
		{"matching", cmp.Or(file.MatchingDigest, "none"), cmp.Or(v.MatchingDigest, "none")},
	}, func(difference Difference) bool { return difference.FileValue == difference.ClusterValue })
}

// FormatDuration returns value as a file would have it: "720h", not "720h0m0s".
func FormatDuration(value time.Duration) string {
	return strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace(value.String())
}

// Committed is the settings of a cluster. Under its zero value nothing expires.
type Committed struct {
	Values
	// Version is the map version of the last change, or 0 before the first.
	Version uint64 `json:"version"`
	// IsFinal is set once every controller has reported its file or is decommissioned.
	// Until then, Values has the largest values so far.
	IsFinal bool `json:"is_final,omitempty"`
	// ExpiredThrough is the arrival, in cluster uptime, through which records had expired when Retention was last raised.
	ExpiredThrough time.Duration `json:"expired_through,omitempty"`
	// HorizonRaise is zero unless a command has raised LinkHorizon.
	HorizonRaise HorizonRaise `json:"horizon_raise,omitzero" gate:"a longer link_horizon"`
	// UptimeJumps is zero unless a controller leader has had an outdated uptime.
	UptimeJumps UptimeJumps `json:"uptime_jumps,omitzero" gate:"a jump of the uptime"`
}

// HorizonRaiseGate covers Committed.HorizonRaise.
var HorizonRaiseGate = version.NewGate("a longer link_horizon", 3)

// HorizonRaise holds the effects of the raises of the link horizon so far.
type HorizonRaise struct {
	// Uptime is that of the last raise.
	Uptime time.Duration `json:"uptime"`
	// A record that arrives by the uptime UnlinkedThrough can be within the horizon of a link that has expired
	// under a shorter one. UnlinkedThroughTime is that in Unix nanoseconds, if the controllers stay up.
	UnlinkedThrough     time.Duration `json:"unlinked_through,omitempty"`
	UnlinkedThroughTime int64         `json:"unlinked_through_time,omitempty"`
}

// A node applies a raise within applicationDelay.
const applicationDelay = time.Minute

// Follows reports whether a link of a record that has arrived at the uptime arrival may have expired under a shorter horizon.
func (r HorizonRaise) Follows(arrival time.Duration) bool {
	return r.UnlinkedThrough > 0 && arrival <= r.Uptime+applicationDelay
}

// RaiseHorizon returns HorizonRaise after a raise of LinkHorizon to horizon, at uptime and the wall time now.
func (c Committed) RaiseHorizon(horizon, uptime time.Duration, now time.Time) HorizonRaise {
	raise := c.HorizonRaise
	if raise.Uptime = uptime; uptime+applicationDelay > c.LinkHorizon {
		increase := min(horizon, Unlimited) - c.LinkHorizon + applicationDelay
		raise.UnlinkedThrough = max(raise.UnlinkedThrough, uptime+increase)
		raise.UnlinkedThroughTime = max(raise.UnlinkedThroughTime, now.Add(increase).UnixNano())
	}
	return raise
}

// GetRetention returns the age at which a record expires at uptime. After a raise it grows with uptime
// until it reaches Retention, so no record that some replica has deleted counts as retained again.
// A caller must read the uptime before c, which may extend the result by a jump of that uptime.
func (c Committed) GetRetention(uptime time.Duration) time.Duration {
	retention := Unlimited
	if c.IsFinal {
		retention = min(c.Retention, Unlimited)
		retention = min(retention+c.UptimeJumps.LastAfterIngest.getExtension(uptime, c.getLinkedLifetime()), Unlimited)
	}
	if c.ExpiredThrough > 0 && uptime > c.ExpiredThrough {
		return min(retention, uptime-c.ExpiredThrough)
	}
	return retention
}

// GetLinkHorizon returns LinkHorizon, but at least its default until it is final.
func (c Committed) GetLinkHorizon() time.Duration {
	if !c.IsFinal {
		c.LinkHorizon = max(c.LinkHorizon, GetDefaults().LinkHorizon)
	}
	return min(c.LinkHorizon, Unlimited)
}

// GetWindow returns Window, but at most a tenth of Retention, because a window expires as a whole.
func (c Committed) GetWindow() time.Duration { return min(c.Window, c.Retention/10) }
