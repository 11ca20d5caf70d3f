package erasure

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
)

// isMisdecoded reports whether value is UTF-8 that a program has read as Windows-1252, Latin-1 or Mac OS Roman,
// as spreadsheets do with a file that has no byte order mark.
func isMisdecoded(value string) bool {
	if utf8.RuneCountInString(value) == len(value) {
		return false
	}
	if _, isValid := recoverUTF8(value, charmap.Windows1252); isValid {
		return true
	}
	// In Mac OS Roman, an apostrophe and an accented letter also form a character, but of another script.
	original, isValid := recoverUTF8(value, charmap.Macintosh)
	return isValid && !strings.ContainsFunc(original, func(character rune) bool {
		return character > unicode.MaxASCII && !unicode.Is(unicode.Latin, character)
	})
}

// recoverUTF8 returns the bytes of value in encoding, and whether they are valid UTF-8.
func recoverUTF8(value string, encoding *charmap.Charmap) (original string, isValid bool) {
	var encoded []byte
	for _, character := range value {
		code, isEncoded := encoding.EncodeRune(character)
		if unicode.IsControl(character) {
			code = byte(character) // Latin-1 has control characters for 0x80 to 0x9f.
		} else if !isEncoded {
			return "", false
		}
		encoded = append(encoded, code)
	}
	return string(encoded), utf8.Valid(encoded)
}
