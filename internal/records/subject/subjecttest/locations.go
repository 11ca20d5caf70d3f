package subjecttest

import (
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	logspb "go.opentelemetry.io/proto/otlp/logs/v1"
	metricspb "go.opentelemetry.io/proto/otlp/metrics/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/torvik/tombline/internal/records/record"
)

// attributeLocation is an attribute list of a request.
type attributeLocation struct {
	name       string
	attributes *[]*commonpb.KeyValue
}

// textLocation is a string of a request.
type textLocation struct {
	name string
	text *string
}

// request is a request with one record, and every location in it that can hold a subject.
type request struct {
	signal  record.Signal
	message proto.Message
	// attributeLocations starts with the attributes of the record.
	attributeLocations []attributeLocation
	textLocations      []textLocation
	// log is the record of a logs request.
	log *logspb.LogRecord
	// traceID is that of a span. Each case has its own, so that no case is linked to another.
	traceID [16]byte
}

// requestTypes has one entry for each record message.
var requestTypes = []string{"span", "log", "gauge", "sum", "histogram", "exponential_histogram", "summary"}

func newRequest(requestType string, eventTime uint64) *request {
	entity := &commonpb.EntityRef{Type: "service", IdKeys: []string{"service.name"}, DescriptionKeys: []string{"service.name"}}
	resource := &resourcepb.Resource{Attributes: newAttributes("service.name", ServiceName), EntityRefs: []*commonpb.EntityRef{entity}}
	scope := &commonpb.InstrumentationScope{Name: "library"}
	r := &request{}
	var resourceSchemaURL, scopeSchemaURL *string
	switch requestType {
	case "span":
		scopeGroup := &tracepb.ScopeSpans{Scope: scope, Spans: []*tracepb.Span{r.newSpan(eventTime)}}
		group := &tracepb.ResourceSpans{Resource: resource, ScopeSpans: []*tracepb.ScopeSpans{scopeGroup}}
		r.signal, r.message = record.Traces, &tracepb.TracesData{ResourceSpans: []*tracepb.ResourceSpans{group}}
		resourceSchemaURL, scopeSchemaURL = &group.SchemaUrl, &scopeGroup.SchemaUrl
	case "log":
		scopeGroup := &logspb.ScopeLogs{Scope: scope, LogRecords: []*logspb.LogRecord{r.newLog(eventTime)}}
		group := &logspb.ResourceLogs{Resource: resource, ScopeLogs: []*logspb.ScopeLogs{scopeGroup}}
		r.signal, r.message = record.Logs, &logspb.LogsData{ResourceLogs: []*logspb.ResourceLogs{group}}
		resourceSchemaURL, scopeSchemaURL = &group.SchemaUrl, &scopeGroup.SchemaUrl
	default:
		scopeGroup := &metricspb.ScopeMetrics{Scope: scope, Metrics: []*metricspb.Metric{r.newMetric(requestType, eventTime)}}
		group := &metricspb.ResourceMetrics{Resource: resource, ScopeMetrics: []*metricspb.ScopeMetrics{scopeGroup}}
		r.signal, r.message = record.Metrics, &metricspb.MetricsData{ResourceMetrics: []*metricspb.ResourceMetrics{group}}
		resourceSchemaURL, scopeSchemaURL = &group.SchemaUrl, &scopeGroup.SchemaUrl
	}
	// The metric types differ only in their data points.
	if r.signal != record.Metrics || requestType == "gauge" {
		r.attributeLocations = append(r.attributeLocations, attributeLocation{"resource", &resource.Attributes}, attributeLocation{"scope", &scope.Attributes})
		r.textLocations = append(r.textLocations, []textLocation{
			{"scope_name", &scope.Name}, {"scope_version", &scope.Version},
			{"resource_schema_url", resourceSchemaURL}, {"scope_schema_url", scopeSchemaURL},
			{"entity_schema_url", &entity.SchemaUrl}, {"entity_type", &entity.Type},
			{"entity_id_key", &entity.IdKeys[0]}, {"entity_description_key", &entity.DescriptionKeys[0]},
		}...)
	}
	return r
}

func (r *request) newSpan(eventTime uint64) *tracepb.Span {
	r.traceID = [16]byte([]byte("subjecttest-case"))
	traceID, spanID := r.traceID[:], []byte("one-span")
	event, link := &tracepb.Span_Event{TimeUnixNano: eventTime, Name: "event"}, &tracepb.Span_Link{TraceId: traceID, SpanId: spanID}
	span := &tracepb.Span{
		TraceId: traceID, SpanId: spanID, Name: "operation", StartTimeUnixNano: eventTime, EndTimeUnixNano: eventTime + 1e6,
		Events: []*tracepb.Span_Event{{Name: "first"}, event}, Links: []*tracepb.Span_Link{link}, Status: &tracepb.Status{},
	}
	r.attributeLocations = []attributeLocation{{"attributes", &span.Attributes}, {"event", &event.Attributes}, {"link", &link.Attributes}}
	r.textLocations = []textLocation{
		{"name", &span.Name}, {"trace_state", &span.TraceState}, {"status_message", &span.Status.Message},
		{"event_name", &event.Name}, {"link_trace_state", &link.TraceState},
	}
	return span
}

func (r *request) newLog(eventTime uint64) *logspb.LogRecord {
	r.log = &logspb.LogRecord{TimeUnixNano: eventTime, SeverityNumber: logspb.SeverityNumber_SEVERITY_NUMBER_INFO}
	r.attributeLocations = []attributeLocation{{"attributes", &r.log.Attributes}}
	r.textLocations = []textLocation{{"event_name", &r.log.EventName}, {"severity_text", &r.log.SeverityText}}
	return r.log
}

func (r *request) newMetric(metricType string, eventTime uint64) *metricspb.Metric {
	metric := &metricspb.Metric{Name: "subjecttest." + metricType}
	exemplars := []*metricspb.Exemplar{{TimeUnixNano: eventTime}}
	number := &metricspb.NumberDataPoint{TimeUnixNano: eventTime, Exemplars: exemplars, Value: &metricspb.NumberDataPoint_AsInt{AsInt: 1}}
	attributes := &number.Attributes
	switch metricType {
	case "gauge":
		metric.Data = &metricspb.Metric_Gauge{Gauge: &metricspb.Gauge{DataPoints: []*metricspb.NumberDataPoint{number}}}
		r.textLocations = []textLocation{{"name", &metric.Name}, {"description", &metric.Description}, {"unit", &metric.Unit}}
	case "sum":
		metric.Data = &metricspb.Metric_Sum{Sum: &metricspb.Sum{DataPoints: []*metricspb.NumberDataPoint{number}}}
	case "histogram":
		point := &metricspb.HistogramDataPoint{TimeUnixNano: eventTime, Exemplars: exemplars}
		metric.Data = &metricspb.Metric_Histogram{Histogram: &metricspb.Histogram{DataPoints: []*metricspb.HistogramDataPoint{point}}}
		attributes = &point.Attributes
	case "exponential_histogram":
		point := &metricspb.ExponentialHistogramDataPoint{TimeUnixNano: eventTime, Exemplars: exemplars}
		metric.Data = &metricspb.Metric_ExponentialHistogram{
			ExponentialHistogram: &metricspb.ExponentialHistogram{DataPoints: []*metricspb.ExponentialHistogramDataPoint{point}},
		}
		attributes = &point.Attributes
	case "summary":
		point := &metricspb.SummaryDataPoint{TimeUnixNano: eventTime}
		metric.Data = &metricspb.Metric_Summary{Summary: &metricspb.Summary{DataPoints: []*metricspb.SummaryDataPoint{point}}}
		attributes = &point.Attributes
	}
	r.attributeLocations = []attributeLocation{{"attributes", attributes}, {"metadata", &metric.Metadata}}
	if metricType != "summary" {
		r.attributeLocations = append(r.attributeLocations, attributeLocation{"exemplar", &exemplars[0].FilteredAttributes})
	}
	return metric
}

// entries is a map value: keys and values in turn.
type entries []any

// newAttributes converts keys and values in turn.
func newAttributes(keysAndValues ...any) (attributes []*commonpb.KeyValue) {
	for index := 0; index < len(keysAndValues); index += 2 {
		attributes = append(attributes, &commonpb.KeyValue{Key: keysAndValues[index].(string), Value: newValue(keysAndValues[index+1])})
	}
	return attributes
}

func newValue(value any) *commonpb.AnyValue {
	converted := &commonpb.AnyValue{}
	switch value := value.(type) {
	case string:
		converted.Value = &commonpb.AnyValue_StringValue{StringValue: value}
	case []byte:
		converted.Value = &commonpb.AnyValue_BytesValue{BytesValue: value}
	case int64:
		converted.Value = &commonpb.AnyValue_IntValue{IntValue: value}
	case float64:
		converted.Value = &commonpb.AnyValue_DoubleValue{DoubleValue: value}
	case entries:
		converted.Value = &commonpb.AnyValue_KvlistValue{KvlistValue: &commonpb.KeyValueList{Values: newAttributes(value...)}}
	case []any:
		array := &commonpb.ArrayValue{}
		for _, element := range value {
			array.Values = append(array.Values, newValue(element))
		}
		converted.Value = &commonpb.AnyValue_ArrayValue{ArrayValue: array}
	}
	return converted
}
