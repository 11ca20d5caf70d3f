package prometheus

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/torvik/tombline/internal/api/compat"
	"github.com/torvik/tombline/internal/query"
	"github.com/torvik/tombline/internal/record"
	"github.com/torvik/tombline/internal/status"
)

// maxSelectorCount bounds the parameters match[] of one request.
const maxSelectorCount = 16

func parseListingRange(ctx context.Context, r *compat.Request) (query.Query, error) {
	start, startErr := r.GetTime("start", time.Second, 0)
	end, endErr := r.GetTime("end", time.Second, compat.MaxTime)
	if err := cmp.Or(startErr, endErr, compat.CheckOrder(start, end)); err != nil {
		return query.Query{}, err
	}
	selection := newSelection(start/1e6, end/1e6)
	err := r.BoundListing(ctx, &selection)
	return selection, err
}

// forEachSeries calls visit at least once for each series that one of the
// parameters match[] selects. With needsOnlyName, a series may lack its other labels.
func (h *handlers) forEachSeries(ctx context.Context, r *compat.Request, needsOnlyName bool, visit func(labels.Labels) error) error {
	texts := r.Form["match[]"]
	if len(texts) > maxSelectorCount {
		return status.Errorf(status.InvalidArgument, "the request has %d selectors, expected at most %d", len(texts), maxSelectorCount)
	}
	matcherSets, err := h.parser.ParseMetricSelectors(texts)
	if err != nil {
		return convertParseError(err)
	} else if len(matcherSets) == 0 {
		matcherSets = [][]*labels.Matcher{nil}
	}
	selection, err := parseListingRange(ctx, r)
	if err != nil {
		return err
	}
	for _, matchers := range matcherSets {
		s := &selector{request: r, matchers: matchers, selection: selection, isDistinct: true}
		if needsOnlyName && !slices.ContainsFunc(matchers, func(matcher *labels.Matcher) bool { return matcher.Name != model.MetricNameLabel }) {
			s.omittedColumns = labelColumns
		}
		err := s.scan(ctx, func(source *source, _ uint64, samples []sample) error {
			// Each replica delivers the source once.
			if source.listedCount >= len(samples) {
				return nil
			}
			source.listedCount = len(samples)
			for _, sample := range samples {
				if set := sample.buildLabels(source.family.name, source.labels); s.matchLabels(set) {
					if err := visit(set); err != nil {
						return err
					}
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// answerListing returns as many of the sorted items as the parameter limit allows.
func answerListing[Item any](r *compat.Request, items []Item, err error) (any, error) {
	limit, limitErr := r.GetCount("limit", len(items), math.MaxInt32)
	answer := compat.NewSuccess(items[:min(limit, len(items))])
	if limit < len(items) {
		answer.Warnings = []string{"results truncated due to limit"}
	}
	return answer, cmp.Or(err, limitErr)
}

// addString adds text to set, and charges loaded if it is new.
func addString(set compat.StringSet, loaded *budget, text string) error {
	if _, isKnown := set[text]; isKnown || text == "" {
		return nil
	}
	// text is a substring of all the labels of a series.
	set.Add(strings.Clone(text))
	return loaded.charge(seriesOverheadBytes + len(text))
}

func (h *handlers) handleLabelNames(ctx context.Context, r *compat.Request) (any, error) {
	names, loaded := compat.StringSet{}, new(budget)
	err := h.forEachSeries(ctx, r, false, func(set labels.Labels) error {
		return set.Validate(func(label labels.Label) error { return addString(names, loaded, label.Name) })
	})
	return answerListing(r, names.ListSorted(), err)
}

func (h *handlers) handleLabelValues(ctx context.Context, r *compat.Request) (any, error) {
	name, values, loaded := r.HTTP.PathValue("name"), compat.StringSet{}, new(budget)
	err := h.forEachSeries(ctx, r, name == model.MetricNameLabel, func(set labels.Labels) error { return addString(values, loaded, set.Get(name)) })
	return answerListing(r, values.ListSorted(), err)
}

func (h *handlers) handleSeries(ctx context.Context, r *compat.Request) (any, error) {
	if len(r.Form["match[]"]) == 0 {
		return nil, status.Errorf(status.InvalidArgument, "the parameter match[] is required")
	}
	sets, isListed, loaded := []labels.Labels{}, map[string]bool{}, new(budget)
	err := h.forEachSeries(ctx, r, false, func(set labels.Labels) error {
		key := string(set.Bytes(nil))
		if isListed[key] {
			return nil
		}
		sets, isListed[key] = append(sets, set), true
		return loaded.charge(seriesOverheadBytes + 2*len(key))
	})
	slices.SortFunc(sets, labels.Compare)
	return answerListing(r, sets, err)
}

func handleMetadata(ctx context.Context, r *compat.Request) (any, error) {
	selection, err := parseListingRange(ctx, r)
	if err != nil {
		return nil, err
	}
	name, metadataByName, loaded := r.Form.Get("metric"), map[string][]metadata{}, new(budget)
	s := &selector{request: r, selection: selection, isDistinct: true}
	err = s.scanRows(ctx, familyColumns, false, func(row *record.Row) error {
		metric := translateMetric(row)
		if metric.name == "" || (name != "" && name != metric.name) || slices.Contains(metadataByName[metric.name], metric.metadata) {
			return nil
		}
		metadataByName[metric.name] = append(metadataByName[metric.name], metric.metadata)
		return loaded.charge(seriesOverheadBytes + len(metric.name) + len(metric.Help) + len(metric.Unit))
	})
	return compat.NewSuccess(metadataByName), err
}
