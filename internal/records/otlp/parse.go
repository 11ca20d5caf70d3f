// Package otlp converts between OTLP, in protobuf and JSON, and record.Row.
//
// Parse keeps only the fields that package wire describes, so a row holds no
// byte that the subject matcher does not inspect. Time and memory are linear in
// the size of the input. No error or rejection cause quotes the input.
package otlp

import (
	"errors"
	"slices"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
)

// Field numbers that the envelopes of the three signals share.
const (
	resourceGroupsNumber = 1
	// childrenNumber holds the scope groups of a resource group, and the records or metrics of a scope group.
	childrenNumber = 2
	// retiredChildrenNumber held the scope groups before OTLP 0.19.
	retiredChildrenNumber = 1000
	schemaURLNumber       = 3
	metricNameNumber      = 1
	dataPointsNumber      = 1
)

// defectNumber is the varint field by which ConvertJSON marks a message that it could not convert.
// Its value is the number of the malformed field, envelopeDefect or 0. Protobuf reserves 19999, so no sender uses it.
const defectNumber = 19999

// defectTextNumber may follow defectNumber, with the JSON value that had the wrong type.
const defectTextNumber = defectNumber - 1

// envelopeDefect marks a record that stands for a JSON value of the wrong type around the records.
const envelopeDefect = defectNumber

// ParseResult describes a request that Parse could decode.
type ParseResult struct {
	// RejectedCount is the number of records with a malformed ID or beyond a limit.
	RejectedCount int
	// RejectedCause is the cause of the first rejection.
	RejectedCause string
	// RejectedRowCount is the number of rows that ParseWithRejected has added.
	RejectedRowCount int
	// IsLossless is true if every byte of the request, but for framing and default values, is in a row.
	// A request is not if it has an unknown or overridden field, a rejected record or a group without a record.
	IsLossless bool
}

type parser struct {
	rows   []record.Row
	buffer []byte
	result ParseResult
	// inherited has the fields that the next row takes from the messages around it.
	inherited struct {
		signal                record.Signal
		metricType            int32
		resource, scope, name []byte
		// cause rejects the row, if it is not empty.
		cause rejection
	}
	inheritedBytes, metricScopeBytes int
	// isStored is set by ParseStored, and keepsRejected by ParseWithRejected.
	isStored, keepsRejected bool
	rejectedRows            []record.Row
	// discardsRows is set by NewSlicer. The parser then holds one row at a time, and copies no scope.
	discardsRows bool
}

// Parse replaces dst.Rows with the records of body, a protobuf
// Export*ServiceRequest of signal. The rows alias body and dst.Buffer. It does
// not allocate once dst has grown. An error has the code
// status.InvalidArgument or status.TooLarge, and leaves dst empty.
func Parse(dst *record.Batch, signal record.Signal, body []byte) (ParseResult, error) {
	return parseBody(dst, signal, body, parser{})
}

// ParseStored is Parse for a body whose records were accepted, possibly by an earlier release.
// It keeps a record that has the form of another signal, so that the row indexes stay the same.
func ParseStored(dst *record.Batch, signal record.Signal, body []byte) error {
	_, err := parseBody(dst, signal, body, parser{isStored: true})
	return err
}

// parseBody takes a parser with only its options.
func parseBody(dst *record.Batch, signal record.Signal, body []byte, p parser) (ParseResult, error) {
	dst.Reset()
	if !slices.Contains(record.Signals[:], signal) {
		return ParseResult{}, status.Errorf(status.InvalidArgument, "unknown signal %d", signal)
	}
	p.rows, p.buffer = dst.Rows, slices.Grow(dst.Buffer, len(body))
	p.inherited.signal, p.result.IsLossless = signal, true
	err := p.parseRequest(body)
	dst.Rows, dst.Buffer, p.result.RejectedRowCount = append(p.rows, p.rejectedRows...), p.buffer, len(p.rejectedRows)
	if err != nil {
		dst.Reset()
		return ParseResult{}, err
	}
	return p.result, nil
}

func (p *parser) parseRequest(body []byte) error {
	if request := p.inherited.signal.Envelope().Request; !isCanonicalExcept(request, body, 0, 1<<resourceGroupsNumber) {
		p.result.IsLossless = false
		if err := scanOccurrences(new(occurrences), request, body, 0); err != nil {
			return err
		}
	}
	return forEachPayload(body, resourceGroupsNumber, func(group []byte) error {
		rowCount := len(p.rows)
		return p.finishGroup(rowCount, p.parseResourceGroup(group))
	})
}

// finishGroup follows the parsing of a resource, scope or metric, before which there were rowCount rows. It returns err.
func (p *parser) finishGroup(rowCount int, err error) error {
	if len(p.rows) == rowCount {
		p.result.IsLossless = false
	}
	return err
}

// forEachPayload calls parse with each occurrence of field number, up to the first error.
func forEachPayload(data []byte, number int, parse func([]byte) error) error {
	for len(data) > 0 {
		tag := wire.MakeTag(number, wire.Bytes)
		start, size := wire.MeasureShortField(data, tag)
		payload := data[start:size]
		if size == 0 || tag >= 0x80 {
			if tag, _, payload, size = wire.ReadField(data); size == 0 {
				return errMalformedField
			}
		}
		if tag == wire.MakeTag(number, wire.Bytes) {
			if err := parse(payload); err != nil {
				return err
			}
		}
		data = data[size:]
	}
	return nil
}

// appendHeader appends the fields of data other than omitted to p.buffer. If
// they are beyond a limit, it sets p.inherited.cause and appends only what the rejected rows need.
func (p *parser) appendHeader(message *wire.Message, data []byte, omitted uint32) error {
	p.result.IsLossless = p.result.IsLossless && isCanonicalExcept(message, data, 0, omitted)
	extended, err := appendCanonical(p.buffer, message, data, 0, omitted)
	if err == nil && len(extended)-len(p.buffer) > MaxRecordBytes {
		err = errRecordTooLarge
	}
	if err == nil {
		p.buffer = extended
	} else if cause, ok := errors.AsType[rejection](err); ok {
		p.discardAppended(extended)
		if p.inherited.cause, err = cause, nil; p.keepsRejected {
			p.buffer = appendReadable(p.buffer, message, data, 0, omitted, allMembers)
		}
	}
	return err
}

// discardAppended drops what extended has beyond p.buffer but keeps its
// capacity: otherwise each failed record could copy the whole buffer.
func (p *parser) discardAppended(extended []byte) { p.buffer = extended[:len(p.buffer)] }

// readGroupHeader returns the canonical fields of a resource or scope group other than its
// children. children is a part of data with all of those, and starts with one if hasChild.
func (p *parser) readGroupHeader(message *wire.Message, data []byte) (header, children []byte, hasChild bool, err error) {
	// The usual group is a canonical field 1, the children, and perhaps a schema URL.
	first := message.FindDescriptor(1)
	start, end := wire.MeasureShortField(data, first.Tag)
	trailer, childCount := wire.SkipShortFields(data[end:], wire.MakeTag(childrenNumber, wire.Bytes))
	hasURL := len(trailer) > 2 && len(trailer) < 0x80 && wire.Tag(trailer[0]) == wire.MakeTag(schemaURLNumber, wire.Bytes) && int(trailer[1]) == len(trailer)-2
	headerStart := len(p.buffer)
	if len(trailer) > 0 && !hasURL || end > 0 && (start == end || !isCanonicalValue(first, 0, data[start:end], end, 0)) {
		err = p.appendHeader(message, data, 1<<childrenNumber)
		return record.SliceFrom(p.buffer, headerStart), data, false, err
	}
	if header = record.SliceFrom(data[:end], 0); hasURL {
		p.buffer = append(append(p.buffer, header...), trailer...)
		header = record.SliceFrom(p.buffer, headerStart)
	}
	return header, data[end : len(data)-len(trailer)], childCount > 0, nil
}

func (p *parser) parseResourceGroup(data []byte) error {
	p.inherited.cause = ""
	resource, data, hasChild, err := p.readGroupHeader(p.inherited.signal.Envelope().ResourceGroup, data)
	if err != nil {
		return err
	}
	p.inherited.resource = resource
	if !hasChild {
		_, hasChild = wire.FindField(data, childrenNumber)
	}
	number := childrenNumber
	if !hasChild {
		number, p.result.IsLossless = retiredChildrenNumber, false
	}
	resourceCause := p.inherited.cause
	return forEachPayload(data, number, func(scopeGroup []byte) error {
		p.inherited.cause = resourceCause
		rowCount := len(p.rows)
		return p.finishGroup(rowCount, p.parseScopeGroup(scopeGroup))
	})
}

func (p *parser) parseScopeGroup(data []byte) error {
	scope, data, _, err := p.readGroupHeader(p.inherited.signal.Envelope().ScopeGroup, data)
	if err != nil {
		return err
	}
	if p.discardsRows {
		scope = nil
	}
	scopeCause := p.inherited.cause
	if p.inherited.signal == record.Metrics {
		return forEachPayload(data, childrenNumber, func(metric []byte) error {
			p.inherited.cause = scopeCause
			rowCount := len(p.rows)
			return p.finishGroup(rowCount, p.parseMetric(scope, metric))
		})
	}
	p.inherited.scope = scope
	layout := findLayout(p.inherited.signal, 0)
	return forEachPayload(data, childrenNumber, func(message []byte) error { return p.parseRecord(layout, message) })
}

func (p *parser) parseMetric(scope, metric []byte) error {
	if err := scanOccurrences(new(occurrences), wire.Metric, metric, 0); err != nil {
		return err
	}
	var name, data []byte
	var dataDescriptor *wire.Descriptor
	omitted := uint32(1 << metricNameNumber)
	for field := range wire.Fields(metric) {
		if field.Tag.Number() == metricNameNumber {
			name = field.Payload
		} else if descriptor := wire.Metric.FindDescriptor(field.Tag.Number()); descriptor != nil && descriptor.Label == wire.Oneof {
			p.rejectPoints(data, errOverriddenType)
			dataDescriptor, data = descriptor, field.Payload
			omitted |= 1 << descriptor.Number
		}
	}
	if dataDescriptor == nil {
		p.rejectUnknownPoints(metric)
		return nil
	}
	if p.metricScopeBytes += len(scope); p.metricScopeBytes > MaxMetricScopeBytes {
		return errTooRepetitive
	}
	start := len(p.buffer)
	var metricField, dataField wire.OpenField
	p.buffer, metricField = wire.BeginField(append(p.buffer, scope...), childrenNumber, 0)
	if err := p.appendHeader(wire.Metric, metric, omitted); err != nil {
		return err
	}
	p.buffer, dataField = wire.BeginField(p.buffer, dataDescriptor.Number, 0)
	if err := p.appendHeader(dataDescriptor.Message, data, 1<<dataPointsNumber); err != nil {
		return err
	}
	p.buffer = wire.EndField(wire.EndField(p.buffer, dataField), metricField)
	if len(name) > MaxRecordBytes {
		p.inherited.cause = errRecordTooLarge
	}
	p.inherited.scope, p.inherited.name = record.SliceFrom(p.buffer, start), record.SliceFrom(name, 0)
	p.inherited.metricType = int32(dataDescriptor.Number)
	layout := findLayout(record.Metrics, p.inherited.metricType)
	return forEachPayload(data, dataPointsNumber, func(point []byte) error { return p.parseRecord(layout, point) })
}

// rejectUnknownPoints counts the data points of a metric of an unknown type, such as the retired IntSum.
func (p *parser) rejectUnknownPoints(metric []byte) {
	for field := range wire.Fields(metric) {
		if wire.Metric.FindDescriptor(field.Tag.Number()) == nil {
			p.rejectPoints(field.Payload, errUnknownField)
		}
	}
}

// rejectPoints counts the data points of data, a field of a metric. One that is no message holds none.
func (p *parser) rejectPoints(data []byte, cause rejection) {
	_ = forEachPayload(data, dataPointsNumber, func([]byte) error { return p.rejectRecord(cause) })
}

// parseRecord appends the row of a span, log record or data point, or counts its rejection.
func (p *parser) parseRecord(layout *layout, data []byte) error {
	if p.discardsRows {
		p.rows, p.buffer, p.inheritedBytes = p.rows[:0], p.buffer[:0], 0
	}
	if p.inherited.cause != "" {
		return p.rejectReadableRecord(layout, data, p.inherited.cause)
	}
	if len(data) > MaxRecordBytes {
		return p.rejectReadableRecord(layout, data, errRecordTooLarge)
	}
	if len(p.rows) == MaxRowCount {
		return ErrTooManyRows
	}
	if p.inheritedBytes += len(p.inherited.resource) + len(p.inherited.scope) + len(p.inherited.name); p.inheritedBytes > MaxInheritedBytes {
		return errTooRepetitive
	}
	p.rows = slices.Grow(p.rows, 1)[:len(p.rows)+1]
	row := &p.rows[len(p.rows)-1]
	*row = record.Row{}
	if !p.splitRecord(row, layout, data) {
		*row, p.result.IsLossless = record.Row{}, false
		extended, err := appendCanonical(p.buffer, layout.message, data, 0, 0)
		if cause, ok := errors.AsType[rejection](err); ok {
			p.rows = p.rows[:len(p.rows)-1]
			if p.discardAppended(extended); isOtherSignal(p.inherited.signal, data) {
				return p.rejectRecord(errOtherSignal)
			}
			return p.rejectReadableRecord(layout, data, cause)
		} else if err != nil {
			return err
		}
		canonical := extended[len(p.buffer):]
		if p.buffer = extended; !p.splitRecord(row, layout, canonical) {
			return errMalformedField
		}
	}
	if row.Time == 0 && !p.isStored && isOtherSignal(p.inherited.signal, data) {
		p.rows = p.rows[:len(p.rows)-1]
		return p.rejectRecord(errOtherSignal)
	}
	return nil
}

func (p *parser) rejectRecord(cause rejection) error {
	p.result.IsLossless = false
	if p.result.RejectedCount++; p.result.RejectedCount == 1 {
		p.result.RejectedCause = string(cause)
	}
	return nil
}
