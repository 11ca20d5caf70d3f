// Package settings defines the settings that the controllers commit for the whole cluster.
package settings

import "time"

// Duration returns the current value of a setting. It is safe for concurrent use, and may be nil.
type Duration func() time.Duration

// Fixed returns a Duration that never changes.
func Fixed(value time.Duration) Duration { return func() time.Duration { return value } }

// Get returns the current value, or 0 if d is nil. To compute an expiry, read the
// cluster clock first: a node learns of a change before it learns of a later uptime.
func (d Duration) Get() time.Duration {
	if d == nil {
		return 0
	}
	return d()
}
