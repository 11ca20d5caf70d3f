package multiraft

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/torvik/tombline/internal/base/diskspace"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	// Messages beyond these limits are dropped; Raft sends them again.
	maxInboxMessageCount = 4096
	maxInboxBytes        = 64 << 20
	// maxBacklogBytes bounds the entries that wait to be applied. Beyond it a
	// leader refuses proposals and a follower ignores appends.
	maxBacklogBytes = 128 << 20
	// MaxEntryBytes bounds the data of a proposal.
	MaxEntryBytes = transport.MaxPayloadBytes - 1<<20
)

var errStopped = status.Errorf(status.Unavailable, "replica is stopped")

// Group is the local replica of a Raft group. Its methods are safe for concurrent use.
type Group struct {
	host        *Host
	config      GroupConfig
	logger      *slog.Logger
	writeErrors *diskspace.ErrorTracker

	// ctx ends when the replica stops or fails.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	wake       chan struct{}
	diskTasks  queue[diskTask]
	applyTasks queue[applyTask]
	// snapshotSlot is held from PrepareSnapshot until the snapshot is restored or refused.
	snapshotSlot platform.Semaphore

	changed, applied platform.Notifier
	// lastCommitDelay is the result of GetCommitDelay.
	lastCommitDelay atomic.Int64
	// handoverSource is the result of GetHandoverSource.
	handoverSource atomic.Uint64
	// hasSynced is set after each fsync of the log, until the next tick.
	hasSynced *atomic.Bool

	mutex  sync.Mutex
	inbox  inbox
	status Status
	// proposalTerm is the term in which proposals and reads are accepted, or 0.
	proposalTerm uint64
	// discardedCount proposals were queued when the leadership of endedTerm ended.
	endedTerm      uint64
	discardedCount int
	proposals      proposalQueue
	// nextRead is the round that new readers join; it is not in flight.
	nextRead *readRound
}

// inbox is the input that the loop has not taken yet.
type inbox struct {
	messages     []envelope
	messageBytes int
	// responses are what Raft asked to deliver after a disk write or an apply.
	responses []*raftpb.Message
	commands  []func(*replica)
	hasTick   bool
}

func signal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// post adds input and wakes the loop.
func (g *Group) post(add func(*inbox)) {
	g.mutex.Lock()
	if g.ctx.Err() == nil {
		add(&g.inbox)
	}
	g.mutex.Unlock()
	signal(g.wake)
}

// postCommand runs command on the loop, unless the replica stops first.
func (g *Group) postCommand(command func(*replica)) {
	g.post(func(box *inbox) { box.commands = append(box.commands, command) })
}

// callLoop runs command on the loop and waits until it has sent its one result.
func (g *Group) callLoop(command func(r *replica, result chan<- error)) error {
	result := make(chan error, 1)
	g.postCommand(func(r *replica) { command(r, result) })
	select {
	case err := <-result:
		return err
	case <-g.ctx.Done():
		return errStopped
	}
}

// fail stops the replica and records err, unless it is stopped already.
func (g *Group) fail(err error) {
	g.mutex.Lock()
	if g.ctx.Err() == nil {
		g.status.Failure = err
		g.logger.Error("Raft replica failed", "error", err)
	}
	g.cancel()
	g.mutex.Unlock()
	g.changed.Notify()
}

// Stop stops the replica and closes its log. No StateMachine method is
// running or called after it returns.
func (g *Group) Stop() {
	g.cancel()
	g.goroutines.Wait()
	// The slot is free when no PrepareSnapshot is running.
	g.snapshotSlot.AcquireUninterruptibly()
	g.snapshotSlot.Release()
	g.host.removeGroup(g)
}

// Status returns the state of the replica. The caller must not modify its slices.
func (g *Group) Status() Status {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.status
}

// GetHandoverSource returns the leader that has asked for the last campaign of the replica, or 0. The replica had its whole log then.
func (g *Group) GetHandoverSource() uint64 { return g.handoverSource.Load() }

// WriteErrors returns the tracker of the failures that the log retries. The state machine may add its own.
func (g *Group) WriteErrors() *diskspace.ErrorTracker { return g.writeErrors }

// Changed returns a channel that is closed when Term, Leader, Voters,
// Learners, CaughtUp, Compacted or Failure of Status changes.
func (g *Group) Changed() <-chan struct{} { return g.changed.Changed() }

// Compact replaces the log through index, which Apply must have received, with
// data. On return the snapshot is durable and no byte written to the log
// before or with entry index is on disk. If the log is compacted through index
// already, data is ignored. The caller must not modify data afterwards.
func (g *Group) Compact(index logpos.Index, data []byte) error {
	return g.callLoop(func(r *replica, result chan<- error) {
		if err := r.compactLog(uint64(index), data, result); err != nil {
			result <- fmt.Errorf("compact group %d at index %d: %w", g.config.GroupID, index, err)
		}
	})
}

// Reconcile takes one step from the current configuration toward members, if
// this replica leads in term and no change is pending: it adds a learner,
// promotes one that has caught up, or removes a non-member, handing over the
// leadership first if that is itself. It does not wait for the step. An inactive
// voter loses its vote just before its replacement gets one.
//
// A removal is postponed while it would leave no active quorum, or fewer than
// min(len(members), 3) voters; 2 suffice if the removed voter is inactive.
func (g *Group) Reconcile(term uint64, members []uint64) {
	members = slices.Clone(members)
	g.postCommand(func(r *replica) {
		if r.leadership != nil && r.leadership.term == term {
			r.reconcileMembers(members)
		}
	})
}

// TransferLeadership hands the leadership to replicaID, if this replica leads
// and that one is a voter that has caught up. Proposals wait meanwhile.
func (g *Group) TransferLeadership(replicaID uint64) {
	g.postCommand(func(r *replica) { r.transferLeadership(replicaID) })
}

// Campaign starts an election without waiting for the timeout. It cannot
// depose a leader that a quorum still hears.
func (g *Group) Campaign() {
	g.postCommand((*replica).campaign)
}

// newNotLeaderError returns the error of a leader's operation on a follower.
func (g *Group) newNotLeaderError() error {
	return status.Errorf(status.NotLeader, "replica %d does not lead group %d", g.config.ReplicaID, g.config.GroupID)
}

// waitUntilApplied waits until Apply or Restore has returned for index.
func (g *Group) waitUntilApplied(ctx context.Context, index logpos.Index) error {
	isApplied := false
	err := g.applied.WaitUntil(ctx, func() bool {
		isApplied = g.Status().Applied >= index
		return isApplied || g.ctx.Err() != nil
	})
	if err == nil && !isApplied {
		return errStopped
	}
	return err
}

// runRecovering returns the error of run, or its panic as an error: Raft
// panics when a peer's message or the stored log contradicts its state.
func runRecovering(run func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("violated Raft invariant: %v", cause)
		}
	}()
	return run()
}

// queue passes tasks from the loop to one worker. Raft's flow control bounds it.
type queue[Task any] struct {
	mutex sync.Mutex
	tasks []Task
	wake  chan struct{}
}

func (q *queue[Task]) push(task Task) {
	q.mutex.Lock()
	q.tasks = append(q.tasks, task)
	q.mutex.Unlock()
	signal(q.wake)
}

// takeAll waits for tasks and returns all of them, or nil when ctx has ended.
func (q *queue[Task]) takeAll(ctx context.Context) []Task {
	for ctx.Err() == nil {
		q.mutex.Lock()
		tasks := q.tasks
		q.tasks = nil
		q.mutex.Unlock()
		if tasks != nil {
			return tasks
		}
		select {
		case <-q.wake:
		case <-ctx.Done():
		}
	}
	return nil
}
