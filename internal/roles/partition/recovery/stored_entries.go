package recovery

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

// A log drops the batches that storage has taken (I4). If both storage replicas or all holders of a shard are lost by then, its files
// have the last copy. So a replica that starts, or sees such nodes down, keeps the batches of its files with the overwritten
// entries, as backups, until those nodes are up or a recovery has declared the batches lost.

const (
	storagePollInterval = time.Second
	// recentWindowCount windows can have the batches of a running log.
	recentWindowCount = 2
)

var errStorageUnavailable = errors.New("no storage replica confirms the batches that the log has dropped")

// KeepLoggedBatches adds the batches in the log files of logDirectory. It writes nothing.
func (o *OverwriteRepair) KeepLoggedBatches(logDirectory string) error {
	o.log.Mutex.Lock()
	checkpointOffset := o.log.Checkpoint.Offset
	o.log.Mutex.Unlock()
	entries, recoveryCount, err := readLogCopies(o.log, logDirectory)
	if err != nil || len(entries) == 0 || recoveryCount != o.log.RecoveryCount {
		return err
	}
	entries = slices.DeleteFunc(entries, func(entry entryCopy) bool {
		if partitionrpc.GetRecoveryCount(entry.Offset) != recoveryCount {
			return true
		}
		decoded, err := logentry.Decode(entry.Data)
		return err != nil || decoded.Kind != logentry.KindBatch || decoded.IsStored
	})
	for index := range entries {
		entries[index].isBackup = true
	}
	o.storage.observeShards(o.log.Layouts.Layout().Windows)
	// The replica acknowledges the erasures of its checkpoint under this lock, and no entry of the files before it may return
	// to the disk (I7). The offset does not identify those: a replaced entry of such a file can have any.
	o.log.Mutex.Lock()
	defer o.log.Mutex.Unlock()
	if o.log.Checkpoint.Offset != checkpointOffset {
		return errors.New("the log was truncated during the read of its files")
	}
	if entries = slices.DeleteFunc(entries, func(entry entryCopy) bool { return entry.Offset <= checkpointOffset }); len(entries) > 0 {
		o.Uncommitted.addEntries(entries)
	}
	return nil
}

// RunStorageWatch calls KeepLoggedBatches whenever the last storage node of the partition, or the last holder of a recent shard, has gone down,
// and after each loss that a recovery declares. It then also keeps the lost batches of the spill.
func (o *OverwriteRepair) RunStorageWatch(logDirectory string) {
	knownLosses := listLosses(o.log.GetPlacement())
	var spillLosses []cluster.OffsetRange
	for isKept := false; platform.Sleep(o.log.Context, storagePollInterval) == nil; {
		o.keptLinks.removeExpiredRows()
		placement := o.log.GetPlacement()
		losses := listLosses(placement)
		if !slices.Equal(losses, knownLosses) && o.KeepLoggedBatches(logDirectory) == nil {
			knownLosses = losses
		}
		// KeepDroppedBatches tries again after an error.
		if !slices.Equal(losses, spillLosses) {
			spillLosses, _ = losses, o.keepLostSpill(placement, math.MaxUint64)
		}
		isDown := o.storage.observeStorage(placement)
		windows := o.log.Layouts.Layout().Windows
		isDown = o.storage.observeShards(windows[max(len(windows)-recentWindowCount, 0):]) || isDown
		// A truncation can fail the read.
		isKept = isDown && (isKept || o.KeepLoggedBatches(logDirectory) == nil)
	}
}

// mayBeOnlyInStorage reports whether the log, whose leader has applied it through leaderOffset, can have left the batch at offset to storage.
func (o *OverwriteRepair) mayBeOnlyInStorage(offset, leaderOffset logpos.Offset) bool {
	o.log.Mutex.Lock()
	defer o.log.Mutex.Unlock()
	return offset <= o.log.State.Durable || o.log.State.Offset < leaderOffset && o.log.HasState(cluster.ReplicaActive)
}

// resendLostEntry resends the batch of entry, for which partition has hasLostRows. The log has kept its drops.
// term is the leader's at that offset. If it is zero, the leader has forgotten it, and only its idempotency table shows whether entry was committed.
func (r Resender) resendLostEntry(ctx context.Context, log *raftlog.Log, partition *cluster.Partition, entry entryCopy, term partitionrpc.Term) error {
	decoded, err := logentry.Decode(entry.Data)
	if err != nil || decoded.Kind != logentry.KindBatch || decoded.IsStored || hasExpired(log, &decoded.Record) {
		return err
	}
	// A replica that joins a recovered log writes its earlier entries under the new count, which gives them false offsets.
	if term.Number != 0 && partitionrpc.GetRecoveryCount(term.Start) != partitionrpc.GetRecoveryCount(entry.Offset) {
		return nil
	}
	if term.Number == 0 && !entry.IsCommitted {
		if isLogged, err := isLogged(log, entry.Offset, &decoded); !isLogged {
			return err
		}
	}
	if !containsOffset(partition.LostBatches, entry.Offset) {
		return r.returnLostRows(ctx, log, partition, entry)
	}
	decoded.Drops, decoded.Record.Partition, decoded.Record.Offset = nil, 0, 0
	return r.resendEntry(ctx, log, entry, &decoded, protocol.FromDivergedLog)
}

// hasLostRows reports whether a recovery has declared some or all rows at offset lost.
func hasLostRows(partition *cluster.Partition, offset logpos.Offset) bool {
	return containsOffset(partition.LostBatches, offset) || partition.CountPartialLosses(offset) > 0
}

// isLogged reports whether the idempotency table has the batch decoded at offset.
func isLogged(log *raftlog.Log, offset logpos.Offset, decoded *logentry.Entry) (isLogged bool, err error) {
	err = idempotency.NewTable(log.Database, log.Epoch).ForEachRecord(offset-1, offset, func(logged *idempotency.LoggedRecord) bool {
		isLogged = decoded.IsDeduplicated && logged.ID == decoded.Record.ID && logged.PayloadDigest == decoded.Record.PayloadDigest
		return false
	})
	if log.Database.IsDamaged() {
		return false, nil
	}
	return isLogged, err
}
