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

// The JSON model of the classic API. Times and durations are in microseconds.
type (
	process struct {
		ServiceName string `json:"serviceName"`
		Tags        []tag  `json:"tags"`
	}
	span struct {
		TraceID       string      `json:"traceID"`
		SpanID        string      `json:"spanID"`
		OperationName string      `json:"operationName"`
		References    []reference `json:"references"`
		StartTime     uint64      `json:"startTime"`
		Duration      uint64      `json:"duration"`
		Tags          []tag       `json:"tags"`
		Logs          []spanLog   `json:"logs"`
		ProcessID     string      `json:"processID"`
	}
	reference struct {
		RefType string `json:"refType"`
		TraceID string `json:"traceID"`
		SpanID  string `json:"spanID"`
	}
	spanLog struct {
		Timestamp uint64 `json:"timestamp"`
		Fields    []tag  `json:"fields"`
	}
	tag struct {
		Key   string `json:"key"`
		Type  string `json:"type"`
		Value any    `json:"value"`
	}
)

// convertTraces returns an encoder that converts one span at a time.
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
		s.AddValue(convertSpan(row, traceID, processID))
	})
	s.AddText(`,"processes":{`)
	for index, resource := range resources {
		if index > 0 {
			s.AddText(",")
		}
		s.AddText(`"` + processIDs[string(resource)] + `":`)
		s.AddValue(convertResource(resource))
	}
	s.AddText("}}")
}

func convertResource(resource []byte) process {
	converted := process{ServiceName: getServiceName(resource), Tags: []tag{}}
	record.ForEachAttribute(record.ResourceAttributes(resource), func(key []byte, value record.Value) bool {
		if string(key) != "service.name" {
			converted.Tags = append(converted.Tags, convertAttribute(key, value))
		}
		return true
	})
	return converted
}

func convertSpan(row *record.Row, traceID, processID string) span {
	converted := span{
		TraceID: traceID, SpanID: hex.EncodeToString(row.SpanID[:]), OperationName: string(row.Name), ProcessID: processID,
		StartTime: row.Time / 1000, Duration: row.SpanDuration() / 1000, References: []reference{}, Tags: []tag{}, Logs: []spanLog{},
	}
	addText := func(key, value string) {
		if value != "" {
			converted.Tags = append(converted.Tags, tag{key, "string", value})
		}
	}
	if row.ParentSpanID != [8]byte{} {
		converted.References = append(converted.References, reference{"CHILD_OF", traceID, hex.EncodeToString(row.ParentSpanID[:])})
	}
	record.ForEachAttribute(row.Attributes, func(key []byte, value record.Value) bool {
		converted.Tags = append(converted.Tags, convertAttribute(key, value))
		return true
	})
	scope := wire.FindPayload(row.Scope, 1)
	addText(tagScopeName, string(wire.FindPayload(scope, scopeName)))
	addText(tagScopeVersion, string(wire.FindPayload(scope, scopeVersion)))
	if row.Kind != 0 {
		addText(tagSpanKind, otlp.KindName(row.Kind))
	}
	if row.Status != 0 {
		addText(tagStatusCode, strings.ToUpper(otlp.StatusName(row.Status)))
	}
	if otlp.StatusName(row.Status) == "error" {
		converted.Tags = append(converted.Tags, tag{tagError, "bool", true})
	}
	for field := range wire.Fields(row.Rest) {
		switch field.Tag.Number() {
		case spanTraceState:
			addText(tagTraceState, string(field.Payload))
		case spanStatus:
			addText(tagStatusMessage, string(wire.FindPayload(field.Payload, statusMessage)))
		case spanEvents:
			converted.Logs = append(converted.Logs, convertEvent(field.Payload))
		case spanLinks:
			link := reference{
				"FOLLOWS_FROM", string(expression.AppendID(nil, wire.FindPayload(field.Payload, linkTraceID))),
				string(expression.AppendID(nil, wire.FindPayload(field.Payload, linkSpanID))),
			}
			if link.TraceID != "" && link.SpanID != "" {
				converted.References = append(converted.References, link)
			}
		}
	}
	return converted
}

func convertEvent(event []byte) spanLog {
	converted := spanLog{Fields: []tag{{tagEvent, "string", string(wire.FindPayload(event, eventName))}}}
	for field := range wire.Fields(event) {
		switch field.Tag.Number() {
		case eventTime:
			converted.Timestamp = field.Scalar / 1000
		case eventAttributes:
			key, anyValue := record.SplitKeyValue(field.Payload)
			converted.Fields = append(converted.Fields, convertAttribute(key, record.ParseValue(anyValue)))
		}
	}
	return converted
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
