package workload

import (
	"slices"

	"github.com/torvik/tombline/internal/records/record"
)

type signalCounts [len(record.Signals)]int32

// Tally counts acknowledged records by the riders whose erasure removes them. Whatever
// the order of batches and erasures, a cluster must end up with all others, so the
// expected count is exact. It is not safe for concurrent use.
type Tally struct {
	isTracked func(Rider) bool
	named     map[Rider]signalCounts
	traces    map[uint64]traceTally
}

type traceTally struct {
	// namedRiders holds those of Trace.Riders whom an acknowledged record names.
	namedRiders [2]Rider
	unnamed     signalCounts
}

// NewTally returns a Tally of the riders that isTracked accepts. Its memory grows with their traces.
func NewTally(isTracked func(Rider) bool) *Tally {
	return &Tally{
		isTracked: func(rider Rider) bool { return rider != NoRider && isTracked(rider) },
		named:     map[Rider]signalCounts{}, traces: map[uint64]traceTally{},
	}
}

// AddBatch counts the records of batch, and returns the tracked riders whom no earlier batch named.
func (t *Tally) AddBatch(batch *Batch) (newRiders []Rider) {
	for index, rider := range batch.Riders {
		if t.isTracked(rider) {
			counts, isKnown := t.named[rider]
			counts[batch.Signal-record.Traces]++
			if t.named[rider] = counts; !isKnown {
				newRiders = append(newRiders, rider)
			}
		}
		trace := &batch.Traces[index]
		if !slices.ContainsFunc(trace.Riders[:], t.isTracked) {
			continue
		}
		tally, isKnown := t.traces[trace.Key]
		if !isKnown {
			tally.namedRiders = noRiders
		}
		if rider == NoRider {
			tally.unnamed[batch.Signal-record.Traces]++
		} else {
			tally.namedRiders[slices.Index(trace.Riders[:], rider)] = rider
		}
		t.traces[trace.Key] = tally
	}
	return newRiders
}

// CountNamed returns the number of records of signal that name the tracked rider.
func (t *Tally) CountNamed(signal record.Signal, rider Rider) int64 {
	return int64(t.named[rider][signal-record.Traces])
}

// CountErased returns the number of records of signal that name, or are linked to, a rider that isErased accepts.
func (t *Tally) CountErased(signal record.Signal, isErased func(Rider) bool) (count int64) {
	for rider, counts := range t.named {
		if isErased(rider) {
			count += int64(counts[signal-record.Traces])
		}
	}
	for key, trace := range t.traces {
		if t.IsTraceErased(key, isErased) {
			count += int64(trace.unnamed[signal-record.Traces])
		}
	}
	return count
}

// IsTraceErased reports whether a record of the trace with traceKey names a rider that isErased accepts.
func (t *Tally) IsTraceErased(traceKey uint64, isErased func(Rider) bool) bool {
	trace, found := t.traces[traceKey]
	return found && slices.ContainsFunc(trace.namedRiders[:], func(rider Rider) bool { return rider != NoRider && isErased(rider) })
}
