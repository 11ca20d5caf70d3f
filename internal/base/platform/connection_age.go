package platform

import "time"

// ConnectionExpiry is the time from which a response closes its connection. The zero value never does.
type ConnectionExpiry struct{ at time.Time }

// NewConnectionExpiry returns that of a connection that opens now. It is random between a third of maxAge and
// maxAge, so that connections which have opened together close apart. A maxAge of 0 sets no limit.
func NewConnectionExpiry(maxAge time.Duration) ConnectionExpiry {
	if maxAge == 0 {
		return ConnectionExpiry{}
	}
	return ConnectionExpiry{time.Now().Add(AddJitter(maxAge / 3 * 2))}
}

// HasPassed reports whether the connection must close.
func (e ConnectionExpiry) HasPassed() bool { return !e.at.IsZero() && time.Until(e.at) <= 0 }
