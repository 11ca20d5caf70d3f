package simulator

import (
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/loadtools/verify"
)

// isLinkable reports whether record id has a trace, and no rider whom every version of the rules reads as an identity.
// No erasure removes another record for its trace, so no retry or log may leave it out.
func isLinkable(history *verify.History, id verify.RecordID) bool {
	return getContext(history, id).Trace != 0 && (!hasRiderUnderKey(history, id) || history.MayUseAddedAlias(id))
}

func hasRiderUnderKey(history *verify.History, id verify.RecordID) bool {
	relations := getContext(history, id)
	return history.Batches[int(id)/recordIDsPerBatch].Subjects[int(id)%recordIDsPerBatch] >= 0 && !relations.IsKeyless && !relations.IsMention
}

// findPossiblyLinkedRecords returns a function that reports whether an erasure can have removed a record that the current rules keep.
func findPossiblyLinkedRecords(history *verify.History, outcomes map[verify.RecordID]verify.Outcome) func(verify.RecordID) bool {
	isShared, hasErasedRecord := listSharedTraces(history), map[int]bool{}
	for id, outcome := range outcomes {
		trace := getContext(history, id).Trace
		hasErasedRecord[trace] = hasErasedRecord[trace] || outcome.RemovableAt != math.MaxInt64
	}
	return func(id verify.RecordID) bool {
		// The rule that keeps a record may have followed the erasure.
		relations := getContext(history, id)
		return hasErasedRecord[relations.Trace] && (isShared[relations.Trace] || relations.HasDriver || hasRiderUnderKey(history, id) && history.MayUseAddedAlias(id))
	}
}

// countErasedRecords returns the number of records that the response of attempt rejects although they are well-formed.
func countErasedRecords(history *verify.History, attempt verify.Operation) int {
	count := attempt.RejectedCount
	for _, relations := range history.Batches[attempt.Batch].Contexts {
		if relations.IsMalformed {
			count--
		}
	}
	return max(count, 0)
}

// exemptOmittedRecords lists the records with a trace that the retry of a lost batch may leave out. That
// takes an attempt before the recovery, and a new position after it whose response counts erased records.
func (l lossList) exemptOmittedRecords(history *verify.History, recoveredAt verify.Instant) {
	if len(l.Recoveries) == 0 {
		return
	}
	firstCallAt, sentAt, isOldPosition := l.firstCallAt.Sub(history.Epoch), map[int]verify.Instant{}, map[string]bool{}
	for _, attempt := range history.Operations {
		if first, found := sentAt[attempt.Batch]; attempt.Kind == verify.KindIngest {
			if !found || attempt.Start < first {
				sentAt[attempt.Batch] = attempt.Start
			}
			isOldPosition[attempt.Position] = isOldPosition[attempt.Position] || attempt.End < firstCallAt
		}
	}
	mayBeLinked := findPossiblyLinkedRecords(history, verify.ListOutcomes(history))
	l.exemptUnreturnedRecords(history, recoveredAt, mayBeLinked)
	for _, retry := range history.Operations {
		if retry.Kind != verify.KindIngest || countErasedRecords(history, retry) == 0 || isOldPosition[retry.Position] || sentAt[retry.Batch] >= min(retry.Start, recoveredAt) {
			continue
		}
		// An arrival time has whole seconds.
		mayLackLinks := retry.End-sentAt[retry.Batch]+time.Second >= history.LinkHorizon/12
		batch := &history.Batches[retry.Batch]
		for ordinal := range batch.Subjects {
			if id := verify.RecordID(retry.Batch*recordIDsPerBatch + ordinal); isLinkable(history, id) && (mayLackLinks || mayBeLinked(id)) {
				batch.OmissibleOrdinals = append(batch.OmissibleOrdinals, ordinal)
			}
		}
	}
}

// exemptUnreturnedRecords lists the records with a trace that a log may leave out of a partly lost batch, if no storage node has them.
// In a range of lost storage with a salvaged round, it omits those that an erasure may have removed from that round.
func (l lossList) exemptUnreturnedRecords(history *verify.History, recoveredAt verify.Instant, mayBeLinked func(verify.RecordID) bool) {
	answers := map[int]verify.Operation{}
	for _, attempt := range history.Operations {
		if attempt.Kind != verify.KindIngest {
			continue
		}
		if _, isAnswered := answers[attempt.Batch]; !isAnswered && attempt.Position != "" {
			answers[attempt.Batch] = attempt
		}
	}
	outcomes := verify.ListOutcomes(history)
	for batchIndex, answer := range answers {
		if l.isDeclaredLost(answer.Position) || !l.containsPosition(answer.Position, isInLostStorage) {
			continue
		}
		batch := &history.Batches[batchIndex]
		var unstored []verify.RecordID
		for ordinal := range batch.Subjects {
			id := verify.RecordID(batchIndex*recordIDsPerBatch + ordinal)
			selected := l.selectRecord(id, answer.Position)
			if isLinkable(history, id) && slices.ContainsFunc(l.Recoveries, func(recovery client.Recovery) bool {
				readable := selected.readable[getRecoveryKey(recovery)]
				return !readable.storage.positions[answer.Position] && !readable.shards.positions[answer.Position]
			}) {
				unstored = append(unstored, id)
			}
		}
		for _, id := range unstored {
			// An arrival time has whole seconds.
			isOld := recoveredAt-outcomes[id].SentAt+time.Second >= history.LinkHorizon/12
			if isOld || mayBeLinked(id) || l.mayRouteToLostLinks(getContext(history, id).Trace) {
				batch.OmissibleOrdinals = append(batch.OmissibleOrdinals, int(id)%recordIDsPerBatch)
			}
		}
	}
}

// exemptLateConflicts makes an unknown outcome of each 409 that does not show that its batch was never stored: an attempt
// without a response precedes the loss of batches, and another payload that was sent before the 409 can have taken the freed ID. No later read may have the batch.
func (l lossList) exemptLateConflicts(history *verify.History, recoveredAt verify.Instant) {
	if len(slices.Concat(l.lostBatches...)) == 0 {
		return
	}
	firstCallAt, mayBeStored, isTaken, lastReadAt := l.firstCallAt.Sub(history.Epoch), map[int]bool{}, map[string]bool{}, map[int]verify.Instant{}
	for _, operation := range history.Operations {
		for _, id := range operation.Records {
			lastReadAt[int(id)/recordIDsPerBatch] = max(lastReadAt[int(id)/recordIDsPerBatch], operation.Start)
		}
		for batchIndex, count := range operation.BatchCounts {
			if count > 0 {
				lastReadAt[batchIndex] = max(lastReadAt[batchIndex], operation.Start)
			}
		}
		if operation.Kind == verify.KindIngest {
			id := getBatchID(history, operation.Batch)
			mayBeStored[operation.Batch] = mayBeStored[operation.Batch] || operation.Start < recoveredAt && operation.Position == "" && operation.Status != http.StatusConflict
			isTaken[id] = isTaken[id] || operation.End < firstCallAt && operation.Position != ""
		}
	}
	for index := range history.Operations {
		attempt := &history.Operations[index]
		if attempt.Kind == verify.KindIngest && attempt.Status == http.StatusConflict && attempt.End > firstCallAt &&
			mayBeStored[attempt.Batch] && !isTaken[getBatchID(history, attempt.Batch)] && lastReadAt[attempt.Batch] < attempt.End &&
			hasOtherPayload(history, attempt) {
			attempt.Status = 0
		}
	}
}

// hasOtherPayload reports whether an attempt of another batch with the ID of conflict has started before its end.
func hasOtherPayload(history *verify.History, conflict *verify.Operation) bool {
	return slices.ContainsFunc(history.Operations, func(other verify.Operation) bool {
		return other.Kind == verify.KindIngest && other.Batch != conflict.Batch && other.Start < conflict.End &&
			getBatchID(history, other.Batch) == getBatchID(history, conflict.Batch)
	})
}
