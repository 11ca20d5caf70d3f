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
type burst struct {
	// receivedAt is the time of the last new line, storedAt that of the last success for one, and failedAt that of the last other outcome.
	receivedAt, storedAt, failedAt time.Time
	inFlightCount                  int
	nextOrdinal                    uint32
	// unanswered holds the requests that got no success. Their senders will retry.
	unanswered []unansweredRequest
	// displacedCount is the number of requests that took an unanswered ordinal but may have been new lines.
	// As many later requests, which then are the retries, get new ordinals.
	displacedCount int
}

type unansweredRequest struct {
	ordinal    uint32
	receivedAt time.Time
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
	b, ordinal := t.assignOrdinal(request)
	receivedAt, isRetry := time.Now(), request.Arrival == ArrivalRetry || request.Arrival == ArrivalReassigned
	if ordinal > 0 && !isRetry && !request.canBeEmittedTwice(now) {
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
		case !response.Replayed || isRetry:
			b.storedAt = time.Now()
		case b.inFlightCount == 0:
			// It was no new line, so it starts no burst.
			b.receivedAt = time.Time{}
		}
	}
}

func (t *BurstTracker) assignOrdinal(request *AppendRequest) (b *burst, ordinal uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sweepLocked()
	if b = t.bursts[request.PayloadDigest]; b == nil {
		b = new(burst)
		t.bursts[request.PayloadDigest] = b
	}
	switch b.inFlightCount++; {
	case len(b.unanswered) > 0:
		if time.Since(b.receivedAt) <= maxRepetitionInterval {
			b.displacedCount++
			b.receivedAt = time.Now()
		}
		oldest := b.unanswered[0]
		if b.unanswered, request.Arrival = b.unanswered[1:], ArrivalRetry; time.Since(oldest.receivedAt) <= maxRepetitionInterval {
			request.Arrival = ArrivalReassigned
		}
		return b, oldest.ordinal
	case b.isActive():
	case b.displacedCount > 0:
		b.displacedCount--
	default:
		b.nextOrdinal = 0
	}
	if time.Since(b.storedAt) <= maxRepetitionInterval {
		request.Arrival = ArrivalRepeated
	}
	b.receivedAt = time.Now()
	b.nextOrdinal++
	return b, b.nextOrdinal - 1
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
		expectsRetry := len(b.unanswered)+b.displacedCount > 0 && !isFull && time.Since(b.failedAt) <= unansweredRetention
		return b.inFlightCount == 0 && !expectsRetry && !b.isActive()
	})
}

func (r *AppendRequest) canBeEmittedTwice(now time.Time) bool {
	inspected := inspectionPool.Get().(*inspection)
	defer inspected.release()
	return inspected.load(r) == nil && canBeEmittedTwice(inspected.batch.Rows, now)
}
