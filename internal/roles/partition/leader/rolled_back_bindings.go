package leader

import (
	"context"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
)

// A voter with an undetected rollback can elect a leader that lacks committed bindings. The third replica resends them when it
// returns, but an earlier retry would be stored beside the batch in its target. So a leader that a restarted voter may have
// elected without the third one first imports bindings. That is no proof of a rollback, so it waits only briefly.

const (
	// thirdReplicaTimeout keeps the partitions of a starting cluster from all reading each other.
	thirdReplicaTimeout   = 300 * time.Millisecond
	rollbackSearchTimeout = 2 * time.Second
)

// restoreRolledBackBindings precedes the first claim of the term.
func (l *Leader) restoreRolledBackBindings() {
	defer close(l.isClaimable)
	clusterMap := l.log.View.Map()
	l.log.Mutex.Lock()
	isBeingRecovered := l.checkRecoveredLocked() != nil
	l.log.Mutex.Unlock()
	isFirstTerm := l.termStartOffset <= l.log.GetOffset(multiraft.BootstrapIndex+1)
	if !cluster.DiversionGate.IsOpen(clusterMap.ClusterVersion) || len(clusterMap.Partitions) < 2 || isBeingRecovered || isFirstTerm || !l.mayLackCommittedEntries() {
		return
	}
	ctx, cancel := context.WithTimeout(l.ctx, rollbackSearchTimeout)
	defer cancel()
	if err := l.importAllBindings(ctx, l.termStartOffset, map[cluster.PartitionID]bool{}); err != nil && l.ctx.Err() == nil {
		l.log.Logger.Info("the leader follows a restart without its third log replica, and has not read the diverted batches of every partition", "error", err)
	}
}

// mayLackCommittedEntries is false after a handover, if two voters have been running since an earlier term, or if all three follow l.
func (l *Leader) mayLackCommittedEntries() bool {
	ctx, cancel := context.WithTimeout(l.ctx, thirdReplicaTimeout)
	defer cancel()
	if raftStatus := l.log.Group.Status(); raftStatus.FirstLeaderTerm < l.term && (!raftStatus.HasReplacedLeader || l.hasIntactFollower(ctx)) {
		return false
	}
	for l.log.GetOffset(l.log.Group.Status().MinMatch) < l.termStartOffset {
		if platform.Sleep(ctx, admissionPollInterval) != nil {
			return true
		}
	}
	return false
}

// hasIntactFollower reports whether the first other log replica that responds has known a leader before l since its start.
func (l *Leader) hasIntactFollower(ctx context.Context) bool {
	replicas := l.log.GetPlacement().Log
	firstTerms := make(chan uint64, len(replicas))
	for _, other := range replicas {
		if other.Epoch != l.log.Epoch && other.State == cluster.ReplicaActive {
			go func() {
				if firstTerm, err := protocol.FirstTermMethod.Call(ctx, l.log.Transport, transport.To(other.Node), &l.log.Partition); err == nil {
					firstTerms <- *firstTerm
				}
			}()
		}
	}
	select {
	case firstTerm := <-firstTerms:
		return firstTerm != 0 && firstTerm < l.term
	case <-ctx.Done():
		return false
	}
}

func (l *Leader) waitUntilClaimable(ctx context.Context) error {
	select {
	case <-l.isClaimable:
		return nil
	default:
	}
	select {
	case <-l.isClaimable:
		return nil
	case <-l.ctx.Done():
		return l.log.NewNotLeaderError()
	case <-ctx.Done():
		return status.Errorf(status.Unavailable, "the new leader of partition %d is not ready yet", l.log.Partition)
	}
}
