package ledgersync

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/torvik/tombline/internal/base/logpos"
	"github.com/torvik/tombline/internal/base/platform"
)

// sharedRead gives each caller the result of a round trip that has started after its call (I9). One of the callers makes it.
type sharedRead struct {
	startedCount, pollCount atomic.Uint64
	// lock is held during a round trip, and guards head, which is the result of the one with number.
	lock   platform.Semaphore
	number uint64
	head   logpos.Sequence
	// sharedReads.mutex guards callerCount.
	callerCount int
}

func newSharedRead() *sharedRead { return &sharedRead{lock: platform.NewSemaphore(1)} }

func (s *sharedRead) readHead(ctx context.Context, fetchHead func() (logpos.Sequence, error)) (logpos.Sequence, error) {
	earlierCount := s.startedCount.Load()
	if err := s.lock.Acquire(ctx); err != nil {
		return 0, err
	}
	defer s.lock.Release()
	if s.number <= earlierCount {
		number := s.startedCount.Add(1)
		head, err := fetchHead()
		if err != nil {
			return 0, err
		}
		s.number, s.head = number, head
	}
	return s.head, nil
}

// poll returns once a call of fetchRemoval has succeeded, which may have started before. A sharedRead serves either it or readHead.
func (s *sharedRead) poll(ctx context.Context, fetchRemoval func() error) error {
	earlierCount := s.pollCount.Load()
	if err := s.lock.Acquire(ctx); err != nil {
		return err
	}
	defer s.lock.Release()
	if s.pollCount.Load() > earlierCount {
		return nil
	}
	err := fetchRemoval()
	if err == nil {
		s.pollCount.Add(1)
	}
	return err
}

// sharedReads holds the sharedRead of each route that has a caller, because there are two routes for each pair of nodes.
type sharedReads struct {
	mutex   sync.Mutex
	byRoute map[peerRoute]*sharedRead
}

// acquireRead must be followed by releaseRead.
func (s *sharedReads) acquireRead(route peerRoute) *sharedRead {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byRoute == nil {
		s.byRoute = map[peerRoute]*sharedRead{}
	}
	if s.byRoute[route] == nil {
		s.byRoute[route] = newSharedRead()
	}
	s.byRoute[route].callerCount++
	return s.byRoute[route]
}

func (s *sharedReads) releaseRead(route peerRoute) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byRoute[route].callerCount--; s.byRoute[route].callerCount == 0 {
		delete(s.byRoute, route)
	}
}
