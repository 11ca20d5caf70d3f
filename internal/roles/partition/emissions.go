package partition

import (
	"sync"
	"time"
)

const (
	// The Node.js exporter retries after 0.8 to 1.2 s.
	maxRepetitionInterval = 700 * time.Millisecond
	// emissionRetention exceeds the time for which a duplicate waits for the commit of the first batch.
	emissionRetention = 10 * time.Second
)

// ArrivalKind is what the node that has received a log request without an ingest ID knows about it.
type ArrivalKind uint8

// The values of ArrivalKind.
const (
	ArrivalOrdinary ArrivalKind = iota
	// ArrivalAbandoned is a request whose sender no longer waits for the answer, so it will send it again.
	ArrivalAbandoned
	// ArrivalRepeated is a request that was received within maxRepetitionInterval after an equal one was stored and answered.
	ArrivalRepeated
)

// emission describes the last arrivals of one payload as new records.
type emission struct {
	arrivedAt time.Time
	// expectsRetry is set from a stored ArrivalAbandoned until the next request whose sender waits.
	expectsRetry bool
}

// RecentEmissions tells a repeated log line from a retry: a logger repeats a line sooner than any exporter
// would retry. A leader has one for all its senders, and a receiving node one that outlasts elections and queues.
type RecentEmissions struct {
	mutex             sync.Mutex
	rotatedAt         time.Time
	current, previous map[Digest]emission
}

func (e *RecentEmissions) findLocked(id Digest, retention time.Duration) emission {
	if time.Since(e.rotatedAt) >= retention {
		e.rotatedAt, e.current, e.previous = time.Now(), map[Digest]emission{}, e.current
	}
	if last, isFound := e.current[id]; isFound {
		return last
	}
	return e.previous[id]
}

// recordArrival reports to a leader whether request, if it is a duplicate, is other records with the same payload.
func (e *RecentEmissions) recordArrival(request *AppendRequest, arrivedAt time.Time, isDuplicate bool) (isRepetition bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	last := e.findLocked(request.ID, emissionRetention)
	switch {
	case isDuplicate && last.expectsRetry && request.Arrival != ArrivalAbandoned:
		// After a pause, a node reads an attempt and its retry together.
		last.expectsRetry = false
		e.current[request.ID] = last
		return false
	case !isDuplicate || request.Arrival == ArrivalRepeated:
	case request.Arrival == ArrivalAbandoned || arrivedAt.Sub(last.arrivedAt) > maxRepetitionInterval:
		return false
	}
	last.expectsRetry = request.Arrival == ArrivalAbandoned
	if arrivedAt.After(last.arrivedAt) {
		last.arrivedAt = arrivedAt
	}
	e.current[request.ID] = last
	return isDuplicate
}

// RecordStored tells a receiving node that a request with the payload id has just been stored, while its sender was waiting.
func (e *RecentEmissions) RecordStored(id Digest) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.findLocked(id, maxRepetitionInterval)
	e.current[id] = emission{arrivedAt: time.Now()}
}

// WasJustStored reports whether RecordStored was called for id within maxRepetitionInterval.
func (e *RecentEmissions) WasJustStored(id Digest) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return time.Since(e.findLocked(id, maxRepetitionInterval).arrivedAt) <= maxRepetitionInterval
}
