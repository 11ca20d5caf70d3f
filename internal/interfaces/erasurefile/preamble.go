package erasurefile

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/torvik/tombline/client"
)

var yearNumber = regexp.MustCompile(`^(19|20)\d\d$`)

// listMisplacedRows returns a refused row for each of titleRows that may hold an identifier,
// of the table with rows or of another table above it.
func (l *tableLayout) listMisplacedRows(titleRows []titleRow, rows []fileRow) (misplaced []fileRow) {
	if len(titleRows) == 0 {
		return nil
	}
	var subjects []client.Subject
	for _, row := range rows {
		subjects = append(subjects, row.request.Subjects...)
	}
	// isTitledColumn has the columns in which an earlier row has a title for identifiers, such as "Rider ID".
	isTitledColumn := map[int]bool{}
	for _, title := range titleRows {
		// Another table can have another delimiter.
		cells := splitAtAnyDelimiter(strings.Join(title.fields, "\t"))
		hasLabel := slices.ContainsFunc(cells, func(text string) bool { return totalLabel.MatchString(text) || strings.HasSuffix(text, ":") })
		isMisplaced := false
		for index, text := range cells {
			isYearOrCount := yearNumber.MatchString(text) || hasLabel && isNumber(text) && len(text) < minLongNumberDigitCount
			isMisplaced = isMisplaced || mayBeIdentifier(text) && (hasIdentifierForm(text) && !isYearOrCount || isTitledColumn[index] && !capitalizedWords.MatchString(text))
			isTitledColumn[index] = isTitledColumn[index] || isColumnTitle(text) && !defaultTitle.MatchString(text) || isKeyExpression(text)
		}
		for index, field := range title.fields {
			field = l.unquoteText(strings.TrimSpace(field))
			isMisplaced = isMisplaced || l.holdsSubject(index) && resemblesSubject(subjects, field) || len(rows) > 0 && hasFormOfSubject(&rows[0].request, field)
		}
		if isMisplaced {
			misplaced = append(misplaced, fileRow{line: title.line, err: errors.New("it seems to hold an identifier, but precedes the header: move or remove it, or file its table separately")})
		}
	}
	return misplaced
}

// splitAtAnyDelimiter returns the cells of text between line breaks and csvDelimiters, without their spaces and quotes.
func splitAtAnyDelimiter(text string) []string {
	cells := strings.SplitN(strings.Map(func(character rune) rune {
		if slices.Contains(csvDelimiters, character) {
			return '\n'
		}
		return character
	}, text), "\n", 2*maxRowSeparatorCount)
	for index := range cells {
		cells[index] = strings.TrimRight(strings.TrimLeft(cells[index], ` ="'`), ` "`)
	}
	return cells
}
