// Package node assembles the roles of one node and runs them.
//
// A node opens no Raft group and no store before it has joined, so a rolled-back
// or decommissioned data directory neither votes nor answers (I5).
package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/torvik/tombline/internal/assembly/config"
	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/datadir"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/security"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/version"
	"github.com/torvik/tombline/internal/interfaces/backup"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/catalog"
	"github.com/torvik/tombline/internal/roles/controller"
	"github.com/torvik/tombline/internal/roles/membership"
	"github.com/torvik/tombline/internal/stores/keystore"
)

// Options describes one node.
type Options struct {
	Name, Zone    string
	Roles         []cluster.Role
	DataDirectory string
	Secret        security.Secret
	Config        config.Config

	// The listen addresses, and the addresses under which peers and clients reach them.
	PeerListen, HTTPListen, GRPCListen          string
	PeerAdvertise, HTTPAdvertise, GRPCAdvertise string

	// Dev serves clients without TLS and tokens, so that no credentials are needed. It is off because any
	// local process can then read and erase (journal/measurements/caveats.md). Set it for data that names no real person.
	Dev bool
	// CertificateFile and KeyFile replace the certificate that derives from Secret.
	CertificateFile, KeyFile string

	// LedgerBackup, unless it is nil, is restored before the node joins.
	LedgerBackup *backup.File
	// RecoveryConfirmation is the code of a RefusedRecoveryError, which permits RecoverControllers one more attempt.
	RecoveryConfirmation string
	// IsSupervised makes the first attempt of RecoverControllers need a RecoveryConfirmation too.
	IsSupervised bool
	// SecretMarkerPath, unless it is empty, names a file outside DataDirectory that
	// records that Secret has formed a cluster.
	SecretMarkerPath string
	// DecommissionMarkerPath, unless it is empty, names a file outside DataDirectory that a decommission creates.
	DecommissionMarkerPath string
	// StopTimeout, unless it is 0, is how long a stop or restart may take until the node calls Env.Fail.
	StopTimeout time.Duration
	// Release is that of transport.Config.
	Release version.Release
	// TombstoneFlushCount is tombstone.Options.FlushCount.
	TombstoneFlushCount int
	// MinRunRowCount is that of catalog.Config, and MinLocatorSegmentCount and MaxRedoFileCount are those of store.Config.
	MinRunRowCount         int64
	MinLocatorSegmentCount int
	MaxRedoFileCount       int
	// MaxDirectCallCount and MaxProvisionalCount are those of links.Config. The first also applies to queries.
	MaxDirectCallCount, MaxProvisionalCount int
	// ControllerCoreCount, unless 0, replaces the cores of this process in links.Config.CoreCount.
	ControllerCoreCount int
	// MinLargeNodeCount is that of regroup.DriverConfig, and MaxDescribedPartCount that of regroup.HostConfig.
	MinLargeNodeCount, MaxDescribedPartCount int
}

// node is one run of a node, from joining to closing.
type node struct {
	Options
	// Config hides Options.Config, which is cleared. fileSettings is only reported to the controllers, and compared.
	Config       config.Local
	fileSettings settings.Values

	env      platform.Env
	registry *prometheus.Registry

	identity      *membership.Identity
	agent         *membership.Agent
	layouts       *catalog.Follower
	transport     *transport.Transport
	raft          *multiraft.Host
	controlClient *control.Client
	// controlGroup and controllerService are nil without the controller role.
	controlGroup      *control.Group
	controllerService atomic.Pointer[controller.Service]
	// isSuperseded is set if another controller was recovered.
	isSuperseded bool
	writeMonitor *platform.WriteMonitor
	// failedMergeCount counts the calls of mergeControlLogs that have left a log unmerged.
	failedMergeCount int
	services
	// mux holds the routes once the node serves clients.
	mux *api.Mux

	// closers run in reverse order, after the transport has ended every handler.
	closers []func() error
	workers sync.WaitGroup
	// closed is closed when the closers have returned.
	closed chan struct{}
	// stopRun ends the run as a shutdown does, but with an error.
	stopRun context.CancelCauseFunc
}

// Run runs a node until ctx ends. It replaces env.Metrics with a registry of its own.
// It returns membership.ErrDecommissioned once a decommissioned node has wiped itself.
func Run(ctx context.Context, env platform.Env, options Options) error {
	env.FS = platform.GuardDirectorySyncs(env.FS, env.Fail)
	for {
		n := newNode(env, options)
		err := n.runUntilStopped(ctx)
		n.isSuperseded = errors.Is(err, multiraft.ErrSuperseded)
		closeError := n.close()
		close(n.closed)
		if mustExit, exitError := decideExit(ctx.Err() != nil, err, closeError); mustExit {
			return exitError
		}
		env.Logger.Info("the node restarts", "cause", err, "close_error", closeError)
	}
}

// decideExit reports whether Run returns after a run that has ended with runError, and with which error.
func decideExit(isShuttingDown bool, runError, closeError error) (bool, error) {
	switch {
	// A shutdown must not hide the decommission, because the next start would join as a new node.
	case isShuttingDown && !errors.Is(runError, membership.ErrDecommissioned):
		return true, closeError
	case errors.Is(runError, membership.ErrRestart), errors.Is(runError, multiraft.ErrSuperseded) && closeError == nil:
		return false, nil
	}
	return true, errors.Join(runError, closeError)
}

func (n *node) writeDecommissionMarker() error {
	if n.DecommissionMarkerPath == "" {
		return nil
	}
	return platform.WriteFileAtomically(n.env.FS, n.DecommissionMarkerPath, []byte("Remove this file to add the node again.\n"))
}

func newNode(env platform.Env, options Options) *node {
	registry := newRegistry()
	writeMonitor := platform.NewWriteMonitor(env.FS, options.DataDirectory)
	env.Metrics, env.FS = registry, writeMonitor
	file := options.Config
	options.Config = config.Config{}
	return &node{Options: options, Config: file.Local, fileSettings: file.GetSettings(), env: env, registry: registry, writeMonitor: writeMonitor, closed: make(chan struct{})}
}

func (n *node) onClose(closer func() error) { n.closers = append(n.closers, closer) }

func (n *node) close() error {
	var errs []error
	if n.transport != nil {
		errs = append(errs, n.transport.Close())
	}
	for _, closer := range slices.Backward(n.closers) {
		errs = append(errs, closer())
	}
	return errors.Join(errs...)
}

func (n *node) hasRole(role cluster.Role) bool { return slices.Contains(n.Roles, role) }

func (n *node) getPath(name string) string { return n.env.FS.PathJoin(n.DataDirectory, name) }

// runUntilStopped is run, which stopRun can end.
func (n *node) runUntilStopped(ctx context.Context) error {
	ctx, n.stopRun = context.WithCancelCause(ctx)
	defer n.stopRun(nil)
	n.limitStop(ctx)
	err := n.run(ctx)
	return errors.Join(err, context.Cause(ctx))
}

func (n *node) run(ctx context.Context) error {
	if err := n.openMembership(); err != nil {
		return err
	}
	if err := n.endRecoveryAttempts(); err != nil {
		return err
	}
	tlsConfig, err := n.newClientTLSConfig()
	if err != nil {
		return err
	}
	port, stopPlaceholder, err := n.servePlaceholder(ctx, tlsConfig)
	if err != nil {
		return err
	}
	defer stopPlaceholder()

	if err := n.joinCluster(ctx); err != nil {
		return err
	}
	n.env.Logger.Info("joined the cluster", "id", n.agent.LocalID(), "roles", n.Roles)
	n.writeSecretMarker()

	// The heartbeats outlast ctx, until leadership is handed over.
	runCtx, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	defer n.workers.Wait()
	defer cancel(nil)
	n.limitStop(runCtx)
	if n.controlGroup != nil {
		n.workers.Go(func() { n.watchControl(runCtx, cancel) })
	}
	n.workers.Go(func() { cancel(n.agent.Run(runCtx, n.collectReport)) })
	// The start can wait for the layout and for tombstones.
	stopWatching := context.AfterFunc(ctx, func() { cancel(nil) })
	if err = n.layouts.WaitForAnnounced(runCtx); err == nil {
		err = n.startServices(runCtx, cancel)
	}
	if errors.Is(err, keystore.ErrUnreadable) {
		err = n.restartAfterReadErrors(err, n.resetUnreadableIdempotency(runCtx))
	}
	stopWatching()
	if err != nil {
		return cmp.Or(context.Cause(runCtx), err)
	}
	if n.hasRole(cluster.RoleStorage) {
		n.startRegroupHost()
		controller.CountRecordsMethod.Handle(n.transport, n.countRecords)
	}
	n.workers.Go(func() { n.logSettingDifferences(runCtx) })
	n.workers.Go(func() { n.offerLateTombstones(runCtx) })
	if n.collector != nil {
		n.watchDatabase(ctx, datadir.Idempotency, n.collector)
		verifyIdempotencyMethod.Handle(n.transport, n.verifyIdempotency)
	}
	stopServing, err := n.serveClients(runCtx, port, tlsConfig, cancel)
	if err != nil {
		return err
	}
	defer stopServing()

	select {
	case <-ctx.Done():
		n.handOver(runCtx)
		return nil
	case <-runCtx.Done():
		return context.Cause(runCtx)
	}
}

// openMembership opens what a node needs to join.
func (n *node) openMembership() error {
	identity, err := membership.OpenIdentity(n.env, n.DataDirectory)
	if err != nil {
		return err
	}
	n.identity = identity
	n.onClose(identity.Close)
	n.onClose(n.detachSupersededControl)
	scheme := "https://"
	if n.Dev {
		scheme = "http://"
	}
	n.openLayouts()
	n.agent, err = membership.NewAgent(n.env, identity, membership.Config{
		Node: cluster.Node{
			ID: identity.ID(), Name: n.Name, Roles: n.Roles, Zone: n.Zone,
			PeerAddress: n.PeerAdvertise, HTTPURL: scheme + n.HTTPAdvertise, GRPCAddress: n.GRPCAdvertise,
		},
		Layouts: n.layouts, ReportShards: n.reportShards,
		MergeControlLogs: n.mergeControlLogs, GetRegistryMap: func() *cluster.Map { return n.controllerService.Load().Map() },
		OfferLedger: n.offerLedger, MarkDecommissioned: n.writeDecommissionMarker, GetTombstoneSequence: n.getTombstoneSequence,
		Join: n.Config.Join, Settings: n.fileSettings, Secret: n.Secret, RestoreLedger: n.getLedgerRestorer(),
	})
	if err != nil {
		return err
	}
	n.transport, err = transport.New(n.env, transport.Config{
		LocalID: identity.ID(), ListenAddress: n.PeerListen, AdvertiseAddress: n.PeerAdvertise,
		Secret: n.Secret, ResolveAddress: n.agent.ResolveAddress, GetClusterID: n.agent.GetClusterID, Release: n.Release,
	})
	if err != nil {
		return err
	}
	n.raft = multiraft.NewHost(n.env, n.transport, multiraft.Config{
		MaxCommitDelay: n.Config.CommitDelay, StandbyBytesPerSecond: int64(n.Config.StandbyRate), LogPositions: identity.LogPositions(),
	})
	n.onClose(func() error { n.raft.Close(); return nil })
	n.controlClient = control.NewClient(n.transport, n.agent.ListControllers, func() int { return max(len(n.agent.Map().Nodes), n.Config.ExpectedNodes) })
	return nil
}
