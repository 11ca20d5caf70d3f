package partition

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/records/record"
)

const (
	// The Node.js exporter retries after 0.8 to 1.2 s.
	maxRepetitionInterval = 700 * time.Millisecond
	// A clock of seconds spreads equal lines over a second, and a Collector retries after 2.5 s at the earliest.
	maxCollectorRepetitionInterval = 1500 * time.Millisecond
	// emissionRetention exceeds the time for which a duplicate waits for the commit of the first batch.
	emissionRetention = 10 * time.Second
	// maxLiveRecordAge covers the delay and the clock error of a sender without a buffer.
	maxLiveRecordAge = time.Minute
	// maxQueuedRecordAge covers a gateway that was offline for six hours and drains its queue.
	maxQueuedRecordAge = 12 * time.Hour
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
	// ArrivalRetry is a request that has the ID of an equal one which got no success.
	ArrivalRetry
	// ArrivalReassigned is ArrivalRetry within maxRepetitionInterval of that request, whose line it must not repeat.
	ArrivalReassigned
	// ArrivalAfterFailure is a request that has a new ID, because an equal one has failed within unansweredRetention.
	ArrivalAfterFailure
)

func (k ArrivalKind) isRetry() bool { return k == ArrivalRetry || k == ArrivalReassigned }

// findRepetitionInterval returns the time within which a request equal to r, which has rows, is no retry.
// It is 0 unless rows are recent log lines of a logger with a clock of milliseconds or seconds.
func (r *AppendRequest) findRepetitionInterval(rows []record.Row, now time.Time) time.Duration {
	if !r.IDIsDerived || len(rows) == 0 {
		return 0
	}
	const resolution = uint64(time.Millisecond)
	eventTime := rows[0].Time
	if eventTime%resolution != 0 || slices.ContainsFunc(rows, func(row record.Row) bool {
		return row.Signal != record.Logs || row.Time != eventTime || int64(row.Duration)%int64(resolution) != 0
	}) {
		return 0
	}
	// Other senders than an SDK or a Collector use fixed times, and may retry at once.
	age := now.Sub(time.Unix(0, int64(eventTime))).Abs()
	if age > maxQueuedRecordAge || age > maxLiveRecordAge && !r.IsFromCollector && !bytes.Contains(rows[0].Resource, []byte("telemetry.sdk.language")) {
		return 0
	}
	if r.IsFromCollector && eventTime%uint64(time.Second) == 0 {
		return maxCollectorRepetitionInterval
	}
	return maxRepetitionInterval
}

// emission describes the last arrival of one ID as new records.
type emission struct {
	arrivedAt time.Time
	// receivedAt is AppendRequest.ReceivedAt.
	receivedAt time.Duration
	// expectsRetry is set from a stored ArrivalAbandoned until the next request whose sender waits.
	expectsRetry bool
	// lineNonce is AppendRequest.LineNonce.
	lineNonce uint64
	// retriedAt, under the ID of a payload, is when another line than its first last arrived after a failure.
	retriedAt time.Time
}

// hasOutstandingLines reports whether the payload of e has several lines, whose retries can reach any node at any time.
func (e emission) hasOutstandingLines() bool {
	return time.Since(e.retriedAt) <= unansweredRetention
}

// isOwnLine reports whether another attempt of the node of request, a duplicate, counts as the one that has stored its ID.
func (e emission) isOwnLine(request *AppendRequest) bool {
	if request.Arrival == ArrivalReassigned || request.Arrival == ArrivalAfterFailure {
		return true
	} else if e.lineNonce == 0 {
		return request.Arrival == ArrivalRetry
	}
	return e.lineNonce == request.LineNonce
}

// isNear reports whether request, which the leader got at arrivedAt, is too close to e for a retry.
// A stalled peer link delivers an attempt and its retry together, but they were received apart.
func (e emission) isNear(request *AppendRequest, arrivedAt time.Time, interval time.Duration) bool {
	return arrivedAt.Sub(e.arrivedAt) <= interval && (request.ReceivedAt-e.receivedAt).Abs() <= interval
}

func (e emission) extendTo(request *AppendRequest, arrivedAt time.Time) emission {
	if e.receivedAt = max(e.receivedAt, request.ReceivedAt); arrivedAt.After(e.arrivedAt) {
		e.arrivedAt = arrivedAt
	}
	return e
}

// recentEmissions lets a leader tell a repeated log line from a retry if they have one ID, as the equal lines
// that several nodes receive do: a logger repeats a line sooner than any exporter would retry.
type recentEmissions struct {
	mutex             sync.Mutex
	rotatedAt         time.Time
	current, previous map[Digest]emission
}

func (e *recentEmissions) findLocked(id Digest) emission {
	if time.Since(e.rotatedAt) >= emissionRetention {
		e.rotatedAt, e.current, e.previous = time.Now(), map[Digest]emission{}, e.current
		for payload, last := range e.previous {
			if !last.retriedAt.IsZero() && last.hasOutstandingLines() {
				e.current[payload] = last
			}
		}
	}
	if last, isFound := e.current[id]; isFound {
		return last
	}
	return e.previous[id]
}

// recordArrival reports whether request, if it is a duplicate, is other records with the same payload.
// interval is the result of findRepetitionInterval.
func (e *recentEmissions) recordArrival(request *AppendRequest, arrivedAt time.Time, interval time.Duration, isDuplicate bool) (isRepetition bool) {
	if interval == 0 {
		return false
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	last, lastOfPayload := e.findLocked(request.ID), e.findLocked(request.PayloadDigest)
	continuesBurst := request.Arrival == ArrivalRepeated || request.Arrival != ArrivalRetry && lastOfPayload.isNear(request, arrivedAt, interval)
	if request.Arrival == ArrivalAfterFailure || request.Arrival.isRetry() && request.ID != request.PayloadDigest {
		lastOfPayload.retriedAt = arrivedAt
		e.current[request.PayloadDigest] = lastOfPayload
	}
	switch {
	case !isDuplicate:
	case request.Arrival == ArrivalAbandoned:
		return false
	case last.expectsRetry:
		// After a pause, a node reads an attempt and its retry together.
		last.expectsRetry, last.lineNonce = false, request.LineNonce
		e.current[request.ID] = last
		return false
	case last.isOwnLine(request), !continuesBurst && !last.isNear(request, arrivedAt, interval) && !lastOfPayload.hasOutstandingLines():
		return false
	}
	if continuesBurst {
		e.current[request.PayloadDigest] = lastOfPayload.extendTo(request, arrivedAt)
	}
	last.expectsRetry, last.lineNonce = request.Arrival == ArrivalAbandoned, request.LineNonce
	e.current[request.ID] = last.extendTo(request, arrivedAt)
	return isDuplicate
}
