package query

import (
	"errors"
	"math"

	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/segment"
	"github.com/torvik/tombline/internal/store"
)

type segmentRef struct {
	Offsets          store.Range
	MinTime, MaxTime uint64
}

func listSegments(snapshot *store.Snapshot, _ record.Signal) []segmentRef {
	return []segmentRef{{Offsets: store.Range{Through: snapshot.Through()}, MaxTime: math.MaxUint64}}
}

func readPageColumns(plan *store.Plan, ref store.PageRef, columns segment.Columns, buffer *store.PageBuffer) ([]record.Row, error) {
	if reader, ok := any(plan).(interface {
		ReadPageColumns(store.PageRef, segment.Columns, *store.PageBuffer) ([]record.Row, error)
	}); ok {
		return reader.ReadPageColumns(ref, columns, buffer)
	}
	return nil, errors.ErrUnsupported
}
