package partition

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/segment/build"
)

const (
	// A batch above largeBatchBytes exists in several copies on its way into a segment.
	// A node inspects one such batch at a time, and builds one segment with any at a time.
	largeBatchBytes = 16 << 20
	// maxLargeBatchUnbuiltBytes is maxHostUnbuiltBytes less the room for those copies.
	maxLargeBatchUnbuiltBytes = 192 << 20
	// A commit is slow if it takes commitAllowance longer than the commit delay.
	commitAllowance = 20 * time.Millisecond
)

// errStaleFilter means that an erasure entry overtook a batch.
var errStaleFilter = errors.New("batch was filtered at an older stamp than the log")

// errStaleAdmission means that the partition became overloaded after it had admitted a batch with large shared values.
var errStaleAdmission = errors.New("batch was admitted before the partition became overloaded")

// appendBatch stores the batch of request once, and answers when two disks hold it (I1).
func (r *replica) appendBatch(ctx context.Context, request *AppendRequest) (*AppendResponse, error) {
	var pending pendingAppend
	arrivedAt := time.Now()
	defer r.host.checkCommitLatency(arrivedAt)
	if err := r.startAppend(ctx, request, arrivedAt, &pending); err != nil {
		return nil, err
	}
	response, err := r.finishAppend(ctx, &pending)
	if err != nil {
		return nil, err
	}
	return &response, nil
}

// checkCommitLatency slows the background work of the node if the batches of arrivedAt are answered late.
func (h *Host) checkCommitLatency(arrivedAt time.Time) {
	if time.Since(arrivedAt) > h.Raft.GetMaxCommitDelay()+commitAllowance {
		h.Stores.NoteSlowCommit()
	}
}

// pendingAppend is a batch between startAppend and finishAppend.
type pendingAppend struct {
	// proposed is nil for a duplicate, whose answer is complete.
	proposed *proposal
	outcome  idempotency.Record
	signal   record.Signal
	rowCount int
	// markers is AppendResponse.PendingMarkers, and erasedLinks AppendResponse.ErasedLinks.
	markers, erasedLinks string
	// hasLargeSlot is set while the batch holds Host.largeAppendSlot.
	hasLargeSlot bool
	// reservedBytes of Host.forwardedBudget cover the rows that wait in the builder.
	reservedBytes int64
}

// startAppend proposes the batch of request unless it is a duplicate. It fills pending,
// with which the caller must call finishAppend unless it fails.
func (r *replica) startAppend(ctx context.Context, request *AppendRequest, arrivedAt time.Time, pending *pendingAppend) (err error) {
	// The seed of a recovery commits on its own disk until a second replica has joined.
	if r.recoveryCount > 0 {
		if raftStatus := r.group.Status(); raftStatus.IsLeader && len(raftStatus.Voters) < 2 {
			return status.Errorf(status.Unavailable, "partition %d is being recovered and has one log replica, expected at least 2", r.partition)
		}
	}
	l, first, isDuplicate, err := r.claimID(ctx, request.ID)
	if err != nil {
		return err
	}
	pending.outcome, pending.signal = first, request.Signal
	isClaimed := !isDuplicate
	defer func() {
		if isClaimed {
			r.mutex.Lock()
			l.releaseClaim(request.ID)
			r.mutex.Unlock()
		}
	}()
	if request.IsLookup {
		if !isDuplicate {
			return status.Errorf(status.NotFound, "the ingest ID is unused")
		}
		return checkPayload(request, &first)
	}
	var inflated *inflatedRequest
	if request.Gzip != nil && request.Body == nil {
		// A batch that waits for its partition must not hold memory that other partitions need.
		if !isDuplicate {
			if err := r.waitForAdmission(ctx, l, request, arrivedAt); err != nil {
				return err
			}
		}
		inflated = &inflatedRequest{AppendRequest: *request}
		if inflated.reservedBytes, err = r.reserveAsLeader(ctx, request); err != nil {
			return err
		}
		defer func() { pending.reservedBytes = r.host.releaseRequest(inflated, err == nil) }()
		request = &inflated.AppendRequest
	}
	if !isDuplicate {
		if err := r.waitForAdmission(ctx, l, request, arrivedAt); err != nil {
			return err
		}
	}
	defer func() {
		if err != nil && pending.hasLargeSlot {
			pending.hasLargeSlot = false
			r.host.largeAppendSlot.Release(1)
		}
	}()
	if request.getBodyBytes() > largeBatchBytes {
		if err := r.acquireLargeSlot(request.getBodyBytes(), pending); err != nil {
			return err
		}
	}

	inspected := inspectionPool.Get().(*inspection)
	// The next request finds these buffers in the CPU cache.
	defer inspected.release()
	err = r.runDecoder(ctx, request, func() error {
		if inflated != nil {
			if err := r.host.inflateRequest(inflated); err != nil {
				return err
			}
		}
		if isDuplicate {
			if err := checkPayload(request, &first); err != nil {
				return err
			}
		}
		return inspected.load(request)
	})
	if err != nil {
		return err
	}
	inspected.probeLimit, inspected.isResent = getUsualProbeLimit(request.getBodyBytes()), request.isResent()
	if inspected.isRepetition = request.IDIsDerived && mayBeEmittedTwice(inspected.batch.Rows); inspected.isRepetition {
		// Equal requests must not wait for this commit. An earlier release may have left a record of the payload.
		if isClaimed {
			r.mutex.Lock()
			l.releaseClaim(request.ID)
			r.mutex.Unlock()
			isClaimed = false
		}
		if err := r.waitForAdmission(ctx, l, request, arrivedAt); err != nil {
			return err
		}
	} else if isDuplicate {
		pending.markers, err = r.countDuplicate(ctx, l, inspected, pending)
		pending.erasedLinks = inspected.encodeErasedLinks()
		return err
	}

	var proposed *proposal
	for proposed == nil {
		if inspected.isModified {
			inspected.reset()
			if err := inspected.load(request); err != nil {
				return err
			}
		}
		if err := r.filterWithinMemory(ctx, l, inspected, pending); err != nil {
			return err
		}
		if inspected.tokenCount > subject.MaxInheritedTokenCount {
			return status.Errorf(status.TooLarge, "the records inherit more than %d distinctive values from their resources and scopes; send smaller batches", subject.MaxInheritedTokenCount)
		}
		if pending.markers, err = inspected.encodePendingMarkers(); err != nil {
			return err
		}
		if proposed, err = r.proposeBatch(l, request, inspected, &pending.outcome); errors.Is(err, errStaleAdmission) {
			err = r.waitForAdmission(ctx, l, request, arrivedAt)
		}
		if err != nil && !errors.Is(err, errStaleFilter) {
			return err
		}
	}
	isClaimed = false // The proposal releases the claim, even if this call ends first.
	pending.proposed, pending.rowCount, pending.erasedLinks = proposed, len(inspected.batch.Rows), inspected.encodeErasedLinks()
	// The build decodes an entry that is not added here, and reports its error.
	if proposed.rows != nil && inspected.fillLinkRows(inspected.view.Digester(), pending.outcome.ArrivalSeconds, inspected.droppedLinks) == nil {
		proposed.rows.addBatch(r.host.Stores.GetPool(), proposed, &inspected.linkedBatch)
	}
	return nil
}

// acquireLargeSlot gives pending, which expands to sizeBytes, the slot for a large batch unless it has it.
func (r *replica) acquireLargeSlot(sizeBytes int, pending *pendingAppend) error {
	if !pending.hasLargeSlot && (r.host.unbuiltBytes.Load()+2*int64(sizeBytes) > maxLargeBatchUnbuiltBytes || platform.IsMemoryLow() || !r.host.largeAppendSlot.TryAcquire(1)) {
		return status.Errorf(status.Unavailable, "the leader of partition %d has no memory for a batch that expands to more than %d bytes now", r.partition, largeBatchBytes)
	}
	pending.hasLargeSlot = true
	return nil
}

// filterWithinMemory is filterAtLogStamp, which it repeats with the slot for a large batch if inspected exceeds its usual probe limit.
func (r *replica) filterWithinMemory(ctx context.Context, l *leadership, inspected *inspection, pending *pendingAppend) error {
	err := r.filterAtLogStamp(ctx, l, inspected)
	if !status.Is(err, status.TooLarge) || inspected.probeLimit == subject.MaxProbeCount {
		return err
	}
	if err := r.acquireLargeSlot(largeBatchBytes, pending); err != nil {
		return err
	}
	inspected.probeLimit = subject.MaxProbeCount
	return r.filterAtLogStamp(ctx, l, inspected)
}

// checkPayload fails unless request has the payload of first, the record of its ID.
func checkPayload(request *AppendRequest, first *idempotency.Record) error {
	if first.PayloadDigest != request.PayloadDigest {
		return status.Errorf(status.Conflict, "the ingest ID was already used for another payload")
	}
	return nil
}

// finishAppend returns the answer of pending once two disks hold its batch.
func (r *replica) finishAppend(ctx context.Context, pending *pendingAppend) (AppendResponse, error) {
	if pending.reservedBytes > 0 {
		defer r.host.forwardedBudget.Release(pending.reservedBytes)
	}
	if pending.hasLargeSlot {
		defer r.host.largeAppendSlot.Release(1)
	}
	outcome := &pending.outcome
	response := AppendResponse{
		Partition: outcome.Partition, Offset: outcome.Offset, Replayed: pending.proposed == nil, PendingMarkers: pending.markers, ErasedLinks: pending.erasedLinks,
		ErasedCount: outcome.ErasedCount, MalformedCount: outcome.MalformedCount, MalformedCause: outcome.MalformedCause,
	}
	if response.Replayed {
		err := r.describePartialLosses(ctx, outcome, &response)
		return response, err
	}
	if err := r.waitForProposal(ctx, pending.proposed); err != nil {
		return AppendResponse{}, newUnknownOutcomeError(err)
	}
	r.host.metrics.countBatch(pending.signal, pending.rowCount, int(outcome.ErasedCount), int(outcome.MalformedCount))
	response.Partition, response.Offset, response.StoredCount = r.partition, pending.proposed.offset, uint32(pending.rowCount)
	return response, nil
}

// newUnknownOutcomeError reports an entry that may still commit, unless it was discarded. Only the client
// may send the batch again: if the router did, one arrival would count its drops
// twice, be answered as a replay of itself, or without an idempotency record be stored twice.
func newUnknownOutcomeError(err error) error {
	if discarded, isDiscarded := errors.AsType[discardedError](err); isDiscarded {
		return discarded.error
	}
	return status.Errorf(status.Unavailable, "the outcome of the batch is unknown: %v", err)
}

func (r *replica) newClosedSlotError(id Digest) error {
	return status.Errorf(status.OutOfRange, "slot %d is not open in partition %d", idempotency.GetSlot(id), r.partition)
}

// claimID returns the idempotency record of id. If there is none, the caller
// holds the claim on id and must release it. It waits for an attempt in flight.
func (r *replica) claimID(ctx context.Context, id Digest) (l *leadership, first idempotency.Record, found bool, err error) {
	r.mutex.Lock()
	for {
		if l = r.leadership; l == nil {
			r.mutex.Unlock()
			return nil, first, false, r.newNotLeaderError()
		}
		released, isInFlight := l.claims[id]
		if !isInFlight {
			break
		}
		if released == nil {
			released = make(chan struct{})
			l.claims[id] = released
		}
		r.mutex.Unlock()
		select {
		case <-released:
		case <-ctx.Done():
			return nil, first, false, status.Errorf(status.Unavailable, "an earlier attempt with this ingest ID is still in progress")
		}
		r.mutex.Lock()
	}
	if err := r.checkTailsImportedLocked(); err != nil {
		r.mutex.Unlock()
		return nil, first, false, err
	}
	// The applied set, too: until a range is open, its records may not all be imported.
	if slot := idempotency.GetSlot(id); !l.openSlots.contains(slot) || !r.state.OpenSlots.contains(slot) {
		r.mutex.Unlock()
		return nil, first, false, r.newClosedSlotError(id)
	}
	number, isUnwritten := l.unwrittenByID[id]
	if isUnwritten {
		if first = r.unwrittenRecords[number-r.releasedRecordCount].Record; !r.mayBeLost(&first) {
			r.mutex.Unlock()
			return l, first, true, nil
		}
	}
	if !r.isTableCompleteLocked() {
		r.mutex.Unlock()
		return nil, first, false, errTableIncomplete
	}
	l.claims[id] = nil
	r.mutex.Unlock()

	// A record leaves unwrittenByID only after the table has it, and the claim keeps new ones out.
	stored, isStored, err := r.table.Find(ctx, id)
	if found = isStored && !r.mayBeLost(&stored); found || !isUnwritten {
		first = stored
	}
	if !found && err == nil && (isStored || isUnwritten) {
		found, err = r.isKeptByOrigin(ctx, &first)
	}
	if found || err != nil {
		r.mutex.Lock()
		l.releaseClaim(id)
		r.mutex.Unlock()
	}
	return l, first, found, err
}

// mayBeLost reports whether a retry must store the batch of outcome again: a recovery has given it
// up, or it is from the end of a recovered log, whose offsets storage may have consumed from another log.
func (r *replica) mayBeLost(outcome *idempotency.Record) bool {
	origin := r.host.View.Map().FindPartition(outcome.Partition)
	if origin == nil {
		return false
	}
	if outcome.Offset == revokedOffset || slices.ContainsFunc(origin.LostBatches, func(lost cluster.OffsetRange) bool { return lost.Contains(outcome.Offset) }) {
		return true
	}
	for index, kept := range origin.MayBeLostAfter {
		// An imported record may be from a lost log instead of the seed.
		isFromSeed := slices.ContainsFunc(origin.KeptTails, func(tail cluster.KeptTail) bool {
			return tail.Index == index && (outcome.Partition == r.partition || slotSet(tail.Slots).contains(idempotency.GetSlot(outcome.ID)))
		})
		isStored := slices.ContainsFunc(origin.StoredTails, func(tail cluster.OffsetRange) bool { return tail.After == kept && tail.Contains(outcome.Offset) })
		if uint64(index) >= partitionrpc.GetRecoveryCount(outcome.Offset) && outcome.Offset > kept && !isFromSeed && !isStored {
			return true
		}
	}
	return false
}

// filterAtLogStamp filters inspected against at least the tombstones that the log holds.
func (r *replica) filterAtLogStamp(ctx context.Context, l *leadership, inspected *inspection) (err error) {
	r.mutex.Lock()
	requiredSequence := l.erased.Sequence
	r.mutex.Unlock()
	view := r.host.Tombstones.View()
	if view.Stamp().Sequence < requiredSequence {
		if view, err = r.host.Tombstones.WaitFor(ctx, requiredSequence); err != nil {
			return err
		}
	}
	err = inspected.filter(view, time.Duration(r.getArrivalSeconds())*time.Second)
	if len(inspected.drops) > 0 {
		seconds := uint64(max(r.host.env.Now().Unix(), 0))
		for index := range inspected.drops {
			inspected.drops[index].seconds = seconds
		}
	}
	return err
}

func (r *replica) getArrivalSeconds() uint64 { return uint64(max(r.host.Clock.Now().Unix(), 0)) }

// proposeBatch fills answer and proposes the entry of inspected. The proposal takes over the claim.
func (r *replica) proposeBatch(l *leadership, request *AppendRequest, inspected *inspection, outcome *idempotency.Record) (*proposal, error) {
	*outcome = idempotency.Record{
		ID: request.ID, PayloadDigest: request.PayloadDigest, ArrivalSeconds: r.getArrivalSeconds(),
		ErasedCount: uint32(inspected.erasedCount), MalformedCount: uint32(inspected.parsed.RejectedCount), MalformedCause: inspected.parsed.RejectedCause,
	}
	if err := restoreAnswer(outcome, request); err != nil {
		return nil, err
	}
	data := inspected.encodeEntry(request, outcome)
	largeValueBytes := build.MeasureLargeValues(inspected.batch.Rows)

	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !inspected.view.Stamp().Covers(l.erased) {
		return nil, errStaleFilter
	}
	if !l.openSlots.contains(idempotency.GetSlot(request.ID)) {
		return nil, r.newClosedSlotError(request.ID)
	}
	// No memory budget limits how many such batches pass the admission together.
	if largeValueBytes > 0 && r.isOverloadedLocked(l) {
		return nil, errStaleAdmission
	}
	if outcome.Offset != 0 && len(inspected.batch.Rows) > 0 {
		if _, err := r.proposeLocked(l, encodePositionEntry(outcome)); err != nil {
			return nil, err
		}
	}
	proposed, err := r.proposeLocked(l, data)
	if err != nil {
		return nil, err
	}
	if !inspected.isRepetition {
		proposed.claim = &outcome.ID
	}
	l.startRangeIfEmpty(r.host.CutInterval)
	if inspected.hasContent() {
		proposed.hasUnlistedTraces.Store(true)
		// Link rows follow the rules of the log, as loggedBatch.decode derives them.
		if inspected.view.Stamp().Rules == l.erased.Rules {
			proposed.rows = l.uncutRows
		}
		l.uncutRowCount += max(len(inspected.batch.Rows), 1)
	}
	l.uncutBodyBytes += request.getBodyBytes() + largeValueBytes
	if l.uncutRowCount >= maxRangeRowCount || l.uncutBodyBytes >= maxRangeBodyBytes {
		l.mustCut = true
		l.wakeUp()
	}
	return proposed, nil
}

// startRangeIfEmpty sets the time of the next cut before the first row after a cut.
func (l *leadership) startRangeIfEmpty(meanCutInterval time.Duration) {
	if l.uncutRowCount == 0 {
		l.firstUncutAt, l.cutInterval = time.Now(), drawCutInterval(meanCutInterval, l.cutAt)
	}
}

// countDuplicate commits the drops of a repeated arrival, and returns their pending markers. It logs
// those too, because the first arrival may precede the erasure by more than the link horizon.
func (r *replica) countDuplicate(ctx context.Context, l *leadership, inspected *inspection, pending *pendingAppend) (markers string, err error) {
	inspected.isDuplicate = true
	if err = r.filterWithinMemory(ctx, l, inspected, pending); status.Is(err, status.TooLarge) {
		err = inspected.filterInParts(func(part *inspection) error { return r.filterAtLogStamp(ctx, l, part) })
	}
	if err != nil {
		return "", err
	}
	if markers, err = inspected.encodePendingMarkers(); err != nil {
		return "", err
	}
	drops := inspected.drops
	if inspected.isResent {
		drops = nil // Each holder resends the one arrival.
	}
	if markers != "" {
		err = r.commit(ctx, l, encodeMarkersEntry(drops, markers, r.getArrivalSeconds()), func() {
			l.startRangeIfEmpty(r.host.CutInterval)
			l.uncutRowCount++
		})
	} else if len(drops) > 0 {
		err = r.commit(ctx, l, encodeDropsEntry(drops), nil)
	}
	if err != nil {
		return "", newUnknownOutcomeError(err)
	}
	r.host.metrics.countDuplicate(inspected.erasedCount)
	return markers, nil
}
