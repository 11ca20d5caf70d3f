package inspect

import (
	"bytes"
	"strings"
)

// minTextValueBytes is the length below which a value occurs in binary files by chance.
const minTextValueBytes = 8

// countClearText returns how often data holds the value of one of subjects as a whole token.
func countClearText(data []byte, subjects []Subject) (matchCount int) {
	for _, target := range subjects {
		value := []byte(strings.TrimSpace(target.Value))
		for start := 0; len(value) >= minTextValueBytes; {
			index := bytes.Index(data[start:], value)
			if index < 0 {
				break
			}
			if start += index + len(value); isWholeToken(data, start-len(value), start) {
				matchCount++
			}
		}
	}
	return matchCount
}

func isWholeToken(data []byte, start, end int) bool {
	return (start == 0 || !isTokenByte(data[start-1])) && (end == len(data) || !isTokenByte(data[end]))
}

func isTokenByte(character byte) bool {
	return '0' <= character && character <= '9' || 'a' <= character|0x20 && character|0x20 <= 'z'
}
