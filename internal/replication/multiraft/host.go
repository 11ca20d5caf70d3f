// Package multiraft runs the Raft groups of a node on go.etcd.io/raft.
//
// A group has three goroutines. The loop owns the Raft state and never blocks,
// so a slow disk or state machine delays no heartbeat. The disk goroutine owns
// the write-ahead log, and the apply goroutine calls the StateMachine.
//
// Invariants:
//   - A replica acknowledges an entry or a vote, to a peer or to itself, only
//     after its fsync. A committed entry is therefore on a quorum of disks.
//   - An entry is applied only when it is committed and durable locally.
//   - An empty replica does not vote.
//   - A violated Raft invariant stops the group with Status.Failure, not the process.
package multiraft

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	messageChannel = "raft"
	// heartbeatChannel has its own connection, because a large entry can take longer than an election timeout.
	heartbeatChannel      = "raft.heartbeat"
	defaultTickInterval   = 100 * time.Millisecond
	defaultMaxCommitDelay = 40 * time.Millisecond
)

// Host routes messages and ticks to the groups of one node.
type Host struct {
	env       platform.Env
	transport *transport.Transport
	config    Config
	metrics   metrics

	stopTicker context.CancelFunc
	ticker     sync.WaitGroup

	mutex sync.RWMutex
	// groups holds nil for a group that is starting.
	groups   map[uint64]*Group
	isClosed bool
}

type metrics struct {
	proposals, proposalBatches, syncs, messages, elections, snapshots, standbyCatchUpBytes prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) metrics {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(registerer).NewCounter(prometheus.CounterOpts{Name: "tombline_raft_" + name + "_total", Help: help})
	}
	return metrics{
		proposals:       newCounter("proposals", "Entries that leaders on this node proposed."),
		proposalBatches: newCounter("proposal_batches", "Groups of proposals that shared an fsync and a message."),
		syncs:           newCounter("fsyncs", "Fsyncs of log files and directories."),
		messages:        newCounter("messages_sent", "Raft messages sent."),
		elections:       newCounter("elections_won", "Elections that replicas on this node won."),
		snapshots:       newCounter("snapshots_installed", "Snapshots received and installed."),

		standbyCatchUpBytes: newCounter("standby_catch_up_bytes", "Bytes of entries that were held back from a standby and then sent whole."),
	}
}

// NewHost returns a host that serves Raft messages on t.
func NewHost(env platform.Env, t *transport.Transport, config Config) *Host {
	config.TickInterval = cmp.Or(config.TickInterval, defaultTickInterval)
	config.MaxCommitDelay = cmp.Or(config.MaxCommitDelay, defaultMaxCommitDelay)
	ctx, cancel := context.WithCancel(context.Background())
	h := &Host{env: env, transport: t, config: config, metrics: newMetrics(env.Metrics), stopTicker: cancel, groups: map[uint64]*Group{}}
	t.HandleMessages(messageChannel, h.handleMessage)
	t.HandleMessages(heartbeatChannel, h.handleMessage)
	snapshotMethod.Handle(t, h.handleSnapshot)
	commits := &witness{indexes: map[groupHistory]map[uint64]uint64{}}
	t.HandleMessages(witnessChannel, commits.recordIndexes)
	witnessMethod.Handle(t, commits.getIndex)
	lastIndexMethod.Handle(t, h.getLastIndex)
	h.ticker.Go(func() { h.runTicker(ctx) })
	return h
}

// runTicker serves all groups with one timer. Its random phase keeps nodes
// that started together from timing out together. A starved process skips
// ticks, so it does not mistake its own delay for the leader's death.
func (h *Host) runTicker(ctx context.Context) {
	for delay := platform.AddJitter(h.config.TickInterval); platform.Sleep(ctx, delay) == nil; delay = h.config.TickInterval {
		h.mutex.RLock()
		for _, g := range h.groups {
			if g != nil {
				g.post(func(box *inbox) { box.hasTick = true })
			}
		}
		h.mutex.RUnlock()
	}
}

func (h *Host) getGroup(groupID uint64) *Group {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.groups[groupID]
}

// selectChannel returns the channel of m. A heartbeat may overtake appends: its
// commit index is at most what the follower has acknowledged.
func selectChannel(m *raftpb.Message) string {
	if m.GetType() == raftpb.MsgHeartbeat || m.GetType() == raftpb.MsgHeartbeatResp {
		return heartbeatChannel
	}
	return messageChannel
}

// sendMessage sends parts, the encoding of m, to node. The responses of a follower use the connections of its leader.
func (h *Host) sendMessage(node cluster.NodeID, m *raftpb.Message, parts [][]byte) bool {
	if m.GetType() == raftpb.MsgAppResp || m.GetType() == raftpb.MsgHeartbeatResp {
		return h.transport.Reply(node, selectChannel(m), parts[0], parts[1:]...)
	}
	return h.transport.Send(transport.To(node), selectChannel(m), parts[0], parts[1:]...)
}

func (h *Host) handleMessage(from cluster.NodeID, payload []byte) {
	received, err := decodeEnvelope(payload)
	if err != nil {
		h.env.Logger.Warn("dropped a Raft message", "from", from, "error", err)
		return
	}
	received.node = from
	h.recordMessage(&received)
	if g := h.getGroup(received.groupID); g != nil {
		if m := received.message; m.GetType() == raftpb.MsgApp && len(m.GetEntries()) > 0 && g.config.IsBacklogged != nil && g.config.IsBacklogged() {
			return
		}
		g.post(func(box *inbox) {
			if len(box.messages) < maxInboxMessageCount && box.messageBytes < maxInboxBytes {
				box.messages = append(box.messages, received)
				box.messageBytes += len(payload)
			}
		})
	}
}

// StartGroup opens the log, restores the state machine and starts the replica.
// The error wraps wal.ErrCorrupt if the log is damaged, or ErrSuperseded.
func (h *Host) StartGroup(config GroupConfig) (*Group, error) {
	h.mutex.Lock()
	_, exists := h.groups[config.GroupID]
	if exists || h.isClosed {
		h.mutex.Unlock()
		return nil, fmt.Errorf("start group %d: it is running or the host is closed", config.GroupID)
	}
	h.groups[config.GroupID] = nil
	h.mutex.Unlock()

	g, err := startGroup(h, config)
	h.mutex.Lock()
	isClosed := h.isClosed
	if h.groups[config.GroupID] = g; err != nil {
		delete(h.groups, config.GroupID)
	}
	h.mutex.Unlock()
	if err != nil {
		return nil, fmt.Errorf("start group %d: %w", config.GroupID, err)
	}
	if isClosed {
		g.Stop()
	}
	return g, nil
}

func (h *Host) removeGroup(g *Group) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.groups[g.config.GroupID] == g {
		delete(h.groups, g.config.GroupID)
	}
}

// Close stops every group.
func (h *Host) Close() {
	h.mutex.Lock()
	h.isClosed = true
	groups := slices.Collect(maps.Values(h.groups))
	h.mutex.Unlock()
	for _, g := range groups {
		if g != nil {
			g.Stop()
		}
	}
	h.stopTicker()
	h.ticker.Wait()
}
