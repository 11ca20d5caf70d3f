package subject

import (
	"bytes"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// maxEscapeDepth is the most layers of escapes that are decoded, such as a URL in JSON in JSON.
const maxEscapeDepth = 6

// layer is a text after some passes of decoding.
type layer struct {
	text []byte
	// depths has, for each byte of text, the pass that decoded it, or 0. It is
	// nil for the original text. It tells an escaped quote from a closing one.
	depths []byte
}

func (l *layer) getDepth(offset int) byte {
	if l.depths == nil {
		return 0
	}
	return l.depths[offset]
}

// decodeFrom sets l to source with one layer of JSON escapes decoded or, if it
// has none, one layer of percent escapes. It reports whether there was any.
func (l *layer) decodeFrom(source *layer, depth byte) bool {
	return l.decodeEscapes(source, depth, '\\') || l.decodeEscapes(source, depth, '%')
}

func (l *layer) decodeEscapes(source *layer, depth, introducer byte) bool {
	l.text, l.depths = l.text[:0], l.depths[:0]
	copied := 0
	for offset := 0; ; {
		distance := bytes.IndexByte(source.text[offset:], introducer)
		if distance < 0 {
			break
		}
		offset += distance
		var buffer [utf8.UTFMax]byte
		decoded, size := decodeEscape(buffer[:0], source.text[offset:])
		if size == 0 {
			offset++
			continue
		}
		l.appendRange(source, copied, offset)
		l.text = append(l.text, decoded...)
		for range decoded {
			l.depths = append(l.depths, depth)
		}
		offset += size
		copied = offset
	}
	if copied > 0 {
		l.appendRange(source, copied, len(source.text))
	}
	return copied > 0
}

func (l *layer) appendRange(source *layer, start, end int) {
	l.text = append(l.text, source.text[start:end]...)
	if source.depths == nil {
		l.depths = append(l.depths, make([]byte, end-start)...)
	} else {
		l.depths = append(l.depths, source.depths[start:end]...)
	}
}

// decodeEscape appends what the escape at the start of text stands for. size is 0 if it is invalid.
func decodeEscape(dst, text []byte) (decoded []byte, size int) {
	if text[0] == '%' {
		if value := decodeHex(text[1:], 2); value >= 0 {
			return append(dst, byte(value)), 3
		}
		return nil, 0
	}
	if len(text) < 2 {
		return nil, 0
	}
	if index := strings.IndexByte(`"'\/bfnrt`, text[1]); index >= 0 {
		return append(dst, "\"'\\/\b\f\n\r\t"[index]), 2
	}
	character := decodeUnicodeEscape(text)
	if character < 0 {
		return nil, 0
	}
	if pair := utf16.DecodeRune(character, decodeUnicodeEscape(text[6:])); pair != utf8.RuneError {
		return utf8.AppendRune(dst, pair), 12
	}
	return utf8.AppendRune(dst, character), 6
}

// decodeUnicodeEscape returns the code unit of the \uXXXX at the start of text, or -1.
func decodeUnicodeEscape(text []byte) rune {
	if len(text) < 2 || text[0] != '\\' || text[1] != 'u' {
		return -1
	}
	return decodeHex(text[2:], 4)
}

// decodeHex returns the value of the first digitCount bytes of text, or -1.
func decodeHex(text []byte, digitCount int) (value rune) {
	if len(text) < digitCount {
		return -1
	}
	for _, character := range text[:digitCount] {
		digit := decodeHexDigit(character)
		if digit < 0 {
			return -1
		}
		value = value<<4 | digit
	}
	return value
}

func decodeHexDigit(character byte) rune {
	switch lower := character | 0x20; {
	case '0' <= character && character <= '9':
		return rune(character - '0')
	case 'a' <= lower && lower <= 'f':
		return rune(lower-'a') + 10
	}
	return -1
}
