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
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/clusterclock"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/shard"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// prepareTimeout bounds each call before an execution. A node that has prepared an attempt waits a second longer for that.
const prepareTimeout = 4 * time.Second

// maxAttemptCount covers an attempt and its successor.
const maxAttemptCount = 2

// Replicas is the storage replicas of a node, as storage.Host describes them.
type Replicas interface {
	OpenStorage(ctx context.Context, partition cluster.PartitionID, minThrough uint64) (snapshot *store.Snapshot, isCurrent bool, err error)
	CheckFrontier(snapshot *store.Snapshot, partition cluster.PartitionID, frontier uint64) error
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
}

// Host does the work of one storage node in each round.
type Host struct {
	HostConfig
	localID   cluster.NodeID
	sentBytes *prometheus.CounterVec
	// A test changes these limits.
	maxWeight, minWorkerRowCount    int64
	maxBuilderBytes, maxWorkerCount int

	ctx    context.Context
	cancel context.CancelFunc
	// An attempt holds one of slots until it has freed its memory.
	slots platform.Semaphore
	// workPerRow is the time.Duration of the last large attempt.
	workPerRow atomic.Int64

	mutex    sync.Mutex
	attempts map[layout.Round]*attempt
}

// StartHost serves the calls of the driver and of other hosts.
func StartHost(env platform.Env, config HostConfig) *Host {
	h := &Host{HostConfig: config, localID: config.Transport.LocalID(), slots: platform.NewSemaphore(maxAttemptCount), maxWeight: getMaxWeight(), attempts: map[layout.Round]*attempt{}}
	h.workPerRow.Store(int64(initialWorkPerRow))
	h.maxBuilderBytes = min(int(h.maxWeight)*builderWeightFactor, maxBuilderBytes)
	h.minWorkerRowCount, h.maxWorkerCount = minWorkerRowCount, max(int(h.maxWeight/maxCoreWeight), 1)
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.sentBytes = promauto.With(env.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "tombline_regroup_sent_bytes_total", Help: "Bytes that the node has sent in rounds, also to itself.",
	}, []string{"stream"})
	describeMethod.Handle(h.Transport, h.describeReplicas)
	lookaheadMethod.Handle(h.Transport, h.findLookahead)
	prepareMethod.Handle(h.Transport, h.prepareAttempt)
	executeMethod.Handle(h.Transport, h.executeAttempt)
	promoteMethod.Handle(h.Transport, h.promoteAttempt)
	historyMethod.Handle(h.Transport, h.readHistory)
	copyMethod.Handle(h.Transport, func(ctx context.Context, from cluster.NodeID, request *copyRequest) (*store.SegmentInfo, error) {
		run, err := h.Shards.CopyRun(ctx, request.Shard, request.Rounds, from)
		return &run, err
	})
	h.serveStream(tracesMethod, "traces", (*attempt).sendTraces)
	h.serveStream(ownersMethod, "owners", (*attempt).sendOwners)
	h.serveStream(slicesMethod, "slices", (*attempt).sendSlices)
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

// cancelSuperseded ends the attempts before that of request, except its predecessor.
func (h *Host) cancelSuperseded(request *prepareRequest) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for round, previous := range h.attempts {
		if round < request.Round && round != request.Predecessor {
			previous.cancel(errSuperseded)
		}
	}
}

func (h *Host) addAttempt(a *attempt) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if predecessor := h.attempts[a.Predecessor]; predecessor != nil {
		a.predecessorBuilds = predecessor.builds
	}
	h.attempts[a.Round] = a
}

func (h *Host) removeAttempt(a *attempt) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.attempts, a.Round)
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

// prepareAttempt adds an attempt, and returns the stamp that it holds.
func (h *Host) prepareAttempt(ctx context.Context, _ cluster.NodeID, request *prepareRequest) (*watermark.Stamp, error) {
	registered, err := h.Layouts.WaitForLayout(ctx, request.Version)
	if err != nil {
		return nil, err
	}
	if !canCommit(registered, request.Round) {
		return nil, errSuperseded
	}
	if registered, err = registered.WithBuilders(request.BuilderRanks); err != nil {
		return nil, err
	}
	h.cancelSuperseded(request)
	if err := h.slots.Acquire(ctx); err != nil {
		return nil, status.Errorf(status.Unavailable, "an attempt before round %d has not ended: %v", request.Round, err)
	}
	held, release := h.Shards.HoldStamp(h.Tombstones.View().Stamp())
	a := newAttempt(h, request, registered)
	h.addAttempt(a)
	go func() {
		defer h.slots.Release()
		defer release()
		a.waitUntilEnded()
		h.removeAttempt(a)
		a.users.Wait()
		a.releaseMemory()
	}()
	return &held, nil
}

// executeAttempt returns when the attempt has ended, without waiting for a stalled disk.
func (h *Host) executeAttempt(ctx context.Context, _ cluster.NodeID, request *executeRequest) (outcome *result, err error) {
	err = h.useAttempt(request.Round, func(a *attempt) error {
		defer context.AfterFunc(ctx, func() { a.cancel(context.Cause(ctx)) })()
		if a.executionTimer.Stop() {
			a.users.Go(func() { a.execute(request.Stamp) })
		}
		<-a.ctx.Done()
		outcome = a.getResult()
		return nil
	})
	return outcome, err
}

// promoteAttempt fetches the layout that the attempt waits for, ahead of the next heartbeat.
func (h *Host) promoteAttempt(ctx context.Context, _ cluster.NodeID, version *layout.Version) (*struct{}, error) {
	_, err := h.Layouts.WaitForLayout(ctx, *version)
	return &struct{}{}, err
}

type countingWriter struct {
	writer  io.Writer
	counter prometheus.Counter
}

func (w countingWriter) Write(data []byte) (int, error) {
	w.counter.Add(float64(len(data)))
	return w.writer.Write(data)
}

// serveStream serves each stream that the attempt expects once. The error is status.Gone if the attempt has ended.
func (h *Host) serveStream(method transport.StreamMethod[streamRequest], label string, send func(a *attempt, to cluster.NodeID, linkShard uint32, w io.Writer) error) {
	counter := h.sentBytes.WithLabelValues(label)
	method.Handle(h.Transport, func(_ context.Context, from cluster.NodeID, request *streamRequest, w io.Writer) error {
		return h.useAttempt(request.Round, func(a *attempt) error {
			key := streamKey{method, from, request.LinkShard}
			if !a.claimStream(key) {
				return status.Errorf(status.Conflict, "round %d does not expect the stream %v", request.Round, key)
			}
			if err := send(a, from, request.LinkShard, countingWriter{w, counter}); err != nil {
				a.failAfterPeer(attributeError(from, err))
				return status.Errorf(status.Gone, "round %d has failed: %v", request.Round, err)
			}
			a.finishedStreams <- struct{}{}
			return nil
		})
	})
}
