package simulator

import (
	"fmt"
	"net/http"
	"time"

	"github.com/torvik/tombline/internal/loadtools/verify"
)

const (
	// MaxResendDuration is the time from the start of the old leader until its batches are in the log again.
	MaxResendDuration = 10 * time.Second
	// A replica stores a commit within commitStoreDelay.
	commitStoreDelay = 100 * time.Millisecond
	// The last answer of a stopped leader arrives within maxAnswerDelay, long before the first of the next.
	maxAnswerDelay = 200 * time.Millisecond
)

// UnnoticedRollback is a restore that no witness has seen. From CopiedAt until StoppedAt, only
// leader and the restored replica took the batches. The zero value is no rollback.
type UnnoticedRollback struct {
	Leader                         *Machine
	CopiedAt, StoppedAt, StartedAt time.Time
	// CommittedThrough is the commit index that the log of partition 0 on Leader has stored. No entry through it is overwritten.
	CommittedThrough uint64
	// IsLeaderLost is set if the disk of leader, which has the only drop counts of those batches, is destroyed.
	IsLeaderLost bool
}

// mayForgetAnswer reports whether answer is of the lost history, and attempt need not get it. That takes an
// overwritten entry, or one of attempts, which have their ID, before the resend.
func (u UnnoticedRollback) mayForgetAnswer(history *verify.History, answer, attempt *verify.Operation, attempts []*verify.Operation) bool {
	if u.Leader == nil {
		return false
	}
	copiedAt, stoppedAt, resentAt := u.getInstants(history)
	firstAnsweredAt, isRetriedEarly := answer.End, false
	for _, other := range attempts {
		if other.Position == answer.Position {
			firstAnsweredAt = min(firstAnsweredAt, other.End)
		}
		isRetriedEarly = isRetriedEarly || other.End > stoppedAt+maxAnswerDelay && other.Start < resentAt && !other.IsReplayed && other.Status != http.StatusConflict
	}
	// An early attempt that was stored makes each later one a replay or a conflict.
	if attempt.Start >= resentAt && attempt.Position != "" && !attempt.IsReplayed {
		isRetriedEarly = false
	}
	isOfLostHistory := firstAnsweredAt >= copiedAt && answer.End <= stoppedAt+maxAnswerDelay
	return isOfLostHistory && attempt.End > stoppedAt+maxAnswerDelay && (isRetriedEarly || firstAnsweredAt > stoppedAt-commitStoreDelay && !u.isCommitted(answer.Position))
}

func (u UnnoticedRollback) isCommitted(position string) bool {
	var offset uint64
	_, err := fmt.Sscanf(position, "0:%d", &offset)
	return err == nil && offset <= u.CommittedThrough
}

func (u UnnoticedRollback) getInstants(history *verify.History) (copiedAt, stoppedAt, resentAt verify.Instant) {
	return u.CopiedAt.Sub(history.Epoch), u.StoppedAt.Sub(history.Epoch), u.StartedAt.Add(MaxResendDuration).Sub(history.Epoch)
}

// exemptBatches allows, for the attempts that only the old leader has, what no running node can prevent. Their answers
// count from the resend. Their IDs are free before it, the new leader uses their positions again, and a cursor at
// one is refused.
func (u UnnoticedRollback) exemptBatches(history *verify.History) {
	if u.Leader == nil {
		return
	}
	copiedAt, stoppedAt, resentAt := u.getInstants(history)
	attemptsByBatch := map[int][]*verify.Operation{}
	isRetriedEarly := map[string]bool{}
	for index := range history.Operations {
		switch operation := &history.Operations[index]; {
		case operation.Kind == verify.KindPage && operation.Status == http.StatusConflict && operation.End > stoppedAt && operation.Start < resentAt:
			operation.Status = 0
		case operation.Kind != verify.KindIngest:
		case operation.Position != "" && operation.End > stoppedAt+maxAnswerDelay && operation.Start < resentAt:
			isRetriedEarly[getBatchID(history, operation.Batch)] = true
			fallthrough
		default:
			attemptsByBatch[operation.Batch] = append(attemptsByBatch[operation.Batch], operation)
		}
	}
	for batchIndex, attempts := range attemptsByBatch {
		isAffected, mayBeOverwritten, hasCommittedAnswer := false, false, false
		for _, attempt := range attempts {
			// A retry that the stop has interrupted excuses no earlier answer.
			hasCommittedAnswer = hasCommittedAnswer || attempt.End <= stoppedAt+maxAnswerDelay && u.isCommitted(attempt.Position)
			if attempt.End < copiedAt || attempt.Start > stoppedAt || attempt.Position != "" && attempt.End > stoppedAt+maxAnswerDelay {
				continue
			}
			history.Batches[batchIndex].DropsLostBefore = max(history.Batches[batchIndex].DropsLostBefore, stoppedAt)
			if isRetriedEarly[getBatchID(history, batchIndex)] {
				attempt.Status = 0
			}
			attempt.KeepsDrops, mayBeOverwritten = !u.IsLeaderLost, mayBeOverwritten || attempt.End > stoppedAt-commitStoreDelay && !u.isCommitted(attempt.Position)
			attempt.End, isAffected = max(attempt.End, resentAt), true
		}
		for _, attempt := range attempts {
			if attempt.Status == http.StatusConflict && isAffected && isRetriedEarly[getBatchID(history, batchIndex)] {
				attempt.Status = 0
			}
			if isAffected && attempt.Position != "" {
				// An overwritten batch must be stored once, but is answered like a new one.
				if mayBeOverwritten && !hasCommittedAnswer {
					attempt.Position, attempt.Digest = "0:overwritten", ""
				}
				attempt.Position += fmt.Sprint(" of batch ", batchIndex)
			}
		}
	}
}
