// Package storage is the storage role: it runs the storage replicas of a node,
// which pull the segments of a partition in log order and keep them until
// their rows are regrouped or expire.
//
// A replica acknowledges an erasure only after it has consumed the partition
// through the erasure entry and scrubbed every segment, indexes included.
package storage

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/diskspace"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/settings"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/clusterclock"
	"github.com/torvik/tombline/internal/replication/replicaset"
	"github.com/torvik/tombline/internal/replication/routing"
	"github.com/torvik/tombline/internal/replication/transfer"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/partition/protocol"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/store"
)

// Config is what the storage replicas of a node need.
type Config struct {
	Directory string
	// Retention is how long a record is kept after its arrival.
	Retention settings.Duration
	// ReleaseLinks, unless nil, must succeed before offsets expire with their link rows. See export.Client.ReleaseLinks.
	ReleaseLinks func(ctx context.Context, partition cluster.PartitionID, through logpos.Offset, arrival time.Duration) error
	// RebuildLimiter limits the copying from other storage replicas. Its burst is transfer.LimiterBurstBytes.
	RebuildLimiter *rate.Limiter
	// IsRegrouping states that rounds move the rows to shards, which makes most merges useless.
	IsRegrouping bool

	View      cluster.View
	Layouts   layout.View
	Transport *transport.Transport
	Router    *routing.Router
	Stores    *store.Manager
	Disk      *diskspace.Monitor
	Clock     *clusterclock.Clock
	// ReportSoon asks for an early heartbeat.
	ReportSoon func()
	// HasDiverged and MayHaveDiverged, if set, describe the log replica of partition on this
	// node. The storage replica beside a diverged one may hold segments of its history.
	HasDiverged, MayHaveDiverged func(partition cluster.PartitionID) bool
	// ResendBatch appends batch to the log once, however often it is called.
	ResendBatch func(ctx context.Context, batch *protocol.LostBatch) error
}

// Host runs the storage replicas that the cluster map assigns to this node.
type Host struct {
	Config
	env         platform.Env
	replicas    *replicaset.Set[*replica]
	comparisons *replicaset.RemovalTasks
}

// Start opens the storage replicas of the node.
func Start(env platform.Env, config Config) (*Host, error) {
	h := &Host{Config: config, comparisons: replicaset.NewRemovalTasks(), env: env}
	h.replicas = replicaset.New(env, config.View, replicaset.Config[*replica]{
		Directory:  config.Directory,
		List:       func(partition *cluster.Partition) []cluster.Replica { return partition.Storage },
		Open:       h.openReplica,
		ReportSoon: config.ReportSoon, PrepareRemoval: h.prepareRemoval, RemovalPrepared: h.comparisons.Finished,
	})
	if err := h.replicas.Start(); err != nil {
		return nil, err
	}
	partitionrpc.ServeProbes(config.Transport)
	partitionrpc.ReadOutcomesMethod.Handle(config.Transport, h.readOutcomes)
	confirmHistoryMethod.Handle(config.Transport, h.handleConfirmHistory)
	partitionrpc.StorageHistoryMethod.Handle(config.Transport, func(_ context.Context, _ cluster.NodeID, partition *cluster.PartitionID) (*partitionrpc.History, error) {
		return new(h.GetHistory(*partition)), nil
	})
	transfer.Storage.Serve(config.Transport, config.Layouts, nil, func(partition cluster.PartitionID) (*store.Store, error) {
		r, err := h.findReplica(partition)
		if err != nil {
			return nil, err
		}
		return r.store, nil
	})
	promauto.With(env.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "tombline_storage_bytes", Help: "Size of the stored segments."},
		func() (byteCount float64) {
			for _, r := range h.replicas.List() {
				byteCount += float64(r.store.Status().StoredBytes)
			}
			return byteCount
		})
	return h, nil
}

// newExpiryCheck returns the store.Options.MayExpire of a replica of partition.
func (h *Host) newExpiryCheck(partition cluster.PartitionID) func(context.Context, logpos.Offset, time.Time) bool {
	if h.ReleaseLinks == nil {
		return nil
	}
	hasFailed := false
	return func(ctx context.Context, through logpos.Offset, arrival time.Time) bool {
		err := h.ReleaseLinks(ctx, partition, through, time.Duration(arrival.UnixNano()))
		if err != nil && !hasFailed && ctx.Err() == nil {
			h.env.Logger.Warn("retention waits for the exports that need the links of expired records", "partition", partition, "error", err)
		}
		hasFailed = err != nil
		return !hasFailed
	}
}

// Close stops the replicas.
func (h *Host) Close() error {
	defer h.comparisons.Close()
	return h.replicas.Close()
}

// Acknowledge implements replicaset.Consumer.
func (h *Host) Acknowledge() []cluster.Acknowledgement { return h.replicas.Acknowledge() }

// AddToReport implements replicaset.Consumer.
func (h *Host) AddToReport(report *cluster.Report) {
	h.replicas.AddToReport(report)
	h.comparisons.AddToReport(report)
}

func (h *Host) findReplica(partition cluster.PartitionID) (*replica, error) {
	if h.HasDiverged != nil && h.HasDiverged(partition) {
		return nil, status.Errorf(status.Unavailable, "the storage replica of partition %d may hold segments of a diverged log", partition)
	}
	r, found := h.replicas.Find(partition)
	if !found {
		return nil, status.Errorf(status.Unavailable, "partition %d has no storage replica on this node", partition)
	}
	if r.checkDivergence() {
		return nil, status.Errorf(status.Unavailable, "the storage replica of partition %d holds segments of a diverged log", partition)
	}
	return r, nil
}

func (h *Host) readOutcomes(_ context.Context, _ cluster.NodeID, request *partitionrpc.ReadOutcomesRequest) (_ *[]partitionrpc.Outcomes, err error) {
	var page []partitionrpc.Outcomes
	if r, found := h.replicas.Find(request.Partition); found {
		page, err = r.outcomes.readPage(request.After)
	}
	return &page, err
}

// OpenStorage returns a snapshot of the storage replica of partition, after a
// short wait for minThrough. isCurrent is true if the snapshot reaches
// minThrough and the leader has lately confirmed that it lacks no older record.
func (h *Host) OpenStorage(ctx context.Context, partition cluster.PartitionID, minThrough logpos.Offset) (snapshot *store.Snapshot, isCurrent bool, err error) {
	r, err := h.findReplica(partition)
	if err != nil {
		return nil, false, err
	}
	if r.store.Status().Through < minThrough {
		ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
		defer cancel()
		// After the timeout, the snapshot is not current.
		_ = r.advanced.WaitUntil(ctx, func() bool { return r.store.Status().Through >= minThrough })
	}
	isCurrent = r.isCurrent()
	snapshot = r.store.Snapshot()
	return snapshot, isCurrent && snapshot.Through() >= minThrough, nil
}

// CheckFrontier returns status.StaleLayout if snapshot, a result of OpenStorage, may lack rows
// after frontier because a later round has taken them. Otherwise whatever it lacks has expired or is lost.
func (h *Host) CheckFrontier(snapshot *store.Snapshot, partition cluster.PartitionID, frontier logpos.Offset) error {
	if snapshot.Start() > frontier && h.Layouts.Layout().GetFrontier(partition) > frontier {
		return status.Errorf(status.StaleLayout, "partition %d is regrouped through offset %d, not %d", partition, snapshot.Start(), frontier)
	}
	return nil
}
