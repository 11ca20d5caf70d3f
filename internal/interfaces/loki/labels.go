package loki

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/interfaces/compat"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/query"
	"github.com/torvik/tombline/internal/roles/query/expression"
	"github.com/torvik/tombline/internal/stores/tombstone"
)

// The labels that do not come from an attribute of the record.
const (
	labelService        = "service_name"
	labelLevel          = "detected_level"
	labelSeverityText   = "severity_text"
	labelTraceID        = "trace_id"
	labelSpanID         = "span_id"
	labelSeverityNumber = "severity_number"
)

// The labels of fields that yield to an attribute with the same label form, such as event.name.
const (
	labelEventName    = "event_name"
	labelScopeName    = "scope_name"
	labelScopeVersion = "scope_version"
)

// displacedSuffix renames a record attribute whose label has another source.
const displacedSuffix = "_extracted"

// attributesPath precedes the label of a record attribute in a FallbackPath.
const attributesPath = "attributes."

// digitPrefix precedes the label of an attribute whose key starts with a digit.
const digitPrefix = "key_"

// displacingLabels displace a record attribute whatever the resource holds. The IDs do so only if the record has their field.
var displacingLabels = []string{labelService, labelLevel, labelSeverityText, labelTraceID, labelSpanID}

// maxSelectorCount bounds the parameters match[] of one request.
const maxSelectorCount = 16

// getKey returns the key that holds the value of label.
func getKey(label string) expression.Key {
	switch label {
	case labelService:
		return expression.Key{Name: label, IsLabel: true, Scope: expression.ScopeResource}
	case labelLevel:
		return expression.Key{Name: expression.DerivedLevel, Scope: expression.ScopeDerived}
	case labelSeverityText:
		return expression.Key{Name: expression.DerivedSeverityText, Scope: expression.ScopeDerived}
	case labelTraceID, labelSpanID:
		return newFirstKey(getIDKey(label), getAttributeKey(label))
	case labelSeverityNumber:
		return newFirstKey(getAttributeKey(label), expression.Key{Name: label})
	}
	if name, hasPrefix := strings.CutPrefix(label, digitPrefix); hasPrefix && name != "" && isDigit(name[0]) {
		return newFirstKey(getAttributeKey(label), getAttributeKey(name))
	}
	return getAttributeKey(label)
}

// getIDKey returns the key of the field labelTraceID or labelSpanID, as its sender has set it.
func getIDKey(label string) expression.Key {
	return expression.Key{Name: label, IsLabel: label == labelTraceID}
}

func getBodyKey() expression.Key { return expression.Key{Name: "body"} }

// getMetadataKey returns the key whose value expression.DecodeLogMetadata takes.
func getMetadataKey() expression.Key {
	return expression.Key{Name: expression.DerivedLogMetadata, Scope: expression.ScopeDerived}
}

// formatLabel returns the label of the attribute key.
func formatLabel(key []byte) string {
	var name []byte
	if len(key) > 0 && isDigit(key[0]) {
		name = []byte(digitPrefix)
	}
	return string(record.AppendLabelName(name, key))
}

// getAttributeKey is getKey for a label that comes from an attribute.
func getAttributeKey(label string) expression.Key {
	key := compat.GetLabelKey(label)
	key.Scope = expression.ScopeLogLabel
	key.FallbackPath = map[string]string{labelEventName: "event_name", labelScopeName: "scope.name", labelScopeVersion: "scope.version"}[label]
	if displaced, hasSuffix := strings.CutSuffix(label, displacedSuffix); hasSuffix && displaced != "" {
		return getDisplacedKey(key, displaced)
	}
	return key
}

// getDisplacedKey extends key, whose label is displaced with displacedSuffix, to the
// record attribute displaced if that label has another source.
func getDisplacedKey(key expression.Key, displaced string) expression.Key {
	extended, resourceKey := key, compat.GetLabelKey(displaced)
	extended.FallbackPath, resourceKey.Scope = attributesPath+displaced, expression.ScopeResource
	// An empty resource attribute displaces too. Only it leaves the label empty beside the record attribute.
	labelKey := resourceKey
	labelKey.Scope = expression.ScopeLogLabel
	sources := []expression.Key{resourceKey, newEmptinessKey(labelKey)}
	if displaced == labelTraceID || displaced == labelSpanID {
		sources = slices.Insert(sources, 0, getIDKey(displaced))
	} else if slices.Contains(displacingLabels, displaced) {
		return extended
	}
	return newFirstKey(key, newLastKey(newFirstKey(sources...), extended))
}

// getStreamKey returns the key whose value getStreamLabels takes.
func getStreamKey() expression.Key {
	return expression.Key{Name: expression.DerivedResource, Scope: expression.ScopeDerived}
}

// newSelection returns the query for conditions in [start, end).
func newSelection(view *tombstone.View, conditions []condition, start, end int64) query.Query {
	// An EndTime of 0 would be unbounded.
	selection := query.Query{Signal: record.Logs, StartTime: uint64(max(start, 0)), EndTime: uint64(max(end, 1))}
	for _, c := range conditions {
		selection.Filters = append(selection.Filters, c.convertToFilter())
		if c.label != "" && c.operator == expression.Equal && !c.isNumber && c.function == "" && !c.stages.overwrites(c.label) {
			selection.Filters = compat.AppendSubjectFilter(selection.Filters, view, c.label, c.value)
		}
	}
	return selection
}

func (c condition) convertToFilter() expression.Filter {
	if len(c.alternatives) > 0 {
		alternatives := make([][]expression.Filter, len(c.alternatives))
		for index, alternative := range c.alternatives {
			for _, nested := range alternative {
				alternatives[index] = append(alternatives[index], nested.convertToFilter())
			}
		}
		return expression.Filter{Alternatives: alternatives}
	}
	filter := expression.Filter{Key: getBodyKey(), Operator: c.operator, Value: c.value, IsNumber: c.isNumber, CompareText: true}
	if c.isNumber && !c.isSample {
		filter.Key = c.stages.resolveComparedKey(c.label)
	} else if c.label != "" {
		filter.Key = c.stages.resolveKey(c.label)
	} else if len(c.terms) > 0 {
		filter.Key = newLastKey(c.stages.resolveTerms(c.terms)...)
	} else if formatted := c.stages.resolveLine(); formatted != nil {
		filter.Key = formatted[0]
	}
	switch {
	case c.isNumber:
		filter.Conversion = cmp.Or(c.function, expression.FunctionNumber)
	case c.function != "" && c.label == "":
		filter.Key = expression.NewComputedKey(c.function, c.argument, filter.Key)
	case c.function != "":
		// With both operators, ip needs the label and passes each line that has an error.
		if operand := filter.Key; c.value == "true" {
			filter.Key = expression.NewComputedKey(c.function, c.argument, operand)
		} else {
			filter.Key = newLastKey(operand, expression.NewComputedKey(c.function, c.argument, operand))
		}
		if c.stages.findErrorStage() >= 0 {
			return expression.Filter{Alternatives: [][]expression.Filter{{filter}, {newTextFilter(c.stages.resolveKey(labelError), expression.NotEqual, "")}}}
		}
	}
	return filter
}

// labelSet has no empty value.
type labelSet map[string]string

// format returns a text that identifies s.
func (s labelSet) format() string {
	var text []byte
	for _, name := range slices.Sorted(maps.Keys(s)) {
		text = strconv.AppendQuote(append(text, name...), strings.ToValidUTF8(s[name], "\uFFFD"))
	}
	return string(text)
}

func (s labelSet) removeEmpty() labelSet {
	maps.DeleteFunc(s, func(name, value string) bool { return name == "" || value == "" })
	return s
}

// convertAttributes keeps, as the engine does, the first attribute of each label form.
func convertAttributes(keyValueList []byte) labelSet {
	labels := labelSet{}
	record.ForEachAttribute(keyValueList, func(key []byte, value record.Value) bool {
		name := formatLabel(key)
		if _, isSet := labels[name]; !isSet {
			labels[name] = compat.FormatValue(value)
		}
		return true
	})
	return labels
}

func getStreamLabels(resource []byte) labelSet {
	return convertAttributes(record.ResourceAttributes(resource)).removeEmpty()
}

// getRecordLabels returns the structured metadata of row, which has level. resourceLabels is
// convertAttributes of its resource, and the result has none of those names.
func getRecordLabels(row *record.Row, level string, resourceLabels labelSet) labelSet {
	labels, scope := convertAttributes(row.Attributes), wire.FindPayload(row.Scope, 1)
	// An attribute whose label has another source gets displacedSuffix, unless that label is taken too.
	setLabel := func(name, value string) {
		if displaced := labels[name]; displaced != "" && resourceLabels[name+displacedSuffix] == "" {
			labels[name+displacedSuffix] = cmp.Or(labels[name+displacedSuffix], displaced)
		}
		labels[name] = value
	}
	for name, value := range resourceLabels {
		setLabel(name, value)
		labels[name] = ""
	}
	for name, value := range map[string][]byte{labelEventName: row.Name, labelScopeName: wire.FindPayload(scope, 1), labelScopeVersion: wire.FindPayload(scope, 2)} {
		if _, isAttribute := labels[name]; !isAttribute {
			labels[name] = string(value)
		}
	}
	setLabel(labelService, "")
	setLabel(labelLevel, level)
	setLabel(labelSeverityText, string(expression.GetSeverityText(row)))
	if id := expression.AppendSentTraceID(nil, row); len(id) > 0 {
		setLabel(labelTraceID, string(id))
	}
	if id := expression.AppendID(nil, row.SpanID[:]); len(id) > 0 {
		setLabel(labelSpanID, string(id))
	}
	return labels.removeEmpty()
}

// parseListing returns the query of a listing for selector, which may be empty.
func parseListing(ctx context.Context, r *compat.Request, selector string) (query.Query, error) {
	var parsed parsedQuery
	start, end, err := parseTimeRange(r, 0)
	if err == nil && selector != "" {
		parsed, err = parseQuery(selector)
	}
	if err != nil {
		return query.Query{}, err
	}
	if parsed.operators != "" {
		return query.Query{}, status.Errorf(status.InvalidArgument, "a listing takes a stream selector, not a metric query")
	}
	if start == end {
		// Clients truncate the time of a line, so an instant stands for its whole second.
		start -= start % int64(time.Second)
		end = start + int64(time.Second)
	}
	selection := newSelection(r.View, parsed.logs.conditions, start, end)
	if r.Form.Get("start") == "" && selection.StartTime == 0 {
		err = r.BoundListing(ctx, &selection)
	}
	if err == nil {
		err = adaptRequest(ctx, r, &selection)
	}
	return selection, err
}

func handleLabelNames(ctx context.Context, r *compat.Request) (any, error) {
	selection, err := parseListing(ctx, r, r.Form.Get("query"))
	if err != nil {
		return nil, err
	}
	keys, err := r.Engine.ListKeys(ctx, r.View, selection)
	if err != nil {
		return nil, err
	}
	// For the context of a line, Grafana lists the labels of one instant and filters by each
	// that the line has. Structured metadata would hide the other lines of its stream.
	names := compat.StringSet{}
	for _, key := range keys.ResourceKeys {
		names.Add(formatLabel([]byte(key)))
	}
	if start, end, _ := parseTimeRange(r, 0); start == end {
		return names.ListSorted(), nil
	}
	streamLabels, candidates := names.ListSorted(), compat.StringSet{}
	for _, name := range slices.Concat(displacingLabels, []string{labelEventName, labelScopeName, labelScopeVersion}) {
		candidates.Add(name)
	}
	for _, key := range keys.RecordKeys {
		name := formatLabel([]byte(key))
		if _, isStreamLabel := slices.BinarySearch(streamLabels, name); isStreamLabel || slices.Contains(displacingLabels, name) {
			candidates.Add(name + displacedSuffix)
		}
		names.Add(name)
	}
	err = addPresentLabels(ctx, r, selection, candidates.ListSorted(), names)
	return names.ListSorted(), err
}

// addPresentLabels adds to names each of candidates that a record of selection has.
func addPresentLabels(ctx context.Context, r *compat.Request, selection query.Query, candidates []string, names compat.StringSet) error {
	for chunk := range slices.Chunk(candidates, expression.MaxGroupKeyCount) {
		var keys []expression.Key
		for _, label := range chunk {
			keys = append(keys, expression.NewComputedKey(expression.FunctionPresence, "", getKey(label)))
		}
		groups, err := r.ListGroups(ctx, selection, keys...)
		if err != nil {
			return err
		}
		for _, group := range groups {
			for index, value := range group.Values {
				if value.Text != "" {
					names.Add(chunk[index])
				}
			}
		}
	}
	return nil
}

func handleLabelValues(ctx context.Context, r *compat.Request) (any, error) {
	selection, err := parseListing(ctx, r, r.Form.Get("query"))
	if err != nil {
		return nil, err
	}
	groups, err := r.ListGroups(ctx, selection, getKey(r.HTTP.PathValue("name")))
	values := compat.StringSet{}
	for _, group := range groups {
		values.Add(group.Values[0].Text)
	}
	return values.ListSorted(), err
}

func handleSeries(ctx context.Context, r *compat.Request) (any, error) {
	selectors := slices.Concat(r.Form["match[]"], r.Form["match"])
	if len(selectors) > maxSelectorCount {
		return nil, status.Errorf(status.InvalidArgument, "the request has %d selectors, expected at most %d", len(selectors), maxSelectorCount)
	} else if len(selectors) == 0 {
		selectors = []string{""}
	}
	streams := map[string]labelSet{}
	for _, selector := range selectors {
		selection, err := parseListing(ctx, r, selector)
		if err != nil {
			return nil, err
		}
		groups, err := r.ListGroups(ctx, selection, getStreamKey())
		if err != nil {
			return nil, err
		}
		for _, group := range groups {
			labels := getStreamLabels([]byte(group.Values[0].Text))
			streams[labels.format()] = labels
		}
		if len(streams) > expression.MaxGroupCount {
			return nil, status.Errorf(status.LimitExceeded, "the selectors match more than %d streams", expression.MaxGroupCount)
		}
	}
	return listByKey(streams), nil
}

// listByKey returns the values of items in the order of their keys. The result is never nil.
func listByKey[Item any](items map[string]Item) []Item {
	sorted := make([]Item, 0, len(items))
	for _, key := range slices.Sorted(maps.Keys(items)) {
		sorted = append(sorted, items[key])
	}
	return sorted
}
