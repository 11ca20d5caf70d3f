package loki

import (
	"context"
	"math"
	"math/bits"
	"slices"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
)

// maxExactSampleCount bounds the samples of a range whose quantiles are exact. Each can be a group of a count.
const maxExactSampleCount = 50_000

const estimateWarning = "quantile_over_time is an estimate, within 1.6% for values of one sign. It is exact for up to 50,000 samples in the time range and 15 labels"

// countSamples runs request for r. For a quantile of few samples it counts again with a group for each, and sets hasSampleGroups.
func (e *evaluation) countSamples(ctx context.Context, r *rangeAggregation, request query.CountRequest) (_ *query.CountResult, hasSampleGroups bool, _ error) {
	if r.function != "quantile_over_time" {
		result, err := e.count(ctx, request)
		return result, false, err
	}
	// e.count can rewrite the keys of its request.
	bySample := request
	bySample.GroupBy, bySample.Measure = append(slices.Clone(request.GroupBy), *request.Measure), new(*request.Measure)
	result, err := e.count(ctx, request)
	if err != nil {
		return nil, false, err
	}
	var sampleCount uint64
	for _, group := range result.Groups {
		if group.Statistics != nil {
			sampleCount += group.Statistics.Count
		}
	}
	if sampleCount == 0 {
		return result, false, nil
	} else if sampleCount <= maxExactSampleCount && len(bySample.GroupBy) <= expression.MaxGroupKeyCount {
		if exact, err := e.count(ctx, bySample); !status.Is(err, status.LimitExceeded) {
			return exact, true, err
		}
	}
	e.warnings = []string{estimateWarning}
	return result, false, nil
}

// sampleWindow is a multiset of samples. Each operation takes logarithmic time.
type sampleWindow struct {
	// values is sorted, and counts is a Fenwick tree over their multiplicities.
	values     []float64
	counts     []int64
	totalCount int64
}

// newSampleWindow returns an empty window for groups, each of which has one distinct sample.
func newSampleWindow(groups []expression.Group) *sampleWindow {
	values := make([]float64, len(groups))
	for index, group := range groups {
		values[index] = group.Statistics.Min
	}
	slices.Sort(values)
	values = slices.Compact(values)
	return &sampleWindow{values: values, counts: make([]int64, len(values)+1)}
}

// addGroup adds the samples of group if sign is 1, and removes them if it is -1. w may be nil.
func (w *sampleWindow) addGroup(group expression.Group, sign int64) {
	if w == nil {
		return
	}
	index, _ := slices.BinarySearch(w.values, group.Statistics.Min)
	change := sign * int64(group.Statistics.Count)
	w.totalCount += change
	for node := index + 1; node < len(w.counts); node += node & -node {
		w.counts[node] += change
	}
}

// findSample returns the sample with rank, counted from 0.
func (w *sampleWindow) findSample(rank int64) float64 {
	index := 0
	for width := 1 << bits.Len(uint(len(w.values))); width > 0; width /= 2 {
		if next := index + width; next < len(w.counts) && w.counts[next] <= rank {
			index, rank = next, rank-w.counts[next]
		}
	}
	return w.values[index]
}

// computeQuantile interpolates between the two samples around quantile, which is from 0 to 1. w is not empty.
func (w *sampleWindow) computeQuantile(quantile float64) float64 {
	rank, weight := math.Modf(quantile * float64(w.totalCount-1))
	return w.findSample(int64(rank))*(1-weight) + w.findSample(min(int64(rank)+1, w.totalCount-1))*weight
}
