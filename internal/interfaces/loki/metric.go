package loki

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/interfaces/compat"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
)

// maxPointCount bounds the number of series times the number of steps.
const maxPointCount = 1_000_000

// pointBytes is the memory of a point.
const pointBytes = 16

// steps is count evaluation times, in Unix nanoseconds. interval is unused if count is 1.
type steps struct{ start, interval, count int64 }

func (s steps) getTime(index int64) int64 { return s.start + index*s.interval }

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

// evaluateMetric returns the series that have at least one point. The point at
// time T counts the records in (T - window, T].
func evaluateMetric(ctx context.Context, r *compat.Request, parsed parsedQuery, times steps) ([]*series, error) {
	if parsed.kind == kindConstant {
		constant := &series{Metric: labelSet{}}
		for index := range times.count {
			constant.Values = append(constant.Values, point{times.getTime(index), parsed.constant})
		}
		return []*series{constant}, nil
	}
	window := int64(parsed.window)
	request := query.CountRequest{
		Query: newSelection(r, parsed.conditions, times.start-window+1, times.getTime(times.count-1)+1),
		// Every window is a whole number of these buckets.
		Step: time.Duration(findGreatestCommonDivisor(window, times.interval)), StepOrigin: uint64(times.start + 1),
	}
	for _, label := range parsed.groupBy {
		request.GroupBy = append(request.GroupBy, parsed.stages.resolveKey(label))
	}
	if parsed.kind == kindRange {
		request.GroupBy = []expression.Key{getStreamKey()}
	}
	result, err := r.Engine.Count(ctx, r.View, request)
	if err != nil {
		return nil, err
	}
	seriesByLabels := map[string]*series{}
	for _, group := range result.Groups {
		labels := getGroupLabels(parsed, group)
		key := labels.format()
		if seriesByLabels[key] == nil {
			seriesByLabels[key] = &series{Metric: labels}
		}
		seriesByLabels[key].buckets = append(seriesByLabels[key].buckets, group)
	}
	if int64(len(seriesByLabels))*times.count > maxPointCount {
		return nil, status.Errorf(status.LimitExceeded, "%d series of %d steps exceed %d points: raise step, add filters or sum by fewer labels",
			len(seriesByLabels), times.count, maxPointCount)
	}
	var points []point
	for key, s := range seriesByLabels {
		if points = appendWindowSums(points[:0], s.buckets, parsed, times); len(points) == 0 {
			delete(seriesByLabels, key)
		}
		if err := r.Memory.Charge(len(points) * pointBytes); err != nil {
			return nil, err
		}
		s.Values = slices.Clone(points)
	}
	return listByKey(seriesByLabels), nil
}

func getGroupLabels(parsed parsedQuery, group expression.Group) labelSet {
	if parsed.kind == kindRange {
		labels := getStreamLabels([]byte(group.Values[0].Text))
		maps.DeleteFunc(labels, func(name, _ string) bool { return slices.Contains(parsed.stages, stage{kind: stageDrop, label: name}) })
		return labels
	}
	labels := labelSet{}
	for index, label := range parsed.groupBy {
		labels[label] = group.Values[index].Text
	}
	return labels.removeEmpty()
}

// appendWindowSums appends a point for each of times whose window holds one of buckets.
func appendWindowSums(points []point, buckets []expression.Group, parsed parsedQuery, times steps) []point {
	var sum uint64
	first, end := 0, 0
	for index := range times.count {
		instant := times.getTime(index)
		for ; end < len(buckets) && int64(buckets[end].Time) <= instant; end++ {
			sum += buckets[end].Count
		}
		for ; first < end && int64(buckets[first].Time) <= instant-int64(parsed.window); first++ {
			sum -= buckets[first].Count
		}
		if sum > 0 && parsed.isRate {
			points = append(points, point{instant, float64(sum) / parsed.window.Seconds()})
		} else if sum > 0 {
			points = append(points, point{instant, float64(sum)})
		}
	}
	return points
}

func findGreatestCommonDivisor(first, second int64) int64 {
	for second != 0 {
		first, second = second, first%second
	}
	return first
}
