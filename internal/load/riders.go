package load

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/workload"
)

// The states of a rider after the initial 0. They only go forward.
const (
	riderActive uint32 = iota + 1
	erasureRequested
	erasureCompleted
)

// riderTable counts the acknowledged records of each rider. Whatever the order
// of batches and erasures, the cluster must end up with all acknowledged records
// but those of the erased riders, so the expected count is exact.
type riderTable struct {
	entries []riderEntry

	mutex          sync.Mutex
	active, erased []workload.Rider
}

type riderEntry struct {
	state        atomic.Uint32
	recordCounts [len(record.Signals)]atomic.Uint32
}

func newRiderTable(riderCount int) *riderTable {
	return &riderTable{entries: make([]riderEntry, riderCount)}
}

func (t *riderTable) addRecords(signal record.Signal, riders []workload.Rider) {
	var newRiders []workload.Rider
	for _, rider := range riders {
		if rider == workload.NoRider {
			continue
		}
		entry := &t.entries[rider]
		if entry.recordCounts[signal-record.Traces].Add(1) == 1 && entry.state.CompareAndSwap(0, riderActive) {
			newRiders = append(newRiders, rider)
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.active = append(t.active, newRiders...)
}

// countRecords returns how many elements of riders have reached minState.
func (t *riderTable) countRecords(riders []workload.Rider, minState uint32) (count int64) {
	for _, rider := range riders {
		if rider != workload.NoRider && t.entries[rider].state.Load() >= minState {
			count++
		}
	}
	return count
}

// startErasure picks a rider uniformly among those that have records, so that
// every erasure has work to do. It returns false if there is none.
func (t *riderTable) startErasure() (workload.Rider, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.active) == 0 {
		return 0, false
	}
	index, lastIndex := rand.IntN(len(t.active)), len(t.active)-1
	rider := t.active[index]
	t.active[index], t.active = t.active[lastIndex], t.active[:lastIndex]
	t.erased = append(t.erased, rider)
	t.entries[rider].state.Store(erasureRequested)
	return rider, true
}

func (t *riderTable) completeErasure(rider workload.Rider) {
	t.entries[rider].state.Store(erasureCompleted)
}

// countErasedRecords requires that no other call is in progress.
func (t *riderTable) countErasedRecords(signal record.Signal) (count int64) {
	for _, rider := range t.erased {
		count += int64(t.entries[rider].recordCounts[signal-record.Traces].Load())
	}
	return count
}
