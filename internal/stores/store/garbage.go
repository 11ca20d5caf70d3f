package store

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// staleReaderTimeout is how long a pin keeps a retired file that cannot be scrubbed.
const staleReaderTimeout = 5 * time.Second

// listGarbageLocked returns the files that can be removed now, and the time until
// the next one can be removed without a change.
func (s *Set) listGarbageLocked() (entries []*entry, drafts []*draft, delay time.Duration) {
	delay = never
	rules := s.manager.tombstones.View().Stamp().Rules
	for e := range s.retired {
		remaining := never
		if e.isCorrupt || e.stamp.Rules < rules {
			remaining = staleReaderTimeout - time.Since(e.retiredAt)
		}
		if e.pinCount == 0 || remaining <= 0 {
			entries = append(entries, e)
		} else {
			delay = min(delay, remaining)
		}
	}
	for d := range s.drafts {
		if d.isDiscarded {
			drafts = append(drafts, d)
		}
	}
	return entries, drafts, delay
}

// collectGarbage durably removes the discarded drafts and the retired files that
// no reader needs, and only then stops counting their stamps.
func (s *Set) collectGarbage() error {
	_ = s.garbageLock.Acquire(context.Background(), 1) // Acquire fails only if its context ends.
	defer s.garbageLock.Release(1)
	s.mutex.Lock()
	entries, drafts, _ := s.listGarbageLocked()
	s.mutex.Unlock()
	if len(entries)+len(drafts) == 0 {
		return nil
	}
	var err error
	for _, e := range entries {
		if e.file != nil {
			_ = e.file.Close() // The file is removed next.
		}
		err = errors.Join(err, s.directory.RemoveFile(s.getPath(e)))
	}
	for _, d := range drafts {
		for _, path := range d.paths {
			err = errors.Join(err, s.directory.RemoveFile(path))
		}
	}
	if err == nil {
		err = s.directory.Sync()
	}
	if err != nil {
		return fmt.Errorf("remove obsolete files: %w", err)
	}
	s.update(func() {
		for _, e := range entries {
			s.removeEntryLocked(e)
		}
		for _, d := range drafts {
			delete(s.drafts, d)
		}
	})
	return nil
}

// runMaintenance removes obsolete files and records the stamp.
func (s *Set) runMaintenance(ctx context.Context) (time.Duration, error) {
	s.mutex.Lock()
	_, _, delay := s.listGarbageLocked()
	s.mutex.Unlock()
	return delay, errors.Join(s.collectGarbage(), s.recordStamp(ctx))
}
