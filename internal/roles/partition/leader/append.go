package leader

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/roles/partition/batches"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/recovery"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/segment/build"
)

// maxLargeBatchUnbuiltBytes is the limit on the unbuilt bytes of a node, less the memory for the copies of a large batch.
const maxLargeBatchUnbuiltBytes = 192 << 20

var errOtherPayload = status.Errorf(status.Conflict, "the ingest ID was already used for another payload")

// appendAttempt is one arrival of a batch at its leader.
type appendAttempt struct {
	leader  *Leader
	request *protocol.AppendRequest
	// resend, unless nil, is the ResendRequest that request is a part of.
	resend    *protocol.ResendRequest
	arrivedAt time.Time

	// record is the idempotency record of the first arrival, or of this one once it is proposed.
	record                 idempotency.Record
	isDuplicate, isClaimed bool
	// isAdmitted is cleared by a wait or an overload, after which the admission is repeated.
	isAdmitted bool
	// inflated, unless nil, holds request, which has arrived with only its Gzip.
	inflated *inflatedRequest
	// hasCore is set while the attempt holds one of Node.cores.
	hasCore bool
	// hasLargeLock is set while the attempt holds Node.largeAppendLock.
	hasLargeLock bool
	// reservedBytes of Node.forwardedBudget cover the rows that wait in the builder.
	reservedBytes int64

	// proposed stays nil for a duplicate.
	proposed *proposal
	// rowCount of the recordCount records of the request are stored.
	rowCount, recordCount int
	// These are the fields of protocol.AppendResponse.
	pendingMarkers, erasedLinks string
}

func (a *appendAttempt) claimID(ctx context.Context) (err error) {
	a.record, a.isDuplicate, err = a.leader.claimID(ctx, a.request.ID)
	a.isClaimed = err == nil && !a.isDuplicate
	return err
}

// start proposes the batch or its binding, unless it is a duplicate. The caller must call finish unless start fails.
func (a *appendAttempt) start(ctx context.Context) (err error) {
	switch err := a.claimID(ctx); {
	case err != nil:
		return err
	case a.record.IsBinding():
		return a.renewBindingIfOld()
	case a.isUnused() && a.leader.mustDivert(a.request):
		return a.proposeBinding(a.request.Target.Slot)
	}
	if err = a.reserveMemory(ctx); err == nil {
		decoded := batches.AcquireDecoded()
		err = a.processRows(ctx, decoded)
		decoded.Release()
	}
	a.releaseClaim()
	if a.inflated != nil {
		a.reservedBytes = a.leader.node.releaseRequest(a.inflated, err == nil)
	}
	if err != nil {
		a.releaseMemory()
	}
	return err
}

// finish returns the response once two disks hold the batch.
func (a *appendAttempt) finish(ctx context.Context) (response protocol.AppendResponse, err error) {
	defer a.releaseMemory()
	if a.record.IsBinding() {
		return a.finishBinding(ctx)
	}
	l := a.leader
	if a.proposed == nil {
		response, err = l.replayResponse(ctx, &a.record)
	} else if err = convertCommitError(l.waitForProposal(ctx, a.proposed)); err == nil {
		l.node.metrics.countBatch(a.request.Signal, a.rowCount, &a.record)
		response = newResponse(&a.record)
		response.Partition, response.Offset, response.StoredCount = l.log.Partition, a.proposed.Offset, uint32(a.rowCount)
	}
	response.RecordCount, response.PendingMarkers, response.ErasedLinks = uint32(a.recordCount), a.pendingMarkers, a.erasedLinks
	if a.pendingMarkers != "" && l.node.Witnesses != nil {
		response.WitnessedSequence = l.node.Witnesses.GetWitnessedSequence(l.log.Partition)
	}
	return response, err
}

// ensureAdmitted is the only caller of waitForAdmission. A duplicate needs no admission.
func (a *appendAttempt) ensureAdmitted(ctx context.Context) error {
	if a.isAdmitted || a.isDuplicate {
		return nil
	}
	a.isAdmitted = true
	a.releaseCore()
	return a.leader.waitForAdmission(ctx, a.request, a.resend, a.arrivedAt)
}

// reserveMemory takes what the decoding needs. A batch that waits for its partition must not hold memory that other partitions need.
func (a *appendAttempt) reserveMemory(ctx context.Context) error {
	if a.request.Gzip != nil && a.request.Body == nil {
		if err := a.ensureAdmitted(ctx); err != nil {
			return err
		}
		reservedBytes, err := a.leader.reserveAsLeader(ctx, a.request)
		if err != nil {
			return err
		}
		a.inflated = &inflatedRequest{AppendRequest: *a.request, reservedBytes: reservedBytes}
		a.request, a.isAdmitted = &a.inflated.AppendRequest, false
	}
	if err := a.ensureAdmitted(ctx); err != nil || a.request.GetBodyBytes() <= logentry.LargeBatchBytes {
		return err
	}
	return a.acquireLargeLock(ctx, a.request.GetBodyBytes())
}

// acquireLargeLock takes the lock for a large batch that expands to sizeBytes, unless a has it.
func (a *appendAttempt) acquireLargeLock(ctx context.Context, sizeBytes int) error {
	n := a.leader.node
	if !a.hasLargeLock && (n.Limits.GetUnbuiltBytes()+2*int64(sizeBytes) > maxLargeBatchUnbuiltBytes || platform.IsMemoryLow() ||
		!takeLargeLock(ctx, n.largeAppendLock, a.request.CallerHash, a.request.GetBodyBytes(), a.releaseCore)) {
		return status.Errorf(status.Unavailable, "the leader of partition %d has no memory for a batch that expands to more than %d bytes now",
			a.leader.log.Partition, logentry.LargeBatchBytes)
	}
	a.hasLargeLock = true
	return nil
}

func (a *appendAttempt) releaseMemory() {
	if a.reservedBytes > 0 {
		a.leader.node.forwardedBudget.Release(a.request.CallerHash, a.reservedBytes)
	}
	if a.hasLargeLock {
		a.leader.node.largeAppendLock.Release(a.request.CallerHash, 1)
	}
}

func (a *appendAttempt) releaseClaim() {
	if a.isClaimed {
		a.isClaimed = false
		a.leader.releaseClaim(a.request.ID)
	}
}

// processRows decodes the batch, and proposes it or counts the drops of a duplicate.
func (a *appendAttempt) processRows(ctx context.Context, decoded *batches.Decoded) (err error) {
	defer a.releaseCore()
	if err := a.acquireCore(ctx); err != nil {
		return err
	}
	if err := a.decodeRows(decoded); err != nil {
		return err
	}
	decoded.ProbeLimit = batches.GetUsualProbeLimit(a.request.GetBodyBytes())
	if decoded.IsRepeatable {
		// Equal requests must not wait for this commit. An earlier release may have left a record of the payload.
		a.releaseClaim()
		a.isDuplicate = false
	}
	a.recordCount = len(decoded.Batch.Rows) + decoded.Parsed.RejectedCount
	isFromSender := a.resend == nil && !a.request.IsRestoration
	if isFromSender && !a.isDuplicate {
		clusterMap := a.leader.log.View.Map()
		// An ID that is claimed in spite of its idempotency record is that of a lost batch.
		if decoded.Rules = &clusterMap.IngestRules; a.isClaimed && !a.isUnused() && a.record.PayloadDigest == a.request.PayloadDigest {
			decoded.MayBeErased = recovery.NewLostArrival(clusterMap, &a.record, time.Duration(a.leader.log.GetArrivalSeconds())*time.Second).MayBeErased
		}
	}
	if a.isDuplicate {
		err = a.countDuplicate(ctx, decoded)
	} else {
		err = a.filterAndPropose(ctx, decoded)
	}
	if err == nil && isFromSender {
		a.leader.node.Meter.CountServices(decoded.Services, a.isDuplicate)
	}
	a.erasedLinks = decoded.EncodeErasedLinks()
	return err
}

func (a *appendAttempt) decodeRows(decoded *batches.Decoded) error {
	if a.inflated != nil {
		if err := a.leader.node.inflateRequest(a.inflated); err != nil {
			return err
		}
	}
	// An attempt stays the loser of its ID, even if a recovery has lost the rows of the winner.
	isTaken := a.isDuplicate || a.resend != nil && a.resend.IsOverwritten && a.record.Offset != 0
	if isTaken && a.record.PayloadDigest != a.request.PayloadDigest {
		return errOtherPayload
	}
	return decoded.Load(a.request, a.resend)
}

// filterRows filters decoded and sets a.pendingMarkers. Above the usual probe limit, it takes the lock for a large batch.
func (a *appendAttempt) filterRows(ctx context.Context, decoded *batches.Decoded) error {
	filter := func(part *batches.Decoded) error { return a.filterAtLogStamp(ctx, part) }
	err := filter(decoded)
	if status.Is(err, status.TooLarge) && decoded.ProbeLimit != subject.MaxProbeCount {
		if err = a.acquireLargeLock(ctx, logentry.LargeBatchBytes); err == nil {
			decoded.ProbeLimit = subject.MaxProbeCount
			err = filter(decoded)
		}
	}
	if a.isDuplicate && status.Is(err, status.TooLarge) {
		err = decoded.FilterInParts(filter)
	}
	if err == nil {
		a.pendingMarkers, err = decoded.EncodePendingMarkers(a.isRetryBeyondHorizon())
	}
	if err == nil {
		err = a.checkLinkSpace()
	}
	return err
}

// isRetryBeyondHorizon reports whether the batch is a duplicate whose first arrival precedes the link horizon. That arrival has
// linked its mentions. A search for them now would lack the identities that vetoed them, whose link rows may have expired.
func (a *appendAttempt) isRetryBeyondHorizon() bool {
	log := a.leader.log
	return a.isDuplicate && time.Duration(log.GetArrivalSeconds()-a.record.ArrivalSeconds)*time.Second > log.View.Map().GetSettings().GetLinkHorizon()
}

func (a *appendAttempt) filterAndPropose(ctx context.Context, decoded *batches.Decoded) error {
	for a.proposed == nil {
		if err := a.ensureAdmitted(ctx); err != nil {
			return err
		}
		if decoded.IsModified {
			if err := decoded.Load(a.request, a.resend); err != nil {
				return err
			}
		}
		if err := a.filterRows(ctx, decoded); err != nil {
			return err
		}
		if decoded.TokenCount > subject.MaxInheritedTokenCount {
			return status.Errorf(status.TooLarge, "the records inherit more than %d distinctive values from their resources and scopes; send smaller batches",
				subject.MaxInheritedTokenCount)
		}
		if err := a.tryToPropose(decoded); err != nil {
			return err
		}
	}
	a.rowCount = len(decoded.Batch.Rows)
	// The build decodes an entry that is not added here, and reports its error.
	if rows := a.proposed.rows; rows != nil && decoded.FillLinkRows(decoded.View.Digester(), a.record.ArrivalSeconds, decoded.DroppedLinks) == nil {
		rows.AddBatch(a.leader.log.Stores.GetPool(), &a.proposed.ProposedEntry, &decoded.Linked)
	}
	return nil
}

// tryToPropose sets a.record and proposes the entry of decoded. It leaves a.proposed nil if an erasure entry has overtaken
// the batch (I2), or if the partition has become overloaded since it admitted a batch with large shared values.
func (a *appendAttempt) tryToPropose(decoded *batches.Decoded) (err error) {
	l, request := a.leader, a.request
	a.record = idempotency.Record{
		ID: request.ID, PayloadDigest: request.PayloadDigest, ArrivalSeconds: l.log.GetArrivalSeconds(), DroppedCount: uint32(decoded.DroppedCount),
		ErasedCount: uint32(decoded.ErasedCount), MalformedCount: uint32(decoded.Parsed.RejectedCount), MalformedCause: decoded.Parsed.RejectedCause,
	}
	a.record.HasOmissions = decoded.OmittedCount > 0 && recovery.OmissionGate.IsOpen(l.log.View.Map().ClusterVersion)
	if request.Binding != nil {
		a.record.Diversion = idempotency.Diversion{Kind: idempotency.Diverted, OtherSlot: request.Binding.OriginalSlot}
	}
	if a.resend != nil && a.resend.Record != nil {
		recovery.InheritResponse(&a.record, *a.resend.Record)
	}
	data := decoded.EncodeEntry(request, &a.record)
	largeValueBytes := build.MeasureLargeValues(decoded.Batch.Rows)

	l.log.Mutex.Lock()
	defer l.log.Mutex.Unlock()
	if !decoded.View.Stamp().Covers(l.erased) {
		return nil
	}
	if !l.openSlots.Contains(idempotency.GetSlot(request.ID)) {
		return l.newClosedSlotError(request.ID)
	}
	if err := l.checkFenceLocked(request.Binding); err != nil {
		return err
	}
	// No memory budget limits how many such batches pass the admission together.
	if largeValueBytes > 0 && l.isOverloadedLocked() {
		a.isAdmitted = false
		return nil
	}
	if a.record.Offset != 0 && len(decoded.Batch.Rows) > 0 {
		if _, err := l.proposeLocked(recovery.EncodePositionEntry(&a.record)); err != nil {
			return err
		}
	}
	if a.proposed, err = l.proposeLocked(data); err != nil {
		return err
	}
	// The proposal releases the claim, even if this call ends first.
	a.proposed.claimedID, a.proposed.hasClaim, a.isClaimed = request.ID, a.isClaimed, false
	l.addToOpenRangeLocked(a.proposed, decoded, request.GetBodyBytes()+largeValueBytes)
	return nil
}

// countDuplicate commits the drops of a retry. It logs their pending markers too, because
// the first arrival may precede the erasure by more than the link horizon.
func (a *appendAttempt) countDuplicate(ctx context.Context, decoded *batches.Decoded) (err error) {
	decoded.IsDuplicate = true
	if err := a.filterRows(ctx, decoded); err != nil {
		return err
	}
	a.releaseCore()
	l, drops := a.leader, decoded.Drops
	if a.resend != nil {
		drops = nil // Each holder resends the one arrival.
	}
	if a.pendingMarkers != "" {
		err = l.commit(ctx, logentry.EncodeMarkers(drops, a.pendingMarkers, l.log.GetArrivalSeconds()), func() {
			l.startRangeIfEmpty(l.node.CutInterval)
			l.uncutRowCount++
		})
	} else if len(drops) > 0 {
		err = l.commit(ctx, logentry.EncodeDrops(drops), nil)
	}
	if err == nil {
		l.node.metrics.countDuplicate(decoded.ErasedCount)
	}
	return convertCommitError(err)
}

// filterAtLogStamp filters decoded against at least the tombstones that the log holds.
func (a *appendAttempt) filterAtLogStamp(ctx context.Context, decoded *batches.Decoded) (err error) {
	l := a.leader
	l.log.Mutex.Lock()
	requiredSequence := l.erased.Sequence
	l.log.Mutex.Unlock()
	view := l.log.Tombstones.View()
	if view.Stamp().Sequence < requiredSequence {
		a.releaseCore()
		if view, err = l.log.Tombstones.WaitFor(ctx, requiredSequence); err != nil {
			return err
		}
	}
	err = decoded.Filter(view, time.Duration(l.log.GetArrivalSeconds())*time.Second)
	if len(decoded.Drops) > 0 {
		seconds := uint64(max(l.log.Env.Now().Unix(), 0))
		for index := range decoded.Drops {
			decoded.Drops[index].Seconds = seconds
		}
	}
	return err
}
