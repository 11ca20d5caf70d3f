package simulator

import (
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/loadtools/verify"
)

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
		return hasErasedRecord[relations.Trace] && (isShared[relations.Trace] || relations.HasDriver || history.MayUseAddedAlias(id))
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
	for _, retry := range history.Operations {
		if retry.Kind != verify.KindIngest || countErasedRecords(history, retry) == 0 || isOldPosition[retry.Position] || sentAt[retry.Batch] >= min(retry.Start, recoveredAt) {
			continue
		}
		// An arrival time has whole seconds.
		mayLackLinks := retry.End-sentAt[retry.Batch]+time.Second >= history.LinkHorizon/12
		batch := &history.Batches[retry.Batch]
		for ordinal := range batch.Subjects {
			if id := verify.RecordID(retry.Batch*recordIDsPerBatch + ordinal); getContext(history, id).Trace != 0 && (mayLackLinks || mayBeLinked(id)) {
				batch.OmissibleOrdinals = append(batch.OmissibleOrdinals, ordinal)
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
