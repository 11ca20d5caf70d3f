package jaeger

import (
	"encoding/hex"
	"math"
	"strconv"
	"strings"

	"github.com/torvik/tombline/internal/base/api"
	"github.com/torvik/tombline/internal/interfaces/compat"
	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/query/expression"
)

// The tags that stand for fields of a span and that a search understands.
const (
	tagError         = "error"
	tagEvent         = "event"
	tagStatusMessage = "otel.status_description"
	tagTraceState    = "w3c.tracestate"
	tagScopeVersion  = "otel.scope.version"
	tagScopeName     = "otel.scope.name"
	tagStatusCode    = "otel.status_code"
	tagSpanKind      = "span.kind"
)

// pathsByTag maps the tags that yield to an attribute with the same key to their paths in the flat record.
var pathsByTag = map[string]string{
	tagEvent: "events.name", tagStatusMessage: "status_message", tagTraceState: "trace_state", tagScopeName: "scope.name", tagScopeVersion: "scope.version",
}

// The field numbers in the OTLP messages Span, Event, Link, Status and InstrumentationScope.
const (
	spanTraceState, spanEvents, spanLinks, spanStatus = 3, 11, 13, 15
	eventTime, eventName, eventAttributes             = 1, 2, 3
	linkTraceID, linkSpanID                           = 1, 2
	statusMessage                                     = 2
	scopeName, scopeVersion                           = 1, 2
)

// maxWholeTagBytes is the longest text of a tag that is encoded in one piece.
const maxWholeTagBytes = 64 << 10

// tag is a key and a value in the JSON model of the classic API.
type tag struct {
	Key   string `json:"key"`
	Type  string `json:"type"`
	Value any    `json:"value"`
}

// convertTraces returns an encoder that converts one tag, log or reference at a time. The JSON of a span can have 35 times its size.
func convertTraces(traces [][]record.Row, err error) (any, error) {
	return compat.Encoder(func(s *api.JSONStream) {
		api.AddJSONArray(s, traces, func(rows *[]record.Row) { addTrace(s, *rows) })
	}), err
}

// addTrace adds the spans of one trace, of which there is at least one.
func addTrace(s *api.JSONStream, rows []record.Row) {
	traceID, processIDs := hex.EncodeToString(rows[0].TraceID[:]), map[string]string{}
	var resources [][]byte
	var processID string
	var previousResource []byte
	s.AddText(`{"traceID":"` + traceID + `","spans":`)
	api.AddJSONArray(s, rows, func(row *record.Row) {
		if !record.EqualBytes(row.Resource, previousResource) {
			processID, previousResource = processIDs[string(row.Resource)], row.Resource
		}
		if processID == "" {
			processID = "p" + strconv.Itoa(len(processIDs)+1)
			processIDs[string(row.Resource)], resources = processID, append(resources, row.Resource)
		}
		addSpan(s, row, traceID, processID)
	})
	s.AddText(`,"processes":{`)
	for index, resource := range resources {
		if index > 0 {
			s.AddText(",")
		}
		s.AddText(`"` + processIDs[string(resource)] + `":`)
		addProcess(s, resource)
	}
	s.AddText("}}")
}

// jsonList adds the elements of an array, whose brackets its creator adds.
type jsonList struct {
	*api.JSONStream
	hasElements bool
}

// beginElement precedes each element.
func (l *jsonList) beginElement() {
	if l.hasElements {
		l.AddText(",")
	}
	l.hasElements = true
}

func (l *jsonList) addTag(added tag) {
	l.beginElement()
	text, isText := added.Value.(string)
	if len(added.Key)+len(text) <= maxWholeTagBytes {
		l.AddValue(added)
		return
	}
	l.AddText(`{"key":`)
	l.AddString(added.Key)
	l.AddText(`,"type":"` + added.Type + `","value":`)
	if isText {
		l.AddString(text)
	} else {
		l.AddValue(added.Value)
	}
	l.AddText("}")
}

// addTextTag omits an empty value.
func (l *jsonList) addTextTag(key, value string) {
	if value != "" {
		l.addTag(tag{key, "string", value})
	}
}

// addReference omits one without both IDs, which are hexadecimal.
func (l *jsonList) addReference(referenceType, traceID, spanID string) {
	if traceID != "" && spanID != "" {
		l.beginElement()
		l.AddText(`{"refType":"` + referenceType + `","traceID":"` + traceID + `","spanID":"` + spanID + `"}`)
	}
}

func addProcess(s *api.JSONStream, resource []byte) {
	s.AddText(`{"serviceName":`)
	s.AddString(getServiceName(resource))
	s.AddText(`,"tags":[`)
	tags := jsonList{JSONStream: s}
	record.ForEachAttribute(record.ResourceAttributes(resource), func(key []byte, value record.Value) bool {
		if string(key) != "service.name" {
			tags.addTag(convertAttribute(key, value))
		}
		return true
	})
	s.AddText("]}")
}

// addSpan adds times and durations in microseconds.
func addSpan(s *api.JSONStream, row *record.Row, traceID, processID string) {
	s.AddText(`{"traceID":"` + traceID + `","spanID":"` + hex.EncodeToString(row.SpanID[:]) + `","operationName":`)
	s.AddString(string(row.Name))
	s.AddText(`,"references":[`)
	addReferences(s, row, traceID)
	s.AddText(`],"startTime":` + strconv.FormatUint(row.Time/1000, 10) + `,"duration":` + strconv.FormatUint(row.SpanDuration()/1000, 10) + `,"tags":[`)
	addSpanTags(s, row)
	s.AddText(`],"logs":[`)
	logs := jsonList{JSONStream: s}
	for field := range wire.Fields(row.Rest) {
		if field.Tag.Number() == spanEvents && !s.HasFailed() {
			logs.beginElement()
			addEvent(s, field.Payload)
		}
	}
	s.AddText(`],"processID":"` + processID + `"}`)
}

func addReferences(s *api.JSONStream, row *record.Row, traceID string) {
	references := jsonList{JSONStream: s}
	if row.ParentSpanID != [8]byte{} {
		references.addReference("CHILD_OF", traceID, hex.EncodeToString(row.ParentSpanID[:]))
	}
	for field := range wire.Fields(row.Rest) {
		if field.Tag.Number() == spanLinks {
			formatID := func(number int) string {
				return string(expression.AppendID(nil, wire.FindPayload(field.Payload, number)))
			}
			references.addReference("FOLLOWS_FROM", formatID(linkTraceID), formatID(linkSpanID))
		}
	}
}

func addSpanTags(s *api.JSONStream, row *record.Row) {
	tags := jsonList{JSONStream: s}
	record.ForEachAttribute(row.Attributes, func(key []byte, value record.Value) bool {
		tags.addTag(convertAttribute(key, value))
		return true
	})
	scope := wire.FindPayload(row.Scope, 1)
	tags.addTextTag(tagScopeName, string(wire.FindPayload(scope, scopeName)))
	tags.addTextTag(tagScopeVersion, string(wire.FindPayload(scope, scopeVersion)))
	if row.Kind != 0 {
		tags.addTextTag(tagSpanKind, otlp.KindName(row.Kind))
	}
	if row.Status != 0 {
		tags.addTextTag(tagStatusCode, strings.ToUpper(otlp.StatusName(row.Status)))
	}
	if otlp.StatusName(row.Status) == "error" {
		tags.addTag(tag{tagError, "bool", true})
	}
	for field := range wire.Fields(row.Rest) {
		switch field.Tag.Number() {
		case spanTraceState:
			tags.addTextTag(tagTraceState, string(field.Payload))
		case spanStatus:
			tags.addTextTag(tagStatusMessage, string(wire.FindPayload(field.Payload, statusMessage)))
		}
	}
}

func addEvent(s *api.JSONStream, event []byte) {
	var nanoseconds uint64
	for field := range wire.Fields(event) {
		if field.Tag.Number() == eventTime {
			nanoseconds = field.Scalar
		}
	}
	s.AddText(`{"timestamp":` + strconv.FormatUint(nanoseconds/1000, 10) + `,"fields":[`)
	fields := jsonList{JSONStream: s}
	fields.addTag(tag{tagEvent, "string", string(wire.FindPayload(event, eventName))})
	for field := range wire.Fields(event) {
		if field.Tag.Number() == eventAttributes {
			key, anyValue := record.SplitKeyValue(field.Payload)
			fields.addTag(convertAttribute(key, record.ParseValue(anyValue)))
		}
	}
	s.AddText("]}")
}

// convertAttribute writes as text each number that a JavaScript client could not read exactly.
func convertAttribute(key []byte, value record.Value) tag {
	switch {
	case value.Kind == record.BoolValue:
		return tag{string(key), "bool", value.Bool()}
	case value.Kind == record.IntValue && value.Int() > -1<<53 && value.Int() < 1<<53:
		return tag{string(key), "int64", value.Int()}
	case value.Kind == record.IntValue:
		return tag{string(key), "int64", compat.FormatValue(value)}
	case value.Kind == record.DoubleValue && !math.IsNaN(value.Double()) && !math.IsInf(value.Double(), 0):
		return tag{string(key), "float64", value.Double()}
	case value.Kind == record.BytesValue:
		return tag{string(key), "binary", compat.FormatValue(value)}
	}
	return tag{string(key), "string", compat.FormatValue(value)}
}
