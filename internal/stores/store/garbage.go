package store

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// staleReaderTimeout is how long a pin keeps a retired file that cannot be scrubbed.
const staleReaderTimeout = 5 * time.Second

// garbageCollector deletes the retired segments and the discarded pending files of a Set.
type garbageCollector struct {
	set *Set
	// lock serializes the removals, so that no commit waits for them.
	lock *semaphore.Weighted
	// recyclesFiles is set while retention meets a full disk. reserveBytes is the size that its reserve needs, or 0 if that is unknown.
	recyclesFiles atomic.Bool
	reserveBytes  atomic.Int64
	// hasTemporaryReserve is guarded by lock.
	hasTemporaryReserve bool
}

// listGarbageLocked returns the files that can be removed now, and the time until
// the next one can be removed without a change.
func (g *garbageCollector) listGarbageLocked() (entries []*entry, pendingFiles []*pendingFile, delay time.Duration) {
	delay = never
	rules := g.set.manager.tombstones.View().Stamp().Rules
	for e := range g.set.retired {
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
	for d := range g.set.pending.files {
		if d.isDiscarded {
			pendingFiles = append(pendingFiles, d)
		}
	}
	return entries, pendingFiles, delay
}

// collectGarbage durably removes the discarded pending files and the retired files that
// no reader needs, and only then stops counting their stamps.
func (g *garbageCollector) collectGarbage() error {
	_ = g.lock.Acquire(context.Background(), 1) // Acquire fails only if its context ends.
	defer g.lock.Release(1)
	g.set.mutex.Lock()
	entries, pendingFiles, _ := g.listGarbageLocked()
	g.set.mutex.Unlock()
	if len(entries)+len(pendingFiles) == 0 {
		return nil
	}
	var err error
	for _, e := range entries {
		if e.file != nil {
			_ = e.file.Close() // The file is removed next.
		}
		err = errors.Join(err, g.removeFile(g.set.getPath(e)))
	}
	for _, d := range pendingFiles {
		for _, path := range d.paths {
			err = errors.Join(err, g.set.directory.RemoveFile(path))
		}
	}
	if err == nil {
		err = g.set.directory.Sync()
	}
	if err != nil {
		return fmt.Errorf("remove obsolete files: %w", err)
	}
	g.set.update(func() {
		for _, e := range entries {
			g.set.removeEntryLocked(e)
		}
		for _, d := range pendingFiles {
			delete(g.set.pending.files, d)
		}
	})
	return nil
}

// runMaintenance removes obsolete files and records the stamp.
func (s *Set) runMaintenance(ctx context.Context) (time.Duration, error) {
	s.mutex.Lock()
	_, _, delay := s.collector.listGarbageLocked()
	s.mutex.Unlock()
	return delay, errors.Join(s.collector.collectGarbage(), s.committer.recordStamp(ctx))
}
