package otlp

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

// AppendFlatJSON appends row as the flat JSON object that docs/reference/records.md describes.
func AppendFlatJSON(dst []byte, row *record.Row) []byte {
	dst = appendTime(append(dst, `{"time":`...), row.Time)
	if row.TraceID != [16]byte{} {
		dst = appendHex(appendName(dst, "trace_id"), row.TraceID[:])
	}
	if row.SpanID != [8]byte{} {
		dst = appendHex(appendName(dst, "span_id"), row.SpanID[:])
	}
	if row.GetParentSpanID() != [8]byte{} {
		dst = appendHex(appendName(dst, "parent_span_id"), row.ParentSpanID[:])
	}
	switch row.Signal {
	case record.Traces:
		dst = appendString(appendName(dst, "name"), row.Name)
		dst = appendEnum(dst, "kind", KindName(row.Kind))
		dst = appendEnum(dst, "status", StatusName(row.Status))
		dst = appendDouble(appendName(dst, "duration_ms"), float64(row.SpanDuration())/1e6)
	case record.Logs:
		dst = appendEnum(dst, "severity", SeverityName(row.Kind))
		dst = strconv.AppendInt(appendName(dst, "severity_number"), int64(row.Kind), 10)
		dst = AppendValueJSON(appendName(dst, "body"), record.ParseValue(row.Body))
		if len(row.Name) > 0 {
			dst = appendString(appendName(dst, "event_name"), row.Name)
		}
	case record.Metrics:
		dst = appendString(appendName(dst, "name"), row.Name)
		dst = appendEnum(dst, "type", MetricTypeName(row.Kind))
	}
	dst = AppendAttributesJSON(appendName(dst, "attributes"), row.Attributes)
	dst = AppendAttributesJSON(appendName(dst, "resource"), record.ResourceAttributes(row.Resource))
	return append(appendResourceDetails(appendScopeDetails(appendRowDetails(dst, row), row), row.Resource), '}')
}

// AppendDetailsJSON appends an object with the members of the flat record that
// come after "resource": the second time, Row.Rest, the metric and the scope. It takes the
// results of FormatScopeDetails and FormatResourceDetails, which many rows share.
func AppendDetailsJSON(dst []byte, row *record.Row, scopeDetails, resourceDetails string) []byte {
	dst = appendComma(appendRowDetails(append(dst, '{'), row))
	return append(append(append(dst, scopeDetails...), resourceDetails...), '}')
}

// FormatScopeDetails returns the details that derive from row.Scope, and for a data point from row.Kind.
func FormatScopeDetails(row *record.Row) string {
	return string(appendScopeDetails([]byte{'{'}, row)[1:])
}

// FormatResourceDetails returns the details that derive from resource, each after a comma.
func FormatResourceDetails(resource []byte) string {
	return string(appendResourceDetails([]byte{'}'}, resource)[1:])
}

func appendRowDetails(dst []byte, row *record.Row) []byte {
	if layout := findLayout(row.Signal, row.Kind); layout != nil {
		numbers := &layout.numbers
		if _, secondTime := getTimes(row); secondTime != 0 {
			dst = appendName(dst, flatStyle.getMemberName(layout.message.FindDescriptor(numbers[roleSecondTime])))
			dst = appendTime(dst, secondTime)
		}
		// Only a data point has members that are written even if they are absent.
		if len(row.Rest) == 0 && row.Signal != record.Metrics {
			return dst
		}
		if _, message := splitStatus(wire.FindPayload(row.Rest, numbers[roleStatus])); len(message) > 0 {
			dst = appendString(appendName(dst, "status_message"), message)
		}
		dst = flatStyle.appendMembers(dst, layout.message, row.Rest, 1<<numbers[roleStatus])
	}
	return dst
}

func appendScopeDetails(dst []byte, row *record.Row) []byte {
	scopeFields, metric := splitScope(row.Scope)
	if row.Signal == record.Metrics {
		dst = appendMetricMembers(dst, row.Kind, metric)
	}
	dst = flatStyle.appendMembers(append(appendName(dst, "scope"), '{'), wire.InstrumentationScope, wire.FindPayload(scopeFields, 1), 0)
	return append(appendSchemaURL(dst, "schema_url", scopeFields), '}')
}

func appendResourceDetails(dst, resourceFields []byte) []byte {
	dst = appendSchemaURL(dst, "resource_schema_url", resourceFields)
	const attributesNumber, droppedCountNumber = 1, 2
	resource := record.ResourceAttributes(resourceFields)
	if dropped, _ := wire.FindField(resource, droppedCountNumber); dropped.Scalar != 0 {
		dst = strconv.AppendUint(appendName(dst, "resource_dropped_attributes_count"), dropped.Scalar, 10)
	}
	return flatStyle.appendMembers(dst, wire.Resource, resource, 1<<attributesNumber|1<<droppedCountNumber)
}

func appendSchemaURL(dst []byte, name string, group []byte) []byte {
	if url := wire.FindPayload(group, schemaURLNumber); len(url) > 0 {
		return appendString(appendName(dst, name), url)
	}
	return dst
}

func appendMetricMembers(dst []byte, metricType int32, metric []byte) []byte {
	const temporalityNumber, isMonotonicNumber = 2, 3
	dst = flatStyle.appendMembers(dst, wire.Metric, metric, 1<<uint32(metricType))
	data := wire.FindPayload(metric, int(metricType))
	if metricType != record.MetricGauge && metricType != record.MetricSummary {
		temporality, _ := wire.FindField(data, temporalityNumber)
		dst = appendEnum(dst, "aggregation_temporality", formatEnum(temporalityNames, int32(temporality.Scalar)))
	}
	if metricType == record.MetricSum {
		isMonotonic, _ := wire.FindField(data, isMonotonicNumber)
		dst = strconv.AppendBool(appendName(dst, "is_monotonic"), isMonotonic.Scalar != 0)
	}
	return dst
}

func appendEnum(dst []byte, name, value string) []byte {
	return append(append(append(appendName(dst, name), '"'), value...), '"')
}

// AppendValueJSON appends value as plain JSON. Bytes are base64, NaN and the
// infinities are strings, and an empty value is null.
func AppendValueJSON(dst []byte, value record.Value) []byte {
	switch value.Kind {
	case record.StringValue:
		return appendString(dst, value.Bytes())
	case record.BytesValue:
		return appendBase64(dst, value.Bytes())
	case record.BoolValue:
		return strconv.AppendBool(dst, value.Bool())
	case record.IntValue:
		return strconv.AppendInt(dst, value.Int(), 10)
	case record.DoubleValue:
		return appendDouble(dst, value.Double())
	case record.MapValue:
		return AppendAttributesJSON(dst, value.Bytes())
	case record.ArrayValue:
		dst = append(dst, '[')
		value.ForEachElement(func(element record.Value) bool {
			dst = AppendValueJSON(appendComma(dst), element)
			return true
		})
		return append(dst, ']')
	}
	return append(dst, "null"...)
}

// AppendAttributesJSON appends keyValueList as a plain JSON object. A key that
// occurs more than once gets an array of its values.
func AppendAttributesJSON(dst, keyValueList []byte) []byte {
	return appendKeyValues(dst, keyValueList, 1)
}

// appendKeyValues is AppendAttributesJSON for the KeyValue messages in field number of data.
func appendKeyValues(dst, data []byte, number int) []byte {
	start, keys := len(dst), make([][]byte, 0, 32)
	dst = append(dst, '{')
	for field := range wire.Fields(data) {
		if field.Tag.Number() != number {
			continue
		}
		key, anyValue := record.SplitKeyValue(field.Payload)
		dst = appendComma(dst)
		keyStart := len(dst)
		dst = appendString(dst, key)
		quotedKey, value := dst[keyStart:], record.ParseValue(anyValue)
		// Starting over after a nested value would take time exponential in the depth.
		isNested := value.Kind == record.MapValue || value.Kind == record.ArrayValue
		// Few keys are compared in pairs.
		if isNested || len(keys) == cap(keys) || slices.ContainsFunc(keys, func(other []byte) bool { return bytes.Equal(quotedKey, other) }) {
			return appendGroupedKeyValues(dst[:start], data, number)
		}
		keys = append(keys, quotedKey)
		dst = AppendValueJSON(append(dst, ':'), value)
	}
	return append(dst, '}')
}

func appendGroupedKeyValues(dst, data []byte, number int) []byte {
	var quotedKeys []string
	valuesByKey := map[string][]record.Value{}
	for field := range wire.Fields(data) {
		if field.Tag.Number() == number {
			key, anyValue := record.SplitKeyValue(field.Payload)
			quotedKey := string(appendString(nil, key))
			if valuesByKey[quotedKey] == nil {
				quotedKeys = append(quotedKeys, quotedKey)
			}
			valuesByKey[quotedKey] = append(valuesByKey[quotedKey], record.ParseValue(anyValue))
		}
	}
	dst = append(dst, '{')
	for _, quotedKey := range quotedKeys {
		dst = append(append(appendComma(dst), quotedKey...), ':')
		values := valuesByKey[quotedKey]
		if len(values) == 1 {
			dst = AppendValueJSON(dst, values[0])
			continue
		}
		dst = append(dst, '[')
		for _, value := range values {
			dst = AppendValueJSON(appendComma(dst), value)
		}
		dst = append(dst, ']')
	}
	return append(dst, '}')
}
