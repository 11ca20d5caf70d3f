package recovery

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/transfer"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/idempotency"
)

// A log drops the batches that storage has taken (I4). If both storage replicas or all holders of a shard are lost by then, its files
// have the last copy. So a replica that starts, or sees such nodes down, keeps the batches of its files with the overwritten
// entries, as backups, until those nodes are up or a recovery has declared the batches lost.

const (
	storagePollInterval = time.Second
	// downDetectionTimeout exceeds the time in which the controllers find a node down.
	downDetectionTimeout = 30 * time.Second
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
	o.observeShards(o.log.Layouts.Layout().Windows)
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
// and after each loss that a recovery declares.
func (o *OverwriteRepair) RunStorageWatch(logDirectory string) {
	listLosses := func(placement *cluster.Partition) []cluster.OffsetRange {
		return slices.Concat(placement.LostBatches, placement.PartlyLostBatches)
	}
	knownLosses := listLosses(o.log.GetPlacement())
	for isKept := false; platform.Sleep(o.log.Context, storagePollInterval) == nil; {
		o.keptLinks.removeExpiredRows()
		placement := o.log.GetPlacement()
		if losses := listLosses(placement); !slices.Equal(losses, knownLosses) && o.KeepLoggedBatches(logDirectory) == nil {
			knownLosses = losses
		}
		isDown := !o.hasRunningStorageNode(placement)
		if isDown {
			o.storageDownAt.Store(new(time.Now()))
		}
		windows := o.log.Layouts.Layout().Windows
		isDown = o.observeShards(windows[max(len(windows)-recentWindowCount, 0):]) || isDown
		// A truncation can fail the read.
		isKept = isDown && (isKept || o.KeepLoggedBatches(logDirectory) == nil)
	}
}

// observeShards reports whether all holders of a row shard of windows are down, and records the time if so.
func (o *OverwriteRepair) observeShards(windows []*layout.Window) (isDown bool) {
	runningNodes := map[cluster.NodeID]bool{}
	nodes := o.log.View.Map().Nodes
	for index := range nodes {
		if node := &nodes[index]; node.HasRole(cluster.RoleStorage) && !node.Decommissioned && !o.log.View.IsDown(node.ID) {
			runningNodes[node.ID] = true
		}
	}
	isDown = slices.ContainsFunc(windows, func(window *layout.Window) bool {
		return !window.IsEmpty() && slices.ContainsFunc(window.Shards[layout.RowShard], func(shard layout.Shard) bool {
			return !shard.IsLost && !slices.ContainsFunc(shard.Holders, func(holder cluster.NodeID) bool { return runningNodes[holder] })
		})
	})
	if isDown {
		o.shardDownAt.Store(new(time.Now()))
	}
	return isDown
}

// areShardsAvailable reports whether every row shard has had a running holder for downDetectionTimeout. That outlasts
// a failover of the controllers, and the time between the layout and the cluster map of a recovery.
func (o *OverwriteRepair) areShardsAvailable() bool {
	o.observeShards(o.log.Layouts.Layout().Windows)
	downAt := o.shardDownAt.Load()
	return downAt == nil || time.Since(*downAt) > downDetectionTimeout
}

func (o *OverwriteRepair) hasRunningStorageNode(placement *cluster.Partition) bool {
	return slices.ContainsFunc(placement.Storage, func(storage cluster.Replica) bool {
		return storage.State == cluster.ReplicaActive && !o.log.View.IsDown(storage.Node)
	})
}

// isStorageAvailable reports whether an active storage replica of placement has what the log has left to storage, or is only cut off from this node.
func (o *OverwriteRepair) isStorageAvailable(ctx context.Context, placement *cluster.Partition) bool {
	// A new controller leader reports no node as down until it has detected that again.
	if time.Since(*o.storageDownAt.Load()) > downDetectionTimeout {
		return o.hasRunningStorageNode(placement)
	}
	o.log.Mutex.Lock()
	durable := o.log.State.Durable
	o.log.Mutex.Unlock()
	return slices.ContainsFunc(placement.Storage, func(storage cluster.Replica) bool {
		if storage.State != cluster.ReplicaActive || o.log.View.IsDown(storage.Node) {
			return false
		}
		ctx, cancel := context.WithTimeout(ctx, voterTimeout)
		defer cancel()
		description, err := transfer.SourceReplica{Transport: o.log.Transport, Kind: transfer.Storage, Node: storage.Node, Partition: o.log.Partition}.Describe(ctx)
		// A replica whose directory was deleted responds too.
		if err == nil && description.Through < durable {
			o.storageDownAt.Store(new(time.Now()))
			return false
		}
		return err == nil
	})
}

// mayBeOnlyInStorage reports whether the log, whose leader has applied it through leaderOffset, can have left the batch at offset to storage.
func (o *OverwriteRepair) mayBeOnlyInStorage(offset, leaderOffset logpos.Offset) bool {
	o.log.Mutex.Lock()
	defer o.log.Mutex.Unlock()
	return offset <= o.log.State.Durable || o.log.State.Offset < leaderOffset && o.log.HasState(cluster.ReplicaActive)
}

// resendLostEntry resends the batch of entry, for which partition has hasLostRows. The log has kept its drops.
// Unless isInHistory, the leader has forgotten the term of that offset, and only its idempotency table shows whether entry was committed.
func (o *OverwriteRepair) resendLostEntry(ctx context.Context, partition *cluster.Partition, entry entryCopy, isInHistory bool) error {
	decoded, err := logentry.Decode(entry.Data)
	if err != nil || decoded.Kind != logentry.KindBatch || decoded.IsStored || hasExpired(o.log, &decoded.Record) {
		return err
	}
	if !isInHistory && !entry.IsCommitted {
		if isLogged, err := o.isLogged(entry.Offset, &decoded); !isLogged {
			return err
		}
	}
	if !containsOffset(partition.LostBatches, entry.Offset) {
		return o.resender.returnLostRows(ctx, o.log, partition, entry)
	}
	decoded.Drops, decoded.Record.Partition, decoded.Record.Offset = nil, 0, 0
	return o.resender.resendEntry(ctx, o.log, entry, &decoded, protocol.FromDivergedLog)
}

// hasLostRows reports whether a recovery has declared some or all rows at offset lost.
func hasLostRows(partition *cluster.Partition, offset logpos.Offset) bool {
	return containsOffset(partition.LostBatches, offset) || partition.CountPartialLosses(offset) > 0
}

// isLogged reports whether the idempotency table has the batch decoded at offset.
func (o *OverwriteRepair) isLogged(offset logpos.Offset, decoded *logentry.Entry) (isLogged bool, err error) {
	err = idempotency.NewTable(o.log.Database, o.log.Epoch).ForEachRecord(offset-1, offset, func(logged *idempotency.LoggedRecord) bool {
		isLogged = decoded.IsDeduplicated && logged.ID == decoded.Record.ID && logged.PayloadDigest == decoded.Record.PayloadDigest
		return false
	})
	if o.log.Database.IsDamaged() {
		return false, nil
	}
	return isLogged, err
}
