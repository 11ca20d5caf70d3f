package otlp

import (
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

// AppendRequest appends rows, all of signal, as a protobuf Export*ServiceRequest.
// It keeps their order; neighbors share an equal resource, scope and metric.
func AppendRequest(dst []byte, signal record.Signal, rows []record.Row) []byte {
	for len(rows) > 0 {
		count := countRun(rows, func(row *record.Row) bool { return record.EqualBytes(row.Resource, rows[0].Resource) })
		var group wire.OpenField
		dst, group = wire.BeginField(dst, resourceGroupsNumber, estimateBytes(count))
		dst = appendScopeGroups(append(dst, rows[0].Resource...), signal, rows[:count])
		dst, rows = wire.EndField(dst, group), rows[count:]
	}
	return dst
}

// estimateBytes guesses the size of rowCount records, so that their length seldom has to move.
func estimateBytes(rowCount int) int { return 200 * rowCount }

// countRun returns the number of leading rows that belong to the group of the first one.
func countRun(rows []record.Row, isInGroup func(*record.Row) bool) int {
	count := 1
	for count < len(rows) && isInGroup(&rows[count]) {
		count++
	}
	return count
}

func appendScopeGroups(dst []byte, signal record.Signal, rows []record.Row) []byte {
	for len(rows) > 0 {
		scope, _ := splitScope(rows[0].Scope)
		count := countRun(rows, func(row *record.Row) bool {
			rowScope, _ := splitScope(row.Scope)
			return record.EqualBytes(rowScope, scope)
		})
		var group wire.OpenField
		dst, group = wire.BeginField(dst, childrenNumber, estimateBytes(count))
		dst = append(dst, scope...)
		if signal == record.Metrics {
			dst = appendMetrics(dst, rows[:count])
		} else {
			dst = appendRecords(dst, childrenNumber, rows[:count])
		}
		dst, rows = wire.EndField(dst, group), rows[count:]
	}
	return dst
}

// splitScope divides Row.Scope into the fields of its scope group and the Metric that follows them.
func splitScope(scope []byte) (scopeFields, metric []byte) {
	for offset := 0; offset < len(scope); {
		tag, _, payload, size := wire.ReadField(scope[offset:])
		if size == 0 || tag.Number() == childrenNumber {
			return scope[:offset], payload
		}
		offset += size
	}
	return scope, nil
}

func appendMetrics(dst []byte, rows []record.Row) []byte {
	for len(rows) > 0 {
		first := &rows[0]
		count := countRun(rows, func(row *record.Row) bool {
			return row.Kind == first.Kind && record.EqualBytes(row.Name, first.Name) && record.EqualBytes(row.Scope, first.Scope)
		})
		_, metric := splitScope(first.Scope)
		var metricField, dataField wire.OpenField
		dst, metricField = wire.BeginField(dst, childrenNumber, estimateBytes(count))
		dst = appendNonEmpty(dst, metricNameNumber, first.Name)
		for field := range wire.Fields(metric) {
			if field.Tag.Number() != int(first.Kind) {
				dst = wire.AppendBytes(dst, field.Tag.Number(), field.Payload)
			}
		}
		dst, dataField = wire.BeginField(dst, int(first.Kind), estimateBytes(count))
		dst = appendRecords(append(dst, wire.FindPayload(metric, int(first.Kind))...), dataPointsNumber, rows[:count])
		dst, rows = wire.EndField(wire.EndField(dst, dataField), metricField), rows[count:]
	}
	return dst
}

func appendRecords(dst []byte, number int, rows []record.Row) []byte {
	for index := range rows {
		row := &rows[index]
		if layout := findLayout(row.Signal, row.Kind); layout != nil {
			var field wire.OpenField
			dst, field = wire.BeginField(dst, number, 64+len(row.Name)+len(row.Attributes)+len(row.Body)+len(row.Rest))
			dst = wire.EndField(appendRecord(dst, layout, row), field)
		}
	}
	return dst
}

// appendRecord appends the fields of a span, log record or data point: the inverse of splitRecord.
func appendRecord(dst []byte, layout *layout, row *record.Row) []byte {
	numbers := &layout.numbers
	if row.TraceID != [16]byte{} {
		dst = appendNonEmpty(dst, numbers[roleTraceID], row.TraceID[:])
	}
	if row.SpanID != [8]byte{} {
		dst = appendNonEmpty(dst, numbers[roleSpanID], row.SpanID[:])
	}
	if row.GetParentSpanID() != [8]byte{} {
		dst = appendNonEmpty(dst, numbers[roleParentSpanID], row.ParentSpanID[:])
	}
	dst = appendNonEmpty(dst, numbers[roleName], row.Name)
	dst = appendNonZero(dst, numbers[roleKind], wire.Varint, uint64(row.Kind))
	eventTime, secondTime := getTimes(row)
	dst = appendNonZero(dst, numbers[roleTime], wire.Fixed64, eventTime)
	dst = appendNonZero(dst, numbers[roleSecondTime], wire.Fixed64, secondTime)
	dst = appendNonEmpty(dst, numbers[roleBody], row.Body)
	for field := range wire.Fields(row.Attributes) {
		dst = wire.AppendBytes(dst, numbers[roleAttributes], field.Payload)
	}
	var statusFields []byte
	for rest := row.Rest; len(rest) > 0; {
		tag, _, payload, size := wire.ReadField(rest)
		if size == 0 {
			break
		}
		switch tag.Number() {
		case numbers[roleStatus]:
			statusFields = payload
		case numbers[roleTime], numbers[roleSecondTime]:
		default:
			dst = append(dst, rest[:size]...)
		}
		rest = rest[size:]
	}
	if numbers[roleStatus] != 0 && (row.Status != 0 || len(statusFields) > 0) {
		var field wire.OpenField
		dst, field = wire.BeginField(dst, numbers[roleStatus], len(statusFields))
		dst = appendNonZero(append(dst, statusFields...), statusCodeNumber, wire.Varint, uint64(row.Status))
		dst = wire.EndField(dst, field)
	}
	return dst
}

// appendNonEmpty appends a field unless payload is empty or number is 0, a role that the message lacks.
func appendNonEmpty(dst []byte, number int, payload []byte) []byte {
	if number == 0 || len(payload) == 0 {
		return dst
	}
	return wire.AppendBytes(dst, number, payload)
}

// appendNonZero is appendNonEmpty for a scalar.
func appendNonZero(dst []byte, number int, wireType wire.Type, value uint64) []byte {
	if number == 0 || value == 0 {
		return dst
	}
	return wire.AppendScalar(dst, number, wireType, value)
}
