// Package partition is the collector role. It runs the log replicas that the cluster map assigns to a node,
// and assembles each from the packages below this one, which docs/internals/architecture.md lists.
package partition

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/diskspace"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/replication/clusterclock"
	"github.com/torvik/tombline/internal/replication/multiraft"
	"github.com/torvik/tombline/internal/replication/replicaset"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transfer"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partition/leader"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partition/raftlog"
	"github.com/torvik/tombline/internal/roles/partition/recovery"
	"github.com/torvik/tombline/internal/roles/partition/spill"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/roles/traffic"
	"github.com/torvik/tombline/internal/stores/idempotency"
	"github.com/torvik/tombline/internal/stores/keystore"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// Config is what the log replicas of a node need.
type Config struct {
	// Directory holds the logs and spills, IdempotencyDirectory the idempotency records.
	Directory, IdempotencyDirectory string
	// CutInterval is the time from the first batch of a segment to its cut.
	CutInterval time.Duration
	// Retention is how long storage keeps a record.
	Retention settings.Duration
	// SpillQuotaBytes is the size of all spills of the node at which it refuses batches.
	SpillQuotaBytes int64

	View       cluster.View
	Layouts    layout.View
	Transport  *transport.Transport
	Router     *routing.Router
	Raft       *multiraft.Host
	Stores     *store.Manager
	Tombstones *tombstone.Set
	Disk       *diskspace.Monitor
	Clock      *clusterclock.Clock
	Meter      *traffic.Meter
	Witnesses  leader.Witnesses
	// GetNodeAtLinkLimit is that of leader.Config.
	GetNodeAtLinkLimit func() cluster.NodeID
	// DigestPayload returns AppendRequest.PayloadDigest for a body.
	DigestPayload func(signal record.Signal, body []byte) protocol.Digest
	// ReportSoon asks for an early heartbeat.
	ReportSoon func()
	Resender   recovery.Resender
	// RequestQuarantine has the whole data directory replaced.
	RequestQuarantine func(cause error)
}

// Host runs the log replicas that the cluster map assigns to this node.
type Host struct {
	Config
	env           platform.Env
	node          *raftlog.Node
	leaders       *leader.Node
	spillLimits   *spill.Limits
	replicas      *replicaset.Set[*replica]
	removals      *replicaset.RemovalTasks
	releasedLinks recovery.ReleasedLinks
	// failedSpills belongs to the replicas that are not in replicas.
	failedSpills failedSpills
	failedProbes atomic.Pointer[failedProbeCounts]
	stopProbes   context.CancelFunc
	prober       sync.WaitGroup
	load         loadMeter
}

// Start opens the log replicas of the node and serves their methods.
func Start(env platform.Env, config Config) (*Host, error) {
	database, err := idempotency.OpenDatabase(env, config.IdempotencyDirectory)
	if err != nil {
		return nil, err
	}
	h := newHost(env, config, database)
	h.failedProbes.Store(&failedProbeCounts{})
	h.load.readCPUTimes = env.ReadCPUTimes
	h.replicas = replicaset.New(env, config.View, replicaset.Config[*replica]{
		Directory:  config.Directory,
		List:       func(partition *cluster.Partition) []cluster.Replica { return partition.Log },
		Open:       h.openReplica,
		Destroy:    func(epoch cluster.Epoch) error { return idempotency.NewTable(database, epoch).Destroy() },
		ReportSoon: config.ReportSoon, MustPostponeRemoval: (*cluster.Partition).HasOneRecoveredLog, ReleaseFailed: h.failedSpills.closeSpills,
		PrepareRemoval: h.prepareRemoval, RemovalPrepared: h.removals.Finished,
	})
	if err := h.replicas.Start(); err != nil {
		h.removals.Close()
		return nil, errors.Join(err, database.Close())
	}
	h.registerMetrics()
	h.registerMethods()
	ctx, cancel := context.WithCancel(context.Background())
	h.stopProbes = cancel
	h.prober.Go(func() { h.runProbes(ctx) })
	return h, nil
}

func newHost(env platform.Env, config Config, database *keystore.Database) *Host {
	h := &Host{Config: config, env: env, removals: replicaset.NewRemovalTasks(), node: &raftlog.Node{
		Env: env, View: config.View, Layouts: config.Layouts, Transport: config.Transport, Router: config.Router, Stores: config.Stores,
		Tombstones: config.Tombstones, Disk: config.Disk, Clock: config.Clock, Retention: config.Retention, Database: database, ReportSoon: config.ReportSoon,
	}}
	h.spillLimits = spill.NewLimits(config.Disk, config.SpillQuotaBytes, h.countSpillBytes)
	h.leaders = leader.NewNode(env.Metrics, leader.Config{
		CutInterval: config.CutInterval, DigestPayload: config.DigestPayload, Limits: h.spillLimits,
		Meter: config.Meter, IsCutOffFromStorage: h.isCutOffFromStorage, Witnesses: config.Witnesses, GetNodeAtLinkLimit: config.GetNodeAtLinkLimit,
	})
	return h
}

// Close stops the replicas. The transport must be closed first, so that no method is running.
func (h *Host) Close() error {
	h.stopProbes()
	h.prober.Wait()
	err := h.replicas.Close()
	h.removals.Close()
	return errors.Join(err, h.node.Database.Close())
}

func (h *Host) findReplica(partition cluster.PartitionID) (*replica, error) {
	r, found := h.replicas.Find(partition)
	if !found {
		return nil, status.Errorf(status.NotLeader, "partition %d has no log replica on this node", partition)
	}
	return r, nil
}

func (h *Host) findLeader(partition cluster.PartitionID) (*leader.Leader, error) {
	r, err := h.findReplica(partition)
	if err != nil {
		return nil, err
	}
	if current := r.leader.Load(); current != nil {
		return current, nil
	}
	return nil, r.log.NewNotLeaderError()
}

// FindTarget implements protocol.Forwarder.FindLocalTarget.
func (h *Host) FindTarget() (best *protocol.Target) {
	for _, r := range h.replicas.List() {
		if current := r.leader.Load(); current != nil {
			if target := current.FindTarget(); target != nil && (best == nil || target.QueueDelay < best.QueueDelay) {
				best = target
			}
		}
	}
	return best
}

// handleOnReplica serves method with the replica of the partition that a request names.
func handleOnReplica[Request, Response any](h *Host, method transport.Method[Request, Response],
	getPartition func(*Request) cluster.PartitionID, handle func(*replica, context.Context, *Request) (*Response, error),
) {
	method.Handle(h.Transport, func(ctx context.Context, _ cluster.NodeID, request *Request) (*Response, error) {
		r, err := h.findReplica(getPartition(request))
		if err != nil {
			return nil, err
		}
		return handle(r, ctx, request)
	})
}

func (h *Host) registerMethods() {
	leader.Serve(h.Transport, h.findLeader)
	raftlog.ServeTables(h.Transport, func(partition cluster.PartitionID) (*raftlog.Table, error) {
		r, err := h.findReplica(partition)
		if err != nil {
			return nil, err
		}
		return r.table, nil
	})
	handleOnReplica(h, handoverMethod, func(request *handoverRequest) cluster.PartitionID { return request.Partition }, (*replica).handleHandover)
	handleOnReplica(h, protocol.FirstTermMethod, func(partition *cluster.PartitionID) cluster.PartitionID { return *partition }, (*replica).handleFirstTerm)
	handleOnReplica(h, protocol.CheckReplicaMethod, func(partition *cluster.PartitionID) cluster.PartitionID { return *partition }, (*replica).handleCheck)
	partitionrpc.CountSpillMethod.Handle(h.Transport, h.countSpilledRecords)
	partitionrpc.FailedOutcomesMethod.Handle(h.Transport, h.readFailedOutcomes)
	partitionrpc.LogHistoryMethod.Handle(h.Transport, func(_ context.Context, _ cluster.NodeID, partition *cluster.PartitionID) (*partitionrpc.History, error) {
		return new(h.GetHistory(*partition)), nil
	})
	transfer.FailedSpill.Serve(h.Transport, nil, nil, h.findFailedSpill)
	transfer.Spill.Serve(h.Transport, nil, h.getUnspilledRange, func(partition cluster.PartitionID) (*store.Store, error) {
		r, err := h.findReplica(partition)
		if err != nil {
			return nil, err
		}
		return r.spill.Store, nil
	})
}

// getUnspilledRange is spill.Writer.GetUnspilledRange, or the zero Range without a replica of partition.
func (h *Host) getUnspilledRange(partition cluster.PartitionID) store.Range {
	if r, found := h.replicas.Find(partition); found {
		return r.spill.GetUnspilledRange()
	}
	return store.Range{}
}

// OpenSpill returns a snapshot of the spill of partition if this node leads it.
// Together with storage through its start, it holds every record that was
// acknowledged more than a few seconds ago.
func (h *Host) OpenSpill(ctx context.Context, partition cluster.PartitionID) (*store.Snapshot, error) {
	current, err := h.findLeader(partition)
	if err != nil {
		return nil, err
	}
	return current.OpenSpill(ctx)
}

func (h *Host) countSpilledRecords(ctx context.Context, _ cluster.NodeID, request *partitionrpc.CountSpillRequest) (*int64, error) {
	snapshot, err := h.OpenSpill(ctx, request.Partition)
	if err != nil {
		return nil, err
	}
	defer snapshot.Release()
	return new(snapshot.CountRecordsThrough(max(request.Frontier, snapshot.Start()), request.Arrival)), nil
}

// OpenSpillThrough is OpenSpill for a reader that needs no offset above through. It succeeds while later builds lag.
func (h *Host) OpenSpillThrough(ctx context.Context, partition cluster.PartitionID, through logpos.Offset) (*store.Snapshot, error) {
	current, err := h.findLeader(partition)
	if err != nil {
		return nil, err
	}
	return current.OpenSpillThrough(ctx, through)
}

// OpenUnstoredLinks is leader.Leader.OpenUnstoredLinks.
func (h *Host) OpenUnstoredLinks(ctx context.Context, partition cluster.PartitionID, traceHashes []uint64) ([]record.Row, *store.Snapshot, error) {
	current, err := h.findLeader(partition)
	if err != nil {
		return nil, nil, err
	}
	return current.OpenUnstoredLinks(ctx, traceHashes)
}

// ScanKeptLinks visits the result of recovery.OverwriteRepair.ListKeptLinks for each log replica, running or discarded.
func (h *Host) ScanKeptLinks(traces []record.TraceDigest, visit func(rows []record.Row) error) error {
	for _, r := range h.replicas.List() {
		rows, err := r.overwrites.ListKeptLinks(traces)
		if err == nil {
			err = visit(rows)
		}
		if err != nil {
			return err
		}
	}
	return h.releasedLinks.ScanLinks(h.Tombstones.View(), traces, visit)
}

// Acknowledge implements replicaset.Consumer. It also applies the spill quota, and frees the links of discarded replicas.
func (h *Host) Acknowledge() []cluster.Acknowledgement {
	h.releasedLinks.RemoveExpiredLinks()
	h.spillLimits.RefreshQuota()
	return h.replicas.Acknowledge()
}

// AddToReport implements replicaset.Consumer.
func (h *Host) AddToReport(report *cluster.Report) {
	h.replicas.AddToReport(report)
	h.failedSpills.addToReports(report.Replicas)
	if report.Load = h.load.getLoad(); !cluster.StolenShareGate.IsOpen(h.Transport.ClusterVersion()) {
		report.Load.StolenShare = 0
	}
	report.AddWriteError(0, h.node.Database.WriteErrors())
}

func (h *Host) countSpillBytes() (byteCount int64) {
	for _, r := range h.replicas.List() {
		byteCount += r.spill.Store.Status().StoredBytes
	}
	return byteCount
}

// DescribeRefusal returns why the node has no space for a batch, or "" if it has.
func (h *Host) DescribeRefusal() string {
	if err := h.spillLimits.CheckSpace(); err != nil {
		return status.FromError(err).Message
	}
	return ""
}

// HandOver passes the leadership of each partition to another replica, so that
// a planned stop costs no election. It returns when that is done or ctx ends.
func (h *Host) HandOver(ctx context.Context) {
	var transferring []*replica
	for _, r := range h.replicas.List() {
		raftStatus := r.log.Group.Status()
		if raftStatus.IsLeader && r.log.TransferToAnyVoter(raftStatus) {
			transferring = append(transferring, r)
		}
	}
	for _, r := range transferring {
		_ = r.log.Changed.WaitUntil(ctx, func() bool { return !r.log.Group.Status().IsLeader })
	}
}
