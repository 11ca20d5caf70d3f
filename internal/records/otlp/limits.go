package otlp

import (
	"fmt"

	"github.com/torvik/tombline/internal/base/status"
	"github.com/torvik/tombline/internal/records/wire"
)

// Limits of one record. A record beyond one is rejected, and the others are
// kept. A resource, scope or metric beyond one rejects the records under it.
const (
	// MaxNestingDepth is the most arrays and maps that may enclose a value.
	MaxNestingDepth = 64
	// MaxAttributeCount is the most entries of one attribute list or map. SDKs default to 128.
	MaxAttributeCount = 16384
	// MaxRecordBytes is the largest encoded record, resource, scope or metric description.
	MaxRecordBytes = 16 << 20
)

// Limits of one request. Beyond one, Parse returns status.TooLarge.
const (
	// MaxRowCount is the most records. Their rows take about 60 MB.
	MaxRowCount = 250_000
	// MaxInheritedBytes bounds the sum, over the records, of the sizes of their
	// resource, scope and metric. Parse shares those bytes, but a reader of
	// single records repeats them.
	MaxInheritedBytes = 8 << 30
	// MaxMetricScopeBytes bounds the sum, over the metrics, of the size of their
	// scope, which Row.Scope repeats for each metric.
	MaxMetricScopeBytes = 64 << 20
)

// rejection is an error that costs only the records that it concerns.
type rejection string

func (r rejection) Error() string { return string(r) }

// describeDefect returns the rejection for a defect field with value in message.
func describeDefect(message *wire.Message, value uint64) rejection {
	if value == envelopeDefect {
		return errWrongEnvelopeType
	}
	if descriptor := message.FindDescriptor(int(value)); descriptor != nil {
		return rejection("the JSON field " + descriptor.JSONName + " has the wrong type or is out of range")
	}
	return errUnknownField
}

var (
	errMalformedID       = rejection("a trace ID is not 16 bytes or a span ID is not 8 bytes (32 and 16 hex digits in JSON)")
	errUnknownField      = rejection("records are in an unknown field: they belong to another signal or another version of OTLP")
	errOtherSignal       = rejection("it is a record of another signal: send traces, logs and metrics each to their own endpoint")
	errWrongEnvelopeType = rejection("a JSON value that should be a record or hold records has the wrong type")
	errOverriddenType    = rejection("a metric has more than one type, of which only the last is kept")
	errTooDeep           = rejection(fmt.Sprintf("a value is nested in more than %d arrays and maps", MaxNestingDepth))
	errTooManyAttributes = rejection(fmt.Sprintf("an attribute list or map has more than %d entries", MaxAttributeCount))
	errRecordTooLarge    = rejection(fmt.Sprintf("a record, resource or scope is larger than %d bytes", MaxRecordBytes))

	errMalformedField = status.Errorf(status.InvalidArgument, "invalid OTLP protobuf: a field is truncated or malformed")
	// ErrTooManyRows is the error for a request with more than MaxRowCount records.
	ErrTooManyRows   = status.Errorf(status.TooLarge, "the request has more than %d records; send smaller batches", MaxRowCount)
	errTooRepetitive = status.Errorf(status.TooLarge, "the resources and scopes of the request are too large for its number of records; send smaller batches")
)
