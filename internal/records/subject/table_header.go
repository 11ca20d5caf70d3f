package subject

import (
	"bytes"
	"slices"
)

var (
	missingValueWords = wordSet{"null", "none", "nil", "nan", "nat", "na", "unknown", "undefined"}
	identifierWords   = wordSet{"id"}
)

// maxHeaderLengthRatio limits a header to this multiple of the length of a row that it is compared with, which keeps the time linear.
const maxHeaderLengthRatio = 8

// isNextHeader reports whether row is the header of another table. header, previousRow and row are split by splitCells,
// and columnIndex is the column of the key. A row of words can also be data, so it must follow a row with a number and
// meet two of three conditions: it repeats a name of header, its cell at columnIndex ends in "id", and another cell is under a number.
func isNextHeader(header, previousRow, row []byte, columnIndex int, splitCells func([]byte) [][]byte) bool {
	if len(header) > maxHeaderLengthRatio*len(row) {
		return false
	}
	cells := splitCells(row)
	if slices.ContainsFunc(cells, func(cell []byte) bool { return !isColumnName(trimCell(cell)) && len(trimCell(cell)) > 0 }) {
		return false
	}
	names, previousCells := splitCells(header), splitCells(previousRow)
	if len(names) != len(cells) || len(previousCells) < len(cells) || columnIndex >= len(cells) || bytes.Equal(trimCell(names[columnIndex]), trimCell(cells[columnIndex])) {
		return false
	}
	previousCells = previousCells[len(previousCells)-len(cells):] // This drops the index of pandas.
	isName := map[string]bool{}
	for _, name := range names {
		isName[string(trimCell(name))] = true
	}
	repeatsName, isUnderNumber := false, false
	for index, cell := range cells {
		if cell = trimCell(cell); len(cell) > 0 {
			repeatsName = repeatsName || isName[string(cell)]
			isUnderNumber = isUnderNumber || index != columnIndex && startsWithDigit(previousCells[index])
		}
	}
	isIdentifier := identifierWords.containsLastWord(trimCell(cells[columnIndex]))
	return slices.ContainsFunc(previousCells, startsWithDigit) && (repeatsName && isUnderNumber || isIdentifier && (repeatsName || isUnderNumber))
}

// isColumnName reports whether cell starts with a letter, has no digit or "@", and is none of missingValueWords.
func isColumnName(cell []byte) bool {
	return isLetter(getByte(cell, 0)) && !bytes.ContainsAny(cell, "0123456789@") && !missingValueWords.contains(cell)
}

func startsWithDigit(cell []byte) bool { return isDigit(getByte(trimCell(cell), 0)) }

func trimCell(cell []byte) []byte { return bytes.Trim(cell, "\" \r\n") }
