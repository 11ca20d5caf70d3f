package recovery

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/replication/transfer"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
)

// downDetectionTimeout exceeds the time in which the controllers find a node down.
const downDetectionTimeout = 30 * time.Second

// storageWatch tells a log replica whether storage and the shards still have the batches that it has left to them.
type storageWatch struct {
	log *raftlog.Log
	// storageDownAt is the last time at which every storage node was known to be down, or that of the opening.
	storageDownAt atomic.Pointer[time.Time]
	// storageBehindAt, unless nil, is the last time at which storage responded without what the log has left to it.
	storageBehindAt atomic.Pointer[time.Time]
	// shardDownAt, unless nil, is the last time at which every holder of a row shard was known to be down.
	shardDownAt atomic.Pointer[time.Time]
}

func newStorageWatch(log *raftlog.Log) *storageWatch {
	w := &storageWatch{log: log}
	w.storageDownAt.Store(new(time.Now()))
	return w
}

// observeShards reports whether all holders of a row shard of windows are down, and records the time if so.
func (w *storageWatch) observeShards(windows []*layout.Window) (isDown bool) {
	runningNodes := map[cluster.NodeID]bool{}
	nodes := w.log.View.Map().Nodes
	for index := range nodes {
		if node := &nodes[index]; node.HasRole(cluster.RoleStorage) && !node.Decommissioned && !w.log.View.IsDown(node.ID) {
			runningNodes[node.ID] = true
		}
	}
	isDown = slices.ContainsFunc(windows, func(window *layout.Window) bool {
		return !window.IsEmpty() && slices.ContainsFunc(window.Shards[layout.RowShard], func(shard layout.Shard) bool {
			return !shard.IsLost && !slices.ContainsFunc(shard.Holders, func(holder cluster.NodeID) bool { return runningNodes[holder] })
		})
	})
	if isDown {
		w.shardDownAt.Store(new(time.Now()))
	}
	return isDown
}

// areShardsAvailable reports whether every row shard has had a running holder for downDetectionTimeout. That outlasts
// a failover of the controllers, and the time between the layout and the cluster map of a recovery.
func (w *storageWatch) areShardsAvailable() bool {
	w.observeShards(w.log.Layouts.Layout().Windows)
	return !isRecent(w.shardDownAt.Load())
}

// isRecent reports whether observedAt, which may be nil, is within downDetectionTimeout.
func isRecent(observedAt *time.Time) bool {
	return observedAt != nil && time.Since(*observedAt) <= downDetectionTimeout
}

// observeStorage reports whether the node of every active storage replica of placement is down, and records the time if so.
func (w *storageWatch) observeStorage(placement *cluster.Partition) (isDown bool) {
	isDown = !slices.ContainsFunc(placement.Storage, func(storage cluster.Replica) bool {
		return storage.State == cluster.ReplicaActive && !w.log.View.IsDown(storage.Node)
	})
	if isDown {
		w.storageDownAt.Store(new(time.Now()))
	}
	return isDown
}

// findStoredOffset returns an offset through which an active storage replica of placement has the log, which has left the offsets
// through durable to storage. That is the maximum once the cluster map has shown such a replica for long.
func (w *storageWatch) findStoredOffset(ctx context.Context, placement *cluster.Partition, durable logpos.Offset) (stored logpos.Offset, isAvailable bool) {
	// A new controller leader reports no node as down until it has detected that again.
	if w.observeStorage(placement); !isRecent(w.storageDownAt.Load()) {
		return math.MaxUint64, true
	}
	return w.readStoredOffset(ctx, slices.DeleteFunc(slices.Clone(placement.Storage), func(storage cluster.Replica) bool { return w.log.View.IsDown(storage.Node) }), durable)
}

// readStoredOffset is findStoredOffset by calls of replicas.
func (w *storageWatch) readStoredOffset(ctx context.Context, replicas []cluster.Replica, durable logpos.Offset) (stored logpos.Offset, isAvailable bool) {
	isBehind := false
	for _, storage := range replicas {
		if storage.State != cluster.ReplicaActive {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, voterTimeout)
		description, err := transfer.SourceReplica{Transport: w.log.Transport, Kind: transfer.Storage, Node: storage.Node, Partition: w.log.Partition}.Describe(ctx)
		if cancel(); err != nil {
			continue
		} else if description.Through >= durable {
			// It may have skipped the offsets of a loss that the local cluster map lacks yet.
			if isRecent(w.storageBehindAt.Load()) {
				return 0, false
			}
			return description.Through, true
		}
		isBehind = true // A replica whose directory was deleted responds too.
	}
	if now := time.Now(); isBehind {
		w.storageDownAt.Store(&now)
		w.storageBehindAt.Store(&now)
	}
	return 0, false
}
