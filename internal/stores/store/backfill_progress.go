package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
)

// backfillMeter measures the backfills of all sets of a Manager together, because they share its slots.
type backfillMeter struct {
	// scannedBytes counts the segments of every finished batch.
	scannedBytes atomic.Int64

	mutex sync.Mutex
	// startedAt is zero while no segment needs a backfill. startBytes is scannedBytes at startedAt.
	startedAt  time.Time
	startBytes int64
}

// MeasureBackfill returns the progress since the first call that has found a segment with older
// matching rules, or the zero value if none is left. Call it regularly.
func (m *Manager) MeasureBackfill() (progress cluster.BackfillProgress) {
	meter := &m.backfillMeter
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	rules, scannedBytes := m.tombstones.View().Stamp().Rules, meter.scannedBytes.Load()
	for _, s := range m.listSets() {
		progress.RemainingBytes += s.countBackfillBytes(rules)
	}
	if progress.RemainingBytes == 0 {
		meter.startedAt = time.Time{}
		return progress
	}
	if meter.startedAt.IsZero() {
		meter.startedAt, meter.startBytes = time.Now(), scannedBytes
	}
	progress.ScannedBytes, progress.Duration = scannedBytes-meter.startBytes, time.Since(meter.startedAt)
	return progress
}

func (s *Set) countBackfillBytes(rules logpos.Sequence) (sizeBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for class, members := range s.classes {
		if class.needsBackfill(rules) {
			sizeBytes += members.sizeBytes
		}
	}
	return sizeBytes
}
