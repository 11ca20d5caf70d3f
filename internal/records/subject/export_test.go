package subject

import "sync"

// WithoutCaches returns a copy of m whose scanners are new.
func (m *Matcher) WithoutCaches() *Matcher {
	copied := *m
	copied.scanners = new(sync.Pool)
	return &copied
}
