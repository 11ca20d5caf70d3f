package prometheus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/torvik/tombline/internal/base/status"
)

// seriesOverheadBytes and floatBytes approximate the memory of an empty series and of one sample.
const seriesOverheadBytes, floatBytes = 200, 16

// series has its times in Unix nanoseconds and in any order until normalize.
type series struct {
	promql.Series
	isDelta bool
}

// queryable is the storage of one request.
type queryable struct {
	// The PromQL engine lists no labels.
	storage.LabelQuerier
	request request
	budget  budget
	// tier has the engine of the current evaluation.
	tier *tier
	// loaded holds the result of each selector, which rewriteForDeltas repeats.
	loaded map[string][]*series
	// slotCount is slotsPerSeries for each series that the current evaluation has selected.
	slotCount, slotsPerSeries int64
	// selections holds the series of each call of Select in the current evaluation of
	// expression, which has selectorCount selectors. labelErr is the result of checkLabelCost.
	expression    parser.Expr
	selectorCount int
	selections    [][]*series
	labelErr      error
}

func newQueryable(r request) *queryable {
	return &queryable{LabelQuerier: storage.NoopQuerier(), request: r, budget: budget{admission: r.admission}, loaded: map[string][]*series{}}
}

// Querier returns q, whose Select takes its time range from the hints.
func (q *queryable) Querier(_, _ int64) (storage.Querier, error) { return q, nil }

// beginEvaluation checks the parts of expression that have no selector, because
// the engine can evaluate them before it reads a series.
func (q *queryable) beginEvaluation(expression parser.Expr) error {
	q.expression, q.selectorCount, q.selections = expression, len(parser.ExtractSelectors(expression)), nil
	q.labelErr = checkLabelCost(expression, nil, q.slotsPerSeries, &q.budget)
	return q.labelErr
}

// Select returns the matching series in the order of their labels. The engine
// calls it for all selectors, in their order, before it reads any series.
func (q *queryable) Select(ctx context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	selected, err := q.selectSeries(ctx, hints, matchers)
	if q.selections = append(q.selections, selected); len(q.selections) == q.selectorCount {
		q.labelErr = checkLabelCost(q.expression, q.selections, q.slotsPerSeries, &q.budget)
	}
	if err != nil {
		return storage.ErrSeriesSet(err)
	}
	return &seriesSet{source: q, remaining: selected}
}

func (q *queryable) selectSeries(ctx context.Context, hints *storage.SelectHints, matchers []*labels.Matcher) (selected []*series, _ error) {
	temporality := ""
	matchers = slices.DeleteFunc(slices.Clone(matchers), func(matcher *labels.Matcher) bool {
		if matcher.Name == temporalityLabel {
			temporality = matcher.Value
		}
		return matcher.Name == temporalityLabel
	})
	// The order of the matchers does not survive rewriteForDeltas.
	slices.SortFunc(matchers, func(first, second *labels.Matcher) int { return cmp.Compare(first.String(), second.String()) })
	key := fmt.Sprint(hints.Start, hints.End, matchers)
	loaded, isLoaded := q.loaded[key]
	if !isLoaded {
		var err error
		if loaded, err = q.load(ctx, &selector{request: q.request, matchers: matchers, selection: newSelection(hints.Start, hints.End)}); err != nil {
			return nil, status.FromError(err)
		}
		q.loaded[key] = loaded
	}
	for _, s := range loaded {
		switch {
		case s.isDelta && temporality == "":
			return nil, errDelta
		case !s.isDelta && temporality == requireDelta:
			return nil, errMixed
		case s.isDelta && temporality != selectCumulative, !s.isDelta && temporality != selectDelta:
			selected = append(selected, s)
		}
	}
	q.slotCount += int64(len(selected)) * q.slotsPerSeries
	isAdmitted, err := q.budget.admitExpansion(float64(q.slotCount), baseSlotCount)
	if !isAdmitted {
		return nil, errTooManySlots
	} else if err == nil && q.tier != q.request.getTier() {
		// The evaluation would probably exceed its engine. Its series stay loaded.
		return nil, errTooManySamples
	}
	return selected, err
}

func (q *queryable) load(ctx context.Context, selector *selector) ([]*series, error) {
	var loaded []*series
	seriesByLabels := map[string]*series{}
	findSeries := func(point *dataPoint, c component) (*series, error) {
		set := point.buildLabels(c)
		if !selector.matchLabels(set) {
			return nil, nil
		}
		key := set.Bytes(nil)
		found := seriesByLabels[string(key)]
		if found == nil {
			found = &series{promql.Series{Metric: set}, point.family.isDelta}
			seriesByLabels[string(key)], loaded = found, append(loaded, found)
			return found, q.budget.charge(seriesOverheadBytes + 2*len(key))
		}
		if found.isDelta != point.family.isDelta {
			return nil, status.Errorf(status.LimitExceeded, "a series has both delta and cumulative points in the time range")
		}
		return found, nil
	}
	// pendingSources may repeat one.
	var pendingSources []*source
	var order []int
	err := selector.scan(ctx, func(point *dataPoint) error {
		source := point.source
		if !slices.EqualFunc(source.bindings, point.samples, func(b binding, s sample) bool { return b.component == s.component }) {
			order, source.bindings = source.flushPoints(order), source.bindings[:0]
			for _, sample := range point.samples {
				found, err := findSeries(point, sample.component)
				if err != nil {
					return err
				}
				source.bindings = append(source.bindings, binding{sample.component, found})
			}
		}
		sizeBytes, start := 0, len(source.pending)
		for index := range point.samples {
			switch sample, target := &point.samples[index], source.bindings[index].series; {
			case target == nil:
			case sample.histogram != nil:
				target.Histograms = append(target.Histograms, promql.HPoint{T: int64(point.time), H: sample.histogram})
				sizeBytes += floatBytes + sample.histogram.Size()
			case len(source.pending) == start:
				source.pending, sizeBytes = append(source.pending, point.time, math.Float64bits(sample.value)), sizeBytes+floatBytes
			default:
				source.pending, sizeBytes = append(source.pending, math.Float64bits(sample.value)), sizeBytes+floatBytes
			}
		}
		if start == 0 && len(source.pending) > 0 {
			pendingSources, sizeBytes = append(pendingSources, source), sizeBytes+sourceBytes+bindingBytes*len(source.bindings)
		}
		return q.budget.charge(sizeBytes)
	})
	for index := 0; err == nil && index < len(pendingSources); index++ {
		order = pendingSources[index].flushPoints(order)
	}
	for index := 0; err == nil && index < len(loaded); index++ {
		err = loaded[index].normalize()
	}
	slices.SortFunc(loaded, func(first, second *series) int { return labels.Compare(first.Metric, second.Metric) })
	return loaded, err
}

// flushPoints moves s.pending to the series, in the order of time. It returns order, which is a reusable buffer.
func (s *source) flushPoints(order []int) []int {
	stride := 1
	for _, b := range s.bindings {
		if b.series != nil {
			stride++
		}
	}
	order = order[:0]
	for start := 0; start < len(s.pending); start += stride {
		order = append(order, start)
	}
	slices.SortFunc(order, func(first, second int) int { return cmp.Compare(s.pending[first], s.pending[second]) })
	column := 0
	for _, b := range s.bindings {
		if b.series == nil {
			continue
		}
		column++
		b.series.Floats = slices.Grow(b.series.Floats, len(order))
		for _, start := range order {
			if number := math.Float64frombits(s.pending[start+column]); !b.series.isDelta || !value.IsStaleNaN(number) {
				b.series.Floats = append(b.series.Floats, promql.FPoint{T: int64(s.pending[start]), F: number})
			}
		}
	}
	s.pending = nil
	return order
}

// normalize sorts the samples and leaves one for each millisecond: the sum of
// deltas, else the latest, else the greatest. The order of arrival plays no part.
func (s *series) normalize() error {
	slices.SortFunc(s.Floats, func(first, second promql.FPoint) int {
		if first.T != second.T {
			return cmp.Compare(first.T, second.T)
		}
		return cmp.Compare(first.F, second.F)
	})
	floats := s.Floats[:0]
	for _, point := range s.Floats {
		point.T /= 1e6
		switch last := len(floats) - 1; {
		case last < 0 || floats[last].T != point.T:
			floats = append(floats, point)
		case s.isDelta:
			floats[last].F += point.F
		default:
			floats[last] = point
		}
	}
	slices.SortFunc(s.Histograms, func(first, second promql.HPoint) int {
		return cmp.Or(cmp.Compare(first.T, second.T), cmp.Compare(first.H.Count, second.H.Count), cmp.Compare(first.H.Sum, second.H.Sum))
	})
	histograms := s.Histograms[:0]
	for _, point := range s.Histograms {
		if point.T /= 1e6; s.isDelta {
			point.H.CounterResetHint = histogram.GaugeType
		}
		switch last := len(histograms) - 1; {
		case last < 0 || histograms[last].T != point.T:
			histograms = append(histograms, point)
		case s.isDelta:
			if _, _, _, err := histograms[last].H.Add(point.H); err != nil {
				return errors.Join(status.Errorf(status.LimitExceeded, "two delta histograms of one millisecond cannot be added"), err)
			}
		default:
			histograms[last] = point
		}
	}
	s.Floats, s.Histograms = floats, histograms
	return nil
}

type seriesSet struct {
	source    *queryable
	current   *series
	remaining []*series
}

func (s *seriesSet) Next() bool {
	if s.source.labelErr != nil || len(s.remaining) == 0 {
		return false
	}
	s.current, s.remaining = s.remaining[0], s.remaining[1:]
	return true
}

func (s *seriesSet) At() storage.Series              { return promql.NewStorageSeries(s.current.Series) }
func (s *seriesSet) Err() error                      { return s.source.labelErr }
func (*seriesSet) Warnings() annotations.Annotations { return nil }
