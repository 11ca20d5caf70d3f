package erasurefile

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/torvik/tombline/client"
)

// maxTitleRowCount is the most rows that may precede the header of a CSV file.
const maxTitleRowCount = 10

var (
	csvDelimiters = []rune{',', ';', '\t', '|'}
	// quotedText matches the two ways to keep a spreadsheet from reading digits as a number.
	quotedText  = regexp.MustCompile(`^(?:="(.*)"|'(\d+))$`)
	textFormula = regexp.MustCompile(`^="[^"\n]*"`)
)

// titleRow is a row above the header. If it is not valid CSV, its text is its only field.
type titleRow struct {
	line   int
	fields []string
}

func (r *fileReader) isHeader(fields []string) bool {
	return slices.ContainsFunc(fields, r.isSubjectColumn)
}

func isBlank(fields []string) bool { return strings.TrimSpace(strings.Join(fields, "")) == "" }

// isHeaderlessRow reports whether the line with fields would be a valid value of DefaultKey, and so is no title above a header.
func (r *fileReader) isHeaderlessRow(fields []string, delimiter rune) bool {
	value, _, _ := strings.Cut(strings.TrimSpace(strings.Join(fields, string(delimiter))), "\t")
	return !isBlank(fields) && (r.Literal || r.checkValue(client.Subject{Key: r.DefaultKey, Value: r.unquoteText(strings.TrimSpace(value))}, "") == nil)
}

// findHeader returns a reader that has consumed the header. The delimiter is the
// one that yields the earliest header, then the one that yields the most columns. sizeErr matters only without a header.
func (r *fileReader) findHeader(text string) (input *csvReader, header []string, titleRows []titleRow, sizeErr error) {
	headerLine := 0
	for _, delimiter := range csvDelimiters {
		candidate := newCSVReader(text, delimiter)
		var skipped []titleRow
		for len(skipped) <= maxTitleRowCount {
			fields, err := candidate.Read()
			if errors.Is(err, io.EOF) {
				break
			} else if errors.Is(err, errTooManySeparators) {
				sizeErr = err
				break
			}
			if err == nil && r.isHeader(fields) {
				if line, _ := candidate.FieldPos(0); input == nil || line < headerLine || (line == headerLine && len(fields) > len(header)) {
					input, header, titleRows, headerLine = candidate, fields, skipped, line
				}
				break
			}
			if r.DefaultKey != "" && (err != nil || r.isHeaderlessRow(fields, delimiter)) {
				break
			}
			if parseError, isInvalid := errors.AsType[*csv.ParseError](err); isInvalid {
				skipped = append(skipped, titleRow{parseError.StartLine, []string{sliceLines(text, parseError.StartLine, parseError.Line)}})
			} else if !isBlank(fields) {
				line, _ := candidate.FieldPos(0)
				skipped = append(skipped, titleRow{line, fields})
			}
		}
	}
	return input, header, titleRows, sizeErr
}

// sliceLines returns the lines of text from firstLine through lastLine, which count from 1, without the last line break.
func sliceLines(text string, firstLine, lastLine int) string {
	for range firstLine - 1 {
		_, text, _ = strings.Cut(text, "\n")
	}
	rest := text
	for range lastLine - firstLine + 1 {
		_, rest, _ = strings.Cut(rest, "\n")
	}
	return strings.TrimSuffix(text[:len(text)-len(rest)], "\n")
}

func (r *fileReader) readCSV(text string) ([]fileRow, error) {
	text = quoteTextFormulas(text)
	if r.DefaultKey != "" {
		if !r.isSubjectKey(r.DefaultKey) {
			return nil, errors.New("default_key is not a subject key")
		}
		r.mapDefaultKeyTitle(text)
	}
	input, header, titleRows, sizeErr := r.findHeader(text)
	if r.isHeaderless = input == nil && r.DefaultKey != ""; r.isHeaderless {
		return r.readHeaderless(text)
	}
	if input == nil && sizeErr != nil {
		return nil, sizeErr
	} else if input == nil {
		return nil, r.newMissingHeaderError(text)
	}
	headerLine, _ := input.FieldPos(0)
	if len(titleRows) > 0 {
		r.notes = append(r.notes, fmt.Sprintf("skipped the text above the header on line %d", headerLine))
	}
	if err := r.checkHeader(header); err != nil {
		return nil, fmt.Errorf("line %d: %w", headerLine, err)
	}
	columnCount := len(header)
	for strings.TrimSpace(header[columnCount-1]) == "" {
		columnCount--
	}
	layout := &tableLayout{fileReader: r, header: header, delimiter: string(input.Comma), previousEndLine: headerLine}
	rows, err := layout.readRecords(input, columnCount)
	return append(layout.listMisplacedRows(titleRows, rows), rows...), err
}

// readHeaderless splits only at tabs: without a header, a comma may separate two
// people, a person and a reference, or the parts of a name.
func (r *fileReader) readHeaderless(text string) ([]fileRow, error) {
	r.meanings[foldName(r.DefaultKey)] = r.DefaultKey
	layout := &tableLayout{fileReader: r, header: []string{r.DefaultKey, columnReference}, delimiter: "\t"}
	rows, err := layout.readRecords(newCSVReader(text, '\t'), 1)
	// The words above the first identifier with a digit are titles, unless the list consists of words.
	titleCount := slices.IndexFunc(rows[:min(len(rows), maxTitleRowCount+1)], func(row fileRow) bool {
		return hasSubjectWithForm(&row.request) && !isColumnTitle(row.request.Subjects[0].Value)
	})
	for index := 0; index < titleCount && !r.Literal; index++ {
		rows[index].err = cmp.Or(rows[index].err, r.checkRow(&rows[index].request), errors.New("it looks like a header, but names no subject key: remove it, or set literal"))
	}
	return rows, err
}

// readRecords reads the rest of input. A row needs the first minFieldCount columns of l.header.
func (l *tableLayout) readRecords(input *csvReader, minFieldCount int) ([]fileRow, error) {
	for _, name := range l.header {
		l.headerMeanings[name] = l.findMeaning(name)
	}
	var rows []fileRow
	for len(rows) <= client.MaxErasureFileRowCount {
		fields, err := input.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		} else if errors.Is(err, errTooManySeparators) {
			return nil, fmt.Errorf("after line %d: %w", l.previousEndLine, err)
		} else if err != nil {
			return nil, err
		}
		if isBlank(fields) {
			continue
		}
		row := fileRow{}
		row.line, _ = input.FieldPos(0)
		// With Literal, only the exact header is certainly no identifier.
		if slices.Equal(fields, l.header) || !l.Literal && len(fields) >= minFieldCount && l.repeatsHeader(fields) {
			l.otherHeaderLine = 0
			l.restartSums(sinceHeader)
		} else {
			if row.err = cmp.Or(l.checkFields(fields, row.line, minFieldCount), l.checkFooter(fields, row.line)); row.err == nil {
				cells := make([]cell, min(len(fields), len(l.header)))
				for index := range cells {
					cells[index] = cell{name: l.header[index], text: l.unquoteText(fields[index])}
				}
				if row.err = l.addCells(&row.request, cells); row.err == nil && (!l.isHeaderless || !l.isTitle(fields[0])) {
					l.previousFields = fields
				}
			}
			if rows = append(rows, row); l.subjectCount > maxFileSubjectCount {
				return nil, errTooManySubjects
			}
		}
		lastFieldLine, _ := input.FieldPos(len(fields) - 1)
		l.previousEndLine = lastFieldLine + strings.Count(fields[len(fields)-1], "\n")
	}
	return nil, errTooManyRows
}

// quoteTextFormulas turns each cell such as ="007", which spreadsheets read but RFC 4180 forbids, into a quoted field.
func quoteTextFormulas(text string) string {
	if !strings.Contains(text, `="`) {
		return text
	}
	isBoundary := func(character byte) bool { return character == '\n' || slices.Contains(csvDelimiters, rune(character)) }
	var output strings.Builder
	copiedLength, isQuoted := 0, false
	for index := 0; index < len(text); index++ {
		switch {
		case isQuoted && strings.HasPrefix(text[index:], `""`):
			index++
		case isQuoted:
			isQuoted = text[index] != '"'
		case text[index] == '"' || text[index] == '=':
			if before := strings.TrimRight(text[:index], " "); before != "" && !isBoundary(before[len(before)-1]) {
				continue
			}
			isQuoted = text[index] == '"'
			if formula := textFormula.FindString(text[index:]); formula != "" {
				output.WriteString(text[copiedLength:index] + `"` + strings.ReplaceAll(formula, `"`, `""`) + `"`)
				copiedLength = index + len(formula)
				index = copiedLength - 1
			}
		}
	}
	return output.String() + text[copiedLength:]
}

func (r *fileReader) unquoteText(field string) string {
	if match := quotedText.FindStringSubmatch(strings.TrimSpace(field)); match != nil && !r.Literal {
		return strings.ReplaceAll(match[1], `""`, `"`) + match[2]
	}
	return field
}

func (r *fileReader) checkHeader(header []string) error {
	var unknownNames []string
	counts := map[string]int{}
	for _, name := range header {
		meaning := r.findMeaning(name)
		if counts[meaning]++; meaning == "" && strings.TrimSpace(name) != "" {
			unknownNames = append(unknownNames, name)
		}
	}
	var missingNames []string
	for _, name := range slices.Sorted(maps.Keys(r.Columns)) {
		if r.isSubjectColumn(name) && !slices.ContainsFunc(header, func(other string) bool { return foldName(other) == foldName(name) }) {
			missingNames = append(missingNames, name)
		}
	}
	switch {
	case counts[columnKey] != counts[columnValue] || counts[columnKey] > 1 || counts[columnReference] > 1:
		return errors.New(`the columns "key" and "value" must come together, and they and "reference" at most once`)
	case len(unknownNames) > 0 && !r.IgnoreOtherColumns:
		return newUnknownColumnError(unknownNames...)
	case len(unknownNames) > 0 && len(missingNames) > 0:
		return fmt.Errorf("the header lacks the mapped columns %s, and %s would be skipped: correct --column", formatColumnNames(missingNames), formatColumnNames(unknownNames))
	case len(unknownNames) > 0:
		r.notes = append(r.notes, "skipped the columns "+formatColumnNames(unknownNames))
	}
	return nil
}
