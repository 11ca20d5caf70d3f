package erasurefile

import (
	"encoding/csv"
	"fmt"
	"io"
	"strings"
)

// A field or a subject takes tens of bytes of memory, and as little as one in a file.
const (
	// maxRowSeparatorCount is four times the columns of a spreadsheet, because separators within a field count too.
	maxRowSeparatorCount = 1 << 16
	maxFileSubjectCount  = 1_000_000
	// csvBufferBytes is how far a csv.Reader reads beyond its row.
	csvBufferBytes = 4096
)

var (
	errTooManySeparators = fmt.Errorf("a row has more than %d commas, semicolons, tabs, bars or lines", maxRowSeparatorCount)
	errTooManySubjects   = fmt.Errorf("the file has more than %d subjects: split it", maxFileSubjectCount)
)

// csvReader is a csv.Reader that returns errTooManySeparators before it has split a row that is too wide.
type csvReader struct {
	*csv.Reader
	source *separatorLimiter
}

func newCSVReader(text string, delimiter rune) *csvReader {
	source := &separatorLimiter{remaining: text}
	input := csv.NewReader(source)
	input.Comma, input.FieldsPerRecord, input.TrimLeadingSpace = delimiter, -1, delimiter != '\t'
	return &csvReader{input, source}
}

func (r *csvReader) Read() ([]string, error) {
	r.source.separatorCount = 0
	fields, err := r.Reader.Read()
	if r.source.hasFailed {
		return nil, errTooManySeparators
	}
	return fields, err
}

// separatorLimiter is an io.Reader of remaining that fails for good once separatorCount is too high.
type separatorLimiter struct {
	remaining      string
	separatorCount int
	hasFailed      bool
}

func (l *separatorLimiter) Read(buffer []byte) (int, error) {
	if l.hasFailed = l.hasFailed || l.separatorCount > maxRowSeparatorCount+csvBufferBytes; l.hasFailed {
		return 0, errTooManySeparators
	} else if l.remaining == "" {
		return 0, io.EOF
	}
	count := copy(buffer, l.remaining)
	l.separatorCount, l.remaining = l.separatorCount+countSeparators(l.remaining[:count]), l.remaining[count:]
	return count, nil
}

// countSeparators counts csvDelimiters, and the ends of lines that are not empty.
func countSeparators(text string) (separatorCount int) {
	for _, delimiter := range csvDelimiters {
		separatorCount += strings.Count(text, string(delimiter))
	}
	for index := 1; index < len(text); index++ {
		if text[index] == '\n' && text[index-1] != '\n' {
			separatorCount++
		}
	}
	return separatorCount
}
