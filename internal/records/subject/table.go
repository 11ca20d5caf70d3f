package subject

import (
	"bytes"
	"regexp"
	"unicode/utf8"
)

var cellSeparators = [...]string{",", "\t", ";", "|", "│"}

// readTableColumn reads the column under the key in [start, end), if that is a cell of a
// line of names with one of cellSeparators between them, as in CSV and psql.
func (r reader) readTableColumn(start, end int) (hasRows bool) {
	text := r.text
	// Only a separator or the end of the line can follow the name of a column.
	nameEnd := end
	for limit := end + MaxPatternBytes; end < limit && (getByte(text, end) == ' ' || getByte(text, end) == '"'); {
		end++
	}
	if hasClass(text, end, classWord) && end < nameEnd+minColumnGap {
		return false
	}
	isInHeader := func(offset int) bool {
		character := getByte(text, offset)
		return (isKeyByte(character) || hasClass(text, offset, classNonASCII) || bytes.IndexByte([]byte(" \"(),\t;|*/%#?$+[]"), character) >= 0) && r.consumeLookahead(1)
	}
	lineStart, offset := start, end
	for isInHeader(offset) {
		offset++
	}
	if offset == len(text) || !isLineEnd(text, offset) {
		return false
	}
	for isInHeader(lineStart - 1) {
		lineStart--
	}
	// The table may also start a string.
	if lineStart > 0 && text[lineStart-1] != '\n' && text[lineStart] != '"' {
		return false
	}
	// ClickHouse draws the names into the top border.
	if junction := []byte("┬"); bytes.Contains(text[lineStart:start], []byte("┌")) {
		return r.readCells(skipLine(text, offset), text[lineStart:offset], "│", 1+bytes.Count(text[lineStart:start], junction), 2+bytes.Count(text[lineStart:offset], junction))
	}
	for _, separator := range cellSeparators {
		if separatorCount := bytes.Count(text[lineStart:offset], []byte(separator)); separatorCount > 0 {
			return r.readCells(skipLine(text, offset), text[lineStart:offset], separator, bytes.Count(text[lineStart:start], []byte(separator)), separatorCount)
		}
	}
	if name := trimCell(text[lineStart:offset]); skipName(name, 0) == len(name) {
		// Indented names are more likely the fields of a GraphQL selection.
		r.isLoose = r.isLoose || hasPrefixAt(text, lineStart, "  ")
		r.readSingleColumn(skipLine(text, offset))
		return false // The first cell of the next line is that of the key.
	}
	if header := text[lineStart:offset]; lineStart == 0 || text[lineStart-1] == '\n' {
		return r.readAlignedCells(skipLine(text, offset), header, findKeyStart(text, start)-lineStart, nameEnd-lineStart)
	}
	return false
}

// readSingleColumn reads the lines from offset on until one is no single value with a digit or "@", such as the next name.
func (r reader) readSingleColumn(offset int) {
	for text := r.text; offset < len(text); offset = skipLine(text, offset) {
		line := text[offset:skipLine(text, offset)]
		// The table may also end a string.
		value, _, _ := bytes.Cut(trimCell(line), []byte(`"`))
		switch {
		case !r.consumeLookahead(len(line)), isLineEnd(text, offset):
			return
		case len(bytes.Trim(value, "-=─")) == 0, missingValueWords.contains(value):
			continue
		case !isAlphanumeric(value[0]) || len(value) > MaxTextValueBytes || bytes.ContainsAny(value, " \t,;=") || !bytes.ContainsAny(value, "0123456789@"):
			return
		}
		start := offset + len(line) - len(bytes.TrimLeft(line, "\" \r\n"))
		r.probeShortest(start, start+len(value))
	}
}

// minColumnGap is the number of spaces that tells the columns of a header from the words of a sentence.
const minColumnGap = 2

// readAlignedCells reads, in each line from offset on, the word that starts at startColumn or ends at endColumn,
// as the key does in header. It stops at a line without one word for each name, or one more for the index of pandas,
// and at a line that has neither padding nor a word aligned with each name, which is a sentence.
func (r reader) readAlignedCells(offset int, header []byte, startColumn, endColumn int) (hasRows bool) {
	text, nameCount := r.text, countWords(header)
	if nameCount < 2 || !bytes.Contains(bytes.TrimSpace(header), []byte("  ")) || endColumn < len(header) && header[endColumn] != ' ' {
		return false
	}
	var previousRow []byte
	columnIndex := max(countWords(header[:min(endColumn, len(header))])-1, 0)
	for r.isLoose = true; offset < len(text); offset = skipLine(text, offset) {
		// The table may also end a string.
		lineEnd := skipLine(text, offset)
		line, _, _ := bytes.Cut(bytes.TrimRight(text[offset:lineEnd], "\r\n"), []byte(`"`))
		if !r.consumeLookahead(lineEnd - offset) {
			return previousRow != nil
		}
		wordCount := countWords(line)
		if cell, isRow := findAlignedCell(line, header, startColumn, endColumn); isRow && wordCount != nameCount {
			if previousRow = line; cell.end-cell.start <= MaxTextValueBytes {
				r.probeShortest(offset+cell.start, offset+cell.end)
			}
			continue
		}
		if wordCount != nameCount && wordCount != nameCount+1 || startColumn >= len(line) {
			return previousRow != nil
		}
		if !bytes.Contains(line, []byte("  ")) && (!r.consumeLookahead(len(header)) || !isAlignedRow(line, header)) {
			return previousRow != nil
		}
		start, end := startColumn, endColumn
		switch {
		case line[start] != ' ' && (start == 0 || line[start-1] == ' '):
			word, _, _ := bytes.Cut(line[start:], []byte(" "))
			end = start + len(word)
		case end <= len(line) && line[end-1] != ' ' && (end == len(line) || line[end] == ' '):
			start = bytes.LastIndexByte(line[:end], ' ') + 1
		default:
			return previousRow != nil
		}
		if isColumnName(line[start:end]) && isNextHeader(header, previousRow, line, columnIndex, bytes.Fields) {
			return previousRow != nil
		}
		if previousRow = line; end-start <= MaxTextValueBytes {
			r.probeShortest(offset+start, offset+end)
		}
	}
	return previousRow != nil
}

// findAlignedCell returns the cell of line that starts at startColumn or ends at endColumn, or an empty one. Cells may be
// missing or have single spaces. isRow is set if there are several, and each starts or ends where a name of header does.
func findAlignedCell(line, header []byte, startColumn, endColumn int) (cell span, isRow bool) {
	cellCount := 0
	// Columns count characters, and header has the key in ASCII.
	for offset, column := 0, 0; offset < len(line); {
		if line[offset] == ' ' {
			offset, column = offset+1, column+1
			continue
		}
		content, _, _ := bytes.Cut(line[offset:], []byte("  "))
		content = bytes.TrimRight(content, " ")
		end := column + utf8.RuneCount(content)
		if !isWordBoundary(header, column, column-1) && !isWordBoundary(header, end-1, end) {
			return span{}, false
		}
		if column == startColumn || end == endColumn {
			cell = span{offset, offset + len(content)}
		} else if column < endColumn && end > startColumn {
			return span{}, false
		}
		offset, column, cellCount = offset+len(content), end, cellCount+1
	}
	return cell, cellCount > 1
}

// isAlignedRow reports whether each name in header starts or ends at the same column as a word in line.
// It stops at the first non-ASCII byte of line, after which offsets differ from display columns.
func isAlignedRow(line, header []byte) bool {
	isAligned := false
	for column := 0; column <= len(header) && !hasClass(line, column, classNonASCII); column++ {
		if isWordBoundary(header, column, column-1) {
			isAligned = isWordBoundary(line, column, column-1)
		} else if isWordBoundary(header, column-1, column) && !isAligned && !isWordBoundary(line, column-1, column) {
			return false
		}
	}
	return true
}

// isWordBoundary reports whether innerOffset is in a word of line, and outerOffset is at a space or out of range.
func isWordBoundary(line []byte, innerOffset, outerOffset int) bool {
	return getByte(line, innerOffset) > ' ' && getByte(line, outerOffset) <= ' '
}

func countWords(line []byte) (count int) {
	for range bytes.FieldsSeq(line) {
		count++
	}
	return count
}

// readCells reads the cell with columnIndex of each line from offset on, until one has other than
// separatorCount separators or replaces header.
func (r reader) readCells(offset int, header []byte, separator string, columnIndex, separatorCount int) (hasRows bool) {
	text := r.text
	var previousRow []byte
	splitCells := func(row []byte) [][]byte { return bytes.Split(row, []byte(separator)) }
	for r.isLoose = true; offset < len(text); {
		lineEnd, count, cellStart, hasContent := r.skipRow(offset, separator), 0, offset, false
		if isLineEnd(text, offset) || !r.consumeLookahead(lineEnd-offset) {
			return previousRow != nil
		}
		row := text[offset:lineEnd]
		for isQuoted := false; offset < lineEnd; offset++ {
			isQuoted, hasContent = isQuoted != (text[offset] == '"'), hasContent || isAlphanumeric(text[offset])
			if !isQuoted && hasPrefixAt(text, offset, separator) {
				if count++; count == columnIndex {
					cellStart = offset + len(separator)
				}
			}
		}
		if !hasContent {
			continue // It is the rule under the header.
		}
		if count != separatorCount {
			return previousRow != nil
		}
		cell, _, _ := bytes.Cut(text[cellStart:lineEnd], []byte(separator))
		// The table may also end a string.
		value, _, _ := bytes.Cut(trimCell(cell), []byte(`"`))
		if isColumnName(value) && isNextHeader(header, previousRow, row, columnIndex, splitCells) {
			return previousRow != nil
		}
		if previousRow = row; len(value) <= MaxTextValueBytes {
			cellStart += len(cell) - len(bytes.TrimLeft(cell, "\" \r\n"))
			r.probeShortest(cellStart, cellStart+len(value))
		}
		if opensEscapedCell(row, separator) {
			break // A later layer has the quote, and so the end of the row.
		}
	}
	return previousRow != nil
}

// escapedQuotePattern matches a double quote as an HTML reference or a source escape, within further layers of escapes.
var escapedQuotePattern = regexp.MustCompile(`(?:&|\\u0026)(?:amp(?:;|%3B))*(?:quot|(?:#|%23)34)|\\x22|\\"`)

// opensEscapedCell reports whether the last cell of row starts with an escaped quote that does not close in row.
func opensEscapedCell(row []byte, separator string) bool {
	if !bytes.ContainsAny(row, `&\`) {
		return false
	}
	quotes := escapedQuotePattern.FindAllIndex(row, -1)
	return len(quotes)%2 == 1 && bytes.HasSuffix(bytes.TrimRight(row[:quotes[len(quotes)-1][0]], `\`), []byte(separator))
}

// skipRow returns the offset after the line at start, and after each further line into which a quoted cell of it extends.
func (r reader) skipRow(start int, separator string) (end int) {
	text := r.text
	end = skipLine(text, start)
	for offset := start; offset < end; offset++ {
		if text[offset] != '"' || offset > start && !hasFoldedPrefixAt(text, offset-len(separator), separator) {
			continue
		}
		// A doubled quote closes the cell and opens it again.
		closing := offset
		for isOpen := true; isOpen; isOpen = getByte(text, closing+1) == '"' {
			if closing > offset {
				closing++
			}
			distance := bytes.IndexByte(text[closing+1:min(len(text), closing+1+MaxTextValueBytes)], '"')
			if distance < 0 || !r.consumeLookahead(distance) {
				return end
			}
			closing += 1 + distance
		}
		if !isLineEnd(text, closing+1) && !hasPrefixAt(text, closing+1, separator) {
			return end
		}
		if offset = closing; closing >= end {
			end = skipLine(text, closing)
		}
	}
	return end
}

// readHTMLColumn reads the cells under the key in [start, end), if that ends a th element in a row without a td element.
// It stops at a row with another number of cells.
func (r reader) readHTMLColumn(start, end int) {
	if !hasPrefixAt(r.text, end, "</th>") {
		return
	}
	for !hasPrefixAt(r.text, start, "<tr") {
		if start--; start < 0 || !r.consumeLookahead(1) {
			return
		}
	}
	columnIndex := 0
	offset, columnCount := r.scanHTMLRow(start, func(index, _, cellEnd int) {
		if cellEnd == end {
			columnIndex = index
		}
	})
	if columnCount == 0 || bytes.Contains(r.text[start:offset], []byte("</td>")) {
		return
	}
	var previousRow []byte
	header := r.text[start:offset]
	for r.isLoose = true; ; {
		rowStart := offset
		var valueStart, valueEnd, cellCount int
		offset, cellCount = r.scanHTMLRow(offset, func(index, cellStart, cellEnd int) {
			if index == columnIndex {
				valueStart, valueEnd = cellStart, cellEnd
			}
		})
		row := r.text[rowStart:offset]
		if cellCount != columnCount || hasPrefixAt(r.text, valueEnd, "</th>") && isNextHeader(header, previousRow, row, columnIndex, r.splitHTMLRow) {
			return
		}
		if previousRow = row; valueEnd-valueStart <= MaxTextValueBytes {
			r.probeShortest(valueStart, valueEnd)
		}
	}
}

func (r reader) splitHTMLRow(row []byte) (cells [][]byte) {
	r.layer = &layer{text: row} // The caller shares the original layer.
	r.scanHTMLRow(0, func(_, start, end int) { cells = append(cells, row[start:end]) })
	return cells
}

// scanHTMLRow visits the text after the last tag in each cell of the next row from offset on.
// cellCount is 0 if the table or the lookahead ends first. Text outside a tag before the row ends the table.
func (r reader) scanHTMLRow(offset int, visit func(index, start, end int)) (rowEnd, cellCount int) {
	for textStart, isInRow := offset, false; offset < len(r.text) && r.consumeLookahead(1); offset++ {
		switch {
		case r.text[offset] == '>':
			textStart = offset + 1
		case !isInRow && offset == textStart && hasClass(r.text, offset, classSpace):
			textStart++
		case r.text[offset] != '<':
		case !isInRow && r.text[textStart] != '<':
			return offset, 0
		case hasPrefixAt(r.text, offset, "<tr"):
			isInRow = true
		case hasPrefixAt(r.text, offset, "</th>"), hasPrefixAt(r.text, offset, "</td>"):
			visit(cellCount, textStart, offset)
			cellCount++
		case hasPrefixAt(r.text, offset, "</tr>"):
			return offset + len("</tr>"), cellCount
		case hasPrefixAt(r.text, offset, "</table"), hasPrefixAt(r.text, offset, "<table"):
			return offset, 0
		}
	}
	return offset, 0
}

// skipLine returns the offset after the next line feed from offset on, or the end of text.
func skipLine(text []byte, offset int) int {
	if distance := bytes.IndexByte(text[offset:], '\n'); distance >= 0 {
		return offset + distance + 1
	}
	return len(text)
}
