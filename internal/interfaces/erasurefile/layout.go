package erasurefile

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/torvik/tombline/client"
	"github.com/torvik/tombline/internal/records/subject"
	"github.com/torvik/tombline/internal/roles/erasure"
)

// minLongNumberDigitCount is the length from which a number is not taken for a year or a count.
const minLongNumberDigitCount = 5

// minSumDigitCount is the length from which an identifier is unlikely to equal the sum of those above it, as 3 does after 1 and 2.
const minSumDigitCount = 3

// totalLabel matches the label of a footer, in English and in the languages of northern and western Europe.
var totalLabel = regexp.MustCompile(`(?i)^(grand |sub-? ?|row |record )?(totals?|totalt|totaal|totale|sum|summa|summe|gesamt(ergebnis)?|i ?alt|yhteensä|` +
	`count|antall?|anzahl|rows|records|average|number of \pL+)( \pL+)? ?:?$`)

var (
	capitalizedWords  = regexp.MustCompile(`^\p{Lu}\p{Ll}+( \pL+)*:?$`)
	capitalizedPrefix = regexp.MustCompile(`^\p{Lu}\p{Ll}{3,}[-_(]`)
	titleWord         = regexp.MustCompile(`\pL{3}`)
	// periodNumber matches the numbers of titles: a week, a quarter, a year, a count, or a range of those.
	periodNumber = regexp.MustCompile(`^[\pL#]?\d{1,4}([-–/.]\pL?\d{1,4})*\.?$`)
)

// tableLayout checks that the rows of a CSV file have the meaning that its header gives them.
type tableLayout struct {
	*fileReader
	header    []string
	delimiter string
	// otherHeaderLine is the line of the header of another table, whose rows are being read, or 0.
	otherHeaderLine int
	// previousFields is the last row that has a subject, and previousEndLine the last line of any row that is not blank.
	previousFields  []string
	previousEndLine int
	// rowCount counts the rows below the header, refused ones too.
	rowCount int
	// totals has an element for each column, once a row is read.
	totals []columnTotals
}

// columnTotals describes the numbers that a column has had so far.
type columnTotals struct {
	// minLength is that of the shortest, or 0 if there is none.
	minLength int
	// sums holds their sum since each kind of start: the file, a header, and a header, an empty line or a footer.
	sums [3]struct{ value, count uint64 }
}

// The indexes of columnTotals.sums.
const (
	sinceFile = iota
	sinceHeader
	sinceBreak
)

// restartSums clears the sums from index first on.
func (l *tableLayout) restartSums(first int) {
	for index := range l.totals {
		clear(l.totals[index].sums[first:])
	}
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
		meaning := l.findMeaning(l.header[index])
		if l.findMeaning(field) != "" && (l.holdsSubject(index) || meaning == columnReference) {
			return true
		}
		// The title of a section is alone in its row, in any column.
		isAlone := isBlank(fields[:index]) && isBlank(fields[index+1:])
		if !mayGuess || field == "" || !l.holdsSubject(index) && !isAlone || erasure.CheckValue(field) != nil || totalLabel.MatchString(field) {
			continue
		}
		// Below a cell with digits, a word is a title even if it is not known: after an empty line, or with a capital outside a column of names.
		isBelowDigits := index < len(l.previousFields) && hasIdentifierForm(l.previousFields[index]) && !hasIdentifierForm(field)
		if isColumnTitle(field) || isKeyExpression(field) ||
			isBelowDigits && (line > l.previousEndLine+1 || capitalizedWords.MatchString(field) && !strings.HasSuffix(foldName(meaning), "name")) {
			return true
		}
	}
	return false
}

// isSectionTitle reports whether fields, which start on line, have a title such as "Drivers (week 2)" and no identifier or case number.
func (l *tableLayout) isSectionTitle(fields []string, line int) bool {
	followsGap, hasTitle := line > l.previousEndLine+1, false
	if l.Literal || !followsGap && !slices.ContainsFunc(fields, func(field string) bool { return strings.Contains(field, " ") }) {
		return false
	}
	for index, field := range fields[:min(len(fields), len(l.header))] {
		field = strings.TrimSpace(field)
		switch isAlone := isBlank(fields[:index]) && isBlank(fields[index+1:]); {
		case (l.holdsSubject(index) || isAlone) && l.isTitleText(field, index, followsGap):
			hasTitle = true
		case hasIdentifierForm(field) || l.findMeaning(l.header[index]) == columnKey && l.isSubjectColumn(field):
			return false
		}
	}
	return hasTitle
}

// isTitleText reports whether text, in the column with columnIndex, is prose and not a damaged value.
func (l *tableLayout) isTitleText(text string, columnIndex int, followsGap bool) bool {
	if !titleWord.MatchString(text) || strings.Contains(text, "@") || caseReference.MatchString(text) || totalLabel.MatchString(text) || erasure.CheckValue(text) != nil {
		return false
	}
	key := l.findMeaning(l.header[columnIndex])
	isRefused := !l.holdsSubject(columnIndex) || l.checkValue(client.Subject{Key: key, Value: text}, "") != nil
	if !strings.Contains(text, " ") {
		previous := ""
		if columnIndex < len(l.previousFields) {
			previous = strings.TrimSpace(l.previousFields[columnIndex])
		}
		return followsGap && hasIdentifierForm(previous) && capitalizedPrefix.MatchString(text) && !capitalizedPrefix.MatchString(previous) &&
			(isRefused || !strings.HasSuffix(foldName(key), "name"))
	}
	// Directly below other rows, text with an identifier is a remark on it, as in "48213007 (old)".
	return isRefused && (followsGap || hasIdentifierForm(text) && !slices.ContainsFunc(strings.Fields(text), func(word string) bool {
		word = strings.Trim(word, "()[],;:")
		return hasIdentifierForm(word) && mayBeIdentifier(word) && !periodNumber.MatchString(word)
	}))
}

// isKeyExpression reports whether text names an identifier in several words, as trip.id and "Vehicle ID" do.
func isKeyExpression(text string) bool {
	return len(subject.SplitKeyWords(text)) > 1 && subject.ClassifyValue([]byte(strings.ReplaceAll(text, " ", "_")), subject.SyntaxUnquoted) == subject.ClassNone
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
	isListTitle := l.isHeaderless && l.previousFields == nil && !slices.ContainsFunc(fields, func(field string) bool { return l.isSubjectColumn(field) })
	if l.otherHeaderLine == 0 && !isListTitle && (l.isOtherHeader(fields, line) || l.isSectionTitle(fields, line)) {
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
	case l.spansRows(fields, minFieldCount):
		return errors.New("a quoted cell runs over lines that look like rows: remove the unpaired quotes, or the line breaks of the cell")
	}
	return nil
}

// spansRows reports whether a pair of quotes has merged several rows into fields.
func (l *tableLayout) spansRows(fields []string, minFieldCount int) bool {
	if !slices.ContainsFunc(fields, func(field string) bool { return strings.Contains(field, "\n") }) {
		return false
	}
	var subjects []client.Subject
	for index, field := range fields {
		if l.findMeaning(l.header[min(index, len(l.header)-1)]) == columnReference && strings.Contains(field, "\n") {
			return true
		}
		// A cell that has absorbed a row also has the delimiters of one, whatever kind of identifier is among them.
		if strings.Contains(field, "\n") && strings.Count(field, l.delimiter) >= minFieldCount-1 && l.hasDelimitedIdentifier(field) {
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
			// Two cells can be a sentence with a comma.
			isWholeRow := len(cells) > 2 && len(cells) >= minFieldCount && len(cells) <= len(l.header)
			if text = strings.TrimSpace(text); len(cells) > 1 && l.holdsSubject(index) && (isWholeRow && text != "" || resemblesSubject(subjects, text)) {
				rowCount++
				break
			}
		}
	}
	return rowCount > 1
}

// hasDelimitedIdentifier reports whether a line of field has a delimiter beside a word with the form of an identifier.
func (l *tableLayout) hasDelimitedIdentifier(field string) bool {
	for line := range strings.SplitSeq(field, "\n") {
		if strings.Contains(line, l.delimiter) && slices.ContainsFunc(splitAtAnyDelimiter(line), func(text string) bool { return hasIdentifierForm(text) && mayBeIdentifier(text) }) {
			return true
		}
	}
	return false
}

// mayBeIdentifier reports whether text is one word, and no title, label, case reference, date or placeholder.
func mayBeIdentifier(text string) bool {
	return text != "" && !strings.ContainsFunc(text, unicode.IsSpace) && !isColumnTitle(text) && !caseReference.MatchString(text) && !dateOrTime.MatchString(text) &&
		!strings.HasPrefix(text, "sep=") && !strings.HasSuffix(text, ":") && erasure.CheckValue(text) == nil
}

// resemblesSubject reports whether text is one word that may be an identifier of the same kind as one of subjects.
func resemblesSubject(subjects []client.Subject, text string) bool {
	if !mayBeIdentifier(text) {
		return false
	}
	isAddress, hasForm, isShortNumber := strings.Contains(text, "@"), hasIdentifierForm(text), len(text) < minLongNumberDigitCount && isNumber(text)
	return slices.ContainsFunc(subjects, func(item client.Subject) bool {
		return isAddress == strings.Contains(item.Value, "@") && (hasForm || !hasIdentifierForm(item.Value)) && (!isShortNumber || len(item.Value) <= len(text)+1)
	})
}

// checkFooter refuses fields if they are the total or a count of the rows above them, and otherwise adds them to the totals.
// A spreadsheet counts cells, rows or distinct values, of a section or of all, with or without titles and headers.
func (l *tableLayout) checkFooter(fields []string, line int) error {
	fields = fields[:min(len(fields), len(l.header))]
	if l.totals == nil {
		l.totals = make([]columnTotals, len(l.header))
	}
	// A footer lacks the text of the other rows, such as their reference.
	hasLabel, isFooter, hasText, lacksText := false, false, false, false
	for index, field := range fields {
		field = strings.TrimSpace(field)
		if !l.holdsSubject(index) && !hasIdentifierForm(field) && totalLabel.MatchString(field) {
			// Another column can have such a word in every row.
			hasLabel, isFooter = true, isFooter || l.findMeaning(l.header[index]) == columnReference
		}
		// Below references with digits, a word without any may be a label.
		mayBeLabel := !strings.ContainsAny(field, "0123456789") && index < len(l.previousFields) && !l.holdsSubject(index) && strings.ContainsAny(l.previousFields[index], "0123456789")
		hasText = hasText || field != "" && !isNumber(field) && !mayBeLabel
		lacksText = lacksText || field == "" && !l.holdsSubject(index) && index < len(l.previousFields) && strings.TrimSpace(l.previousFields[index]) != ""
	}
	followsGap, maxCount := line > l.previousEndLine+1, uint64(line)
	if !hasText {
		maxCount *= uint64(len(fields))
	}
	l.forEachNumber(fields, func(totals *columnTotals, number uint64, length int) {
		isShort := totals.minLength == 0 || length < totals.minLength
		isApart := l.rowCount > 0 && (isShort || followsGap || lacksText && !hasText)
		isFooter = isFooter || isApart && number <= maxCount || hasLabel && isShort && l.rowCount > 0
		for _, sum := range totals.sums {
			isFooter = isFooter || sum.count > 1 && number == sum.value && (length >= minSumDigitCount || isApart)
		}
	})
	l.rowCount++
	if isFooter || followsGap {
		l.restartSums(sinceBreak)
	}
	if isFooter && !l.Literal {
		return errors.New("it looks like the total or the count of the rows above it: remove it, or set literal")
	}
	l.forEachNumber(fields, func(totals *columnTotals, number uint64, length int) {
		totals.minLength = min(cmp.Or(totals.minLength, length), length)
		for index := range totals.sums {
			totals.sums[index].value += number
			totals.sums[index].count++
		}
	})
	return nil
}

// forEachNumber visits the numbers in the columns of subjects, with their length in digits.
func (l *tableLayout) forEachNumber(fields []string, visit func(totals *columnTotals, number uint64, length int)) {
	for index, field := range fields {
		if field = strings.TrimSpace(field); l.holdsSubject(index) && isNumber(field) {
			if number, err := strconv.ParseUint(field, 10, 64); err == nil {
				visit(&l.totals[index], number, len(field))
			}
		}
	}
}
