package raftlog

import (
	"slices"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

// maxOutcomeBytes of idempotency records end the Outcomes of one poll at the next entry.
const maxOutcomeBytes = 512 << 10

// ReadOutcomes returns the outcomes after the offset after, through
// at most through. It omits what a damaged table cannot supply, because storage must still advance.
func (t *Table) ReadOutcomes(after, through logpos.Offset) *partitionrpc.Outcomes {
	t.log.Mutex.Lock()
	// A replica that has followed the log gets no gap, because a seed that was rolled back can lack replicated entries too.
	if after < t.log.State.Durable {
		after = max(after, min(t.log.State.Replicated, through-1))
	}
	outcomes := &partitionrpc.Outcomes{After: after, History: partitionrpc.History{Terms: t.log.State.Terms, Through: through}}
	unwritten, releasedThrough, isListed := t.log.Unwritten.Records, t.log.Unwritten.ReleasedThrough, after >= t.log.Unwritten.DropsListedAfter
	unwrittenDrops := t.log.Unwritten.Drops
	var changedKeys []idempotency.DropKey
	if t.log.Unwritten.IsTableComplete() {
		for key, offset := range t.log.Unwritten.LastDropOffsets {
			if offset > after {
				changedKeys = append(changedKeys, key)
			}
		}
	} else {
		// The table has lost the totals, and the records that the log had dropped at open.
		outcomes.After, isListed = max(after, min(t.log.Unwritten.DropsListedAfter, through-1)), true
		outcomes.DropIncrements = slices.DeleteFunc(slices.Clone(unwrittenDrops), func(drop idempotency.Drop) bool {
			return drop.LogOffset <= after || drop.Sequence == partitionrpc.AllErasures
		})
	}
	t.log.Mutex.Unlock()

	lastOffset := after
	addRecord := func(logged *idempotency.LoggedRecord) bool {
		if len(outcomes.Records) >= maxOutcomeBytes && logged.LogOffset > lastOffset {
			outcomes.Through = lastOffset
		}
		// A recovered log imports the records of other partitions from those again.
		if after < logged.LogOffset && logged.LogOffset <= outcomes.Through && logged.Partition == t.log.Partition {
			outcomes.AddRecord(logged)
			lastOffset = logged.LogOffset
		}
		return logged.LogOffset <= outcomes.Through
	}
	err := t.Stored.ForEachRecord(after, min(releasedThrough, through), addRecord)
	for index := range unwritten {
		addRecord(&unwritten[index])
	}
	if err == nil && !isListed {
		var writtenKeys []idempotency.DropKey
		writtenKeys, err = t.Stored.ListChangedDropKeys(after)
		changedKeys = append(changedKeys, writtenKeys...)
	}
	if err == nil {
		outcomes.DropTotals, err = t.readTotalsByKey(changedKeys, unwrittenDrops)
	}
	if err != nil {
		t.log.Logger.Warn("storage gets a segment without all of its idempotency records and drop counts", "error", err)
	}
	return outcomes
}

// readTotalsByKey returns the totals of the single erasures among keys. The caller must
// have read unwritten before, which misses nothing that moves to the table meanwhile.
func (t *Table) readTotalsByKey(keys []idempotency.DropKey, unwritten []idempotency.Drop) ([]idempotency.Drop, error) {
	totals, err := t.Stored.ReadListedDropTotals(slices.DeleteFunc(keys, func(key idempotency.DropKey) bool { return key.Sequence == partitionrpc.AllErasures }))
	if err != nil {
		return totals, err
	}
	idempotency.CombineDrops(totals, unwritten, idempotency.Drop.Add)
	return totals, nil
}
