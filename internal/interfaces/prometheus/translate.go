package prometheus

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

const targetInfo = "target_info"

// The resource attributes that make the labels job and instance.
const (
	keyServiceName      = "service.name"
	keyServiceNamespace = "service.namespace"
	keyServiceInstance  = "service.instance.id"
)

// The field numbers in the OTLP message Metric and in its data.
const (
	metricDescription, metricUnit = 2, 3
	dataIsMonotonic               = 3
)

// family describes the metric of a data point.
type family struct {
	// name is empty if the metric has no Prometheus name.
	name    string
	isDelta bool
	metadata
}

type metadata struct {
	Type model.MetricType `json:"type"`
	Help string           `json:"help"`
	Unit string           `json:"unit"`
}

// translateMetric reads the Name, Scope and Kind of row.
func translateMetric(row *record.Row) family {
	metric := wire.FindPayload(row.Scope, 2)
	data := wire.FindPayload(metric, int(row.Kind))
	isMonotonic, _ := wire.FindField(data, dataIsMonotonic)
	input := otlptranslator.Metric{Name: string(row.Name), Unit: string(wire.FindPayload(metric, metricUnit)), Type: otlptranslator.MetricTypeGauge}
	result := family{isDelta: row.IsDelta()}
	result.metadata = metadata{model.MetricTypeGauge, string(wire.FindPayload(metric, metricDescription)), new(otlptranslator.UnitNamer).Build(input.Unit)}
	switch row.Kind {
	case record.MetricSum:
		if input.Type = otlptranslator.MetricTypeNonMonotonicCounter; isMonotonic.Scalar != 0 {
			input.Type, result.Type = otlptranslator.MetricTypeMonotonicCounter, model.MetricTypeCounter
		}
	case record.MetricHistogram:
		input.Type, result.Type = otlptranslator.MetricTypeHistogram, model.MetricTypeHistogram
	case record.MetricExponentialHistogram:
		input.Type, result.Type = otlptranslator.MetricTypeExponentialHistogram, model.MetricTypeHistogram
	case record.MetricSummary:
		input.Type, result.Type = otlptranslator.MetricTypeSummary, model.MetricTypeSummary
	}
	if name, err := (&otlptranslator.MetricNamer{WithMetricSuffixes: true}).Build(input); err == nil {
		result.name = name
	}
	return result
}

// renamedLabelPrefix starts each label that is not the plain label form of its key.
const renamedLabelPrefix = "key"

func translateKey(key string) string {
	label := string(record.AppendLabelName(nil, []byte(key)))
	namer := otlptranslator.LabelNamer{UnderscoreLabelSanitization: true, PreserveMultipleUnderscores: true} //nolint:staticcheck // It is the default of Prometheus.
	if translated, err := namer.Build(label); err == nil {
		return translated
	}
	return renamedLabelPrefix + "_" + label
}

// collisionSeparator joins the values of the attributes that have the same label.
const collisionSeparator = ";"

// translateAttributes returns the label of each attribute of keyValueList. One with an empty value removes that of the resource.
func translateAttributes(keyValueList []byte) (translated []labels.Label) {
	type attribute struct{ label, key, value string }
	attributes := make([]attribute, 0, 16)
	record.ForEachAttribute(keyValueList, func(key []byte, value record.Value) bool {
		attributes = append(attributes, attribute{translateKey(string(key)), string(key), formatLabelValue(value)})
		return true
	})
	slices.SortStableFunc(attributes, func(first, second attribute) int {
		return cmp.Or(cmp.Compare(first.label, second.label), cmp.Compare(first.key, second.key))
	})
	var values []string
	for index, current := range attributes {
		if values = append(values, current.value); index+1 == len(attributes) || attributes[index+1].label != current.label {
			translated, values = append(translated, labels.Label{Name: current.label, Value: strings.Join(values, collisionSeparator)}), values[:0]
		}
	}
	return translated
}

func setLabels(builder *labels.Builder, added []labels.Label) {
	for _, label := range added {
		builder.Set(label.Name, label.Value)
	}
}

// target is a translated resource.
type target struct {
	labels        labels.Labels
	job, instance string
	// hasInfo is set if the resource has a target_info series.
	hasInfo bool
}

// translateIdentity sets only job and instance.
func translateIdentity(resource []byte) (result target) {
	attributes := record.ResourceAttributes(resource)
	if name, found := record.FindAttribute(attributes, keyServiceName); found {
		result.job = formatLabelValue(name)
		if namespace, found := record.FindAttribute(attributes, keyServiceNamespace); found {
			result.job = formatLabelValue(namespace) + "/" + result.job
		}
	}
	instance, _ := record.FindAttribute(attributes, keyServiceInstance)
	result.instance = formatLabelValue(instance)
	return result
}

func translateResource(resource []byte) target {
	result, attributes := translateIdentity(resource), record.ResourceAttributes(resource)
	builder := labels.NewBuilder(labels.EmptyLabels())
	setLabels(builder, translateAttributes(attributes))
	result.setIdentity(builder)
	result.labels = builder.Labels()
	if result.labels.Has(model.JobLabel) || result.labels.Has(model.InstanceLabel) {
		record.ForEachAttribute(attributes, func(key []byte, _ record.Value) bool {
			result.hasInfo = string(key) != keyServiceName && string(key) != keyServiceNamespace && string(key) != keyServiceInstance
			return !result.hasInfo
		})
	}
	return result
}

func (t target) setIdentity(builder *labels.Builder) {
	if t.job != "" {
		builder.Set(model.JobLabel, t.job)
	}
	if t.instance != "" {
		builder.Set(model.InstanceLabel, t.instance)
	}
}

// component is one of the series of a data point.
type component struct {
	suffix string
	// label is le, quantile or empty, and bound is its value.
	label string
	bound float64
}

func (c component) setLabels(builder *labels.Builder, familyName string) {
	if builder.Set(model.MetricNameLabel, familyName+c.suffix); c.label != "" {
		builder.Set(c.label, strconv.FormatFloat(c.bound, 'f', -1, 64))
	}
}
