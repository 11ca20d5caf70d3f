package multiraft

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/diskspace"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/stores/wal"
)

const (
	heartbeatTicks = 3
	// electionTicks is the minimum; Raft draws a timeout below twice as many.
	electionTicks = 10

	maxMessageBytes         = 1 << 20
	maxInflightMessageCount = 512
	maxInflightBytes        = 8 << 20
	maxApplyBytes           = 16 << 20
	// startRetryTimeout bounds the retries of a failed write in StartGroup.
	startRetryTimeout = time.Second
)

func startGroup(h *Host, config GroupConfig) (*Group, error) {
	hasSynced := new(atomic.Bool)
	options := wal.Options{IsBoundary: config.IsBoundary, WriteErrors: new(diskspace.ErrorTracker), OnSync: func() {
		h.metrics.syncs.Inc()
		hasSynced.Store(true)
	}}
	if positions := h.config.LogPositions; positions != nil {
		options.MinPosition = positions.GetLogPosition(config.ReplicaID)
		options.OnDurable = func(position uint64) { positions.SetLogPosition(config.ReplicaID, position) }
	}
	log, content, err := wal.Open(h.env, config.Directory, options)
	if err != nil {
		return nil, err
	}
	g := &Group{
		host: h, config: config, logger: h.env.Logger.With("group", config.GroupID, "replica", config.ReplicaID),
		wake: make(chan struct{}, 1), snapshotSlot: platform.NewSemaphore(1), writeErrors: options.WriteErrors, hasSynced: hasSynced,
	}
	g.diskTasks.wake, g.applyTasks.wake = make(chan struct{}, 1), make(chan struct{}, 1)
	var r *replica
	err = runRecovering(func() (err error) {
		if err = prepareLog(config, log, &content); err == nil {
			r, err = newReplica(g, content)
		}
		return err
	})
	if err == nil && content.Snapshot != nil {
		if err = config.StateMachine.Restore(logpos.Index(r.compactedIndex), content.Snapshot.GetData()); err != nil {
			err = &RestoreError{error: err, Index: logpos.Index(r.compactedIndex), RecoveryCount: r.state.RecoveryCount}
		}
	}
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	g.status.Applied = logpos.Index(r.compactedIndex)
	r.publishStatus()
	g.ctx, g.cancel = context.WithCancel(context.Background())
	g.goroutines.Go(r.run)
	g.goroutines.Go(func() { g.runDisk(log) })
	g.goroutines.Go(g.runApply)
	return g, nil
}

// prepareLog bootstraps or recovers the log as config asks, and updates content.
func prepareLog(config GroupConfig, log *wal.Log, content *wal.Content) error {
	ctx, cancel := context.WithTimeout(context.Background(), startRetryTimeout)
	defer cancel()
	state := &content.State
	if config.IsForcedRecovery {
		config.RecoveryCount, config.IsRecoverySeed = max(config.RecoveryCount, state.RecoveryCount+1), true
		// Two recoveries of one log must not append different entries under the same term.
		state.Term += platform.RandomUint64() % maxSkippedTermCount
	}
	// The initial voters of a recovered group are obsolete. Its seed may still
	// bootstrap: it recovers from the initial state.
	isRecovered := max(config.RecoveryCount, state.RecoveryCount) > 0
	if content.Snapshot == nil && slices.Contains(config.InitialVoters, config.ReplicaID) && (!isRecovered || config.IsRecoverySeed) {
		content.Snapshot = newSnapshot(BootstrapIndex, 1, &raftpb.ConfState{Voters: slices.Sorted(slices.Values(config.InitialVoters))}, config.InitialData)
		*state = wal.State{Term: max(state.Term, 1), Vote: state.Vote, Commit: BootstrapIndex}
		if err := log.Reset(ctx, *state, content.Snapshot, nil); err != nil {
			return err
		}
	}
	switch {
	case content.Snapshot == nil && config.IsRecoverySeed && config.RecoveryCount > 0:
		return errors.New("an empty replica cannot be the seed of a recovery")
	case config.RecoveryCount <= state.RecoveryCount:
		return nil
	case content.Snapshot == nil:
		state.RecoveryCount = config.RecoveryCount
		return nil
	case !config.IsRecoverySeed:
		return ErrSuperseded
	}
	if lastIndex := max(uint64(config.MaxRecoveryIndex), state.Commit); config.MaxRecoveryIndex > 0 {
		content.Entries = slices.DeleteFunc(content.Entries, func(entry *raftpb.Entry) bool { return entry.GetIndex() > lastIndex })
	}
	entries, err := createRecoveryEntries(config.ReplicaID, *content)
	if err != nil {
		return err
	}
	*state = wal.State{Term: state.Term + 1, Commit: entries[len(entries)-1].GetIndex(), RecoveryCount: config.RecoveryCount}
	if entries[0].GetIndex() <= uint64(config.MinRecoveryIndex) {
		state.Commit = uint64(config.MinRecoveryIndex)
		content.Snapshot = newSnapshot(state.Commit, state.Term, &raftpb.ConfState{Voters: []uint64{config.ReplicaID}}, content.Snapshot.GetData())
		content.Entries = nil
		return log.Reset(ctx, *state, content.Snapshot, nil)
	}
	content.Entries = append(content.Entries, entries...)
	return log.Append(ctx, *state, entries)
}

// createRecoveryEntries returns the entries of the next term that make seedID
// the only member after the last entry of content.
func createRecoveryEntries(seedID uint64, content wal.Content) ([]*raftpb.Entry, error) {
	metadata := content.Snapshot.GetMetadata()
	knownIDs := slices.Concat(metadata.GetConfState().GetVoters(), metadata.GetConfState().GetLearners())
	for _, entry := range content.Entries {
		if entry.GetType() != raftpb.EntryNormal {
			change, err := decodeConfChange(entry)
			if err != nil {
				return nil, err
			}
			knownIDs = append(knownIDs, change.GetNodeId())
		}
	}
	slices.Sort(knownIDs)
	changes := []*raftpb.ConfChange{newConfChange(raftpb.ConfChangeAddNode, seedID)}
	for _, id := range slices.Compact(knownIDs) {
		if id != seedID {
			changes = append(changes, newConfChange(raftpb.ConfChangeRemoveNode, id))
		}
	}
	entries := make([]*raftpb.Entry, len(changes))
	for position, change := range changes {
		data, err := proto.Marshal(change)
		if err != nil {
			return nil, err
		}
		index := metadata.GetIndex() + uint64(len(content.Entries)+position+1)
		entries[position] = &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Index: new(index), Term: new(content.State.Term + 1), Data: data}
	}
	return entries, nil
}

func newReplica(g *Group, content wal.Content) (*replica, error) {
	r := &replica{
		Group: g, storage: raft.NewMemoryStorage(), state: content.State, queuedState: content.State,
		peerNodes: map[uint64]cluster.NodeID{}, configurations: []configuration{{state: &raftpb.ConfState{}}},
		minActiveMatch: math.MaxUint64,
	}
	if content.Snapshot != nil {
		if err := r.resetLog(content.Snapshot); err != nil {
			return nil, err
		}
		r.compactedIndex = r.snapshotIndex
	}
	state := content.State
	err := errors.Join(
		r.appendEntries(content.Entries),
		r.storage.SetHardState(&raftpb.HardState{Term: new(state.Term), Vote: new(state.Vote), Commit: new(state.Commit)}),
	)
	if err != nil {
		return nil, err
	}
	r.node, err = raft.NewRawNode(&raft.Config{
		ID: g.config.ReplicaID, Storage: r.storage, Logger: raftLogger{g.logger},
		ElectionTick: electionTicks, HeartbeatTick: heartbeatTicks,
		MaxSizePerMsg: maxMessageBytes, MaxCommittedSizePerReady: maxApplyBytes,
		MaxInflightMsgs: maxInflightMessageCount, MaxInflightBytes: maxInflightBytes,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
	})
	return r, err
}

// raftLogger passes Raft's messages, which hold no entry data, to the node's logger.
type raftLogger struct{ logger *slog.Logger }

func (raftLogger) Debug(...any)          {}
func (raftLogger) Debugf(string, ...any) {}

func (l raftLogger) Info(values ...any)                    { l.Infof("%s", fmt.Sprint(values...)) }
func (l raftLogger) Warning(values ...any)                 { l.Warningf("%s", fmt.Sprint(values...)) }
func (l raftLogger) Error(values ...any)                   { l.Errorf("%s", fmt.Sprint(values...)) }
func (l raftLogger) Fatal(values ...any)                   { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, values ...any)   { l.Panicf(format, values...) }
func (raftLogger) Panic(values ...any)                     { panic(fmt.Sprint(values...)) }
func (raftLogger) Panicf(format string, values ...any)     { panic(fmt.Sprintf(format, values...)) }
func (l raftLogger) Infof(format string, values ...any)    { l.write(slog.LevelDebug, format, values) }
func (l raftLogger) Warningf(format string, values ...any) { l.write(slog.LevelInfo, format, values) }
func (l raftLogger) Errorf(format string, values ...any)   { l.write(slog.LevelError, format, values) }

func (l raftLogger) write(level slog.Level, format string, values []any) {
	if ctx := context.Background(); l.logger.Enabled(ctx, level) {
		l.logger.Log(ctx, level, "raft: "+fmt.Sprintf(format, values...))
	}
}
