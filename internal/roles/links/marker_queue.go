package links

import (
	"context"
	"sync"
	"time"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/links/provisional"
)

const (
	// A group that has maxGroupEntryCount entries takes no further batch.
	maxGroupEntryCount = 1 << 16
	// All delegates get their responses from the same commit. Each pauses for cyclePause after that, and each level
	// above them for levelPause more, so the next calls of all its children reach it in time for one group.
	cyclePause = 8 * time.Millisecond
	levelPause = 3 * time.Millisecond
)

// markerGroup is the pending markers of batches that share one commit. response and err are set before done is closed.
type markerGroup struct {
	entries provisional.Entries
	// level is the highest markersRequest.Level.
	level    uint8
	done     chan struct{}
	response markersResponse
	err      error
}

// markerQueue holds the group whose processing has not started.
type markerQueue struct {
	mutex   sync.Mutex
	next    *markerGroup
	changed platform.Notifier
}

// submitRequest adds request to the next group, and returns the result of that group. The group continues if ctx ends.
func (q *markerQueue) submitRequest(ctx context.Context, request *markersRequest) (markersResponse, error) {
	group, _, err := q.addRequest(request)
	if err != nil {
		return markersResponse{}, err
	}
	return group.waitForResponse(ctx)
}

func (g *markerGroup) waitForResponse(ctx context.Context) (markersResponse, error) {
	select {
	case <-g.done:
		return g.response, g.err
	case <-ctx.Done():
		return markersResponse{}, ctx.Err()
	}
}

// getPause returns the time from the response of g to the start of the next group.
func (g *markerGroup) getPause() time.Duration { return cyclePause + time.Duration(g.level)*levelPause }

// addRequest sets isFirst if request starts the group.
func (q *markerQueue) addRequest(request *markersRequest) (_ *markerGroup, isFirst bool, _ error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if isFirst = q.next == nil; isFirst {
		q.next = &markerGroup{done: make(chan struct{})}
		q.changed.Notify()
	}
	if count := q.next.entries.Count(); count >= maxGroupEntryCount {
		return nil, false, status.Errorf(status.Overloaded, "%d traces of erased subjects are waiting already", count)
	}
	q.next.entries, q.next.level = append(q.next.entries, request.Entries...), max(q.next.level, request.Level)
	return q.next, isFirst, nil
}

// waitForGroup returns nil once the only consumer of q may call completeGroup, unless ctx has ended.
func (q *markerQueue) waitForGroup(ctx context.Context) error {
	_ = q.changed.WaitUntil(ctx, func() bool {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		return q.next != nil
	})
	return ctx.Err()
}

// completeGroup takes the next group, gives it the result of process, and returns it.
func (q *markerQueue) completeGroup(process func(provisional.Entries) (markersResponse, error)) *markerGroup {
	q.mutex.Lock()
	group := q.next
	q.next = nil
	q.mutex.Unlock()
	group.response, group.err = process(group.entries)
	close(group.done)
	return group
}
