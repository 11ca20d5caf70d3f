package simulator

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/loadtools/verify"
)

// agreesWithAnswer reports whether attempt, a 200 or 409, can follow from the idempotency record of answer, a 200 for the same ID.
func agreesWithAnswer(answer, attempt *verify.Operation) bool {
	isConcurrent := attempt.Start < answer.End
	if attempt.Status == http.StatusConflict {
		return attempt.Batch != answer.Batch || isConcurrent
	}
	return attempt.Batch == answer.Batch && attempt.Position == answer.Position && attempt.Digest == answer.Digest && (attempt.IsReplayed || isConcurrent && answer.IsReplayed)
}

// checkRetryAnswers compares each 200 of history, before any exemption, with each later answer for its ID.
// They must agree unless mayForget reports that the cluster can have lost the first before the second.
func checkRetryAnswers(history *verify.History, mayForget func(answer, attempt *verify.Operation, attempts []*verify.Operation) bool) error {
	attemptsByID := map[string][]*verify.Operation{}
	for index := range history.Operations {
		if attempt := &history.Operations[index]; attempt.Kind == verify.KindIngest {
			id := getBatchID(history, attempt.Batch)
			attemptsByID[id] = append(attemptsByID[id], attempt)
		}
	}
	for _, attempts := range attemptsByID {
		for _, answer := range attempts {
			for _, attempt := range attempts {
				isAnswered := attempt.Status == http.StatusOK
				if answer.Status != http.StatusOK || attempt.End <= answer.End || !isAnswered && attempt.Status != http.StatusConflict || agreesWithAnswer(answer, attempt) ||
					mayForget(answer, attempt, attempts) || isAnswered && attempt.Start < answer.End && mayForget(attempt, answer, attempts) {
					continue
				}
				return fmt.Errorf("batch %d got position %s at %s, and batch %d with its ID got status %d and position %q at %s, replayed: %t",
					answer.Batch, answer.Position, answer.End, attempt.Batch, attempt.Status, attempt.Position, attempt.End, attempt.IsReplayed)
			}
		}
	}
	return nil
}

func getContext(history *verify.History, id verify.RecordID) verify.Context {
	if contexts, ordinal := history.Batches[id/recordIDsPerBatch].Contexts, int(id%recordIDsPerBatch); ordinal < len(contexts) {
		return contexts[ordinal]
	}
	return verify.Context{}
}

// listSharedTraces returns the traces of history that may be shared.
func listSharedTraces(history *verify.History) map[int]bool {
	const maxValueCount = 8 // See docs/reference/matching.md.
	riders, sessions, isShared := map[int][]int{}, map[int][]int{}, map[int]bool{}
	addValue := func(values map[int][]int, trace, value int) {
		if !slices.Contains(values[trace], value) {
			values[trace] = append(values[trace], value)
			isShared[trace] = isShared[trace] || len(values[trace]) > maxValueCount
		}
	}
	for _, batch := range history.Batches {
		for ordinal, relations := range batch.Contexts {
			if batch.Subjects[ordinal] >= 0 {
				addValue(riders, relations.Trace, batch.Subjects[ordinal])
			}
			if relations.Session != 0 {
				addValue(sessions, relations.Trace, relations.Session)
			}
		}
	}
	return isShared
}

// listLastReads returns the start of the last read that has returned each record, and the end of history.
func listLastReads(history *verify.History) (lastReadAt map[verify.RecordID]verify.Instant, end verify.Instant) {
	lastReadAt = map[verify.RecordID]verify.Instant{}
	for _, read := range history.Operations {
		end = max(end, read.End)
		for _, id := range read.Records {
			lastReadAt[id] = max(lastReadAt[id], read.Start)
		}
	}
	return lastReadAt, end
}

// checkRestoredRecords requires that a later read returns each record that a 200 after RecoveredAt promises, even if
// a part of its batch was lost. It returns the number of records of such batches that it has required.
func (l lossList) checkRestoredRecords(history *verify.History, recoveredAt verify.Instant, retention time.Duration) (requiredCount int, _ error) {
	lastReadAt, end := listLastReads(history)
	outcomes := verify.ListOutcomes(history)
	isLost, mayBeLinked := listLostBatches(history, l.mayBeLost), findPossiblyLinkedRecords(history, outcomes)
	for _, retry := range history.Operations {
		if retry.Kind != verify.KindIngest || retry.Position == "" || retry.Start < recoveredAt || !isLost[retry.Batch] {
			continue
		}
		batch := &history.Batches[retry.Batch]
		for ordinal := range batch.Subjects {
			id := verify.RecordID(retry.Batch*recordIDsPerBatch + ordinal)
			outcome, relations := outcomes[id], getContext(history, id)
			// A restoration cannot know whether a lost link shard of the trace had a row of it.
			mayLackLinks := history.MayHaveLostLinks(id, outcome.SentAt) || l.mayRouteToLostLinks(relations.Trace) && outcome.SentAt < recoveredAt
			// An arrival time has whole seconds.
			mayBeErased := isLinkable(history, id) && (mayBeLinked(id) || countErasedRecords(history, retry) > 0 || mayLackLinks ||
				retry.End-outcome.SentAt+time.Second >= history.LinkHorizon/12)
			if mayBeErased || outcome.RemovableAt != math.MaxInt64 || outcome.SentAt+retention < end {
				continue
			}
			if requiredCount++; lastReadAt[id] < retry.End {
				return requiredCount, fmt.Errorf("no read returns record %v, whose retry got position %s at %s", id, retry.Position, retry.End)
			}
		}
	}
	return requiredCount, nil
}
