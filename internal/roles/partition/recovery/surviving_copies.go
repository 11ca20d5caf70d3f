package recovery

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/wal"
)

// A log recovery continues the entries of one replica. Any other copy of a batch on a surviving collector may be the last
// one of an acknowledged batch: an attempt that a later leader has replaced, or an entry or a spill of another replica.
// Its holder resends it before it deletes it, and acknowledges no further erasure until then.

// entryCopy is an entry that a log replica has stored, whether or not it is still a part of its log.
type entryCopy struct {
	Offset logpos.Offset
	Term   uint64
	Data   []byte
	// IsCommitted is set if the holder knows that the entry was committed.
	IsCommitted bool
	// isBackup is set if KeepLoggedBatches has added the entry, which is resent only after a loss of storage.
	isBackup bool
}

// readLogCopies returns the entries in the log files of directory, and the number of recoveries that the log has passed.
func readLogCopies(log *raftlog.Log, directory string) (entries []entryCopy, recoveryCount uint64, err error) {
	copies, recoveryCount, err := wal.ReadEntryCopies(log.Env.FS, directory)
	for _, found := range copies {
		offset := partitionrpc.ComputeOffset(found.RecoveryCount, logpos.Index(found.Index))
		entries = append(entries, entryCopy{Offset: offset, Term: found.Term, Data: found.Data, IsCommitted: found.IsCommitted})
	}
	return entries, recoveryCount, err
}

// recoveredLog tells what the recoveries of a partition have kept of its earlier logs.
type recoveredLog struct {
	partition *cluster.Partition
	// terms and through are the history of the leader.
	terms   partitionrpc.Terms
	through logpos.Offset
}

// getKeptOffset returns the offset through which every later recovery has kept the log with recoveryCount.
func (r recoveredLog) getKeptOffset(recoveryCount uint64) logpos.Offset {
	if recoveryCount >= uint64(len(r.partition.MayBeLostAfter)) {
		return math.MaxUint64
	}
	return slices.Min(r.partition.MayBeLostAfter[recoveryCount:])
}

// findSeed returns the description of the seed of the recovery with index, or nil if it has started a new log.
func (r recoveredLog) findSeed(index uint64) *cluster.RecoveredLogSuffix {
	position := slices.IndexFunc(r.partition.RecoveredLogSuffixes, func(suffix cluster.RecoveredLogSuffix) bool { return uint64(suffix.Index) == index })
	if position < 0 {
		return nil
	}
	return &r.partition.RecoveredLogSuffixes[position]
}

// FindMaxSeedIndex returns multiraft.GroupConfig.MaxRecoveryIndex for the last recovery of partition. The seed resends what it discards.
func FindMaxSeedIndex(partition *cluster.Partition) logpos.Index {
	if seed := (recoveredLog{partition: partition}).findSeed(partition.LogRecoveryCount - 1); seed != nil && seed.IsTruncated {
		return partitionrpc.GetIndex(partitionrpc.GetRecoveryCount(seed.SeedThrough), seed.SeedThrough)
	}
	return 0
}

func containsOffset(ranges []cluster.OffsetRange, offset logpos.Offset) bool {
	return slices.ContainsFunc(ranges, func(offsets cluster.OffsetRange) bool { return offsets.Contains(offset) })
}

// isDeclaredLost reports whether the rows of the committed entry at offset were lost with both storage replicas, or with every row shard.
func (r recoveredLog) isDeclaredLost(offset logpos.Offset) bool {
	// Two conflicting histories have at least their first entry in common.
	if slices.ContainsFunc(r.partition.LostBatches, func(lost cluster.OffsetRange) bool { return lost.After == 0 && lost.Contains(offset) }) {
		return true
	}
	gap := cluster.OffsetRange{After: r.partition.GapAfter, Through: r.partition.GapThrough}
	return containsOffset(r.partition.LostBatches, offset) && (offset <= r.partition.LostThrough || gap.Contains(offset))
}

// mayDuplicate reports whether the rows at offset may be stored, although the leader lacks or ignores their idempotency
// record. That follows from conflicting histories, of which nothing tells which one storage has taken.
func (r recoveredLog) mayDuplicate(offset logpos.Offset, isAbsentFromLog bool) bool {
	if !containsOffset(r.partition.LostBatches, offset) && !containsOffset(r.partition.ConflictingBatches, offset) || r.isDeclaredLost(offset) {
		return false
	}
	seed := r.findSeed(partitionrpc.GetRecoveryCount(offset))
	return !isAbsentFromLog || seed == nil || seed.StorageThrough == nil || offset <= *seed.StorageThrough
}

// isBeyondSeed reports whether offset is neither in storage nor in the log that the next recovery has continued.
func (r recoveredLog) isBeyondSeed(offset logpos.Offset) bool {
	recoveryCount := partitionrpc.GetRecoveryCount(offset)
	if recoveryCount >= uint64(len(r.partition.MayBeLostAfter)) || offset <= r.partition.MayBeLostAfter[recoveryCount] || containsOffset(r.partition.StorageSuffixes, offset) {
		return false
	}
	seed := r.findSeed(recoveryCount)
	return seed == nil || seed.SeedThrough > 0 && offset > seed.SeedThrough
}

// lacksEntry reports whether it is certain that neither the log nor storage has entry.
func (r recoveredLog) lacksEntry(entry entryCopy) bool {
	if entry.IsCommitted && r.isDeclaredLost(entry.Offset) || r.isBeyondSeed(entry.Offset) {
		return true
	}
	recoveryCount := partitionrpc.GetRecoveryCount(entry.Offset)
	for index := recoveryCount; index < r.partition.LogRecoveryCount; index++ {
		if r.findSeed(index) == nil {
			return false // The terms are those of a new log.
		}
	}
	if r.terms.FindTerm(entry.Offset).Number == 0 || containsOffset(r.partition.StorageSuffixes, entry.Offset) {
		return false
	}
	// This compares indexes, since a replica that joins a recovered log writes its earlier entries under the new count.
	position := slices.IndexFunc(r.terms, func(term partitionrpc.Term) bool { return term.Number == entry.Term })
	if position < 0 || position+1 == len(r.terms) {
		return position < 0
	}
	next := r.terms[position+1].Start
	return partitionrpc.GetIndex(recoveryCount, entry.Offset) >= partitionrpc.GetIndex(partitionrpc.GetRecoveryCount(next), next)
}

// isKept reports whether entry is committed at an offset that the recoveries have kept. Only a diverged log has another entry there.
func (r recoveredLog) isKept(entry entryCopy) bool {
	return entry.IsCommitted && entry.Offset <= r.getKeptOffset(partitionrpc.GetRecoveryCount(entry.Offset))
}

// isPartlyLost reports whether the recoveries have kept entry in the log, but may have lost some of its rows.
func (r recoveredLog) isPartlyLost(entry entryCopy) bool {
	entry.IsCommitted = entry.IsCommitted || r.terms.FindTerm(entry.Offset).Number == entry.Term
	return r.isKept(entry) && r.partition.CountPartialLosses(entry.Offset) > 0 && !containsOffset(r.partition.LostBatches, entry.Offset)
}

// readRecoveredLog fails unless the partition of log has a leader, which has passed every recovery of the local map and no other.
func readRecoveredLog(ctx context.Context, log *raftlog.Log) (recoveredLog, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	history, err := log.ReadLeaderHistory(ctx)
	if err != nil {
		return recoveredLog{}, err
	}
	recovered := recoveredLog{partition: log.GetPlacement(), terms: history.Terms, through: history.Through}
	if partitionrpc.GetRecoveryCount(history.Through) != recovered.partition.LogRecoveryCount {
		return recoveredLog{}, errors.New("the leader and the cluster map differ in the number of log recoveries")
	}
	return recovered, nil
}

// resendEntryCopy resends entry, which precedes a recovery, unless that has kept it. The leader recognizes a batch
// with an idempotency record. Drops and other batches would count twice, so they are resent only if they are certainly absent.
func (r Resender) resendEntryCopy(ctx context.Context, log *raftlog.Log, recovered recoveredLog, entry entryCopy) error {
	isAbsent := recovered.lacksEntry(entry)
	if recovered.isConflicting(entry.Offset, isAbsent) {
		return r.resendConflictingEntry(ctx, log, entry)
	}
	if !isAbsent && recovered.isPartlyLost(entry) {
		return r.returnLostRows(ctx, log, recovered.partition, entry)
	}
	if !isAbsent && recovered.isKept(entry) || (entry.IsCommitted || !isAbsent) && recovered.mayDuplicate(entry.Offset, isAbsent) {
		return nil
	}
	decoded, err := logentry.Decode(entry.Data)
	if err != nil {
		return err
	}
	if !isAbsent {
		decoded.Drops = nil
	}
	if !isAbsent && !decoded.IsDeduplicated || decoded.Kind == logentry.KindBatch && hasExpired(log, &decoded.Record) {
		return nil
	}
	if !isAbsent {
		if isHandled, err := r.resendRegroupedEntry(ctx, log, recovered.partition, entry, &decoded); isHandled || err != nil {
			return err
		}
	}
	// The position of the first response is among those that the recovery has declared lost.
	decoded.Record.Partition, decoded.Record.Offset = 0, 0
	source := protocol.FromOverwrittenEntry
	if entry.IsCommitted {
		source = protocol.FromDivergedLog
	}
	return r.resendEntry(ctx, log, entry, &decoded, source)
}

// hasExpired reports whether the rows of the batch with idempotencyRecord have left the retention.
func hasExpired(log *raftlog.Log, idempotencyRecord *idempotency.Record) bool {
	return time.Unix(int64(idempotencyRecord.ArrivalSeconds), 0).Before(log.Clock.Now().Add(-log.Retention.Get()))
}
