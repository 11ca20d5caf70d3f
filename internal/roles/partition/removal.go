package partition

import (
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
	"github.com/torvik/tombline/internal/roles/partition/recovery"
	"github.com/torvik/tombline/internal/stores/store"
)

// prepareRemoval implements replicaset.Config.PrepareRemoval. The replica may have the last copy of batches (I4).
func (h *Host) prepareRemoval(partition cluster.PartitionID, registration cluster.Replica, directory string) bool {
	if isStarted, isFinished := h.removals.GetState(registration.Epoch); isStarted {
		return isFinished
	}
	if names, _ := h.env.FS.List(directory); len(names) == 0 { // The removal reports an error.
		return true
	}
	log := &raftlog.Log{Node: h.node, Logger: h.env.Logger.With("partition", partition, "epoch", registration.Epoch), Epoch: registration.Epoch}
	log.Partition = partition
	discarded := &recovery.DiscardedReplica{
		Log: log, Directory: directory, LogDirectory: h.env.FS.PathJoin(directory, LogDirectoryName), Resender: h.Resender, ReleasedLinks: &h.releasedLinks,
		OpenSpill: func() (*store.Store, error) { return h.openSpillStore(partition, registration, directory) },
	}
	h.removals.StartTask(log.Logger, registration.Epoch, 0, discarded.ResendBatches)
	return false
}
