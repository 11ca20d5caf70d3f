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
	erasureAccepted
	erasureCompleted
)

// minErasableRiderCount riders, evenly spread over the ranks, can be erased. Only their traces are kept in memory.
const minErasableRiderCount = 100_000

// erasableRidersPerBurstErasure raises that number for a burst, because most riders send nothing in a short run.
const erasableRidersPerBurstErasure = 50

// riderTable knows which acknowledged records the erasures of a run must remove.
type riderTable struct {
	stride workload.Rider
	// states has an element for each erasable rider.
	states []atomic.Uint32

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

func newRiderTable(riderCount, burstCount int, hasPeriods bool) *riderTable {
	stride := max(riderCount/max(minErasableRiderCount, burstCount*erasableRidersPerBurstErasure), 1)
	t := &riderTable{stride: workload.Rider(stride), states: make([]atomic.Uint32, riderCount/stride+1), hasPeriods: hasPeriods}
	t.tally = workload.NewTally(t.isErasable)
	return t
}

func (t *riderTable) isErasable(rider workload.Rider) bool {
	return rider != workload.NoRider && rider%t.stride == t.stride/2
}

func (t *riderTable) hasReached(rider workload.Rider, state uint32) bool {
	return t.isErasable(rider) && t.states[rider/t.stride].Load() >= state
}

func (t *riderTable) isRequested(rider workload.Rider) bool {
	return t.hasReached(rider, erasureRequested)
}

func (t *riderTable) isAccepted(rider workload.Rider) bool {
	return t.hasReached(rider, erasureAccepted)
}

func (t *riderTable) addBatch(batch *workload.Batch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.active = append(t.active, t.tally.AddBatch(batch)...)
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

// startErasures picks up to riderCount riders uniformly among the erasable ones
// that have records, so that every erasure has work to do.
func (t *riderTable) startErasures(riderCount int) (riders []workload.Rider) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for range min(riderCount, len(t.active)) {
		index, lastIndex := rand.IntN(len(t.active)), len(t.active)-1
		riders = append(riders, t.active[index])
		t.active[index], t.active = t.active[lastIndex], t.active[:lastIndex]
	}
	t.setState(riders, erasureRequested)
	return riders
}

func (t *riderTable) setState(riders []workload.Rider, state uint32) {
	for _, rider := range riders {
		t.states[rider/t.stride].Store(state)
	}
}

// countRecords returns the acknowledged records that name, or are linked to, one of riders.
func (t *riderTable) countRecords(riders []workload.Rider) (count int64) {
	isSelected := make([]bool, len(t.states))
	for _, rider := range riders {
		isSelected[rider/t.stride] = true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, signal := range record.Signals {
		count += t.tally.CountErased(signal, func(rider workload.Rider) bool { return t.isErasable(rider) && isSelected[rider/t.stride] })
	}
	return count
}

// subtractErasedRecords lowers the expected counts of report. The records of an erasure that was
// requested but not accepted become unknown. It requires that no other call is in progress.
func (t *riderTable) subtractErasedRecords(report *ServicesReport) {
	for _, signal := range record.Signals {
		requestedCount := t.tally.CountErased(signal, t.isRequested)
		unknownCount := requestedCount - t.tally.CountErased(signal, t.isAccepted)
		report.ExpectedCounts[signal.String()] -= requestedCount
		report.UnknownCounts[signal.String()] += unknownCount
		report.getSecond(report.End.Unix()).UnknownCount += unknownCount
	}
	for _, erasable := range t.erasableRecords {
		matches := func(isErased func(workload.Rider) bool) bool {
			return isErased(erasable.rider) || erasable.rider == workload.NoRider && t.tally.IsTraceErased(erasable.traceKey, isErased)
		}
		if period := report.Periods[erasable.periodStart]; period != nil && matches(t.isRequested) {
			period.ExpectedCounts[erasable.signal-record.Traces]--
			if !matches(t.isAccepted) {
				period.UnknownCounts[erasable.signal-record.Traces]++
			}
		}
	}
}
