package subject

import (
	"bytes"
	"html"
	"math/bits"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// maxEscapeDepth is the most layers of escapes that are decoded, such as a URL in JSON in JSON.
const maxEscapeDepth = 16

// usualLayerCount layers, the original included, do not count against MaxProbeCount.
const usualLayerCount = 7

// layer is a text after some passes of decoding.
type layer struct {
	text []byte
	// depths has, for each byte of text, the pass that decoded it, or 0. It is
	// nil for the original text. It tells an escaped quote from a closing one.
	depths []byte
	// character is the buffer for one decoded escape.
	character [utf8.UTFMax]byte
}

func (l *layer) getDepth(offset int) byte {
	if l.depths == nil {
		return 0
	}
	return l.depths[offset]
}

// escapeKind is one syntax of escapes.
type escapeKind struct {
	introducer string
	// decode appends what the escape at offset of text stands for. size is 0 if there is no valid one.
	decode func(dst, text []byte, offset int) (decoded []byte, size int)
}

// escapeKinds is in order of precedence. A new kind goes last: it then only adds layers after the existing ones.
var escapeKinds = [...]escapeKind{
	{`\`, decodeJSONEscape},
	{"%", decodePercentEscape},
	{`\`, decodeSourceEscape},
	{"&", decodeCharacterReference},
	{"#0", decodeSyslogEscape},
	{"\x1b[", decodeColorCode},
	{"^[[", decodeColorCode},
	{`""`, decodeDoubledQuote},
	{"''", decodeDoubledQuote},
	{proxyQuote, decodePercentEscape},
	{shellQuote, decodeShellQuote},
	{"\x00", decodeUTF16Padding},
}

// escapeKindsByByte has bit N set, at index 0 for the first byte of the introducer of escapeKinds[N], and at index 1 for each byte that can follow it.
var escapeKindsByByte = func() (kinds [2][256]uint16) {
	for index, kind := range escapeKinds {
		kinds[0][kind.introducer[0]] |= 1 << index
		for second := range kinds[1] {
			if len(kind.introducer) == 1 || int(kind.introducer[1]) == second {
				kinds[1][second] |= 1 << index
			}
		}
	}
	return kinds
}()

// findEscapeKinds returns bit N set if text may have the introducer of escapeKinds[N].
func findEscapeKinds(text []byte) (kinds uint16) {
	var w window
	for start := 0; start < len(text); start += windowBytes {
		w.classify(text[start:])
		for remaining := w[setEscape]; remaining != 0; remaining &= remaining - 1 {
			offset := start + bits.TrailingZeros64(remaining)
			kinds |= escapeKindsByByte[0][text[offset]] & escapeKindsByByte[1][getByte(text, offset+1)]
		}
	}
	return kinds
}

// decodeFrom sets l to source with one layer of the first kind of escapes that it
// has decoded. It reports whether there was any.
func (l *layer) decodeFrom(source *layer, depth byte) bool {
	for kinds := findEscapeKinds(source.text); kinds != 0; kinds &= kinds - 1 {
		if l.decodeEscapes(source, depth, &escapeKinds[bits.TrailingZeros16(kinds)]) {
			return true
		}
	}
	return false
}

func (l *layer) decodeEscapes(source *layer, depth byte, kind *escapeKind) bool {
	l.text, l.depths = l.text[:0], l.depths[:0]
	if characterClasses[kind.introducer[0]]&classQuote != 0 && kind.introducer != shellQuote && !hasDoubledQuotes(source.text, kind.introducer) {
		return false
	}
	if kind.introducer == proxyQuote && !hasProxyQuotes(source.text) {
		return false
	}
	copied := 0
	for offset := 0; ; {
		distance := bytes.Index(source.text[offset:], []byte(kind.introducer))
		if distance < 0 {
			break
		}
		offset += distance
		decoded, size := kind.decode(l.character[:0], source.text, offset)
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

// hasEscape reports whether an escape starts in [start, end] of text, other than one
// of a delimiter at end. A later layer then reads the value in that range differently.
func hasEscape(text []byte, start, end int, buffer []byte) bool {
	for offset := start; offset <= end && offset < len(text); offset++ {
		if characterClasses[text[offset]]&(classWord|classQuote|classSpace) != 0 {
			continue
		}
		for index := range escapeKinds {
			if kind := &escapeKinds[index]; text[offset] == kind.introducer[0] && hasPrefixAt(text, offset, kind.introducer) {
				if decoded, size := kind.decode(buffer[:0], text, offset); size > 0 && (offset < end || !hasClass(decoded, 0, classDelimiter)) {
					return true
				}
			}
		}
	}
	return false
}

func (l *layer) appendRange(source *layer, start, end int) {
	l.text = append(l.text, source.text[start:end]...)
	if source.depths == nil {
		l.depths = append(l.depths, make([]byte, end-start)...)
	} else {
		l.depths = append(l.depths, source.depths[start:end]...)
	}
}

func decodePercentEscape(dst, text []byte, offset int) (decoded []byte, size int) {
	if value := decodeHex(text[offset+1:], 2); value >= 0 {
		return append(dst, byte(value)), 3
	}
	return nil, 0
}

// decodeSourceEscape decodes what programming languages and shells have beyond JSON:
// \x22, \042, \u{22}, \x{22}, \U00000022, \e, and a backslash before a space or punctuation.
func decodeSourceEscape(dst, text []byte, offset int) (decoded []byte, size int) {
	const maxBracedDigitCount = 6
	text = text[offset:]
	switch letter := getByte(text, 1); {
	case (letter == 'u' || letter == 'x') && getByte(text, 2) == '{':
		if digitCount := bytes.IndexByte(text[3:min(len(text), 4+maxBracedDigitCount)], '}'); digitCount > 0 && decodeHex(text[3:], digitCount) >= 0 {
			return utf8.AppendRune(dst, decodeHex(text[3:], digitCount)), 4 + digitCount
		}
	case letter == 'x' && decodeHex(text[2:], 2) >= 0:
		return append(dst, byte(decodeHex(text[2:], 2))), 4
	case letter == 'U' && decodeHex(text[2:], 8) >= 0:
		return utf8.AppendRune(dst, decodeHex(text[2:], 8)), 10
	case letter == 'e':
		return append(dst, '\x1b'), 2
	case ' ' <= letter && letter <= '~' && !isAlphanumeric(letter):
		// In \&quot; the backslash escapes the quote.
		if _, size := decodeCharacterReference(dst, text, 1); letter == '&' && size > 0 {
			return nil, 0
		}
		return append(dst, letter), 2
	}
	return decodeOctalEscape(dst, text)
}

// decodeOctalEscape decodes the three octal digits after the first byte of text.
func decodeOctalEscape(dst, text []byte) (decoded []byte, size int) {
	if len(text) < 4 || text[1]-'0' > 3 || text[2]-'0' > 7 || text[3]-'0' > 7 {
		return nil, 0
	}
	return append(dst, (text[1]-'0')<<6|(text[2]-'0')<<3|(text[3]-'0')), 4
}

// decodeSyslogEscape decodes the tab, the line ends and the escape character as rsyslog writes them.
func decodeSyslogEscape(dst, text []byte, offset int) (decoded []byte, size int) {
	if decoded, size = decodeOctalEscape(dst, text[offset:]); !bytes.ContainsAny(decoded, "\t\n\r\x1b") {
		return nil, 0
	}
	return decoded, size
}

// decodeCharacterReference decodes &quot;, &#34;, &#x22; and the other references of HTML.
func decodeCharacterReference(dst, text []byte, offset int) (decoded []byte, size int) {
	const maxNameBytes = 10
	end := offset + 1
	for end <= offset+maxNameBytes && (isAlphanumeric(getByte(text, end)) || getByte(text, end) == '#') {
		end++
	}
	if getByte(text, end) != ';' {
		return nil, 0
	}
	// UnescapeString leaves the rest of a name of which it knows only a prefix, or nothing.
	character := html.UnescapeString(string(text[offset : end+1]))
	if utf8.RuneCountInString(character) != 1 {
		return nil, 0
	}
	return append(dst, character...), end + 1 - offset
}

// decodeColorCode removes an ANSI control sequence. Between two words it leaves a space.
func decodeColorCode(dst, text []byte, offset int) (decoded []byte, size int) {
	const maxCodeBytes = 64
	end := offset
	for end < offset+maxCodeBytes {
		final := end + len("\x1b[")
		if hasPrefixAt(text, end, "^[[") {
			final++
		} else if !hasPrefixAt(text, end, "\x1b[") {
			break
		}
		for final < end+maxCodeBytes && '0' <= getByte(text, final) && getByte(text, final) <= '?' {
			final++
		}
		if !isLetter(getByte(text, final)) {
			break
		}
		end = final + 1
	}
	if isAlphanumeric(getByte(text, offset-1)) && isAlphanumeric(getByte(text, end)) {
		dst = append(dst, ' ')
	}
	return dst, end - offset
}

// decodeDoubledQuote decodes a quote inside a string of CSV or SQL.
func decodeDoubledQuote(dst, text []byte, offset int) (decoded []byte, size int) {
	return append(dst, text[offset]), 2
}

// hasDoubledQuotes reports whether pair is followed by a letter or a digit, which an empty string is not.
func hasDoubledQuotes(text []byte, pair string) bool {
	for {
		offset := bytes.Index(text, []byte(pair))
		if offset < 0 {
			return false
		}
		if text = text[offset+1:]; isAlphanumeric(getByte(text, 1)) {
			return true
		}
	}
}

// shellQuote is a single quote inside a single-quoted string of a shell, as Python's shlex writes it.
const shellQuote = `'"'"'`

func decodeShellQuote(dst, _ []byte, _ int) (decoded []byte, size int) {
	return append(dst, '\''), len(shellQuote)
}

// decodeUTF16Padding removes the zero byte of an ASCII character in UTF-16, of either byte order. It is one of at least three that alternate with other bytes.
func decodeUTF16Padding(dst, text []byte, offset int) (decoded []byte, size int) {
	const minRunBytes = len("\x00a\x00b\x00")
	for start := offset; start >= max(offset-minRunBytes+1, 0); start -= 2 {
		if run := text[start:]; len(run) >= minRunBytes && run[0]|run[2]|run[4] == 0 && run[1] >= '\t' && run[3] >= '\t' {
			return dst, 1
		}
	}
	return nil, 0
}

// proxyQuote is a double quote in a header that HAProxy has captured.
const proxyQuote = "#22"

// hasProxyQuotes reports whether proxyQuote closes a key of JSON, unlike in "issue #22: a".
func hasProxyQuotes(text []byte) bool {
	for {
		before, after, isFound := bytes.Cut(text, []byte(proxyQuote+":"))
		if !isFound || isLetter(getByte(before, len(before)-1)) && bytes.Contains(before, []byte(proxyQuote)) {
			return isFound
		}
		text = after
	}
}

func decodeJSONEscape(dst, text []byte, offset int) (decoded []byte, size int) {
	text = text[offset:]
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
