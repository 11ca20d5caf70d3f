package catalog

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/layout"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/replication/control"
	"github.com/torvik/tombline/internal/replication/transport"
)

const (
	// Deltas spread through a tree with treeFanOut children a node. Queries wait for
	// them, so a node asks the controller after parentTimeout.
	treeFanOut    = 16
	parentTimeout = 500 * time.Millisecond
	// A node that lacks at least bulkVersionCount versions waits fetchTimeout for its parent.
	bulkVersionCount = 64
	fetchTimeout     = 5 * time.Second
	minRetryDelay    = 20 * time.Millisecond
	maxRetryDelay    = time.Second
)

// DeltaRequest asks for the changes of the layout after a version.
type DeltaRequest struct {
	After layout.Version `json:"after"`
}

var (
	// ReadDeltaMethod is served by the leader of the control group.
	ReadDeltaMethod     = transport.NewMethod[DeltaRequest, Delta]("catalog.read_delta")
	readPeerDeltaMethod = transport.NewMethod[DeltaRequest, Delta]("catalog.read_peer_delta")
)

// Follower is the layout as one node knows it. It is safe for concurrent use.
type Follower struct {
	env platform.Env
	// stored is nil on a node that does not store the layout. It and isUnstored belong to Run.
	stored     *storedLayout
	isUnstored bool

	publisher     layout.Publisher
	targetChanged platform.Notifier

	mutex     sync.Mutex
	snapshot  *Snapshot
	announced layout.Version
	// waiterCounts counts the calls of WaitForLayout by version, which may not exist yet.
	waiterCounts map[layout.Version]int
}

var _ layout.View = (*Follower)(nil)

// OpenFollower returns a Follower that stores each layout at path before it publishes it,
// and starts with the stored one. With an empty path it stores nothing.
func OpenFollower(env platform.Env, path string) *Follower {
	f := &Follower{env: env, snapshot: new(Snapshot), waiterCounts: map[layout.Version]int{}}
	if path != "" {
		f.stored = &storedLayout{env: env, path: path}
		f.snapshot = f.stored.load()
	}
	f.publisher.Publish(&f.snapshot.Layout)
	return f
}

// Layout implements layout.View.
func (f *Follower) Layout() *layout.Layout { return f.publisher.Layout() }

// LayoutChanged implements layout.View.
func (f *Follower) LayoutChanged() <-chan struct{} { return f.publisher.LayoutChanged() }

// WaitForLayout implements layout.View. It fetches version without waiting for a heartbeat.
func (f *Follower) WaitForLayout(ctx context.Context, version layout.Version) (*layout.Layout, error) {
	if current := f.Layout(); current.Version >= version {
		return current, nil
	}
	f.addWaiters(version, 1)
	defer f.addWaiters(version, -1)
	return f.publisher.WaitForLayout(ctx, version)
}

// WaitForAnnounced waits for the highest version that was passed to Announce.
func (f *Follower) WaitForAnnounced(ctx context.Context) error {
	_, err := f.WaitForLayout(ctx, f.GetAnnouncedVersion())
	return err
}

// GetAnnouncedVersion returns the highest version that was passed to Announce.
func (f *Follower) GetAnnouncedVersion() layout.Version {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.announced
}

func (f *Follower) addWaiters(version layout.Version, count int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.waiterCounts[version] += count
	if f.waiterCounts[version] == 0 {
		delete(f.waiterCounts, version)
	}
	f.targetChanged.Notify()
}

// Announce makes f fetch version, which the controllers have committed.
func (f *Follower) Announce(version layout.Version) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if version > f.announced {
		f.announced = version
		f.targetChanged.Notify()
	}
}

// GetSnapshot returns a layout that is at least as new as Layout.
func (f *Follower) GetSnapshot() *Snapshot {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.snapshot
}

func (f *Follower) getTargetVersion() layout.Version {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	target := f.announced
	for version := range f.waiterCounts {
		target = max(target, version)
	}
	return target
}

// Run serves other nodes, and fetches each version that is announced or awaited, until ctx ends.
func (f *Follower) Run(ctx context.Context, view cluster.View, t *transport.Transport, controllers *control.Client) {
	readPeerDeltaMethod.Handle(t, f.handleReadPeerDelta)
	backoff := platform.Backoff{Min: minRetryDelay, Max: maxRetryDelay}
	for ctx.Err() == nil {
		targetChanged, current := f.targetChanged.Changed(), f.GetSnapshot()
		if f.getTargetVersion() <= current.Version {
			var storeAgain <-chan time.Time
			if f.isUnstored {
				storeAgain = time.After(maxRetryDelay)
			}
			select {
			case <-targetChanged:
			case <-storeAgain:
				f.storeSnapshot(current)
			case <-ctx.Done():
			}
			continue
		}
		next, err := f.fetchSnapshot(ctx, view, t, controllers, current)
		if errors.Is(err, errOtherBase) {
			f.env.Logger.Warn("replacing a layout that the controllers do not continue", "error", err)
			if f.stored != nil {
				f.stored.baseBytes = 0
			}
			next, err = f.fetchSnapshot(ctx, view, t, controllers, new(Snapshot))
		}
		if err != nil || next.Version <= current.Version {
			_ = backoff.Wait(ctx)
			continue
		}
		backoff.Reset()
		f.storeSnapshot(next)
		f.mutex.Lock()
		f.snapshot = next
		f.mutex.Unlock()
		f.publisher.Publish(&next.Layout)
	}
}

// storeSnapshot tolerates a failure, because a node with a full disk must learn which shards have expired.
func (f *Follower) storeSnapshot(next *Snapshot) {
	if f.stored == nil {
		return
	}
	err := f.stored.store(next)
	if err != nil && !f.isUnstored {
		f.env.Logger.Warn("cannot store the layout", "error", err)
	}
	f.isUnstored = err != nil
}

// fetchSnapshot returns a layout that is newer than base, or base if no source has one.
func (f *Follower) fetchSnapshot(ctx context.Context, view cluster.View, t *transport.Transport, controllers *control.Client, base *Snapshot) (*Snapshot, error) {
	request, timeout := &DeltaRequest{After: base.Version}, parentTimeout
	if f.getTargetVersion() >= base.Version+bulkVersionCount {
		timeout = fetchTimeout
	}
	for _, parent := range cluster.ListTreeParent(view, treeFanOut) {
		callContext, cancel := context.WithTimeout(transport.WithFailover(ctx), timeout)
		delta, err := readPeerDeltaMethod.Call(callContext, t, transport.To(parent), request)
		cancel()
		if err == nil {
			return base.Apply(delta)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	delta, err := control.CallPaced(ctx, controllers, ReadDeltaMethod, request)
	if err != nil || delta.Header.Version <= base.Version {
		return base, err
	}
	return base.Apply(delta)
}

func (f *Follower) handleReadPeerDelta(ctx context.Context, _ cluster.NodeID, request *DeltaRequest) (*Delta, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	if _, err := f.WaitForLayout(ctx, request.After+1); err != nil {
		return nil, err
	}
	return f.GetSnapshot().BuildDelta(request.After), nil
}
