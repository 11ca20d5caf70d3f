package partition

import (
	"github.com/torvik/tombline/internal/base/cluster"
)

// The seed of a recovery may have copied the idempotency records of a snapshot, and a part of its spill, without installing
// it. The copied records are valid only as far as the spill or storage reaches, and those of its own log only after that.

// findReplacedOffsets returns the offsets at which such a spill replaces the entries that the recovery commits.
func findReplacedOffsets(partition *cluster.Partition, epoch cluster.Epoch, spillThrough, tableThrough uint64) cluster.OffsetRange {
	if partition.LogRecoverySeed != epoch || len(partition.MayBeLostAfter) == 0 {
		return cluster.OffsetRange{}
	}
	return cluster.OffsetRange{After: partition.MayBeLostAfter[len(partition.MayBeLostAfter)-1], Through: min(spillThrough, tableThrough)}
}

// isReplacedLocked reports whether the table already has the valid record of the entry that is being applied.
func (r *replica) isReplacedLocked() bool {
	return r.state.RecoveryCount < r.recoveryCount && r.replacedOffsets.Contains(r.state.Offset)
}

// hasReplacedEntries reports whether the log still has such entries. A new replica must not
// start from them, because it would take their records in place of the copied ones.
func (r *replica) hasReplacedEntries() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.checkpoint.RecoveryCount < r.recoveryCount && r.replacedOffsets.After < r.replacedOffsets.Through
}

// deleteRecordsWithoutRows must precede every write of the table. The log supplies its own records again.
func (r *replica) deleteRecordsWithoutRows() error {
	r.mutex.Lock()
	after := max(r.checkpoint.Offset, r.spill.Status().Through)
	r.mutex.Unlock()
	for _, tail := range r.storedTails {
		after = max(after, tail.Through)
	}
	if through := r.getOffset(0); after < through {
		if err := r.table.DeleteRecords(after, through); !r.host.database.IsDamaged() {
			return err
		}
	}
	return nil
}
