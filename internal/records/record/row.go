// Package record defines the in-memory form of one span, log record or metric
// data point, and the batch encoding that the partition log stores.
//
// Every byte slice of a Row is canonical protobuf: it holds known fields only,
// each at most once unless repeated. A Row therefore holds no byte that the
// subject matcher does not inspect.
package record

import (
	"cmp"

	"github.com/torvik/tombline/internal/base/logpos"
)

// Signal is an OTLP signal.
type Signal uint8

// The values of Signal are part of the stored formats.
const (
	Traces Signal = iota + 1
	Logs
	Metrics
)

// Signals lists every Signal.
var Signals = [...]Signal{Traces, Logs, Metrics}

// String returns the name that the public API uses for s.
func (s Signal) String() string {
	switch s {
	case Traces:
		return "traces"
	case Logs:
		return "logs"
	case Metrics:
		return "metrics"
	case Links:
		return "links"
	}
	return "unknown"
}

// ParseSignal returns the Signal whose String is name.
func ParseSignal(name string) (Signal, bool) {
	for _, signal := range Signals {
		if signal.String() == name {
			return signal, true
		}
	}
	return 0, false
}

// SubjectDigest is the keyed digest of a subject key and a normalized value.
type SubjectDigest [16]byte

// Position identifies a row. It never changes.
type Position struct {
	// Offset is the log index of the entry that holds the row.
	Offset logpos.Offset
	// Ordinal is the index of the row within that entry.
	Ordinal uint32
	// Partition is the partition of the log. A store of one partition leaves it 0.
	Partition uint32
}

// Compare orders the positions of one partition by Offset, then by Ordinal.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Offset, other.Offset), cmp.Compare(p.Ordinal, other.Ordinal))
}

// Row is one record. Its slices alias buffers of whatever produced it and must
// not be modified. An all-zero ID is an absent ID.
type Row struct {
	Position Position
	// Time is the event time in Unix nanoseconds: the start of a span, the time
	// of a data point, or the time of a log record, else its observed time.
	Time uint64
	// Duration is the end time of a span minus Time, modulo 2^64. For a log
	// record it is the observed time minus Time, and for a data point Time minus
	// the start time; it is 0 if that second time is absent. What these two
	// numbers cannot express is in Rest.
	Duration uint64
	TraceID  [16]byte
	SpanID   [8]byte
	// ParentSpanID of a log record is zeros or textTraceMarker.
	ParentSpanID [8]byte
	// Kind is the span kind, the log severity number or the metric type.
	Kind int32
	// Status is the status code of a span.
	Status int32
	Signal Signal

	// Resource is a ResourceSpans, ResourceLogs or ResourceMetrics message
	// without its scopes: field 1 (resource) and field 3 (schema URL).
	Resource []byte
	// Scope is a ScopeSpans, ScopeLogs or ScopeMetrics message without its
	// records: field 1 (scope) and field 3 (schema URL). For a data point,
	// field 2 holds its Metric without the name and the data points.
	Scope []byte
	// Name is the span name, log event name or metric name, as plain bytes.
	Name []byte
	// Attributes is a KeyValueList message: the attributes of the record.
	Attributes []byte
	// Body is an AnyValue message: the body of a log record.
	Body []byte
	// Rest is a Span, LogRecord or data point message with the fields that are
	// not above.
	Rest []byte

	// Subjects holds the digest of each subject that the record matches, without
	// duplicates: the named subjects, the mentions and the inherited tokens, in that
	// order. It is derived from the other fields and the matching rules.
	Subjects []SubjectDigest
	// MentionCount counts the subjects that the record matches without naming them under
	// their key: keyless values, longer readings of a text, and those of span links and
	// exemplars. InheritedTokenCount counts instead those that only occur without a key in Resource or Scope.
	MentionCount, InheritedTokenCount uint32
	// Owners holds the subjects that the trace of the row names, as far as regrouping
	// has resolved them. Unlike Subjects it is stored, and cannot be derived from the row.
	Owners []Owner
}

// NamedSubjects returns the subjects that the record names under their key, in an
// attribute or as the shortest reading of a text.
func (r *Row) NamedSubjects() []SubjectDigest {
	return r.Subjects[:len(r.Subjects)-int(r.MentionCount+r.InheritedTokenCount)]
}
