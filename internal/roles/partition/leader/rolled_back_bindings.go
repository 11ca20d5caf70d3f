package leader

import (
	"context"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partition/logentry"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
)

// A voter with an undetected rollback can elect a leader that lacks committed bindings. The third replica resends them when it
// returns, but an earlier retry would be stored beside the batch in its target. So a leader responds to no batch until it has
// confirmed its bindings (I1). Usually one call does that. After a restart it takes every log replica, or else the import from every partition.

const (
	// The import starts after replicaCheckTimeout, which keeps the partitions of a starting cluster from all reading each other.
	replicaCheckTimeout = 300 * time.Millisecond
	// The checks of one replica are spaced within these bounds.
	minReplicaCheckDelay, maxReplicaCheckDelay = 2 * time.Millisecond, 500 * time.Millisecond
)

// confirmBindings precedes the first claim of the term. isImported is set if the term has restored the bindings after a recovery.
// It reports false if the gate of bindings is closed.
func (l *Leader) confirmBindings(isImported bool) (isGateOpen bool) {
	clusterMap := l.log.View.Map()
	if !cluster.DiversionGate.IsOpen(clusterMap.ClusterVersion) {
		close(l.isConfirmed)
		return false
	}
	if !isImported && len(clusterMap.Partitions) > 1 {
		ctx, cancel := context.WithCancel(l.ctx)
		var importer sync.WaitGroup
		importer.Go(func() {
			if platform.Sleep(ctx, replicaCheckTimeout) == nil {
				l.importBindingsUntilDone(ctx, l.termStartOffset)
				cancel()
			}
		})
		l.waitForReplicas(ctx)
		cancel()
		importer.Wait()
	}
	// The end of the term follows an error.
	if l.proposeConfirmation() == nil {
		close(l.isConfirmed)
	}
	return true
}

func (l *Leader) proposeConfirmation() error {
	l.log.Mutex.Lock()
	defer l.log.Mutex.Unlock()
	_, err := l.proposeLocked(logentry.EncodeUpdate(logentry.KindUpdate, logentry.Update{ConfirmedTerm: l.term}))
	return err
}

// confirmAfterUpgrade logs the confirmation of a term that has started before any binding could exist, once its gate opens.
func (l *Leader) confirmAfterUpgrade() {
	for changed := l.log.View.MapChanged(); !cluster.DiversionGate.IsOpen(l.log.View.Map().ClusterVersion); changed = l.log.View.MapChanged() {
		select {
		case <-changed:
		case <-l.ctx.Done():
			return
		}
	}
	_ = l.proposeConfirmation() // It fails only at the end of the term.
}

// waitForReplicas returns when ctx ends, or when the log replicas that follow l without a binding to resend include every one
// that can have a committed binding: all of them, or two that have been running since the last confirmed term.
func (l *Leader) waitForReplicas(ctx context.Context) {
	l.log.Mutex.Lock()
	confirmedTerm := l.log.State.ConfirmedTerm
	l.log.Mutex.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	var checks sync.WaitGroup
	defer checks.Wait()
	defer cancel()
	replicas := l.log.GetPlacement().Log
	isIntact := make(chan bool, len(replicas))
	for _, member := range replicas {
		checks.Go(func() {
			if firstTerm, err := l.waitUntilFollowed(ctx, member.Node); err == nil {
				isIntact <- member.State == cluster.ReplicaActive && firstTerm <= confirmedTerm
			}
		})
	}
	for followerCount, intactCount := 0, 0; followerCount < len(replicas) && intactCount < 2; followerCount++ {
		select {
		case result := <-isIntact:
			if result {
				intactCount++
			}
		case <-ctx.Done():
			return
		}
	}
}

// waitUntilFollowed returns the FirstLeaderTerm of the log replica on node, once that has an entry of l and no binding to resend.
func (l *Leader) waitUntilFollowed(ctx context.Context, node cluster.NodeID) (firstTerm uint64, err error) {
	for backoff := (platform.Backoff{Min: minReplicaCheckDelay, Max: maxReplicaCheckDelay}); err == nil; err = backoff.Wait(ctx) {
		response, callError := protocol.CheckReplicaMethod.Call(transport.WithFailover(ctx), l.log.Transport, transport.To(node), &l.log.Partition)
		if callError == nil && response.LastTerm == l.term && response.FirstLeaderTerm != 0 && !response.HasUnsentBindings {
			return response.FirstLeaderTerm, nil
		}
	}
	return 0, err
}

func (l *Leader) hasConfirmedBindings() bool {
	select {
	case <-l.isConfirmed:
		return true
	default:
		return false
	}
}

// waitUntilConfirmed returns nil once confirmBindings has finished. It fails at once while the log is being recovered, or an import is late.
func (l *Leader) waitUntilConfirmed(ctx context.Context) error {
	if l.hasConfirmedBindings() {
		return nil
	}
	l.log.Mutex.Lock()
	err := l.checkRecoveredLocked()
	l.log.Mutex.Unlock()
	if err != nil {
		return err
	}
	select {
	case <-l.isConfirmed:
		return nil
	case <-l.ctx.Done():
		return l.log.NewNotLeaderError()
	case <-ctx.Done():
		return status.Errorf(status.Unavailable, "the new leader of partition %d has not confirmed its idempotency records yet", l.log.Partition)
	}
}
