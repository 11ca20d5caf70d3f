package otlp

import (
	"unicode/utf8"

	"github.com/torvik/tombline/internal/records/record"
)

// minEstimatedBytes is the size of rows from which the growth of their JSON matters.
const minEstimatedBytes = 1 << 20

// EstimateJSONBytes returns the size of the content of rows, and about the most that JSON
// escapes add to it. Both are 0 if the rows are small.
func EstimateJSONBytes(rows []record.Row) (contentBytes, escapeBytes int) {
	visitContent := func(visit func([]byte)) {
		for index := range rows {
			row := &rows[index]
			for _, content := range [...][]byte{row.Resource, row.Scope, row.Name, row.Attributes, row.Body, row.Rest} {
				visit(content)
			}
		}
	}
	if visitContent(func(content []byte) { contentBytes += len(content) }); contentBytes < minEstimatedBytes {
		return 0, 0
	}
	visitContent(func(content []byte) {
		for _, character := range content {
			switch {
			case character < ' ':
				escapeBytes += len(`\u0000`) - 1
			case character >= utf8.RuneSelf:
				escapeBytes += utf8.RuneLen(utf8.RuneError) - 1
			case character == '"' || character == '\\':
				escapeBytes++
			}
		}
	})
	return contentBytes, escapeBytes
}
