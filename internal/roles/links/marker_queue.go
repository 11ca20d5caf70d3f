package links

import (
	"context"
	"sync"
	"time"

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

// getPause returns the time from the response of g to the start of the next group.
func (g *markerGroup) getPause() time.Duration { return cyclePause + time.Duration(g.level)*levelPause }

// markerQueue holds the group whose processing has not started.
type markerQueue struct {
	mutex sync.Mutex
	next  *markerGroup
	// added wakes one consumer.
	added chan struct{}
}

func newMarkerQueue() *markerQueue { return &markerQueue{added: make(chan struct{}, 1)} }

// submitRequest adds request to the next group, and returns the result of that group. The group continues if ctx ends.
func (q *markerQueue) submitRequest(ctx context.Context, request *markersRequest) (markersResponse, error) {
	group, err := q.addRequest(request)
	if err != nil {
		return markersResponse{}, err
	}
	select {
	case <-group.done:
		return group.response, group.err
	case <-ctx.Done():
		return markersResponse{}, ctx.Err()
	}
}

func (q *markerQueue) addRequest(request *markersRequest) (*markerGroup, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.next == nil {
		q.next = &markerGroup{done: make(chan struct{})}
	}
	if count := q.next.entries.Count(); count >= maxGroupEntryCount {
		return nil, status.Errorf(status.Overloaded, "%d traces of erased subjects are waiting already", count)
	}
	q.next.entries, q.next.level = append(q.next.entries, request.Entries...), max(q.next.level, request.Level)
	select {
	case q.added <- struct{}{}:
	default:
	}
	return q.next, nil
}

// waitForGroup returns nil once q has a group, unless ctx has ended.
func (q *markerQueue) waitForGroup(ctx context.Context) error {
	for !q.hasGroup() && ctx.Err() == nil {
		select {
		case <-q.added:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (q *markerQueue) hasGroup() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.next != nil
}

// completeGroup takes the next group, gives it the result of process, and returns it. It returns nil if another consumer has taken it.
func (q *markerQueue) completeGroup(process func(provisional.Entries) (markersResponse, error)) *markerGroup {
	q.mutex.Lock()
	group := q.next
	q.next = nil
	q.mutex.Unlock()
	if group != nil {
		group.response, group.err = process(group.entries)
		close(group.done)
	}
	return group
}
