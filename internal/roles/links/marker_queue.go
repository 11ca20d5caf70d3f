package links

import (
	"context"
	"sync"

	"github.com/torvik/tombline/internal/base/platform"
	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
)

// A group that has maxGroupRowCount link rows takes no further batch.
const maxGroupRowCount = 1 << 16

// markerGroup is the pending markers of batches that share one commit. response and err are set before done is closed.
type markerGroup struct {
	rows     []record.Row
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

// submitRows adds rows to the next group, and returns the result of that group. The group continues if ctx ends.
func (q *markerQueue) submitRows(ctx context.Context, rows []record.Row) (markersResponse, error) {
	group, _, err := q.addRows(rows)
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

// addRows sets isFirst if rows start the group.
func (q *markerQueue) addRows(rows []record.Row) (_ *markerGroup, isFirst bool, _ error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if isFirst = q.next == nil; isFirst {
		q.next = &markerGroup{done: make(chan struct{})}
		q.changed.Notify()
	}
	if len(q.next.rows) >= maxGroupRowCount {
		return nil, false, status.Errorf(status.Overloaded, "%d traces of erased subjects are waiting already", len(q.next.rows))
	}
	q.next.rows = append(q.next.rows, rows...)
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

// completeGroup takes the next group, and gives it the result of process.
func (q *markerQueue) completeGroup(process func(rows []record.Row) (markersResponse, error)) {
	q.mutex.Lock()
	group := q.next
	q.next = nil
	q.mutex.Unlock()
	group.response, group.err = process(group.rows)
	close(group.done)
}
