// Package shard holds the shards that the layout assigns to one storage node. They share
// one segment set, which is registered under the epoch of the node.
//
// Invariants (I12):
//   - A run is written only for the attempt that the layout has registered, and no
//     snapshot, merge or repair uses it before the layout has committed it.
//   - A shard is deleted only if the layout says that it has expired or is lost, or if it
//     names at least two other holders and each of them has confirmed an intact copy.
package shard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/base/watermark"
	"github.com/torvik/tombline/internal/replication/transport"
	"github.com/torvik/tombline/internal/roles/catalog"
	"github.com/torvik/tombline/internal/stores/segment/build"
	"github.com/torvik/tombline/internal/stores/store"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// Config is what a Host needs.
type Config struct {
	Directory string
	View      cluster.View
	Layouts   layout.View
	Transport *transport.Transport
	Stores    *store.Manager
	// Tombstones is the set that Stores scrubs against.
	Tombstones *tombstone.Set
	// IsDiskLow reports whether the free space is below the reserve.
	IsDiskLow func() bool
	// CanRewrite, unless nil, reports whether a merge of sizeBytes may use the reserve.
	CanRewrite func(sizeBytes int64) bool
	// RebuildLimiter limits the copying of missing shards. Its burst is transfer.LimiterBurstBytes.
	RebuildLimiter *rate.Limiter
	// ReportSoon asks for an early heartbeat.
	ReportSoon func()
	// RoundInterval is 0 if no rounds run.
	RoundInterval time.Duration
	// GetAnnouncedVersion, unless nil, returns the version of a layout that is at least as new as an earlier View.Completed.
	GetAnnouncedVersion func() layout.Version
}

// Host is the shards of one node. It is safe for concurrent use.
type Host struct {
	config  Config
	logger  *slog.Logger
	set     *store.Set
	cancel  context.CancelFunc
	workers sync.WaitGroup
	// jobsChanged fires when a job is planned.
	jobsChanged platform.Notifier
	returnRows  atomic.Pointer[ReturnRowsFunc]
	// linkState is the last one without lost links that HasFailedRun has seen, or that of Start.
	linkState atomic.Pointer[linkState]

	// mutex is taken before the locks of set, and is not held during I/O.
	mutex  sync.Mutex
	shards map[layout.ShardID]*localShard
	// localWindows caches the chains that OpenShards needs.
	localWindows map[layout.WindowID]localWindow
	// scheduled holds the shards that have a job.
	scheduled map[layout.ShardID]*localShard
	reports   map[layout.ShardID]layout.ShardReport
	// mergeableThrough is the last round that was committed at least layout.GracePeriod ago.
	mergeableThrough layout.Round
	// pendingMergeBytes is the sum of localShard.pendingMergeBytes.
	pendingMergeBytes int64
}

// Start opens the shards of the node and follows the layout.
func Start(env platform.Env, config Config) (*Host, error) {
	set, err := config.Stores.OpenSet(config.Directory, store.SetOptions{MinWatermark: config.View.Completed(), IsDiskLow: config.IsDiskLow})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	h := &Host{
		config: config, logger: env.Logger, set: set, cancel: cancel, localWindows: map[layout.WindowID]localWindow{},
		shards: map[layout.ShardID]*localShard{}, scheduled: map[layout.ShardID]*localShard{}, reports: map[layout.ShardID]layout.ShardReport{},
	}
	h.linkState.Store(&linkState{layout: config.Layouts.Layout()})
	for _, name := range set.ListShardNames() {
		id, isValid := parseShardID(name)
		if !isValid {
			return nil, errors.Join(fmt.Errorf("%s holds a segment of %q, which is not a shard ID", config.Directory, name), h.Close())
		}
		h.addShardLocked(id)
	}
	h.serveDonations()
	catalog.SalvageMethod.Handle(config.Transport, h.salvageRuns)
	h.registerMetrics(env.Metrics)
	h.workers.Go(func() { h.followLayout(ctx) })
	h.workers.Go(func() { layout.FollowAfterGrace(ctx, config.Layouts, h.allowMerges) })
	h.workers.Go(func() { h.dispatchJobs(ctx) })
	return h, nil
}

func parseShardID(name string) (id layout.ShardID, isValid bool) {
	for _, id.Kind = range layout.ShardKinds {
		if _, err := fmt.Sscanf(name, "%d."+id.Kind.String()+".%d", &id.Window, &id.Index); err == nil {
			return id, id.String() == name
		}
	}
	return id, false
}

// Close stops the background work and closes the files.
func (h *Host) Close() error {
	h.cancel()
	h.workers.Wait()
	return h.set.Close()
}

// HoldStamp is store.Set.HoldStamp for the set of the shards.
func (h *Host) HoldStamp(stamp watermark.Stamp) (held watermark.Stamp, release func()) {
	return h.set.HoldStamp(stamp)
}

// BuildRun writes the rows of builder, which may be nil, as the run of shard id for rounds:
// (the last committed round, the registered attempt]. The run is durable on return, and replaces
// that of an earlier attempt. stamp and arrival are those of store.Store.Build. The error is
// status.OutOfRange if the attempt can no longer commit or has a run here already.
func (h *Host) BuildRun(ctx context.Context, id layout.ShardID, rounds store.Range, builder *build.Builder, stamp watermark.Stamp, arrival time.Time) (store.SegmentInfo, error) {
	chain, err := h.admitRun(ctx, id, rounds)
	if err != nil {
		return store.SegmentInfo{}, err
	}
	return chain.BuildRun(ctx, builder, rounds, stamp, arrival)
}

// CopyRun is BuildRun for the run that node source has built.
func (h *Host) CopyRun(ctx context.Context, id layout.ShardID, rounds store.Range, source cluster.NodeID) (store.SegmentInfo, error) {
	chain, err := h.admitRun(ctx, id, rounds)
	if err != nil {
		return store.SegmentInfo{}, err
	}
	return chain.CopyRun(ctx, rounds, h.newOpener(source, fetchRequest{Shard: id}, nil))
}

// FindRun returns the result of an earlier BuildRun or CopyRun, while its attempt can commit.
func (h *Host) FindRun(id layout.ShardID, rounds store.Range) (run store.SegmentInfo, isFound bool) {
	chain, err := h.getAssignedChain(id)
	if err != nil {
		return run, false
	}
	return chain.FindAttempt(rounds)
}

var errDiskLow = status.Errorf(status.Unavailable, "the free space of the disk is below the reserve")

func (h *Host) admitRun(ctx context.Context, id layout.ShardID, rounds store.Range) (store.Shard, error) {
	current, err := h.waitForLayout(ctx, func(l *layout.Layout) bool { return logpos.Offset(l.Attempt) >= rounds.Through })
	if err != nil {
		return store.Shard{}, err
	}
	window := current.FindWindow(id.Window)
	if window == nil || window.IsClosed || rounds != (store.Range{After: logpos.Offset(current.Committed), Through: logpos.Offset(current.Attempt)}) {
		return store.Shard{}, status.Errorf(status.OutOfRange, "run (%d, %d] of shard %v cannot commit under layout version %d", rounds.After, rounds.Through, id, current.Version)
	}
	if h.config.IsDiskLow() {
		return store.Shard{}, errDiskLow
	}
	return h.getAssignedChain(id)
}

// OpenShard returns a snapshot of shard id through a committed round, which may be after the
// end of its window. It waits until this node knows of that commit. The error is
// status.StaleLayout if the node no longer has the shard, or cannot cut it at that round.
func (h *Host) OpenShard(ctx context.Context, id layout.ShardID, through layout.Round) (*store.Snapshot, error) {
	current, err := h.waitForLayout(ctx, func(l *layout.Layout) bool {
		return l.Committed >= through && id.Window <= l.LastWindow
	})
	if err != nil {
		return nil, err
	}
	if placement := current.FindShard(id); placement != nil {
		window := current.FindWindow(id.Window)
		through = max(min(through, window.Through), window.After)
		if placement.IsLost || through == window.After {
			return h.set.NewEmptySnapshot(store.Range{After: logpos.Offset(window.After), Through: logpos.Offset(through)}), nil
		}
	}
	chain, err := h.getAssignedChain(id)
	if err != nil {
		return nil, err
	}
	return chain.SnapshotThrough(uint64(through))
}

// waitForLayout returns the first layout that isSufficient accepts.
func (h *Host) waitForLayout(ctx context.Context, isSufficient func(*layout.Layout) bool) (current *layout.Layout, err error) {
	for current = h.config.Layouts.Layout(); err == nil && !isSufficient(current); {
		current, err = h.config.Layouts.WaitForLayout(ctx, current.Version+1)
	}
	return current, err
}

// getAssignedChain returns the chain of shard id, with the committed rounds of the current layout.
func (h *Host) getAssignedChain(id layout.ShardID) (store.Shard, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	current := h.config.Layouts.Layout()
	assigned := h.findAssignment(current, id)
	if !assigned.isListed() {
		return store.Shard{}, status.Errorf(status.StaleLayout, "node %s does not hold shard %v", h.config.View.LocalID(), id)
	}
	held := h.addShardLocked(id)
	if salvage := held.findDueSalvage(current); salvage != nil {
		return store.Shard{}, status.Errorf(status.Unavailable, "shard %v has not filtered its run of round %d yet", id, salvage.Round)
	}
	held.chain.SetCommitted(assigned.getRounds(), assigned.role == roleJoining)
	return held.chain, nil
}

// addShardLocked returns the state of shard id, which it creates if the node has none.
func (h *Host) addShardLocked(id layout.ShardID) *localShard {
	if h.shards[id] == nil {
		h.shards[id] = &localShard{id: id, chain: h.set.GetShard(id.String())}
	}
	return h.shards[id]
}
