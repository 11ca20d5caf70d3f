package loki

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
)

// listSeriesLabels returns what tells the series of r apart: the values of labels, and if hasStream the other labels of the stream.
func (r *rangeAggregation) listSeriesLabels() (labels []string, hasStream bool) {
	if r.function == "absent_over_time" {
		return nil, false
	} else if r.grouping != nil && !r.grouping.isWithout {
		return r.grouping.labels, false
	}
	labels, hasStream = slices.Clone(r.usedLabels), true
	for _, s := range r.stages {
		labels = slices.DeleteFunc(labels, func(label string) bool { return s.removes(label) && !slices.Contains(r.usedLabels, label) })
		if labels = append(labels, s.labels...); s.kind == stageRename || s.kind == stageFormatLabel {
			labels = append(labels, s.label)
		}
		hasStream = hasStream && s.kind != stageKeep
	}
	slices.Sort(labels)
	return slices.DeleteFunc(slices.Compact(labels), r.discards), hasStream
}

// discards reports whether the series of r lack label, unless a by clause names it.
func (r *rangeAggregation) discards(label string) bool {
	return label == r.unwrappedLabel || r.grouping != nil && slices.Contains(r.grouping.labels, label)
}

// evaluateRange returns the series that have at least one point. The point at
// time T aggregates the lines in (T - offset - window, T - offset].
func (e *evaluation) evaluateRange(ctx context.Context, r *rangeAggregation) ([]*series, error) {
	times, window := e.times, int64(r.window)
	times.start -= int64(r.offset)
	// Every window is a whole number of these buckets.
	step := findGreatestCommonDivisor(window, times.interval)
	request := query.CountRequest{
		Query: newSelection(e.view, r.conditions, times.start-window+1, times.getTime(times.count-1)+1),
		Step:  time.Duration(step), StepOrigin: uint64(((times.start+1)%step + step) % step), Measure: r.unwrapped,
	}
	if r.function == "bytes_over_time" || r.function == "bytes_rate" {
		request.Measure = new(r.stages.resolveTerm(term{function: expression.FunctionLength}))
	}
	names, hasStream := r.listSeriesLabels()
	for _, label := range names {
		request.GroupBy = append(request.GroupBy, r.stages.resolveKey(label))
	}
	if hasStream {
		request.GroupBy = append(request.GroupBy, getStreamKey())
	}
	result, err := e.count(ctx, request)
	if err != nil {
		return nil, err
	}
	seriesByLabels := map[string]*series{}
	if r.function == "absent_over_time" {
		seriesByLabels[""] = new(series)
	}
	for _, group := range result.Groups {
		if request.Measure != nil && group.Statistics == nil {
			continue
		}
		labels := r.getGroupLabels(names, group)
		key := labels.format()
		if seriesByLabels[key] == nil {
			seriesByLabels[key] = &series{Metric: labels}
		}
		seriesByLabels[key].buckets = append(seriesByLabels[key].buckets, group)
	}
	if e.seriesCount += int64(len(seriesByLabels)); e.seriesCount*times.count > maxPointCount {
		return nil, status.Errorf(status.LimitExceeded, "%d series of %d steps exceed %d points: raise step, add filters or sum by fewer labels",
			e.seriesCount, times.count, maxPointCount)
	}
	var points []point
	for key, s := range seriesByLabels {
		if points, err = r.appendPoints(ctx, points[:0], s.buckets, times); err == nil {
			err = e.chargeMemory(len(points) * pointBytes)
		}
		if err != nil {
			return nil, err
		} else if len(points) == 0 {
			delete(seriesByLabels, key)
		}
		if s.Values, s.buckets = slices.Clone(points), nil; r.function == "absent_over_time" {
			s.Metric = r.getAbsentLabels()
		}
	}
	return listByKey(seriesByLabels), nil
}

// getGroupLabels takes a group with the value of each of names, and optionally its stream.
func (r *rangeAggregation) getGroupLabels(names []string, group expression.Group) labelSet {
	labels := labelSet{}
	if len(group.Values) > len(names) {
		labels = getStreamLabels([]byte(group.Values[len(names)].Text))
		maps.DeleteFunc(labels, func(name, _ string) bool {
			return r.discards(name) || slices.ContainsFunc(r.stages, func(s stage) bool { return s.removes(name) })
		})
	}
	for index, label := range names {
		labels[label] = group.Values[index].Text
	}
	return labels.removeEmpty()
}

// getAbsentLabels returns the labels for which the selector has one matcher, an equality.
func (r *rangeAggregation) getAbsentLabels() labelSet {
	labels := labelSet{}
	for _, c := range r.conditions[:r.matcherCount] {
		if _, isRepeated := labels[c.label]; isRepeated || c.operator != expression.Equal || c.function != "" {
			c.value = ""
		}
		labels[c.label] = c.value
	}
	return labels.removeEmpty()
}

// appendPoints appends the value of r for each of times that has one. buckets is in time order.
func (r *rangeAggregation) appendPoints(ctx context.Context, points []point, buckets []expression.Group, times steps) ([]point, error) {
	var count uint64
	var statistics []*expression.Statistics
	first, end := 0, 0
	for index := range times.count {
		instant := times.getTime(index)
		for ; end < len(buckets) && int64(buckets[end].Time) <= instant; end++ {
			count += buckets[end].Count
		}
		for ; first < end && int64(buckets[first].Time) <= instant-int64(r.window); first++ {
			count -= buckets[first].Count
		}
		if (count == 0) != (r.function == "absent_over_time") {
			continue
		}
		value := float64(max(count, 1))
		if count > 0 && buckets[first].Statistics != nil {
			if err := ctx.Err(); err != nil {
				return nil, err
			}
			statistics = statistics[:0]
			for _, bucket := range buckets[first:end] {
				statistics = append(statistics, bucket.Statistics)
			}
			value = r.selectValue(expression.MergeStatistics(statistics))
		}
		if r.function == "rate" || r.function == "bytes_rate" {
			value /= r.window.Seconds()
		}
		points = append(points, point{instant + int64(r.offset), value})
	}
	return points, nil
}

func (r *rangeAggregation) selectValue(statistics *expression.Statistics) float64 {
	switch r.function {
	case "avg_over_time":
		return statistics.Sum / float64(statistics.Count)
	case "min_over_time":
		return statistics.Min
	case "max_over_time":
		return statistics.Max
	case "quantile_over_time":
		return statistics.EstimateQuantile(r.quantile)
	}
	return statistics.Sum
}

func findGreatestCommonDivisor(first, second int64) int64 {
	for second != 0 {
		first, second = second, first%second
	}
	return first
}
