package partition

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

// revokedOffset is the position of an idempotency record that hides the earlier ones of its ID.
const revokedOffset = 0

// A cut after maxUncutImportCount idempotency records keeps the log and its memory short.
const maxUncutImportCount = 10_000

// checkTailsImportedLocked fails while storage has idempotency records or drop counts
// that a recovery has lost from the log (I1). The caller holds r.mutex.
func (r *replica) checkTailsImportedLocked() error {
	if r.state.ImportedTailCount < len(r.storedTails) {
		return status.Errorf(status.Unavailable, "partition %d is being recovered, and waits for the idempotency records of its storage replicas", r.partition)
	}
	return nil
}

// importStoredTails imports each pending element of cluster.Partition.StoredTails, while l lasts.
func (r *replica) importStoredTails(l *leadership) {
	for l.ctx.Err() == nil {
		r.mutex.Lock()
		index, terms := r.state.ImportedTailCount, r.state.Terms
		r.mutex.Unlock()
		if index >= len(r.storedTails) {
			return
		}
		err := (&tailImport{replica: r, leader: l, offsets: r.storedTails[index], terms: terms}).run()
		if err == nil {
			err = r.commit(l.ctx, l, encodeUpdateEntry(kindUpdate, update{ImportedTailCount: index + 1}), nil)
		}
		if err != nil && l.ctx.Err() == nil {
			r.logger.Warn("the import of idempotency records from storage failed and is retried", "error", err)
			_ = platform.Sleep(l.ctx, slotImportRetryDelay)
		}
	}
}

// tailImport makes the idempotency records and drop counts of offsets agree with the segments that storage has there.
type tailImport struct {
	*replica
	leader  *leadership
	offsets cluster.OffsetRange
	terms   partitionrpc.Terms
	// unconfirmed holds the records of the seed in offsets that storage has not confirmed. A lost leader may have overwritten them.
	unconfirmed      map[Digest]idempotency.LoggedRecord
	uncutRecordCount int
}

// run can be repeated after any error.
func (t *tailImport) run() error {
	// An entry before the first cut would have an offset of the lost log.
	if err := t.changed.WaitUntil(t.leader.ctx, func() bool {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		return t.state.RecoveryCount >= t.recoveryCount
	}); err != nil {
		return err
	}
	t.unconfirmed = map[Digest]idempotency.LoggedRecord{}
	_, err := t.writeTable()
	if err == nil {
		err = t.table.ForEachRecord(t.offsets.After, t.offsets.Through, func(logged *idempotency.LoggedRecord) bool {
			if logged.Partition == t.partition {
				t.unconfirmed[logged.ID] = *logged
			}
			return true
		})
	}
	if err == nil {
		err = t.importFromAnyStorage()
	}
	if err != nil {
		return err
	}
	revoked := slices.Collect(maps.Values(t.unconfirmed))
	for index := range revoked {
		revoked[index].Offset = revokedOffset
	}
	return t.commitRecords(revoked)
}

// importFromAnyStorage succeeds once one storage replica has supplied all the offsets, or each has supplied
// what it has. A replica has no outcomes from before it has joined.
func (t *tailImport) importFromAnyStorage() error {
	var errs []error
	for _, storage := range t.getPlacement().Storage {
		if storage.State == cluster.ReplicaDestroying || t.host.View.Map().FindNode(storage.Node).Quarantined {
			continue
		}
		through, hasGap, err := t.importFromStorage(storage.Node)
		if through >= t.offsets.Through && !hasGap {
			return nil
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

// importFromStorage returns the offset through which it has imported the outcomes of the storage replica on node.
func (t *tailImport) importFromStorage(node cluster.NodeID) (through uint64, hasGap bool, err error) {
	for through = t.offsets.After; through < t.offsets.Through; {
		ctx, cancel := context.WithTimeout(t.leader.ctx, releaseTimeout)
		response, err := partitionrpc.ReadOutcomesMethod.Call(ctx, t.host.Transport, transport.To(node), &partitionrpc.ReadOutcomesRequest{Partition: t.partition, After: through})
		if cancel(); err != nil {
			return through, hasGap, err
		}
		// The recovered log itself has supplied these.
		page := slices.DeleteFunc(*response, func(outcomes partitionrpc.Outcomes) bool {
			return partitionrpc.GetRecoveryCount(outcomes.Through) > partitionrpc.GetRecoveryCount(t.offsets.Through)
		})
		if err := t.importPage(page); err != nil || len(page) == 0 {
			return through, hasGap, err
		}
		for _, outcomes := range page {
			through, hasGap = outcomes.Through, hasGap || outcomes.After > through
		}
	}
	return through, hasGap, nil
}

func (t *tailImport) importPage(page []partitionrpc.Outcomes) error {
	// One entry must hold only the newest record of an ID.
	newest := map[Digest]idempotency.LoggedRecord{}
	var confirmedThrough uint64
	for _, outcomes := range page {
		records, err := outcomes.DecodeRecords(t.offsets)
		if err != nil {
			return err
		}
		for _, logged := range records {
			newest[logged.ID] = logged
		}
		commonOffset, _ := outcomes.Terms.FindCommonOffset(t.terms)
		confirmedThrough = max(confirmedThrough, min(commonOffset, outcomes.Through))
	}
	// The newest total of an erasure spares the commits of its earlier ones.
	for _, outcomes := range slices.Backward(page) {
		if err := t.importDropTotals(outcomes.DropTotals); err != nil {
			return err
		}
	}
	if err := t.commitRecords(slices.Collect(maps.Values(newest))); err != nil {
		return err
	}
	maps.DeleteFunc(t.unconfirmed, func(id Digest, logged idempotency.LoggedRecord) bool {
		_, isReplaced := newest[id]
		return isReplaced || logged.LogOffset <= confirmedThrough
	})
	return nil
}

func (t *tailImport) commitRecords(records []idempotency.LoggedRecord) error {
	if len(records) == 0 {
		return nil
	}
	return t.commit(t.leader.ctx, t.leader, encodeImportEntry(records), func() {
		if t.uncutRecordCount += len(records); t.uncutRecordCount >= maxUncutImportCount {
			t.uncutRecordCount, t.leader.mustCut = 0, true
			t.leader.wakeUp()
		}
	})
}

// importDropTotals raises the totals of the log to stored. No batch adds to them meanwhile.
func (t *tailImport) importDropTotals(stored []idempotency.Drop) error {
	var missing []dropCount
	for _, total := range stored {
		logged, err := t.readDropTotals(total.Sequence)
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(logged, func(other idempotency.Drop) bool { return other.Service == total.Service }); index >= 0 {
			total.Count -= min(total.Count, logged[index].Count)
		}
		if total.Count > 0 {
			missing = append(missing, newDropCount(total))
		}
	}
	if len(missing) == 0 {
		return nil
	}
	return t.commit(t.leader.ctx, t.leader, encodeDropsEntry(missing), nil)
}
