// Package membership makes a data directory a node of a cluster: it owns the
// identity, forms or finds the control group, commits each boot, sends heartbeats
// and keeps the local copy of the map.
//
// Invariants:
//   - A node ID names one data directory. An empty or wiped one gets a new ID.
//   - A generation is published only when it is durable, and it rises only after
//     the witnesses have been asked. A witness that knows a higher generation thus
//     proves a rollback (I5).
//   - A quarantined directory starts no Raft group but a control group that was recovered
//     on it, and is wiped only on a committed verdict of the controller.
//   - Once Join has returned, an unreachable controller stops nothing.
package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/catalog"
	"github.com/torvik/tombline/internal/roles/controller"
)

var (
	// ErrRestart tells the caller of Join or Run to close everything, the Identity
	// last, and to start again with OpenIdentity. The directory may be marked as
	// quarantined or for a wipe.
	ErrRestart = errors.New("the node must restart")
	// ErrDecommissioned tells the caller of Join to exit. The directory is wiped,
	// and the controller knows it.
	ErrDecommissioned = errors.New("the node is decommissioned and its data directory is wiped")
)

// Config configures an Agent.
type Config struct {
	// Node describes this node. The Agent sets its ID, and its PeerAddress if that is empty.
	Node cluster.Node
	// Join lists the peer addresses of the controllers. It may be empty on a
	// controller that forms a cluster alone.
	Join   []string
	Secret security.Secret
	// Settings is the content of the configuration file. Its zero value stands for the defaults.
	Settings settings.Values
	// RestoreLedger, unless it is nil, runs in Join before the node registers. A cluster
	// that this controller helps to form then waits for a restore.
	RestoreLedger func(context.Context) error
	// OfferLedger gives recovered controllers the tombstones, rules and revocations of the
	// directory. Join calls it, unless it is nil.
	OfferLedger func(context.Context) error
	// MergeControlLogs gives the control group, whose leader has just answered, what only the superseded control logs of the
	// directory have. With isQuarantined, that includes a log whose replica is not running. Join calls it, unless it is nil.
	MergeControlLogs func(ctx context.Context, isQuarantined bool) error
	// MarkDecommissioned, unless it is nil, runs before a decommissioned directory loses its identity, without which it would join as a new node.
	MarkDecommissioned func() error
	// GetRegistryMap returns the map of the local control replica. It is called only after that has started.
	GetRegistryMap func() *cluster.Map
	// GetTombstoneSequence returns the sequence of the local tombstone set. It may be nil.
	GetTombstoneSequence func() logpos.Sequence
	// Layouts is run by the Agent. The default stores nothing.
	Layouts *catalog.Follower
	// ReportShards returns controller.HeartbeatRequest.ShardReport. It may be nil.
	ReportShards func() *catalog.NodeReport
}

// Agent is the membership of one boot of a node. It implements cluster.View.
type Agent struct {
	env      platform.Env
	identity *Identity
	config   Config

	// Join sets these fields.
	transport        *transport.Transport
	client           *control.Client
	boot             uint64
	clusterKey       [32]byte
	restoredSequence logpos.Sequence

	// These fields belong to the goroutine that sends heartbeats.
	heartbeatSequence uint64
	hintVersion       controller.HintVersion
	revocationVersion uint64
	// storedMap is the content of the map file, unless isMapUnstored.
	storedMap     *cluster.Map
	isMapUnstored bool

	reportSoon, reportNow chan struct{}
	isQuarantineRequested atomic.Bool
	nodeAtLinkLimit       atomic.Uint64
	isLinkBacklogFull     atomic.Bool
	shedsConnections      atomic.Bool

	// recoveredMapVersion is that of the last heartbeat response. It is set before clusterMap.
	recoveredMapVersion atomic.Uint64

	clusterMap         atomic.Pointer[cluster.Map]
	completed          atomic.Pointer[watermark.Stamp]
	ledgerHead         atomic.Uint64
	mapChanged         platform.Notifier
	ledgerChanged      platform.Notifier
	revocationsChanged platform.Notifier

	mutex sync.RWMutex
	peers []cluster.Peer
	// standbyController, unless 0, is asked after the members of the control group.
	standbyController cluster.NodeID
	// addresses holds the newest address of each node, from the map or from a probe.
	addresses map[cluster.NodeID]string
	leaders   map[cluster.PartitionID]cluster.NodeID
	down      map[cluster.NodeID]bool
	// proposedVoters is what this controller would form a new cluster with.
	proposedVoters []cluster.NodeID
}

var _ cluster.View = (*Agent)(nil)

// NewAgent returns an Agent that has not joined yet.
func NewAgent(env platform.Env, identity *Identity, config Config) (*Agent, error) {
	config.Node.ID, config.Settings = identity.ID(), cmp.Or(config.Settings, settings.GetDefaults())
	if config.Node.Name == "" {
		return nil, errors.New("the node has no name")
	}
	if len(config.Join) == 0 && !config.Node.HasRole(cluster.RoleController) {
		return nil, errors.New("a node without the controller role needs the addresses of the controllers to join")
	}
	if config.Layouts == nil {
		config.Layouts = catalog.OpenFollower(env, "")
	}
	a := &Agent{
		env: env, identity: identity, config: config,
		reportSoon: make(chan struct{}, 1), reportNow: make(chan struct{}, 1),
		addresses: map[cluster.NodeID]string{},
		leaders:   map[cluster.PartitionID]cluster.NodeID{},
		down:      map[cluster.NodeID]bool{},
		peers:     identity.content.Load().Peers,
	}
	for _, peer := range a.peers {
		a.addresses[peer.ID] = peer.Address
	}
	a.loadStoredMap()
	a.clusterMap.Store(&cluster.Map{})
	a.completed.Store(&watermark.Stamp{})
	return a, nil
}

// LocalID returns the ID of this node.
func (a *Agent) LocalID() cluster.NodeID { return a.config.Node.ID }

// IsFirstStart reports whether this boot has created LocalID in an empty directory, so that no earlier one has used it.
func (a *Agent) IsFirstStart() bool { return a.identity.isFirstStart }

// Map returns the newest known map. It is empty until Join has returned.
func (a *Agent) Map() *cluster.Map { return a.clusterMap.Load() }

// MapChanged returns a channel that is closed when Map next changes.
func (a *Agent) MapChanged() <-chan struct{} { return a.mapChanged.Changed() }

// Layouts returns the layout as this node knows it.
func (a *Agent) Layouts() layout.View { return a.config.Layouts }

// Completed returns the newest known completed stamp. After Join it covers every
// completion that was committed before this boot.
func (a *Agent) Completed() watermark.Stamp { return *a.completed.Load() }

// LedgerHead returns the highest ledger sequence that a heartbeat has brought.
func (a *Agent) LedgerHead() logpos.Sequence { return logpos.Sequence(a.ledgerHead.Load()) }

// LedgerChanged returns a channel that is closed when LedgerHead or Completed next rises.
func (a *Agent) LedgerChanged() <-chan struct{} { return a.ledgerChanged.Changed() }

// RevocationsChanged returns a channel that is closed when a heartbeat next brings
// another version of the token revocations.
func (a *Agent) RevocationsChanged() <-chan struct{} { return a.revocationsChanged.Changed() }

// GetClusterID returns the ID of the cluster of the data directory, or 0 until it first joins one.
func (a *Agent) GetClusterID() uint64 { return a.identity.content.Load().ClusterID }

// HasJoined reports whether the controllers have committed this boot and sent their map.
func (a *Agent) HasJoined() bool { return a.Map().Version > 0 }

// ClusterKey returns the key of the cluster. It is valid after Join.
func (a *Agent) ClusterKey() [32]byte { return a.clusterKey }

// RestoredSequence returns the end of the last restore of the ledger before Join, or 0.
func (a *Agent) RestoredSequence() logpos.Sequence { return a.restoredSequence }

// AwaitsRestore reports whether the cluster may only be formed from a backup of the ledger.
func (a *Agent) AwaitsRestore() bool {
	return a.config.RestoreLedger != nil || a.identity.content.Load().AwaitsRestore
}

// GuessLeader implements cluster.View.
func (a *Agent) GuessLeader(partition cluster.PartitionID) cluster.NodeID {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	return a.leaders[partition]
}

// IsDown reports whether the controller has stopped hearing from node, or has quarantined it.
func (a *Agent) IsDown(node cluster.NodeID) bool {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	return a.down[node] && node != a.LocalID()
}

// ResolveAddress returns the peer address of the node with id.
func (a *Agent) ResolveAddress(id cluster.NodeID) (string, bool) {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	address, found := a.addresses[id]
	return address, found
}

// ListControllers returns the nodes that may lead the control group: its known
// members, then the other join addresses.
func (a *Agent) ListControllers() []transport.Target {
	var targets []transport.Target
	if a.config.Node.HasRole(cluster.RoleController) {
		targets = append(targets, transport.To(a.LocalID()))
	}
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	covered := []string{a.addresses[a.LocalID()]}
	for _, peer := range a.peers {
		if peer.IsController {
			targets = append(targets, transport.To(peer.ID))
			covered = append(covered, a.addresses[peer.ID])
		}
	}
	// Before the first map, other directories may have taken the stored addresses.
	hasMap := a.HasJoined()
	for _, address := range a.config.Join {
		if !hasMap || !slices.Contains(covered, address) {
			targets = append(targets, transport.Target{Address: address})
		}
	}
	if a.standbyController != 0 {
		targets = append(targets, transport.To(a.standbyController))
	}
	return targets
}

// RequestQuarantine makes Run quarantine the directory and return ErrRestart. Call
// it when the replica of the control group has lost entries: its Raft ID is the
// node ID, so it can only be replaced together with the node.
func (a *Agent) RequestQuarantine(cause error) {
	if !a.isQuarantineRequested.Swap(true) {
		a.env.Logger.Error("the data directory is unusable", "error", cause)
		a.ReportSoon()
	}
}

func (a *Agent) setAddress(id cluster.NodeID, address string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.addresses[id] = address
}

func (a *Agent) listPeers() []cluster.Peer {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	return a.peers
}

// setPeers replaces the peers, and stores them for the next boot. A failure to
// store them is tolerated: that boot then relies on the join addresses and the
// controller.
func (a *Agent) setPeers(peers []cluster.Peer) {
	a.mutex.Lock()
	a.peers = peers
	a.mutex.Unlock()
	if slices.Equal(peers, a.identity.content.Load().Peers) {
		return
	}
	if err := a.identity.update(func(content *identityContent) {
		content.Peers = peers
		content.IsRecoverySeed = content.IsRecoverySeed && !slices.ContainsFunc(peers, func(peer cluster.Peer) bool { return peer.IsController })
	}); err != nil {
		a.env.Logger.Warn("cannot store the peers", "error", err)
	}
}

func (a *Agent) getCredential() controller.Credential {
	return controller.Credential{
		ClusterID: a.GetClusterID(), StoredMapVersion: a.storedMap.Version, LayoutVersion: a.Layouts().Layout().Version, Release: a.transport.Release(),
	}
}

// applyVerdict returns ErrRestart unless verdict is VerdictRun. It durably records a quarantine or wipe.
func (a *Agent) applyVerdict(verdict controller.Verdict) error {
	if verdict == controller.VerdictRun {
		return nil
	}
	if verdict == controller.VerdictRestart {
		if a.Map().Version > a.storedMap.Version || a.isMapUnstored {
			a.storeMap(a.Map())
		}
		return fmt.Errorf("the control group was recovered: %w", ErrRestart)
	}
	a.env.Logger.Warn("the node must stop serving from its data directory", "id", a.LocalID(), "verdict", verdict)
	err := a.identity.updateWithoutSpace(func(content *identityContent) {
		content.Quarantined = true
		content.Decommissioned = verdict == controller.VerdictDecommission
		content.KeepsStorage = verdict == controller.VerdictKeepStorage
		content.Wiping = content.Decommissioned || content.KeepsStorage || verdict == controller.VerdictWipe
	})
	if err != nil {
		return err
	}
	return ErrRestart
}
