package partition

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/records/otlp"
)

const (
	// unansweredRetention covers the longest backoff of a Collector.
	unansweredRetention = time.Minute
	// Above maxBurstCount, a burst is not kept for its unanswered requests.
	maxBurstCount      = 100_000
	burstSweepInterval = time.Second
	// maxPolledRequestCount bounds the system calls of one request. The oldest requests time out first.
	maxPolledRequestCount = 32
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
	nextOrdinal, ordinalCount uint64
	// waiting holds the requests in flight whose senders were not seen to leave, oldest first.
	waiting []*lineRequest
	// unanswered holds the requests that got no success, or can get none. Their senders will retry.
	unanswered []*lineRequest
	// refusedNonces replaces all ordinals for a payload with an anonymous record.
	refusedNonces []uint64
	// wallTime is the time at which the age of the lines is measured. A failure fixes it until the burst ends.
	wallTime time.Time
}

// lineRequest is one attempt to store a line.
type lineRequest struct {
	ordinal, nonce uint64
	// repeatsBurst is set if ordinal is also that of a line in an earlier burst of several.
	repeatsBurst  bool
	receivedAt    time.Time
	hasSenderLeft func() bool
}

func (b *burst) expectsRetry() bool {
	return time.Since(b.failedAt) <= unansweredRetention
}

func (b *burst) isActive() bool {
	return min(time.Since(b.receivedAt), time.Since(b.storedAt)) <= maxRepetitionInterval
}

// isExpired holds early for a single line without a failure, so that its next request is a replay even if it is refused.
func (b *burst) isExpired(isTrackerFull bool) bool {
	isRetained := b.expectsRetry() || b.ordinalCount > 1 && time.Since(b.storedAt) <= unansweredRetention
	return b.inFlightCount == 0 && !b.isActive() && (isTrackerFull || !isRetained)
}

func (b *burst) updateWallTime(now time.Time) {
	if !b.expectsRetry() && (b.failedAt.IsZero() || !b.isActive()) {
		b.wallTime = now
	}
}

func (b *burst) recordFailure() { b.failedAt, b.nextOrdinal = time.Now(), b.ordinalCount }

// removeWaiting reports whether line was in b.waiting.
func (b *burst) removeWaiting(line *lineRequest) bool {
	index := slices.Index(b.waiting, line)
	if index >= 0 {
		b.waiting = slices.Delete(b.waiting, index, index+1)
	}
	return index >= 0
}

// failRequest offers the ordinal of line to the next request, once, unless another line has it too.
func (b *burst) failRequest(line *lineRequest) {
	b.recordFailure()
	if b.removeWaiting(line) && !line.repeatsBurst && !slices.ContainsFunc(b.unanswered, func(other *lineRequest) bool { return other.ordinal == line.ordinal }) {
		line.hasSenderLeft, b.unanswered = nil, append(b.unanswered, line)
	}
}

// BurstTracker lets a receiving node give equal log lines IDs of their own, and a retry the ID of a line that
// it has not acknowledged. Each line then has an idempotency record, which outlasts queues and elections.
type BurstTracker struct {
	mutex   sync.Mutex
	sweptAt time.Time
	bursts  map[Digest]*burst
	// burstsByBodyHash finds the burst of a request that is refused before it is decompressed.
	burstsByBodyHash map[uint64]*burst
}

// BeginRequest sets the ID, the Arrival and the LineNonce of request, a log request without an ingest ID. bodyHash
// identifies its body as received, or is 0, and now is the wall time. The caller must call endRequest with the
// response, or with nil if the sender gets no success. Until then, any goroutine may call hasSenderLeft.
func (t *BurstTracker) BeginRequest(request *AppendRequest, bodyHash uint64, now time.Time, hasSenderLeft func() bool) (endRequest func(*AppendResponse)) {
	if request.hasAnonymousRecord() {
		return t.beginAnonymousRequest(request, now, hasSenderLeft)
	}
	if hasSenderLeft() {
		request.Arrival = ArrivalAbandoned
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.findBurstLocked(&request.PayloadDigest, bodyHash, now).recordFailure()
		return func(*AppendResponse) {}
	}
	b, line, wallTime := t.assignOrdinal(request, bodyHash, now)
	isRetry := request.Arrival.isRetry()
	if line.ordinal > 0 && !isRetry && !request.canBeEmittedTwice(wallTime) {
		line.ordinal = 0
	}
	if request.LineNonce = line.nonce; line.ordinal > 0 {
		request.ID = deriveIDInSlot(request.PayloadDigest, "line %d", line.ordinal)
	}
	t.mutex.Lock()
	line.hasSenderLeft, b.waiting = hasSenderLeft, append(b.waiting, line)
	t.mutex.Unlock()
	return func(response *AppendResponse) {
		isAcknowledged := response != nil && !hasSenderLeft()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		switch b.inFlightCount--; {
		case !isAcknowledged || !b.removeWaiting(line):
			b.failRequest(line)
		case !response.Replayed || isRetry:
			b.storedAt = time.Now()
		case b.inFlightCount == 0:
			// It was no new line, so it starts no burst.
			b.receivedAt = time.Time{}
		}
	}
}

// beginAnonymousRequest gives request, whose payload identifies no batch, a new ID or that of an equal request that
// got an error. A sender that has left may never read answers, so its next request is no retry.
func (t *BurstTracker) beginAnonymousRequest(request *AppendRequest, now time.Time, hasSenderLeft func() bool) (endRequest func(*AppendResponse)) {
	payload, nonce := request.PayloadDigest, rand.Uint64()
	t.mutex.Lock()
	if b := t.bursts[payload]; b != nil && len(b.refusedNonces) > 0 && b.expectsRetry() {
		nonce, b.refusedNonces = b.refusedNonces[0], b.refusedNonces[1:]
	}
	t.mutex.Unlock()
	request.ID, request.IDIsDerived = deriveIDInSlot(payload, "arrival %d", nonce), false
	return func(response *AppendResponse) {
		if response != nil || hasSenderLeft() {
			return
		}
		t.mutex.Lock()
		defer t.mutex.Unlock()
		b := t.findBurstLocked(&payload, 0, now)
		b.refusedNonces = append(b.refusedNonces, nonce)
		b.recordFailure()
	}
}

// RecordRefusal replaces BeginRequest for a request that is refused earlier, and that its sender will retry.
func (t *BurstTracker) RecordRefusal(bodyHash uint64, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// An overload must not evict the bursts that have ordinals.
	if t.sweepLocked(); bodyHash != 0 && (len(t.burstsByBodyHash) < maxBurstCount/2 || t.burstsByBodyHash[bodyHash] != nil) {
		t.findBurstLocked(nil, bodyHash, now).recordFailure()
	}
}

// findBurstLocked returns the burst of payload, unless that is nil, or else that of bodyHash, or else a new one.
func (t *BurstTracker) findBurstLocked(payload *Digest, bodyHash uint64, now time.Time) *burst {
	t.sweepLocked()
	discardExpired := func(b *burst) *burst {
		if b == nil || b.isExpired(false) {
			return nil
		}
		return b
	}
	b := discardExpired(t.burstsByBodyHash[bodyHash])
	if payload != nil {
		b = cmp.Or(discardExpired(t.bursts[*payload]), b)
	}
	if b == nil {
		b = new(burst)
	}
	if payload != nil {
		t.bursts[*payload] = b
	}
	if bodyHash != 0 {
		t.burstsByBodyHash[bodyHash] = b
	}
	b.updateWallTime(now)
	return b
}

func (t *BurstTracker) assignOrdinal(request *AppendRequest, bodyHash uint64, now time.Time) (b *burst, line *lineRequest, wallTime time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	b = t.findBurstLocked(&request.PayloadDigest, bodyHash, now)
	for index := 0; len(b.unanswered) == 0 && index < min(len(b.waiting), maxPolledRequestCount); index++ {
		if b.waiting[index].hasSenderLeft() {
			b.failRequest(b.waiting[index])
		}
	}
	if !b.isActive() && !b.expectsRetry() {
		b.nextOrdinal, b.unanswered = 0, nil
	}
	b.inFlightCount++
	if b.receivedAt = time.Now(); len(b.unanswered) > 0 {
		oldest := b.unanswered[0]
		if b.unanswered, request.Arrival = b.unanswered[1:], ArrivalRetry; time.Since(oldest.receivedAt) <= maxRepetitionInterval {
			request.Arrival = ArrivalReassigned
		}
		return b, &lineRequest{ordinal: oldest.ordinal, nonce: oldest.nonce, receivedAt: b.receivedAt}, b.wallTime
	}
	if time.Since(b.storedAt) <= maxRepetitionInterval {
		request.Arrival = ArrivalRepeated
	}
	line = &lineRequest{ordinal: b.nextOrdinal, nonce: max(rand.Uint64(), 1), repeatsBurst: b.ordinalCount > max(b.nextOrdinal, 1), receivedAt: b.receivedAt}
	if line.ordinal > 0 && b.expectsRetry() {
		// Another node, or this one before a restart, may have stored the next ordinal for another line.
		line.ordinal, request.Arrival = line.nonce, ArrivalAfterFailure
	} else if b.expectsRetry() {
		request.Arrival = ArrivalRetry
	}
	b.nextOrdinal++
	b.ordinalCount = max(b.ordinalCount, b.nextOrdinal)
	return b, line, b.wallTime
}

func (t *BurstTracker) sweepLocked() {
	if time.Since(t.sweptAt) < burstSweepInterval {
		return
	}
	if t.sweptAt = time.Now(); t.bursts == nil {
		t.bursts, t.burstsByBodyHash = map[Digest]*burst{}, map[uint64]*burst{}
	}
	deleteExpiredBursts(t.bursts)
	deleteExpiredBursts(t.burstsByBodyHash)
}

func deleteExpiredBursts[Key comparable](bursts map[Key]*burst) {
	isFull := len(bursts) > maxBurstCount
	maps.DeleteFunc(bursts, func(_ Key, b *burst) bool { return b.isExpired(isFull) })
}

func (r *AppendRequest) canBeEmittedTwice(now time.Time) bool {
	inspected := inspectionPool.Get().(*inspection)
	defer inspected.release()
	return inspected.load(r) == nil && r.findRepetitionInterval(inspected.batch.Rows, now) > 0
}

func (r *AppendRequest) hasAnonymousRecord() bool {
	if !otlp.HasLogWithoutTime(r.Body) {
		return false
	}
	inspected := inspectionPool.Get().(*inspection)
	defer inspected.release()
	return inspected.load(r) == nil && inspected.parsed.HasAnonymousRecord
}
