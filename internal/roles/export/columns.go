package export

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/torvik/tombline/internal/records/otlp"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/roles/query/expression"
)

// rowGroupBytes is the memory at which a Parquet row group ends.
const rowGroupBytes = 24 << 20

// parquetRenderer fills the Parquet columns of one signal. The columns of other signals are nil.
type parquetRenderer struct {
	*parquetWriter
	signal record.Signal

	time, timeUnixNano, traceID, spanID, parentSpanID, serviceName, name, kind, status *column
	duration, severityNumber, body, value, attributes, resource, details               *column

	// resources and scopes number the distinct Row.Resource and Row.Scope of the row group.
	resources, scopes stringTable
	renderedResources []renderedResource
	scopeDetails      []string
	scratch           []byte
}

// renderedResource is what the columns derive from one Row.Resource.
type renderedResource struct {
	resourceIndex, serviceIndex int32
	details                     string
}

func newParquetRenderer(output io.Writer, signal record.Signal) *parquetRenderer {
	r := &parquetRenderer{parquetWriter: newParquetWriter(output), signal: signal}
	text, optionalText, double := parquet.String(), parquet.Optional(parquet.String()), parquet.Leaf(parquet.DoubleType)
	// Spark refuses a file that has a timestamp column in nanoseconds.
	r.time = r.addColumn("time", parquet.Timestamp(parquet.Microsecond), format.DeltaBinaryPacked)
	r.timeUnixNano = r.addColumn("time_unix_nano", parquet.Optional(parquet.Int(64)), format.DeltaBinaryPacked)
	if signal != record.Metrics {
		r.traceID = r.addColumn("trace_id", optionalText, format.Plain)
		r.spanID = r.addColumn("span_id", optionalText, format.Plain)
	}
	if signal == record.Traces {
		r.parentSpanID = r.addColumn("parent_span_id", optionalText, format.Plain)
	}
	r.serviceName = r.addColumn("service_name", optionalText, format.RLEDictionary)
	switch signal {
	case record.Traces:
		r.name = r.addColumn("name", text, format.RLEDictionary)
		r.kind = r.addColumn("kind", text, format.RLEDictionary)
		r.status = r.addColumn("status", text, format.RLEDictionary)
		r.duration = r.addColumn("duration_ms", double, format.Plain)
	case record.Logs:
		r.kind = r.addColumn("severity", text, format.RLEDictionary)
		r.severityNumber = r.addColumn("severity_number", parquet.Int(32), format.Plain)
		r.name = r.addColumn("event_name", optionalText, format.RLEDictionary)
		r.body = r.addColumn("body", text, format.Plain)
	case record.Metrics:
		r.name = r.addColumn("name", text, format.RLEDictionary)
		r.kind = r.addColumn("type", text, format.RLEDictionary)
		r.value = r.addColumn("value", parquet.Optional(double), format.Plain)
	}
	r.attributes = r.addColumn("attributes", parquet.JSON(), format.Plain)
	r.resource = r.addColumn("resource", parquet.JSON(), format.RLEDictionary)
	r.details = r.addColumn("details", parquet.JSON(), format.Plain)
	return r
}

func (r *parquetRenderer) writeRows(rows []record.Row) error {
	var resource renderedResource
	for index := range rows {
		row := &rows[index]
		if index == 0 || !record.EqualBytes(row.Resource, rows[index-1].Resource) {
			resource = r.renderResource(row.Resource)
		}
		r.time.integers = append(r.time.integers, int64(row.Time/1000))
		// An int64 of nanoseconds cannot hold a time after the year 2262, so the details have it.
		hasTime := r.timeUnixNano.addLevel(row.Time <= math.MaxInt64)
		if hasTime {
			r.timeUnixNano.integers = append(r.timeUnixNano.integers, int64(row.Time))
		}
		r.traceID.addID(row.TraceID[:])
		r.spanID.addID(row.SpanID[:])
		parentSpanID := row.GetParentSpanID()
		r.parentSpanID.addID(parentSpanID[:])
		r.serviceName.addIndex(resource.serviceIndex)
		r.name.addIndex(r.name.intern(repairUTF8(row.Name)))
		r.addSignalColumns(row)
		r.attributes.endText(otlp.AppendAttributesJSON(r.attributes.beginText(), row.Attributes))
		r.resource.addIndex(resource.resourceIndex)
		details := otlp.AppendDetailsJSON(r.details.beginText(), row, r.renderScope(row), resource.details)
		if !hasTime {
			details = appendTimeMember(details, row.Time)
		}
		r.details.endText(details)
	}
	// The details are about as large as what they derive from.
	if r.endRows(len(rows))+2*(len(r.resources.encoded)+len(r.scopes.encoded)) >= rowGroupBytes {
		r.endRowGroup()
		r.resources.reset()
		r.scopes.reset()
		r.renderedResources, r.scopeDetails = nil, nil
	}
	return r.err
}

// appendTimeMember adds time_unix_nano to the JSON object that ends buffer.
func appendTimeMember(buffer []byte, unixNanoseconds uint64) []byte {
	if buffer = buffer[:len(buffer)-1]; buffer[len(buffer)-1] != '{' {
		buffer = append(buffer, ',')
	}
	return fmt.Appendf(buffer, `"time_unix_nano":"%d"}`, unixNanoseconds)
}

func (r *parquetRenderer) addSignalColumns(row *record.Row) {
	switch r.signal {
	case record.Traces:
		r.addEnum(r.kind, otlp.KindName(row.Kind))
		r.addEnum(r.status, otlp.StatusName(row.Status))
		r.duration.addDouble(float64(row.SpanDuration()) / 1e6)
	case record.Logs:
		r.addEnum(r.kind, otlp.SeverityName(row.Kind))
		r.severityNumber.values = binary.LittleEndian.AppendUint32(r.severityNumber.values, uint32(row.Kind))
		r.scratch = expression.AppendText(r.scratch[:0], record.ParseValue(row.Body))
		r.body.endText(append(r.body.beginText(), repairUTF8(r.scratch)...))
	case record.Metrics:
		r.addEnum(r.kind, otlp.MetricTypeName(row.Kind))
		if value, found := findPointValue(row); r.value.addLevel(found) {
			r.value.addDouble(value)
		}
	}
}

func findPointValue(row *record.Row) (value float64, found bool) {
	const asDoubleNumber, asIntNumber = 4, 6
	if row.Kind != record.MetricGauge && row.Kind != record.MetricSum {
		return 0, false
	}
	if field, found := wire.FindField(row.Rest, asDoubleNumber); found {
		return math.Float64frombits(field.Scalar), true
	}
	field, found := wire.FindField(row.Rest, asIntNumber)
	return float64(int64(field.Scalar)), found
}

func (r *parquetRenderer) addEnum(c *column, name string) {
	r.scratch = append(r.scratch[:0], name...)
	c.addIndex(c.intern(r.scratch))
}

func (c *column) addDouble(value float64) {
	c.values = binary.LittleEndian.AppendUint64(c.values, math.Float64bits(value))
}

// addID does nothing if c is nil.
func (c *column) addID(id []byte) {
	if c != nil {
		c.endText(expression.AppendID(c.beginText(), id))
	}
}

func (r *parquetRenderer) renderResource(resource []byte) renderedResource {
	index := r.resources.intern(resource)
	if int(index) == len(r.renderedResources) {
		r.scratch = otlp.AppendAttributesJSON(r.scratch[:0], record.ResourceAttributes(resource))
		r.renderedResources = append(r.renderedResources, renderedResource{
			resourceIndex: r.resource.intern(r.scratch), serviceIndex: r.serviceName.intern(repairUTF8(record.ServiceName(resource))),
			details: otlp.FormatResourceDetails(resource),
		})
	}
	return r.renderedResources[index]
}

func (r *parquetRenderer) renderScope(row *record.Row) string {
	key := row.Scope
	if r.signal == record.Metrics {
		r.scratch = binary.LittleEndian.AppendUint32(append(r.scratch[:0], key...), uint32(row.Kind))
		key = r.scratch
	}
	index := r.scopes.intern(key)
	if int(index) == len(r.scopeDetails) {
		r.scopeDetails = append(r.scopeDetails, otlp.FormatScopeDetails(row))
	}
	return r.scopeDetails[index]
}

// repairUTF8 exists because readers of Parquet refuse a file with invalid UTF-8.
func repairUTF8(text []byte) []byte {
	if utf8.Valid(text) {
		return text
	}
	return bytes.ToValidUTF8(text, []byte(string(utf8.RuneError)))
}
