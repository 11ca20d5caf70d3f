package otlp

import "github.com/torvik/tombline/internal/record"

type ParseResult struct {
	RejectedCount      int
	RejectedCause      string
	HasAnonymousRecord bool
}

func Parse(dst *record.Batch, signal record.Signal, body []byte) (ParseResult, error) {
	panic("pending")
}
func ConvertJSON(signal record.Signal, body []byte) ([]byte, error)            { panic("pending") }
func AppendRequest(dst []byte, signal record.Signal, rows []record.Row) []byte { panic("pending") }
func AppendRequestJSON(dst []byte, signal record.Signal, rows []record.Row) ([]byte, error) {
	panic("pending")
}
func AppendFlatJSON(dst []byte, row *record.Row) []byte { panic("pending") }
