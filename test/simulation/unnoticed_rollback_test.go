package simulation

import (
	"fmt"
	"net/http"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/loadtools/verify"
)

const (
	// maxResendDuration is the time from the start of the old leader until its batches are in the log again.
	maxResendDuration = 10 * time.Second
	// A replica stores a commit within commitStoreDelay.
	commitStoreDelay = 200 * time.Millisecond
)

// unnoticedRollback is a restore that no witness has seen. From copiedAt until stoppedAt, only
// leader and the restored replica took the batches. The zero value is no rollback.
type unnoticedRollback struct {
	leader                         *machine
	copiedAt, stoppedAt, startedAt time.Time
}

// rollBackUnnoticed is rollBackOneWrite for a log whose witnesses are down.
func (i injector) rollBackUnnoticed(leader *machine, write func()) (startLeader func()) {
	copiedAt := time.Now()
	start := i.rollBackOneWrite(i.listMachinesWithRole(cluster.RoleCollector), leader, write)
	i.rollback = unnoticedRollback{leader: leader, copiedAt: copiedAt, stoppedAt: time.Now()}
	return func() {
		i.rollback.startedAt = time.Now()
		start()
	}
}

// exemptBatches allows, for the attempts that only the old leader has, what no running node can prevent. Their answers
// count from the resend. Their IDs are free before it, the new leader uses their positions again, and their drops may be lost.
// A cursor at such a position is refused.
func (u unnoticedRollback) exemptBatches(history *verify.History) {
	if u.leader == nil {
		return
	}
	copiedAt, stoppedAt, resentAt := u.copiedAt.Sub(history.Epoch), u.stoppedAt.Sub(history.Epoch), u.startedAt.Add(maxResendDuration).Sub(history.Epoch)
	attemptsByBatch := map[int][]*verify.Operation{}
	isRetriedEarly := map[string]bool{}
	for index := range history.Operations {
		switch operation := &history.Operations[index]; {
		case operation.Kind == verify.KindPage && operation.Status == http.StatusConflict && operation.End > stoppedAt && operation.Start < resentAt:
			operation.Status = 0
		case operation.Kind != verify.KindIngest:
		case operation.Position != "" && operation.End > stoppedAt+commitStoreDelay && operation.Start < resentAt:
			isRetriedEarly[getBatchID(history, operation.Batch)] = true
			fallthrough
		default:
			attemptsByBatch[operation.Batch] = append(attemptsByBatch[operation.Batch], operation)
		}
	}
	for batchIndex, attempts := range attemptsByBatch {
		isAffected, mayBeOverwritten := false, false
		for _, attempt := range attempts {
			if attempt.End < copiedAt || attempt.Start > stoppedAt || attempt.Position != "" && attempt.End > stoppedAt+commitStoreDelay {
				continue
			}
			history.Batches[batchIndex].DropsLostBefore = max(history.Batches[batchIndex].DropsLostBefore, stoppedAt)
			if isRetriedEarly[getBatchID(history, batchIndex)] {
				attempt.Status = 0
			}
			attempt.KeepsDrops, mayBeOverwritten = false, mayBeOverwritten || attempt.End > stoppedAt-commitStoreDelay
			attempt.End, isAffected = max(attempt.End, resentAt), true
		}
		history.Batches[batchIndex].IsInTwoHistories = isAffected
		for _, attempt := range attempts {
			if attempt.Status == http.StatusConflict && isAffected && isRetriedEarly[getBatchID(history, batchIndex)] {
				attempt.Status = 0
			}
			if isAffected && attempt.Position != "" {
				// An overwritten batch must be stored once, but is answered like a new one.
				if mayBeOverwritten {
					attempt.Position, attempt.Digest = "0:overwritten", ""
				}
				attempt.Position += fmt.Sprint(" of batch ", batchIndex)
			}
		}
	}
}
