// Package raftlog is what the parts of one log replica share: its Raft group with the applied
// state, and its idempotency table.
package raftlog

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/diskspace"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/clusterclock"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/state"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/keystore"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// Node is the services of the node that its log replicas use.
type Node struct {
	Env        platform.Env
	View       cluster.View
	Layouts    layout.View
	Transport  *transport.Transport
	Router     *routing.Router
	Stores     *store.Manager
	Tombstones *tombstone.Set
	Disk       *diskspace.Monitor
	Clock      *clusterclock.Clock
	// Retention is how long storage keeps a record.
	Retention settings.Duration
	// Database holds the idempotency tables.
	Database *keystore.Database
	// IsResetting is set while the node checks whether it may reset Database, and after it has decided to.
	IsResetting atomic.Bool
	// ReportSoon asks for an early heartbeat.
	ReportSoon func()
}

// GetArrivalSeconds returns the time by the clock of retention.
func (n *Node) GetArrivalSeconds() uint64 { return uint64(max(n.Clock.Now().Unix(), 0)) }

// Log is the Raft group of one log replica, and what it has applied.
//
// The lock order is the write lock of the spill, Mutex, then the locks inside Group, the spill and the table.
// In every package of the partition, a function whose name ends in Locked requires Mutex.
type Log struct {
	*Node
	Logger *slog.Logger
	Epoch  cluster.Epoch
	Group  *multiraft.Group
	// Context ends when the replica closes.
	Context context.Context
	// Changed is notified for every change of the fields below except a batch, and for those of the spill.
	Changed platform.Notifier

	// Mutex guards the fields below, apart from the immutable Machine.Config.
	Mutex sync.Mutex
	state.Machine
	// IsLeader is set while the replica leads and has applied all earlier terms.
	IsLeader bool
	// Failure is an error that has ended the replica.
	Failure error
}

// GetPlacement returns the partition in the current cluster map.
func (l *Log) GetPlacement() *cluster.Partition {
	return l.View.Map().FindPartition(l.Partition)
}

// HasState reports whether the cluster map lists the replica in expected.
func (l *Log) HasState(expected cluster.ReplicaState) bool {
	return slices.ContainsFunc(l.GetPlacement().Log, func(member cluster.Replica) bool { return member.Epoch == l.Epoch && member.State == expected })
}

// ResolveNode returns the node of the log replica with the Raft ID replicaID.
func (l *Log) ResolveNode(replicaID uint64) (cluster.NodeID, bool) {
	replicas := l.GetPlacement().Log
	index := slices.IndexFunc(replicas, func(candidate cluster.Replica) bool { return uint64(candidate.Epoch) == replicaID })
	if index < 0 {
		return 0, false
	}
	return replicas[index].Node, true
}

// NewNotLeaderError returns status.NotLeader with the node of the leader, if that is another.
func (l *Log) NewNotLeaderError() error {
	leader, _ := l.ResolveNode(l.Group.Status().Leader)
	if leader == l.View.LocalID() {
		leader = 0
	}
	return &status.Error{Code: status.NotLeader, Message: fmt.Sprintf("partition %d has no leader on this node", l.Partition), Leader: uint64(leader)}
}

// MayBecomeSeed reports whether the log has no leader. The replica then deletes no record: the storage
// replicas may be lost with the other logs, and a recovery relies on the SeedStart that it has reported.
func (l *Log) MayBecomeSeed() bool { return l.Group.Status().Leader == 0 }

// ReadHistory is Machine.GetHistory for a caller without Mutex.
func (l *Log) ReadHistory() partitionrpc.History {
	l.Mutex.Lock()
	defer l.Mutex.Unlock()
	return l.GetHistory()
}

// ReadLeaderHistory returns the committed history of the leader.
func (l *Log) ReadLeaderHistory(ctx context.Context) (history *partitionrpc.History, err error) {
	err = l.Router.CallLeader(ctx, l.Partition, func(ctx context.Context, leader cluster.NodeID) (err error) {
		history, err = protocol.HistoryMethod.Call(ctx, l.Transport, transport.To(leader), &l.Partition)
		return err
	})
	return history, err
}

// TransferToAnyVoter starts a handover to a voter that has caught up, and reports whether there is one.
func (l *Log) TransferToAnyVoter(raftStatus multiraft.Status) bool {
	index := slices.IndexFunc(raftStatus.Voters, func(voter uint64) bool {
		return voter != uint64(l.Epoch) && slices.Contains(raftStatus.CaughtUp, voter)
	})
	if index >= 0 {
		l.Group.TransferLeadership(raftStatus.Voters[index])
	}
	return index >= 0
}

// ConvertIDs converts between epochs and Raft IDs.
func ConvertIDs[To, From ~uint64](ids []From) []To {
	converted := make([]To, len(ids))
	for index, id := range ids {
		converted[index] = To(id)
	}
	return converted
}

// GetRegroupedLimit returns the index of the last cut whose rows the shards hold. It requires Mutex.
func (l *Log) GetRegroupedLimit() (index uint64) {
	for _, boundary := range l.Boundaries {
		if boundary.State.CutOffset <= l.Layouts.Layout().GetFrontier(l.Partition) {
			index = boundary.Index
		}
	}
	return index
}
