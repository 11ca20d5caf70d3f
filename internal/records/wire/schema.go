package wire

import "strings"

// Kind is the type of an OTLP field.
type Kind uint8

// The kinds. KindUnknown marks a field number that a Message does not have.
const (
	KindUnknown Kind = iota
	KindString
	KindBytes
	KindTraceID
	KindSpanID
	KindMessage
	KindBool
	KindEnum
	KindUint32
	KindSint32
	KindInt64
	KindUint64
	KindFixed32
	KindFixed64
	KindSfixed64
	KindTime
	KindDouble
	// KindProfileIndex is a string table index of the profiles signal. It is
	// never stored, but it overrides the other members of its oneof.
	KindProfileIndex
)

// Type returns the wire type of one value of kind k.
func (k Kind) Type() Type {
	switch k {
	case KindString, KindBytes, KindTraceID, KindSpanID, KindMessage:
		return Bytes
	case KindFixed32:
		return Fixed32
	case KindFixed64, KindSfixed64, KindTime, KindDouble:
		return Fixed64
	}
	return Varint
}

// Label tells how several occurrences of a field combine.
type Label uint8

// The labels.
const (
	// Singular: the last scalar wins, and messages merge.
	Singular Label = iota
	// Optional is Singular where zero differs from absent.
	Optional
	// Oneof: the last of all Oneof fields of the message wins.
	Oneof
	// Repeated: occurrences concatenate.
	Repeated
	// Packed is Repeated for numbers, which may share one length-delimited field.
	Packed
)

// MaxFieldNumber is the highest field number in any Message.
const MaxFieldNumber = 16

// Descriptor describes one field.
type Descriptor struct {
	Number int
	// Name is in snake_case, and JSONName in lowerCamelCase.
	Name, JSONName string
	Kind           Kind
	Label          Label
	// Message is the type of a KindMessage field.
	Message *Message
	// Tag is the tag of the canonical encoding, in which Packed numbers are packed.
	Tag Tag
	// Conflicts is a bit set that two fields of a canonical message never have
	// in common. It is 0 for a Repeated field.
	Conflicts uint32
	// IsOptionalID is set for an ID that a record need not have.
	IsOptionalID bool
}

// AcceptsTag reports whether tag, which has the number of d, has a wire type that d can have.
func (d *Descriptor) AcceptsTag(tag Tag) bool { return tag == d.Tag || tag.Type() == d.Kind.Type() }

// Message describes one message type. It is immutable.
type Message struct {
	// Fields is in the order of declaration.
	Fields   []Descriptor
	byNumber [MaxFieldNumber + 1]*Descriptor
}

// FindDescriptor returns the descriptor of field number, or nil.
func (m *Message) FindDescriptor(number int) *Descriptor {
	if uint(number) > MaxFieldNumber {
		return nil
	}
	return m.byNumber[number]
}

func (m *Message) define(fields ...Descriptor) *Message {
	m.Fields = fields
	for index := range fields {
		field := &fields[index]
		words := strings.Split(field.Name, "_")
		field.JSONName = words[0]
		for _, word := range words[1:] {
			field.JSONName += strings.ToUpper(word[:1]) + word[1:]
		}
		field.Tag, field.Conflicts = MakeTag(field.Number, field.Kind.Type()), 1<<field.Number
		switch field.Label {
		case Oneof:
			field.Conflicts = 1
		case Repeated:
			field.Conflicts = 0
		case Packed:
			field.Tag = MakeTag(field.Number, Bytes)
		}
		m.byNumber[field.Number] = field
	}
	return m
}

func newMessage(fields ...Descriptor) *Message { return new(Message).define(fields...) }

func newScalar(number int, name string, kind Kind, label Label) Descriptor {
	return Descriptor{Number: number, Name: name, Kind: kind, Label: label}
}

func newOptionalID(number int, name string, kind Kind) Descriptor {
	return Descriptor{Number: number, Name: name, Kind: kind, IsOptionalID: true}
}

func newChild(number int, name string, message *Message, label Label) Descriptor {
	return Descriptor{Number: number, Name: name, Kind: KindMessage, Label: label, Message: message}
}

// The messages of opentelemetry/proto/common and resource.
var (
	AnyValue     = newAnyValue()
	ArrayValue   = AnyValue.FindDescriptor(5).Message
	KeyValueList = AnyValue.FindDescriptor(6).Message
	KeyValue     = KeyValueList.FindDescriptor(1).Message

	entityRef = newMessage(
		newScalar(1, "schema_url", KindString, Singular),
		newScalar(2, "type", KindString, Singular),
		newScalar(3, "id_keys", KindString, Repeated),
		newScalar(4, "description_keys", KindString, Repeated))
	Resource = newMessage(
		newChild(1, "attributes", KeyValue, Repeated),
		newScalar(2, "dropped_attributes_count", KindUint32, Singular),
		newChild(3, "entity_refs", entityRef, Repeated))
	InstrumentationScope = newMessage(
		newScalar(1, "name", KindString, Singular),
		newScalar(2, "version", KindString, Singular),
		newChild(3, "attributes", KeyValue, Repeated),
		newScalar(4, "dropped_attributes_count", KindUint32, Singular))
)

func newAnyValue() *Message {
	anyValue := new(Message)
	keyValue := newMessage(newScalar(1, "key", KindString, Singular), newChild(2, "value", anyValue, Singular))
	arrayValue := newMessage(newChild(1, "values", anyValue, Repeated))
	keyValueList := newMessage(newChild(1, "values", keyValue, Repeated))
	return anyValue.define(
		newScalar(1, "string_value", KindString, Oneof),
		newScalar(2, "bool_value", KindBool, Oneof),
		newScalar(3, "int_value", KindInt64, Oneof),
		newScalar(4, "double_value", KindDouble, Oneof),
		newChild(5, "array_value", arrayValue, Oneof),
		newChild(6, "kvlist_value", keyValueList, Oneof),
		newScalar(7, "bytes_value", KindBytes, Oneof),
		newScalar(8, "string_value_strindex", KindProfileIndex, Oneof))
}

// The messages of opentelemetry/proto/trace and logs.
var (
	Event = newMessage(
		newScalar(1, "time_unix_nano", KindTime, Singular),
		newScalar(2, "name", KindString, Singular),
		newChild(3, "attributes", KeyValue, Repeated),
		newScalar(4, "dropped_attributes_count", KindUint32, Singular))
	Link = newMessage(
		newScalar(1, "trace_id", KindTraceID, Singular),
		newScalar(2, "span_id", KindSpanID, Singular),
		newScalar(3, "trace_state", KindString, Singular),
		newChild(4, "attributes", KeyValue, Repeated),
		newScalar(5, "dropped_attributes_count", KindUint32, Singular),
		newScalar(6, "flags", KindFixed32, Singular))
	Status = newMessage(
		newScalar(2, "message", KindString, Singular),
		newScalar(3, "code", KindEnum, Singular))
	Span = newMessage(
		newScalar(1, "trace_id", KindTraceID, Singular),
		newScalar(2, "span_id", KindSpanID, Singular),
		newScalar(3, "trace_state", KindString, Singular),
		newScalar(4, "parent_span_id", KindSpanID, Singular),
		newScalar(16, "flags", KindFixed32, Singular),
		newScalar(5, "name", KindString, Singular),
		newScalar(6, "kind", KindEnum, Singular),
		newScalar(7, "start_time_unix_nano", KindTime, Singular),
		newScalar(8, "end_time_unix_nano", KindTime, Singular),
		newChild(9, "attributes", KeyValue, Repeated),
		newScalar(10, "dropped_attributes_count", KindUint32, Singular),
		newChild(11, "events", Event, Repeated),
		newScalar(12, "dropped_events_count", KindUint32, Singular),
		newChild(13, "links", Link, Repeated),
		newScalar(14, "dropped_links_count", KindUint32, Singular),
		newChild(15, "status", Status, Singular))
	LogRecord = newMessage(
		newScalar(1, "time_unix_nano", KindTime, Singular),
		newScalar(11, "observed_time_unix_nano", KindTime, Singular),
		newScalar(2, "severity_number", KindEnum, Singular),
		newScalar(3, "severity_text", KindString, Singular),
		newChild(5, "body", AnyValue, Singular),
		newChild(6, "attributes", KeyValue, Repeated),
		newScalar(7, "dropped_attributes_count", KindUint32, Singular),
		newScalar(8, "flags", KindFixed32, Singular),
		newOptionalID(9, "trace_id", KindTraceID),
		newOptionalID(10, "span_id", KindSpanID),
		newScalar(12, "event_name", KindString, Singular))
)

// The messages of opentelemetry/proto/metrics.
var (
	Exemplar = newMessage(
		newChild(7, "filtered_attributes", KeyValue, Repeated),
		newScalar(2, "time_unix_nano", KindTime, Singular),
		newScalar(3, "as_double", KindDouble, Oneof),
		newScalar(6, "as_int", KindSfixed64, Oneof),
		newOptionalID(4, "span_id", KindSpanID),
		newOptionalID(5, "trace_id", KindTraceID))
	numberPoint = newPoint(7,
		newScalar(4, "as_double", KindDouble, Oneof),
		newScalar(6, "as_int", KindSfixed64, Oneof),
		newChild(5, "exemplars", Exemplar, Repeated),
		newScalar(8, "flags", KindUint32, Singular))
	histogramPoint = newPoint(9,
		newScalar(4, "count", KindFixed64, Singular),
		newScalar(5, "sum", KindDouble, Optional),
		newScalar(6, "bucket_counts", KindFixed64, Packed),
		newScalar(7, "explicit_bounds", KindDouble, Packed),
		newChild(8, "exemplars", Exemplar, Repeated),
		newScalar(10, "flags", KindUint32, Singular),
		newScalar(11, "min", KindDouble, Optional),
		newScalar(12, "max", KindDouble, Optional))
	buckets = newMessage(
		newScalar(1, "offset", KindSint32, Singular),
		newScalar(2, "bucket_counts", KindUint64, Packed))
	exponentialHistogramPoint = newPoint(1,
		newScalar(4, "count", KindFixed64, Singular),
		newScalar(5, "sum", KindDouble, Optional),
		newScalar(6, "scale", KindSint32, Singular),
		newScalar(7, "zero_count", KindFixed64, Singular),
		newChild(8, "positive", buckets, Singular),
		newChild(9, "negative", buckets, Singular),
		newScalar(10, "flags", KindUint32, Singular),
		newChild(11, "exemplars", Exemplar, Repeated),
		newScalar(12, "min", KindDouble, Optional),
		newScalar(13, "max", KindDouble, Optional),
		newScalar(14, "zero_threshold", KindDouble, Singular))
	valueAtQuantile = newMessage(
		newScalar(1, "quantile", KindDouble, Singular),
		newScalar(2, "value", KindDouble, Singular))
	summaryPoint = newPoint(7,
		newScalar(4, "count", KindFixed64, Singular),
		newScalar(5, "sum", KindDouble, Singular),
		newChild(6, "quantile_values", valueAtQuantile, Repeated),
		newScalar(8, "flags", KindUint32, Singular))

	temporality = newScalar(2, "aggregation_temporality", KindEnum, Singular)

	Metric = newMessage(
		newScalar(1, "name", KindString, Singular),
		newScalar(2, "description", KindString, Singular),
		newScalar(3, "unit", KindString, Singular),
		newChild(5, "gauge", newMetricData(numberPoint), Oneof),
		newChild(7, "sum", newMetricData(numberPoint, temporality, newScalar(3, "is_monotonic", KindBool, Singular)), Oneof),
		newChild(9, "histogram", newMetricData(histogramPoint, temporality), Oneof),
		newChild(10, "exponential_histogram", newMetricData(exponentialHistogramPoint, temporality), Oneof),
		newChild(11, "summary", newMetricData(summaryPoint), Oneof),
		newChild(12, "metadata", KeyValue, Repeated))
)

// newPoint returns a data point message. Its first field is its attributes.
func newPoint(attributesNumber int, fields ...Descriptor) *Message {
	return newMessage(append([]Descriptor{
		newChild(attributesNumber, "attributes", KeyValue, Repeated),
		newScalar(2, "start_time_unix_nano", KindTime, Singular),
		newScalar(3, "time_unix_nano", KindTime, Singular),
	}, fields...)...)
}

func newMetricData(point *Message, fields ...Descriptor) *Message {
	return newMessage(append([]Descriptor{newChild(1, "data_points", point, Repeated)}, fields...)...)
}

// FindPointMessage returns the data point message of the Metric field
// metricType, or nil if that field holds no data points.
func FindPointMessage(metricType int32) *Message {
	if descriptor := Metric.FindDescriptor(int(metricType)); descriptor != nil && descriptor.Label == Oneof {
		return descriptor.Message.Fields[0].Message
	}
	return nil
}

// Envelope describes the messages around the records of one signal.
type Envelope struct {
	// Request is an Export*ServiceRequest, ResourceGroup its element (such as
	// ResourceSpans), and ScopeGroup the element of that (such as ScopeSpans).
	Request, ResourceGroup, ScopeGroup *Message
}

// The envelopes of the three signals.
var (
	TracesEnvelope  = newEnvelope("spans", "spans", Span)
	LogsEnvelope    = newEnvelope("logs", "log_records", LogRecord)
	MetricsEnvelope = newEnvelope("metrics", "metrics", Metric)
)

func newEnvelope(suffix, recordsName string, record *Message) *Envelope {
	schemaURL := newScalar(3, "schema_url", KindString, Singular)
	scopeGroup := newMessage(newChild(1, "scope", InstrumentationScope, Singular), newChild(2, recordsName, record, Repeated), schemaURL)
	resourceGroup := newMessage(newChild(1, "resource", Resource, Singular), newChild(2, "scope_"+suffix, scopeGroup, Repeated), schemaURL)
	return &Envelope{newMessage(newChild(1, "resource_"+suffix, resourceGroup, Repeated)), resourceGroup, scopeGroup}
}
