package subject

import "bytes"

// readTableColumn reads the column under the key in [start, end), if that is a cell of a
// line of names that commas, tabs, semicolons or vertical bars separate, as in CSV and psql.
func (r reader) readTableColumn(start, end int) {
	text, separator := r.text, byte(0)
	// countSeparators moves offset by step to the end of the header line, or returns -1 if the line is none.
	countSeparators := func(offset, step int) (count, lineEnd int) {
		for ; offset >= 0 && !isLineEnd(text, offset); offset += step {
			switch character := text[offset]; {
			case !r.consumeLookahead(1):
				return -1, 0
			case isKeyByte(character) && (count > 0 || step < 0), character == ' ' || character == '"':
			case (character == ',' || character == '\t' || character == ';' || character == '|') && (separator == 0 || separator == character):
				separator, count = character, count+1
			case step < 0 && text[offset+1] == '"':
				return count, offset // The table starts a string.
			default:
				return -1, 0
			}
		}
		return count, offset
	}
	followingCount, offset := countSeparators(end, 1)
	if followingCount < 0 || offset == len(text) {
		return
	}
	columnIndex, _ := countSeparators(start-1, -1)
	if columnIndex < 0 || separator == 0 {
		return
	}
	r.isLoose = true
	for offset = skipLine(text, offset); offset < len(text); {
		lineEnd, count, cellStart := skipLine(text, offset), 0, offset
		if !r.consumeLookahead(lineEnd - offset) {
			return
		}
		isRule := text[offset] != '\n' && len(bytes.Trim(text[offset:lineEnd], "-+|=: \r\n")) == 0
		for isQuoted := false; offset < lineEnd; offset++ {
			if isQuoted = isQuoted != (text[offset] == '"'); text[offset] == separator && !isQuoted {
				if count++; count == columnIndex {
					cellStart = offset + 1
				}
			}
		}
		if isRule {
			continue
		}
		if count != columnIndex+followingCount {
			return
		}
		cell, _, _ := bytes.Cut(text[cellStart:lineEnd], []byte{separator})
		if value := bytes.Trim(cell, "\" \r\n"); len(value) <= MaxTextValueBytes {
			cellStart += len(cell) - len(bytes.TrimLeft(cell, "\" "))
			r.probeShortest(cellStart, cellStart+len(value))
		}
	}
}

// skipLine returns the offset after the next line feed from offset on, or the end of text.
func skipLine(text []byte, offset int) int {
	if distance := bytes.IndexByte(text[offset:], '\n'); distance >= 0 {
		return offset + distance + 1
	}
	return len(text)
}
