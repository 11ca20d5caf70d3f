package fanout

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/torvik/tombline/internal/records/record"
)

// The positions that overlapping calls add are sorted once they exceed both minSortedCount and 1/sortedShareDivisor of all.
const (
	minSortedCount     = 4096
	sortedShareDivisor = 8
)

// Receiver passes each row of a stream to visit once. Copies store their rows in different orders, so a
// call that replaces a failed one or hedges a slow one starts again, and the rows of the other calls are dropped.
type Receiver struct {
	*delivery
	// call is nil except in the Receiver that NewOperation passes to a call.
	call *Call
}

// delivery is what the calls of a Receiver share.
type delivery struct {
	// visit also gets the number of rows so far, rows included.
	visit func(rows []record.Row, deliveredCount int) error
	// admitLargeFrame and hedge may be nil.
	admitLargeFrame func(context.Context) (release func(), err error)
	hedge           *streamHedge

	mutex     sync.Mutex
	callCount int
	delivered positionSet
	// unsorted holds the positions that delivered does not find yet, while calls overlap.
	unsorted map[record.Position]struct{}
	// visitErr is the first error of visit. It must fail the stream even if another call succeeds, which would omit those rows.
	visitErr error
}

// NewReceiver returns the Receiver of a delegate.
func NewReceiver(visit func([]record.Row) error) *Receiver {
	return &Receiver{delivery: &delivery{visit: func(rows []record.Row, _ int) error { return visit(rows) }}}
}

// NewOperation returns the Operation that makes its calls with callNode, which is a Stream.Call, and r.
func (r *Receiver) NewOperation(callNode func(context.Context, *Call, *Receiver) (Report, error)) Operation[struct{}] {
	return CallFunc(func(ctx context.Context, call *Call) (Report, error) {
		r.mutex.Lock()
		r.callCount++
		r.sortLocked()
		r.mutex.Unlock()
		defer func() {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.callCount--
		}()
		return callNode(ctx, call, &Receiver{r.delivery, call})
	})
}

func (d *delivery) sortLocked() {
	d.delivered.sort()
	clear(d.unsorted)
}

// AdmitLargeFrame must precede the decoding of a frame with a large record. release must follow the delivery of its rows.
func (r *Receiver) AdmitLargeFrame(ctx context.Context) (release func(), err error) {
	if r.admitLargeFrame == nil {
		return func() {}, nil
	}
	return r.admitLargeFrame(ctx)
}

// DeliverRows takes the ownership of rows. Its error is fatal.
func (r *Receiver) DeliverRows(rows []record.Row) error {
	r.hedge.addRows(r.call, rows)
	rows, deliveredCount, err := r.claimRows(rows)
	if err == nil && len(rows) > 0 {
		if err = r.visit(rows, deliveredCount); err != nil {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.visitErr = cmp.Or(r.visitErr, err)
		}
	}
	return MarkFatal(err)
}

// claimRows records rows as delivered, and returns those that were not yet. The error is d.visitErr.
func (d *delivery) claimRows(rows []record.Row) (_ []record.Row, deliveredCount int, _ error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	rows = slices.DeleteFunc(rows, func(row record.Row) bool {
		_, isUnsorted := d.unsorted[row.Position]
		return isUnsorted || d.delivered.contains(row.Position)
	})
	// Only a hedged stream has overlapping calls with the same rows.
	mayOverlap := d.hedge != nil && d.callCount > 1
	if mayOverlap && d.unsorted == nil {
		d.unsorted = map[record.Position]struct{}{}
	}
	for index := range rows {
		position := rows[index].Position
		if d.delivered.add(position); mayOverlap && position != RepeatablePosition {
			d.unsorted[position] = struct{}{}
		}
	}
	if len(d.unsorted) > max(minSortedCount, d.delivered.count/sortedShareDivisor) {
		d.sortLocked()
	}
	return rows, d.delivered.count, d.visitErr
}
