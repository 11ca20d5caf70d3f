package expression

import (
	"github.com/torvik/tombline/internal/records/record"
	"github.com/torvik/tombline/internal/records/wire"
	"github.com/torvik/tombline/internal/stores/segment"
)

const logMetadataColumns = levelColumns | segment.ColumnName | segment.ColumnScope | segment.ColumnTraceID | segment.ColumnSpanIDs

// The protobuf fields of a value of DerivedLogMetadata.
const (
	metadataLevel = iota + 1
	metadataAttributes
	metadataSeverityText
	metadataName
	metadataScope
	metadataTraceID
	metadataSpanID
)

func appendLogMetadata(dst []byte, row *record.Row) []byte {
	traceID := row.GetSentTraceID()
	dst = wire.AppendBytes(dst, metadataLevel, GetLevel(row))
	dst = wire.AppendBytes(dst, metadataAttributes, row.Attributes)
	dst = wire.AppendBytes(dst, metadataSeverityText, GetSeverityText(row))
	dst = wire.AppendBytes(dst, metadataName, row.Name)
	dst = wire.AppendBytes(dst, metadataScope, row.Scope)
	dst = wire.AppendBytes(dst, metadataTraceID, traceID[:])
	return wire.AppendBytes(dst, metadataSpanID, row.SpanID[:])
}

// DecodeLogMetadata returns a row with what a value of DerivedLogMetadata holds, and GetLevel of the original row.
func DecodeLogMetadata(value []byte) (row record.Row, level string) {
	row = record.Row{
		Signal: record.Logs, Attributes: wire.FindPayload(value, metadataAttributes), Name: wire.FindPayload(value, metadataName),
		Scope: wire.FindPayload(value, metadataScope), Rest: wire.AppendBytes(nil, severityTextField, wire.FindPayload(value, metadataSeverityText)),
	}
	copy(row.TraceID[:], wire.FindPayload(value, metadataTraceID))
	copy(row.SpanID[:], wire.FindPayload(value, metadataSpanID))
	return row, string(wire.FindPayload(value, metadataLevel))
}
