package regroup

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/clusterclock"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/shard"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// prepareTimeout bounds each call before an execution. A node that has prepared an attempt waits a second longer for that.
	prepareTimeout = 4 * time.Second
	// A node has the exchange of one round, and the runs of its predecessor.
	maxAttemptCount = 2
)

// Replicas is the storage replicas of a node, as storage.Host describes them.
type Replicas interface {
	OpenStorage(ctx context.Context, partition cluster.PartitionID, minThrough logpos.Offset) (snapshot *store.Snapshot, isCurrent bool, err error)
	CheckFrontier(snapshot *store.Snapshot, partition cluster.PartitionID, frontier logpos.Offset) error
}

// HostConfig is what a Host needs.
type HostConfig struct {
	Transport  *transport.Transport
	Layouts    layout.View
	Replicas   Replicas
	Shards     *shard.Host
	Stores     *store.Manager
	Tombstones *tombstone.Set
	Clock      *clusterclock.Clock
	IsDown     func(cluster.NodeID) bool
	// GetSpareBytes is diskspace.Monitor.SpareBytes.
	GetSpareBytes func() int64
	// MaxDescribedPartCount, unless 0, replaces maxDescribedPartCount.
	MaxDescribedPartCount int
}

// Host does the work of one storage node in each round.
type Host struct {
	HostConfig
	localID   cluster.NodeID
	startedAt time.Time
	sentBytes *prometheus.CounterVec
	// These limits are lower in a test.
	buildConcurrency int
	maxWeight        int64
	maxBuilderBytes  int
	ctx              context.Context
	cancel           context.CancelFunc
	// slots has a unit for each attempt, until it has freed its memory.
	slots platform.Semaphore
	// workPerRow is a time.Duration, that of the last large attempt.
	workPerRow atomic.Int64

	mutex    sync.Mutex
	attempts map[layout.Round]*attempt
	listings map[cluster.PartitionID]listing
}

// StartHost serves the calls of the driver and of other hosts.
func StartHost(env platform.Env, config HostConfig) *Host {
	h := &Host{
		HostConfig: config, localID: config.Transport.LocalID(), slots: platform.NewSemaphore(maxAttemptCount), maxWeight: getMaxWeight(),
		attempts: map[layout.Round]*attempt{}, listings: map[cluster.PartitionID]listing{}, startedAt: time.Now(),
	}
	h.workPerRow.Store(int64(initialWorkPerRow))
	h.maxBuilderBytes = min(int(h.maxWeight)*builderWeightFactor, maxBuilderBytes)
	h.buildConcurrency = max(min(platform.GetCoreCount()/coresPerBuild, int(h.maxWeight)*builderWeightFactor/maxBuilderBytes), 1)
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.sentBytes = promauto.With(env.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "tombline_regroup_sent_bytes_total", Help: "Bytes that the node has sent in rounds, also to itself.",
	}, []string{"stream"})
	describeMethod.Handle(h.Transport, h.describeReplicas)
	lookaheadMethod.Handle(h.Transport, h.findLookahead)
	prepareMethod.Handle(h.Transport, h.prepareAttempt)
	executeMethod.Handle(h.Transport, h.executeAttempt)
	serveTask(h, avoidMethod, (*task).avoidNodes)
	serveTask(h, scanMethod, (*task).scanRanges)
	serveTask(h, splitMethod, (*task).splitRows)
	serveTask(h, stopSplitMethod, (*task).stopSplit)
	h.serveStream(tracesMethod, "traces", (*attempt).sendTraces)
	h.serveStream(slicesMethod, "slices", (*attempt).sendSlices)
	serveTask(h, joinMethod, (*task).joinTraces)
	serveTask(h, collectMethod, (*task).collectInputs)
	serveTask(h, buildMethod, (*task).buildRun)
	copyMethod.Handle(h.Transport, h.copyRun)
	historyMethod.Handle(h.Transport, h.readHistory)
	h.serveStream(ownersMethod, "owners", (*attempt).sendOwners)
	h.serveStream(linksMethod, "links", (*attempt).sendLinks)
	return h
}

// Close ends the attempts and waits for them.
func (h *Host) Close() error {
	h.cancel()
	for range maxAttemptCount {
		h.slots.AcquireUninterruptibly()
	}
	return nil
}

// useAttempt calls use with the attempt of round, which keeps its memory until then.
func (h *Host) useAttempt(round layout.Round, use func(*attempt) error) error {
	h.mutex.Lock()
	a := h.attempts[round]
	if a == nil {
		h.mutex.Unlock()
		return status.Errorf(status.Gone, "round %d is not in progress", round)
	}
	a.users.Add(1)
	h.mutex.Unlock()
	defer a.users.Done()
	return use(a)
}

// prepareAttempt adds an attempt, ends the earlier ones that it does not continue, and returns the stamp that it holds.
func (h *Host) prepareAttempt(ctx context.Context, _ cluster.NodeID, request *prepareRequest) (*watermark.Stamp, error) {
	current, err := h.Layouts.WaitForLayout(ctx, request.Version)
	if err != nil {
		return nil, err
	}
	if !canCommit(current, request.Round) {
		return nil, errSuperseded
	}
	h.mutex.Lock()
	for round, earlier := range h.attempts {
		if round < request.Round && round != request.After {
			earlier.cancel(errSuperseded)
		}
	}
	h.mutex.Unlock()
	if err := h.slots.Acquire(ctx); err != nil {
		return nil, status.Errorf(status.Unavailable, "an attempt before round %d has not ended: %v", request.Round, err)
	}
	held, release := h.Shards.HoldStamp(h.Tombstones.View().Stamp())
	a := newAttempt(h, request)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.attempts[a.Round] = a
	go func() {
		defer h.slots.Release()
		defer release()
		a.waitUntilEnded()
		h.mutex.Lock()
		delete(h.attempts, a.Round)
		h.mutex.Unlock()
		a.users.Wait()
		a.releaseMemory()
	}()
	return &held, nil
}

// executeAttempt lets the tasks of an attempt run, and returns when it has ended. The end of ctx ends it.
func (h *Host) executeAttempt(ctx context.Context, _ cluster.NodeID, request *executeRequest) (response *taskResponse[struct{}], err error) {
	err = h.useAttempt(request.Round, func(a *attempt) error {
		defer context.AfterFunc(ctx, func() { a.cancel(context.Cause(ctx)) })()
		if a.executionTimer.Stop() {
			a.start(request.Stamp)
		}
		<-a.ctx.Done()
		response = &taskResponse[struct{}]{Failure: asFailure(h.localID, context.Cause(a.ctx))}
		return nil
	})
	return response, err
}

// serveTask serves method with run. A call returns once its task is canceled, without waiting for a stalled disk.
func serveTask[Request interface{ getRound() layout.Round }, Result any](h *Host, method transport.Method[Request, taskResponse[Result]], run func(*task, *Request) (*Result, error)) {
	method.Handle(h.Transport, func(ctx context.Context, _ cluster.NodeID, request *Request) (*taskResponse[Result], error) {
		var result *Result
		err := h.useAttempt((*request).getRound(), func(a *attempt) error {
			return a.runTask(ctx, func(t *task) (err error) {
				result, err = run(t, request)
				return err
			})
		})
		if err != nil {
			return &taskResponse[Result]{Failure: asFailure(h.localID, err)}, nil
		}
		return &taskResponse[Result]{Result: result}, nil
	})
}

type countingWriter struct {
	writer  io.Writer
	counter prometheus.Counter
}

func (w countingWriter) Write(data []byte) (int, error) {
	w.counter.Add(float64(len(data)))
	return w.writer.Write(data)
}

// serveStream serves a result of a finished task.
func (h *Host) serveStream(method transport.StreamMethod[streamRequest], label string, send func(a *attempt, to cluster.NodeID, request *streamRequest, w io.Writer) error) {
	counter := h.sentBytes.WithLabelValues(label)
	method.Handle(h.Transport, func(_ context.Context, from cluster.NodeID, request *streamRequest, w io.Writer) error {
		return h.useAttempt(request.Round, func(a *attempt) error {
			h.Stores.RecordRoundWork(a.IsBehind)
			return send(a, from, request, countingWriter{w, counter})
		})
	})
}
