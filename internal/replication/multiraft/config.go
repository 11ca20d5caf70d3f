package multiraft

import (
	"context"
	"errors"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
)

// Config holds the settings of a Host. The zero value selects the defaults.
type Config struct {
	// TickInterval is the unit of all Raft timeouts. The default is 100 ms: a
	// heartbeat or an append every 3 to 4 ticks, and an election after 10 to 19 ticks without one.
	TickInterval time.Duration
	// MaxCommitDelay bounds how long a proposal waits for others under load, to
	// share an fsync and a message with them. The default is 40 ms.
	MaxCommitDelay time.Duration
	// StandbyBytesPerSecond is the load from which a group with a StandbyConfig has a standby. 0 is never.
	StandbyBytesPerSecond int64
	// LogPositions, if set, makes StartGroup fail with wal.ErrCorrupt for a log that
	// has lost its end or all its files. Such a replica must not vote (I5).
	LogPositions LogPositions
}

// LogPositions keeps the durable end of each log outside the directory of the log.
// After a restart, GetLogPosition returns any position that was set, or 0.
type LogPositions interface {
	GetLogPosition(replicaID uint64) uint64
	// SetLogPosition must not block.
	SetLogPosition(replicaID, position uint64)
}

// GroupConfig describes the local replica of one group.
type GroupConfig struct {
	// GroupID is 0 for the control group and P+1 for partition P.
	GroupID uint64
	// ReplicaID is the Raft ID of this replica. It names one log directory for
	// ever: a replica that lost its directory must join under a new ID.
	ReplicaID uint64
	// Directory holds the write-ahead log and nothing else.
	Directory string
	// InitialVoters is used only if the log is empty and ReplicaID is among
	// them. Any other empty replica waits for a snapshot. The bootstrap state is
	// a snapshot at BootstrapIndex, which Restore receives with InitialData.
	InitialVoters []uint64
	InitialData   []byte
	// ResolveNode returns the node of a replica. It must not block. A replica
	// that it does not know is answered at the node that its message came from.
	ResolveNode func(replicaID uint64) (cluster.NodeID, bool)
	// ListWitnesses, if set, returns nodes outside the group that remember which replicas
	// hold each commit. A replica asks them before it votes. It must not block.
	ListWitnesses func() []cluster.NodeID
	// GetCommittedIndex, if set, returns an index that is known outside the group to be committed. The
	// replica votes for no log that ends before it, even if a rollback has shortened its own. It must not block.
	GetCommittedIndex func() logpos.Index
	// OnUncommitted, if set, receives the entries above the commit index before a later leader can overwrite them. It must not block.
	OnUncommitted func(entries []Entry)
	// StoreUncommitted, if set, makes those entries durable outside the log. A write that replaces stored entries waits until it has succeeded.
	StoreUncommitted func() error
	// MaxCommitDelay, unless 0, replaces that of the Config.
	MaxCommitDelay time.Duration
	// IsRolledBack makes the replica fail with ErrLogLost before it takes any message. Its Status still describes its log.
	IsRolledBack bool
	// SurvivesCommonRollback lets a replica run although it lacks a witnessed entry, if
	// every other voter lacks it too. The state machine must then recover by itself.
	SurvivesCommonRollback bool
	// IsBoundary, if set, selects the entries after which the log starts a new
	// file, which makes Compact at their indexes cheap.
	IsBoundary func(entryData []byte) bool
	// IsBacklogged, if set, makes a follower drop the entries that arrive while it
	// returns true. The leader sends them again. It must not block.
	IsBacklogged func() bool
	Standby      StandbyConfig
	// RecoveryCount counts the recoveries from a lost quorum. When it exceeds
	// the stored count, the replica with IsRecoverySeed commits its whole log and
	// becomes the only voter, and any other replica that is not empty fails with
	// ErrSuperseded. Messages of a lower count are dropped.
	RecoveryCount  uint64
	IsRecoverySeed bool
	// IsForcedRecovery is IsRecoverySeed with at least the stored count plus one, for a
	// group whose count nobody else keeps.
	IsForcedRecovery bool
	// MinRecoveryIndex is the index that the state machine holds durably by
	// itself. If the log ends below it, a recovery moves the snapshot there.
	MinRecoveryIndex logpos.Index
	// MaxRecoveryIndex, unless 0, makes a recovery discard the later entries that the seed has not committed.
	MaxRecoveryIndex logpos.Index
	StateMachine     StateMachine
}

var (
	// ErrLogLost is the failure of a replica that lacks entries which it had
	// acknowledged. It must be replaced by a replica with a new ID.
	ErrLogLost = errors.New("replica has lost acknowledged log entries")
	// ErrSuperseded is the failure of a replica whose group was recovered from
	// another seed. Its state may diverge; it can join again once it is empty.
	ErrSuperseded = errors.New("group was recovered from another replica")
)

// RestoreError is the error of StartGroup if the state machine refuses the stored snapshot at Index.
type RestoreError struct {
	error
	Index         logpos.Index
	RecoveryCount uint64
}

func (e *RestoreError) Unwrap() error { return e.error }

// BootstrapIndex is the index of the snapshot that a new group starts from.
const BootstrapIndex = 1

// Entry is a committed log entry.
type Entry struct {
	Index logpos.Index
	Term  uint64
	// Data is nil for empty and configuration entries. It is immutable and may be kept.
	Data []byte
}

// StateMachine is the replicated state of a group. Apply, Restore and
// SetLeadership are called one at a time, in log order. They may block and may
// call every method of the Group except Stop and ReadIndex. The first Apply may
// begin before StartGroup has returned.
type StateMachine interface {
	// Apply receives committed entries without gaps.
	Apply(entries []Entry)
	// Restore receives the state that was given to Compact: in StartGroup unless
	// the replica is empty, and after a snapshot is durably installed.
	Restore(index logpos.Index, data []byte) error
	// PrepareSnapshot runs concurrently with the other methods, before a
	// received snapshot is installed, to pull bulk state from the sender. It may
	// take minutes. After an error the leader retries. Restore need not follow.
	PrepareSnapshot(ctx context.Context, from cluster.NodeID, index logpos.Index, data []byte) error
	// SetLeadership reports true after an entry of term is applied, and false,
	// with the same term, when the replica steps down or stops.
	SetLeadership(term uint64, isLeader bool)
}

// Status is the state of a replica.
type Status struct {
	Term uint64
	// Leader is the replica ID of the leader, or 0 if it is unknown.
	Leader uint64
	// FirstLeaderTerm is the first term in which the replica has known a leader since its start, or 0.
	FirstLeaderTerm uint64
	// IsLeader is Raft's view; it precedes the calls of SetLeadership.
	IsLeader bool
	// HasReplacedLeader is set if the replica leads, and has followed another leader that did not hand over.
	HasReplacedLeader bool
	// Applied is the last index for which Apply or Restore has returned.
	Applied logpos.Index
	// Committed is the last index that the replica knows to be committed.
	Committed logpos.Index
	// Compacted is the index of the durable snapshot, 0 for an empty replica.
	Compacted logpos.Index
	LastIndex logpos.Index
	LastTerm  uint64
	// IsFollowerOfLastTerm is set if LastTerm is the current term, and the replica was no candidate in it.
	IsFollowerOfLastTerm bool
	// Voters and Learners are the committed configuration, sorted.
	Voters, Learners []uint64
	// CaughtUp lists, on the leader, itself and the recently active members
	// that hold everything that was committed about a second ago; a standby, what it was sent.
	CaughtUp []uint64
	// MinActiveMatch is, on the leader, the lowest index through which a recently
	// active follower holds the log or is receiving a snapshot; else MaxUint64.
	MinActiveMatch logpos.Index
	// MinMatch is, on the leader, the lowest index through which a member is known to hold the log; else 0.
	MinMatch logpos.Index
	// LogBytes is the size of the entries after Compacted.
	LogBytes int64
	// RecoveryCount is the stored count of recoveries.
	RecoveryCount uint64
	// Failure is the reason why the replica has stopped by itself.
	Failure error
}
