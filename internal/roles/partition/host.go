// Package partition is the state machine of the partitioned log, and the
// collector role that runs its replicas.
//
// The leader alone inspects a batch. It appends one entry for each ingest ID
// (I1), and none that was filtered at an older stamp than the last erasure
// entry (I2). A cut ends a segment range and a log file. A replica deletes its
// log through a cut only when its own spill or every active storage replica
// holds the records (I4), and that deletion is its acknowledgement of the
// erasure entries before the cut.
package partition

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/diskspace"
	"github.com/torvik/tombline/internal/base/layout"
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
	"github.com/torvik/tombline/internal/roles/partitionrpc"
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
	// DigestPayload returns AppendRequest.PayloadDigest for a body.
	DigestPayload func(signal record.Signal, body []byte) Digest
	// ReportSoon asks for an early heartbeat.
	ReportSoon func()
	// SettlePendingMarkers and ReportErasedLinks are those of Resender.
	SettlePendingMarkers func(ctx context.Context, id cluster.PartitionID, markers string) error
	ReportErasedLinks    func(ctx context.Context, links string) error
	// RequestQuarantine has the whole data directory replaced.
	RequestQuarantine func(cause error)
}

// Host runs the log replicas that the cluster map assigns to this node.
type Host struct {
	Config
	env      platform.Env
	database *keystore.Database
	replicas *replicaset.Set[*replica]
	metrics  metrics
	// failedSpills belongs to the replicas that are not in replicas.
	failedSpills failedSpills
	// forwardedBudget counts the bytes of the bodies from other nodes that are in flight.
	forwardedBudget *semaphore.Weighted
	memoryWaiters   waiterLimiter
	lightWaiters    waiterLimiter
	callerShares    callerShares
	// decoderSlots has one slot for each core.
	decoderSlots *semaphore.Weighted
	// largeAppendSlot and largeBuildSlot each admit one batch above largeBatchBytes.
	largeAppendSlot, largeBuildSlot *semaphore.Weighted
	// unbuiltBytes is the sum of replica.unbuiltBytes.
	unbuiltBytes atomic.Int64
	// isOverQuota is refreshed with each heartbeat, about once a second.
	isOverQuota atomic.Bool
	// isResetting is set while VerifyOtherCopies runs, and after it has succeeded.
	isResetting  atomic.Bool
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
	h := &Host{Config: config, env: env, database: database, forwardedBudget: semaphore.NewWeighted(maxForwardedBytes)}
	h.largeAppendSlot, h.largeBuildSlot = semaphore.NewWeighted(1), semaphore.NewWeighted(1)
	h.decoderSlots = semaphore.NewWeighted(int64(platform.GetCoreCount()))
	h.failedProbes.Store(&failedProbeCounts{})
	h.load.readCPUTimes = env.ReadCPUTimes
	h.replicas, err = replicaset.Start(env, config.View, replicaset.Config[*replica]{
		Directory:  config.Directory,
		List:       func(partition *cluster.Partition) []cluster.Replica { return partition.Log },
		Open:       h.openReplica,
		Destroy:    func(epoch cluster.Epoch) error { return idempotency.NewTable(database, epoch).Destroy() },
		ReportSoon: config.ReportSoon, MustPostponeRemoval: (*cluster.Partition).HasOneRecoveredLog, ReleaseFailed: h.failedSpills.closeSpills,
	})
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	h.registerMetrics()
	h.registerMethods()
	ctx, cancel := context.WithCancel(context.Background())
	h.stopProbes = cancel
	h.prober.Go(func() { h.runProbes(ctx) })
	return h, nil
}

// Close stops the replicas. The transport must be closed first, so that no method is running.
func (h *Host) Close() error {
	h.stopProbes()
	h.prober.Wait()
	return errors.Join(h.replicas.Close(), h.database.Close())
}

func (h *Host) findReplica(partition cluster.PartitionID) (*replica, error) {
	r, found := h.replicas.Find(partition)
	if !found {
		return nil, status.Errorf(status.NotLeader, "partition %d has no log replica on this node", partition)
	}
	return r, nil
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

// handleAppend appends request. If mayForward, it passes the batch of a closed slot to another partition.
func (r *replica) handleAppend(ctx context.Context, request *AppendRequest, mayForward bool) (*AppendResponse, error) {
	r.host.callerShares.addRequest(request)
	if request.forwarded != nil {
		reservedBytes, err := r.reserveAsLeader(ctx, request)
		if err != nil {
			return nil, err
		}
		defer r.host.forwardedBudget.Release(reservedBytes)
	}
	response, err := r.appendBatch(ctx, request)
	if err != nil && mayForward && status.Is(err, status.OutOfRange) {
		return r.forwardMoving(ctx, request, err)
	}
	return response, err
}

func (h *Host) registerMethods() {
	getAppendPartition := func(request *AppendRequest) cluster.PartitionID { return request.Partition }
	handleOnReplica(h, AppendMethod, getAppendPartition, func(r *replica, ctx context.Context, request *AppendRequest) (*AppendResponse, error) {
		return r.handleAppend(ctx, request, true)
	})
	handleOnReplica(h, appendMovedMethod, getAppendPartition, func(r *replica, ctx context.Context, request *AppendRequest) (*AppendResponse, error) {
		return r.handleAppend(ctx, request, false)
	})
	handleOnReplica(h, partitionrpc.FlushMethod, func(request *partitionrpc.FlushRequest) cluster.PartitionID { return request.Partition },
		(*replica).flush)
	handleOnReplica(h, partitionrpc.WaitForErasureMethod, func(request *partitionrpc.WaitForErasureRequest) cluster.PartitionID { return request.Partition }, (*replica).waitForErasure)
	handleOnReplica(h, partitionrpc.DropCountMethod, func(request *partitionrpc.DropCountRequest) cluster.PartitionID { return request.Partition }, (*replica).handleDropCount)
	handleOnReplica(h, partitionrpc.PollMethod, func(request *partitionrpc.PollRequest) cluster.PartitionID { return request.Partition }, (*replica).handlePoll)
	handleOnReplica(h, releaseMethod, func(request *releaseRequest) cluster.PartitionID { return request.Partition }, (*replica).releaseSlots)
	handleOnReplica(h, isKeptMethod, func(request *keptRequest) cluster.PartitionID { return request.Partition }, (*replica).handleIsKept)
	handleOnReplica(h, handoverMethod, func(request *handoverRequest) cluster.PartitionID { return request.Partition }, (*replica).handleHandover)
	getPartition := func(partition *cluster.PartitionID) cluster.PartitionID { return *partition }
	handleOnReplica(h, historyMethod, getPartition, (*replica).handleHistory)
	handleOnReplica(h, firstTermMethod, getPartition, (*replica).handleFirstTerm)
	appendGroupMethod.Handle(h.Transport, h.appendGroup)
	repairMethod.Handle(h.Transport, h.handleRepair)
	fullSpillMethod.Handle(h.Transport, h.handleFullSpill)
	tableMethod.Handle(h.Transport, func(_ context.Context, _ cluster.NodeID, request *tableRequest, destination io.Writer) error {
		r, err := h.findReplica(request.Partition)
		if err != nil {
			return err
		}
		return r.sendTable(request.Selection, destination)
	})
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
		return r.spill, nil
	})
}

// OpenSpill returns a snapshot of the spill of partition if this node leads it.
// Together with storage through its start, it holds every record that was
// acknowledged more than a few seconds ago.
func (h *Host) OpenSpill(ctx context.Context, partition cluster.PartitionID) (*store.Snapshot, error) {
	r, err := h.findReplica(partition)
	if err != nil {
		return nil, err
	}
	return r.openSpill(ctx)
}

// Acknowledge implements replicaset.Consumer. It also applies the spill quota.
func (h *Host) Acknowledge() []cluster.Acknowledgement {
	h.isOverQuota.Store(h.countSpillBytes() >= h.SpillQuotaBytes)
	return h.replicas.Acknowledge()
}

// AddToReport implements replicaset.Consumer.
func (h *Host) AddToReport(report *cluster.Report) {
	h.replicas.AddToReport(report)
	h.failedSpills.addToReports(report.Replicas)
	report.Load = h.load.getLoad()
	report.AddWriteError(0, h.database.WriteErrors())
}

func (h *Host) countSpillBytes() (byteCount int64) {
	for _, r := range h.replicas.List() {
		byteCount += r.spill.Status().StoredBytes
	}
	return byteCount
}

// checkSpace refuses a new batch while the node has no room for its segment.
func (h *Host) checkSpace() error {
	if h.isOverQuota.Load() {
		return status.Errorf(status.Unavailable, "the spill quota of %d bytes is reached, because storage lags", h.SpillQuotaBytes)
	}
	if h.Disk.IsLow() {
		return status.Errorf(status.Unavailable, "the disk of the partition leader is full")
	}
	return nil
}

// HandOver passes the leadership of each partition to another replica, so that
// a planned stop costs no election. It returns when that is done or ctx ends.
func (h *Host) HandOver(ctx context.Context) {
	var transferring []*replica
	for _, r := range h.replicas.List() {
		raftStatus := r.group.Status()
		if raftStatus.IsLeader && r.transferToAnyVoter(raftStatus) {
			transferring = append(transferring, r)
		}
	}
	for _, r := range transferring {
		_ = r.changed.WaitUntil(ctx, func() bool { return !r.group.Status().IsLeader })
	}
}
