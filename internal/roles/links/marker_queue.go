package links

import (
	"context"
	"sync"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/links/provisional"
)

// A group that has maxGroupEntryCount entries takes no further batch.
const maxGroupEntryCount = 1 << 16

// markerGroup is the pending markers of batches that share one commit. response and err are set before done is closed.
type markerGroup struct {
	entries  provisional.Entries
	done     chan struct{}
	response markersResponse
	err      error
}

func (g *markerGroup) complete(response markersResponse, err error) {
	g.response, g.err = response, err
	close(g.done)
}

// markerQueue holds the group whose processing has not started.
type markerQueue struct {
	mutex sync.Mutex
	next  *markerGroup
	// added wakes the only consumer.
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
	q.next.entries = append(q.next.entries, request.Entries...)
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

// takeGroup follows waitForGroup. The caller must complete the result.
func (q *markerQueue) takeGroup() *markerGroup {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	group := q.next
	q.next = nil
	return group
}

// completeGroup takes the next group, and gives it the result of process.
func (q *markerQueue) completeGroup(process func(provisional.Entries) (markersResponse, error)) {
	group := q.takeGroup()
	group.complete(process(group.entries))
}
