package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/records/link"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/stores/storedir"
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
	if err := s.commitLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.commitLock.Release(1)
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

// runRetention expires rows, on a full disk in the space of the reserve.
func (s *Store) runRetention(ctx context.Context) (time.Duration, error) {
	delay, err := s.expireRows(ctx)
	if storedir.IsDiskFull(err) && s.releaseReserve() {
		delay, err = s.expireRows(ctx)
	}
	if err != nil {
		return delay, err
	}
	s.resizeReserve()
	return delay, nil
}

// expireRows removes the expired records, and their link rows once the records that those link have expired too (I13).
func (s *Store) expireRows(ctx context.Context) (time.Duration, error) {
	s.mutex.Lock()
	expiredThrough, delay := s.findExpiredLocked(s.options.Retention)
	linksExpiredThrough, linkDelay := s.findExpiredLocked(s.getLinkRetention())
	// The records of a corrupt segment are removed with its link rows.
	hasExpiredRecords := s.findRecordsLocked(expiredThrough) >= 0 || slices.ContainsFunc(s.published.Corrupt, Range{Through: linksExpiredThrough}.Overlaps)
	s.mutex.Unlock()
	if s.options.MayExpire != nil && hasExpiredRecords &&
		!s.options.MayExpire(ctx, expiredThrough, s.options.GetExpiryTime().Add(-s.options.Retention)) {
		return retryDelay, nil
	}
	if hasExpiredRecords && expiredThrough > s.linksRetainedThrough {
		if err := s.RetainExpiringLinks(ctx, expiredThrough, time.Now()); err != nil {
			return retryDelay, err
		}
		s.linksRetainedThrough = expiredThrough
		delay = 0 // Later segments may have expired meanwhile.
	}
	if err := s.DropThrough(min(linksExpiredThrough, expiredThrough)); err != nil || !hasExpiredRecords {
		return min(delay, linkDelay), err
	}
	return min(delay, linkDelay), s.removeRecordsThrough(ctx, expiredThrough)
}

// getLinkRetention returns the age at which link rows expire.
func (s *Store) getLinkRetention() time.Duration {
	if horizon := s.manager.config.LinkHorizon; horizon > 0 {
		return link.ComputeRetention(s.options.Retention, horizon)
	}
	return s.options.Retention
}

// findRecordsLocked returns the index of the first intact segment through offset that still has its records, or -1.
// A corrupt one waits for its repair or for the expiry of its link rows.
func (s *Store) findRecordsLocked(offset uint64) int {
	return slices.IndexFunc(s.entries[:s.findEntryLocked(offset)], (*entry).hasIntactRecords)
}

func (e *entry) hasIntactRecords() bool { return !e.isCorrupt && !e.isFiltered() }

// removeRecordsThrough replaces each intact segment through offset with one that has only its link rows.
func (s *Store) removeRecordsThrough(ctx context.Context, offset uint64) error {
	for {
		s.mutex.Lock()
		index := s.findRecordsLocked(offset)
		if index < 0 {
			s.mutex.Unlock()
			return nil
		}
		inputs := s.entries[index : index+1]
		pinLocked(inputs)
		s.mutex.Unlock()
		var err error
		if header := inputs[0].file.Header(); index == 0 && header.Signals[record.Links-1].RowCount == 0 {
			err = s.DropThrough(inputs[0].offsets.Through)
		} else {
			metadata := header.Metadata
			metadata.Level = FilteredLevel
			err = s.rewriteRows(ctx, inputs, operationMerge, metadata, func(row *record.Row) bool { return row.Signal == record.Links })
		}
		s.unpin(inputs)
		if err := errors.Join(s.ignoreLostInput(inputs, err), s.collectGarbage()); err != nil {
			return err
		}
	}
}

// isFiltered reports whether e has FilteredLevel. In a Store, retention has then left only its link rows.
func (e *entry) isFiltered() bool { return e.file != nil && e.file.Header().Level >= FilteredLevel }

// FindLastExpiredOffset returns the last offset of a Store whose records are dropped or have expired.
// A repair can put an expired segment of the other replica behind one that is still whole.
func (s *Snapshot) FindLastExpiredOffset() uint64 {
	for _, e := range slices.Backward(s.entries) {
		if e.isFiltered() {
			return e.offsets.Through
		}
	}
	return s.start
}

// findExpiredLocked returns the end of the prefix of the chain that is older than retention,
// and the time until the next check.
func (s *Store) findExpiredLocked(retention time.Duration) (through uint64, delay time.Duration) {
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
		if remaining := retention - age; remaining > 0 {
			return through, min(remaining, maxRetentionCheckDelay)
		}
		through = e.offsets.Through
	}
	return through, delay
}
