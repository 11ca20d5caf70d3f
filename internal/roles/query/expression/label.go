package expression

import (
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/segment"
)

// The names of the keys of ScopeDerived.
const (
	// DerivedResource is the bytes of Row.Resource.
	DerivedResource = "resource"
	// DerivedLevel is GetLevel of a log record.
	DerivedLevel = "level"
	// DerivedSeverityText is GetSeverityText of a log record.
	DerivedSeverityText = "severity_text"
	// DerivedLogMetadata is all that the structured metadata of a log record comes from; see DecodeLogMetadata.
	DerivedLogMetadata = "log_metadata"
)

func findDerivedField(name string) *field {
	switch name {
	case DerivedResource:
		return &field{columns: segment.ColumnResource, appendText: func(dst []byte, row *record.Row) []byte { return append(dst, row.Resource...) }}
	case DerivedLevel:
		return &field{columns: levelColumns, appendText: func(dst []byte, row *record.Row) []byte { return append(dst, GetLevel(row)...) }}
	case DerivedLogMetadata:
		return &field{columns: logMetadataColumns, appendText: appendLogMetadata}
	case DerivedSeverityText:
		return &field{columns: segment.ColumnRest, appendText: func(dst []byte, row *record.Row) []byte { return append(dst, GetSeverityText(row)...) }}
	}
	return nil
}

// AppendSentTraceID appends the label trace_id of the log record row. As in Loki, an ID in its text gives none.
func AppendSentTraceID(dst []byte, row *record.Row) []byte {
	traceID := row.GetSentTraceID()
	return AppendID(dst, traceID[:])
}

// severityTextField is the number of severity_text in the LogRecord of OTLP.
const severityTextField = 3

// GetSeverityText returns the severity text of the log record row.
func GetSeverityText(row *record.Row) []byte { return wire.FindPayload(row.Rest, severityTextField) }
