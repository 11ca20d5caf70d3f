// Package control is the controllers' Raft group: a key-value state machine in
// Pebble that registered commands change. docs/internals/format/control.md has the formats.
//
// Invariants:
//   - The database always holds the result of a prefix of the committed log,
//     together with the last index of that prefix. The prefix may be longer than
//     the local log after a state transfer; entries within it are skipped.
//   - The log is compacted only through an index that the database holds durably.
//   - A replica that cannot apply a command exactly as the others do stops the
//     node with Env.Fail, and applies nothing more.
//   - Commands and values hold no subject value: neither store erases its bytes.
package control

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/stores/keystore"
)

// groupID is the control group's ID on the Raft host.
const groupID = 0

// The subdirectories of a replica.
const (
	stateDirectoryName = "state"
	logDirectoryName   = "wal"
)

var errClosed = status.Errorf(status.Unavailable, "control group is closed")

// Group is the local replica of the control group. RegisterCommand, OnRestore
// and RunWhileLeader must be called before Start.
type Group struct {
	// ListWitnesses may be set before Start; see multiraft.GroupConfig.
	ListWitnesses func() []cluster.NodeID

	env       platform.Env
	host      *multiraft.Host
	transport *transport.Transport
	directory string
	database  *keystore.Database
	// Tests lower these from their defaults.
	maxTableBytes, checkpointBytes int

	commands     map[string]applyFunction
	restoreHooks []func() error
	leaderTasks  []func(context.Context)

	// ctx ends at Close.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// users counts the reads of database that Close must wait for.
	users sync.WaitGroup
	raft  atomic.Pointer[multiraft.Group]
	// started is closed when raft is set.
	started chan struct{}

	// applyLock is held while the database changes, and guards the fields below it.
	applyLock    platform.Semaphore
	appliedIndex logpos.Index
	isHalted     atomic.Bool
	checkpoints  checkpointList
	// compactionRequests holds the newest list of checkpoints that is not handled yet.
	compactionRequests chan []logpos.Index

	mutex    sync.Mutex
	isClosed bool
	// leadership is the current or last one, nil before the first.
	leadership     *leadership
	lastProposalID uint64
	waiters        map[uint64]chan commandResult
}

// leadership is one term in which this replica leads.
type leadership struct {
	term   uint64
	ctx    context.Context
	cancel context.CancelFunc
	// finished is closed when the leader tasks of this and all earlier terms have returned.
	finished chan struct{}
}

// Open opens the state in directory. It can be read at once, but the replica
// takes part in the group only after Start.
func Open(env platform.Env, host *multiraft.Host, t *transport.Transport, directory string) (*Group, error) {
	// Larger memtables take more heap and file erasures no faster.
	const memTableBytes = 8 << 20
	var appliedIndex logpos.Index
	database, err := keystore.Open(env, env.FS.PathJoin(directory, stateDirectoryName), memTableBytes, func(database *keystore.Database) (err error) {
		appliedIndex, err = readAppliedIndex(database)
		return err
	})
	if err != nil {
		return nil, err
	}
	g := &Group{
		env: env, host: host, transport: t, directory: directory, database: database, appliedIndex: appliedIndex,
		maxTableBytes: defaultMaxTableBytes, checkpointBytes: defaultCheckpointBytes,
		commands: map[string]applyFunction{}, started: make(chan struct{}), applyLock: platform.NewSemaphore(1),
		compactionRequests: make(chan []logpos.Index, 1), lastProposalID: platform.RandomUint64(), waiters: map[uint64]chan commandResult{},
	}
	if err := env.FS.RemoveAll(g.getIncomingDirectory()); err != nil {
		return nil, errors.Join(fmt.Errorf("open control state %s: %w", directory, err), database.Close())
	}
	g.ctx, g.cancel = context.WithCancel(context.Background())
	stateMethod.Handle(t, g.sendState)
	verifyMethod.Handle(t, g.verifyState)
	progressMethod.Handle(t, g.handleProgress)
	logMethod.Handle(t, g.sendLog)
	return g, nil
}

// OnRestore registers reload, which Start calls, and which is called again
// whenever the state is replaced by another replica's. No command runs meanwhile.
func (g *Group) OnRestore(reload func() error) { g.restoreHooks = append(g.restoreHooks, reload) }

// RunWhileLeader registers run, which is started on its own goroutine whenever
// this replica leads and has applied every earlier term. Its context ends with
// the leadership. It is not started again before it has returned.
func (g *Group) RunWhileLeader(run func(context.Context)) { g.leaderTasks = append(g.leaderTasks, run) }

// Start starts the replica. If it is empty and among initialVoters, it
// bootstraps the group; any other empty replica waits until the leader adds it
// with Raft().Reconcile. Replica IDs are node IDs.
func (g *Group) Start(initialVoters []cluster.NodeID) error {
	var config multiraft.GroupConfig
	// A state without its log must not start a second history.
	if g.appliedIndex == 0 {
		for _, id := range initialVoters {
			config.InitialVoters = append(config.InitialVoters, uint64(id))
		}
	}
	return g.startReplica(config)
}

// Recover replaces Start, once, on one survivor of a lost quorum. The replica
// commits its whole log and becomes the only voter. Other survivors fail with
// multiraft.ErrSuperseded when it contacts them, and can join again with an empty directory.
func (g *Group) Recover() error {
	return g.startReplica(multiraft.GroupConfig{IsForcedRecovery: true, RecoveryCount: newRecoveryCount(g.env.Now()), MinRecoveryIndex: g.appliedIndex})
}

func (g *Group) getLogDirectory() string { return g.env.FS.PathJoin(g.directory, logDirectoryName) }

func (g *Group) startReplica(config multiraft.GroupConfig) error {
	if err := g.runRestoreHooks(); err != nil {
		return err
	}
	config.GroupID, config.ReplicaID = groupID, uint64(g.transport.LocalID())
	config.Directory, config.StateMachine = g.getLogDirectory(), stateMachine{g}
	config.ResolveNode = func(replicaID uint64) (cluster.NodeID, bool) { return cluster.NodeID(replicaID), true }
	config.ListWitnesses, config.SurvivesCommonRollback = g.ListWitnesses, true
	// An acknowledgement with a late link waits for a command, after the commit delay of its partition.
	config.MaxCommitDelay = time.Millisecond
	replica, err := g.host.StartGroup(config)
	if err != nil {
		return err
	}
	g.raft.Store(replica)
	close(g.started)
	g.goroutines.Go(g.runCompactor)
	g.goroutines.Go(g.handOverOnDiskErrors)
	if current := replica.Status(); current.LastIndex == multiraft.BootstrapIndex && current.Voters[0] == config.ReplicaID {
		replica.Campaign()
	}
	return g.database.RemoveDamagedFiles()
}

func (g *Group) runRestoreHooks() error {
	for _, reload := range g.restoreHooks {
		if err := reload(); err != nil {
			return fmt.Errorf("reload control state: %w", err)
		}
	}
	return nil
}

// Raft returns the Raft replica, or nil before Start.
func (g *Group) Raft() *multiraft.Group { return g.raft.Load() }

// ReadIndex returns when the state includes every command that was committed
// before the call. On a replica that does not lead, the error is status.NotLeader.
func (g *Group) ReadIndex(ctx context.Context) error {
	if _, err := g.getLeadership(); err != nil {
		return err
	}
	return g.addLeaderHint(g.Raft().ReadIndex(ctx))
}

// getLeadership returns the current leadership or a status.NotLeader error.
func (g *Group) getLeadership() (*leadership, error) {
	g.mutex.Lock()
	current := g.leadership
	g.mutex.Unlock()
	if current == nil || current.ctx.Err() != nil {
		return nil, g.newNotLeaderError()
	}
	return current, nil
}

func (g *Group) newNotLeaderError() error {
	err := &status.Error{Code: status.NotLeader, Message: fmt.Sprintf("controller %s is not the leader", g.transport.LocalID())}
	if replica := g.Raft(); replica != nil {
		err.Leader = replica.Status().Leader
	}
	if err.Leader != 0 {
		err.LeaderAddress, _ = g.transport.ResolveAddress(transport.To(cluster.NodeID(err.Leader))) // An unknown address stays empty.
	}
	return err
}

func (g *Group) addLeaderHint(err error) error {
	if status.Is(err, status.NotLeader) {
		return g.newNotLeaderError()
	}
	return err
}

func (g *Group) beginLeadership(term uint64) {
	select {
	case <-g.started:
	case <-g.ctx.Done():
		return
	}
	current := &leadership{term: term, finished: make(chan struct{})}
	current.ctx, current.cancel = context.WithCancel(g.ctx)
	g.mutex.Lock()
	previous := g.leadership
	g.leadership = current
	g.mutex.Unlock()
	g.goroutines.Go(func() {
		defer close(current.finished)
		if previous != nil {
			<-previous.finished
		}
		var tasks sync.WaitGroup
		for _, run := range g.leaderTasks {
			tasks.Go(func() { run(current.ctx) })
		}
		tasks.Wait()
	})
}

func (g *Group) endLeadership() {
	if current, err := g.getLeadership(); err == nil {
		current.cancel()
	}
}

// acquireDatabase keeps the database open until the caller calls g.users.Done.
func (g *Group) acquireDatabase() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isClosed {
		return errClosed
	}
	g.users.Add(1)
	return nil
}

// Close stops the replica, waits for the leader tasks and closes the database.
// Later reads fail with status.Unavailable.
func (g *Group) Close() error {
	g.cancel()
	if replica := g.Raft(); replica != nil {
		replica.Stop()
	}
	g.goroutines.Wait()
	g.mutex.Lock()
	wasClosed := g.isClosed
	g.isClosed = true
	g.mutex.Unlock()
	if wasClosed {
		return nil
	}
	g.users.Wait()
	return g.database.Close()
}
