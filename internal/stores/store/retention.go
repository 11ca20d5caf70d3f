package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/settings"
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
func (s *Store) DropThrough(offset logpos.Offset) error {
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
	return s.collector.collectGarbage()
}

// commitBounds writes the state file, and raises Start to at least start and Through to at least through.
func (s *Store) commitBounds(ctx context.Context, start, through logpos.Offset) error {
	if err := s.committer.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.committer.lock.Release(1)
	start = max(start, s.committer.state.Start)
	if err := s.committer.writeState(start, through); err != nil {
		return err
	}
	s.update(func() {
		s.start, s.through = start, max(s.through, through)
		s.replaceLocked()
	})
	return nil
}

// expirer applies Options.Retention to a Store. Only the retention task uses it.
type expirer struct {
	store *Store
	// linksRetainedThrough is the last offset that it has passed to RetainExpiringLinks.
	linksRetainedThrough logpos.Offset
	// The segments through observedThrough were stored when correctArrivals read the expiry time observedAt.
	observedThrough logpos.Offset
	observedAt      time.Time
}

// runRetention expires rows, on a full disk in the space of the reserve.
func (x *expirer) runRetention(ctx context.Context) (time.Duration, error) {
	delay, err := x.expireRows(ctx)
	// Another writer would take any block that is freed.
	if storedir.IsDiskFull(err) && !x.store.collector.recyclesFiles.Swap(true) {
		delay, err = x.expireRows(ctx)
	}
	// The reserve is too small, or the filesystem overwrites no block in place.
	if storedir.IsDiskFull(err) && x.store.collector.recyclesFiles.Swap(false) && x.releaseReserve() {
		delay, err = x.expireRows(ctx)
	}
	if err != nil {
		return delay, err
	}
	x.resizeReserve()
	correctionDelay, err := x.correctArrivals(ctx)
	return min(delay, correctionDelay), err
}

// expireRows removes the expired records, and their link rows once the records that those link have expired too (I13).
func (x *expirer) expireRows(ctx context.Context) (time.Duration, error) {
	x.store.mutex.Lock()
	expiredThrough, delay := x.findExpiredLocked(x.store.options.Retention)
	linksExpiredThrough, linkDelay := x.findExpiredLocked(x.getLinkRetention)
	// The records of a corrupt segment are removed with its link rows.
	hasExpiredRecords := x.findRecordsLocked(expiredThrough) >= 0 || slices.ContainsFunc(x.store.published.Corrupt, Range{Through: linksExpiredThrough}.Overlaps)
	x.store.mutex.Unlock()
	if x.store.options.MayExpire != nil && hasExpiredRecords &&
		!x.store.options.MayExpire(ctx, expiredThrough, x.store.options.GetExpiryTime().Add(-x.store.options.Retention.Get())) {
		return retryDelay, nil
	}
	if hasExpiredRecords && expiredThrough > x.linksRetainedThrough {
		if err := x.store.RetainExpiringLinks(ctx, expiredThrough, time.Now()); err != nil {
			return retryDelay, err
		}
		x.linksRetainedThrough = expiredThrough
		delay = 0 // Later segments may have expired meanwhile.
	}
	if err := x.store.DropThrough(min(linksExpiredThrough, expiredThrough)); err != nil || !hasExpiredRecords {
		return min(delay, linkDelay), err
	}
	return min(delay, linkDelay), x.removeRecordsThrough(ctx, expiredThrough)
}

// getLinkRetention returns the age at which link rows expire.
func (x *expirer) getLinkRetention() time.Duration {
	if horizon := x.store.manager.config.LinkHorizon.Get(); horizon > 0 {
		return link.ComputeRetention(x.store.options.Retention.Get(), horizon)
	}
	return x.store.options.Retention.Get()
}

// findRecordsLocked returns the index of the first intact segment through offset that still has its records, or -1.
// A corrupt one waits for its repair or for the expiry of its link rows.
func (x *expirer) findRecordsLocked(offset logpos.Offset) int {
	return slices.IndexFunc(x.store.entries[:x.store.findEntryLocked(offset)], (*entry).hasIntactRecords)
}

func (e *entry) hasIntactRecords() bool { return !e.isCorrupt && !e.isFiltered() }

// removeRecordsThrough replaces each intact segment through offset with one that has only its link rows.
func (x *expirer) removeRecordsThrough(ctx context.Context, offset logpos.Offset) error {
	for {
		x.store.mutex.Lock()
		index := x.findRecordsLocked(offset)
		if index < 0 {
			x.store.mutex.Unlock()
			return nil
		}
		inputs := x.store.entries[index : index+1]
		pinLocked(inputs)
		x.store.mutex.Unlock()
		var err error
		if header := inputs[0].file.Header(); index == 0 && header.Signals[record.Links-1].RowCount == 0 {
			err = x.store.DropThrough(inputs[0].offsets.Through)
		} else {
			metadata := header.Metadata
			metadata.Level = FilteredLevel
			err = x.store.rewriteRows(ctx, inputs, operationMerge, metadata, func(row *record.Row) bool { return row.Signal == record.Links })
		}
		x.store.unpin(inputs)
		if err := errors.Join(x.store.ignoreLostInput(inputs, err), x.store.collector.collectGarbage()); err != nil {
			return err
		}
	}
}

// isFiltered reports whether e has FilteredLevel. In a Store, retention has then left only its link rows.
func (e *entry) isFiltered() bool { return e.file != nil && e.file.Header().Level >= FilteredLevel }

// FindLastExpiredOffset returns the last offset of a Store whose records are dropped or have expired.
// A repair can put an expired segment of the other replica behind one that is still whole.
func (s *Snapshot) FindLastExpiredOffset() logpos.Offset {
	for _, e := range slices.Backward(s.entries) {
		if e.isFiltered() {
			return e.offsets.Through
		}
	}
	return s.start
}

// findExpiredLocked returns the end of the prefix of the chain that is older than retention,
// and the time until the next check.
func (x *expirer) findExpiredLocked(getRetention settings.Duration) (through logpos.Offset, delay time.Duration) {
	if x.store.options.Retention.Get() <= 0 {
		return 0, never
	}
	now := x.store.options.GetExpiryTime()
	if now.IsZero() {
		return 0, retryDelay
	}
	retention, delay := getRetention(), never
	for _, e := range x.store.entries {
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

// CountRecordsThrough returns the number of records in the segments that end after offset, and
// that may have a record which arrived at or before the uptime arrival.
func (s *Snapshot) CountRecordsThrough(offset logpos.Offset, arrival time.Duration) (recordCount int64) {
	for _, e := range s.entries {
		if e.file == nil || e.offsets.Through <= offset {
			continue
		}
		// A header has only the newest arrival, and a merged segment spans a longer time.
		header := e.file.Header()
		isNewer := time.Duration(header.Arrival) > arrival
		if !isNewer || header.Level > 0 && arrival >= 0 {
			recordCount += header.RowCount() - int64(header.Signals[record.Links-1].RowCount)
		}
		if isNewer {
			break
		}
	}
	return recordCount
}
