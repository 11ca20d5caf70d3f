// Package controller keeps the node registry, the cluster map, the layout and the completed
// stamp in the control group, follows the heartbeats of the nodes, and commits
// the plans of the packages placement and catalog.
//
// Invariants:
//   - Every change of the map or the layout and every boot raises the registry version, and the
//     completed stamp advances only under an unchanged version (I6).
//   - A report counts only if the current leadership received it from the boot
//     that is committed for its node (I5).
//   - A node stays a consumer until its successor confirms the wipe of its
//     directory, or an operator attests that its disk is destroyed (I8).
//   - After a recovery, a node receives no map whose placement is older than its own.
//   - The file of one node among several controllers changes no setting, and no file lowers one that keeps data.
//   - Heartbeats are never committed, and liveness uses the monotonic clock only.
package controller

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/clusterclock"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/catalog"
)

// Config configures a Service.
type Config struct {
	// PartitionCount is the size of the first placement. The default is one
	// partition for each collector but the spare ones.
	PartitionCount int
	// ExpectedNodeCount delays the first placement until that many nodes have
	// joined. By default it is made when joins pause.
	ExpectedNodeCount int
	// Settings, from the configuration file, applies to a cluster without settings until a controller has joined.
	// Its zero value stands for the defaults.
	Settings settings.Values
	Secret   security.Secret
	// LedgerHead returns the sequence of the newest entry of the erasure ledger.
	LedgerHead func() logpos.Sequence
	// DescribeLedger sets the fields of a cluster status that the ledger decides. It may be nil.
	DescribeLedger func(*client.Cluster) error
	// RecoverLedger makes the ledger skip the sequences that lost controllers may have issued,
	// seenSequence among them. It may be nil.
	RecoverLedger func(ctx context.Context, seenSequence logpos.Sequence) error
	// ReadRevocationVersion returns the version of the token revocations. It may be nil.
	ReadRevocationVersion func(control.Reader) (uint64, error)
	// Clock is the clock of retention on this node. The default starts at 0.
	Clock *clusterclock.Clock
	// MinRunRowCount is that of catalog.Config.
	MinRunRowCount int64
	// ReadExportPin returns the minimum of the pins of the live exports. It may be nil.
	ReadExportPin func(control.Reader, *cluster.Map) (catalog.LinkPin, error)
	// MachineChecker, unless nil, is asked every MachineCheckInterval about each node that has been silent for that long.
	MachineChecker       MachineChecker
	MachineCheckInterval time.Duration
}

// Service is the controller on one node. Its methods are safe for concurrent use.
type Service struct {
	env       platform.Env
	config    Config
	group     *control.Group
	transport *transport.Transport
	localID   cluster.NodeID
	// ledger may be nil.
	ledger Ledger
	// prepareRollbackCheck is the argument of OnPossibleRollback, or nil.
	prepareRollbackCheck func(context.Context) error

	changeCommand   control.Command[change, struct{}]
	updateSemaphore platform.Semaphore

	state     atomic.Pointer[state]
	completed atomic.Pointer[watermark.Stamp]
	// leadership is nil unless this node leads the control group.
	leadership atomic.Pointer[leadership]
	changed    platform.Notifier

	machineCheckCount *prometheus.CounterVec
}

// NewService registers the commands and handlers of the controller. Call it
// before group.Start. The Service stops when group is closed.
func NewService(env platform.Env, group *control.Group, t *transport.Transport, config Config) *Service {
	config.Settings = cmp.Or(config.Settings, settings.GetDefaults())
	config.Clock = cmp.Or(config.Clock, clusterclock.New(0))
	s := &Service{env: env, config: config, group: group, transport: t, localID: t.LocalID(), updateSemaphore: platform.NewSemaphore(1)}
	s.machineCheckCount = newMachineCheckCounter()
	s.state.Store(newEmptyState())
	s.completed.Store(&watermark.Stamp{})
	s.changeCommand = control.RegisterCommand(group, "controller.change", s.applyChange)
	group.OnRestore(s.reloadState)
	group.RunWhileLeader(s.runLeadership)

	handle(s, CheckMethod, (*leadership).checkNode)
	handle(s, AdoptMethod, (*leadership).adoptMap)
	handle(s, JoinMethod, (*leadership).joinNode)
	handle(s, HeartbeatMethod, (*leadership).receiveHeartbeat)
	handle(s, QuarantineMethod, (*leadership).quarantineNode)
	handle(s, ConfirmWipeMethod, (*leadership).confirmWipe)
	handle(s, DescribeMethod, (*leadership).describeCluster)
	handle(s, DecommissionMethod, (*leadership).decommissionNode)
	handle(s, RecoverMethod, (*leadership).recoverPartition)
	handle(s, SetPartitionCountMethod, (*leadership).setPartitionCount)
	handle(s, ChangeSettingsMethod, (*leadership).changeSettings)
	handle(s, ReadIngestRulesMethod, (*leadership).readIngestRules)
	handle(s, SetTokenLimitMethod, (*leadership).setTokenLimit)
	handle(s, SetServiceDropMethod, (*leadership).setServiceDrop)
	handle(s, CheckStopMethod, (*leadership).checkStop)
	handle(s, FinalizeUpgradeMethod, (*leadership).finalizeUpgrade)
	handle(s, catalog.ReadDeltaMethod, (*leadership).readLayoutDelta)
	reachMethod.Handle(t, s.handleReach)
	env.Metrics.MustRegister(newCollector(s), s.machineCheckCount)
	return s
}

// handle serves method with the current leadership.
func handle[Request, Response any](s *Service, method transport.Method[Request, Response], handler func(*leadership, context.Context, cluster.NodeID, *Request) (*Response, error)) {
	control.HandleOnLeader(s.group, method, func(ctx context.Context, from cluster.NodeID, request *Request) (*Response, error) {
		l := s.leadership.Load()
		if l == nil || l.ctx.Err() != nil {
			return nil, status.Errorf(status.Unavailable, "the controller has not taken over yet")
		}
		return handler(l, ctx, from, request)
	})
}

func (s *Service) reloadState() error {
	return s.group.View(func(reader control.Reader) error {
		loaded, err := readState(reader, s.transport.Release())
		if err != nil {
			return err
		}
		completed, err := readCompleted(reader)
		if err != nil {
			return err
		}
		s.publishState(loaded)
		s.completed.Store(&completed)
		return nil
	})
}

func (s *Service) publishState(next *state) {
	s.transport.RaiseClusterVersion(next.ClusterVersion)
	s.state.Store(next)
	s.changed.Notify()
}

// Map returns the applied map. It is never nil.
func (s *Service) Map() *cluster.Map { return s.state.Load().clusterMap }

// LocalID returns the ID of this node.
func (s *Service) LocalID() cluster.NodeID { return s.localID }

// Completed returns the stamp that every consumer has acknowledged. An erasure also waits for its link entries.
func (s *Service) Completed() watermark.Stamp { return *s.completed.Load() }

// RegistryVersion rises with each change of the map and each boot of a node. Read
// it before Map and ListNodeStatuses, and pass it to AdvanceCompleted.
func (s *Service) RegistryVersion() uint64 { return s.state.Load().RegistryVersion }

// Changed returns a channel that is closed when the map or a report next changes.
func (s *Service) Changed() <-chan struct{} { return s.changed.Changed() }

// ListNodeStatuses returns the status of every node of the map. It is empty
// unless this node leads the control group.
func (s *Service) ListNodeStatuses() map[cluster.NodeID]NodeStatus {
	if l := s.leadership.Load(); l != nil {
		return l.liveness.listStatuses(s.state.Load())
	}
	return nil
}
