package otlp

import (
	"unicode/utf8"

	"github.com/torvik/tombline/internal/records/record"
)

// minEstimatedBytes is the size of rows from which the growth of their JSON matters.
const minEstimatedBytes = 1 << 20

// EstimateJSONBytes returns a capacity for the JSON of rows, so that no growing buffer copies it, and
// the part of that for escapes beyond twice the size of the rows. Both are 0 if the rows are small.
func EstimateJSONBytes(rows []record.Row) (capacity, excessBytes int) {
	var contentBytes, escapeBytes int
	visitContent := func(visit func([]byte)) {
		for index := range rows {
			row, resource := &rows[index], rows[index].Resource
			// Adjacent rows with equal resources are in one group.
			if index > 0 && record.EqualBytes(resource, rows[index-1].Resource) {
				resource = nil
			}
			for _, content := range [...][]byte{resource, row.Scope, row.Name, row.Attributes, row.Body, row.Rest} {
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
	return contentBytes + contentBytes/8 + escapeBytes, max(0, escapeBytes-contentBytes)
}
