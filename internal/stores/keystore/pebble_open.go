package keystore

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// openPebble is pebble.Open without background work before its success. A failing Open closes its caches
// without waiting for a compaction or for the statistics of a flushed table, and either would then panic.
func openPebble(directory string, options *pebble.Options) (*pebble.DB, error) {
	// The first Open flushes the log, so that the second adds no table.
	flushOptions := options.Clone()
	flushOptions.DisableTableStats, flushOptions.DisableAutomaticCompactions = true, true
	database, err := openWithScheduler(directory, flushOptions)
	if err == nil {
		err = database.Close()
	}
	if err != nil {
		return nil, err
	}
	return openWithScheduler(directory, options.Clone())
}

func openWithScheduler(directory string, options *pebble.Options) (*pebble.DB, error) {
	scheduler := &compactionScheduler{wake: make(chan struct{}, 1), stop: make(chan struct{}), stopped: make(chan struct{})}
	options.Experimental.CompactionScheduler = scheduler
	database, err := pebble.Open(directory, options)
	if err == nil {
		go scheduler.runGrants()
		scheduler.Done()
	}
	return database, err
}

// compactionScheduler runs one compaction at a time, as the default of Pebble does, but none before the first call of Done.
type compactionScheduler struct {
	database pebble.DBForCompaction
	// isAvailable is set while no compaction runs.
	isAvailable atomic.Bool
	// wake tells runGrants that a compaction may be waiting.
	wake, stop, stopped chan struct{}
}

func (s *compactionScheduler) runGrants() {
	defer close(s.stopped)
	for {
		select {
		case <-s.stop:
			return
		case <-s.wake:
		}
		if !s.isAvailable.Swap(false) {
			continue
		}
		if isWaiting, _ := s.database.GetWaitingCompaction(); !isWaiting || !s.database.Schedule(s) {
			s.isAvailable.Store(true)
		}
	}
}

func (s *compactionScheduler) wakeUp() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// Register implements pebble.CompactionScheduler.
func (s *compactionScheduler) Register(_ int, database pebble.DBForCompaction) { s.database = database }

// Unregister implements pebble.CompactionScheduler.
func (s *compactionScheduler) Unregister() {
	close(s.stop)
	<-s.stopped
}

// TrySchedule implements pebble.CompactionScheduler. After a refusal, the database waits for a call of Schedule.
func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if s.isAvailable.Swap(false) {
		return true, s
	}
	s.wakeUp()
	return false, nil
}

// UpdateGetAllowedWithoutPermission implements pebble.CompactionScheduler.
func (s *compactionScheduler) UpdateGetAllowedWithoutPermission() {}

// Done implements pebble.CompactionGrantHandle.
func (s *compactionScheduler) Done() {
	s.isAvailable.Store(true)
	s.wakeUp()
}

// Started implements pebble.CompactionGrantHandle.
func (s *compactionScheduler) Started() {}

// MeasureCPU implements pebble.CompactionGrantHandle.
func (s *compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind) {}

// CumulativeStats implements pebble.CompactionGrantHandle.
func (s *compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
