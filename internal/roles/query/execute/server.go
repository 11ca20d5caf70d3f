package execute

import (
	"cmp"
	"context"
	"io"
	"iter"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/phasetrace"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/fanout"
	"github.com/torvik/tombline/internal/roles/links/provisional"
	"github.com/torvik/tombline/internal/roles/partitionrpc"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// Replicas opens the copies that a node holds.
type Replicas interface {
	// OpenStorage returns a snapshot of the local storage replica of partition,
	// after waiting briefly for it to reach minThrough. current is set if the
	// leader has confirmed the replica within the last seconds.
	OpenStorage(ctx context.Context, partition cluster.PartitionID, minThrough logpos.Offset) (snapshot *store.Snapshot, current bool, err error)
	// OpenSpill returns a snapshot of the spill of partition if this node leads
	// it and the spill is current, else status.NotLeader or status.Unavailable.
	OpenSpill(ctx context.Context, partition cluster.PartitionID) (*store.Snapshot, error)
	// GetHistory returns the history of a copy for which OpenSpill, or else OpenStorage, has just succeeded.
	GetHistory(partition cluster.PartitionID, ofSpill bool) partitionrpc.History
	// CheckFrontier returns status.StaleLayout if a later round has taken rows after
	// frontier from snapshot, which is a result of OpenStorage.
	CheckFrontier(snapshot *store.Snapshot, partition cluster.PartitionID, frontier logpos.Offset) error
	// OpenShards calls visit for each of ids that is unreadable or can hold a row of
	// selection, under the layout with version.
	OpenShards(ctx context.Context, ids iter.Seq[layout.ShardID], version layout.Version, selection *store.ShardSelection, visit ShardVisitor)
	// ReadHeadOnNode has node read the ledger head linearizably, and advances the provisional.Set of this node to that read.
	ReadHeadOnNode(ctx context.Context, node cluster.NodeID) (logpos.Sequence, error)
}

// ShardVisitor receives either err or the snapshot of shard id, whose window has shardCount row shards.
type ShardVisitor = func(id layout.ShardID, shardCount int, snapshot *store.Snapshot, err error)

const (
	// maxScanCount is the number of requests that a Server handles at once.
	maxScanCount = 1024
	// catchUpTimeout bounds the wait for the tombstones, and for the layout, that a request needs.
	catchUpTimeout = 2 * time.Second
)

// Server scans the replicas of one node. The transport owns its goroutines.
type Server struct {
	tombstones  *tombstone.Set
	provisional *provisional.Set
	replicas    Replicas
	scans       chan struct{}
	workers     *workerPool
	memory      memoryBudget
	pageCount   prometheus.Counter
	confirmed   confirmedRows
	shardLists  fanout.ShardListCache
	phases      *phasetrace.Recorder
}

// NewServer registers the scan handler of a node. Its scans use at most three
// quarters of the CPUs, and at least one, which leaves the rest to ingest.
// chargeScan, unless nil, follows each turn of a worker except in a lookup, and may sleep.
func NewServer(env platform.Env, t *transport.Transport, tombstones *tombstone.Set, entries *provisional.Set, replicas Replicas, chargeScan func(work time.Duration)) *Server {
	server := &Server{
		tombstones:  tombstones,
		provisional: entries,
		replicas:    replicas,
		phases:      env.Phases,
		memory:      memoryBudget{availableBytes: scanBudgetBytes},
		scans:       make(chan struct{}, maxScanCount),
		workers:     newWorkerPool(max(1, (3*platform.GetCoreCount()+2)/4)),
		pageCount: promauto.With(env.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "tombline_query_read_pages_total", Help: "Pages that queries and exports have read on this node.",
		}),
	}
	server.workers.chargeScan = chargeScan
	scanMethod.Handle(t, server.handleScan)
	return server
}

func (s *Server) handleScan(ctx context.Context, caller cluster.NodeID, request *scanRequest, output io.Writer) error {
	if request.Task == nil {
		return status.Errorf(status.InvalidArgument, "the request has no task")
	}
	select {
	case s.scans <- struct{}{}:
		defer func() { <-s.scans }()
	default:
		return status.Errorf(status.Unavailable, "the node is running its limit of %d scans", maxScanCount)
	}
	ctx = provisional.WithOrigin(ctx, request.Origin)
	return respond(ctx, output, func(writer *frameWriter) error {
		if !s.shardLists.RestoreRequest(&request.Request) {
			return errUnknownShards
		}
		writer.turnCount.Store(&s.workers.turnCount)
		// The tombstones can follow later, and only if the sources have a row to mask.
		view, err := s.waitForView(ctx, request.Task.Rules)
		if err != nil {
			return err
		}
		scan := &scan{
			server: s, caller: caller, monitor: s.workers.newMonitor(ctx, writer), writer: writer,
			pin: request.Pin, result: newPartialResult(request.Task),
		}
		scan.memory = reservation{budget: &s.memory, isLookup: request.Task.IsLookup()}
		defer scan.release()
		if err := scan.compile(request.Task, view); err != nil {
			return err
		}
		scan.memory.isLookup = scan.program.IsLookup()
		if err := scan.openSources(ctx, request); err != nil {
			return err
		}
		if err := cmp.Or(scan.runMasked(ctx), scan.monitor.CheckResults()); err != nil {
			return err
		}
		return writer.writeResult(ctx, scan.report, scan.result)
	})
}

func (s *Server) waitForView(ctx context.Context, sequence logpos.Sequence) (*tombstone.View, error) {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	return s.tombstones.WaitFor(ctx, sequence)
}
