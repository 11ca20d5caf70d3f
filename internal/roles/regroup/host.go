package regroup

import (
	"context"
	"io"
	"sync"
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
	// maxWeight and maxBuilderBytes are lower in a test.
	maxWeight       int64
	maxBuilderBytes int
	ctx             context.Context
	cancel          context.CancelFunc
	// slot is held by an attempt until it has freed its memory.
	slot platform.Semaphore
	// workPerRow is that of the last large attempt. slot guards it.
	workPerRow time.Duration

	mutex   sync.Mutex
	current *attempt
}

// StartHost serves the calls of the driver and of other hosts.
func StartHost(env platform.Env, config HostConfig) *Host {
	h := &Host{HostConfig: config, localID: config.Transport.LocalID(), slot: platform.NewSemaphore(1), maxWeight: getMaxWeight(), workPerRow: initialWorkPerRow}
	h.maxBuilderBytes = min(int(h.maxWeight)*builderWeightFactor, maxBuilderBytes)
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.sentBytes = promauto.With(env.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "tombline_regroup_sent_bytes_total", Help: "Bytes that the node has sent in rounds, also to itself.",
	}, []string{"stream"})
	describeMethod.Handle(h.Transport, h.describeReplicas)
	lookaheadMethod.Handle(h.Transport, h.findLookahead)
	prepareMethod.Handle(h.Transport, h.prepareAttempt)
	executeMethod.Handle(h.Transport, h.executeAttempt)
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

// Close ends the current attempt and waits for it.
func (h *Host) Close() error {
	h.cancel()
	h.slot.AcquireUninterruptibly()
	return nil
}

func (h *Host) getCurrent() *attempt {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.current
}

func (h *Host) setCurrent(a *attempt) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.current = a
}

// useAttempt calls use with the attempt of round, which keeps its memory until then.
func (h *Host) useAttempt(round layout.Round, use func(*attempt) error) error {
	h.mutex.Lock()
	a := h.current
	if a == nil || a.Round != round {
		h.mutex.Unlock()
		return status.Errorf(status.Gone, "round %d is not in progress", round)
	}
	a.users.Add(1)
	h.mutex.Unlock()
	defer a.users.Done()
	return use(a)
}

// prepareAttempt replaces the current attempt, and returns the stamp that the new one holds.
func (h *Host) prepareAttempt(ctx context.Context, _ cluster.NodeID, request *prepareRequest) (*watermark.Stamp, error) {
	registered, err := h.Layouts.WaitForLayout(ctx, request.Version)
	if err != nil {
		return nil, err
	}
	if !canCommit(registered, request.Round) {
		return nil, errSuperseded
	}
	if registered, err = registered.WithBuilders(request.Builders); err != nil {
		return nil, err
	}
	if previous := h.getCurrent(); previous != nil && previous.Round < request.Round {
		previous.cancel(errSuperseded)
	}
	if err := h.slot.Acquire(ctx); err != nil {
		return nil, status.Errorf(status.Unavailable, "an attempt before round %d has not ended: %v", request.Round, err)
	}
	held, release := h.Shards.HoldStamp(h.Tombstones.View().Stamp())
	a := newAttempt(h, request, registered)
	h.setCurrent(a)
	go func() {
		defer h.slot.Release()
		defer release()
		a.waitUntilEnded()
		h.setCurrent(nil)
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
