package loki

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
)

// seriesLayout states what tells the series of a range apart.
type seriesLayout struct {
	// labels each have a key of their own.
	labels []string
	// hasRecord adds the keys of the stream and of the structured metadata, and hasLine then that of the line.
	hasRecord, hasLine bool
}

// planSeries lets the replicas compute the labels whose names the query shows. For the others, the coordinator applies the stages.
func (r *rangeAggregation) planSeries() (layout seriesLayout) {
	switch {
	case r.function == "absent_over_time":
	case r.grouping != nil && !r.grouping.isWithout:
		layout.labels = slices.Clone(r.grouping.labels)
	default:
		layout = r.planUngroupedSeries()
	}
	if r.canHaveErrors() {
		layout.labels = append(layout.labels, labelError)
	}
	slices.Sort(layout.labels)
	layout.labels = slices.Compact(layout.labels)
	return layout
}

func (r *rangeAggregation) planUngroupedSeries() seriesLayout {
	// The keys of the stream, of the metadata and of labelError.
	const otherKeyCount = 3
	layout := seriesLayout{hasRecord: true}
	for _, s := range r.stages {
		switch layout.labels = slices.DeleteFunc(layout.labels, s.removes); s.kind {
		case stageJSON, stageLogfmt:
			layout.hasLine = true
		case stageExtract:
			for _, label := range s.labels {
				layout.labels = append(layout.labels, label, label+displacedSuffix)
			}
		case stageKeep:
			layout = seriesLayout{labels: slices.Clone(s.labels)}
		case stageRename, stageFormatLabel:
			layout.labels = append(layout.labels, s.label)
		default:
		}
	}
	if layout.labels = slices.DeleteFunc(layout.labels, r.discards); layout.hasLine || len(layout.labels) > expression.MaxGroupKeyCount-otherKeyCount {
		return seriesLayout{hasRecord: true, hasLine: true}
	}
	return layout
}

func (r *rangeAggregation) listGroupKeys(layout seriesLayout) (keys []expression.Key) {
	for _, label := range layout.labels {
		if label == labelError {
			keys = append(keys, r.resolveErrorKey())
		} else {
			keys = append(keys, r.stages.resolveKey(label))
		}
	}
	if layout.hasRecord {
		keys = append(keys, getStreamKey(), getMetadataKey())
	}
	if layout.hasLine {
		keys = append(keys, getBodyKey())
	}
	return keys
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
	layout := r.planSeries()
	request.GroupBy = r.listGroupKeys(layout)
	result, hasSampleGroups, err := e.countSamples(ctx, r, request)
	if layout.hasRecord && status.Is(err, status.LimitExceeded) {
		return nil, status.Errorf(status.LimitExceeded, "%v. Each label of a line splits the series of a range: put the range in sum by, or add keep", err)
	} else if err != nil {
		return nil, err
	}
	seriesByLabels, err := e.collectSeries(ctx, r, layout, result.Groups, times)
	if err != nil {
		return nil, err
	}
	if e.seriesCount += int64(len(seriesByLabels)); e.seriesCount*times.count > maxPointCount {
		return nil, status.Errorf(status.LimitExceeded, "%d series of %d steps exceed %d points: raise step, add filters or sum by fewer labels",
			e.seriesCount, times.count, maxPointCount)
	}
	var points []point
	for key, s := range seriesByLabels {
		if points, err = r.appendPoints(ctx, points[:0], s.buckets, times, hasSampleGroups); err == nil {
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

// collectSeries assigns to their series those of groups that are in a window of r.
func (e *evaluation) collectSeries(ctx context.Context, r *rangeAggregation, layout seriesLayout, groups []expression.Group, times steps) (map[string]*series, error) {
	seriesByLabels := map[string]*series{}
	if r.function == "absent_over_time" {
		seriesByLabels[""] = new(series)
	}
	labeler := &lineLabeler{stages: r.stages, labelsByResource: map[string]labelSet{}}
	r.stages.setMonitor(expression.NewRegexMonitor(ctx, func() {}))
	canHaveErrors := r.canHaveErrors()
	for _, group := range groups {
		if r.unwrapped != nil && group.Statistics == nil || times.findDelay(int64(group.Time)) >= int64(r.window) {
			continue
		}
		labels, err := r.getGroupLabels(labeler, layout, group)
		switch err = cmp.Or(err, ctx.Err()); {
		case err != nil:
			return nil, err
		case r.unwrapped != nil && group.Statistics.Min == expression.InvalidSample:
			return nil, errInvalidSample
		case canHaveErrors && labels[labelError] != "" && !r.keepsErrors:
			return nil, newPipelineError(labels[labelError])
		case r.function == "absent_over_time" || r.isAggregated && r.grouping.isWithout == slices.Contains(r.grouping.labels, labelError):
			delete(labels, labelError)
		}
		key := labels.format()
		if seriesByLabels[key] == nil {
			if err := e.chargeMemory(2 * len(key)); err != nil {
				return nil, err
			}
			seriesByLabels[key] = &series{Metric: labels}
		}
		seriesByLabels[key].buckets = append(seriesByLabels[key].buckets, group)
	}
	return seriesByLabels, nil
}

// getGroupLabels takes a group with the keys of listGroupKeys.
func (r *rangeAggregation) getGroupLabels(labeler *lineLabeler, layout seriesLayout, group expression.Group) (labelSet, error) {
	labels := labelSet{}
	if values := group.Values[len(layout.labels):]; layout.hasRecord {
		row, level := expression.DecodeLogMetadata([]byte(values[1].Text))
		var text string
		if row.Resource = []byte(values[0].Text); layout.hasLine {
			text = values[2].Text
			row.Body = wire.AppendBytes(nil, int(record.StringValue), text)
		}
		line, err := labeler.labelText(&row, text, level, true)
		if err != nil {
			return nil, err
		}
		labels = line.stream
		maps.DeleteFunc(labels, func(name, _ string) bool { return r.discards(name) || name == labelError })
	}
	for index, label := range layout.labels {
		labels[label] = group.Values[index].Text
	}
	return labels.removeEmpty(), nil
}

// getAbsentLabels returns the labels for which the selector has one matcher, an equality.
func (r *rangeAggregation) getAbsentLabels() labelSet {
	labels := labelSet{}
	for _, c := range r.conditions[:r.matcherCount] {
		if _, isRepeated := labels[c.label]; isRepeated || c.operator != expression.Equal || c.function != "" || c.isNumber {
			c.value = ""
		}
		labels[c.label] = c.value
	}
	return labels.removeEmpty()
}

// appendPoints appends the value of r for each of times that has one. buckets is in time order.
// hasSampleGroups is that of countSamples.
func (r *rangeAggregation) appendPoints(ctx context.Context, points []point, buckets []expression.Group, times steps, hasSampleGroups bool) ([]point, error) {
	var samples *sampleWindow
	if hasSampleGroups {
		samples = newSampleWindow(buckets)
	}
	var count uint64
	var statistics []*expression.Statistics
	first, end := 0, 0
	for index := range times.count {
		instant := times.getTime(index)
		for ; end < len(buckets) && int64(buckets[end].Time) <= instant; end++ {
			count += buckets[end].Count
			samples.addGroup(buckets[end], 1)
		}
		for ; first < end && int64(buckets[first].Time) <= instant-int64(r.window); first++ {
			count -= buckets[first].Count
			samples.addGroup(buckets[first], -1)
		}
		if (count == 0) != (r.function == "absent_over_time") {
			continue
		}
		value := float64(max(count, 1))
		if samples != nil {
			value = samples.computeQuantile(r.quantile)
		} else if count > 0 && buckets[first].Statistics != nil {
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
