package state

import (
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

// The seed of a recovery may have copied the idempotency records of a snapshot, and a part of its spill, without installing
// it. The copied records are valid only as far as the spill or storage reaches, and those of its own log only after that.

// FindReplacedOffsets returns the offsets at which such a spill replaces the entries that the recovery commits.
func FindReplacedOffsets(partition *cluster.Partition, epoch cluster.Epoch, spillThrough, tableThrough logpos.Offset) cluster.OffsetRange {
	if partition.LogRecoverySeed != epoch || len(partition.MayBeLostAfter) == 0 {
		return cluster.OffsetRange{}
	}
	return cluster.OffsetRange{After: partition.MayBeLostAfter[len(partition.MayBeLostAfter)-1], Through: min(spillThrough, tableThrough)}
}

// isReplaced reports whether the table already has the valid record of the entry that is being applied.
func (m *Machine) isReplaced() bool {
	return m.State.RecoveryCount < m.RecoveryCount && m.ReplacedOffsets.Contains(m.State.Offset)
}

// HasReplacedEntries reports whether the log still has such entries. A new replica must not
// start from them, because it would take their records in place of the copied ones.
func (m *Machine) HasReplacedEntries() bool {
	return m.Checkpoint.RecoveryCount < m.RecoveryCount && m.ReplacedOffsets.After < m.ReplacedOffsets.Through
}

// CheckSuffixesImported fails while storage has idempotency records or drop counts
// that a recovery has lost from the log (I1).
func (m *Machine) CheckSuffixesImported() error {
	if m.State.ImportedTailCount < len(m.StorageSuffixes) {
		return status.Errorf(status.Unavailable, "partition %d is being recovered, and waits for the idempotency records of its storage replicas", m.Partition)
	}
	return nil
}

// FindDivergence returns the offset after which stored, the history of a storage replica, differs
// from the log. That takes a leader which was elected by a replica with an undetected rollback.
func (m *Machine) FindDivergence(stored partitionrpc.History) (commonOffset logpos.Offset, hasDiverged bool) {
	terms := m.State.Terms
	// Storage keeps what a recovery has lost from the log.
	if partitionrpc.GetRecoveryCount(stored.Through) != m.RecoveryCount {
		return 0, false
	}
	commonOffset, isKnown := stored.Terms.FindCommonOffset(terms)
	if !isKnown {
		// An earlier release wrote no tag, and the log forgets the terms that storage has passed.
		if stored.Terms.FindTerm(stored.Through).Tag == 0 || terms.FindTerm(stored.Through).Number == 0 {
			return 0, false
		}
		commonOffset = m.State.Durable
	}
	commonOffset = max(min(commonOffset, m.State.Offset), m.GetOffset(0))
	return commonOffset, commonOffset < stored.Through
}
