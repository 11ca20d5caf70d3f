package record

import (
	"bytes"
	"slices"

	"github.com/torvik/tombline/internal/records/wire"
)

// The values of Row.Kind for a data point: the field numbers in Metric.
const (
	MetricGauge                int32 = 5
	MetricSum                  int32 = 7
	MetricHistogram            int32 = 9
	MetricExponentialHistogram int32 = 10
	MetricSummary              int32 = 11
)

// Time fields that Row.Rest holds, with the value 0, to tell apart the cases
// in which Row.Duration is 0. A constant compresses; a second time would not.
const (
	// LogTimeMarker: the log record has no time, and Row.Time is its observed time.
	LogTimeMarker = 1
	// LogObservedTimeMarker: the observed time equals the time.
	LogObservedTimeMarker = 11
	// PointStartTimeMarker: the start time equals the time.
	PointStartTimeMarker = 2
)

// Envelope returns the messages around the records of s.
func (s Signal) Envelope() *wire.Envelope {
	switch s {
	case Logs:
		return wire.LogsEnvelope
	case Metrics:
		return wire.MetricsEnvelope
	}
	return wire.TracesEnvelope
}

// RestMessage returns the type of r.Rest, or nil if r.Kind is no metric type.
func (r *Row) RestMessage() *wire.Message { return FindRestMessage(r.Signal, r.Kind) }

// FindRestMessage is Row.RestMessage for a row with signal and kind.
func FindRestMessage(signal Signal, kind int32) *wire.Message {
	switch signal {
	case Logs:
		return wire.LogRecord
	case Metrics:
		return wire.FindPointMessage(kind)
	}
	return wire.Span
}

// SpanDuration returns the duration of a span in nanoseconds, or 0 if its end
// time is absent or before its start.
func (r *Row) SpanDuration() uint64 {
	if r.Time+r.Duration < r.Time {
		return 0
	}
	return r.Duration
}

// LogTimes returns the time and the observed time of a log record; 0 is absent.
func (r *Row) LogTimes() (eventTime, observedTime uint64) {
	if r.Duration != 0 || r.hasMarker(LogObservedTimeMarker) {
		return r.Time, r.Time + r.Duration
	}
	if r.hasMarker(LogTimeMarker) {
		return 0, r.Time
	}
	return r.Time, 0
}

// PointStartTime returns the start time of a data point; 0 is absent.
func (r *Row) PointStartTime() uint64 {
	if r.Duration != 0 || r.hasMarker(PointStartTimeMarker) {
		return r.Time - r.Duration
	}
	return 0
}

func (r *Row) hasMarker(number int) bool {
	_, found := wire.FindField(r.Rest, number)
	return found
}

// Clone returns a copy of r that shares no memory with it.
func (r *Row) Clone() Row {
	clone := *r
	clone.moveFields(make([]byte, 0, len(r.Resource)+len(r.Scope)+len(r.Name)+len(r.Attributes)+len(r.Body)+len(r.Rest)))
	clone.Subjects, clone.Owners = slices.Clone(r.Subjects), slices.Clone(r.Owners)
	return clone
}

// moveFields appends the byte slices of r to buffer, makes r alias those copies
// and returns buffer.
func (r *Row) moveFields(buffer []byte) []byte {
	for _, field := range [...]*[]byte{&r.Resource, &r.Scope, &r.Name, &r.Attributes, &r.Body, &r.Rest} {
		start := len(buffer)
		buffer = append(buffer, *field...)
		*field = SliceFrom(buffer, start)
	}
	return buffer
}

// AppendCopy appends a copy of row that is backed by the buffers of b.
func (b *Batch) AppendCopy(row *Row) {
	b.Rows = append(b.Rows, *row)
	copied, firstDigest, firstOwner := &b.Rows[len(b.Rows)-1], len(b.Digests), len(b.Owners)
	b.Buffer, b.Digests, b.Owners = copied.moveFields(b.Buffer), append(b.Digests, row.Subjects...), append(b.Owners, row.Owners...)
	copied.Subjects, copied.Owners = SliceFrom(b.Digests, firstDigest), SliceFrom(b.Owners, firstOwner)
}

// SliceFrom returns buffer[start:] without spare capacity, or nil if that is empty.
func SliceFrom[Element any](buffer []Element, start int) []Element {
	if start == len(buffer) {
		return nil
	}
	return buffer[start:len(buffer):len(buffer)]
}

// EqualBytes is bytes.Equal, in constant time if first and second are the
// same slice, as the Resource and Scope of neighboring rows usually are.
func EqualBytes(first, second []byte) bool {
	return len(first) == len(second) && (len(first) == 0 || &first[0] == &second[0] || bytes.Equal(first, second))
}
