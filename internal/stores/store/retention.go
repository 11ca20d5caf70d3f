package store

import (
	"context"
	"time"
)

const (
	// maxRetentionCheckDelay bounds the effect of a jump of the wall clock.
	maxRetentionCheckDelay = time.Minute
	// maxArrivalLead is how far in the future an arrival may be before it counts as unknown.
	maxArrivalLead = 24 * time.Hour
)

// DropThrough raises Start and Through to at least offset, durably on return. It
// hides the rows at or below offset and removes the segments that hold no others.
func (s *Store) DropThrough(offset uint64) error {
	if offset <= s.Status().Start {
		return nil
	}
	ctx, end, err := s.beginOperation(context.Background())
	if err != nil {
		return err
	}
	defer end()
	if err := s.commitBounds(ctx, offset, offset); err != nil {
		return err
	}
	return s.collectGarbage()
}

// commitBounds writes the state file, and raises Start to at least start and Through to at least through.
func (s *Store) commitBounds(ctx context.Context, start, through uint64) error {
	if err := s.commitSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.commitSlot.Release(1)
	start = max(start, s.state.Start)
	if err := s.writeState(start, through); err != nil {
		return err
	}
	s.update(func() {
		s.start, s.through = start, max(s.through, through)
		s.replaceLocked()
	})
	return nil
}

// runRetention drops the expired segments.
func (s *Store) runRetention(ctx context.Context) (time.Duration, error) {
	s.mutex.Lock()
	expiredThrough, delay := s.findExpiredLocked()
	s.mutex.Unlock()
	if s.options.MayExpire != nil && expiredThrough > s.Status().Start &&
		!s.options.MayExpire(ctx, expiredThrough, s.options.GetExpiryTime().Add(-s.options.Retention)) {
		return retryDelay, nil
	}
	return delay, s.DropThrough(expiredThrough)
}

// findExpiredLocked returns the end of the prefix of the chain that has expired,
// and the time until the next check.
func (s *Store) findExpiredLocked() (through uint64, delay time.Duration) {
	if s.options.Retention <= 0 {
		return 0, never
	}
	now := s.options.GetExpiryTime()
	if now.IsZero() {
		return 0, retryDelay
	}
	delay = never
	for _, e := range s.entries {
		if e.file == nil {
			continue // It expires with the next segment whose arrival is known.
		}
		age := now.Sub(time.Unix(0, e.file.Header().Arrival))
		if age < -maxArrivalLead {
			delay = maxRetentionCheckDelay
			continue // Likewise: its arrival comes from a wrong clock.
		}
		if remaining := s.options.Retention - age; remaining > 0 {
			return through, min(remaining, maxRetentionCheckDelay)
		}
		through = e.offsets.Through
	}
	return through, delay
}
