package leader

import (
	"context"
	"errors"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
)

// conflictTimeout exceeds the usual time from a commit until storage has the batch.
const conflictTimeout = maxAdmissionLag

// confirmConflict returns err, but errOtherPayload only once the batch that has taken id survives the loss of a log quorum.
// A deposed leader may have logged an attempt with the refused payload, which a recovery from its disk would otherwise store.
// After timeout it returns status.NotLeader, so that the router repeats the request.
func (l *Leader) confirmConflict(ctx context.Context, id protocol.Digest, err error, timeout time.Duration) error {
	if !errors.Is(err, errOtherPayload) {
		return err
	}
	offset, err := l.table.FindLogOffset(ctx, id)
	if err != nil {
		return err
	}
	for deadline := time.Now().Add(timeout); offset > l.getRecoverableOffset(); {
		if err := l.ensureRangeCovers(offset); err != nil {
			return err
		}
		if l.ctx.Err() != nil || !time.Now().Before(deadline) || platform.Sleep(ctx, admissionPollInterval) != nil {
			return status.Errorf(status.NotLeader, "the batch that has used the ingest ID has reached neither a third log replica nor storage yet")
		}
	}
	return errOtherPayload
}

// ensureRangeCovers starts an empty range unless one includes or follows offset. Storage takes
// idempotency records only with a range, and neither a batch without content nor an import starts one.
func (l *Leader) ensureRangeCovers(offset logpos.Offset) error {
	l.log.Mutex.Lock()
	defer l.log.Mutex.Unlock()
	if l.uncutRowCount > 0 || l.log.Uncut != nil || offset <= l.log.State.CutOffset {
		return nil
	}
	if _, err := l.proposeLocked(logentry.EncodeMarkers(nil, string(record.AppendBatch(nil, nil)), l.log.GetArrivalSeconds())); err != nil {
		return err
	}
	l.startRangeIfEmpty(l.node.CutInterval)
	l.uncutRowCount++
	return nil
}

// getRecoverableOffset returns an offset through which every log replica, or every running storage replica, has the idempotency records.
func (l *Leader) getRecoverableOffset() logpos.Offset {
	l.log.Mutex.Lock()
	defer l.log.Mutex.Unlock()
	var storedThrough logpos.Offset
	hasStorage := false
	for _, storage := range l.log.GetPlacement().Storage {
		if through := l.storageThrough[storage.Epoch]; storage.State == cluster.ReplicaActive && !l.log.View.IsDown(storage.Node) && (!hasStorage || through < storedThrough) {
			storedThrough, hasStorage = through, true
		}
	}
	return max(storedThrough, l.log.State.Durable, l.log.State.Replicated, l.getReplicatedOffsetLocked())
}
