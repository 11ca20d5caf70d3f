package load

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/torvik/tombline/internal/loadtools/workload"
	"github.com/torvik/tombline/internal/records/record"
)

// The states of a rider after the initial 0. They only go forward.
const (
	erasureRequested uint32 = iota + 1
	erasureCompleted
)

// minErasableRiderCount riders, evenly spread over the ranks, can be erased. Only their traces are kept in memory.
const minErasableRiderCount = 100_000

// riderTable knows which acknowledged records the erasures of a run must remove.
type riderTable struct {
	stride workload.Rider
	// states has an element for each erasable rider.
	states []atomic.Uint32
	// isErasedSender is indexed by rider, and marks those who were erased before the run.
	isErasedSender []bool

	mutex  sync.Mutex
	tally  *workload.Tally
	active []workload.Rider
	// erasableRecords is filled only if hasPeriods is set.
	erasableRecords []erasableRecord
	hasPeriods      bool
}

// erasableRecord is an acknowledged record that names an erasable rider or can be linked to one.
type erasableRecord struct {
	traceKey    uint64
	periodStart int64
	rider       workload.Rider
	signal      record.Signal
}

// newRiderTable requires that erasedSenders is sorted.
func newRiderTable(riderCount int, erasedSenders []workload.Rider, hasPeriods bool) *riderTable {
	stride := max(riderCount/minErasableRiderCount, 1)
	t := &riderTable{stride: workload.Rider(stride), states: make([]atomic.Uint32, riderCount/stride+1), hasPeriods: hasPeriods}
	if len(erasedSenders) > 0 {
		t.isErasedSender = make([]bool, erasedSenders[len(erasedSenders)-1]+1)
	}
	for _, rider := range erasedSenders {
		t.isErasedSender[rider] = true
	}
	t.tally = workload.NewTally(t.isErasable)
	return t
}

func (t *riderTable) wasErasedBeforeRun(rider workload.Rider) bool {
	return rider < workload.Rider(len(t.isErasedSender)) && t.isErasedSender[rider]
}

func (t *riderTable) isErasable(rider workload.Rider) bool {
	return t.wasErasedBeforeRun(rider) || rider != workload.NoRider && rider%t.stride == t.stride/2
}

func (t *riderTable) hasReached(rider workload.Rider, state uint32) bool {
	return t.wasErasedBeforeRun(rider) || t.isErasable(rider) && t.states[rider/t.stride].Load() >= state
}

func (t *riderTable) isRequested(rider workload.Rider) bool {
	return t.hasReached(rider, erasureRequested)
}

func (t *riderTable) addBatch(batch *workload.Batch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.active = append(t.active, slices.DeleteFunc(t.tally.AddBatch(batch), t.wasErasedBeforeRun)...)
	for index := 0; t.hasPeriods && index < len(batch.Riders); index++ {
		if rider, trace := batch.Riders[index], &batch.Traces[index]; t.isErasable(rider) || rider == workload.NoRider && slices.ContainsFunc(trace.Riders[:], t.isErasable) {
			t.erasableRecords = append(t.erasableRecords, erasableRecord{trace.Key, getPeriodStart(batch.Times[index]), rider, batch.Signal})
		}
	}
}

// countRequiredDrops returns how many records of batch name a rider whose erasure is completed.
func (t *riderTable) countRequiredDrops(batch *workload.Batch) (count int64) {
	for _, rider := range batch.Riders {
		if t.hasReached(rider, erasureCompleted) {
			count++
		}
	}
	return count
}

// countAllowedDrops returns how many records of batch name, or can be linked to, a rider whose erasure is requested.
func (t *riderTable) countAllowedDrops(batch *workload.Batch) (count int64) {
	for index, rider := range batch.Riders {
		if t.isRequested(rider) || rider == workload.NoRider && slices.ContainsFunc(batch.Traces[index].Riders[:], t.isRequested) {
			count++
		}
	}
	return count
}

// startErasure picks a rider uniformly among the erasable ones that have records, so
// that every erasure has work to do. It returns false if there is none.
func (t *riderTable) startErasure() (workload.Rider, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.active) == 0 {
		return 0, false
	}
	index, lastIndex := rand.IntN(len(t.active)), len(t.active)-1
	rider := t.active[index]
	t.active[index], t.active = t.active[lastIndex], t.active[:lastIndex]
	t.states[rider/t.stride].Store(erasureRequested)
	return rider, true
}

func (t *riderTable) completeErasure(rider workload.Rider) {
	t.states[rider/t.stride].Store(erasureCompleted)
}

// countErasedRecords requires that no other call is in progress.
func (t *riderTable) countErasedRecords(signal record.Signal) int64 {
	return t.tally.CountErased(signal, t.isRequested)
}

// subtractErasedRecords requires that no other call is in progress.
func (t *riderTable) subtractErasedRecords(periods map[int64]*Period) {
	for _, erasable := range t.erasableRecords {
		isErased := t.isRequested(erasable.rider) || erasable.rider == workload.NoRider && t.tally.IsTraceErased(erasable.traceKey, t.isRequested)
		if period := periods[erasable.periodStart]; period != nil && isErased {
			period.ExpectedCounts[erasable.signal-record.Traces]--
		}
	}
}
