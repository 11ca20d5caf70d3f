package partition

import (
	"maps"
	"sync"
	"time"
)

const (
	// unansweredRetention covers the longest backoff of a Collector.
	unansweredRetention = time.Minute
	// Above maxBurstCount, a burst is not kept for its unanswered requests.
	maxBurstCount      = 100_000
	burstSweepInterval = time.Second
)

// burst describes the recent log requests with one payload and no ingest ID. Each line among them has an ordinal.
//
// Invariant: while isActive or expectsRetry holds, a request gets the ordinal of an unanswered request or a new one, so
// no two successes share an ordinal. The node cannot tell a retry from a new line, and hence cannot count the outstanding
// retries: only unansweredRetention closes a burst with a failure.
type burst struct {
	// receivedAt is the time of the last request that was no replay, storedAt that of the last success for one,
	// and failedAt that of the last other outcome.
	receivedAt, storedAt, failedAt time.Time
	inFlightCount                  int
	// ordinalCount is the maximum that nextOrdinal has had.
	nextOrdinal, ordinalCount uint32
	// unanswered holds the requests that got no success. Their senders will retry.
	unanswered []unansweredRequest
	// wallTime is the time at which the age of the lines is measured. A failure fixes it until the burst ends.
	wallTime time.Time
}

type unansweredRequest struct {
	ordinal    uint32
	receivedAt time.Time
}

func (b *burst) expectsRetry() bool {
	return time.Since(b.failedAt) <= unansweredRetention
}

func (b *burst) isActive() bool {
	return min(time.Since(b.receivedAt), time.Since(b.storedAt)) <= maxRepetitionInterval
}

// BurstTracker lets a receiving node give equal log lines IDs of their own, and a retry the ID of a line that
// it has not acknowledged. Each line then has an idempotency record, which outlasts queues and elections.
type BurstTracker struct {
	mutex   sync.Mutex
	sweptAt time.Time
	bursts  map[Digest]*burst
}

// BeginRequest sets the ID and the Arrival of request, a log request without an ingest ID whose sender waits. now is the
// wall time. The caller must call endRequest with the response, or with nil if the sender gets no success.
func (t *BurstTracker) BeginRequest(request *AppendRequest, now time.Time) (endRequest func(*AppendResponse)) {
	b, ordinal, wallTime := t.assignOrdinal(request, now)
	receivedAt, isRetry := time.Now(), request.Arrival == ArrivalRetry || request.Arrival == ArrivalReassigned
	if ordinal > 0 && !isRetry && !request.canBeEmittedTwice(wallTime) {
		ordinal = 0
	}
	if ordinal > 0 {
		request.ID = deriveIDInSlot(request.PayloadDigest, "line %d", ordinal)
	}
	return func(response *AppendResponse) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		switch b.inFlightCount--; {
		case response == nil:
			b.failedAt, b.unanswered = time.Now(), append(b.unanswered, unansweredRequest{ordinal, receivedAt})
			b.nextOrdinal = b.ordinalCount
		case !response.Replayed || isRetry:
			b.storedAt = time.Now()
		case b.inFlightCount == 0:
			// It was no new line, so it starts no burst.
			b.receivedAt = time.Time{}
		}
	}
}

func (t *BurstTracker) assignOrdinal(request *AppendRequest, now time.Time) (b *burst, ordinal uint32, wallTime time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sweepLocked()
	if b = t.bursts[request.PayloadDigest]; b == nil {
		b = new(burst)
		t.bursts[request.PayloadDigest] = b
	}
	if !b.expectsRetry() && (b.failedAt.IsZero() || !b.isActive()) {
		b.wallTime = now
	}
	switch b.inFlightCount++; {
	case len(b.unanswered) > 0:
		b.receivedAt = time.Now()
		oldest := b.unanswered[0]
		if b.unanswered, request.Arrival = b.unanswered[1:], ArrivalRetry; time.Since(oldest.receivedAt) <= maxRepetitionInterval {
			request.Arrival = ArrivalReassigned
		}
		return b, oldest.ordinal, b.wallTime
	case !b.isActive() && !b.expectsRetry():
		b.nextOrdinal = 0
	}
	if time.Since(b.storedAt) <= maxRepetitionInterval {
		request.Arrival = ArrivalRepeated
	}
	b.receivedAt = time.Now()
	b.nextOrdinal++
	b.ordinalCount = max(b.ordinalCount, b.nextOrdinal)
	return b, b.nextOrdinal - 1, b.wallTime
}

func (t *BurstTracker) sweepLocked() {
	if time.Since(t.sweptAt) < burstSweepInterval {
		return
	}
	if t.sweptAt = time.Now(); t.bursts == nil {
		t.bursts = map[Digest]*burst{}
	}
	isFull := len(t.bursts) > maxBurstCount
	maps.DeleteFunc(t.bursts, func(_ Digest, b *burst) bool {
		return b.inFlightCount == 0 && (isFull || !b.expectsRetry()) && !b.isActive()
	})
}

func (r *AppendRequest) canBeEmittedTwice(now time.Time) bool {
	inspected := inspectionPool.Get().(*inspection)
	defer inspected.release()
	return inspected.load(r) == nil && canBeEmittedTwice(inspected.batch.Rows, now)
}
