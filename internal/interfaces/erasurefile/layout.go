package erasurefile

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/roles/erasure"
)

// minLongNumberDigitCount is the length from which a number is not taken for a year or a count.
const minLongNumberDigitCount = 5

// totalLabel matches the label of a footer, in English and in the languages of northern and western Europe.
var totalLabel = regexp.MustCompile(`(?i)^(grand |sub-? ?|row |record )?(totals?|totalt|totaal|totale|sum|summa|summe|gesamt(ergebnis)?|i ?alt|yhteensä|` +
	`count|antall?|anzahl|rows|records|average|number of \pL+)( \pL+)? ?:?$`)

// tableLayout checks that the rows of a CSV file have the meaning that its header gives them.
type tableLayout struct {
	*fileReader
	header    []string
	delimiter string
	// otherHeaderLine is the line of the header of another table, whose rows are being read, or 0.
	otherHeaderLine int
	// previous and previousFields are the last row that has a subject, and previousEndLine is the last line of any row that is not blank.
	previous        client.ErasureRequest
	previousFields  []string
	previousEndLine int
	// rowCount counts the rows with a subject, and sum adds their numeric values, as the footer of a spreadsheet does.
	rowCount int
	sum      uint64
}

func (l *tableLayout) holdsSubject(columnIndex int) bool {
	return columnIndex < len(l.header) && l.isSubjectColumn(l.header[columnIndex])
}

// hasIdentifierForm reports whether text has a digit or is an email address. Unlike
// erasure.GetIdentifierForm, it is fast enough for every cell of a file, which each page reads again.
func hasIdentifierForm(text string) bool { return strings.ContainsAny(text, "0123456789@") }

func isNumber(text string) bool { return text != "" && strings.Trim(text, "0123456789") == "" }

func hasSubjectWithForm(request *client.ErasureRequest) bool {
	return slices.ContainsFunc(request.Subjects, func(item client.Subject) bool { return hasIdentifierForm(item.Value) })
}

// repeatsHeader reports whether fields name the columns of l.header, as they do where two files were concatenated.
func (l *tableLayout) repeatsHeader(fields []string) bool {
	for index, field := range fields {
		name := ""
		if index < len(l.header) {
			name = l.header[index]
		}
		if meaning := l.findMeaning(field); foldName(field) != foldName(name) && (meaning == "" || meaning != l.findMeaning(name)) {
			return false
		}
	}
	return true
}

// isOtherHeader reports whether fields, which start on line, are the titles of columns.
func (l *tableLayout) isOtherHeader(fields []string, line int) bool {
	for index, field := range fields[:min(len(fields), len(l.header))] {
		if l.holdsSubject(index) && hasIdentifierForm(field) && !l.isTitle(field) {
			return false
		}
	}
	// A case number or a key beside a word makes it a value, unless it names a column exactly.
	mayGuess := !l.Literal
	for index, field := range fields[:min(len(fields), len(l.header))] {
		meaning := l.findMeaning(l.header[index])
		mayGuess = mayGuess && (meaning != columnReference || !hasIdentifierForm(field) || l.isTitle(field)) && (meaning != columnKey || !l.isSubjectColumn(field))
	}
	for index, field := range fields[:min(len(fields), len(l.header))] {
		field = strings.TrimSpace(field)
		// After an empty line, a word below an identifier with digits is a title, whether or not it is known.
		followsGap := line > l.previousEndLine+1 && index < len(l.previousFields) && hasIdentifierForm(l.previousFields[index]) && field != "" && erasure.CheckValue(field) == nil
		if l.findMeaning(field) != "" && (l.holdsSubject(index) || l.findMeaning(l.header[index]) == columnReference) ||
			mayGuess && l.holdsSubject(index) && (isColumnTitle(field) || followsGap) {
			return true
		}
	}
	return false
}

func (l *tableLayout) isTitle(field string) bool {
	if isNumber(field) || strings.Contains(field, "@") {
		return false
	}
	return l.findMeaning(field) != "" || !l.Literal && isColumnTitle(strings.TrimSpace(field))
}

// checkFields refuses the fields of a row that starts on line if they may not be in the columns of l.header.
func (l *tableLayout) checkFields(fields []string, line, minFieldCount int) error {
	// A title on the first line of a list without a header is that of the list, unless it names another key.
	isListTitle := l.isHeaderless && l.rowCount == 0 && !slices.ContainsFunc(fields, func(field string) bool { return l.isSubjectColumn(field) })
	if l.otherHeaderLine == 0 && !isListTitle && l.isOtherHeader(fields, line) {
		l.otherHeaderLine = line
		return errors.New("it is the title of a column, as in the header of another table: remove it, or file that table separately")
	}
	// A delimiter in a cell moves an empty last cell beyond the header. A cell has no tab.
	mayBeShifted := len(fields) > len(l.header) && l.delimiter != "\t" && !isBlank(fields[1:])
	switch {
	case l.otherHeaderLine != 0:
		return fmt.Errorf("it follows another header on line %d, so its columns may have other meanings: remove that line, or file that table separately", l.otherHeaderLine)
	case len(fields) < minFieldCount || mayBeShifted || !isBlank(fields[min(len(fields), len(l.header)):]):
		return fmt.Errorf("its field count is %d and the column count is %d", len(fields), len(l.header))
	case l.spansRows(fields):
		return errors.New("a quoted cell runs over lines that look like rows: remove the unpaired quotes, or the line breaks of the cell")
	}
	return nil
}

// spansRows reports whether a pair of quotes has merged several rows into fields.
func (l *tableLayout) spansRows(fields []string) bool {
	if !slices.ContainsFunc(fields, func(field string) bool { return strings.Contains(field, "\n") }) {
		return false
	}
	var subjects []client.Subject
	for index, field := range fields {
		if l.findMeaning(l.header[min(index, len(l.header)-1)]) == columnReference && strings.Contains(field, "\n") {
			return true
		}
		if l.holdsSubject(index) {
			subjects = append(subjects, client.Subject{Value: strings.TrimSpace(field)})
		}
	}
	rowCount := 0
	for line := range strings.SplitSeq(strings.Join(fields, l.delimiter), "\n") {
		cells := strings.Split(line, l.delimiter)
		for index, text := range cells {
			if len(cells) > 1 && l.holdsSubject(index) && resemblesSubject(subjects, strings.TrimSpace(text)) {
				rowCount++
				break
			}
		}
	}
	return rowCount > 1
}

// resemblesSubject reports whether text is one word that may be an identifier of the same kind as one of subjects.
func resemblesSubject(subjects []client.Subject, text string) bool {
	if text == "" || strings.ContainsFunc(text, unicode.IsSpace) || isColumnTitle(text) || caseReference.MatchString(text) || dateOrTime.MatchString(text) ||
		strings.HasPrefix(text, "sep=") || strings.HasSuffix(text, ":") || erasure.CheckValue(text) != nil {
		return false
	}
	isAddress, hasForm, isShortNumber := strings.Contains(text, "@"), hasIdentifierForm(text), len(text) < minLongNumberDigitCount && isNumber(text)
	return slices.ContainsFunc(subjects, func(item client.Subject) bool {
		return isAddress == strings.Contains(item.Value, "@") && (hasForm || !hasIdentifierForm(item.Value)) && (!isShortNumber || len(item.Value) <= len(text)+1)
	})
}

// checkFooter refuses row, which has fields, if it is the total or the count of the rows above it.
func (l *tableLayout) checkFooter(row *client.ErasureRequest, fields []string) error {
	var hasLabel, isShort, isFooter bool
	for index, field := range fields[:min(len(fields), len(l.header))] {
		field = strings.TrimSpace(field)
		if !l.holdsSubject(index) && !hasIdentifierForm(field) && totalLabel.MatchString(field) {
			// Another column can have such a word in every row.
			hasLabel, isFooter = true, isFooter || l.findMeaning(l.header[index]) == columnReference
		} else if number, err := strconv.ParseUint(field, 10, 64); err == nil && l.holdsSubject(index) && l.rowCount > 0 {
			isShort = !slices.ContainsFunc(l.previous.Subjects, func(item client.Subject) bool {
				return isNumber(item.Value) && len(item.Value) <= len(field)+1
			})
			isFooter = isFooter || isShort && number == uint64(l.rowCount) || l.rowCount > 1 && number == l.sum && len(field) >= minLongNumberDigitCount
		}
	}
	if (isFooter || hasLabel && isShort) && !l.Literal {
		return errors.New("it looks like the total or the count of the rows above it: remove it, or set literal")
	}
	for _, item := range row.Subjects {
		if number, err := strconv.ParseUint(item.Value, 10, 64); err == nil {
			l.sum += number
		}
	}
	l.previous, l.previousFields = *row, fields
	l.rowCount++
	return nil
}

// listMisplacedRows returns a refused row for each of titleRows that may be a row of the table with rows.
func (l *tableLayout) listMisplacedRows(titleRows []titleRow, rows []fileRow) (misplaced []fileRow) {
	if len(titleRows) == 0 {
		return nil
	}
	var subjects []client.Subject
	for _, row := range rows {
		subjects = append(subjects, row.request.Subjects...)
	}
	for _, title := range titleRows {
		for index, field := range title.fields {
			field = l.unquoteText(strings.TrimSpace(field))
			// Outside the columns of subjects a word is a label, and elsewhere the first row tells the form.
			mayBeSubject := l.holdsSubject(index) || hasIdentifierForm(field) && isBlank(slices.Delete(slices.Clone(title.fields), index, index+1))
			if mayBeSubject && resemblesSubject(subjects, field) || len(rows) > 0 && hasFormOfSubject(&rows[0].request, field) {
				misplaced = append(misplaced, fileRow{line: title.line, err: errors.New("it seems to hold an identifier, but precedes the header: move or remove it")})
				break
			}
		}
	}
	return misplaced
}
