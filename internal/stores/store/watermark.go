package store

import (
	"sync"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/watermark"
)

// Acknowledge atomically raises the minimum watermark to the minimum of limit, SetStatus.Scrubbed and the
// stamp of the tombstone set. It returns that stamp, or a lower one until the stored stamps
// cover its link entries: those expire, so a restart could not apply them again. Derived links hold it back too.
func (s *Set) Acknowledge(limit watermark.Stamp) watermark.Stamp {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	view := s.manager.tombstones.View()
	acknowledged := limit.Min(s.status.Scrubbed).Min(view.Stamp())
	s.minWatermark = s.minWatermark.Max(acknowledged)
	acknowledged, s.scrubbedSequence = s.derivedLinks.LimitWatermark(acknowledged)
	if s.committer.hasUnstoredLinksLocked(view.Truncate(s.scrubbedSequence)) {
		s.scrubbedSequence = min(s.scrubbedSequence, max(s.committer.storedSequence, s.acknowledgedSequence))
	}
	s.acknowledgedSequence = max(s.acknowledgedSequence, s.scrubbedSequence)
	acknowledged.Sequence = min(acknowledged.Sequence, s.scrubbedSequence)
	return acknowledged
}

// GetScrubbedSequence returns the cluster.Acknowledgement.ScrubbedSequence of the last call of Acknowledge.
func (s *Set) GetScrubbedSequence() logpos.Sequence {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.scrubbedSequence
}

// MinWatermark returns the stamp that a new segment must cover.
func (s *Set) MinWatermark() watermark.Stamp {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.minWatermark
}

// HoldStamp accounts for rows outside the files of the set, such as slices in memory. held
// is the maximum of stamp and the minimum watermark, and those rows must cover it. Neither the watermark
// nor the minimum watermark passes held until release is called. Further calls of release do nothing.
func (s *Set) HoldStamp(stamp watermark.Stamp) (held watermark.Stamp, release func()) {
	var d *pendingFile
	s.update(func() {
		held = stamp.Max(s.minWatermark)
		d = s.pending.addFileLocked(held)
	})
	return held, sync.OnceFunc(func() { s.update(func() { delete(s.pending.files, d) }) })
}
