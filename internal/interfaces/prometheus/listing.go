package prometheus

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/interfaces/compat"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/stores/segment"
)

// maxSelectorCount bounds the parameters match[] of one request.
const maxSelectorCount = 16

const truncationWarning = "results truncated due to limit"

func parseListingRange(ctx context.Context, r request) (query.Query, error) {
	start, startErr := r.GetTime("start", time.Second, 0)
	end, endErr := r.GetTime("end", time.Second, compat.MaxTime)
	if err := cmp.Or(startErr, endErr, compat.CheckOrder(start, end)); err != nil {
		return query.Query{}, err
	}
	selection := newSelection(start/1e6, end/1e6)
	if r.Form.Get("start") != "" {
		return selection, nil
	}
	err := r.BoundListing(ctx, &selection)
	return selection, err
}

// parseSelectors returns a selector for each parameter match[], or one for all series.
func (h *handlers) parseSelectors(ctx context.Context, r request) ([]selector, error) {
	texts := r.Form["match[]"]
	if len(texts) > maxSelectorCount {
		return nil, status.Errorf(status.InvalidArgument, "the request has %d selectors, expected at most %d", len(texts), maxSelectorCount)
	}
	if err := r.admitRegexes(texts...); err != nil {
		return nil, err
	}
	matcherSets, err := h.parser.ParseMetricSelectors(texts)
	if err != nil {
		return nil, convertParseError(err)
	} else if len(matcherSets) == 0 {
		matcherSets = [][]*labels.Matcher{nil}
	}
	selection, err := parseListingRange(ctx, r)
	if err != nil {
		return nil, err
	}
	selectors := make([]selector, len(matcherSets))
	for index, matchers := range matcherSets {
		selectors[index] = selector{request: r, matchers: matchers, selection: selection, isDistinct: true}
	}
	return selectors, nil
}

// forEachSeries calls visit at least once for each series of s, without the
// labels that come from omittedColumns.
func forEachSeries(ctx context.Context, s selector, omittedColumns segment.Columns, visit func(labels.Labels) error) error {
	s.omittedColumns = omittedColumns
	return s.scan(ctx, func(point *dataPoint) error {
		for index, sample := range point.samples {
			// Each partition delivers the source.
			if point.source.isBound(index, sample.component) {
				continue
			}
			point.source.bind(index, sample.component, nil)
			if set := point.buildLabels(sample.component); s.matchLabels(set) {
				if err := visit(set); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// forEachTarget calls visit at least once with the labels of each resource of s,
// which has matchers only on the metric name. They may include that name, and may lack all but label unless that is empty.
func forEachTarget(ctx context.Context, s selector, label string, visit func(labels.Labels) error) error {
	if len(s.matchers) > 0 {
		return forEachSeries(ctx, s, segment.ColumnAttributes, visit)
	}
	groups, err := s.request.ListGroups(ctx, s.selection, expression.Key{Name: expression.DerivedResource, Scope: expression.ScopeDerived})
	for index := 0; err == nil && index < len(groups); index++ {
		resource := []byte(groups[index].Values[0].Text)
		// These two labels need no translation of the other attributes.
		if identity := translateIdentity(resource); label == model.JobLabel && identity.job != "" {
			err = visit(labels.FromStrings(label, identity.job))
		} else if label == model.InstanceLabel && identity.instance != "" {
			err = visit(labels.FromStrings(label, identity.instance))
		} else {
			err = visit(translateResource(resource).labels)
		}
	}
	return err
}

// listing is a set of label names or values.
type listing struct {
	items  compat.StringSet
	budget *budget
	// label is the label whose values are listed, or empty for names.
	label string
}

func (l listing) addSeries(set labels.Labels) error {
	if l.label != "" {
		return l.addItem(set.Get(l.label))
	}
	return set.Validate(func(label labels.Label) error { return l.addItem(label.Name) })
}

func (l listing) addItem(text string) error {
	if _, isKnown := l.items[text]; isKnown || text == "" {
		return nil
	}
	// text is a substring of all the labels of a series.
	l.items.Add(strings.Clone(text))
	return l.budget.charge(memoEntryBytes + len(text))
}

// addSelector adds the items of the series of s. Series are combinations of
// resources and attribute lists, so where possible it lists those two apart.
func (l listing) addSelector(ctx context.Context, s selector) error {
	switch {
	case slices.ContainsFunc(s.matchers, func(matcher *labels.Matcher) bool { return matcher.Name != model.MetricNameLabel }):
		return forEachSeries(ctx, s, 0, l.addSeries)
	case l.label == model.MetricNameLabel:
		return forEachSeries(ctx, s, labelColumns, l.addSeries)
	}
	ofPoints, ofTargets := listing{compat.StringSet{}, l.budget, l.label}, listing{compat.StringSet{}, l.budget, l.label}
	ofLabel := s
	// A label with that prefix can come from a key with another label form.
	if l.label != "" && !strings.HasPrefix(l.label, renamedLabelPrefix) && utf8.ValidString(l.label) {
		ofLabel.readsOnlyKeys, ofLabel.keys = true, []expression.Key{compat.GetLabelKey(l.label)}
	}
	if err := forEachSeries(ctx, ofLabel, segment.ColumnResource, ofPoints.addSeries); err != nil {
		return err
	}
	if err := forEachTarget(ctx, s, l.label, ofTargets.addSeries); err != nil {
		return err
	}
	if l.label != "" && len(ofPoints.items) > 0 && len(ofTargets.items) > 0 {
		// One of the two values overrides the other in a series.
		return forEachSeries(ctx, s, 0, l.addSeries)
	}
	maps.Copy(l.items, ofPoints.items)
	maps.Copy(l.items, ofTargets.items)
	return nil
}

// serveListing returns as many of the sorted items as the parameter limit allows.
func serveListing[Item any](r request, items []Item, err error) (any, error) {
	limit, limitErr := r.GetCount("limit", len(items), math.MaxInt32)
	var warnings []string
	if limit < len(items) {
		warnings = []string{truncationWarning}
	}
	return compat.NewAnnotatedSuccess(items[:min(limit, len(items))], warnings, nil), cmp.Or(err, limitErr)
}

// handleLabels lists the values of the label in the path, or without one the label names.
func (h *handlers) handleLabels(ctx context.Context, r request) (any, error) {
	result := listing{compat.StringSet{}, &budget{admission: r.admission}, r.HTTP.PathValue("name")}
	selectors, err := h.parseSelectors(ctx, r)
	for index := 0; err == nil && index < len(selectors); index++ {
		err = result.addSelector(ctx, selectors[index])
	}
	return serveListing(r, result.items.ListSorted(), err)
}

func (h *handlers) handleSeries(ctx context.Context, r request) (any, error) {
	if len(r.Form["match[]"]) == 0 {
		return nil, status.Errorf(status.InvalidArgument, "the parameter match[] is required")
	}
	sets, isListed, loaded := []labels.Labels{}, map[string]bool{}, &budget{admission: r.admission}
	addSeries := func(set labels.Labels) error {
		key := string(set.Bytes(nil))
		if isListed[key] {
			return nil
		}
		sets, isListed[key] = append(sets, set), true
		return loaded.charge(seriesOverheadBytes + 2*len(key))
	}
	selectors, err := h.parseSelectors(ctx, r)
	for index := 0; err == nil && index < len(selectors); index++ {
		err = forEachSeries(ctx, selectors[index], 0, addSeries)
	}
	slices.SortFunc(sets, labels.Compare)
	return serveListing(r, sets, err)
}

func handleMetadata(ctx context.Context, r request) (any, error) {
	limit, limitErr := r.GetCount("limit", math.MaxInt32, math.MaxInt32)
	limitPerMetric, limitPerMetricErr := r.GetCount("limit_per_metric", math.MaxInt32, math.MaxInt32)
	selection, err := parseListingRange(ctx, r)
	if err := cmp.Or(limitErr, limitPerMetricErr, err); err != nil {
		return nil, err
	}
	name, metadataByName, loaded := r.Form.Get("metric"), map[string][]metadata{}, &budget{admission: r.admission}
	s := &selector{request: r, selection: selection, isDistinct: true}
	err = s.scanRows(ctx, familyColumns, false, func(row *record.Row) error {
		metric := translateMetric(row)
		if metric.name == "" || (name != "" && name != metric.name) || slices.Contains(metadataByName[metric.name], metric.metadata) {
			return nil
		}
		metadataByName[metric.name] = append(metadataByName[metric.name], metric.metadata)
		return loaded.charge(seriesOverheadBytes + len(metric.name) + len(metric.Help) + len(metric.Unit))
	})
	for index, name := range slices.Sorted(maps.Keys(metadataByName)) {
		if entries := metadataByName[name]; index < limit {
			metadataByName[name] = entries[:min(limitPerMetric, len(entries))]
		} else {
			delete(metadataByName, name)
		}
	}
	return compat.NewSuccess(metadataByName), err
}
