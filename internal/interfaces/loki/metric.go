package loki

import (
	"context"
	"strconv"

	"github.com/torvik/tombline/internal/interfaces/compat"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// maxPointCount bounds the number of series times the number of steps.
const maxPointCount = 1_000_000

// pointBytes is the memory of a point.
const pointBytes = 16

// steps is count evaluation times, in Unix nanoseconds. interval is unused if count is 1.
type steps struct{ start, interval, count int64 }

func (s steps) getTime(index int64) int64 { return s.start + index*s.interval }

// findDelay returns the time from instant to the first step that is not before it.
func (s steps) findDelay(instant int64) int64 {
	if instant <= s.start || s.count == 1 {
		return s.start - instant
	}
	return (s.interval - (instant-s.start)%s.interval) % s.interval
}

type point struct {
	// time is in Unix nanoseconds.
	time  int64
	value float64
}

// MarshalJSON returns the time in seconds and the value as a string.
func (p point) MarshalJSON() ([]byte, error) {
	encoded := strconv.AppendFloat(append(make([]byte, 0, 48), '['), float64(p.time/1e6)/1e3, 'f', -1, 64)
	return append(strconv.AppendFloat(append(encoded, `,"`...), p.value, 'f', -1, 64), `"]`...), nil
}

type series struct {
	Metric labelSet
	Values []point
	// buckets is in time order.
	buckets []expression.Group
}

// evaluation is the state of one metric query.
type evaluation struct {
	view         *tombstone.View
	count        func(context.Context, query.CountRequest) (*query.CountResult, error)
	chargeMemory func(byteCount int) error
	times        steps
	// seriesCount is that of the range aggregations so far.
	seriesCount int64
	warnings    []string
}

func newEvaluation(r *compat.Request, times steps) *evaluation {
	return &evaluation{view: r.View, chargeMemory: r.Memory.Charge, times: times, count: func(ctx context.Context, request query.CountRequest) (*query.CountResult, error) {
		if err := adaptRequest(ctx, r, &request.Query, listKeys(request)...); err != nil {
			return nil, err
		}
		return r.Engine.Count(ctx, r.View, request)
	}}
}

// listKeys returns the address of each key of request outside its filters.
func listKeys(request query.CountRequest) (keys []*expression.Key) {
	for index := range request.GroupBy {
		keys = append(keys, &request.GroupBy[index])
	}
	if request.Measure != nil {
		keys = append(keys, request.Measure)
	}
	return keys
}

// evaluateMetric returns the series that have at least one point.
func (e *evaluation) evaluateMetric(ctx context.Context, parsed parsedQuery) (_ []*series, err error) {
	results := make([][]*series, len(parsed.ranges))
	for index, r := range parsed.ranges {
		if results[index], err = e.evaluateRange(ctx, r); err != nil {
			return nil, err
		}
	}
	if parsed.operators == formatRangeName(0) {
		return results[0], nil
	}
	return e.applyOperators(ctx, parsed, results)
}
