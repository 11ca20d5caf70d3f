package subject

import (
	"bytes"
	"unicode"
	"unicode/utf8"
)

// An ID is distinctive from these counts on, if it also has a letter.
const (
	minTokenLength     = 8
	minTokenDigitCount = 4
	// maxVersionDigitCount bounds a suffix such as ".2", which makes another ID of what precedes it.
	maxVersionDigitCount = 3
)

// The lowest and the highest bit of each byte of a word.
const lowBits, highBits = 0x0101010101010101, 0x8080808080808080

// tokenCounts holds the number of characters, digits and letters of a token in 21 bits each.
type tokenCounts uint64

const (
	countBits                = 21
	oneCharacter tokenCounts = 1
	oneDigit                 = oneCharacter | 1<<countBits
	oneLetter                = oneCharacter | 1<<(2*countBits)
)

func (c tokenCounts) isDistinctive() bool {
	const mask = 1<<countBits - 1
	return c&mask >= minTokenLength && c>>countBits&mask >= minTokenDigitCount && c>>(2*countBits) > 0
}

// countsByByte is 0 for a byte that ends a token or is not ASCII.
var countsByByte = func() (counts [256]tokenCounts) {
	for character := range byte(utf8.RuneSelf) {
		switch {
		case isDigit(character):
			counts[character] = oneDigit
		case isLetter(character):
			counts[character] = oneLetter
		case character == '-' || character == '_':
			counts[character] = oneCharacter
		}
	}
	return counts
}()

// isTokenRune reports whether a non-ASCII character is part of a token. Letters without
// case are not, because their scripts put no space between a word and an ID.
func isTokenRune(character rune) bool {
	return unicode.IsLower(character) || unicode.IsUpper(character) || '\u0300' <= character && character <= '\u036f'
}

// skipTokenPart returns the end and the counts of the letters, digits, "-" and "_" from offset on.
func skipTokenPart(text []byte, offset int) (end int, counts tokenCounts) {
	for offset < len(text) {
		if added := countsByByte[text[offset]]; added != 0 {
			offset, counts = offset+1, counts+added
			continue
		}
		if text[offset] < utf8.RuneSelf {
			break
		}
		character, size := utf8.DecodeRune(text[offset:])
		if !isTokenRune(character) {
			break
		}
		if offset += size; unicode.IsLetter(character) {
			counts += oneLetter
		}
	}
	return offset, counts
}

// tokenJoiners join parts into longer tokens, such as "auth0|5f7c8ec7". Each binds less tightly than those before it.
const tokenJoiners = ".|:"

// span is the bytes of a text in [start, end).
type span struct{ start, end int }

// appendTokens appends the distinctive tokens of text, which may overlap, in linear time.
func appendTokens(tokens []span, text []byte) []span {
	for run := findTokenRun(text, 0, false); run.start < run.end; run = findTokenRun(text, run.end, false) {
		if run.isToken {
			tokens = append(tokens, run.span)
		} else {
			tokens = appendRunTokens(tokens, text[:run.end], run.start)
		}
	}
	return tokens
}

// appendRunTokens is appendTokens from offset on, one byte at a time.
func appendRunTokens(tokens []span, text []byte, offset int) []span {
	// Element N is the run of parts that the first N+1 joiners connect, through the current part.
	var runs [len(tokenJoiners)]struct {
		start  int
		counts tokenCounts
	}
	// The runs from this index on continue in the next part.
	joinerIndex := len(tokenJoiners)
	for ; offset < len(text); offset++ {
		if character := text[offset]; countsByByte[character] == 0 && character < utf8.RuneSelf {
			continue
		}
		start := offset
		end, counts := skipTokenPart(text, start)
		if offset = end; end == start {
			continue
		}
		following, isJoined := getByte(text, end), isAlphanumeric(getByte(text, end+1))
		if following == '@' {
			tokens = appendEmailAddresses(tokens, text, end)
		}
		isWhole := end-start <= MaxTextValueBytes && (following != '@' || !isJoined)
		if end-start >= minTokenLength && isWhole && !hasVersionSuffix(text, end) {
			tokens = appendPart(tokens, text, span{start, end}, counts)
		}
		nextJoinerIndex, shorterStart := len(tokenJoiners), start
		for index := range runs {
			run := &runs[index]
			if index < joinerIndex {
				run.start, run.counts = start, 0
			}
			if run.counts += counts; following == tokenJoiners[index] && isJoined {
				nextJoinerIndex = index
			}
			// A run with colons that starts with a digit is a time or an address.
			if index < nextJoinerIndex && run.start < shorterStart && run.counts.isDistinctive() && isWhole &&
				end-run.start <= MaxTextValueBytes && (tokenJoiners[index] != ':' || !isDigit(text[run.start])) {
				tokens = append(tokens, span{run.start, end})
			}
			shorterStart = run.start
		}
		joinerIndex = nextJoinerIndex
	}
	return tokens
}

// appendPart appends part if it is distinctive, and again without any dashes and underscores around it.
func appendPart(tokens []span, text []byte, part span, counts tokenCounts) []span {
	if counts.isDistinctive() || isUUID(text[part.start:part.end]) && (counts+oneLetter).isDistinctive() {
		tokens = append(tokens, part)
	}
	inner := part
	for ; inner.start < inner.end && countsByByte[text[inner.start]] == oneCharacter; inner.start++ {
		counts--
	}
	for ; inner.start < inner.end && countsByByte[text[inner.end-1]] == oneCharacter; inner.end-- {
		counts--
	}
	if inner != part {
		return appendPart(tokens, text, inner, counts)
	}
	return tokens
}

func hasVersionSuffix(text []byte, offset int) bool {
	if getByte(text, offset) != '.' {
		return false
	}
	end := offset + 1
	for end <= offset+maxVersionDigitCount && isDigit(getByte(text, end)) {
		end++
	}
	return end > offset+1 && !isAlphanumeric(getByte(text, end))
}

// isDistinctive reports whether value as a whole is a token that matches without its key.
func isDistinctive(value []byte, buffer *[]span) bool {
	if len(value) > MaxTextValueBytes {
		return false
	}
	*buffer = appendTokens((*buffer)[:0], value)
	for _, token := range *buffer {
		if token == (span{0, len(value)}) {
			return true
		}
	}
	return false
}

// scanTokens finds the distinctive values in text, whatever precedes them.
func (s *scanner) scanTokens(text []byte) {
	s.tokens = appendTokens(s.tokens[:0], text)
	for _, token := range s.tokens {
		if !continuesInEscape(text, token.end) {
			s.probeToken(text[token.start:token.end])
			if bytes.IndexByte(text[token.start:token.end], '.') >= 0 {
				s.probeFilteredToken(text, token)
			}
		}
	}
}

// continuesInEscape reports whether a numeric escape at offset stands for more of the token before it.
func continuesInEscape(text []byte, offset int) bool {
	var buffer [utf8.UTFMax]byte
	var decoded []byte
	switch getByte(text, offset) {
	case '%':
		decoded, _ = decodePercentEscape(buffer[:0], text, offset)
	case '\\':
		decoded, _ = decodeJSONEscape(buffer[:0], text, offset)
	}
	return len(decoded) > 0 && (countsByByte[decoded[0]] != 0 || decoded[0] == '@')
}
