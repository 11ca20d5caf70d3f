package fanout

import (
	"context"
	"slices"
	"sync"

	"github.com/torvik/tombline/internal/records/record"
)

// Receiver passes each row of a stream to visit once. Copies store their rows in
// different orders, so a call that replaces a failed one starts again, and the rows of earlier
// calls are dropped. Calls may overlap in time only if their targets are disjoint.
type Receiver struct {
	// visit also gets the number of rows so far, rows included.
	visit func(rows []record.Row, deliveredCount int) error
	// admitLargeFrame may be nil.
	admitLargeFrame func(context.Context) (release func(), err error)

	mutex     sync.Mutex
	delivered positionSet
}

// NewReceiver returns the Receiver of a delegate.
func NewReceiver(visit func([]record.Row) error) *Receiver {
	return &Receiver{visit: func(rows []record.Row, _ int) error { return visit(rows) }}
}

// NewOperation returns the Operation that makes its calls with callNode, which is a Stream.Call, and r.
func (r *Receiver) NewOperation(callNode func(context.Context, *Call, *Receiver) (Report, error)) Operation[struct{}] {
	return CallFunc(func(ctx context.Context, call *Call) (Report, error) {
		r.mutex.Lock()
		r.delivered.sort()
		r.mutex.Unlock()
		return callNode(ctx, call, r)
	})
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
	r.mutex.Lock()
	rows = slices.DeleteFunc(rows, func(row record.Row) bool { return r.delivered.contains(row.Position) })
	for index := range rows {
		r.delivered.add(rows[index].Position)
	}
	deliveredCount := r.delivered.count
	r.mutex.Unlock()
	if len(rows) == 0 {
		return nil
	}
	return MarkFatal(r.visit(rows, deliveredCount))
}
