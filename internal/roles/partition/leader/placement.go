package leader

import (
	"math"
	"slices"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
)

// publishProgress proposes the durable offset and the version of clusterMap if
// the offset or the placement has changed. It reports false if an earlier leader acted on a newer map.
func (l *Leader) publishProgress(clusterMap *cluster.Map) (isMapCurrent bool) {
	l.log.Mutex.Lock()
	defer l.log.Mutex.Unlock()
	mapVersion := clusterMap.GetPlacementVersion()
	if mapVersion < l.mapVersion {
		return false
	}
	durable, copyCount := logpos.Offset(math.MaxUint64), 0
	placement := clusterMap.FindPartition(l.log.Partition)
	for _, storage := range placement.Storage {
		if storage.State == cluster.ReplicaActive {
			durable = min(durable, l.storageThrough[storage.Epoch])
			copyCount++
		}
	}
	// An offset from before a recovery may be no cut of this log.
	if copyCount < minStorageCopyCount || durable < l.durable || partitionrpc.GetRecoveryCount(durable) < l.log.RecoveryCount {
		durable = l.durable
	}
	if durable > l.durable || min(placement.Version, mapVersion) > l.mapVersion {
		if _, err := l.proposeLocked(logentry.EncodeUpdate(logentry.KindUpdate, logentry.Update{Durable: durable, MapVersion: mapVersion, Replicated: l.getReplicatedOffsetLocked()})); err != nil {
			return false
		}
		l.durable, l.mapVersion = durable, mapVersion
	}
	return true
}

// getReplicatedOffsetLocked returns a new state.Replicated, or 0.
func (l *Leader) getReplicatedOffsetLocked() logpos.Offset {
	raftStatus := l.log.Group.Status()
	if len(raftStatus.Voters) < minReplicatedVoterCount || raftStatus.MinMatch == 0 || l.log.State.RecoveryCount < l.log.RecoveryCount || l.log.CheckSuffixesImported() != nil {
		return 0
	}
	return l.log.GetOffset(raftStatus.MinMatch)
}

// reconcileMembers makes one step from the Raft configuration towards placement.
func (l *Leader) reconcileMembers(placement *cluster.Partition) multiraft.Status {
	var members []uint64
	for _, member := range placement.Log {
		if member.State == cluster.ReplicaJoining || member.State == cluster.ReplicaActive {
			members = append(members, uint64(member.Epoch))
		}
	}
	l.log.Group.Reconcile(l.term, members)
	return l.log.Group.Status()
}

// transferTowards starts a handover to preferred and reports whether it did. A leader that
// is cut off from storage may be cut off from preferred too, and then hands over to any voter.
func (l *Leader) transferTowards(preferred cluster.Epoch, raftStatus multiraft.Status) bool {
	if slices.Contains(raftStatus.Voters, uint64(preferred)) && slices.Contains(raftStatus.CaughtUp, uint64(preferred)) {
		l.log.Group.TransferLeadership(uint64(preferred))
		return true
	}
	return l.node.IsCutOffFromStorage(l.log.Partition) && l.log.TransferToAnyVoter(raftStatus)
}
