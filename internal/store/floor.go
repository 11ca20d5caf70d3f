package store

import (
	"sync"

	"github.com/torvik/tombline/internal/watermark"
)

// Acknowledge returns the minimum of limit, SetStatus.Scrubbed and the stamp of the
// tombstone set, and atomically raises the floor to it.
func (s *Set) Acknowledge(limit watermark.Stamp) watermark.Stamp {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	acknowledged := limit.Min(s.status.Scrubbed).Min(s.manager.tombstones.View().Stamp())
	s.floor = s.floor.Max(acknowledged)
	return acknowledged
}

// Floor returns the stamp that a new segment must cover.
func (s *Set) Floor() watermark.Stamp {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.floor
}

// HoldStamp accounts for rows outside the files of the set, such as slices in memory. held
// is the maximum of stamp and the floor, and those rows must cover it. Neither the watermark
// nor the floor passes held until release is called. Further calls of release do nothing.
func (s *Set) HoldStamp(stamp watermark.Stamp) (held watermark.Stamp, release func()) {
	var d *draft
	s.update(func() {
		held = stamp.Max(s.floor)
		d = s.addDraftLocked(held)
	})
	return held, sync.OnceFunc(func() { s.update(func() { delete(s.drafts, d) }) })
}
