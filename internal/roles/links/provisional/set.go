package provisional

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torvik/tombline/internal/base/cluster"
	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

const (
	// ReadTimeout is how long a read that must be complete waits for the searches to resolve any entry. It outlasts an election and a slow segment build.
	ReadTimeout = 10 * time.Second
	// minPollDelay separates two calls of Set.Poll by one read.
	minPollDelay = 10 * time.Millisecond
)

// ErrUnresolved is the error of a read whose rows are still provisional at its timeout.
var ErrUnresolved = status.Errorf(status.Unavailable, "some of the records are in a trace in which a batch has named an erased subject, "+
	"and the search for its links has not ended: it needs a leader for every partition and a copy of every link shard")

// RefreshFunc has peer read the ledger head linearizably, and applies the Delta of that read to the Set.
type RefreshFunc func(ctx context.Context, peer cluster.NodeID) error

type originKey struct{}

// WithOrigin returns the context of a request that a delegate has passed on from origin. The delegate then passes the reads of
// the ledger head back to origin, so that the controllers serve one node for a query, however many delegates it has.
func WithOrigin(ctx context.Context, origin cluster.NodeID) context.Context {
	return context.WithValue(ctx, originKey{}, origin)
}

// FindOrigin returns the argument of WithOrigin, or 0.
func FindOrigin(ctx context.Context) cluster.NodeID {
	origin, _ := ctx.Value(originKey{}).(cluster.NodeID)
	return origin
}

// Set is the provisional entries that one node knows. It is safe for concurrent use.
type Set struct {
	// Poll, which may be set before the first use, has peer advance the Set. It returns once the version
	// HasRemovedSince known, or earlier. The default is the RefreshFunc.
	Poll func(ctx context.Context, peer cluster.NodeID, known Version) error

	tombstones *tombstone.Set
	refresh    RefreshFunc

	// mutex serializes the changes of view.
	mutex sync.Mutex
	view  atomic.Pointer[View]
}

// NewSet returns the empty set of the node with tombstones.
func NewSet(tombstones *tombstone.Set, refresh RefreshFunc) *Set {
	s := &Set{tombstones: tombstones, refresh: refresh}
	s.Poll = func(ctx context.Context, peer cluster.NodeID, _ Version) error { return refresh(ctx, peer) }
	s.view.Store(new(View))
	return s
}

// View returns the current entries. A reader takes it before its tombstone view.
func (s *Set) View() *View { return s.view.Load() }

// Apply waits for the tombstones through delta.Sequence, and then advances s. It
// ignores a delta that is not after s, or that lacks entries which s needs.
func (s *Set) Apply(ctx context.Context, delta Delta) error {
	if !delta.IsAfter(s.View().Version) {
		return nil
	}
	if _, err := s.tombstones.WaitFor(ctx, delta.Sequence); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.View(); delta.IsAfter(current.Version) {
		if next := current.apply(delta); next != nil {
			s.view.Store(next)
		}
	}
	return nil
}

// Refresh makes s cover every batch that was acknowledged before the call. peer contacts the controllers.
func (s *Set) Refresh(ctx context.Context, peer cluster.NodeID) error { return s.refresh(ctx, peer) }

// CatchUp advances s at least to required, a result of View.Summarize that peer has sent.
func (s *Set) CatchUp(ctx context.Context, peer cluster.NodeID, required Delta) error {
	if err := s.Apply(ctx, required); err != nil || !required.IsAfter(s.View().Version) {
		return err
	}
	return s.refresh(ctx, peer)
}

// WaitUntilResolved returns once this node has the link tombstone of every entry of awaited. It returns
// ErrUnresolved after timeout, or as soon as no entry has been resolved for that long: an outage then holds no query slots.
func (s *Set) WaitUntilResolved(ctx context.Context, peer cluster.NodeID, awaited *View, timeout time.Duration) error {
	for startedAt, isRefreshed := time.Now(), false; ; isRefreshed = true {
		current := s.View()
		if current.Epoch != awaited.Epoch {
			awaited = current
		}
		if current.RemovedCount >= awaited.AddedCount {
			return nil
		}
		var err error
		switch remaining := timeout - max(time.Since(startedAt), time.Since(current.progressedAt)); {
		case remaining > 0:
			err = s.pollWithin(ctx, peer, current.Version, remaining)
		case isRefreshed:
			err = ErrUnresolved
		default:
			err = s.refresh(ctx, peer)
		}
		if err != nil {
			return err
		}
	}
}

// WaitWhileResolving is WaitUntilResolved that fails only once no entry has been resolved for timeout.
func (s *Set) WaitWhileResolving(ctx context.Context, peer cluster.NodeID, awaited *View, timeout time.Duration) error {
	for {
		known := s.View().Version
		if err := s.WaitUntilResolved(ctx, peer, awaited, timeout); timeout == 0 || !errors.Is(err, ErrUnresolved) || !s.View().HasRemovedSince(known) {
			return err
		}
	}
}

// pollWithin is s.Poll that takes from minPollDelay to timeout unless entries are removed. Its timeout is no error.
func (s *Set) pollWithin(ctx context.Context, peer cluster.NodeID, known Version, timeout time.Duration) error {
	pollContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	deadline, _ := pollContext.Deadline()
	// The error of a callee can precede the end of pollContext by the rounding of its timeout.
	if err := s.Poll(pollContext, peer, known); err != nil && time.Until(deadline) > minPollDelay {
		return err
	}
	if s.View().HasRemovedSince(known) {
		return nil
	}
	return platform.Sleep(ctx, minPollDelay)
}
